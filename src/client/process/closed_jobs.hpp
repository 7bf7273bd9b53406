// The ends in doubt of the jobs that this process has closed in the last 5 s, which a failure takes back.
#pragma once

#include "client/process/account.hpp"

namespace holdup::client {

// Inside the fork gate. The account has only those lives.
void remember_closed_job(Account account);
// It takes no lock and no memory unless a job has been remembered.
void withdraw_closed_ends(std::chrono::steady_clock::time_point deadline);

}  // namespace holdup::client
