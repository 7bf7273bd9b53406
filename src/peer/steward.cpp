#include "peer/steward.hpp"

#include <spdlog/spdlog.h>

#include "assembler/seating.hpp"
#include "cluster/keepers.hpp"
#include "replication/disks.hpp"

namespace holdup::peer {
namespace {

constexpr Nanos kStewardEvery = 500 * kMillisecond;
// Longer than a restart takes.
constexpr Nanos kStandInAfter = 30 * kSecond;
// A peer that is given up while it runs, as after a restore, counts again by then.
constexpr WindowId kCountsAgainWithinWindows = 30;

std::vector<wire::Address> staying_peers(const cluster::Context& context) {
  const cluster::LedgerState& ledger = context.ledger();
  std::vector<wire::Address> staying;
  for (const wire::Address& peer : cluster::keepers(context)) {
    if (ledger.peers.contains(peer) && ledger.peers.at(peer)->duty == cluster::Duty::active) staying.push_back(peer);
  }
  return staying;
}

// For each group. While too few peers stay for a full set, they all keep all.
std::vector<std::vector<wire::Address>> wanted_keepers(const cluster::LedgerState& ledger,
                                                       const std::vector<wire::Address>& staying) {
  std::vector<std::vector<wire::Address>> wanted(wire::kGroups, staying);
  const assembler::Seating seating(ledger, staying);
  if (seating.seats().empty()) return wanted;
  const std::vector<wire::HolderSet> sets = seating.groups(wire::kGroups);
  for (std::size_t group = 0; group < wanted.size(); ++group) {
    wanted[group].clear();
    for (const std::uint16_t place : sets[group]) wanted[group].push_back(seating.seats()[place].peer);
    std::ranges::sort(wanted[group]);
  }
  return wanted;
}

// A keeper that is away stays wanted, so the group ends no move, and lets no copy go, until it is back.
std::vector<wire::Address> with_stand_ins(const cluster::Context& context, const cluster::Redundancy& redundancy,
                                          const cluster::Keeping::Group& group, std::vector<wire::Address> wanted,
                                          std::vector<wire::Address> candidates) {
  const bool has_stand_ins = group.wanted.size() > wanted.size();  // this peer may have only just started
  std::vector<wire::Address> present = wanted;
  const auto is_away = [&](const wire::Address& peer) {
    return has_stand_ins ? !context.roll.health(peer) : needs_stand_in(context, peer);
  };
  if (std::erase_if(present, is_away) == 0) return wanted;
  std::erase_if(candidates, [&](const wire::Address& peer) { return std::ranges::binary_search(wanted, peer); });
  std::ranges::stable_partition(candidates, [&](const wire::Address& peer) { return group.is_followed_by(peer); });
  for (const wire::Address& peer : candidates) {
    const bool is_there = context.roll.health(peer) || (group.is_followed_by(peer) && !needs_stand_in(context, peer));
    const bool helps = is_there && redundancy.count(present) < redundancy.holders() && redundancy.adds(present, peer);
    if (helps) present.push_back(peer);
    if (helps || group.is_served_by(peer)) wanted.insert(std::ranges::upper_bound(wanted, peer), peer);
  }
  return wanted;
}

}  // namespace

bool needs_stand_in(const cluster::Context& context, const wire::Address& peer) {
  return !context.roll.health(peer) && context.roll.silent_for(peer) >= kStandInAfter;
}

bool any_given_up_runs(const cluster::Context& context, WindowId since) {
  return std::ranges::any_of(context.ledger().peers, [&](const auto& peer) {
    const cluster::PeerRecord& record = *peer.second;
    return record.duty == cluster::Duty::active && record.is_given_up() && record.given_up_through >= since &&
           context.roll.health(peer.first);
  });
}

bool have_all_reports(const cluster::Context& context, const std::vector<wire::Address>& peers,
                      ledger::Revision revision) {
  const std::uint64_t disks = replication::fingerprint(replication::live_disks(context));
  return context.roll.up_to_date() && std::ranges::all_of(peers, [&](const wire::Address& peer) {
           const auto& health = context.roll.health(peer);
           return health && health->current && health->compared == disks && health->archived >= revision &&
                  context.ledger().occupied({peer, health->boot});
         });
}

Steward::Steward(cluster::Context& context, std::size_t fleet_above) : context_(context), fleet_above_(fleet_above) {
  scope_.spawn(keep_watch());
}

// A fleet's small jobs cost a third as much, so peers that the assured jobs fill have most need to be one.
bool Steward::has_many_jobs() const {
  const auto& jobs = context_.ledger().jobs;
  const auto is_open = [](const auto& job) { return job.second.record->last == cluster::JobRecord::kOpen; };
  return context_.roll.own_health().refuses_jobs ? jobs.size() >= fleet_above_
                                                 : std::cmp_greater(std::ranges::count_if(jobs, is_open), fleet_above_);
}

cluster::Keeping Steward::next_keeping() const {
  const cluster::LedgerState& ledger = context_.ledger();
  cluster::Keeping keeping = *ledger.keeping;
  if (!keeping.is_fleet()) {
    const std::set<wire::Address> all = cluster::keepers(context_);
    keeping.groups.assign(wire::kGroups, {.serving = {all.begin(), all.end()}});
  }
  std::vector<wire::Address> staying = staying_peers(context_);
  std::vector<std::vector<wire::Address>> wanted = wanted_keepers(ledger, staying);
  const cluster::Redundancy redundancy(ledger);
  const auto is_removed = [&](const wire::Address& peer) {
    return ledger.peers.at(peer)->duty == cluster::Duty::removed;
  };
  for (std::size_t i = 0; i < keeping.groups.size(); ++i) {
    cluster::Keeping::Group& group = keeping.groups[i];
    if (!staying.empty()) std::ranges::rotate(staying, staying.begin() + 1);  // all take turns to stand in
    group.wanted = with_stand_ins(context_, redundancy, group, std::move(wanted.at(i)), staying);
    std::erase_if(group.serving, is_removed);
    if (group.serving != group.wanted && std::ranges::includes(group.serving, group.wanted) &&
        redundancy.enough(group.wanted) && have_all_reports(context_, group.wanted, 0)) {
      group.serving = group.wanted;
    }
  }
  return keeping;
}

wire::Task<> Steward::keep_watch() {
  for (;;) {
    co_await wire::sleep(context_.loop, kStewardEvery);
    const cluster::LedgerState& ledger = context_.ledger();
    if (!ledger.keeping->is_fleet() && !has_many_jobs()) continue;
    if (!context_.mirror.fresh() || !ledger.occupied(context_.self) || context_.roll.rank(0) != 0) continue;
    // Moving its groups there and back would push other reports out of the budgets.
    if (any_given_up_runs(context_, context_.open_window() - kCountsAgainWithinWindows)) continue;
    const cluster::Keeping next = next_keeping();
    if (next.groups == ledger.keeping->groups) continue;
    const bool founds = !ledger.keeping->is_fleet();
    ledger::Transaction change{{{cluster::keys::kKeeping, ledger.keeping->revision}},
                               {{cluster::keys::kKeeping, pack(next)}}};
    const bool changed = co_await context_.mirror.commit(std::move(change));
    if (changed && founds)
      spdlog::info("with over {} jobs, each peer now keeps only its share of reports", fleet_above_);
  }
}

}  // namespace holdup::peer
