#include "replication/repair.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

namespace holdup::replication {
namespace {

constexpr Nanos kCheckEvery = 200 * kMillisecond;
// A restart is usually over by then, with its disk intact.
constexpr Nanos kSettleFor = 10 * kSecond;
constexpr Nanos kRetryAfter = 3 * kSecond;
// Unless the peers change. One that has shed a window may come to have room for it again.
constexpr Nanos kRetryThinAfter = 10 * kSecond;
// A pass can be long, so it is begun again only when one window has failed for this long.
constexpr Nanos kRetryWindowFor = 10 * kSecond;
constexpr Nanos kQuickStep = 300 * kMillisecond;

bool any_unsealed_span(const cluster::Context& context, const std::function<bool(const wire::Span&)>& matches) {
  const cluster::LedgerState& ledger = context.ledger();
  WindowId from = context.open_window();
  for (const auto& [name, job] : ledger.jobs) {
    if (!job.record->is_closed()) from = std::min(from, job.record->next);
  }
  return std::ranges::any_of(ledger.spans,
                             [&](const auto& span) { return span.second->last >= from && matches(*span.second); });
}

bool in_unsealed_span(const cluster::Context& context, const std::function<bool(const wire::Seat&)>& matches) {
  return any_unsealed_span(context, [&](const wire::Span& span) { return std::ranges::any_of(span.seats, matches); });
}

// Sealing makes the copies of the others.
bool is_sealed(const cluster::LedgerState& ledger, store::StreamWindow which) {
  return std::ranges::none_of(ledger.jobs, [&](const auto& job) {
    const cluster::JobRecord& record = *job.second.record;
    return record.stream == which.second && !record.is_closed() && record.next <= which.first;
  });
}

}  // namespace

Repair::Repair(cluster::Context& context, const store::SegmentStore& segments, store::ReportStore& reports)
    : context_(context), segments_(segments), reports_(reports), lost_at_(context.loop.now()) {
  scope_.spawn(recover());
  scope_.spawn(keep_reviewing());
  scope_.spawn(keep_repairing());
  scope_.spawn(keep_draining());
}

bool unsealed_seat(const cluster::Context& context, const std::function<bool(const wire::Seat&)>& matches) {
  return context.ledger().spans_end() < context.open_window() || in_unsealed_span(context, matches);
}

bool is_drained(const cluster::Context& context, const wire::Address& peer) {
  const auto health = context.roll.health(peer);
  if (!health || health->drained_onto.empty() || !context.roll.up_to_date()) return false;
  const auto stays = [&, staying = live_disks(context, true)](const LiveDisk& disk) {
    return staying.contains(disk) && context.ledger().occupied({disk.peer, disk.boot});
  };
  return std::ranges::all_of(health->drained_onto, stays);
}

bool Repair::Pass::note(Replicated outcome) {
  thin |= outcome == Replicated::thinly;
  return outcome != Replicated::failed;
}

void Repair::Pass::review(Disks now) {
  const bool returned = std::ranges::any_of(now, [&](const LiveDisk& disk) { return unheard.contains(disk.peer); });
  disks = disks && !returned && std::ranges::includes(now, *disks) ? std::optional(std::move(now)) : std::nullopt;
}

Repair::Pass Repair::begin_pass(bool staying_only) const {
  Pass pass{live_disks(context_, staying_only), staying_only};
  for (const auto& [peer, record] : context_.ledger().peers) {
    if (!staying_only && (record->duty == cluster::Duty::removed || !context_.roll.health(peer)))
      pass.unheard.insert(peer);
  }
  return pass;
}

bool Repair::never_had_a_job() const {
  return context_.mirror.fresh() && context_.ledger().jobs.empty() && context_.ledger().expired == 0;
}

bool Repair::peer_away() const {
  return std::ranges::any_of(context_.ledger().peers, [&](const auto& peer) {
    const auto& health = context_.roll.health(peer.first);
    return peer.second->duty != cluster::Duty::removed && (!health || health->hung_disk);
  });
}

// Such a window has had its one failure. With too few peers for a set of holders that is so of every window, and does
// not pass. A window that was planned before the cluster was to survive so much counts too.
bool Repair::lost_seats() const {
  const cluster::Redundancy redundancy(context_.ledger());
  const auto promises_less = [&](const wire::Span& span) {
    return span.tolerate < redundancy.tolerate() || (redundancy.zones_bind() && !span.zones_bind);
  };
  if (any_unsealed_span(context_, promises_less)) return true;
  const std::set<wire::Address> live = peers_of(live_disks(context_, true));
  const bool enough = redundancy.count(std::vector(live.begin(), live.end())) >= redundancy.holders();
  return unsealed_seat(context_, [&](const wire::Seat& seat) {
    const auto health = context_.roll.health(seat.peer);
    return health ? health->boot != seat.boot || !context_.ledger().occupied(seat) : enough;
  });
}

bool Repair::reports_compared(const Disks& among) const {
  const cluster::Redundancy redundancy(context_.ledger());
  const std::set<wire::Address> counted = peers_of(among);
  const auto is_to_be_relieved = [&](const wire::Address& peer) {
    return context_.ledger().peers.at(peer)->duty != cluster::Duty::active;
  };
  // A move cannot end while it waits for a live peer that is left out. It is then enough that the rest serve.
  const auto has_moved = [&](const cluster::Keeping::Group& group) {
    if (std::ranges::any_of(group.wanted, is_to_be_relieved)) return false;
    if (group.serving == group.wanted) return true;
    std::vector<wire::Address> rest = group.wanted;
    const auto is_left_out = [&](const wire::Address& peer) {
      return context_.roll.health(peer) && !counted.contains(peer);
    };
    return std::erase_if(rest, is_left_out) > 0 && std::ranges::includes(group.serving, rest) &&
           redundancy.enough(rest);
  };
  if (!std::ranges::all_of(context_.ledger().keeping->groups, has_moved)) return false;
  const std::uint64_t current = fingerprint(live_disks(context_));
  return std::ranges::all_of(
      among, [&](const LiveDisk& disk) { return context_.roll.health(disk.peer)->compared == current; });
}

bool Repair::passed_somewhere() const {
  const Disks all = live_disks(context_);
  return std::ranges::any_of(all, [&, current = fingerprint(all)](const LiveDisk& disk) {
    return context_.roll.health(disk.peer)->repaired == current;
  });
}

bool Repair::events_doubled() const { return passed_somewhere() && !lost_seats() && pins_doubled(); }

bool Repair::under_way() const {
  if (never_had_a_job()) return false;
  return !(context_.roll.up_to_date() && events_doubled() && reports_compared(live_disks(context_)));
}

// Of the peers that are able to, a near one if there is any.
bool Repair::first_in_line() const {
  std::vector<wire::Address> line;
  for (const LiveDisk& disk : live_disks(context_)) {
    if (context_.roll.health(disk.peer)->following) line.push_back(disk.peer);
  }
  std::ranges::stable_partition(line, [&](const wire::Address& peer) { return context_.roll.near(peer); });
  return !line.empty() && line.front() == context_.self.peer;
}

bool Repair::draining() const {
  const auto own = context_.ledger().peers.find(context_.self.peer);
  return own != context_.ledger().peers.end() && own->second->duty == cluster::Duty::draining;
}

bool Repair::still_seated() const {
  return in_unsealed_span(context_, [&](const wire::Seat& seat) { return seat.peer == context_.self.peer; });
}

std::string Repair::drain_awaits() const {
  if (!draining()) return "";
  if (still_seated()) return "its last windows are being sealed";
  if (segments_.has_unread_logs()) return "a file of its raw events, which its log names, cannot be read";
  if (!drain_.holds()) return "its raw events are being copied";
  if (context_.hides_reports) return "some of its reports cannot be read, and no other peer has given them";
  // A peer that cannot write fetches nothing, just as one that is down.
  Disks heirs = live_disks(context_, true);
  std::erase_if(heirs, [&](const LiveDisk& disk) {
    const auto& health = context_.roll.health(disk.peer);
    return !health->disk_works() || health->disk_full;
  });
  std::vector<wire::Address> with_the_reports;
  for (const LiveDisk& disk : heirs) {
    const auto& health = context_.roll.health(disk.peer);
    if (health->current && health->archived >= drain_began_) with_the_reports.push_back(disk.peer);
  }
  if (!cluster::Redundancy(context_.ledger()).enough(with_the_reports) || !reports_compared(heirs))
    return "its reports are being copied";
  return pins_doubled() ? "" : "its pinned incidents are being copied";
}

// A peer with an empty disk stands in for a lost one, so it waits for all that may have been lost with that.
wire::Task<> Repair::recover() {
  recovering_ = "the windows of a peer that restarted or was lost are being sealed and copied";
  for (bool doubled = false; !doubled;) {
    co_await wire::sleep(context_.loop, kCheckEvery);
    if (!context_.mirror.fresh() || context_.open_window() == 0 || !context_.ledger().occupied(context_.self)) continue;
    if (lost_seats()) continue;
    Pass pass{live_disks(context_)};
    doubled = co_await replicate_needed(pass);
  }
  recovering_ = "it began with an empty disk, and second copies are being restored";
  const auto restored = [this] {
    return events_doubled() && context_.roll.own_health().compared == fingerprint(live_disks(context_));
  };
  while (reports_.unfilled() && !never_had_a_job() && !restored()) co_await wire::sleep(context_.loop, kCheckEvery);
  const auto unmark = [&reports = reports_] { reports.remove_unfilled_mark(); };
  try {
    if (reports_.note_filled()) co_await wire::offload(context_.loop, wire::Lane::disk, unmark);
  } catch (const Error& error) {
    spdlog::warn("this peer will wait for second copies at its next start too: {}", error.what());
  }
  recovering_.clear();
}

wire::Task<> Repair::keep_reviewing() {
  for (Disks all, staying, roomy;;) {
    co_await wire::sleep(context_.loop, kCheckEvery);
    const Disks had = std::exchange(all, live_disks(context_));
    const Disks stayed = std::exchange(staying, live_disks(context_, true));
    const Disks had_room = std::exchange(roomy, all);
    std::erase_if(roomy, [&](const LiveDisk& disk) { return context_.roll.health(disk.peer)->disk_full; });
    if (all != had || staying != stayed || roomy != had_room) ++lineup_;
    if (!std::ranges::includes(all, had)) lost_at_ = context_.loop.now();
    if (never_had_a_job()) repair_ = {.disks = all, .succeeded = true};
    repair_.review(all);
    drain_.review(staying);
    if (!draining() || still_seated()) drain_.disks.reset();

    cluster::Health& health = context_.roll.own_health();
    health.repaired = repair_.holds() ? fingerprint(all) : 0;
    // Only losing a peer that stays can undo it.
    if (health.drained_onto.empty() || !drain_.holds()) health.drain_awaits = drain_awaits();
    health.drained_onto.clear();
    if (!draining() || !health.drain_awaits.empty()) continue;
    health.drained_onto.assign(drain_.disks->begin(), drain_.disks->end());
  }
}

// A pass counts only if the lost peer's windows were sealed before it began: one being sealed may rely on that disk.
wire::Task<> Repair::keep_repairing() {
  for (bool early_pass_done = false;;) {
    co_await wire::sleep(context_.loop, kCheckEvery);
    if (repair_.holds() || passed_somewhere() || !first_in_line()) continue;
    const bool early = lost_seats();
    if ((early || peer_away()) && context_.loop.now() < lost_at_ + kSettleFor) continue;
    if (early && early_pass_done && repair_.disks) continue;

    const std::uint64_t lineup = lineup_;
    repair_ = begin_pass(false);
    const bool needed = co_await replicate_needed(repair_);
    const bool retained = co_await replicate_retained(repair_);
    early_pass_done = needed && retained && early;
    repair_.succeeded = needed && retained && !early;
    if (!needed || !retained) co_await wire::sleep(context_.loop, kRetryAfter);
    for (const Nanos until = context_.loop.now() + kRetryThinAfter;
         repair_.succeeded && repair_.thin && lineup == lineup_ && context_.loop.now() < until;) {
      co_await wire::sleep(context_.loop, kCheckEvery);
    }
  }
}

wire::Task<> Repair::keep_draining() {
  for (;;) {
    co_await wire::sleep(context_.loop, kCheckEvery);
    if (!context_.mirror.fresh() || !draining() || still_seated() || drain_.holds() || segments_.has_unread_logs())
      continue;
    drain_ = begin_pass(true);
    drain_began_ = context_.ledger().revision;
    const bool needed = co_await replicate_needed(drain_);
    if (needed) drain_.succeeded = co_await replicate_retained(drain_);
    if (!drain_.succeeded) co_await wire::sleep(context_.loop, kSecond);
  }
}

wire::Task<bool> Repair::replicate_needed(Pass& pass) {
  using Manifests = std::vector<cluster::Ref<cluster::Manifest>>;
  const auto replicate_job = [&](Manifests manifests) -> wire::Task<bool> {
    bool all = true;
    for (const auto& manifest : manifests) {
      pass.review(live_disks(context_, pass.staying_only));
      const Terms terms{.staying_only = pass.staying_only, .needed = manifest};
      const Replicated outcome = co_await replicate(context_, {manifest->spec.window, manifest->stream}, terms);
      all = pass.note(outcome) && all;
    }
    co_return all;
  };
  std::vector<wire::Task<bool>> jobs;
  for (const auto& [name, job] : context_.ledger().jobs) {
    Manifests manifests;
    for (const auto& [window, manifest] : job.manifests) {
      if (job.needed_from() && window >= *job.needed_from()) manifests.push_back(manifest);
    }
    jobs.push_back(replicate_job(std::move(manifests)));
  }
  const std::vector<bool> doubled = co_await wire::gather(context_.loop, std::move(jobs), cluster::kJobsAtOnce);
  co_return std::ranges::count(doubled, false) == 0;
}

// All jobs go together, newest first, so that no copy is made only to be retired for another job's.
wire::Task<bool> Repair::replicate_retained(Pass& pass) {
  const Terms terms{.staying_only = pass.staying_only};
  store::StreamWindow before{context_.ledger().spans_end() + 1, 0};
  std::deque<store::StreamWindow> next;
  std::size_t at_once = 1;
  Nanos progress_at = context_.loop.now();
  const auto rest_since = [&](Nanos began) -> wire::Task<> {
    const Nanos worked = context_.loop.now() - began;
    co_await wire::sleep(context_.loop, std::max(worked, context_.rest_after(worked)));  // half of the time at most
    progress_at = context_.loop.now();
  };
  for (;;) {
    const Nanos began = context_.loop.now();
    Replicated outcome = Replicated::failed;
    // Small windows of like age share their round trips and syncs.
    std::vector<wire::Task<Replicated>> copies;
    auto end = next.begin();
    for (; end != next.end() && end->first + 1 >= next.front().first && copies.size() < at_once; ++end) {
      if (is_sealed(context_.ledger(), *end)) copies.push_back(replicate(context_, *end, terms));
    }
    if (!next.empty()) {
      const std::vector<Replicated> outcomes = co_await wire::gather(context_.loop, std::move(copies));
      if (std::ranges::all_of(outcomes, std::bind_front(&Pass::note, &pass))) outcome = Replicated::fully;
    } else if (const auto listed = co_await list_windows(context_, before, pass.staying_only)) {
      if (!listed->earliest) co_return true;
      before = *listed->earliest;
      next.assign(listed->doubtful.begin(), listed->doubtful.end());
      pass.review(live_disks(context_, pass.staying_only));
      co_await rest_since(began);
      continue;
    }
    pass.review(live_disks(context_, pass.staying_only));
    if (outcome == Replicated::failed) {
      if (!pass.disks || began > progress_at + kRetryWindowFor) co_return false;
      co_await wire::sleep(context_.loop, kCheckEvery);
      continue;
    }
    next.erase(next.begin(), end);
    const Nanos worked = context_.loop.now() - began;
    at_once = worked < kQuickStep ? std::min(2 * at_once, cluster::kJobsAtOnce) : (at_once + 1) / 2;
    co_await rest_since(began);
  }
}

}  // namespace holdup::replication
