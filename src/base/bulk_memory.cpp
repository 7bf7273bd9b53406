#include "base/bulk_memory.hpp"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>
#include <new>
#include <utility>

#include "base/units.hpp"

namespace holdup {
namespace {

constexpr std::size_t kBulkPageBytes = 2 * kMiB, kRegionBytes = 128 * kMiB;
// Others come from malloc.
constexpr std::size_t kLeastBulkBytes = 8 * kKiB, kMostBulkBytes = kRegionBytes / 2;
// Each buffer goes in the next gap that it fits. After so many bytes the search begins again from the lowest address,
// so that the pages past the buffers can be given back.
constexpr std::size_t kRoundBytes = 4 * kMiB;

constexpr std::size_t align_up(std::size_t offset, std::size_t unit) { return (offset + unit - 1) / unit * unit; }

// Offsets are from the region's base.
class Region {
 public:
  Region() {
    const std::size_t mapped_bytes = kRegionBytes + kBulkPageBytes;
    void* const mapped = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapped == MAP_FAILED) throw std::bad_alloc();
    const auto address = reinterpret_cast<std::size_t>(mapped);
    base_ = static_cast<char*>(mapped) + (align_up(address, kBulkPageBytes) - address);
    madvise(base_, kRegionBytes, MADV_HUGEPAGE);
  }

  // From the first gap with room, or the first after the last buffer. Null if there is none.
  char* take(std::size_t bytes, std::size_t alignment, bool after_last) {
    const auto fits = [&](const auto& gap) { return align_up(gap.second, alignment) + bytes <= gap.first; };
    const auto gap = std::find_if(gaps_.upper_bound(after_last ? last_end_ : 0), gaps_.end(), fits);
    if (gap == gaps_.end()) return nullptr;
    const std::size_t skipped_from = gap->second, begin = align_up(skipped_from, alignment);
    gap->second = last_end_ = begin + bytes;
    if (gap->second == gap->first) gaps_.erase(gap);
    if (skipped_from < begin) gaps_.emplace(begin, skipped_from);
    reached_ = std::max(reached_, begin + bytes);
    ASAN_UNPOISON_MEMORY_REGION(base_ + begin, bytes);
    return base_ + begin;
  }

  void give_back(const char* buffer, std::size_t bytes) {
    ASAN_POISON_MEMORY_REGION(buffer, bytes);
    std::size_t begin = buffer - base_;
    const std::size_t end = begin + bytes;
    auto next = gaps_.lower_bound(begin);
    if (next != gaps_.end() && next->first == begin) {
      begin = next->second;
      next = gaps_.erase(next);
    }
    if (next != gaps_.end() && next->second == end) {
      next->second = begin;
    } else {
      gaps_.emplace_hint(next, end, begin);
    }
  }

  void trim(Trim trim) {
    const std::size_t kept = trim == Trim::all ? 0 : reached_;
    for (const auto& [end, begin] : gaps_) {
      const std::size_t from = align_up(std::max(begin, kept), kBulkPageBytes), to = end - end % kBulkPageBytes;
      if (from < to) madvise(base_ + from, to - from, MADV_DONTNEED);
    }
    reached_ = 0;
  }

 private:
  char* base_ = nullptr;
  std::map<std::size_t, std::size_t> gaps_{{kRegionBytes, 0}};  // where each begins, by where it ends
  std::size_t last_end_ = 0;
  std::size_t reached_ = 0;  // since the last trim
};

struct Regions {
  std::mutex mutex;
  std::deque<Region> list;
  std::size_t current = 0;  // where the last buffer came from
  std::size_t round_bytes = 0;

  char* take(std::size_t bytes, std::size_t alignment) {
    bool after_last = (round_bytes += bytes) <= kRoundBytes;
    if (!after_last) {
      current = 0;
      round_bytes = bytes;
    }
    for (;; ++current, after_last = false) {
      if (current == list.size()) list.emplace_back();
      if (char* const taken = list[current].take(bytes, alignment, after_last)) return taken;
    }
  }
};

// Never destroyed, since a buffer may outlive `main`.
Regions& all_regions() {
  static auto* const regions = new Regions;
  return *regions;
}

}  // namespace

std::shared_ptr<char> allocate_bulk(std::size_t bytes, std::size_t alignment) {
  if (bytes < kLeastBulkBytes || bytes > kMostBulkBytes) {
    const std::align_val_t aligned{std::max(alignment, alignof(std::max_align_t))};
    return {static_cast<char*>(operator new(bytes, aligned)),
            [aligned](char* buffer) { operator delete(buffer, aligned); }};
  }
  Regions& regions = all_regions();
  std::unique_lock lock(regions.mutex);
  char* const taken = regions.take(bytes, alignment);
  Region* const region = &regions.list[regions.current];
  lock.unlock();
  return {taken, [region, bytes](const char* buffer) {
            const std::scoped_lock locked(all_regions().mutex);
            region->give_back(buffer, bytes);
          }};
}

void trim_bulk(Trim trim) {
  Regions& regions = all_regions();
  const std::scoped_lock lock(regions.mutex);
  for (Region& region : regions.list) region.trim(trim);
}

}  // namespace holdup
