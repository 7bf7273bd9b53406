#include "holder/exchange.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/limits.hpp"
#include "cluster/call_while.hpp"
#include "segment/envelope.hpp"

namespace holdup::holder {
namespace {

constexpr Nanos kFetchTimeout = 3 * kSecond;
// Other fetches share the connection, so a reply must not hold it for long.
constexpr std::size_t kFetchBytes = 4 * kMiB;
// A large copy is fetched and synced in parts, each with its own share of the memory for copies.
constexpr std::size_t kCopyPartBytes = 2 * kFetchBytes;
// Shards are fetched from so many at a time, unless only a few segments are wanted of each.
constexpr int kShardsAtOnce = 7;
constexpr std::size_t kFewOfAShard = 32;
static_assert(kFetchBytes + kMaxSegmentBytes < kMaxFrameBytes);

std::vector<segment::Header> segments_in(const store::SegmentStore& store, StreamId stream, SliceId slice) {
  std::vector<segment::Header> headers = store.list(stream, slice).headers;
  std::erase_if(headers, [](const segment::Header& header) { return segment::is_envelope(header.key); });
  return headers;
}

}  // namespace

Exchange::Exchange(cluster::Context& context, store::SegmentStore& store, Committer& committer)
    : context_(context), store_(store), committer_(committer) {
  context.router.on<cluster::Fetch>([this](cluster::Fetch request) { return serve(std::move(request)); });
  context.router.on<cluster::Copy>([this](cluster::Copy request) { return copy_in_turn(std::move(request)); });
  context.router.on<cluster::ListSlice>([this](cluster::ListSlice request) { return list(request); });
}

template <class Work>
wire::Task<std::invoke_result_t<Work>> Exchange::on_disk(Work work, StreamId stream) {
  const std::shared_ptr<const Nanos> under_way = committer_.begin_read();
  co_return co_await wire::offload(context_.loop, wire::Lane::disk, std::move(work), stream);
}

wire::Task<cluster::ListSlice::Reply> Exchange::list(cluster::ListSlice request) {
  cluster::ListSlice::Reply reply;
  for (const segment::Header& header : segments_in(store_, request.stream, request.slice))
    reply.segments.push_back({{header.key}, header.checksum, header.final, header.events});
  co_return reply;
}

wire::Task<cluster::Fetch::Reply> Exchange::serve(cluster::Fetch request) {
  const StreamId stream = request.stream;
  auto read = [&store = store_, request = std::move(request)] {
    const std::uint64_t damaged = store.usage().damaged;
    const std::vector<segment::Key> keys(request.keys.begin(), request.keys.end());
    cluster::Fetch::Reply reply{.blobs = store.read(request.stream, request.slice, keys, kFetchBytes)};
    std::size_t bytes = 0;
    for (const Blob& blob : reply.blobs) bytes += blob.size();
    // Damage may have kept a reply from filling up.
    reply.more = bytes >= kFetchBytes || store.usage().damaged != damaged;
    return reply;
  };
  return on_disk(std::move(read), stream);
}

std::vector<wire::Address> Exchange::likely_sources(const cluster::Fetch& wanted) const {
  std::vector<wire::Address> peers;
  for (const auto& [peer, record] : context_.ledger().peers) {
    if (peer != context_.self.peer && context_.roll.health(peer)) peers.push_back(peer);
  }
  if (const auto span = context_.ledger().span_of(window_of(wanted.slice)); span && !wanted.keys.empty()) {
    const wire::Shard shard = span->shard_of(wanted.stream, wanted.keys.front().worker);
    const wire::Holders holders = span->holders(wanted.stream, wanted.slice, shard);
    std::ranges::stable_sort(peers, {}, [&](const wire::Address& peer) {
      return std::ranges::find(holders, peer, &wire::Seat::peer) - holders.begin();
    });
  }
  std::ranges::stable_partition(peers, [&](const wire::Address& peer) { return context_.roll.responsive(peer); });
  std::ranges::stable_partition(peers, [&](const wire::Address& peer) { return context_.roll.near(peer); });
  return peers;
}

// A source that stops answering pings, or whose disk falls behind, is left until the others have been tried.
wire::Task<bool> Exchange::fetch(cluster::Fetch wanted, Found& found, std::size_t enough_bytes) {
  std::size_t bytes = 0;
  std::vector<wire::Address> untried = likely_sources(wanted), postponed;
  const auto prompt = [&roll = context_.roll](const wire::Address& peer) {
    return roll.responsive(peer) && !roll.health(peer)->slow_disk;
  };
  while (!untried.empty() || !postponed.empty()) {
    std::vector<wire::Address>& line = untried.empty() ? postponed : untried;
    const wire::Address peer = line.front();
    line.erase(line.begin());
    const auto worth_awaiting = [&] { return prompt(peer) || std::ranges::none_of(untried, prompt); };
    for (bool more = true; more;) {
      std::erase_if(wanted.keys, [&](const segment::Key& key) { return found.contains(key); });
      if (wanted.keys.empty()) co_return false;
      if (bytes >= enough_bytes) co_return true;
      const auto reply = co_await cluster::call_while(context_, peer, wanted, kFetchTimeout, worth_awaiting);
      if (!reply) {
        if (!worth_awaiting() && context_.roll.health(peer)) postponed.push_back(peer);
        break;
      }
      more = reply->more;
      for (const Blob& blob : reply->blobs) {
        found.emplace(segment::verify(blob.view()).key, blob);
        bytes += blob.size();
        ++context_.counters.segments_fetched;
      }
    }
  }
  co_return false;
}

wire::Task<> Exchange::fetch_by_shard(cluster::Fetch wanted, Found& found) {
  const auto span = context_.ledger().span_of(window_of(wanted.slice));
  // The ten slices of a window are gathered at once, and should not all begin at the same peers.
  const auto turn_of = [&](WorkerId worker) {
    return span ? (span->shard_of(wanted.stream, worker) + wanted.slice * kShardsAtOnce) % span->shards(wanted.stream)
                : 0;
  };
  std::map<SliceId, std::vector<cluster::SegmentKey>> lacking;
  for (const cluster::SegmentKey& key : wanted.keys) {
    if (!found.contains(key)) lacking[turn_of(key.worker)].push_back(key);
  }
  std::exception_ptr failure;
  const auto fetch_shard = [&](cluster::Fetch part) -> wire::Task<bool> {
    try {
      co_await fetch(std::move(part), found);
    } catch (const Error&) {
      failure = std::current_exception();
    }
    co_return true;
  };
  const bool is_light = wanted.keys.size() - found.size() <= kFewOfAShard * lacking.size();
  std::vector<wire::Task<bool>> fetches;
  fetches.reserve(lacking.size());
  for (auto& [turn, keys] : lacking) fetches.push_back(fetch_shard({{}, wanted.stream, wanted.slice, std::move(keys)}));
  co_await wire::gather(context_.loop, std::move(fetches), is_light ? SIZE_MAX : kShardsAtOnce);
  if (failure) std::rethrow_exception(failure);
}

cluster::SliceManifest Exchange::held(StreamId stream, SliceId slice) const {
  return cluster::manifest_of(stream, slice, segments_in(store_, stream, slice));
}

bool Exchange::holds_most(const cluster::SliceManifest& manifest) const {
  return segments_in(store_, manifest.stream, manifest.slice).size() >=
         manifest.keys.size() - manifest.keys.size() / 16;
}

std::uint64_t Exchange::likely_events(const cluster::SliceManifest& manifest) const {
  const std::vector<segment::Header> headers = segments_in(store_, manifest.stream, manifest.slice);
  std::uint64_t events = 0;
  for (const segment::Header& header : headers) events += header.events;
  if (!headers.empty()) return events * manifest.keys.size() / headers.size();
  for (const auto& [name, job] : context_.ledger().jobs) {
    const auto sealed = job.manifests.find(window_of(manifest.slice));
    if (sealed != job.manifests.end() && sealed->second->stream == manifest.stream)
      return sealed->second->events / kSlicesPerWindow;
  }
  return 0;
}

wire::Task<std::vector<Blob>> Exchange::load(cluster::SliceManifest manifest, bool is_part) {
  const std::vector<segment::Key> keys(manifest.keys.begin(), manifest.keys.end());
  std::optional<std::vector<Blob>> own = store_.take_awaited(manifest.stream, manifest.slice, keys);
  if (!own) {
    const auto read = [&store = store_, stream = manifest.stream, slice = manifest.slice, keys] {
      return store.read(stream, slice, keys);
    };
    own = co_await on_disk(read, manifest.stream);
  }
  std::vector<Blob> segments = std::move(*own);
  if (segments.size() < manifest.keys.size()) {
    Found found;
    for (const Blob& blob : std::exchange(segments, {})) found.emplace(segment::peek(blob.view()).key, blob);
    const cluster::Fetch wanted{{}, manifest.stream, manifest.slice, manifest.keys};
    co_await fetch_by_shard(wanted, found);
    for (auto& [key, blob] : found) segments.push_back(std::move(blob));
  }

  std::vector<segment::Header> headers(segments.size());
  std::ranges::transform(segments, headers.begin(), [](const Blob& blob) { return segment::peek(blob.view()); });
  if (is_part ? segments.size() != keys.size()
              : cluster::manifest_of(manifest.stream, manifest.slice, headers).digest != manifest.digest) {
    throw Error(fmt::format("the events of window {} have aged out, or are on peers that cannot be reached",
                            window_of(manifest.slice)));
  }
  co_return segments;
}

// A peer that steps in for a slow assembler asks for the same copies, so a request waits for the one before it.
wire::Task<cluster::Copy::Reply> Exchange::copy_in_turn(cluster::Copy request) {
  const std::pair id(request.stream, request.slice);
  const wire::Promise<bool> turn = copies_[id].emplace_back();
  if (copies_[id].size() > 1) co_await turn;
  cluster::Copy::Reply reply;
  try {
    reply = co_await copy(std::move(request));
  } catch (const Error& error) {
    spdlog::warn("cannot copy slice {}: {}", id.second, error.what());
  }
  copies_[id].pop_front();
  if (copies_[id].empty()) {
    copies_.erase(id);
  } else {
    context_.loop.post([next = copies_[id].front()] { next.set(true); });
  }
  co_return reply;
}

wire::Task<cluster::Copy::Reply> Exchange::copy(cluster::Copy request) {
  const std::vector<segment::Header> own = store_.list(request.stream, request.slice).headers;
  std::erase_if(request.keys, [&](const segment::Key& key) {
    return std::ranges::binary_search(own, key, {}, &segment::Header::key);
  });
  const std::size_t part_bytes = request.bytes == 0 ? kCopyPartBytes : std::min(request.bytes, kCopyPartBytes);
  const std::shared_ptr<wire::MemoryPool> memory = memory_;
  for (bool more = true; more;) {
    const wire::MemoryPool::Lease lease = co_await memory->take(part_bytes);
    const cluster::Fetch wanted{{}, request.stream, request.slice, request.keys};
    Found found;
    more = co_await fetch(wanted, found, std::max(part_bytes, kFetchBytes) - kFetchBytes + 1);
    std::erase_if(request.keys, [&](const segment::Key& key) { return found.contains(key); });
    std::vector<Committer::Item> items;
    for (const auto& [key, blob] : found) items.push_back({request.stream, segment::peek(blob.view()), blob});
    const Committer::Appended result = co_await committer_.append(std::move(items), Committer::Origin::copy);
    if (result != Committer::Appended::synced) co_return cluster::Copy::Reply{more || request.keys.empty(), false};
    context_.counters.segments_copied += found.size();
  }
  co_return cluster::Copy::Reply{request.keys.empty(), true};
}

}  // namespace holdup::holder
