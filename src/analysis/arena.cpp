#include "analysis/arena.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <mutex>
#include <new>
#include <utility>

#include "base/units.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kLineBytes = 64, kFirstBlockBytes = 16384, kHugePageBytes = 2 * kMiB;
constexpr std::size_t kMaxSparePages = 512;

std::align_val_t alignment_of(std::size_t bytes) {
  return std::align_val_t{bytes < kHugePageBytes ? kLineBytes : kHugePageBytes};
}

// Keeps the blocks of one huge page that no arena is using.
class Blocks {
 public:
  ~Blocks() {
    for (std::byte* page : spare_) operator delete(page, alignment_of(kHugePageBytes));
  }

  std::span<std::byte> take(std::size_t bytes) {
    if (const std::lock_guard lock(mutex_); bytes == kHugePageBytes && !spare_.empty()) {
      std::byte* page = spare_.back();
      spare_.pop_back();
      return {page, bytes};
    }
    auto* block = static_cast<std::byte*>(operator new(bytes, alignment_of(bytes)));
    if (bytes >= kHugePageBytes) madvise(block, bytes, MADV_HUGEPAGE);
    return {block, bytes};
  }

  void give_back(std::span<std::byte> block) {
    if (const std::lock_guard lock(mutex_); block.size() == kHugePageBytes && spare_.size() < kMaxSparePages) {
      return spare_.push_back(block.data());
    }
    operator delete(block.data(), alignment_of(block.size()));
  }

 private:
  std::mutex mutex_;
  std::vector<std::byte*> spare_;
};

Blocks all_blocks;

}  // namespace

Arena::~Arena() {
  for (const std::span<std::byte> block : blocks_) all_blocks.give_back(block);
}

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
