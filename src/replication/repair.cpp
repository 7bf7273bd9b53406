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
// Copies go into logs in about the order of their age, since a log is deleted whole.
constexpr WindowId kWindowsOfLikeAge = 8;
// A step of few events that takes longer has been waiting, as for a slow disk, and needs no rest for that.
constexpr Nanos kLongestSmallStep = 300 * kMillisecond;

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

bool is_draining(const cluster::Context& context, const wire::Address& peer) {
  const auto record = context.ledger().peers.find(peer);
  return record != context.ledger().peers.end() && record->second->duty == cluster::Duty::draining;
}

// Why the copying of a live peer's raw events cannot begin, in words.
std::string obstacle_to_drain(const cluster::Context& context, const wire::Address& peer) {
  if (in_unsealed_span(context, [&](const wire::Seat& seat) { return seat.peer == peer; }))
    return "its last windows are being sealed";
  return context.roll.health(peer)->unread_logs ? "a file of its raw events, which its log names, cannot be read" : "";
}

// What a peer that stays has found of the present boot of a live one, as far as that still holds.
std::optional<cluster::Drain> finding_on(const cluster::Context& context, const wire::Address& peer) {
  const Disks staying = live_disks(context, true);
  const auto stays = [&](const LiveDisk& disk) {
    return staying.contains(disk) && context.ledger().occupied({disk.peer, disk.boot});
  };
  const wire::Seat seat{peer, context.roll.health(peer)->boot};
  std::optional<cluster::Drain> best;
  for (const LiveDisk& disk : staying) {
    for (const cluster::Drain& drain : context.roll.health(disk.peer)->drains) {
      if (drain.leaver == seat && std::ranges::all_of(drain.onto, stays) && (!best || drain.awaits.empty()))
        best = drain;
    }
  }
  return best;
}

}  // namespace

Repair::Repair(cluster::Context& context, store::ReportStore& reports)
    : context_(context), reports_(reports), lost_at_(context.loop.now()) {
  scope_.spawn(recover());
  scope_.spawn(keep_reviewing());
  scope_.spawn(keep_repairing());
  scope_.spawn(keep_draining());
}

bool unsealed_seat(const cluster::Context& context, const std::function<bool(const wire::Seat&)>& matches) {
  return context.ledger().spans_end() < context.open_window() || in_unsealed_span(context, matches);
}

bool is_drained(const cluster::Context& context, const wire::Address& peer) {
  return is_draining(context, peer) && context.roll.health(peer) && context.roll.up_to_date() &&
         drain_awaits(context, peer).empty();
}

std::string drain_awaits(const cluster::Context& context, const wire::Address& peer) {
  if (!is_draining(context, peer) || !context.roll.health(peer)) return "";
  if (std::string obstacle = obstacle_to_drain(context, peer); !obstacle.empty()) return obstacle;
  const std::optional<cluster::Drain> found = finding_on(context, peer);
  return found ? found->awaits : "its raw events are being copied";
}

bool Repair::Pass::note(Replicated outcome) {
  thin |= outcome == Replicated::thinly;
  return outcome != Replicated::failed;
}

void Repair::Pass::review(const cluster::Context& context) {
  Disks now = live_disks(context, !leaver.empty());
  const bool returned = std::ranges::any_of(now, [&](const LiveDisk& disk) { return unheard.contains(disk.peer); });
  disks = disks && !returned && std::ranges::includes(now, *disks) ? std::optional(std::move(now)) : std::nullopt;
}

Repair::Pass Repair::begin_pass() const {
  Pass pass{live_disks(context_)};
  for (const auto& [peer, record] : context_.ledger().peers) {
    if (record->duty == cluster::Duty::removed || !context_.roll.health(peer)) pass.unheard.insert(peer);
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
bool Repair::first_in_line(const Disks& among) const {
  std::vector<wire::Address> line;
  for (const LiveDisk& disk : among) {
    if (context_.roll.health(disk.peer)->following) line.push_back(disk.peer);
  }
  std::ranges::stable_partition(line, [&](const wire::Address& peer) { return context_.roll.near(peer); });
  return !line.empty() && line.front() == context_.self.peer;
}

Disks Repair::heirs() const {
  Disks heirs = live_disks(context_, true);
  std::erase_if(heirs, [&](const LiveDisk& disk) { return !disk.works || context_.roll.health(disk.peer)->disk_full; });
  return heirs;
}

std::string Repair::rest_of(const Drain& drain) const {
  const Disks writable = heirs();
  bool all_heard = true;  // since the groups last moved
  std::vector<wire::Address> with_the_reports;
  for (const LiveDisk& disk : writable) {
    const auto& health = context_.roll.health(disk.peer);
    if (health->lacks_reports_of.contains(drain.pass.leaver))
      return "some of its reports cannot be read, and " + disk.peer + " lacks them and has room for them";
    all_heard &= health->archived >= context_.ledger().keeping->revision;
    if (health->current && health->archived >= drain.began) with_the_reports.push_back(disk.peer);
  }
  if (!all_heard || !cluster::Redundancy(context_.ledger()).enough(with_the_reports) || !reports_compared(writable))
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
    repair_.review(context_);
    cluster::Health& health = context_.roll.own_health();
    health.repaired = repair_.holds() ? fingerprint(all) : 0;

    health.drains.clear();
    for (auto& [leaver, drain] : drains_) {
      drain.pass.review(context_);
      const auto its_seat = [&peer = leaver](const wire::Seat& seat) { return seat.peer == peer; };
      if (!context_.ledger().occupied({leaver, drain.boot}) || in_unsealed_span(context_, its_seat))
        drain.pass.disks.reset();
      if (!drain.pass.holds()) continue;
      const std::string awaits = drain.ended ? "" : rest_of(drain);
      drain.ended = awaits.empty();
      health.drains.push_back({{leaver, drain.boot}, {staying.begin(), staying.end()}, awaits});
    }
  }
}

// A pass counts only if the lost peer's windows were sealed before it began: one being sealed may rely on that disk.
wire::Task<> Repair::keep_repairing() {
  for (bool early_pass_done = false;;) {
    co_await wire::sleep(context_.loop, kCheckEvery);
    if (repair_.holds() || passed_somewhere() || !first_in_line(live_disks(context_))) continue;
    const bool early = lost_seats();
    if ((early || peer_away()) && context_.loop.now() < lost_at_ + kSettleFor) continue;
    if (early && early_pass_done && repair_.disks) continue;

    const std::uint64_t lineup = lineup_;
    repair_ = begin_pass();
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
    for (const wire::Address& leaver : peers_of(live_disks(context_))) {
      if (!is_draining(context_, leaver) || !context_.roll.health(leaver) || !context_.mirror.fresh() ||
          !first_in_line(heirs()) || !obstacle_to_drain(context_, leaver).empty())
        continue;
      Drain& drain = drains_[leaver];
      if (drain.pass.holds() || finding_on(context_, leaver)) continue;
      drain = {{live_disks(context_, true), leaver}, context_.roll.health(leaver)->boot, context_.ledger().revision};
      const bool needed = co_await replicate_needed(drain.pass);
      if (needed) drain.pass.succeeded = co_await replicate_retained(drain.pass);
      if (!drain.pass.succeeded) co_await wire::sleep(context_.loop, kSecond);
    }
  }
}

wire::Task<bool> Repair::replicate_needed(Pass& pass) {
  using Manifests = std::vector<cluster::Ref<cluster::Manifest>>;
  const auto replicate_job = [&](Manifests manifests) -> wire::Task<bool> {
    bool all = true;
    for (const auto& manifest : manifests) {
      pass.review(context_);
      const Terms terms{.leaver = pass.leaver, .needed = manifest};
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
  store::StreamWindow before{context_.ledger().spans_end() + 1, 0};
  std::deque<store::StreamWindow> next;
  std::size_t at_once = 1;
  Nanos progress_at = context_.loop.now();
  const auto rest_since = [&](Nanos began, bool was_small) -> wire::Task<> {
    const Nanos took = context_.loop.now() - began, worked = was_small ? std::min(took, kLongestSmallStep) : took;
    co_await wire::sleep(context_.loop, std::max(worked, context_.rest_after(took)));  // half of the time at most
    progress_at = context_.loop.now();
  };
  for (;;) {
    const Nanos began = context_.loop.now();
    Replicated outcome = Replicated::failed;
    // Small windows of like age share their round trips and syncs.
    std::uint64_t most_events = 0;
    const Terms terms{.leaver = pass.leaver, .most_events = &most_events};
    std::vector<wire::Task<Replicated>> copies;
    auto end = next.begin();
    for (; end != next.end() && end->first + kWindowsOfLikeAge > next.front().first && copies.size() < at_once; ++end) {
      if (is_sealed(context_.ledger(), *end)) copies.push_back(replicate(context_, *end, terms));
    }
    if (!next.empty()) {
      const std::vector<Replicated> outcomes = co_await wire::gather(context_.loop, std::move(copies));
      if (std::ranges::all_of(outcomes, std::bind_front(&Pass::note, &pass))) outcome = Replicated::fully;
    } else if (const auto listed = co_await list_windows(context_, before, pass.leaver)) {
      if (!listed->earliest) co_return true;
      before = *listed->earliest;
      next.assign(listed->doubtful.begin(), listed->doubtful.end());
      pass.review(context_);
      co_await rest_since(began, false);
      continue;
    }
    pass.review(context_);
    if (outcome == Replicated::failed) {
      if (!pass.disks || began > progress_at + kRetryWindowFor) co_return false;
      co_await wire::sleep(context_.loop, kCheckEvery);
      continue;
    }
    next.erase(next.begin(), end);
    const std::size_t fitting = kSmallWindowEvents / (most_events + 1);
    at_once = std::clamp<std::size_t>(std::min(fitting, 2 * at_once), 1, cluster::kJobsAtOnce);
    co_await rest_since(began, fitting > 1);
  }
}

}  // namespace holdup::replication
