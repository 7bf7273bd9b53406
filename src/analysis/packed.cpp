#include "analysis/packed.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "segment/vectors.hpp"

namespace holdup::analysis {
namespace {

using Row = std::uint32_t __attribute__((vector_size(Packed::kLanes * sizeof(std::uint32_t))));

struct Spread {
  std::uint32_t least = 0, most = 0;
  std::uint32_t differing = 0;  // the bits in which any two differ
};

Spread spread_of(std::span<const std::uint32_t> numbers) {
  const std::uint32_t first = numbers.front();
  std::uint32_t least = first, most = first, differing = 0;
  for (const std::uint32_t number : numbers) {
    least = number < least ? number : least;
    most = number > most ? number : most;
    differing |= number ^ first;
  }
  return {least, most, differing};
}

void pack_rows(std::span<const std::uint32_t> numbers, std::uint32_t least, unsigned shift, unsigned width,
               std::uint32_t* words) {
  Row pending{};
  unsigned used = 0;
  const auto put = [&](const std::uint32_t* from, std::size_t count) {
    Row row = Row{} + least;
    std::memcpy(&row, from, count * sizeof *from);
    row = (row - least) >> shift;
    pending |= row << used;
    if ((used += width) < 32) return;
    std::memcpy(words, &pending, sizeof pending);
    words += Packed::kLanes;
    used -= 32;
    pending = row >> 1U >> (width - used - 1);
  };
  std::size_t done = 0;
  for (; done + Packed::kLanes <= numbers.size(); done += Packed::kLanes) put(&numbers[done], Packed::kLanes);
  if (done < numbers.size()) put(&numbers[done], numbers.size() - done);
  if (used > 0) std::memcpy(words, &pending, sizeof pending);
}

}  // namespace

Packed::Packed(std::span<const std::uint32_t> numbers, Arena& arena) : size_(numbers.size()) {
  if (numbers.empty()) return;
  const Spread spread = segment::with_best_instructions([numbers] { return spread_of(numbers); });
  least_ = spread.least;
  if (spread.differing == 0) return;
  shift_ = std::countr_zero(spread.differing);
  width_ = std::bit_width((spread.most - least_) >> shift_);
  std::uint32_t* words = arena.take<std::uint32_t>((room_for(size_) / kLanes * width_ + 31) / 32 * kLanes).data();
  segment::with_best_instructions([&] { pack_rows(numbers, least_, shift_, width_, words); });
  words_ = words;
}

void Packed::unpack(std::span<std::uint32_t> into) const {
  segment::with_best_instructions([self = *this, into] {
    if (self.width_ == 0) return void(std::ranges::fill(into.first(self.size_), self.least_));
    for (std::size_t done = 0, bit = 0; done < self.size_; done += kLanes, bit += self.width_) {
      Row low, high;
      std::memcpy(&low, self.words_ + bit / 32 * kLanes, sizeof low);
      std::memcpy(&high, self.words_ + (bit + self.width_ - 1) / 32 * kLanes, sizeof high);
      const std::uint32_t skipped = bit % 32;
      const Row row = self.least_ + (((low >> skipped | high << 1U << (31 - skipped)) & self.mask()) << self.shift_);
      std::memcpy(&into[done], &row, sizeof row);
    }
  });
}

std::size_t Packed::count_below(std::uint32_t number) const {
  std::size_t below = 0;
  for (std::size_t step = std::bit_floor(size_); step > 0; step /= 2) {
    if (below + step <= size_ && (*this)[below + step - 1] < number) below += step;
  }
  return below;
}

std::span<std::uint32_t> Packed::scratch(std::size_t count) {
  thread_local std::vector<std::uint32_t> room;
  if (room.size() < count) room.resize(count);
  return std::span(room).first(count);
}

}  // namespace holdup::analysis
