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
// Buffers follow each other in runs. Each run begins as low as it can, so that the pages past them can be given back.
constexpr std::size_t kLeastRunBytes = 128 * kKiB, kMostRunBytes = 4 * kMiB;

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

  // From the gap that the last buffer came from if `in_run`, and otherwise from the first that can begin a run.
  // Null if there is no room.
  char* take(std::size_t bytes, std::size_t alignment, bool in_run) {
    const std::size_t wanted = in_run ? bytes : std::max(bytes, kLeastRunBytes);
    const auto fits = [&](const auto& gap) { return align_up(gap.second, alignment) + wanted <= gap.first; };
    const auto gap = in_run ? gaps_.upper_bound(run_end_) : std::ranges::find_if(gaps_, fits);
    if (gap == gaps_.end() || !fits(*gap)) return nullptr;
    const std::size_t skipped_from = gap->second, begin = align_up(skipped_from, alignment);
    gap->second = run_end_ = begin + bytes;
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
  std::size_t run_end_ = 0;
  std::size_t reached_ = 0;  // since the last trim
};

struct Regions {
  std::mutex mutex;
  std::deque<Region> list;
  Region* current = nullptr;
  std::size_t run_bytes = 0;

  char* take(std::size_t bytes, std::size_t alignment) {
    run_bytes += bytes;
    char* taken = current != nullptr && run_bytes <= kMostRunBytes ? current->take(bytes, alignment, true) : nullptr;
    for (std::size_t i = 0; taken == nullptr; ++i) {
      current = i < list.size() ? &list[i] : &list.emplace_back();
      taken = current->take(bytes, alignment, false);
      run_bytes = bytes;
    }
    return taken;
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
  Region* const region = regions.current;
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
