#include "analysis/slice/packed.hpp"

#include <gtest/gtest.h>

#include <random>

#include "analysis/slice/sends.hpp"
#include "segment/vectors.hpp"

namespace holdup::analysis {
namespace {

using Numbers = std::vector<std::uint32_t>;

// Of every width, on grains of several sizes, and of lengths on both sides of a row's.
std::vector<Numbers> samples() {
  std::mt19937_64 random(1);
  std::vector<Numbers> all;
  for (unsigned width = 0; width <= 32; ++width) {
    for (const std::size_t count : {0, 1, 31, 32, 33, 1024, 1100}) {
      const unsigned shift = random() % (33 - width);
      const std::uint64_t base = random() % ((std::uint64_t{1} << 32U) - (((std::uint64_t{1} << width) - 1) << shift));
      std::generate_n(std::back_inserter(all.emplace_back()), count,
                      [&] { return base + (random() % (std::uint64_t{1} << width) << shift); });
    }
  }
  return all;
}

unsigned shared_shift(const Numbers& numbers) {
  std::uint32_t differing = 0;
  for (const std::uint32_t number : numbers) differing |= number - numbers.front();
  return std::countr_zero(differing) % 32;
}

template <class Column>
void expect_holds(const Column& column, const Numbers& numbers) {
  Numbers read;
  for (std::size_t i = 0; i < column.size(); ++i) read.push_back(column[i]);
  EXPECT_EQ(read, numbers);
  Room<> room;
  EXPECT_TRUE(std::ranges::equal(column.unpack(room), numbers));
}

TEST(Packed, GivesBackItsNumbers) {
  for (const segment::Vectors vectors : segment::kEveryVectors) {
    segment::allow_vectors(vectors);
    Arena arena;
    for (Numbers& numbers : samples()) {
      expect_holds(Packed(numbers, arena), numbers);
      std::ranges::sort(numbers);
      expect_holds(Rising(numbers, shared_shift(numbers), arena), numbers);
    }
  }
}

TEST(Packed, CountsRisingNumbersBelowAnyOther) {
  Arena arena;
  for (Numbers& numbers : samples()) {
    std::ranges::sort(numbers);
    const Rising rising(numbers, shared_shift(numbers), arena);
    EXPECT_EQ(rising.count_below(0), 0);
    for (const std::uint32_t number : numbers) {
      for (const std::uint32_t near : {number, number + 1}) {
        ASSERT_EQ(rising.count_below(near), std::ranges::lower_bound(numbers, near) - numbers.begin());
      }
    }
  }
}

TEST(SendFinder, FindsTheFirstOfAnIdentityBeforeAndAfterItMakesAnIndex) {
  for (const std::uint64_t seqs : {2, 200}) {
    std::mt19937_64 random(seqs);
    const auto draw = [&] {
      return SendId{static_cast<WorkerId>(random() % 100), static_cast<std::uint32_t>(random() % 2),
                    UINT32_MAX + random() % seqs};
    };
    std::vector<SendId> ids(200 * seqs);
    std::ranges::generate(ids, draw);
    Numbers to, chs, times(ids.size());
    std::vector<std::uint64_t> values;
    for (const SendId& id : ids) {
      to.push_back(id.to);
      chs.push_back(id.ch);
      values.push_back(id.seq);
    }
    Arena arena;
    const Sends sends{{to, arena}, {chs, arena}, {values, arena}, {times, 0, arena}, {times, 0, arena}};
    SendFinder finder(sends);
    for (int turn = 0; turn < 300; ++turn) {
      const SendId wanted = draw();
      const auto first = std::ranges::find_if(
          ids, [&](const SendId& id) { return id.to == wanted.to && id.ch == wanted.ch && id.seq == wanted.seq; });
      const std::uint32_t expected = first == ids.end() ? kNoSend : first - ids.begin();
      ASSERT_EQ(finder.find(wanted), expected);
      ASSERT_EQ(SendFinder(sends).find(wanted), expected);
    }
  }
}

}  // namespace
}  // namespace holdup::analysis
