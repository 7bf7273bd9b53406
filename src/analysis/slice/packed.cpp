#include "analysis/slice/packed.hpp"

#include <algorithm>
#include <array>
#include <bit>

#include "analysis/numbers.hpp"
#include "segment/vectors.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kLanes = PackedRows::kLanes;

std::size_t rows_for(std::size_t count) { return (count + kLanes - 1) / kLanes; }

struct Spread {
  std::uint32_t least = 0, most = 0;
  std::uint32_t differing = 0;  // the bits in which any two differ
};

Spread spread_of(std::span<const std::uint32_t> numbers) {
  return segment::with_best_instructions([numbers, first = numbers.front()] {
    Spread spread{first, first};
    const std::size_t half = numbers.size() / 2;
    // Two at a turn, so that the next turn has less to wait for.
    const auto take = [&](std::uint32_t a, std::uint32_t b) {
      const std::uint32_t least = a < b ? a : b, most = a > b ? a : b;
      spread.least = least < spread.least ? least : spread.least;
      spread.most = most > spread.most ? most : spread.most;
      spread.differing |= (a ^ first) | (b ^ first);
    };
    for (std::size_t i = 0; i < half; ++i) take(numbers[i], numbers[half + i]);
    take(first, numbers.back());
    return spread;
  });
}

}  // namespace

void PackedRows::pack(std::span<const std::uint32_t> numbers, Arena& arena, auto row_at) {
  const std::size_t rows = rows_for(numbers.size());
  const Row last = row_at(rows - 1);
  std::array<std::uint32_t, kLanes> last_numbers;
  last_numbers.fill(last.base);
  std::ranges::copy(numbers.subspan((rows - 1) * kLanes), last_numbers.begin());
  // With a spare word in each lane, every row can be stored without a branch.
  const std::span<std::uint32_t> words = arena.take<std::uint32_t>(((last.bit + last.width) / 32 + 1) * kLanes);
  words_ = words.data();
  segment::with_best_instructions([&, row_at, rows, shift = shift_, first = numbers.data(), out = words.data()] {
    std::array<std::uint32_t, kLanes> pending{};
    for (std::size_t number = 0; number < rows; ++number) {
      const Row row = row_at(number);
      const std::uint32_t used = row.bit % 32, keep = used + row.width < 32 ? UINT32_MAX : 0;
      const std::uint32_t* const from = number + 1 < rows ? first + number * kLanes : last_numbers.data();
      std::uint32_t* const into = out + row.bit / 32 * kLanes;
      HOLDUP_INDEPENDENT_TURNS
      for (std::size_t lane = 0; lane < kLanes; ++lane) {
        const std::uint32_t excess = (from[lane] - row.base) >> shift;
        const std::uint32_t word = into[lane] = pending[lane] | excess << used;
        pending[lane] = (word & keep) | excess >> 1U >> (31 - used);
      }
    }
    std::ranges::copy(pending, words.end() - kLanes);
  });
}

std::span<const std::uint32_t> PackedRows::unpack(Room<>& room, auto row_at) const {
  const std::size_t rows = rows_for(size_);
  const std::span<std::uint32_t> into = room.take(size_);
  segment::with_best_instructions([row_at, rows, shift = shift_, words = words_, out = into.data()] {
    for (std::size_t number = 0; number < rows; ++number) {
      const Row row = row_at(number);
      std::uint32_t* const numbers = out + number * kLanes;
      if (row.width == 0) {
        std::fill_n(numbers, kLanes, row.base);
        continue;
      }
      const std::uint32_t* const low = words + row.bit / 32 * kLanes;
      const std::uint32_t* const high = words + (row.bit + row.width - 1) / 32 * kLanes;
      const std::uint32_t skipped = row.bit % 32, mask = UINT32_MAX >> (32 - row.width);
      HOLDUP_INDEPENDENT_TURNS
      for (std::size_t lane = 0; lane < kLanes; ++lane) {
        numbers[lane] = row.base + (((low[lane] >> skipped | high[lane] << 1U << (31 - skipped)) & mask) << shift);
      }
    }
  });
  return into;
}

Packed::Packed(std::span<const std::uint32_t> numbers, Arena& arena) {
  if (numbers.empty()) return;
  size_ = numbers.size();
  const auto [least, most, differing] = spread_of(numbers);
  least_ = least;
  if (differing == 0) return;
  shift_ = std::countr_zero(differing);
  width_ = std::bit_width((most - least) >> shift_);
  pack(numbers, arena, [self = *this](std::size_t number) { return self.row(number); });
}

std::span<const std::uint32_t> Packed::unpack(Room<>& room) const {
  return PackedRows::unpack(room, [self = *this](std::size_t number) { return self.row(number); });
}

PackedWide::PackedWide(std::span<const std::uint64_t> numbers, Arena& arena) {
  thread_local Room<> room;
  const std::span halves = room.take(numbers.size());
  const std::uint64_t any = segment::with_best_instructions([=] {
    std::uint64_t bits = 0;
    for (std::size_t i = 0; i < numbers.size(); ++i) {
      halves[i] = low_half(numbers[i]);
      bits |= numbers[i];
    }
    return bits;
  });
  low = {halves, arena};
  if (high_half(any) == 0) {
    high = Packed(numbers.size());
    return;
  }
  segment::with_best_instructions([=] { std::ranges::transform(numbers, halves.begin(), high_half); });
  high = {halves, arena};
}

Rising::Rising(std::span<const std::uint32_t> numbers, unsigned shift, Arena& arena) {
  if (numbers.empty()) return;
  size_ = numbers.size();
  shift_ = shift;
  const std::span<Head> heads = arena.take<Head>(rows_for(size_) + 1);
  std::uint32_t bit = 0;
  for (std::size_t number = 0; number + 1 < heads.size(); ++number) {
    const std::uint32_t first = numbers[number * kLanes];
    heads[number] = {first, bit};
    bit += std::bit_width((numbers[std::min(numbers.size(), (number + 1) * kLanes) - 1] - first) >> shift_);
  }
  heads.back() = {0, bit};
  heads_ = heads.data();
  pack(numbers, arena, [self = *this](std::size_t number) { return self.row(number); });
}

std::span<const std::uint32_t> Rising::unpack(Room<>& room) const {
  return PackedRows::unpack(room, [self = *this](std::size_t number) { return self.row(number); });
}

std::size_t Rising::count_below(std::uint32_t number) const {
  const std::size_t rows =
      count_leading(heads_, rows_for(size_), [&](const Head& head) { return head.first < number; });
  if (rows == 0) return 0;
  const Row last = row(rows - 1);
  const std::size_t before = (rows - 1) * kLanes;
  std::size_t lane = 0;  // the last that is known to be below
  for (std::size_t step = kLanes / 2; step > 0; step /= 2) {
    lane += before + lane + step < size_ && read(last, lane + step) < number ? step : 0;
  }
  return before + lane + 1;
}

}  // namespace holdup::analysis
