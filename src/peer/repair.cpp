#include "peer/repair.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "assembler/stock.hpp"
#include "base/hash.hpp"

namespace holdup::peer {
namespace {

using assembler::Stock;

constexpr Nanos kCheckEvery = 200 * kMillisecond;
// A restart is usually over by then, with its disk intact.
constexpr Nanos kSettleFor = 10 * kSecond;
constexpr Nanos kRetryAfter = 3 * kSecond;
// Copying a window up to this size is mostly waiting for syncs, which its slices share if they go side by side.
constexpr std::uint64_t kSmallWindowEvents = 1'000'000;

bool in_unsealed_span(const cluster::Context& context, const std::function<bool(const wire::Seat&)>& matches) {
  const cluster::LedgerState& ledger = context.ledger();
  WindowId from = context.open_window();
  for (const auto& [name, job] : ledger.jobs) {
    if (job.record->phase != cluster::Phase::closed) from = std::min(from, job.record->next);
  }
  return std::ranges::any_of(ledger.spans, [&](const auto& span) {
    return span.second->last >= from && std::ranges::any_of(span.second->seats, matches);
  });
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

void Repair::Pass::review(Disks now) {
  disks = disks && std::ranges::includes(now, *disks) ? std::optional(std::move(now)) : std::nullopt;
}

Repair::Disks Repair::disks(bool staying_only) const {
  Disks found;
  for (const auto& [peer, record] : context_.ledger().peers) {
    if (staying_only && record->duty != cluster::Duty::active) continue;
    if (const auto health = context_.roll.health(peer)) found.emplace(peer, health->boot, health->damaged);
  }
  return found;
}

std::uint64_t Repair::fingerprint() const {
  std::string text;
  for (const auto& [peer, boot, damaged] : disks(false)) text += fmt::format("{} {},", boot, damaged);
  return hash(text);
}

bool Repair::never_had_a_job() const {
  return context_.mirror.fresh() && context_.ledger().jobs.empty() && context_.ledger().expired == 0;
}

bool Repair::peer_away() const {
  return std::ranges::any_of(context_.ledger().peers, [&](const auto& peer) {
    return peer.second->duty != cluster::Duty::removed && !context_.roll.health(peer.first);
  });
}

// Such a window has had its one failure. With fewer than three peers that is so of every window, and does not pass.
bool Repair::lost_seats() const {
  const bool enough = disks(true).size() >= 3;
  return unsealed_seat(context_, [&](const wire::Seat& seat) {
    const auto health = context_.roll.health(seat.peer);
    return health ? health->boot != seat.boot || !context_.ledger().occupied(seat) : enough;
  });
}

bool Repair::under_way() const {
  if (never_had_a_job()) return false;
  const auto has_repaired = [&, current = fingerprint()](const auto& peer) {
    const auto health = context_.roll.health(peer.first);
    return health && health->repaired == current;
  };
  return std::ranges::none_of(context_.ledger().peers, has_repaired) || lost_seats() || !pins_doubled();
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
  if (!drain_.holds()) return "its raw events are being copied";
  const auto has_the_reports = [&](const auto& peer) {
    const auto health = context_.roll.health(peer.first);
    return peer.second->duty == cluster::Duty::active && health && health->current && health->archived >= drain_began_;
  };
  if (std::ranges::count_if(context_.ledger().peers, has_the_reports) < 2) return "its reports are being copied";
  return pins_doubled() ? "" : "its pinned incidents are being copied";
}

// A peer with an empty disk stands in for a lost one, so it waits for all that may have been lost with that.
wire::Task<> Repair::recover() {
  const bool empty = reports_.jobs().empty();
  recovering_ = "the windows of a peer that restarted or was lost are being sealed and copied";
  for (bool doubled = false; !doubled;) {
    co_await wire::sleep(context_.loop, kCheckEvery);
    if (!context_.mirror.fresh() || context_.open_window() == 0 || !context_.ledger().occupied(context_.self)) continue;
    if (!never_had_a_job() && lost_seats()) continue;
    doubled = co_await double_needed(false);
  }
  recovering_ = "it began with an empty disk, and second copies are being restored";
  while (empty && under_way()) co_await wire::sleep(context_.loop, kCheckEvery);
  recovering_.clear();
}

wire::Task<> Repair::keep_reviewing() {
  for (Disks all, staying;;) {
    co_await wire::sleep(context_.loop, kCheckEvery);
    const Disks had = std::exchange(all, disks(false)), stayed = std::exchange(staying, disks(true));
    if (all != had || staying != stayed) ++lineup_;
    if (!std::ranges::includes(all, had)) lost_at_ = context_.loop.now();
    if (never_had_a_job()) repair_ = {all, true};
    repair_.review(all);
    drain_.review(staying);
    if (!draining() || still_seated()) drain_.disks.reset();

    cluster::Health& health = context_.roll.own_health();
    health.repaired = repair_.holds() ? fingerprint() : 0;
    if (health.drained && drain_.holds()) continue;  // only losing a peer that stays can undo it
    health.drain_awaits = drain_awaits();
    health.drained = draining() && health.drain_awaits.empty();
  }
}

// A pass counts only if the lost peer's windows were sealed before it began: one being sealed may rely on that disk.
wire::Task<> Repair::keep_repairing() {
  for (bool early_pass_done = false;;) {
    co_await wire::sleep(context_.loop, kCheckEvery);
    if (!context_.mirror.fresh() || !context_.roll.own_health().current) continue;
    if (repair_.holds() || context_.roll.rank(0) != 0) continue;
    const bool early = lost_seats();
    if ((early || peer_away()) && context_.loop.now() < lost_at_ + kSettleFor) continue;
    if (early && early_pass_done && repair_.disks) continue;

    repair_ = {disks(false)};
    const bool needed = co_await double_needed(false);
    const bool retained = co_await double_retained(false);
    early_pass_done = needed && retained && early;
    repair_.succeeded = needed && retained && !early;
    if (!needed || !retained) co_await wire::sleep(context_.loop, kRetryAfter);
  }
}

wire::Task<> Repair::keep_draining() {
  for (;;) {
    co_await wire::sleep(context_.loop, kCheckEvery);
    if (!context_.mirror.fresh() || !context_.roll.own_health().current) continue;
    if (!draining() || still_seated() || drain_.holds()) continue;
    drain_ = {disks(true)};
    drain_began_ = context_.ledger().revision;
    const bool needed = co_await double_needed(true);
    if (needed) drain_.succeeded = co_await double_retained(true);
    if (!drain_.succeeded) co_await wire::sleep(context_.loop, kSecond);
  }
}

wire::Task<bool> Repair::double_needed(bool staying_only) {
  std::vector<cluster::Ref<cluster::Manifest>> manifests;
  for (const auto& [name, job] : context_.ledger().jobs) {
    for (const auto& [window, manifest] : job.manifests) {
      if (job.needed_from() && window >= *job.needed_from()) manifests.push_back(manifest);
    }
  }
  bool all = true;
  for (const auto& manifest : manifests) {
    const Outcome outcome = co_await double_window(*manifest, staying_only, true);
    all = all && outcome != Outcome::failed;
  }
  co_return all;
}

wire::Task<bool> Repair::double_retained(bool staying_only) {
  for (const store::ReportStore::Range& range : reports_.jobs()) {
    for (WindowId window = range.last; window >= range.first;) {
      const Nanos began = context_.loop.now();
      std::vector<store::Published> found;
      try {
        const auto read = [&store = reports_, job = range.job, window] { return store.read(job, window, 1); };
        found = co_await wire::offload(context_.loop, wire::Lane::disk, read);
      } catch (const Error&) {
        co_return false;
      }
      if (found.empty() || found.front().window != window) break;
      const Outcome outcome =
          co_await double_window(unpack<cluster::Manifest>(found.front().manifest), staying_only, false);
      if (outcome == Outcome::failed) co_return false;
      if (outcome == Outcome::aged_out) break;
      window = found.front().previous;
      const Nanos worked = context_.loop.now() - began;
      co_await wire::sleep(context_.loop, std::max(worked, context_.rest_after(worked)));  // half of the time at most
    }
  }
  co_return true;
}

wire::Task<Repair::Outcome> Repair::double_window(cluster::Manifest manifest, bool staying_only, bool needed) {
  const WindowId window = manifest.spec.window;
  const auto listings = co_await assembler::take_stock(context_, manifest.stream, window);
  if (!listings) co_return Outcome::failed;
  // Copying what a peer has chosen to evict would only make it evict something newer.
  const auto evicted = [&](const auto& listing) { return listing.second.evicted_through >= first_slice(window); };
  if (!needed && std::ranges::any_of(*listings, evicted)) co_return Outcome::aged_out;

  std::vector<wire::Address> targets;
  std::set<wire::Address> leaving;
  for (const auto& [peer, listing] : *listings) {
    if (context_.ledger().peers.at(peer)->duty == cluster::Duty::active) {
      targets.push_back(peer);
    } else if (staying_only) {
      leaving.insert(peer);
    }
  }
  if (targets.size() < 2) co_return Outcome::failed;
  const auto double_slice = [&](SliceId slice, std::vector<wire::Address> order) -> wire::Task<bool> {
    const cluster::SliceManifest wanted = manifest.slice(slice);
    Stock stock(slice, *listings);
    stock.keep_only(wanted.keys);
    const Stock::Doubled doubled = co_await stock.double_up(context_, manifest.stream, std::move(order), leaving);
    // A segment that nobody listed may have its only copy on a peer that is away.
    co_return doubled == Stock::Doubled::yes && (!needed || stock.entries().size() == wanted.keys.size());
  };
  const SliceId at_once = manifest.events <= kSmallWindowEvents ? kSlicesPerWindow : 1;
  for (SliceId first = first_slice(window); first < first_slice(window + 1); first += at_once) {
    std::vector<wire::Task<bool>> copies;
    for (SliceId slice = first; slice < first + at_once; ++slice) {
      std::ranges::rotate(targets, targets.begin() + 1);
      copies.push_back(double_slice(slice, targets));
    }
    const std::vector<bool> doubled = co_await wire::gather(context_.loop, std::move(copies));
    if (std::ranges::count(doubled, false) > 0) co_return Outcome::failed;
  }
  co_return Outcome::doubled;
}

}  // namespace holdup::peer
