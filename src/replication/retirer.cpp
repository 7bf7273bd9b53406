#include "replication/retirer.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "replication/replicate.hpp"
#include "replication/retire.hpp"

namespace holdup::replication {
namespace {

constexpr Nanos kLookEvery = 100 * kMillisecond;
// A plan goes through every job's part of every log. A fleet has hundreds of thousands, so it plans more at a time.
constexpr Nanos kRestPerPart = 5 * kMicrosecond, kLongestRest = kSecond;
// Parts of a store's room. The rest is for the events that come while the ledger is asked.
constexpr double kSecondsAt = 0.7, kAsksAt = 0.8, kShedsAt = 0.875, kPassesLeasesAt = 0.92;

std::uint64_t part_of(std::uint64_t bytes, double part) {
  return static_cast<std::uint64_t>(part * static_cast<double>(bytes));
}

// A batch that was refused may need more room than the mark leaves, and all of a log.
std::uint64_t bytes_over(const store::SegmentStore::Usage& usage, double part) {
  const std::uint64_t refused = std::min(usage.refused_bytes + usage.refused_bytes / 8, usage.allowed_bytes);
  return usage.live_bytes - std::min({usage.live_bytes, usage.mark(part), usage.allowed_bytes - refused});
}

std::map<StreamId, Owner> owners_of_streams(const cluster::LedgerState& ledger) {
  std::map<StreamId, Owner> owners;
  for (const auto& [stream, floor] : ledger.retention->floors) {
    if (floor.job != 0) owners[stream] = {floor.job};
  }
  for (const auto& [name, job] : ledger.jobs) {
    const Owner owner{hash(name), job.needed_from().has_value()};
    owners[job.record->stream] = owner;
  }
  return owners;
}

}  // namespace

Retirer::Retirer(cluster::Context& context, store::SegmentStore& store) : context_(context), store_(store) {
  context.mirror.on_change([this] { tell_store(); });
  scope_.spawn(keep_room());
  scope_.spawn(keep_shedding());
}

void Retirer::tell_store() {
  const cluster::Ref<cluster::Retention>& retention = context_.ledger().retention;
  if (context_.mirror.loaded() && std::exchange(told_, retention->revision) != retention->revision)
    store_.retire(retention->retired_for(context_.self.peer, context_.self.boot));
}

std::optional<Shortage> Retirer::shortage() const {
  const store::SegmentStore::Usage usage = store_.usage();
  const cluster::LedgerState& ledger = context_.ledger();
  if (bytes_over(usage, kAsksAt) == 0 || !context_.mirror.fresh() || !ledger.occupied(context_.self))
    return std::nullopt;
  return Shortage{.logs = store_.logs(),
                  .owners = owners_of_streams(ledger),
                  .retired = ledger.retention->retired_for(context_.self.peer, context_.self.boot),
                  .room_bytes = usage.allowed_bytes,
                  .excess_bytes = bytes_over(usage, kAsksAt),
                  .pressing = bytes_over(usage, kPassesLeasesAt) > 0};
}

void Retirer::note_rooms() {
  const cluster::LedgerState& ledger = context_.ledger();
  auto before = std::exchange(rooms_, {});
  for (const auto& [peer, record] : ledger.peers) {
    if (peer == context_.self.peer || record->duty != cluster::Duty::active) continue;
    const auto& health = context_.roll.health(peer);
    Room& room = rooms_[peer] = before[peer];
    if (health && health->room_bytes != 0) {
      room = {health->room_bytes, health->short_of_room || ledger.retention->shed.contains(peer)};
    } else {
      room.unheard_for += kLookEvery;
    }
  }
}

bool Retirer::may_raise_floor() const {
  std::vector<Room> others;
  others.reserve(rooms_.size());
  for (const auto& [peer, room] : rooms_) others.push_back(room);
  // This peer would have the floor jump over all that it has shed. One that has those windows raises it in steps.
  const auto& shed = context_.ledger().retention->shed;
  const auto has_them = [&](const auto& other) { return other.second.unheard_for == 0 && !shed.contains(other.first); };
  if (shed.contains(context_.self.peer) && std::ranges::any_of(rooms_, has_them)) return false;
  return context_.ledger().peers.at(context_.self.peer)->duty == cluster::Duty::active &&
         may_raise_floors(store_.usage().room_bytes(), others, cluster::Redundancy(context_.ledger()).copies());
}

store::Floors Retirer::within_needs(store::Floors floors) const {
  const store::Floors needed = needed_windows(context_.ledger());
  for (auto& [stream, floor] : floors) floor = store::at_most(needed, stream, floor);
  return floors;
}

wire::Task<> Retirer::keep_room() {
  // Until then all that it holds looks live.
  while (!context_.mirror.loaded()) co_await context_.mirror.changed(kSecond);
  for (Nanos plans_at = 0;;) {
    const store::SegmentStore::Usage usage = store_.usage();
    cluster::Health& health = context_.roll.own_health();
    health.room_bytes = usage.room_bytes();
    health.live_bytes = part_of(usage.live_bytes, usage.density);
    health.short_of_room = bytes_over(usage, 1) > 0 || usage.live_bytes > part_of(usage.allowed_bytes, kSecondsAt);
    co_await wire::sleep(context_.loop, kLookEvery);

    note_rooms();
    if (context_.loop.now() < plans_at) continue;
    std::optional<Shortage> found = shortage();
    const cluster::Retention& retention = *context_.ledger().retention;
    if (found) {
      std::ptrdiff_t parts = 0;
      for (const store::SegmentStore::LogSummary& log : found->logs) parts += std::ssize(log.parts);
      plans_at = context_.loop.now() + std::min(parts * kRestPerPart, kLongestRest);
      co_await raise_floor(std::move(*found));
    } else if (!retention.leases.empty() || !retention.shed.empty()) {
      // Leases run out, and peers restart or leave.
      if (context_.roll.rank(0) == 0) co_await change_retention(context_, [](cluster::Retention&) {});
    }
  }
}

wire::Task<> Retirer::raise_floor(Shortage shortage) {
  const RetirementPlan plan = plan_retirement(shortage);
  store_.withhold(plan.spared_bytes);
  const store::Floors floors = may_raise_floor() ? within_needs(plan.floors) : store::Floors{};
  const auto raise = [&](cluster::Retention& retention) {
    for (const auto& [stream, floor] : floors) {
      retention.raise(stream, {floor, shortage.owners.contains(stream) ? shortage.owners.at(stream).job : 0});
    }
    if (plan.cuts_leases) retention.cut_leases(floors);
  };
  co_await change_retention(context_, raise);
  for (const std::uint64_t log : plan.to_compact) {
    const auto compact = [&store = store_, log] {
      store.compact(log);
      return true;
    };
    co_await wire::offload(context_.loop, wire::Lane::disk, compact);
  }
}

wire::Task<> Retirer::keep_shedding() {
  for (;;) {
    co_await wire::sleep(context_.loop, kLookEvery);
    const store::SegmentStore::Usage usage = store_.usage();
    // What it has shed and not yet deleted is live again afterwards.
    if (usage.bytes < part_of(usage.room_bytes(), kSecondsAt) && bytes_over(usage, 1) == 0 &&
        context_.ledger().retention->shed.contains(context_.self.peer)) {
      const auto take_back = [this](cluster::Retention& retention) { retention.shed.erase(context_.self.peer); };
      co_await change_retention(context_, take_back);
    }
    if (bytes_over(usage, kShedsAt) == 0 || rooms_.empty() || !context_.ledger().occupied(context_.self) ||
        may_raise_floor())
      continue;
    if (const std::optional<Shortage> found = shortage()) co_await shed(within_needs(plan_shedding(*found)));
  }
}

wire::Task<> Retirer::shed(store::Floors floors) {
  if (floors.empty()) co_return;
  store_.begin_shedding(floors);
  const bool copied = co_await copy_away(floors);
  const auto retire = [&](cluster::Retention& retention) {
    std::set<StreamId> held;
    for (const store::SegmentStore::LogSummary& log : store_.logs()) {
      for (const auto& part : log.parts) held.insert(part.stream);
    }
    cluster::Retention::Shed& own = retention.shed[context_.self.peer];
    if (std::exchange(own.boot, context_.self.boot) != context_.self.boot) own.floors.clear();
    std::erase_if(own.floors, [&](const auto& each) { return !held.contains(each.first); });
    for (const auto& [stream, floor] : within_needs(floors)) own.floors[stream] = std::max(own.floors[stream], floor);
  };
  // A commit that seemed to fail may yet be applied, until the record has changed.
  for (const ledger::Revision revision = context_.ledger().retention->revision;
       copied && context_.ledger().retention->revision == revision;) {
    const bool applied = co_await change_retention(context_, retire, true);
    if (!applied) co_await context_.mirror.changed(kLookEvery);
  }
  store_.begin_shedding({});
}

wire::Task<bool> Retirer::copy_away(store::Floors floors) {
  WindowId end = 0;
  for (const auto& [stream, floor] : floors) end = std::max(end, floor);
  bool thin = false;
  for (store::StreamWindow before{end, 0};;) {
    const std::vector<store::StreamWindow> page = store_.windows_before(before, cluster::kJobsAtOnce);
    if (page.empty()) break;
    before = page.back();
    std::vector<wire::Task<Replicated>> copies;
    for (const store::StreamWindow& each : page) {
      if (each.first < store::floor_in(floors, each.second))
        copies.push_back(replicate(context_, each, {.leaver = context_.self.peer, .shedding = true}));
    }
    const std::vector<Replicated> outcomes = co_await wire::gather(context_.loop, std::move(copies));
    if (std::ranges::count(outcomes, Replicated::failed) > 0) co_return false;
    thin |= std::ranges::count(outcomes, Replicated::thinly) > 0;
  }
  // To the others this is a lost disk, which repair makes good when it can.
  if (thin) co_await context_.roll.announce_shed_spares();
  co_return true;
}

}  // namespace holdup::replication
