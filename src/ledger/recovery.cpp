#include "ledger/recovery.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <numeric>

namespace holdup::ledger {
namespace {

constexpr Nanos kStepTimeout = 10 * kSecond;
constexpr std::uint64_t kFoundingTerm = 1;  // of the entries that name the founders, before any election

// A disk from another founding holds nothing of this ledger's.
void discard_foreign_log(std::array<LogEnd, kMembers>& logs) {
  for (std::size_t i = 0; i < kMembers; ++i) {
    const LogEnd& a = logs[(i + 1) % kMembers];
    const LogEnd& b = logs[(i + 2) % kMembers];
    if (a.usable && b.usable && a.ledger == b.ledger && logs[i].ledger != a.ledger) logs[i] = {};
  }
}

}  // namespace

std::array<Order, kMembers> plan_recovery(const std::vector<wire::Address>& members, std::array<LogEnd, kMembers> logs,
                                          int attempt) {
  const auto never_elected = [](const LogEnd& log) { return log.term <= kFoundingTerm; };
  if (std::ranges::all_of(logs, never_elected)) return {Order::found, Order::found, Order::found};

  discard_foreign_log(logs);
  std::array<std::size_t, kMembers> rank{};
  std::iota(rank.begin(), rank.end(), 0);
  std::ranges::stable_sort(rank, std::greater(), [&](auto i) { return std::pair(logs[i].usable, logs[i].position()); });
  const auto [first, second, third] = rank;
  if (!logs[second].usable) {
    throw Error(fmt::format("the logs of {} and {} are missing or damaged, and one log alone may lack committed writes",
                            members[second], members[third]));
  }
  if (logs[first].ledger != logs[second].ledger) throw Error("the members' logs belong to different ledgers");
  if (logs[third].committed > logs[first].index) {
    throw Error(fmt::format("the log of {} is damaged, and the others lack writes that it committed", members[third]));
  }

  std::array<Order, kMembers> orders{Order::resume, Order::resume, Order::resume};
  const auto is_latest = [&](std::size_t i) { return logs[i].usable && logs[i].position() == logs[first].position(); };
  if (is_latest(third)) return orders;
  const bool try_other_pair = logs[third].usable && attempt % 2 == 1;
  const std::size_t stays = is_latest(second) && attempt % 4 == 3 ? first : second;
  orders[try_other_pair ? stays : third] = Order::stay;
  return orders;
}

wire::Task<> recover(wire::Loop& loop, wire::Network& network, std::vector<wire::Address> members, int attempt) {
  const Halt halt{{}, loop.random(), members};
  std::vector<wire::Promise<wire::Outcome<Halt::Reply>>> halted;
  halted.reserve(kMembers);
  for (const wire::Address& member : members) halted.push_back(wire::call(network, member, halt, kStepTimeout));
  std::array<LogEnd, kMembers> logs;
  for (std::size_t i = 0; i < kMembers; ++i) {
    const auto outcome = co_await halted[i];
    if (!outcome) throw Error(members[i] + ": " + outcome.failure);
    logs[i] = outcome->log;
    spdlog::debug("ledger: the log of {} ends at term {}, index {}", members[i], logs[i].term, logs[i].index);
  }

  // The member that stays hears first. That proves its log is still as it said, before anything is started without it.
  const std::array<Order, kMembers> orders = plan_recovery(members, logs, attempt);
  for (const Order order : {Order::stay, Order::resume, Order::found}) {
    for (std::size_t i = 0; i < kMembers; ++i) {
      const Release release{{}, halt.round, order};
      if (orders[i] == order) co_await ask(network, members[i], release, kStepTimeout);
    }
  }
}

}  // namespace holdup::ledger
