#include "ledger/recovery.hpp"

#include <fmt/format.h>

#include <bit>
#include <numeric>
#include <span>

#include "ledger/voters.hpp"

namespace holdup::ledger {
namespace {

constexpr Nanos kStepTimeout = 10 * kSecond;
constexpr int kTriesWithLatest = 2;  // before a plan that takes a risk is tried

// A disk from another founding holds nothing of this ledger's.
void discard_foreign_logs(std::vector<Candidate>& members) {
  const auto is_usual = [&](const Candidate& member) {
    const auto agrees = [&](const Candidate& other) {
      return other.log.usable && other.log.ledger == member.log.ledger;
    };
    return std::cmp_greater_equal(std::ranges::count_if(members, agrees), majority_of(members.size()));
  };
  const auto usual = std::ranges::find_if(members, is_usual);
  for (Candidate& member : members) {
    if (usual != members.end() && member.log.ledger != usual->log.ledger) member.log = {};
  }
}

bool has_all_committed(const Candidate& member, const LogEnd& by) {
  const LogEnd& log = member.log;
  return log.usable && log.ledger == by.ledger && log.term == by.term && log.index >= by.committed;
}

void require_home(const Candidate& member, LedgerId ledger) {
  if (member.home == 0 || member.home == ledger) return;
  throw Error(fmt::format("the directory of {} belongs to a ledger whose logs are missing", member.peer));
}

auto merit(const Candidate& member) { return std::pair(member.log.usable, member.log.position()); }

// The plans below take the members in order of merit, and give their orders in the same order.

std::vector<Order> plan_alone(const std::vector<Candidate>& ranked) {
  for (const Candidate& member : ranked) require_home(member, ranked.front().log.ledger);
  std::vector orders(ranked.size(), Order::stay);
  orders.front() = Order::go_on_alone;
  return orders;
}

void require_quorum_of_logs(const std::vector<Candidate>& ranked) {
  const LogEnd& latest = ranked.front().log;
  std::vector<wire::Address> missing;
  for (const Candidate& member : ranked) {
    if (!member.log.usable) missing.push_back(member.peer);
  }
  if (ranked.size() - missing.size() < majority_of(ranked.size())) {
    throw Error(fmt::format("the logs of {} are missing or damaged, and the {} may lack committed writes",
                            fmt::join(missing, " and "), ranked.size() == kLeastMembers ? "third" : "rest"));
  }
  for (const Candidate& member : ranked) {
    if (member.log.usable && member.log.ledger != latest.ledger)
      throw Error("the members' logs belong to different ledgers");
    if (member.log.committed > latest.index && !member.given_up)
      throw Error(fmt::format("the log of {} is damaged, and the others lack writes that it committed", member.peer));
  }
}

// Whether that member could be elected by one with an earlier log still, and so lose what the latest log has. It needs
// no third vote if its log is from before the ledger grew to five, or from while two members were rejoining.
bool could_usurp(const Candidate& member, const Candidate& latest, int attempt) {
  if (merit(member) == merit(latest) || !member.log.few_voters) return false;
  // The fourth voter had only just been promoted, and the latest log needs both of their votes. A disk image
  // from just before the member acknowledged more would look the same, so only an operator may take that risk.
  return !member.given_up || attempt < 2 * kTriesWithLatest || latest.log.few_voters ||
         !has_all_committed(member, latest.log);
}

// Every other attempt starts the best quorum, with any further logs that are as late. The attempts in between take
// turns among the other quorums that have a latest log.
std::vector<Order> plan_resuming(const std::vector<Candidate>& ranked, int attempt) {
  using Places = unsigned;  // a bit for each
  const auto first_so_many = [](auto count) -> Places { return (1U << static_cast<unsigned>(count)) - 1; };
  const std::size_t quorum = majority_of(could_usurp(ranked[1], ranked[0], attempt) ? kLeastMembers : ranked.size());
  const Places latest = first_so_many(std::ranges::count(ranked, merit(ranked.front()), merit));
  const Places usable = first_so_many(std::ranges::count_if(ranked, &LogEnd::usable, &Candidate::log));
  Places started = latest | first_so_many(quorum);
  std::vector<Places> others;
  for (Places some = first_so_many(quorum) + 1; some <= usable && latest != first_so_many(ranked.size()); ++some) {
    const Places behind = some & ~latest;
    if (std::popcount(behind) > 1 && could_usurp(ranked[std::countr_zero(behind)], ranked[0], attempt)) continue;
    if (std::cmp_equal(std::popcount(some), quorum) && (some & latest) != 0) others.push_back(some);
  }
  const bool doubtful =
      std::ranges::any_of(std::span(ranked).subspan(1, quorum - 1), &LogEnd::unpromoted, &Candidate::log);
  const int turn = attempt + (doubtful ? 1 : 0);
  if (turn % 2 == 1 && !others.empty()) started = others[turn / 2 % others.size()];
  std::vector<Order> orders;
  for (; orders.size() < ranked.size(); started >>= 1U)
    orders.push_back((started & 1U) != 0 ? Order::resume : Order::stay);
  return orders;
}

std::vector<Order> plan_ranked(const std::vector<Candidate>& ranked, int attempt) {
  const Candidate& first = ranked.front();
  if (!first.log.usable) throw Error("no member's log can be read");
  const std::size_t quorum = majority_of(ranked.size());
  const std::span rest = std::span(ranked).subspan(1);
  const auto has_its_commits = [&](const Candidate& member) { return has_all_committed(member, first.log); };
  // A leader sends entries before it has synced them, so a learner can be ahead of all voters, and help none.
  const bool learner_ahead = first.log.unpromoted && has_its_commits(rest.front());
  if (learner_ahead && std::ranges::all_of(rest.first(quorum), has_its_commits)) {
    if (attempt % (2 * kTriesWithLatest) == kTriesWithLatest) {
      std::vector orders(ranked.size(), Order::stay);
      std::fill_n(orders.begin() + 1, quorum, Order::resume);
      return orders;
    }
  } else if (std::cmp_greater_equal(std::ranges::count_if(rest, &Candidate::given_up), quorum) &&
             std::ranges::all_of(rest, [](const Candidate& member) { return member.given_up || member.log.usable; }) &&
             (!ranked[quorum - 1].log.usable || attempt >= kTriesWithLatest ||
              std::ranges::any_of(ranked, &LogEnd::restored, &Candidate::log))) {
    if (learner_ahead) throw Error(fmt::format("{} may be only a learner, so it must be given up too", first.peer));
    return plan_alone(ranked);
  }
  require_quorum_of_logs(ranked);
  return plan_resuming(ranked, attempt);
}

}  // namespace

std::vector<Order> plan_recovery(std::vector<Candidate> members, int attempt) {
  // To restore a backup is to accept the loss of whatever its member wrote afterwards.
  for (Candidate& member : members) {
    if (member.log.restored && member.log.unreadable && !member.given_up)
      throw Error(fmt::format("the restored log of {} cannot be read, and may be the latest", member.peer));
    member.given_up |= member.log.restored;
  }
  std::vector orders(members.size(), Order::found);
  const auto is_blank = [](const Candidate& member) {
    return member.log.term <= kFoundingTerm && !member.log.unreadable && !member.given_up;
  };
  if (std::ranges::all_of(members, is_blank)) {
    for (const Candidate& member : members) require_home(member, 0);
    return orders;
  }

  discard_foreign_logs(members);
  for (Candidate& member : members) member.log.usable &= !(member.given_up && member.log.unpromoted);
  std::vector<std::size_t> rank(members.size());
  std::iota(rank.begin(), rank.end(), 0);
  const auto worth = [&](std::size_t i) { return std::pair(merit(members[i]), !members[i].log.unpromoted); };
  std::ranges::stable_sort(rank, std::greater(), worth);
  std::vector<Candidate> ranked;
  std::ranges::transform(rank, std::back_inserter(ranked), [&](std::size_t i) { return members[i]; });
  const std::vector<Order> planned = plan_ranked(ranked, attempt);
  for (std::size_t place = 0; place < rank.size(); ++place) orders[rank[place]] = planned[place];
  return orders;
}

wire::Task<Recovered> recover(wire::Loop& loop, wire::Network& network, Roster roster, std::set<wire::Address> given_up,
                              int attempt) {
  const std::vector<wire::Address>& members = roster.members;
  const Halt halt{{}, loop.random(), members};
  std::vector<wire::Promise<wire::Outcome<Halt::Reply>>> pending;
  pending.reserve(members.size());
  for (const wire::Address& member : members) pending.push_back(wire::call(network, member, halt, kStepTimeout));
  std::vector<Candidate> candidates(members.size());
  std::set<wire::Address> halted;
  for (std::size_t i = 0; i < members.size(); ++i) {
    const auto outcome = co_await pending[i];
    if (outcome) halted.insert(members[i]);
    candidates[i] = {members[i], outcome ? outcome->log : LogEnd{}, given_up.contains(members[i]),
                     outcome ? outcome->home : 0};
    if (!outcome && !candidates[i].given_up) throw Error(members[i] + ": " + outcome.failure);
  }

  const std::vector<Order> orders = plan_recovery(candidates, attempt);
  Recovered recovered{.alone = std::ranges::count(orders, Order::go_on_alone) > 0};
  std::vector<wire::Address> unmanned;
  bool restored = recovered.alone;
  for (std::size_t i = 0; i < members.size(); ++i) {
    restored |= orders[i] == Order::resume && candidates[i].log.restored;
    if (!halted.contains(members[i])) unmanned.push_back(members[i]);
  }
  if (halted.size() < majority_of(members.size())) {
    throw Error(fmt::format("a quorum needs a peer at {}: start one there with an empty directory",
                            fmt::join(unmanned, " or ")));
  }
  const RestoreId restore = restored ? roster.next_restore(loop.wall()) : 0;
  // Those that stay hear first. That proves their logs are still as they said, before anything is started without them.
  for (const Order order : {Order::stay, Order::resume, Order::found, Order::go_on_alone}) {
    // Beside a lone member they stay given up until they vote again, so a crash meanwhile needs no second word.
    const Release release{{}, halt.round, order, members, order != Order::stay || recovered.alone ? restore : 0};
    for (std::size_t i = 0; i < members.size(); ++i) {
      if (orders[i] == order && halted.contains(members[i])) co_await ask(network, members[i], release, kStepTimeout);
    }
  }
  const auto position = [](const Candidate& member) { return member.log.position(); };
  const auto latest = position(std::ranges::max(candidates, {}, position));
  for (const Candidate& member : candidates) {
    if (position(member) < latest && !recovered.alone) recovered.behind.push_back(member.peer);
  }
  co_return recovered;
}

}  // namespace holdup::ledger
