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
  for (const wire::Put& word : cluster.words) EXPECT_THAT(word.ended.workers, testing::IsEmpty());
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

TEST_F(Ending, OfLivesThatAreGivenUpIsToldForEachOfTheirWindows) {
  cluster.answer = [](auto&&...) { return PutStatus::sealed; };
  const auto lived = [](SliceId slice, Incarnation life) {
    return segment::encode({.header = {slice, {0, life}}, .events = {{0, segment::Kind::end, 0, 0, 0}}});
  };
  courier->submit({lived(ended_in - 2, 3), lived(ended_in - 1, 4), lived(ended_in, 5)});
  world.run_for(kSecond);
  std::set<SliceId> told;
  for (const wire::Put& word : cluster.words) {
    for (const wire::Late& late : word.late) told.insert({late.slice - late.earlier, late.slice});
  }
  EXPECT_THAT(told, testing::ElementsAre(ended_in - 2, ended_in - 1, ended_in));
}

TEST_F(Ending, ThatWasLostIsToldAgainToTheNextGeneration) {
  seal_its_slice();
  end();
  world.run_for(kSliceLength);
  cluster.stream = 2;
  courier->submit({segment::encode({.header = {ended_in + 1, {1, 5}}})});
  world.run_for(kSecond);
  EXPECT_TRUE(
      std::ranges::any_of(cluster.words, [](const wire::Put& word) { return word.stream == 2 && !word.late.empty(); }));
}

struct LostEnding : Ending {
  // The peers hear of the loss and seal the next windows. New spans name other boots after that time.
  bool is_told_again_after(Nanos time) {
    seal_its_slice();
    end();
    keep_up(5);
    cluster.open_from = first_slice(window_at(world.now()) + 3);
    keep_up(static_cast<int>(time / kSliceLength));
    cluster.words.clear();
    ++cluster.boot;
    keep_up(20);
    return std::ranges::any_of(cluster.words, [](const wire::Put& word) { return !word.late.empty(); });
  }
};

TEST_F(LostEnding, IsToldAgainIfItsHoldersRestartedBeforeTheSeal) { EXPECT_TRUE(is_told_again_after(2 * kSecond)); }
TEST_F(LostEnding, IsNotToldAgainAfterALaterRestart) { EXPECT_FALSE(is_told_again_after(8 * kSecond)); }

TEST_F(Ending, OfASecondLaunchIsToldOnlyOnceItsHoldersHaveRestarted) {
  const auto tells = [](const wire::Put& word) { return !word.late.empty(); };
  cluster.answer = [](auto&&...) { return PutStatus::invalid; };
  cluster.reason = wire::kLaunchedTwice;
  end();
  keep_up(100);
  EXPECT_TRUE(std::ranges::none_of(cluster.words, tells));
  ++cluster.boot;
  keep_up(20);
  EXPECT_TRUE(std::ranges::any_of(cluster.words, tells));
}

TEST_F(Ending, OfASecondLaunchDoesNotCountTheRestThatFollowsAsRefused) {
  cluster.answer = [](auto&&...) { return PutStatus::invalid; };
  cluster.reason = wire::kLaunchedTwice;
  end();
  keep_up(30);
  for (const SliceId slice : {ended_in + 29, ended_in + 30}) {
    courier->submit({segment::encode({.header = {slice, {0, 6}}, .events = {{.kind = segment::Kind::wait}}})});
    keep_up(1);
    EXPECT_EQ(cluster.shut_out_since, ended_in + 29);
  }
}

TEST_F(Ending, AndARestDoNotMakeTheNextGenerationReachBack) {
  end();
  keep_up(50);
  cluster.stream = 2;
  const SliceId back_in = slice_at(world.now());
  courier->introduce({0, 6}, {}, back_in, ended_in + 1);
  world.run_for(kSecond);
  EXPECT_EQ(cluster.joins.back().first_window, window_of(back_in));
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

TEST_F(CourierTest, TellsOfWhatItDroppedWholeThoughItsLivesAreKnown) {
  start_source({"a", "b", "c"}, 64 * kKiB);
  run(5);
  cluster.answer = [](auto&&...) { return PutStatus::retry; };
  run(300);
  EXPECT_TRUE(std::ranges::any_of(cluster.words, [](const wire::Put& word) { return !word.late.empty(); }));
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
