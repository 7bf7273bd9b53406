#include "holder/slice_cache.hpp"

#include <algorithm>

namespace holdup::holder {
namespace {

// Long enough for the next window's look-ups. A large slice is kept so only while its job's look-ups go far back.
constexpr Nanos kKeepFor = 1500 * kMillisecond, kRememberLookBackFor = 10 * kSecond;
// Three windows of 1,000 workers on three peers. Keeping more would only touch fresh memory, which is slow.
constexpr std::size_t kMostKeptBytes = 960 * kMiB;
// Another job's next report is given this long to be done with its slices.
constexpr Nanos kGiveWayAfter = kSecond;

}  // namespace

const SliceCache::Entry* SliceCache::find(const Id& id) const {
  const auto found = entries_.find(id);
  return found == entries_.end() ? nullptr : &found->second;
}

std::optional<WindowId> SliceCache::turn(StreamId stream, WindowId window) {
  const cluster::LedgerState& ledger = context_.ledger();
  const auto job_of = [&]() -> const cluster::Job* {
    const auto name = names_.find(stream);
    const cluster::Job* job = name == names_.end() ? nullptr : ledger.job(name->second);
    const auto has_it = [&](const auto& each) { return each.second->stream == stream; };
    return job && (job->record->stream == stream || std::ranges::any_of(job->manifests, has_it)) ? job : nullptr;
  };
  const cluster::Job* job = job_of();
  if (job == nullptr && std::exchange(names_revision_, ledger.revision) != ledger.revision) {
    names_.clear();
    for (const auto& [name, each] : ledger.jobs) {
      names_[each.record->stream] = name;
      for (const auto& [sealed, manifest] : each.manifests) {
        if (manifest->stream == each.record->stream) break;  // earlier generations come first
        names_[manifest->stream] = name;
      }
    }
    job = job_of();
  }
  if (job == nullptr) return std::nullopt;
  const std::optional<WindowId> needed = job->needed_from();
  return window - (needed ? *needed + analysis::kHorizonWindows : job->head + 1);
}

WindowId SliceCache::turn_of(const Id& id) {
  const auto& [stream, slice, digest, workers] = id;
  const std::optional<WindowId> own = turn(stream, window_of(slice));
  if (!own || is_past_backlog(*own)) return -1;
  return *own == -1 && window_of(slice + 1) > window_of(slice) ? 0 : *own;
}

SliceCache::Entry* SliceCache::begin(const Need& need) {
  const Entry* known = find(need.id);
  const std::size_t held = known != nullptr ? known->bytes : 0;
  const std::size_t more_bytes = std::max(need.peak_bytes, held) - held;
  if (more_bytes > 0 && !make_room(need, more_bytes)) return nullptr;
  if (turn_of(need.id) < 0) looked_back_at_[std::get<0>(need.id)] = context_.loop.now();
  Entry& entry = entries_[need.id];
  entry.busy = true;
  entry.small = is_small(need.peak_bytes);
  entry.allowance = more_bytes;
  entry.bytes += more_bytes;
  bytes_ += more_bytes;
  busy_bytes_ += entry.bytes;
  ++(entry.small ? busy_small_ : busy_large_);
  return &entry;
}

void SliceCache::end(const Id& id) {
  Entry& entry = entries_.at(id);
  --(entry.small ? busy_small_ : busy_large_);
  busy_bytes_ -= entry.bytes;
  if (!entry.slice) return forget(id);
  bytes_ -= entry.bytes;
  entry.bytes = entry.slice->memory_bytes();
  for (const auto& [question, answer] : entry.answers) entry.bytes += question.size() + answer.size();
  bytes_ += entry.bytes;
  entry.busy = false;
  entry.used_at = context_.loop.now();
}

bool SliceCache::make_room(const Need& need, std::size_t more_bytes) {
  const bool small = is_small(need.peak_bytes), next = need.turn <= 0;
  const std::size_t limit = small ? budget_bytes_ : budget_bytes_ / 8 * (next ? 7 : 6);
  const auto fits = [&] { return bytes_ + more_bytes <= limit; };
  const auto modest = [&] { return small || bytes_ - busy_bytes_ <= kMostKeptBytes; };
  if (fits() && modest()) return true;

  // Work under way will give back most of what it has set aside.
  const bool alone = (small ? busy_small_ : busy_large_) == 0;
  for (const auto& [worth, id] : victims(std::get<0>(need.id))) {
    if (fits() && (modest() || worth != Worth::published)) break;
    if (worth != Worth::published && !(next && alone)) return false;
    if (worth == Worth::other_job && need.waited < kGiveWayAfter) return false;
    if (id != need.id) forget(id);
  }
  return next ? fits() || alone : fits() && modest();
}

// Of one worth, those whose walk is furthest off go first.
std::vector<std::pair<SliceCache::Worth, SliceCache::Id>> SliceCache::victims(StreamId stream) {
  std::vector<std::tuple<Worth, WindowId, Id>> ranked;
  for (const auto& [id, entry] : entries_) {
    if (entry.busy) continue;
    const WindowId to_go = turn_of(id);
    const Worth worth = to_go < 0                   ? Worth::published
                        : to_go > 0                 ? Worth::later_window
                        : std::get<0>(id) == stream ? Worth::own_window
                                                    : Worth::other_job;
    ranked.emplace_back(worth, -std::max<WindowId>(to_go, 0), id);
  }
  std::ranges::sort(ranked);
  std::vector<std::pair<Worth, Id>> result;
  result.reserve(ranked.size());
  for (const auto& [worth, nearness, id] : ranked) result.emplace_back(worth, id);
  return result;
}

void SliceCache::forget(Id id) { bytes_ -= entries_.extract(id).mapped().bytes; }

void SliceCache::sweep() {
  const Nanos now = context_.loop.now();
  std::erase_if(looked_back_at_, [&](const auto& stream) { return now - stream.second > kRememberLookBackFor; });
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto& [id, entry] = *next++;
    const bool lingers = entry.small || looked_back_at_.contains(std::get<0>(id));
    if (entry.busy || (lingers && now - entry.used_at < kKeepFor)) continue;
    if (turn_of(id) < 0) forget(id);
  }
}

}  // namespace holdup::holder
