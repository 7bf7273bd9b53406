#pragma once

#include "cluster/context.hpp"

namespace holdup::assembler {

// Keeps etcd within its part of the memory. It holds its last 5,500 log entries, whatever their size, and 3.4 has no
// setting for that. So when reports are large, the peers add entries that change nothing, which push them out sooner.
class LogPadder {
 public:
  LogPadder(cluster::Context& context, ledger::Ledger& ledger);

 private:
  void count_change();
  wire::Task<> pad();

  cluster::Context& context_;
  ledger::Ledger& ledger_;
  std::int64_t entry_bytes_;  // that the log's entries may have on average
  ledger::Revision counted_ = 0;
  std::int64_t excess_bytes_ = 0;  // of the recent entries over that; negative if they have some to spare
  wire::Scope scope_;
};

}  // namespace holdup::assembler
