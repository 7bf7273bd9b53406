#include "replication/replicate.hpp"

#include <algorithm>

#include "assembler/stock.hpp"
#include "replication/disks.hpp"
#include "segment/envelope.hpp"

namespace holdup::replication {
namespace {

using assembler::Stock;
using Listings = cluster::Replies<cluster::ListSegments>;

constexpr Nanos kListTimeout = 2 * kSecond;

// A window with a larger slice is not summarised, since a whole page of such would hold up the loop.
constexpr std::size_t kMostSummarisedSegments = 160;

std::optional<SummariseWindows::Summary> summarise(const store::SegmentStore& store, WindowId window, StreamId stream) {
  SummariseWindows::Summary summary{.sheds = store.sheds(stream, first_slice(window))};
  for (int i = 0; i < kSlicesPerWindow; ++i) {
    store::SegmentStore::Listing listing = store.list(stream, first_slice(window) + i);
    if (!listing.unreadable.empty()) return std::nullopt;
    std::vector<segment::Header>& headers = listing.headers;
    std::erase_if(headers, [](const segment::Header& header) { return segment::is_envelope(header.key); });
    if (headers.size() > kMostSummarisedSegments) return std::nullopt;
    if (!headers.empty())
      summary.digests[i] = cluster::manifest_of(stream, first_slice(window) + i, headers).digest | 1U;
  }
  return summary;
}

wire::Task<SummariseWindows::Reply> list_own_windows(const store::SegmentStore& store, store::StreamWindow before) {
  SummariseWindows::Reply reply{{store.windows_before(before, SummariseWindows::kLimit)}};
  for (const auto& [window, stream] : reply.windows) reply.summaries.push_back(summarise(store, window, stream));
  co_return reply;
}

struct Placement {
  std::vector<wire::Address> targets;  // that may take copies
  std::set<wire::Address> leaving;     // whose copies do not count
  bool all_heard = false;              // of the peers that stay, and none was passed over
};

Placement place(const cluster::Context& context, const Listings& listings, const Terms& terms) {
  Placement placement;
  std::ptrdiff_t heard = 0;
  for (const auto& [peer, listing] : listings) {
    const bool stays = context.ledger().peers.at(peer)->duty == cluster::Duty::active;
    const cluster::Health health = context.roll.health(peer).value_or(cluster::Health{});
    const bool unable = !health.disk_works() || (terms.shedding && (health.slow_disk || health.disk_full));
    if (listing.sheds || unable || (!stays && !terms.leaver.empty())) placement.leaving.insert(peer);
    if (stays && !listing.sheds && !unable) placement.targets.push_back(peer);
    heard += stays && !unable ? 1 : 0;
  }
  const auto is_active = [](const auto& peer) { return peer.second->duty == cluster::Duty::active; };
  placement.all_heard = heard == std::ranges::count_if(context.ledger().peers, is_active);
  return placement;
}

// The emptier stores come first. Those that are about as full take turns, and peers that drain together choose alike.
std::vector<wire::Address> in_order(const cluster::Context& context, std::vector<wire::Address> targets,
                                    SliceId slice) {
  std::ranges::rotate(targets, targets.begin() + slice % std::ssize(targets));
  std::ranges::stable_sort(targets, {}, [&](const wire::Address& peer) {
    const cluster::Health health = context.roll.health(peer).value_or(cluster::Health{});
    return std::pair(health.short_of_room, 4 * health.live_bytes / (health.room_bytes + 1));
  });
  return targets;
}

// Each copy counts.
std::uint64_t events_in(const Listings& listings) {
  std::uint64_t events = 0;
  for (const auto& [peer, listing] : listings) {
    for (const auto& slice : listing.slices) {
      for (const cluster::ListSegments::Item& item : slice) events += item.events;
    }
  }
  return events;
}

}  // namespace

wire::Task<Replicated> replicate(cluster::Context& context, store::StreamWindow which, Terms terms) {
  const WindowId window = which.first;
  const StreamId stream = which.second;
  const auto is_retired = [&] { return context.ledger().retention->is_retired(stream, window); };
  if (is_retired()) co_return Replicated::fully;
  std::set<wire::Address> peers = peers_of(live_disks(context));
  if (terms.shedding) std::erase_if(peers, [&](const wire::Address& peer) { return !context.roll.responsive(peer); });
  const auto listings = co_await assembler::take_stock(context, peers, stream, window);
  if (!listings || (!terms.leaver.empty() && !listings->contains(terms.leaver))) co_return Replicated::failed;

  const Placement placement = place(context, *listings, terms);
  const cluster::Redundancy redundancy(context.ledger());
  const Stock::Wanted wanted{std::min(redundancy.count(placement.targets), redundancy.copies()), placement.leaving,
                             terms.shedding};
  const bool thin = wanted.copies < redundancy.copies();
  // Where too many peers have shed a window, the floor is about to pass it, and a pass of repair waits for that.
  const bool fewer_will_do = terms.shedding || (!placement.all_heard && terms.leaver.empty() && listings->size() > 1);
  if (placement.targets.empty() || (thin && !fewer_will_do)) co_return Replicated::failed;

  const auto replicate_slice = [&](SliceId slice) -> wire::Task<bool> {
    Stock stock(slice, *listings);
    // The leaver is about to give up what it cannot read at present, which may be the last copy.
    std::vector<cluster::SegmentKey> unreadable;
    if (!terms.leaver.empty()) unreadable = listings->at(terms.leaver).unreadable[slice % kSlicesPerWindow];
    if (terms.shedding) {
      std::vector<cluster::SegmentKey> own = unreadable;
      for (const auto& item : listings->at(terms.leaver).slices[slice % kSlicesPerWindow]) own.push_back(item.key);
      std::ranges::sort(own, std::less<segment::Key>());
      stock.keep_only(own);
    }
    // A segment that nobody listed may have its only copy on a peer that is away.
    const auto is_listed = [&](const segment::Key& key) { return stock.entries().contains(key); };
    const bool whole = std::ranges::all_of(unreadable, is_listed) &&
                       (!terms.needed || std::ranges::all_of(terms.needed->slice(slice).keys, is_listed));
    const std::vector<wire::Address> targets = in_order(context, placement.targets, slice);
    const Stock::Copied copied = co_await stock.copy(context, stream, targets, wanted);
    co_return copied == Stock::Copied::yes&& whole;
  };
  const std::uint64_t events = events_in(*listings) / redundancy.copies();
  if (terms.most_events != nullptr) *terms.most_events = std::max(*terms.most_events, events);
  const SliceId at_once = events <= kSmallWindowEvents ? kSlicesPerWindow : 1;
  for (SliceId first = first_slice(window); first < first_slice(window + 1); first += at_once) {
    std::vector<wire::Task<bool>> slices;
    for (SliceId slice = first; slice < first + at_once; ++slice) slices.push_back(replicate_slice(slice));
    const std::vector<bool> done = co_await wire::gather(context.loop, std::move(slices));
    if (std::ranges::count(done, false) > 0) co_return is_retired() ? Replicated::fully : Replicated::failed;
  }
  co_return thin ? Replicated::thinly : Replicated::fully;
}

WindowsPage page_of(const cluster::Replies<SummariseWindows>& replies, const std::set<wire::Address>& counted,
                    const cluster::Redundancy& redundancy) {
  // For each slice and digest, the peers whose copies count. A window with no summary has an entry with none.
  using Copies = std::map<std::pair<int, std::uint64_t>, std::vector<wire::Address>>;
  std::map<store::StreamWindow, Copies, std::greater<>> all;
  for (const auto& [peer, reply] : replies) {
    for (std::size_t w = 0; w < reply.windows.size(); ++w) {
      Copies& copies = all[reply.windows[w]];
      const auto summary = w < reply.summaries.size() ? reply.summaries[w] : std::nullopt;
      if (!summary) copies.try_emplace({0, 0});
      for (int i = 0; summary && i < kSlicesPerWindow; ++i) {
        if (summary->digests[i] == 0) continue;
        std::vector<wire::Address>& peers = copies[{i, summary->digests[i]}];
        if (counted.contains(peer) && !summary->sheds) peers.push_back(peer);
      }
    }
  }
  while (all.size() > SummariseWindows::kLimit)
    all.erase(std::prev(all.end()));  // there a peer's list may have been cut short
  WindowsPage page;
  for (const auto& [window, copies] : all) {
    page.earliest = window;
    if (!std::ranges::all_of(copies, [&](const auto& each) { return redundancy.enough(each.second); }))
      page.doubtful.push_back(window);
  }
  return page;
}

wire::Task<std::optional<WindowsPage>> list_windows(cluster::Context& context, store::StreamWindow before,
                                                    wire::Address leaver) {
  std::set<wire::Address> peers = peers_of(live_disks(context));
  if (!leaver.empty()) peers.insert(leaver);
  const SummariseWindows request{{{}, before}};
  const auto never = [](const cluster::Replies<SummariseWindows>&) { return false; };
  const auto replies = co_await cluster::canvass<SummariseWindows>(context, peers, request, kListTimeout, never);
  if (replies.size() < peers.size()) co_return std::nullopt;
  Disks counted = live_disks(context, !leaver.empty());
  std::erase_if(counted, [](const LiveDisk& disk) { return !disk.works; });
  co_return page_of(replies, peers_of(counted), cluster::Redundancy(context.ledger()));
}

void serve_windows(cluster::Context& context, const store::SegmentStore& store) {
  context.router.on<SummariseWindows>(
      [&store](SummariseWindows request) { return list_own_windows(store, request.before); });
}

}  // namespace holdup::replication
