// Numbers in as few bits as their range needs, any of which can be read at once. A slice's timelines wait in this form
// for their walk, at a quarter of the size of plain records.
//
// Each is stored as its difference from the least, without the low bits that all of them share. They are dealt in turn
// to 16 lanes, each a stream of 32-bit words, so a row of 16 is packed or unpacked by a few shifts of one vector.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "analysis/arena.hpp"

namespace holdup::analysis {

// A view of memory in an arena.
class Packed {
 public:
  static constexpr std::size_t kLanes = 16;
  static constexpr std::size_t room_for(std::size_t count) { return (count + kLanes - 1) / kLanes * kLanes; }

  Packed() = default;
  Packed(std::span<const std::uint32_t> numbers, Arena& arena);
  // Of `number(item)` for each item.
  template <class Item, class Number>
  Packed(std::span<Item> items, Arena& arena, Number number) {
    const std::span<std::uint32_t> numbers = scratch(items.size());
    for (std::size_t i = 0; i < items.size(); ++i) numbers[i] = static_cast<std::uint32_t>(number(items[i]));
    *this = Packed(numbers, arena);
  }

  std::size_t size() const { return size_; }
  std::uint32_t operator[](std::size_t i) const {
    if (width_ == 0) return least_;
    const std::size_t bit = i / kLanes * width_;
    const std::uint32_t* lane = words_ + i % kLanes;
    const std::uint64_t both = lane[bit / 32 * kLanes] | std::uint64_t{lane[(bit + width_ - 1) / 32 * kLanes]} << 32U;
    return least_ + ((static_cast<std::uint32_t>(both >> bit % 32) & mask()) << shift_);
  }
  // `into` has room_for(size()).
  void unpack(std::span<std::uint32_t> into) const;
  // How many are less than `number`, if they are in order.
  std::size_t count_below(std::uint32_t number) const;

 private:
  static std::span<std::uint32_t> scratch(std::size_t count);
  std::uint32_t mask() const { return static_cast<std::uint32_t>((std::uint64_t{1} << width_) - 1); }

  const std::uint32_t* words_ = nullptr;
  std::uint32_t size_ = 0, least_ = 0;
  std::uint8_t width_ = 0, shift_ = 0;
};

}  // namespace holdup::analysis
