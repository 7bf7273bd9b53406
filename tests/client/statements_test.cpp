// What a courier states about its lives and segments, and when.
#include "client/courier_scene.hpp"
#include "segment/incarnation.hpp"

namespace holdup::client::test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;
using wire::LifeState;
using wire::PutStatus;
using wire::Statement;

constexpr auto kHello = Statement::Kind::hello, kWatermark = Statement::Kind::watermark;
constexpr auto kGoodbye = Statement::Kind::goodbye;

// A process whose lives have an event in every slice. It starts as a window does.
struct Stating : CourierTest {
  static constexpr Incarnation kProcess = 7 * segment::kLivesInAProcess;

  Stating() { start_source(); }

  segment::Key open(WorkerId worker, Incarnation process = kProcess) {
    const segment::Key key{worker, segment::later_life(process, lives++)};
    courier->open(key, now());
    running.insert(key);
    return key;
  }
  void end(segment::Key key) {
    running.erase(key);
    courier->submit({segment::encode({.header = {slice_at(now()), key}, .events = {{7, segment::Kind::end}}})});
  }
  void keep_up(int slices) {
    for (; slices > 0; --slices) {
      const SliceId slice = slice_at(now());
      world.run_for(kSliceLength);
      for (const segment::Key key : running) {
        courier->submit({segment::encode({.header = {slice, key}, .events = {{0, segment::Kind::output}}})});
      }
      courier->cut_through(slice + 1);
    }
  }
  // The peers refuse whatever is older than now.
  void seal() { cluster.open_from = first_slice(window_at(world.now())); }
  void restart_peers() {
    for (const wire::Address& address : cluster.peers) start_peer(address);
  }
  std::vector<WindowId> watermarked() const {
    std::vector<WindowId> windows;
    for (const Statement& watermark : cluster.statements(kWatermark)) windows.push_back(watermark.window - first);
    std::ranges::sort(windows);
    return windows;
  }
  Nanos now() const { return world.now() + clock_error; }

  const WindowId first = window_at(world.now());
  std::set<segment::Key> running;
  std::uint64_t lives = 0;
  Nanos clock_error = 0;
};

TEST_F(Stating, OneHelloNamesTheWorkersAndPrecedesTheSegments) {
  cluster.hello_status = wire::HelloStatus::retry;
  for (const WorkerId worker : {0, 1}) open(worker);
  keep_up(25);
  EXPECT_THAT(cluster.offered, IsEmpty());
  cluster.hello_status = wire::HelloStatus::filed;
  keep_up(10);
  ASSERT_THAT(cluster.statements(kHello), SizeIs(1));
  const Statement hello = cluster.stated.front();
  EXPECT_EQ(std::tuple(hello.launch, hello.window, hello.unacknowledged_from, hello.process),
            std::tuple(wire::Launch{"run", kWorkers}, first, first, kProcess));
  EXPECT_THAT(hello.lives, SizeIs(2));
  EXPECT_GE(hello.deadline, first + 2 + wire::kHelloWindows);
  EXPECT_THAT(watermarked(), ElementsAre(0, 1, 2));
}

TEST_F(Stating, EveryWindowHasAWatermarkEvenWhileAllWorkersRest) {
  const segment::Key life = open(0);
  keep_up(13);
  end(life);
  keep_up(28);
  ASSERT_THAT(watermarked(), ElementsAre(0, 1, 2, 3));
  const std::vector<Statement> marks = cluster.statements(kWatermark);
  const Nanos began = window_start(first);
  EXPECT_THAT(marks[0].lives, ElementsAre(wire::Life{0, LifeState::running, began, began + kSecond, 0, 1}));
  EXPECT_THAT(marks[0].segments, ElementsAre(wire::Recorded{0, life.incarnation, wire::Recorded::kEverySlice}));
  EXPECT_THAT(marks[1].segments, ElementsAre(wire::Recorded{0, life.incarnation, 0b1111}));
  EXPECT_THAT(marks[3].segments, IsEmpty());
  EXPECT_THAT(marks[3].lives, ElementsAre(wire::Life{0, LifeState::ended, began, began + 13 * kSliceLength + 7, 0, 1}));
}

TEST_F(Stating, AWatermarkWaitsForItsSegmentsAndStatesTheLivesOfItsOwnWindow) {
  const segment::Key life = open(0);
  keep_up(5);
  cluster.answer = [](const auto&, const segment::Header& header) {
    return segment::is_envelope(header.key) ? PutStatus::stored : PutStatus::retry;
  };
  keep_up(10);
  end(life);
  keep_up(10);
  open(0);
  keep_up(10);
  EXPECT_THAT(watermarked(), IsEmpty());
  cluster.answer = [](auto&&...) { return PutStatus::stored; };
  keep_up(5);
  std::map<WindowId, LifeState> states;
  for (const Statement& mark : cluster.statements(kWatermark)) {
    states[mark.window - first] = mark.lives.at(0).state;
    EXPECT_EQ(mark.unacknowledged_from, mark.window);
  }
  using testing::Pair;
  EXPECT_THAT(states, ElementsAre(Pair(0, LifeState::running), Pair(1, LifeState::ended), Pair(2, LifeState::running)));
}

TEST_F(Stating, AnEndThatIsSubmittedAfterTheNextOpeningIsOnlyThatOfItsOwnLife) {
  const segment::Key earlier = open(0);
  open(0);
  end(earlier);
  keep_up(11);
  EXPECT_EQ(cluster.latest_state(0), LifeState::running);
}

TEST_F(Stating, ASegmentThatIsRefusedOrDroppedIsStillNamed) {
  cluster.answer = [](const auto&, const segment::Header& header) {
    return header.key.worker == 1 ? PutStatus::invalid : PutStatus::stored;
  };
  for (const WorkerId worker : {0, 1}) open(worker);
  keep_up(11);
  EXPECT_THAT(cluster.named(), SizeIs(2 * kSlicesPerWindow));
  EXPECT_THAT(cluster.durable(1), IsEmpty());
  EXPECT_THAT(refusals, testing::Contains(cluster.reason));
}

TEST_F(Stating, AnEndThatWasRefusedIsInEveryLaterStatement) {
  const segment::Key life = open(0);
  keep_up(5);
  peers.clear();
  end(life);
  keep_up(30);
  seal();
  restart_peers();
  keep_up(20);
  EXPECT_EQ(cluster.latest_state(0), LifeState::ended);
  EXPECT_TRUE(std::ranges::none_of(cluster.durable(0), [](const auto& each) { return each.header.final; }));
}

TEST_F(Stating, AHelloFollowsALostWatermarkAndTellsFromWhenEventsAreMissing) {
  open(0);
  keep_up(15);
  peers.clear();
  const segment::Key unheard = open(1);
  keep_up(2);
  end(unheard);
  keep_up(50);
  seal();
  restart_peers();
  keep_up(30);
  const std::vector<Statement> hellos = cluster.statements(kHello);
  ASSERT_THAT(hellos, SizeIs(2));
  EXPECT_EQ(hellos[1].unacknowledged_from, first + 1);
  EXPECT_THAT(hellos[1].lives, SizeIs(2));
  EXPECT_EQ(cluster.stated.back().unacknowledged_from, cluster.stated.back().window) << "it has been told";
}

TEST_F(Stating, ALossIsToldUntilAStatementOfItIsAcknowledged) {
  open(0);
  keep_up(5);
  cluster.hello_status = wire::HelloStatus::retry;
  cluster.answer = [this](const auto&, const segment::Header& header) {
    return window_of(header.slice) < first + 2 ? PutStatus::absent : PutStatus::stored;
  };
  keep_up(36);
  const std::vector<Statement> marks = cluster.statements(kWatermark);
  ASSERT_THAT(watermarked(), ElementsAre(2, 3));
  EXPECT_EQ(marks[0].unacknowledged_from, first);
  EXPECT_EQ(marks[1].unacknowledged_from, first + 3);
}

TEST_F(Stating, WhatALifeTookWithItAsItFailedIsALossToo) {
  peers.clear();
  const segment::Key life = open(0);
  courier->fail(life, now());
  running.erase(life);
  keep_up(50);
  restart_peers();
  keep_up(10);
  EXPECT_THAT(cluster.statements(kHello), ElementsAre(Field(&Statement::unacknowledged_from, first)));
}

TEST_F(Stating, ARestingSourceKeepsToItsBudgetInALongOutageAndThenSaysHello) {
  start_source({"a"}, 16 * kKiB);
  end(open(0));
  keep_up(5);
  peers.clear();
  keep_up(3000);
  EXPECT_LE(courier->buffered_bytes(), 16 * kKiB);
  restart_peers();
  keep_up(20);
  EXPECT_GE(cluster.statements(kHello).size(), 2);
  EXPECT_EQ(cluster.stated.back().window, window_at(now()) - 1);
}

TEST_F(Stating, ASealedSegmentThatAPausedPeerHasNotAnsweredHoldsNoLaterWatermarkUp) {
  open(0);
  keep_up(5);
  peers.at("b").loop.pause();
  cluster.answer = [this](const wire::Address& peer, const segment::Header& header) {
    return peer == "c" && window_of(header.slice) == first ? PutStatus::sealed : PutStatus::stored;
  };
  keep_up(6);
  seal();
  keep_up(15);
  EXPECT_THAT(watermarked(), ElementsAre(1));
}

TEST_F(Stating, TheGoodbyeDoesNotWaitForItsWindowToCloseAndFailsWhatStillRuns) {
  const segment::Key ending = open(0);
  open(1);
  keep_up(13);
  end(ending);
  courier->close(now());
  EXPECT_FALSE(courier->idle());
  world.run_for(50 * kMillisecond);
  EXPECT_TRUE(courier->idle());
  ASSERT_THAT(cluster.statements(kGoodbye), ElementsAre(Field(&Statement::window, first + 1)));
  EXPECT_EQ(cluster.latest_state(0), LifeState::ended);
  EXPECT_EQ(cluster.latest_state(1), LifeState::failed);
  EXPECT_GE(cluster.stated.back().deadline, cluster.stated.front().deadline);
}

TEST_F(Stating, AGoodbyeWhoseWindowIsSealedIsStillFiled) {
  const segment::Key life = open(0);
  keep_up(5);
  peers.clear();
  end(life);
  courier->close(now());
  world.run_for(10 * kSecond);
  seal();
  restart_peers();
  world.run_for(kSecond);
  EXPECT_TRUE(courier->idle());
  EXPECT_THAT(cluster.statements(kGoodbye), ElementsAre(Field(&Statement::unacknowledged_from, first)));
  EXPECT_EQ(cluster.latest_state(0), LifeState::ended);
}

TEST_F(Stating, AGoodbyeGoesAroundAPausedPeer) {
  for (const char* paused : {"a", "b", "c"}) {
    start_source();
    end(open(0));
    keep_up(5);
    peers.at(paused).loop.pause();
    courier->close(now());
    world.run_for(400 * kMillisecond);
    EXPECT_TRUE(courier->idle()) << paused;
    peers.at(paused).loop.resume();
  }
}

TEST_F(Stating, AnEndIsTakenBackUnderTheTimesOfItsLife) {
  const segment::Key life = open(0);
  keep_up(5);
  end(life);
  wire::Life ended = courier->life(life).value();
  keep_up(20);
  courier->fail(life, now());
  keep_up(10);
  ended.state = LifeState::failed;
  EXPECT_THAT(cluster.stated.back().lives, ElementsAre(ended));
}

TEST_F(Stating, AnEndIsNotTakenBackOnceItsWorkerHasRunAgain) {
  const segment::Key life = open(0);
  keep_up(5);
  end(life);
  const wire::Life ended = courier->life(life).value();
  keep_up(1);
  end(open(0));
  courier->fail(ended, now());
  keep_up(10);
  EXPECT_THAT(cluster.stated.back().lives, ElementsAre(Field(&wire::Life::state, LifeState::ended)));
}

TEST_F(Stating, AnotherCourierTakesAnEndBackWithOneGoodbye) {
  wire::Life life{2, LifeState::ended, now() - 3 * kSecond, now() - kSecond};
  courier->fail(life, now());
  courier->close(now());
  world.run_for(kSecond);
  life.state = LifeState::failed;
  ASSERT_THAT(cluster.stated, ElementsAre(Field(&Statement::kind, kGoodbye)));
  EXPECT_THAT(cluster.stated[0].lives, ElementsAre(life));
}

TEST_F(Stating, AnOlderSourceDepartsOnlyOnceItsSuccessorIsRegistered) {
  end(open(0));
  keep_up(12);
  const wire::SourceId older = courier->source_id();
  cluster.hello_status = wire::HelloStatus::retry;
  open(1, 2 * kProcess);
  keep_up(30);
  EXPECT_THAT(watermarked(), ElementsAre(0));
  EXPECT_THAT(cluster.hellos, Each(Field(&Statement::kind, kHello)));
  EXPECT_THAT(cluster.durable(1), IsEmpty());
  cluster.hello_status = wire::HelloStatus::filed;
  keep_up(10);
  EXPECT_THAT(cluster.statements(kGoodbye), ElementsAre(Field(&Statement::source, older)));
  EXPECT_THAT(cluster.stated, Each(Field(&Statement::began, cluster.stated[0].began)));
}

TEST_F(Stating, ALaunchThatIsSetAsideIsToldOnceAndUntilItIsNot) {
  open(0);
  cluster.notice = "another launch";
  keep_up(20);
  EXPECT_THAT(refusals, ElementsAre(cluster.notice));
  EXPECT_EQ(courier->problem(), cluster.notice);
  cluster.notice.clear();
  keep_up(2);
  EXPECT_EQ(courier->problem(), "");
}

TEST_F(Stating, AJumpOfTheClockBeforeTheHelloMovesEverything) {
  peers.clear();
  clock_error = -25 * kSliceLength;
  const segment::Key life = open(0);
  keep_up(12);
  end(life);
  keep_up(10);
  EXPECT_TRUE(courier->restamp(25, {}));
  clock_error = 0;
  restart_peers();
  keep_up(10);
  EXPECT_THAT(watermarked(), ElementsAre(0, 1, 2));
  EXPECT_EQ(cluster.named(), cluster.stored());
  EXPECT_EQ(cluster.stated.back().lives.at(0).began, window_start(first));
}

// As when its virtual machine was paused. The life that it could not deliver truly ran five windows later.
TEST_F(Stating, NoWatermarkVouchesForTheTrueTimeOfWhatAJumpHasDropped) {
  end(open(0));
  keep_up(12);
  peers.clear();
  world.run_for(5 * kSecond);
  clock_error = -5 * kSecond;
  const segment::Key dropped = open(0);
  const SliceId truly = slice_at(world.now());
  end(dropped);
  keep_up(1);
  EXPECT_FALSE(courier->restamp(50, {}));
  clock_error = 0;
  restart_peers();
  keep_up(20);
  EXPECT_THAT(watermarked(), ElementsAre(0, 6, 7));
  EXPECT_TRUE(cluster.named().contains({truly, dropped}));
  EXPECT_LE(cluster.statements(kHello).back().unacknowledged_from, window_of(truly));
}

TEST_F(Stating, AJumpMovesEveryVouchForwardAndNoneThatPeersKnowBack) {
  const auto stated_times = [this] {
    Statement statement;
    courier->vouches().state(statement);
    return std::pair(statement.vouches.at(0).began, statement.vouches.at(1).began);
  };
  open(0);
  const Nanos known = now();
  courier->vouches().vouch(10, 10, known);
  keep_up(25);
  const Nanos ahead = now() + 60 * kSecond;
  courier->vouches().vouch(20, 10, ahead);
  courier->restamp(-600, {});
  EXPECT_EQ(stated_times(), std::pair(known, now()));
  const Nanos stale = now();
  world.run_for(6 * kSecond);
  courier->restamp(50, {});
  EXPECT_EQ(stated_times(), std::pair(known + 5 * kSecond, stale + 5 * kSecond));
}

TEST_F(Stating, AVouchNeverMovesIntoTheFuture) {
  open(0);
  courier->vouches().vouch(10, 10, now());
  keep_up(25);
  for (const SliceId slices : {-3000, 3000}) courier->restamp(slices, {});
  Statement statement;
  courier->vouches().state(statement);
  EXPECT_LT(statement.vouches.at(0).began, now() + kSliceLength);
}

TEST_F(Stating, AJumpThatIsUndoneLeavesTheWatermarksOnTime) {
  end(open(0));
  keep_up(25);
  for (const SliceId slices : {-3000, 3000}) courier->restamp(slices, {});
  keep_up(50);
  EXPECT_THAT(watermarked(), testing::Contains(5));
}

TEST_F(Stating, AJumpThatIsUndonePutsOffNoFailureThatCameMeanwhile) {
  const segment::Key life = open(0);
  keep_up(25);
  courier->restamp(-3000, {});
  courier->fail(life, now() - 300 * kSecond);
  running.erase(life);
  courier->restamp(3000, {});
  keep_up(30);
  EXPECT_EQ(cluster.stated.back().kind, kWatermark);
  EXPECT_THAT(cluster.stated.back().lives, ElementsAre(Field(&wire::Life::state, LifeState::failed)));
  courier->close(now());
  keep_up(20);
  EXPECT_THAT(cluster.statements(kGoodbye), SizeIs(1));
}

TEST_F(Stating, ASecondJumpBackPutsOffNoFailureEither) {
  const segment::Key life = open(0);
  keep_up(25);
  courier->restamp(-3000, {});
  courier->fail(life, now() - 300 * kSecond);
  running.erase(life);
  for (const SliceId slices : {-1000, 4000}) courier->restamp(slices, {});
  keep_up(30);
  EXPECT_THAT(cluster.stated.back().lives, ElementsAre(Field(&wire::Life::state, LifeState::failed)));
}

// A later time would outrank the life of a successor that began meanwhile.
TEST_F(Stating, ALifeThatWasOverWhileTheClockWasBackGetsItsTrueTime) {
  const segment::Key life = open(0);
  keep_up(25);
  courier->restamp(-3000, {});
  const Nanos over = now();
  courier->fail(life, over - 300 * kSecond);
  running.erase(life);
  world.run_for(8 * kSecond);
  courier->cut_through(slice_at(now()) - 3000);
  courier->restamp(3000, {});
  keep_up(30);
  EXPECT_THAT(cluster.stated.back().lives, ElementsAre(Field(&wire::Life::until, over)));
}

TEST_F(Stating, ADismissalIsStatedThoughTheClockHasJumpedBack) {
  open(0);
  courier->vouches().vouch(10, 10, now());
  keep_up(55);
  courier->vouches().dismiss(10, wire::Dismissal::stopped, now() - 3 * kSecond);
  Statement statement{.window = window_at(now())};
  courier->vouches().state(statement);
  EXPECT_THAT(statement.vouches, SizeIs(1));
}

TEST_F(Stating, AJumpBackMakesNoSecondWatermarkForAWindow) {
  end(open(0));
  keep_up(5);
  clock_error = 60 * kSecond;
  keep_up(5);
  EXPECT_FALSE(courier->restamp(-600, {}));
  clock_error = 0;
  open(0);
  keep_up(100);
  const std::vector<WindowId> windows = watermarked();
  EXPECT_EQ(std::ranges::adjacent_find(windows), windows.end());
  EXPECT_EQ(windows.back(), 9);
  EXPECT_EQ(cluster.latest_state(0), LifeState::running);
}

}  // namespace
}  // namespace holdup::client::test
