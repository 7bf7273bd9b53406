#include "base/bulk_memory.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <random>

#include "base/units.hpp"

namespace holdup {
namespace {

std::size_t resident_bytes() {
  std::size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return pages * sysconf(_SC_PAGESIZE);
}

TEST(BulkMemory, NeverOverlapsAndSurvivesTrims) {
  struct Filled {
    std::shared_ptr<char> bytes;
    std::size_t size = 0;
    char value = 0;
  };
  std::mt19937 random(1);
  std::vector<Filled> live(200);
  for (int step = 0; step < 1500; ++step) {
    Filled& slot = live[random() % live.size()];
    ASSERT_EQ(std::string_view(slot.bytes.get(), slot.size).find_first_not_of(slot.value), std::string_view::npos);
    const std::size_t size = random() % (step % 100 == 0 ? 5 * kMiB : 60 * kKiB), alignment = step % 3 == 0 ? 4096 : 1;
    slot = {allocate_bulk(size, alignment), size, static_cast<char>(1 + step % 100)};
    ASSERT_EQ(reinterpret_cast<std::size_t>(slot.bytes.get()) % alignment, 0);
    std::memset(slot.bytes.get(), slot.value, size);
    if (step % 250 == 0) trim_bulk(step % 500 == 0 ? Trim::all : Trim::unneeded);
  }
}

TEST(BulkMemory, FillsTheGapsBetweenBuffersThatAreKept) {
  constexpr std::size_t kBytes = 30 * kKiB;
  std::vector<std::shared_ptr<char>> kept;
  for (int burst = 0; burst < 100; ++burst) {
    std::vector<std::shared_ptr<char>> passing;
    for (int i = 0; i < 40; ++i) (i % 4 == 0 ? kept : passing).push_back(allocate_bulk(kBytes));
  }
  const auto [lowest, highest] = std::ranges::minmax(kept);
  EXPECT_LT(highest.get() - lowest.get(), 3 * kept.size() * kBytes / 2);
}

TEST(BulkMemory, KeepsPagesForReuseUntilTheyStayUnused) {
  const auto fill = [] {
    std::vector<std::shared_ptr<char>> buffers(160);
    for (auto& buffer : buffers) std::memset((buffer = allocate_bulk(kMiB)).get(), 1, kMiB);
  };
  fill();
  const std::size_t resident = resident_bytes();
  fill();
  EXPECT_LT(resident_bytes(), resident + 50 * kMiB);
  trim_bulk(Trim::unneeded);
  EXPECT_GT(resident_bytes(), resident - 50 * kMiB);
  trim_bulk(Trim::unneeded);
  EXPECT_LT(resident_bytes(), resident - 100 * kMiB);
}

}  // namespace
}  // namespace holdup
