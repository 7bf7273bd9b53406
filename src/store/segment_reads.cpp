#include "store/segment_reads.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace holdup::store {
namespace {

// Past this, a loaded slice is not worth keeping for the few of its segments that other peers may fetch.
constexpr std::size_t kMostWithLoadedBytes = 128 * kMiB;
constexpr std::size_t kOverheadBytes = 256;
// Segments this close are fetched with one read.
constexpr std::uint64_t kReadGapBytes = 32 * kKiB;
constexpr std::uint64_t kMaxReadBytes = 8 * kMiB;
constexpr std::size_t kSuspectsAtOnce = 1024;
constexpr int kLongestBackoff = 64;

// Reads segments that are near each other in one log. If that fails, each is tried alone.
void read_run(std::span<Fetch* const> run) try {
  const std::uint64_t begin = run.front()->located.entry.offset;
  const LogEntry& last = run.back()->located.entry;
  const Blob bytes = run.front()->log->read(begin, last.offset + last.size - begin);
  std::uint64_t useful = 0;
  for (const Fetch* fetch : run) useful += fetch->located.entry.size;
  for (Fetch* fetch : run) {
    const LogEntry& entry = fetch->located.entry;
    const Blob part = bytes.part(std::min<std::uint64_t>(entry.offset - begin, bytes.size()), entry.size);
    // Callers budget memory by the size of a blob, so it must not keep much more than that alive.
    const bool sparse = 2 * useful < bytes.size() + kBlockBytes;
    if (entry.matches(part.view())) fetch->bytes = sparse ? Blob(std::string(part.view())) : part;
  }
} catch (const Error& error) {
  run.front()->unreadable = run.size() == 1;
  if (run.size() == 1) return spdlog::warn("{}", error.what());
  for (std::size_t i = 0; i < run.size(); ++i) read_run(run.subspan(i, 1));
}

}  // namespace

const Blob* RecentSegments::Slice::find(segment::Key key) {
  constexpr auto kKey = &std::pair<segment::Key, Blob>::first;
  if (std::exchange(sorted, segments.size()) != segments.size()) std::ranges::sort(segments, {}, kKey);
  const auto found = std::ranges::lower_bound(segments, key, {}, kKey);
  return found != segments.end() && found->first == key ? &found->second : nullptr;
}

void RecentSegments::add(StreamId stream, const segment::Header& header, const Blob& bytes) {
  const std::size_t cost = bytes.size() + kOverheadBytes;
  while (bytes_ + cost > std::min(budget_bytes_, kMostWithLoadedBytes) && !loaded_.empty())
    forget(slices_.find({loaded_.begin()->second, loaded_.begin()->first}));
  if (bytes_ + cost > budget_bytes_) return;
  Slice& slice = slices_[{stream, header.slice}];
  slice.segments.emplace_back(header.key, bytes);
  slice.bytes += cost;
  bytes_ += cost;
}

std::optional<Blob> RecentSegments::find(const LogEntry& entry) {
  const auto slice = slices_.find({entry.stream, entry.slice});
  const Blob* found = slice == slices_.end() ? nullptr : slice->second.find(entry.key);
  return found == nullptr ? std::nullopt : std::optional(*found);
}

std::optional<std::vector<Blob>> RecentSegments::load(StreamId stream, SliceId slice,
                                                      std::span<const segment::Key> keys) {
  const auto held = slices_.find({stream, slice});
  if (held == slices_.end()) return std::nullopt;
  std::vector<Blob> segments;
  segments.reserve(keys.size());
  for (const segment::Key key : keys) {
    const Blob* found = held->second.find(key);
    if (found == nullptr) return std::nullopt;
    segments.push_back(*found);
  }
  loaded_.emplace(slice, stream);
  return segments;
}

void RecentSegments::forget_before(StreamId stream, SliceId slice) {
  for (auto each = slices_.lower_bound({stream, 0}); each != slices_.end() && each->first < Id(stream, slice);)
    each = forget(each);
}

void RecentSegments::forget_streams(const std::function<bool(StreamId)>& is_over) {
  for (auto each = slices_.begin(); each != slices_.end();)
    each = is_over(each->first.first) ? forget(each) : std::next(each);
}

RecentSegments::Slices::iterator RecentSegments::forget(Slices::iterator slice) {
  bytes_ -= slice->second.bytes;
  loaded_.erase({slice->first.second, slice->first.first});
  return slices_.erase(slice);
}

bool Backoff::due() {
  if (rested_++ < rest_) return false;
  rested_ = 0;
  return true;
}

void Backoff::failed() { rest_ = std::min(2 * rest_ + 1, kLongestBackoff); }

void Suspects::add(const Located& located) {
  queue_.push_back(located);
  backoff_ = {};
}

std::size_t Suspects::due() { return queue_.empty() || !backoff_.due() ? 0 : std::min(queue_.size(), kSuspectsAtOnce); }

Located Suspects::take() {
  const Located first = queue_.front();
  queue_.pop_front();
  return first;
}

void Suspects::put_back(const Located& located) {
  queue_.push_back(located);
  backoff_.failed();
}

void read_all(std::vector<Fetch>& fetches) {
  std::vector<Fetch*> order;
  order.reserve(fetches.size());
  for (Fetch& fetch : fetches) {
    if (!fetch.bytes) order.push_back(&fetch);
  }
  std::ranges::sort(order, {}, [](const Fetch* fetch) { return fetch->located.position(); });
  for (auto begin = order.begin(); begin != order.end();) {
    const auto apart = [&](const Fetch* before, const Fetch* after) {
      const LogEntry& previous = before->located.entry;
      const std::uint64_t offset = after->located.entry.offset;
      return before->log != after->log || offset > previous.offset + previous.size + kReadGapBytes ||
             offset > (*begin)->located.entry.offset + kMaxReadBytes;
    };
    auto end = std::adjacent_find(begin, order.end(), apart);
    if (end != order.end()) ++end;
    read_run({begin, end});
    begin = end;
  }
}

}  // namespace holdup::store
