#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <type_traits>

namespace holdup::segment {

// Scratch memory for loops over columns, which is kept from one use to the next. It starts on a cache line.
template <class T = std::uint32_t>
  requires std::is_trivially_copyable_v<T>
class Room {
 public:
  // Loops that work on whole vectors may go this many items past the end.
  static constexpr std::size_t kSlack = 64;

  // What was taken before is lost.
  std::span<T> take(std::size_t count) {
    if ((count + kSlack) * sizeof(T) > lines_ * sizeof(Line)) {
      const std::size_t lines = (count + count / 4 + kSlack) * sizeof(T) / sizeof(Line) + 1;
      memory_ = std::make_unique<Line[]>(lines);
      lines_ = lines;
    }
    return {data(), count};
  }
  // Makes room for `count`, and keeps what it holds.
  void grow(std::size_t count) {
    const std::size_t lines = (count + kSlack) * sizeof(T) / sizeof(Line) + 1;
    if (lines <= lines_) return;
    auto larger = std::make_unique<Line[]>(lines);
    std::copy_n(memory_.get(), lines_, larger.get());
    memory_ = std::move(larger);
    lines_ = lines;
  }
  T* data() const { return reinterpret_cast<T*>(memory_.get()); }

 private:
  struct alignas(64) Line {
    std::byte bytes[64];
  };

  std::unique_ptr<Line[]> memory_;
  std::size_t lines_ = 0;
};

}  // namespace holdup::segment
