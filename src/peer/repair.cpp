#include "peer/repair.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "assembler/stock.hpp"
#include "base/hash.hpp"

namespace holdup::peer {
namespace {

using assembler::Stock;

constexpr Nanos kRecoverEvery = 200 * kMillisecond;
constexpr Nanos kWatchEvery = kSecond;
// A restart is usually over by then, with its disk intact.
constexpr Nanos kSettleFor = 10 * kSecond;
constexpr Nanos kRetryAfter = 3 * kSecond;

}  // namespace

Repair::Repair(cluster::Context& context, store::ReportStore& reports) : context_(context), reports_(reports) {
  scope_.spawn(recover());
  scope_.spawn(watch());
}

bool unsealed_seat(const cluster::Context& context, const std::function<bool(const wire::Seat&)>& matches) {
  const cluster::LedgerState& ledger = context.ledger();
  WindowId from = context.open_window();
  for (const auto& [name, job] : ledger.jobs) {
    if (job.record->phase != cluster::Phase::closed) from = std::min(from, job.record->next);
  }
  return ledger.spans_end() < context.open_window() || std::ranges::any_of(ledger.spans, [&](const auto& span) {
           return span.second->last >= from && std::ranges::any_of(span.second->seats, matches);
         });
}

wire::Task<> Repair::recover() {
  const auto earlier_boot = [&](const wire::Seat& seat) {
    return seat.peer == context_.self.peer && seat.boot != context_.self.boot;
  };
  while (!recovered_) {
    co_await wire::sleep(context_.loop, kRecoverEvery);
    if (!context_.mirror.fresh() || context_.open_window() == 0 || !context_.ledger().occupied(context_.self)) continue;
    if (unsealed_seat(context_, earlier_boot)) continue;
    recovered_ = co_await double_needed({});
  }
}

std::uint64_t Repair::fingerprint() const {
  std::string text;
  for (const auto& [peer, record] : context_.ledger().peers) {
    if (const auto health = context_.roll.health(peer)) text += fmt::format("{} {},", health->boot, health->damaged);
  }
  return hash(text);
}

bool Repair::under_way() const {
  const std::uint64_t current = fingerprint();
  return std::ranges::none_of(context_.ledger().peers, [&](const auto& peer) {
    const auto health = context_.roll.health(peer.first);
    return health && health->repaired == current;
  });
}

bool Repair::peer_away() const {
  return std::ranges::any_of(context_.ledger().peers, [&](const auto& peer) {
    return peer.second->duty != cluster::Duty::removed && !context_.roll.health(peer.first);
  });
}

wire::Task<> Repair::watch() {
  const wire::Address& self = context_.self.peer;
  const auto own_seat = [&](const wire::Seat& seat) { return seat.peer == self; };
  std::uint64_t seen = 0;
  Nanos start_at = 0;
  for (;;) {
    co_await wire::sleep(context_.loop, kWatchEvery);
    if (!context_.mirror.fresh() || !context_.roll.own_health().current) continue;
    const auto own = context_.ledger().peers.find(self);
    const bool draining = own != context_.ledger().peers.end() && own->second->duty == cluster::Duty::draining;
    bool& drained = context_.roll.own_health().drained;
    const bool unseated = draining && !unsealed_seat(context_, own_seat);
    drained = drained && unseated;
    if (unseated && !drained) {
      const bool needed = co_await double_needed(self);
      if (needed) drained = co_await double_retained(self);
    }

    const std::uint64_t current = fingerprint();
    if (std::exchange(seen, current) != current) start_at = context_.loop.now() + (peer_away() ? kSettleFor : 0);
    if (!under_way() || context_.loop.now() < start_at || context_.roll.rank(0) != 0) continue;
    const bool needed = co_await double_needed({});
    const bool retained = co_await double_retained({});
    if (needed && retained) context_.roll.own_health().repaired = current;
    start_at = context_.loop.now() + kRetryAfter;
  }
}

wire::Task<bool> Repair::double_needed(wire::Address leaving) {
  std::vector<cluster::Ref<cluster::Manifest>> manifests;
  for (const auto& [name, job] : context_.ledger().jobs) {
    for (const auto& [window, manifest] : job.manifests) {
      if (job.needed_from() && window >= *job.needed_from()) manifests.push_back(manifest);
    }
  }
  bool all = true;
  for (const auto& manifest : manifests) {
    const Outcome outcome = co_await double_window(*manifest, leaving, true);
    all = all && outcome != Outcome::failed;
  }
  co_return all;
}

wire::Task<bool> Repair::double_retained(wire::Address leaving) {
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
      const Outcome outcome = co_await double_window(unpack<cluster::Manifest>(found.front().manifest), leaving, false);
      if (outcome == Outcome::failed) co_return false;
      if (outcome == Outcome::aged_out) break;
      window = found.front().previous;
      co_await wire::sleep(context_.loop, context_.loop.now() - began);  // it rests as long as it works
    }
  }
  co_return true;
}

wire::Task<Repair::Outcome> Repair::double_window(cluster::Manifest manifest, wire::Address leaving, bool needed) {
  const WindowId window = manifest.spec.window;
  const auto listings = co_await assembler::take_stock(context_, manifest.stream, window);
  if (!listings) co_return Outcome::failed;
  // Copying what a peer has chosen to evict would only make it evict something newer.
  const auto evicted = [&](const auto& listing) { return listing.second.evicted_through >= first_slice(window); };
  if (!needed && std::ranges::any_of(*listings, evicted)) co_return Outcome::aged_out;

  std::vector<wire::Address> targets;
  for (const auto& [peer, listing] : *listings) {
    if (context_.ledger().peers.at(peer)->duty == cluster::Duty::active) targets.push_back(peer);
  }
  if (targets.size() < 2) co_return Outcome::failed;
  for (SliceId slice = first_slice(window); slice < first_slice(window + 1); ++slice) {
    const cluster::SliceManifest wanted = manifest.slice(slice);
    Stock stock(slice, *listings);
    stock.keep_only(wanted.keys);
    std::ranges::rotate(targets, targets.begin() + 1);
    const Stock::Doubled doubled = co_await stock.double_up(context_, manifest.stream, targets, leaving);
    if (doubled != Stock::Doubled::yes) co_return Outcome::failed;
    // A segment that nobody listed may have its only copy on a peer that is away.
    if (needed && stock.entries().size() < wanted.keys.size()) co_return Outcome::failed;
  }
  co_return Outcome::doubled;
}

}  // namespace holdup::peer
