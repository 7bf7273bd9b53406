// What a hello changes in the ledger: it creates its job, opens it again, or gives it earlier windows.
#pragma once

#include "cluster/mirror.hpp"

namespace holdup::assembler {

// A job that the ledger does not know goes on from the report `last`, if it has had any. `earliest` is as in
// JobRecord.
ledger::Transaction create_job(const cluster::LedgerState& ledger, const std::string& name, StreamId stream,
                               const wire::Statement& hello, WindowId now, const std::optional<store::Published>& last,
                               WindowId earliest = 0);

// Has no writes if the job takes the hello as it is.
ledger::Transaction open_job(const cluster::LedgerState& ledger, const std::string& name, const wire::Statement& hello,
                             WindowId now, WindowId earliest = 0);

}  // namespace holdup::assembler
