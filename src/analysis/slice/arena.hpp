// Memory for the events that a question decodes: up to tens of megabytes, made at once and freed at once, ten times a
// second. From malloc, a sixth of the engine's time went to page faults, and each thread's heap kept its own
// peak. An arena takes whole huge pages, and hands them on to the next arena, on whichever thread that is.
#pragma once

#include <cstddef>
#include <span>
#include <type_traits>
#include <vector>

#include "base/units.hpp"
#include "segment/room.hpp"

namespace holdup::analysis {

using segment::Room;

// Not thread-safe, but any number may be in use at once.
class Arena {
 public:
  static constexpr std::size_t kPageBytes = 2 * kMiB;

  Arena() = default;
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena();

  // Frees the pages that are kept for the next arena.
  static void free_spare_pages();

  // The items are not initialized, and last as long as the arena.
  template <class T>
    requires std::is_trivially_copyable_v<T>
  std::span<T> take(std::size_t count) {
    return {reinterpret_cast<T*>(take_bytes(count * sizeof(T))), count};
  }
  std::size_t memory_bytes() const { return memory_bytes_; }

 private:
  std::byte* take_bytes(std::size_t bytes);
  std::span<std::byte> add_block(std::size_t bytes);

  std::vector<std::span<std::byte>> blocks_;
  std::span<std::byte> room_;
  std::size_t memory_bytes_ = 0;
};

}  // namespace holdup::analysis
