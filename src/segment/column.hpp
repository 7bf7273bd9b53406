// A column: numbers packed into as few bits as can be read back without a branch. The reader knows how many there are.
//
// Each is stored as its excess over the least. Either all take one width, or each takes one of four widths, chosen for
// this column and named by two bits that are kept apart. Four fitted widths come within a bit or so of the entropy of
// durations and counts, whose sizes spread over orders of magnitude. docs/segment-format.md has the layout.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>

#include "segment/bytes.hpp"

namespace holdup::segment {

// One unaligned word holds a number this wide at any bit offset. Wider columns use whole words.
inline constexpr unsigned kWidestPacked = 56;

struct ColumnShape {
  using Histogram = std::array<std::uint32_t, kWidestPacked + 1>;

  // The cheapest shape for `count` numbers, given how many of a sample need each width.
  static ColumnShape fit(std::uint64_t least, unsigned widest, std::size_t count, const Histogram& sample);
  static ColumnShape read(Reader& in);
  void write(Writer& out) const;

  bool constant() const { return widths[3] == 0; }
  bool varying_width() const { return widths[0] != widths[3]; }
  // The size of the numbers whose widths `choices` names.
  std::size_t bits(std::string_view choices, std::size_t count) const;

  std::uint64_t least = 0;
  std::array<std::uint8_t, 4> widths{};  // ascending
};

namespace detail {

constexpr std::uint64_t mask_of(unsigned width) { return width == 64 ? UINT64_MAX : (std::uint64_t{1} << width) - 1; }
constexpr std::size_t bytes_for(std::size_t bits) { return (bits + 7) / 8; }

inline std::uint64_t bits_at(const char* bytes, std::size_t position) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes + position / 8, sizeof word);
  return word >> position % 8;
}

class BitWriter {
 public:
  explicit BitWriter(char* out) : out_(out) {}
  void put(std::uint64_t value, unsigned width) {
    pending_ |= value << used_;
    used_ += width;
    std::memcpy(out_, &pending_, sizeof pending_);
    out_ += used_ / 8;
    pending_ >>= used_ & 56U;
    used_ %= 8;
  }
  char* end() const { return out_ + (used_ > 0); }

 private:
  char* out_;
  std::uint64_t pending_ = 0;
  unsigned used_ = 0;
};

template <class Get>
ColumnShape shape_of(std::size_t count, Get get) {
  constexpr std::size_t kSampleSize = 128;
  std::uint64_t least = UINT64_MAX, most = 0;
  for (std::size_t i = 0; i < count; ++i) {
    least = std::min<std::uint64_t>(least, get(i));
    most = std::max<std::uint64_t>(most, get(i));
  }
  const unsigned widest = std::bit_width(most - least);
  if (widest == 0) return {least};
  if (widest > kWidestPacked) return {least, {64, 64, 64, 64}};
  ColumnShape::Histogram sample{};
  const std::size_t stride = count / kSampleSize | 1U;  // odd, so that it does not follow a short cycle
  for (std::size_t i = 0; i < count; i += stride) ++sample[std::bit_width(get(i) - least)];
  return ColumnShape::fit(least, widest, count, sample);
}

template <class Get>
char* pack_varying(char* out, const ColumnShape shape, std::size_t count, Get get) {
  const std::uint64_t first = mask_of(shape.widths[0]), second = mask_of(shape.widths[1]),
                      third = mask_of(shape.widths[2]);
  BitWriter numbers(out + bytes_for(2 * count));
  const auto put = [&](std::size_t i) {
    const std::uint64_t excess = get(i) - shape.least;
    const unsigned choice = (excess > first) + (excess > second) + (excess > third);
    numbers.put(excess, shape.widths[choice]);
    return choice;
  };
  std::size_t i = 0;
  for (; i + 4 <= count; i += 4) {
    unsigned choices = 0;
    for (unsigned k = 0; k < 4; ++k) choices |= put(i + k) << 2 * k;
    *out++ = static_cast<char>(choices);
  }
  unsigned choices = 0;
  for (unsigned k = 0; i + k < count; ++k) choices |= put(i + k) << 2 * k;
  if (i < count) *out = static_cast<char>(choices);
  return numbers.end();
}

}  // namespace detail

// Writes get(0) to get(count - 1). There is at least one.
template <class Get>
void write_column(Writer& out, std::size_t count, Get get) {
  const ColumnShape shape = detail::shape_of(count, get);
  shape.write(out);
  if (shape.constant()) return;
  const unsigned width = shape.widths[3];
  const std::uint64_t least = shape.least;
  char* const begin = out.reserve(detail::bytes_for(count * (width + 2)) + 1);
  if (shape.varying_width()) return out.commit(detail::pack_varying(begin, shape, count, get) - begin);
  detail::BitWriter numbers(begin);
  for (std::size_t i = 0; i < count; ++i) {
    const std::uint64_t excess = get(i) - least;
    if (width == 64) {
      numbers.put(excess & UINT32_MAX, 32);
      numbers.put(excess >> 32U, 32);
    } else {
      numbers.put(excess, width);
    }
  }
  out.commit(numbers.end() - begin);
}

// A column whose bytes have been found and checked, and can be read later.
class Column {
 public:
  Column() = default;  // of zeros
  // Throws Error.
  Column(Reader& in, std::size_t count);

  bool constant() const { return shape_.constant(); }
  std::uint64_t least() const { return shape_.least; }

  // Calls take(i, number) for each, in order.
  template <class Take>
  [[gnu::always_inline]] void read(std::size_t count, Take take) const {
    const char* const numbers = numbers_;
    const std::uint64_t least = shape_.least;
    if (!shape_.varying_width()) {
      const unsigned width = shape_.widths[3];
      const std::uint64_t mask = detail::mask_of(width);
      for (std::size_t i = 0; i < count; ++i) take(i, least + (detail::bits_at(numbers, i * width) & mask));
      return;
    }
    std::array<std::uint64_t, 4> widths, masks;
    std::ranges::copy(shape_.widths, widths.begin());
    std::ranges::transform(shape_.widths, masks.begin(), detail::mask_of);
    std::size_t position = 0;
    const auto next = [&](std::size_t i, unsigned choice) {
      take(i, least + (detail::bits_at(numbers, position) & masks[choice]));
      position += widths[choice];
    };
    const auto* const choices = reinterpret_cast<const std::uint8_t*>(choices_);
    std::size_t i = 0;
    for (; i + 4 <= count; i += 4) {
      const unsigned four = choices[i / 4];
      for (unsigned k = 0; k < 4; ++k) next(i + k, four >> 2 * k & 3U);
    }
    for (; i < count; ++i) next(i, choices[i / 4] >> 2 * (i % 4) & 3U);
  }

 private:
  ColumnShape shape_;
  const char* choices_ = nullptr;
  const char* numbers_ = "\0\0\0\0\0\0\0";
};

}  // namespace holdup::segment
