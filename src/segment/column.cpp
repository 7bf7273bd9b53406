#include "segment/column.hpp"

#include <numeric>

namespace holdup::segment {
namespace {

constexpr std::uint64_t kVaryingFlag = 1;
constexpr std::size_t kVaryingHeaderBits = 32;

}  // namespace

ColumnShape ColumnShape::fit(std::uint64_t least, unsigned widest, std::size_t count, const Histogram& sample) {
  const auto top = static_cast<std::uint8_t>(widest);
  const ColumnShape uniform{least, {top, top, top, top}};
  // Only a width that some number needs is worth having. `covered` counts the numbers that fit each candidate.
  std::array<std::uint8_t, kWidestPacked + 1> candidates;
  std::array<std::uint32_t, kWidestPacked + 1> covered;
  std::size_t size = 0;
  std::uint32_t total = 0;
  for (unsigned width = 0; width <= widest; ++width) {
    total += sample[width];
    if (sample[width] == 0 && width < widest) continue;
    candidates[size] = width;
    covered[size++] = total;
  }

  // Given the second width, the best first and third are independent of each other.
  ColumnShape best = uniform;
  std::uint64_t best_bits = std::uint64_t{total} * widest;
  for (std::size_t second = 0; second < size; ++second) {
    std::uint64_t below = UINT64_MAX, above = UINT64_MAX;  // bits << 8 | width
    for (std::size_t k = 0; k <= second; ++k) {
      const std::uint64_t bits = covered[k] * candidates[k] + (covered[second] - covered[k]) * candidates[second];
      below = std::min(below, bits << 8U | candidates[k]);
    }
    for (std::size_t k = second; k < size; ++k) {
      const std::uint64_t bits = (covered[k] - covered[second]) * candidates[k] + (total - covered[k]) * widest;
      above = std::min(above, bits << 8U | candidates[k]);
    }
    if (const std::uint64_t bits = (below >> 8U) + (above >> 8U); bits < best_bits) {
      best_bits = bits;
      best.widths = {static_cast<std::uint8_t>(below), candidates[second], static_cast<std::uint8_t>(above), top};
    }
  }
  return best_bits * count / total + 2 * count + kVaryingHeaderBits < count * widest ? best : uniform;
}

void ColumnShape::write(Writer& out) const {
  out.number(least);
  out.number(std::uint64_t{widths[3]} << 1U | (varying_width() ? kVaryingFlag : 0));
  if (varying_width()) std::for_each_n(widths.begin(), 3, [&](std::uint8_t width) { out.number(width); });
}

ColumnShape ColumnShape::read(Reader& in) {
  ColumnShape shape{in.number()};
  const std::uint64_t code = in.number(64 << 1U);
  const auto widest = static_cast<std::uint8_t>(code >> 1U);
  require(widest <= kWidestPacked || widest == 64, "a column's width is out of range");
  shape.widths.fill(widest);
  if ((code & kVaryingFlag) == 0) return shape;
  std::generate_n(shape.widths.begin(), 3, [&] { return in.number(widest); });
  require(std::ranges::is_sorted(shape.widths) && shape.varying_width(), "a column's widths are out of order");
  return shape;
}

std::size_t ColumnShape::bits(std::string_view choices, std::size_t count) const {
  constexpr std::uint64_t kLowBits = 0x5555555555555555;
  std::array<std::size_t, 4> chosen{};
  for (std::size_t i = 0; i < count; i += 32) {
    const std::uint64_t word =
        detail::bits_at(choices.data(), 2 * i) & detail::mask_of(2 * std::min<std::size_t>(count - i, 32));
    const std::uint64_t low = word & kLowBits, high = word >> 1U & kLowBits;
    chosen[1] += std::popcount(low & ~high);
    chosen[2] += std::popcount(high & ~low);
    chosen[3] += std::popcount(low & high);
  }
  chosen[0] = count - chosen[1] - chosen[2] - chosen[3];
  return std::inner_product(chosen.begin(), chosen.end(), widths.begin(), std::size_t{0});
}

Column::Column(Reader& in, std::size_t count) : shape_(ColumnShape::read(in)) {
  std::size_t bits = count * shape_.widths[3];
  if (shape_.varying_width()) {
    const std::string_view choices = in.raw(detail::bytes_for(2 * count));
    choices_ = choices.data();
    bits = shape_.bits(choices, count);
  }
  numbers_ = in.raw(detail::bytes_for(bits)).data();
}

}  // namespace holdup::segment
