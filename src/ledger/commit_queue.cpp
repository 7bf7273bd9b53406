#include "ledger/commit_queue.hpp"

#include <algorithm>
#include <set>

namespace holdup::ledger {
namespace {

// After a few in quick succession, transactions leave only so often. Each entry costs every member a sync.
constexpr Nanos kRoundEvery = 20 * kMillisecond;
constexpr int kQuickRounds = 4;
// etcd allows 128 operations for a group and one of its transactions together.
constexpr std::size_t kMostTogether = 64, kMostOperations = 32;
constexpr std::size_t kMostBytesTogether = 512 * kKiB;

std::size_t value_bytes(const Transaction& transaction) {
  std::size_t bytes = 0;
  for (const Write& write : transaction.writes) bytes += write.key.size() + (write.value ? write.value->size() : 0);
  return bytes;
}

// A full ledger takes deletions, but not along with anything else.
bool goes_alone(const Transaction& transaction) {
  return std::max(transaction.conditions.size(), transaction.writes.size()) > kMostOperations ||
         std::ranges::none_of(transaction.writes, [](const Write& write) { return write.value.has_value(); });
}

// etcd tests all of a group's conditions before it makes any of its writes.
class Footprint {
 public:
  bool try_add(const Transaction& transaction) {
    const auto stale = [&](const Transaction::Condition& condition) { return written_.contains(condition.key); };
    const auto in_use = [&](const Write& write) { return written_.contains(write.key) || tested_.contains(write.key); };
    const std::size_t bytes = bytes_ + value_bytes(transaction);
    if (count_ > 0 &&
        (count_ == kMostTogether || bytes > kMostBytesTogether || std::ranges::any_of(transaction.conditions, stale) ||
         std::ranges::any_of(transaction.writes, in_use))) {
      return false;
    }
    for (const Transaction::Condition& condition : transaction.conditions) tested_.insert(condition.key);
    for (const Write& write : transaction.writes) written_.insert(write.key);
    bytes_ = bytes;
    ++count_;
    return true;
  }

 private:
  std::set<std::string> tested_, written_;
  std::size_t count_ = 0, bytes_ = 0;
};

}  // namespace

wire::Task<std::optional<Revision>> CommitQueue::commit(Transaction transaction) {
  if (goes_alone(transaction)) {
    std::vector<Transaction> alone;
    alone.push_back(std::move(transaction));
    const Outcomes outcomes = co_await send_(std::move(alone));
    co_return outcomes.front();
  }
  const Outcome outcome;
  waiting_.push_back({std::move(transaction), outcome});
  if (waiting_.size() == 1) scope_.spawn(send_when_due());
  co_return co_await outcome;
}

wire::Task<> CommitQueue::send_when_due() {
  due_at_ = std::max(due_at_ + kRoundEvery, loop_.now() - (kQuickRounds - 1) * kRoundEvery);
  if (due_at_ > loop_.now()) co_await wire::sleep(loop_, due_at_ - loop_.now());
  std::vector<std::pair<Footprint, std::vector<Waiting>>> groups;
  for (Waiting& each : std::exchange(waiting_, {})) {
    auto group = std::ranges::find_if(groups, [&](auto& other) { return other.first.try_add(each.transaction); });
    if (group == groups.end()) {
      group = groups.emplace(groups.end());
      group->first.try_add(each.transaction);
    }
    group->second.push_back(std::move(each));
  }
  for (auto& [footprint, group] : groups) scope_.spawn(send(std::move(group)));
}

wire::Task<> CommitQueue::send(std::vector<Waiting> group) {
  std::vector<Transaction> transactions;
  transactions.reserve(group.size());
  for (Waiting& each : group) transactions.push_back(std::move(each.transaction));
  const Outcomes outcomes = co_await send_(std::move(transactions));
  for (std::size_t i = 0; i < group.size(); ++i) group[i].outcome.set(outcomes[i]);
}

}  // namespace holdup::ledger
