#include "holder/committer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/share.hpp"

namespace holdup::holder {
namespace {

constexpr std::size_t kMaxQueuedBytes = 128 * kMiB;
// Past this a batch closes, so that one sync does not make every source wait for a whole burst.
constexpr std::size_t kBatchBytes = 16 * kMiB;
constexpr Nanos kWatchDiskEvery = 500 * kMillisecond;
constexpr Nanos kTellOfNoRoomFor = 3 * kSecond;  // longer than a source waits before it tries again

}  // namespace

Committer::Committer(cluster::Context& context, store::SegmentStore& store) : context_(context), store_(store) {
  context_.roll.own_health().accepting = !store_.usage().failed;
  scope_.spawn(watch_disk());
}

// It does not go by writes, since a disk may fill, or be freed, while no job runs.
wire::Task<> Committer::watch_disk() {
  for (;;) {
    co_await wire::sleep(context_.loop, kWatchDiskEvery);
    const auto look = [&store = store_] {
      try {
        store.tidy();
        return store.disk_is_full();
      } catch (const Error&) {
        return false;  // a disk that fails is found by the next write
      }
    };
    const bool full = co_await wire::offload(context_.loop, wire::Lane::disk, look);
    std::erase_if(no_room_at_, [&](const auto& each) { return context_.loop.now() > each.second + kTellOfNoRoomFor; });
    const auto streams = no_room_at_ | std::views::keys;
    context_.roll.own_health().no_room_for.assign(streams.begin(), streams.end());
    context_.roll.own_health().regained = store_.usage().regained;
    if (std::exchange(context_.roll.own_health().disk_full, full) == full) continue;
    full ? spdlog::warn("the disk is full") : spdlog::info("the disk has room again");
  }
}

wire::Promise<Committer::Appended> Committer::append(std::vector<Item> items, Origin origin) {
  const bool idle = batches_.empty();
  const auto alike = [&](const std::shared_ptr<Batch>& each) {
    if (each->origin != origin || origin == Origin::source || items.empty() || each->items.empty())
      return each->origin == origin;
    return store::SegmentStore::of_like_age(each->items.front().header.slice, items.front().header.slice);
  };
  auto last = std::find_if(batches_.rbegin(), batches_.rend(), alike);
  if (last == batches_.rend() || *last == batches_.front() || (*last)->bytes >= kBatchBytes) {
    batches_.push_back(std::make_shared<Batch>(Batch{.opened_at = context_.loop.now(), .origin = origin}));
    last = batches_.rbegin();
  }
  Batch& batch = **last;
  for (Item& item : items) {
    batch.bytes += item.bytes.size();
    batch.bytes_of[item.stream] += item.bytes.size();
    batch.items.push_back(std::move(item));
  }
  wire::Promise<Appended> result = batch.waiters.emplace_back();
  if (idle) scope_.spawn(drain());
  return result;
}

wire::Task<> Committer::settle(StreamId stream, SliceId end) {
  const auto affected = [&](const Item& item) { return item.stream == stream && item.header.slice < end; };
  std::vector<wire::Promise<Appended>> awaited;
  for (const std::shared_ptr<Batch>& batch : batches_) {
    if (std::ranges::any_of(batch->items, affected)) awaited.push_back(batch->waiters.emplace_back());
  }
  for (const wire::Promise<Appended>& done : awaited) co_await done;
}

bool Committer::has_room_for(StreamId stream, std::size_t bytes, Claim claim) {
  std::size_t own = 0, all = 0;
  for (const auto& batch : batches_) {
    all += batch->bytes;
    if (const auto found = batch->bytes_of.find(stream); found != batch->bytes_of.end()) own += found->second;
  }
  const bool room = room_in_share(own, all, kMaxQueuedBytes) > 0 && own + bytes <= store_.room_for(stream, claim);
  if (!room) no_room_at_[stream] = context_.loop.now();
  return room;
}

Nanos Committer::delay() const {
  if (batches_.empty()) return 0;
  const auto sources = std::ranges::find(batches_, Origin::source, [](const auto& each) { return each->origin; });
  const Nanos since = sources == batches_.end() ? written_since_ : std::min(written_since_, (*sources)->opened_at);
  return context_.loop.now() - since;
}

wire::Task<> Committer::drain() {
  for (bool more = true; more;) {
    const std::shared_ptr<Batch> batch = batches_.front();
    written_since_ = context_.loop.now();
    const auto write = [&store = store_, batch] { return store.append(batch->items, batch->origin); };
    const Appended result = co_await wire::offload(context_.loop, wire::Lane::commit, write);
    if (result == Appended::failed && std::exchange(context_.roll.own_health().accepting, false)) {
      spdlog::error("a write to the disk failed: this peer takes no more segments until it is restarted");
    }
    if (result == Appended::full && batch->origin == Origin::source) {
      for (const auto& [stream, bytes] : batch->bytes_of) no_room_at_[stream] = context_.loop.now();
    }
    batches_.pop_front();
    const auto other = std::ranges::find_if(batches_, [&](const auto& each) { return each->origin != batch->origin; });
    if (other != batches_.end()) std::rotate(batches_.begin(), other, other + 1);
    more = !batches_.empty();
    for (const auto& waiter : batch->waiters) waiter.set(result);
  }
}

}  // namespace holdup::holder
