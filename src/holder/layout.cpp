#include "holder/layout.hpp"

#include <algorithm>

#include "cluster/call_while.hpp"

namespace holdup::holder {
namespace {

constexpr Nanos kListSliceTimeout = 2 * kSecond, kKeepLayoutFor = 2 * kSecond;

using Listings = std::map<wire::Address, std::vector<cluster::ListSegments::Item>>;

// Fills in the segments that are listed, and returns how many those are in each shard.
std::vector<std::size_t> take_listing(const wire::Span& span, const cluster::SliceManifest& manifest,
                                      std::span<const cluster::ListSegments::Item> listing, Layout& layout) {
  std::vector<std::size_t> counts(span.shards(manifest.stream));
  auto key = manifest.keys.begin();
  for (const cluster::ListSegments::Item& item : listing) {
    if (key != manifest.keys.end() && *key != item.key)
      key = std::lower_bound(key, manifest.keys.end(), item.key, std::less<segment::Key>());
    if (key == manifest.keys.end() || *key != item.key) continue;
    layout.segments[key++ - manifest.keys.begin()] = {manifest.slice, item.key, item.events, item.final, item.checksum};
    ++counts[span.shard_of(manifest.stream, item.key.worker)];
  }
  return counts;
}

// A shard goes to the first of its holders that is near and has the most of it.
Layout lay_out(const cluster::Context& context, const wire::Span& span, const cluster::SliceManifest& manifest,
               const Listings& listings) {
  Layout layout{std::vector<segment::Header>(manifest.keys.size())};
  std::map<wire::Address, std::vector<std::size_t>> held;
  for (const auto& [peer, listing] : listings) held[peer] = take_listing(span, manifest, listing, layout);
  const auto choose_part = [&](wire::Shard shard) -> std::size_t {
    const wire::Seat best =
        std::ranges::max(span.holders(manifest.stream, manifest.slice, shard), {}, [&](const auto& seat) {
          return std::pair(context.roll.near(seat.peer), held.contains(seat.peer) ? held.at(seat.peer)[shard] : 0);
        });
    if (std::ranges::count(layout.peers, best.peer) == 0) layout.peers.push_back(best.peer);
    layout.parts.resize(layout.peers.size());
    return std::ranges::find(layout.peers, best.peer) - layout.peers.begin();
  };
  std::vector<std::optional<std::size_t>> part_of(span.shards(manifest.stream));
  for (const segment::Header& header : layout.segments) {
    const wire::Shard shard = span.shard_of(manifest.stream, header.key.worker);
    if (!part_of[shard]) part_of[shard] = choose_part(shard);
    layout.parts[*part_of[shard]].push_back(header);
  }
  return layout;
}

}  // namespace

std::vector<WorkerId> Layout::workers() const {
  std::vector<WorkerId> all;
  for (const segment::Header& header : segments) {
    if (all.empty() || all.back() != header.key.worker) all.push_back(header.key.worker);
  }
  return all;
}

std::vector<segment::Header> Layout::segments_of(std::span<const WorkerId> workers) const {
  std::vector<segment::Header> found;
  for (const WorkerId worker : workers) {
    const auto own =
        std::ranges::equal_range(segments, worker, {}, [](const auto& header) { return header.key.worker; });
    found.insert(found.end(), own.begin(), own.end());
  }
  return found;
}

// A holder that is slow is asked only if the others' lists do not cover the slice.
wire::Task<std::shared_ptr<const Layout>> Layouts::find(const cluster::SliceManifest& manifest) {
  const std::tuple id(manifest.stream, manifest.slice, manifest.digest);
  if (const auto known = known_.find(id); known != known_.end()) co_return known->second.first;
  const auto span = context_.ledger().span_of(window_of(manifest.slice));
  if (!span || manifest.keys.empty()) co_return nullptr;
  Listings listings;
  for (const auto is_awaited : {&cluster::Roll::near, &cluster::Roll::responsive}) {
    const auto list = [&](wire::Address peer) -> wire::Task<bool> {
      const cluster::ListSlice request{{}, manifest.stream, manifest.slice};
      const auto worth_awaiting = [&] { return (context_.roll.*is_awaited)(peer); };
      auto reply = co_await cluster::call_while(context_, peer, request, kListSliceTimeout, worth_awaiting);
      if (reply) listings[peer] = std::move(reply->segments);
      co_return reply.has_value();
    };
    std::vector<wire::Task<bool>> calls;
    for (const wire::Address& peer : span->peers_of(manifest.stream, window_of(manifest.slice))) {
      if (!listings.contains(peer) && (context_.roll.*is_awaited)(peer)) calls.push_back(list(peer));
    }
    co_await wire::gather(context_.loop, std::move(calls));
    auto layout = std::make_shared<const Layout>(lay_out(context_, *span, manifest, listings));
    if (cluster::manifest_of(manifest.stream, manifest.slice, layout->segments).digest != manifest.digest) continue;
    known_[id] = {layout, context_.loop.now()};
    co_return layout;
  }
  co_return nullptr;
}

void Layouts::sweep() {
  std::erase_if(known_, [&](const auto& entry) { return context_.loop.now() - entry.second.second > kKeepLayoutFor; });
}

}  // namespace holdup::holder
