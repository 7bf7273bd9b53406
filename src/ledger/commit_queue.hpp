#pragma once

#include <functional>
#include <limits>

#include "ledger/ledger.hpp"
#include "wire/loop.hpp"

namespace holdup::ledger {

// Group commit. Transactions that come thick and fast leave together, as one entry of etcd's log, if none of them
// writes a key that another writes or tests. Belongs to the loop's thread.
class CommitQueue {
 public:
  using Outcomes = std::vector<std::optional<Revision>>;
  // Gives each transaction's outcome, and never throws.
  using Send = std::function<wire::Task<Outcomes>(std::vector<Transaction>)>;

  CommitQueue(wire::Loop& loop, Send send) : loop_(loop), send_(std::move(send)) {}

  // As Ledger::commit.
  wire::Task<std::optional<Revision>> commit(Transaction transaction);

 private:
  using Outcome = wire::Promise<std::optional<Revision>>;
  struct Waiting {
    Transaction transaction;
    Outcome outcome;
  };

  wire::Task<> send_when_due();
  wire::Task<> send(std::vector<Waiting> group);

  wire::Loop& loop_;
  Send send_;
  std::vector<Waiting> waiting_;
  Nanos due_at_ = std::numeric_limits<Nanos>::min();  // of the last round
  wire::Scope scope_;
};

}  // namespace holdup::ledger
