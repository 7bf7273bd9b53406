// What a courier tells the cluster of workers that have ended, and of events that it has lost.
#include "client/courier_scene.hpp"

namespace holdup::client::test {
namespace {

using wire::PutStatus;

// A worker that ends in the present slice.
struct Ending : CourierTest {
  static constexpr segment::Key kKey{0, 5};

  Ending() {
    start_source();
    courier->introduce(kKey, {"w"}, ended_in);
    world.run_for(kSliceLength);
  }
  void end() {
    courier->submit({segment::encode({.header = {ended_in, kKey}, .events = {{0, segment::Kind::end, 0, 0, 0}}})});
  }
  void keep_up(int slices) {
    for (; slices > 0; --slices) {
      world.run_for(kSliceLength);
      courier->cut_through(slice_at(world.now()));
    }
  }
  void seal_its_slice() {
    cluster.answer = [this](const auto&, const segment::Header& header) {
      return header.slice <= ended_in ? PutStatus::sealed : PutStatus::stored;
    };
  }
  auto stored_ends() const {
    return std::ranges::count_if(cluster.durable(0), [](const auto& segment) { return segment.header.final; });
  }

  const SliceId ended_in = slice_at(world.now());
};

TEST_F(Ending, IsRepeatedUntilItIsAcknowledged) {
  cluster.answer = [](auto&&...) { return PutStatus::sealed; };
  end();
  keep_up(10);
  EXPECT_FALSE(courier->idle());
  seal_its_slice();
  keep_up(30);
  EXPECT_TRUE(courier->idle());
  EXPECT_EQ(stored_ends(), 1);
  EXPECT_EQ(cluster.rewritten, 0);
}

TEST_F(Ending, IsNotRepeatedOnceTheWorkerIsBack) {
  seal_its_slice();
  end();
  courier->introduce({0, 6}, {}, ended_in + 1, ended_in + 1);
  keep_up(30);
  EXPECT_EQ(stored_ends(), 0);
  EXPECT_THAT(cluster.words, testing::IsEmpty());
}

TEST_F(Ending, AloneNeverBeginsAGeneration) {
  seal_its_slice();
  end();
  world.run_for(kSliceLength);
  cluster.stream = 2;
  keep_up(30);
  EXPECT_EQ(cluster.joins.size(), 1);
  EXPECT_TRUE(courier->idle());
}

TEST_F(Ending, IsVouchedForInEachLaterWindow) {
  end();
  keep_up(35);
  std::set<WindowId> windows;
  for (const wire::Put& word : cluster.words) {
    EXPECT_EQ(word.ended.workers, std::vector<WorkerId>{0});
    if (word.ended.before > ended_in) windows.insert(window_of(word.ended.before));
  }
  EXPECT_GE(windows.size(), 3);
  EXPECT_LE(cluster.words.size(), 3 * 5);
}

TEST_F(Ending, OfALaterLifeThatIsRefusedAtALimitIsToldAsLost) {
  end();
  keep_up(1);
  cluster.answer = [](auto&&...) { return PutStatus::invalid; };
  courier->introduce({0, 6}, {}, ended_in + 1, ended_in + 1);
  courier->submit({segment::encode({.header = {ended_in + 1, {0, 6}}, .events = {{0, segment::Kind::end, 0, 0, 0}}})});
  keep_up(5);
  const auto tells = [&](const wire::Put& word) { return !word.late.empty() && word.late[0].slice == ended_in + 1; };
  EXPECT_TRUE(std::ranges::any_of(cluster.words, tells));
  EXPECT_TRUE(courier->idle());
}

TEST_F(CourierTest, TellsOfWhatItGaveUpUnsent) {
  const SliceId first = slice_at(world.now());
  cluster.open_from = first + 100;
  start_source();
  run(5);
  settle();
  ASSERT_FALSE(cluster.words.empty());
  ASSERT_EQ(cluster.words.back().late.size(), kWorkers);
  EXPECT_EQ(cluster.words.back().late.front().slice, first + 4);
}

TEST_F(CourierTest, TellsOfWhatRestartedHoldersCouldNotTake) {
  cluster.answer = [](auto&&...) { return PutStatus::absent; };
  start_source();
  run(5);
  world.run_for(kSecond);
  ASSERT_FALSE(cluster.words.empty());
  EXPECT_EQ(cluster.words.back().late.size(), kWorkers);
}

}  // namespace
}  // namespace holdup::client::test
