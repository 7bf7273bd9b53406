#include "holder/committer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/share.hpp"
#include "holder/first_asked.hpp"
#include "segment/envelope.hpp"

namespace holdup::holder {
namespace {

constexpr std::size_t kMaxQueuedBytes = 128 * kMiB;
// Past this a batch closes, so that one sync does not make every source wait for a whole burst.
constexpr std::size_t kBatchBytes = 16 * kMiB;
// A write and its sync cost as much CPU as receiving a megabyte, so small batches are kept this far apart.
constexpr Nanos kGatherFor = 6 * kMillisecond;
constexpr std::size_t kGatheredBytes = 4 * kMiB;
constexpr std::size_t kLightStreamBytes = 256 * kKiB;
constexpr Nanos kWatchDiskEvery = 500 * kMillisecond;
constexpr Nanos kLongestWrite = 5 * kSecond;
constexpr Nanos kTellOfNoRoomFor = 3 * kSecond;  // longer than a source waits before it tries again

}  // namespace

Committer::Committer(cluster::Context& context, store::SegmentStore& store) : context_(context), store_(store) {
  context_.roll.own_health().accepting = !store_.usage().failed;
  context_.mirror.on_change([this] { follow_reports(); });
  scope_.spawn(watch_disk());
}

void Committer::follow_reports() {
  const auto follow = [this](const cluster::Job& job) {
    const StreamId stream = job.record->stream;
    // The next window nearly always looks up messages in the slice before it.
    store_.await_from(stream, (unpublished_from_[stream] = first_slice(job.first_unpublished())) - 1);
  };
  const cluster::Mirror::Change& change = context_.mirror.last_change();
  if (change.beyond_jobs) {
    unpublished_from_.clear();
    for (const auto& [name, job] : context_.ledger().jobs) follow(job);
  }
  for (const std::string& name : change.jobs) {
    if (const cluster::Job* job = context_.ledger().job(name)) follow(*job);
  }
}

void Committer::mark_awaited(std::vector<Item>& items) const {
  for (const Item* last = nullptr; Item & item : items) {
    const SliceId slice = item.header.slice;
    if (last != nullptr && last->stream == item.stream && last->header.slice == slice) {
      item.awaited = last->awaited;
    } else {
      const auto span = context_.ledger().span_of(window_of(slice));
      const bool is_split = span && span->shards(item.stream) > 1;  // and so fetched from any of its holders
      const auto unpublished = unpublished_from_.find(item.stream);
      item.awaited = unpublished != unpublished_from_.end() && slice >= unpublished->second &&
                     (is_split || is_asked_first(context_, item.stream, slice));
    }
    last = &item;
  }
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
        return false;  // a disk that fails is found by the next write or probe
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

std::size_t Committer::queued_bytes_of(StreamId stream) const {
  std::size_t bytes = 0;
  for (const auto& batch : batches_) {
    if (const auto found = batch->bytes_of.find(stream); found != batch->bytes_of.end()) bytes += found->second;
  }
  return bytes;
}

Committer::Batch& Committer::batch_for(const std::vector<Item>& items, Origin origin) {
  const auto alike = [&](const std::shared_ptr<Batch>& each) {
    if (each->closed || each->origin != origin) return false;
    return origin == Origin::source || items.empty() || each->items.empty() ||
           store::SegmentStore::of_like_age(each->items.front().header.slice, items.front().header.slice);
  };
  const auto last = std::find_if(batches_.rbegin(), batches_.rend(), alike);
  if (last != batches_.rend()) {
    std::size_t own = items.empty() ? 0 : queued_bytes_of(items.front().stream);
    for (const Item& item : items) own += item.bytes.size();
    if (origin == Origin::source && own <= kLightStreamBytes) return **std::ranges::find_if(batches_, alike);
    if ((*last)->bytes < kBatchBytes) return **last;
  }
  return *batches_.emplace_back(std::make_shared<Batch>(Batch{.opened_at = context_.loop.now(), .origin = origin}));
}

wire::Promise<Committer::Appended> Committer::append(std::vector<Item> items, Origin origin) {
  const bool idle = batches_.empty();
  Batch& batch = batch_for(items, origin);
  bool urgent = origin == Origin::copy;
  for (Item& item : items) {
    urgent |= segment::is_envelope(item.header.key);
    batch.bytes += item.bytes.size();
    batch.bytes_of[item.stream] += item.bytes.size();
    batch.items.push_back(std::move(item));
  }
  wire::Promise<Appended> result = batch.waiters.emplace_back();
  if (urgent || batch.bytes >= kGatheredBytes) batch.gathered.set(true);
  if (idle) scope_.spawn(drain());
  return result;
}

wire::Task<> Committer::settle(StreamId stream, SliceId end) {
  const auto affected = [&](const Item& item) { return item.stream == stream && item.header.slice < end; };
  std::vector<wire::Promise<Appended>> awaited;
  for (const std::shared_ptr<Batch>& batch : batches_) {
    if (std::ranges::any_of(batch->items, affected)) awaited.push_back(batch->waiters.emplace_back());
  }
  if (!awaited.empty()) batches_.front()->gathered.set(true);
  for (const wire::Promise<Appended>& done : awaited) co_await done;
}

std::optional<std::uint64_t> Committer::room_after(StreamId stream, std::size_t bytes, Claim claim) {
  const std::size_t own = queued_bytes_of(stream);
  std::size_t all = 0;
  for (const auto& batch : batches_) all += batch->bytes;
  const std::uint64_t room = store_.room_for(stream, claim);
  if (room_in_share(own, all, kMaxQueuedBytes) > 0 && own + bytes <= room) return room - own - bytes;
  no_room_at_[stream] = context_.loop.now();
  return std::nullopt;
}

std::shared_ptr<const Nanos> Committer::begin_read() {
  auto begun = std::make_shared<const Nanos>(context_.loop.now());
  reads_.emplace_back(begun);
  return begun;
}

Nanos Committer::read_delay() {
  while (!reads_.empty() && reads_.front().expired()) reads_.pop_front();
  return reads_.empty() ? 0 : context_.loop.now() - *reads_.front().lock();
}

Nanos Committer::delay() const {
  if (batches_.empty()) return 0;
  const auto sources = std::ranges::find(batches_, Origin::source, [](const auto& each) { return each->origin; });
  const Nanos now = context_.loop.now(), since = batches_.front()->closed ? written_since_ : now;
  return now - (sources == batches_.end() ? since : std::min(since, (*sources)->opened_at));
}

bool Committer::is_hung() const {
  return !batches_.empty() && batches_.front()->closed && context_.loop.now() > written_since_ + kLongestWrite;
}

wire::Task<> Committer::drain() {
  const wire::Promise<bool> rest_of_turn;  // in which the same request's watermark, and other requests, are queued
  context_.loop.post([rest_of_turn] { rest_of_turn.set(true); });
  co_await rest_of_turn;
  for (bool more = true; more;) {
    const std::shared_ptr<Batch> batch = batches_.front();
    if (const Nanos wait = written_since_ + kGatherFor - context_.loop.now(); wait > 0) {
      context_.loop.after(wait, [gathered = batch->gathered] { gathered.set(true); });
      co_await batch->gathered;
    }
    batch->closed = true;
    mark_awaited(batch->items);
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
