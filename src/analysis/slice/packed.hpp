// Numbers in as few bits as they need, any of which can be read at once. A slice's timelines wait in this form for
// their walk, at a quarter of the size of plain records.
//
// Each is stored as its excess over a base, without the low bits that all of them share. They are dealt in turn to 32
// lanes, each a stream of 32-bit words, so a row of 32 is packed or unpacked by a few shifts of whole vectors.
// All are views of memory in an arena.
#pragma once

#include <cstdint>
#include <span>

#include "analysis/slice/arena.hpp"

namespace holdup::analysis {

// What Packed and Rising share.
class PackedRows {
 public:
  static constexpr std::size_t kLanes = 32;

  std::size_t size() const { return size_; }

 protected:
  struct Row {
    std::uint32_t base = 0;
    std::uint32_t bit = 0, width = 0;  // in each lane
  };

  // `row_at(n)` describes row n.
  void pack(std::span<const std::uint32_t> numbers, Arena& arena, auto row_at);
  std::span<const std::uint32_t> unpack(Room<>& room, auto row_at) const;
  std::uint32_t read(Row row, std::size_t lane) const {
    if (row.width == 0) return row.base;
    const std::uint64_t low = words_[row.bit / 32 * kLanes + lane];
    const std::uint64_t high = words_[(row.bit + row.width - 1) / 32 * kLanes + lane];
    return row.base + (((low | high << 32U) >> row.bit % 32 & ~(UINT64_MAX << row.width)) << shift_);
  }

  const std::uint32_t* words_ = nullptr;
  std::uint32_t size_ = 0, shift_ = 0;
};

// Any numbers. All rows have one base and one width.
class Packed : public PackedRows {
 public:
  Packed() = default;
  explicit Packed(std::size_t zeros) { size_ = zeros; }
  Packed(std::span<const std::uint32_t> numbers, Arena& arena);

  std::uint32_t operator[](std::size_t i) const { return read(row(i / kLanes), i % kLanes); }
  std::span<const std::uint32_t> unpack(Room<>& room) const;
  std::uint32_t width() const { return width_; }

 private:
  Row row(std::uint32_t number) const { return {least_, number * width_, width_}; }

  std::uint32_t least_ = 0, width_ = 0;
};

constexpr std::uint32_t low_half(std::uint64_t number) { return static_cast<std::uint32_t>(number); }
constexpr std::uint32_t high_half(std::uint64_t number) { return static_cast<std::uint32_t>(number >> 32U); }
constexpr std::uint64_t from_halves(std::uint32_t low, std::uint32_t high) { return low | std::uint64_t{high} << 32U; }

// Any numbers of 64 bits.
struct PackedWide {
  PackedWide() = default;
  PackedWide(std::span<const std::uint64_t> numbers, Arena& arena);

  std::uint64_t operator[](std::size_t i) const { return from_halves(low[i], high[i]); }

  Packed low, high;
};

// Numbers that never fall. Each row has its own base and width.
class Rising : public PackedRows {
 public:
  Rising() = default;
  // They differ by multiples of 2^shift.
  Rising(std::span<const std::uint32_t> numbers, unsigned shift, Arena& arena);

  std::uint32_t operator[](std::size_t i) const { return read(row(i / kLanes), i % kLanes); }
  std::span<const std::uint32_t> unpack(Room<>& room) const;
  std::size_t count_below(std::uint32_t number) const;

 private:
  struct Head {
    std::uint32_t first = 0, bit = 0;
  };

  Row row(std::size_t number) const {
    return {heads_[number].first, heads_[number].bit, heads_[number + 1].bit - heads_[number].bit};
  }

  const Head* heads_ = nullptr;  // one more than there are rows
};

}  // namespace holdup::analysis
