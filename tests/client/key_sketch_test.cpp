#include "client/recording/key_sketch.hpp"

#include <gmock/gmock.h>

#include <random>
#include <thread>

namespace holdup::client {
namespace {

std::vector<segment::KeyCounts> counts_of(KeySketch& sketch) {
  return sketch.take(0, [](segment::OpId op) { return op == 1 ? "join" : "other"; });
}

// Two keys have 30% and 10% of the records, and the rest are all distinct.
segment::KeyCounts count_skewed_keys(bool plain, const std::string& prefix) {
  KeySketch sketch(plain);
  std::mt19937 random(1);
  for (int record = 0; record < 10'000; ++record) {
    const auto draw = random() % 10;
    sketch.count(1, prefix + (draw < 3 ? "hot" : draw < 4 ? "warm" : std::to_string(record)), 1);
  }
  return counts_of(sketch).at(0);
}

TEST(KeySketch, FindsTheHeavyKeysAmongManyLightOnes) {
  const segment::KeyCounts counts = count_skewed_keys(true, "");
  EXPECT_EQ(counts.op, "join");
  EXPECT_EQ(counts.records, 10'000);
  ASSERT_THAT(counts.heavy, testing::ElementsAre(testing::Key("hot"), testing::Key("warm")));
  EXPECT_NEAR(counts.heavy[0].second, 3000, 100);
  EXPECT_NEAR(counts.heavy[1].second, 1000, 100);
}

TEST(KeySketch, ByDefaultGivesTheSameWhateverTheKeysAre) {
  const segment::KeyCounts counts = count_skewed_keys(false, "alice-");
  EXPECT_THAT(counts.heavy, testing::ElementsAre(testing::Key(""), testing::Key("")));
  EXPECT_EQ(counts, count_skewed_keys(false, "a far longer name "));
}

TEST(KeySketch, KeepsOperatorsApartAndShowsAnyBytes) {
  KeySketch sketch(true);
  const std::string lengthy(500, 'x');
  sketch.count(1, std::string("\0\xFF", 2), 40);
  sketch.count(1, "", 30);
  sketch.count(1, lengthy + "a", 20);
  sketch.count(1, lengthy + "b", 10);
  for (segment::OpId op = 2; op < 9; ++op) sketch.count(op, "k", UINT64_MAX);
  const std::vector<segment::KeyCounts> all = counts_of(sketch);
  ASSERT_EQ(all.size(), segment::kMaxKeyedOps);
  const auto cut = testing::Key(testing::HasSubstr("xxx... #"));
  EXPECT_THAT(all[0].heavy, testing::ElementsAre(testing::Key("0x00ff"), testing::Key("\"\""), cut, cut));
  EXPECT_EQ(all[1].records, segment::kMaxKeyCount);
  EXPECT_TRUE(counts_of(sketch).empty());
}

TEST(KeySketch, IsWholeWheneverAnotherThreadTakesIt) {
  KeySketch sketch(true);
  const std::jthread counter([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::yield()) sketch.count(1, "only", 4);
  });
  for (int taken = 0; taken < 20; std::this_thread::yield()) {
    for (const segment::KeyCounts& counts : counts_of(sketch)) {
      EXPECT_THAT(counts.heavy, testing::ElementsAre(testing::Pair("only", counts.records)));
      ++taken;
    }
  }
}

}  // namespace
}  // namespace holdup::client
