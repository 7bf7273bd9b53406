#include "ledger/recovery.hpp"

#include <fmt/format.h>

namespace holdup::ledger {
namespace {

constexpr Nanos kStepTimeout = 10 * kSecond;
constexpr std::uint64_t kFoundingTerm = 1;  // of the entries that name the founders, before any election
constexpr int kPairs = 2;                   // that include the latest log
constexpr Nanos kTimeToListen = 500 * kMillisecond;

// A disk from another founding holds nothing of this ledger's.
void discard_foreign_log(std::array<Candidate, kMembers>& members) {
  for (std::size_t i = 0; i < kMembers; ++i) {
    const LogEnd& a = members[(i + 1) % kMembers].log;
    const LogEnd& b = members[(i + 2) % kMembers].log;
    if (a.usable && b.usable && a.ledger == b.ledger && members[i].log.ledger != a.ledger) members[i].log = {};
  }
}

bool has_all_committed(const LogEnd& log, const LogEnd& by) {
  return log.usable && log.ledger == by.ledger && log.term == by.term && log.index >= by.committed;
}

void require_home(const Candidate& member, LedgerId ledger) {
  if (member.home == 0 || member.home == ledger) return;
  throw Error(fmt::format("the directory of {} belongs to a ledger whose logs are missing", member.peer));
}

}  // namespace

std::array<Order, kMembers> plan_recovery(std::array<Candidate, kMembers> members, int attempt) {
  const auto is_blank = [](const Candidate& member) { return member.log.term <= kFoundingTerm && !member.given_up; };
  if (std::ranges::all_of(members, is_blank)) {
    for (const Candidate& member : members) require_home(member, 0);
    return {Order::found, Order::found, Order::found};
  }

  discard_foreign_log(members);
  for (Candidate& member : members) member.log.usable &= !(member.given_up && member.log.unpromoted);
  std::array<std::size_t, kMembers> rank{0, 1, 2};
  const auto merit = [&](std::size_t i) { return std::pair(members[i].log.usable, members[i].log.position()); };
  const auto worth = [&](std::size_t i) { return std::pair(merit(i), !members[i].log.unpromoted); };
  std::ranges::stable_sort(rank, std::greater(), worth);
  const auto [first, second, third] = std::tie(members[rank[0]], members[rank[1]], members[rank[2]]);
  std::array<Order, kMembers> orders{Order::resume, Order::resume, Order::resume};

  if (!first.log.usable) throw Error("no member's log can be read");
  // A leader sends entries before it has synced them, so a learner can be ahead of both voters, and help neither.
  const bool learner_ahead = first.log.unpromoted && has_all_committed(second.log, first.log);
  if (learner_ahead && has_all_committed(third.log, first.log)) {
    if (attempt % (2 * kPairs) == kPairs) orders[rank[0]] = Order::stay;
    if (orders[rank[0]] == Order::stay) return orders;
  } else if (second.given_up && third.given_up && (!second.log.usable || attempt >= kPairs)) {
    if (learner_ahead) throw Error(fmt::format("{} may be only a learner, so it must be given up too", first.peer));
    require_home(second, first.log.ledger);
    require_home(third, first.log.ledger);
    orders[rank[1]] = orders[rank[2]] = Order::enlist;
    return orders;
  }
  if (!second.log.usable) {
    throw Error(fmt::format("the logs of {} and {} are missing or damaged, and the third may lack committed writes",
                            second.peer, third.peer));
  }
  if (first.log.ledger != second.log.ledger) throw Error("the members' logs belong to different ledgers");
  if (third.log.committed > first.log.index && !third.given_up) {
    throw Error(fmt::format("the log of {} is damaged, and the others lack writes that it committed", third.peer));
  }

  if (merit(rank[2]) == merit(rank[0])) return orders;
  std::size_t stays = 2;
  const int turn = attempt + (second.log.unpromoted ? 1 : 0);
  if (third.log.usable && turn % 2 == 1) stays = merit(rank[1]) == merit(rank[0]) && turn % 4 == 3 ? 0 : 1;
  orders[rank[stays]] = Order::stay;
  return orders;
}

wire::Task<std::vector<wire::Address>> recover(wire::Loop& loop, wire::Network& network,
                                               std::vector<wire::Address> members, std::set<wire::Address> given_up,
                                               int attempt) {
  const Halt halt{{}, loop.random(), members};
  std::vector<wire::Promise<wire::Outcome<Halt::Reply>>> pending;
  pending.reserve(kMembers);
  for (const wire::Address& member : members) pending.push_back(wire::call(network, member, halt, kStepTimeout));
  std::array<Candidate, kMembers> candidates;
  std::array<bool, kMembers> halted{};
  for (std::size_t i = 0; i < kMembers; ++i) {
    const auto outcome = co_await pending[i];
    halted[i] = outcome.has_value();
    candidates[i] = {members[i], outcome ? outcome->log : LogEnd{}, given_up.contains(members[i]),
                     outcome ? outcome->home : 0};
    if (!outcome && !candidates[i].given_up) throw Error(members[i] + ": " + outcome.failure);
  }

  // The member that stays hears first. That proves its log is still as it said, before anything is started without it.
  const std::array<Order, kMembers> orders = plan_recovery(candidates, attempt);
  const std::size_t survivor = std::ranges::find(orders, Order::resume) - orders.begin();
  std::vector<wire::Address> unmanned;
  for (std::size_t i = 0; i < kMembers; ++i) {
    if (orders[i] == Order::enlist && !halted[i]) unmanned.push_back(members[i]);
  }
  if (unmanned.size() == kMembers - 1) {
    throw Error(fmt::format("a quorum needs a peer at {}: start one there with an empty directory",
                            fmt::join(unmanned, " or ")));
  }
  for (const Order order : {Order::stay, Order::resume, Order::found, Order::enlist}) {
    for (std::size_t i = 0; i < kMembers; ++i) {
      if (orders[i] != order || !halted[i]) continue;
      Release release{{}, halt.round, order, members};
      if (order == Order::enlist) {
        // It asks the survivor for its id, and must name the same members, of which one may have been rejoining.
        if (attempt % 2 == 1) release.members = {members[survivor], members[i]};
        // Two that join at once wait for each other's answers, which from etcd 3.5 on outlasts a round. One is enough
        // for a quorum unless it was a learner, so they take turns, and the other rejoins later.
        if (attempt % 2 == 0 && i != (survivor + 1 + attempt / 2 % 2) % kMembers) continue;
        co_await wire::sleep(loop, kTimeToListen);
      }
      co_await ask(network, members[i], release, kStepTimeout);
    }
  }
  const auto position = [](const Candidate& member) { return member.log.position(); };
  const auto latest = position(std::ranges::max(candidates, {}, position));
  std::vector<wire::Address> behind;
  for (const Candidate& member : candidates) {
    if (position(member) < latest) behind.push_back(member.peer);
  }
  co_return behind;
}

}  // namespace holdup::ledger
