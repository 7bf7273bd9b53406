#include "analysis/slice/arena.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <map>
#include <mutex>
#include <new>
#include <utility>

#include "analysis/allowance.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kLineBytes = 64, kFirstBlockBytes = 4096, kHugePageBytes = Arena::kPageBytes;
// Smaller blocks come from malloc. Larger ones are runs of such parts of a page, so that arenas can share it.
constexpr std::size_t kPartBytes = kHugePageBytes / 32;
// Blocks double up to this size, so that a small job's slices stay small. They then grow slowly, to waste little.
constexpr std::size_t kDoubledBytes = 4 * kPartBytes;
// Spare pages that nobody has needed while this many arenas ended go back to the system.
constexpr std::size_t kArenasPerTrim = 256;

using Parts = std::uint32_t;  // a bit for each of a page's

std::size_t round_up(std::size_t bytes, std::size_t unit) { return (bytes + unit - 1) / unit * unit; }
bool is_in_a_page(std::size_t bytes) { return bytes >= kPartBytes && bytes <= kHugePageBytes; }
Parts first_parts(std::size_t bytes) { return UINT32_MAX >> (kHugePageBytes - bytes) / kPartBytes; }

std::align_val_t alignment_of(std::size_t bytes) {
  return std::align_val_t{bytes < kHugePageBytes ? kLineBytes : kHugePageBytes};
}

std::byte* allocate(std::size_t bytes) {
  auto* block = static_cast<std::byte*>(operator new(bytes, alignment_of(bytes)));
  if (bytes >= kHugePageBytes) madvise(block, bytes, MADV_HUGEPAGE);
  return block;
}

// Keeps the huge pages, and the parts of them, that no arena is using.
class Blocks {
 public:
  ~Blocks() { free_spare(spare_.size()); }

  std::span<std::byte> take(std::size_t bytes) {
    if (!is_in_a_page(bytes)) return {allocate(bytes), bytes};
    bytes = round_up(bytes, kPartBytes);
    const Parts wanted = first_parts(bytes);
    const std::lock_guard lock(mutex_);
    for (auto& [page, used] : in_use_) {
      if (std::popcount(~used) < std::popcount(wanted)) continue;
      for (std::size_t first = 0; first * kPartBytes + bytes <= kHugePageBytes; ++first) {
        if ((used & wanted << first) != 0) continue;
        used |= wanted << first;
        return {page + first * kPartBytes, bytes};
      }
    }
    if (spare_.empty()) spare_.push_back(allocate(kHugePageBytes));
    std::byte* const page = in_use_.emplace(spare_.back(), wanted).first->first;
    spare_.pop_back();
    unneeded_ = std::min(unneeded_, spare_.size());
    return {page, bytes};
  }

  // All of one arena's.
  void give_back(std::span<const std::span<std::byte>> blocks) {
    const std::lock_guard lock(mutex_);
    for (const std::span<std::byte> block : blocks) {
      is_in_a_page(block.size()) ? free_parts(block) : operator delete(block.data(), alignment_of(block.size()));
    }
    if (++arenas_ % kArenasPerTrim != 0) return;
    free_spare(unneeded_);
    unneeded_ = spare_.size();
  }

  void free_all_spare() {
    const std::lock_guard lock(mutex_);
    free_spare(spare_.size());
    unneeded_ = 0;
  }

 private:
  void free_parts(std::span<std::byte> block) {
    const auto page = std::prev(in_use_.upper_bound(block.data()));
    page->second &= ~(first_parts(block.size()) << (block.data() - page->first) / kPartBytes);
    if (page->second != 0) return;
    spare_.push_back(page->first);
    in_use_.erase(page);
  }

  void free_spare(std::size_t pages) {
    for (; pages > 0; --pages, spare_.pop_back()) operator delete(spare_.back(), alignment_of(kHugePageBytes));
  }

  std::mutex mutex_;
  std::map<std::byte*, Parts> in_use_;
  std::vector<std::byte*> spare_;
  std::size_t unneeded_ = 0, arenas_ = 0;
};

Blocks all_blocks;

}  // namespace

Arena::~Arena() {
  Allowance::give_back(memory_bytes_);
  const Allowance::Use uncounted(nullptr);
  all_blocks.give_back(blocks_);
}

void Arena::free_spare_pages() { all_blocks.free_all_spare(); }

std::span<std::byte> Arena::add_block(std::size_t bytes) {
  Allowance::take(is_in_a_page(bytes) ? round_up(bytes, kPartBytes) : bytes);
  const Allowance::Use uncounted(nullptr);  // a page may be fresh or not, and is shared
  memory_bytes_ += blocks_.emplace_back(all_blocks.take(bytes)).size();
  return blocks_.back();
}

std::byte* Arena::take_bytes(std::size_t bytes) {
  bytes = round_up(bytes, kLineBytes);
  if (bytes > kHugePageBytes) return add_block(bytes).data();
  if (bytes > room_.size()) {
    const std::size_t grown = std::max(std::min(memory_bytes_, kDoubledBytes), std::bit_floor(memory_bytes_ / 8));
    room_ = add_block(std::clamp(std::max(bytes, grown), kFirstBlockBytes, kHugePageBytes));
  }
  return std::exchange(room_, room_.subspan(bytes)).data();
}

}  // namespace holdup::analysis
