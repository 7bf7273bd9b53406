// Ends that a failing exit takes back. A process that fails first unwinds, and may end its workers and close its job as
// it does. Only then is its status known.
#pragma once

#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "holdup/holdup.h"
#include "segment/segment.hpp"

namespace holdup::client {

class Job;

struct Doubt {
  using Clock = std::chrono::steady_clock;
  // Whether a failure that is known now may have been under way by then.
  bool stands() const { return Clock::now() - since <= std::chrono::seconds(5); }

  segment::Names names;
  Clock::time_point since = Clock::now();
};
using Doubts = std::map<WorkerId, Doubt>;

// What it takes to open a job again.
struct Launch {
  explicit Launch(const holdup_options& options);

  std::string job, run, cluster, credentials;
  std::uint32_t workers;
};

// Both inside the fork gate. A job that is opened speaks for itself, so what the last of its name left is forgotten.
void keep_doubts_past_close(const Launch& launch, Doubts doubts);
void forget_doubts_of(const std::string& job);
// For an exit that is failing. It opens the jobs whose doubts stand, which have only to be finished.
std::vector<Job*> reopen_doubted_jobs();
// For a failure that runs no exit handlers.
void withdraw_closed_ends(std::chrono::milliseconds patience);

}  // namespace holdup::client
