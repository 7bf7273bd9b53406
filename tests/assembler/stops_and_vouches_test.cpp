// What stops and coordinators' vouches do to a window's attendance.
#include "assembler/attendance_fixture.hpp"

namespace holdup::assembler {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::LifeState;

TEST_F(Attend, AnElasticWorkerThatWasToldToStopIsListedOnce) {
  add({}, {{0, 0}});
  add({}, {{70'000, 0, 15, LifeState::terminated}}, 15);
  EXPECT_THAT(at(1).spec.terminated, ElementsAre(70'000));
  EXPECT_THAT(at(1).spec.expired, ElementsAre(70'000));
  EXPECT_TRUE(is_complete(2));
  EXPECT_EQ(at(2).table, at(3).table);
}

TEST_F(Attend, ItWasToldToStopEvenIfItsSuccessorBeginsInThatWindow) {
  add({}, {{0, 0}});
  add({}, {{70'000, 0, 13, LifeState::terminated}}, 13);
  add({}, {{70'000, 16}});
  tampers[1] = [&](FencedWindow& fenced) {  // its open slice is never sent
    for (auto& [key, delivered] : fenced.segments) delivered.slices &= key.worker == 0 ? ~0U : ~4U;
  };
  EXPECT_THAT(at(1).spec.silent, ElementsAre(70'000));
  EXPECT_THAT(at(1).spec.terminated, ElementsAre(70'000));
}

TEST_F(Attend, AStopListsAllItsSourcesWorkersOnceAndThenThoseThatHadNotEnded) {
  stop(add({"a", 3}, {{0}, {1, 0, 72}, {2, 0, 65, LifeState::failed}}, kForEver, 85), 85);
  EXPECT_THAT(at(7).spec.terminated, IsEmpty());
  EXPECT_THAT(at(8).spec.silent, ElementsAre(0, 1, 2));
  EXPECT_THAT(at(8).spec.terminated, ElementsAre(0, 1, 2));
  EXPECT_FALSE(at(8).table.has_sources());
  EXPECT_THAT(at(9).spec.silent, ElementsAre(0, 2));
  EXPECT_THAT(at(9).spec.terminated, ElementsAre(0, 2));
}

TEST_F(Attend, AStopThatTellsOfAFailureEndsTheWaitAndExcusesNothing) {
  stop(add(kPair, {{0}, {1, 0, 72}}, kForEver, 85), 85, true);
  EXPECT_THAT(at(8).spec.silent, ElementsAre(0, 1));
  EXPECT_THAT(at(8).spec.terminated, IsEmpty());
  EXPECT_FALSE(at(8).table.has_sources());
  EXPECT_THAT(at(9).spec.silent, ElementsAre(0));
  EXPECT_THAT(at(9).spec.terminated, IsEmpty());
}

TEST_F(Attend, AStopExplainsTheWindowWhoseWatermarkItTookWithIt) {
  add({}, {{0}});
  stop(add({}, {{7}}, kForEver, 19), 20);
  EXPECT_THAT(at(1).spec.terminated, ElementsAre(7));
  EXPECT_THAT(at(2).spec.terminated, ElementsAre(7));
  EXPECT_TRUE(is_complete(3));
}

TEST_F(Attend, AStopIsListedThoughASuccessorTakesOverAndExcusesNoFailureOfThat) {
  stop(add(kPair, {{0}, {1}}, kForEver, 20), 20);
  add(kPair, {{0, 24}, {1, 24, 27, LifeState::failed}});
  EXPECT_TRUE(is_complete(1));
  EXPECT_THAT(at(2).spec.silent, ElementsAre(0, 1));
  EXPECT_THAT(at(2).spec.terminated, ElementsAre(0));
  EXPECT_THAT(at(3).spec.silent, ElementsAre(1));
}

TEST_F(Attend, AVouchIsNotAnsweredByTheStopOfItsBlocksEarlierUser) {
  add({}, {{0}});
  const wire::SourceId earlier = add({}, {{100}}, kForEver, 45);
  stop(earlier, 45);
  const Nanos start = window_start(kFirstWindow);
  const wire::Vouch released{100, 8, start, wire::Dismissal::stopped, start + 2 * kSecond, 0, true};
  for (int window = 0; window < 8; ++window) {
    tampers[window] = [=, stops = tampers[window]](FencedWindow& fenced) {
      for (wire::Statement& each : fenced.statements) {
        if (each.source != earlier)
          each.vouches = {released, {.first = 100, .count = 8, .began = start + 3 * kSecond, .serial = 1}};
      }
      if (stops) stops(fenced);
    };
  }
  EXPECT_THAT(at(3).spec.silent, IsEmpty());
  EXPECT_THAT(at(3).spec.refused, ElementsAre(100));
  EXPECT_THAT(at(7).spec.refused, ElementsAre(100));
}

TEST_F(Attend, VouchesThatComeAndGoByTheThousandLeaveTheTableSmallAndTheReportsPartial) {
  add({}, {{0, 0}});
  for (int window = 0; window < 12; ++window) {
    tampers[window] = [window](FencedWindow& fenced) {
      const Nanos now = window_start(fenced.window);
      for (WorkerId task = 1; task <= 12'000; ++task)
        fenced.statements.back().vouches.push_back({window * 12'000 + task, 1, now, wire::Dismissal::lost, now + task});
    };
  }
  EXPECT_LT(pack(at(11).table).size(), 2 * kMiB);
  for (int window = 0; window <= 16; ++window) EXPECT_FALSE(is_complete(window)) << window;
  EXPECT_TRUE(is_complete(30));
}

TEST_F(Attend, AVouchThatAClocksJumpHasMovedIsNotOwedAgain) {
  add({}, {{0}});
  add({}, {{20, 5, 25}}, 25);
  for (int window = 0; window <= 9; ++window) {
    const int step = window < 5 ? 0 : 40;
    tampers[window] = [step](FencedWindow& fenced) {
      fenced.statements.front().vouches = {{.first = 20, .count = 10, .began = time_at(4 + step), .serial = 1}};
    };
  }
  EXPECT_TRUE(is_complete(9));
}

TEST_F(Attend, AProcessThatWasToldToStopSaysSo) {
  add(kPair, {{0}, {1, 0, 15, LifeState::terminated}});
  EXPECT_THAT(at(2).spec.silent, ElementsAre(1));
  EXPECT_THAT(at(2).spec.terminated, ElementsAre(1));
}

}  // namespace
}  // namespace holdup::assembler
