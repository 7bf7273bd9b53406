#include "analysis/arena.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <mutex>
#include <new>
#include <utility>

namespace holdup::analysis {
namespace {

constexpr std::size_t kLineBytes = 64, kFirstBlockBytes = 4096, kHugePageBytes = Arena::kPageBytes;
// Spare pages that nobody has needed while this many arenas ended go back to the system.
constexpr std::size_t kArenasPerTrim = 256;

std::align_val_t alignment_of(std::size_t bytes) {
  return std::align_val_t{bytes < kHugePageBytes ? kLineBytes : kHugePageBytes};
}

// Keeps the blocks of one huge page that no arena is using.
class Blocks {
 public:
  ~Blocks() { free_spare(spare_.size()); }

  std::span<std::byte> take(std::size_t bytes) {
    if (const std::lock_guard lock(mutex_); bytes == kHugePageBytes && !spare_.empty()) {
      std::byte* page = spare_.back();
      spare_.pop_back();
      unneeded_ = std::min(unneeded_, spare_.size());
      return {page, bytes};
    }
    auto* block = static_cast<std::byte*>(operator new(bytes, alignment_of(bytes)));
    if (bytes >= kHugePageBytes) madvise(block, bytes, MADV_HUGEPAGE);
    return {block, bytes};
  }

  // All of one arena's.
  void give_back(std::span<const std::span<std::byte>> blocks) {
    const std::lock_guard lock(mutex_);
    for (const std::span<std::byte> block : blocks) {
      block.size() == kHugePageBytes ? spare_.push_back(block.data()) :
                                     operator delete(block.data(), alignment_of(block.size()));
    }
    if (++arenas_ % kArenasPerTrim != 0) return;
    free_spare(unneeded_);
    unneeded_ = spare_.size();
  }

 private:
  void free_spare(std::size_t pages) {
    for (; pages > 0; --pages, spare_.pop_back()) operator delete(spare_.back(), alignment_of(kHugePageBytes));
  }

  std::mutex mutex_;
  std::vector<std::byte*> spare_;
  std::size_t unneeded_ = 0, arenas_ = 0;
};

Blocks all_blocks;

}  // namespace

Arena::~Arena() { all_blocks.give_back(blocks_); }

std::span<std::byte> Arena::add_block(std::size_t bytes) {
  memory_bytes_ += bytes;
  return blocks_.emplace_back(all_blocks.take(bytes));
}

std::byte* Arena::take_bytes(std::size_t bytes) {
  bytes = (bytes + kLineBytes - 1) / kLineBytes * kLineBytes;
  if (bytes > kHugePageBytes) return add_block(bytes).data();
  if (bytes > room_.size()) {
    // Blocks double in size, so that a small job's slices stay small.
    room_ = add_block(std::clamp(std::max(bytes, memory_bytes_), kFirstBlockBytes, kHugePageBytes));
  }
  return std::exchange(room_, room_.subspan(bytes)).data();
}

}  // namespace holdup::analysis
