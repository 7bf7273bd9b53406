#include "peer/doubling.hpp"

#include <algorithm>

#include "assembler/stock.hpp"
#include "peer/disks.hpp"

namespace holdup::peer {
namespace {

using assembler::Stock;

// Copying a window up to this size is mostly waiting for syncs, which its slices share if they go side by side.
constexpr std::uint64_t kSmallWindowEvents = 1'000'000;

bool is_ward(const cluster::Context& context, const wire::Address& peer) {
  return std::ranges::any_of(
      live_disks(context), [&](const LiveDisk& disk) { return context.roll.health(disk.peer)->wards.contains(peer); });
}

}  // namespace

wire::Task<std::optional<std::vector<store::Published>>> find_report(cluster::Context& context, std::string job,
                                                                     WindowId window,
                                                                     std::set<cluster::Holding> holdings) {
  std::vector<wire::Address> sources;
  for (const cluster::Holding& holding : holdings) {
    if (holding.first <= window && window <= holding.last) sources.push_back(holding.peer);
  }
  std::ranges::stable_partition(sources, [&](const wire::Address& peer) { return peer == context.self.peer; });
  // The disk of one that is not current may hang.
  std::ranges::stable_partition(sources, [&](const wire::Address& peer) {
    return context.roll.health(peer).value_or(cluster::Health{}).current;
  });
  const cluster::Recall request{{}, job, window - 1, 1};
  bool all_heard = true;
  for (const wire::Address& source : sources) {
    auto reply = co_await cluster::recall(context, source, request);
    if (reply && !reply->reports.empty() && reply->reports.front().previous < window)
      co_return std::move(reply->reports);
    all_heard = all_heard && reply && !reply->emptied;
  }
  if (!all_heard) co_return std::nullopt;
  co_return std::vector<store::Published>();
}

std::set<wire::Address> peers_to_ask(const cluster::Context& context, const DoublingTerms& terms) {
  std::set<wire::Address> peers = peers_of(live_disks(context));
  std::erase_if(peers, [&](const wire::Address& peer) {
    return terms.rescue && peer != terms.handing_over && !context.roll.responsive(peer);
  });
  return peers;
}

wire::Task<Doubling> double_window(cluster::Context& context, cluster::Manifest manifest, DoublingTerms terms) {
  const WindowId window = manifest.spec.window;
  const bool needed = terms.needed;
  const int wanted_copies = terms.rescue ? 1 : 2;
  const auto listings = co_await assembler::take_stock(context, peers_to_ask(context, terms), manifest.stream, window);
  if (!listings) co_return Doubling::failed;
  const auto holds_only_later = [&](const auto& listing) {
    return window < window_of(listing.second.oldest != 0 ? listing.second.oldest : listing.second.evicted_through);
  };
  if (!needed && std::ranges::all_of(*listings, holds_only_later)) co_return Doubling::aged_out;

  std::vector<wire::Address> targets;
  std::set<wire::Address> leaving, handing_over;
  int staying = 0;
  bool passed_over = false;
  for (const auto& [peer, listing] : *listings) {
    if (context.ledger().peers.at(peer)->duty != cluster::Duty::active) {
      if (terms.staying_only) leaving.insert(peer);
      continue;
    }
    ++staying;
    if (peer == terms.handing_over) {
      leaving.insert(peer);
      continue;
    }
    const cluster::Health health = context.roll.health(peer).value_or(cluster::Health{});
    const bool let_go = terms.rescue ? listing.handed_over != 0 : window <= listing.handed_over;  // it looks ahead
    if (!needed && (let_go || is_ward(context, peer))) handing_over.insert(peer);
    if (terms.rescue && health.slow_disk) {
      passed_over = true;
      continue;
    }
    // A peer has no use for what is older than it has evicted, but a full disk must be waited out.
    if (needed || health.disk_full || listing.evicted_through < first_slice(window)) targets.push_back(peer);
  }
  if (staying < 2) co_return Doubling::failed;
  const auto is_active = [](const auto& peer) { return peer.second->duty == cluster::Duty::active; };
  const bool all_heard = !passed_over && staying == std::ranges::count_if(context.ledger().peers, is_active);
  // A pass of repair is repeated when a silent peer returns, but a handover is not.
  if (!terms.handing_over.empty() && std::ssize(targets) < wanted_copies && !all_heard) co_return Doubling::failed;
  if (targets.empty()) co_return Doubling::aged_out;
  const auto hands_over = [&](const wire::Address& peer) { return handing_over.contains(peer); };
  if (std::ssize(targets) - std::ranges::count_if(targets, hands_over) >= wanted_copies) {
    std::erase_if(targets, hands_over);
    leaving.merge(handing_over);
  }
  // A copy would take the room that a crowded peer's reports are waiting for. It gets it once they are out.
  const auto may_take = [&](const wire::Address& peer) {
    return terms.handing_over.empty() || !listings->at(peer).crowded;
  };
  const auto double_slice = [&](SliceId slice) -> wire::Task<bool> {
    // Peers that drain together choose alike. Those that keep events the longest come first.
    std::vector<wire::Address> order = targets;
    std::ranges::rotate(order, order.begin() + slice % std::ssize(order));
    std::erase_if(order, std::not_fn(may_take));
    std::ranges::stable_sort(order, {}, [&](const wire::Address& peer) {
      const cluster::ListSegments::Reply& its = listings->at(peer);
      return std::max(its.evicted_through, its.filling ? its.oldest : 0);
    });
    const cluster::SliceManifest wanted = manifest.slice(slice);
    Stock stock(slice, *listings);
    stock.keep_only(wanted.keys);
    const Stock::Doubled doubled = co_await stock.double_up(context, manifest.stream, order, leaving, wanted_copies);
    // A segment that nobody listed may have its only copy on a peer that is away.
    if (needed && stock.entries().size() < wanted.keys.size()) co_return false;
    co_return doubled == Stock::Doubled::yes || (targets.size() == 1 && stock.doubled_or_on(targets.front(), leaving));
  };
  const SliceId at_once = manifest.events <= kSmallWindowEvents ? kSlicesPerWindow : 1;
  for (SliceId first = first_slice(window); first < first_slice(window + 1); first += at_once) {
    std::vector<wire::Task<bool>> copies;
    for (SliceId slice = first; slice < first + at_once; ++slice) copies.push_back(double_slice(slice));
    const std::vector<bool> doubled = co_await wire::gather(context.loop, std::move(copies));
    if (std::ranges::count(doubled, false) > 0) co_return Doubling::failed;
  }
  co_return Doubling::doubled;
}

}  // namespace holdup::peer
