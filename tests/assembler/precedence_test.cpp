// Each rule of precedence.hpp and of generations, in the shortest story that needs it.
#include "assembler/attendance_fixture.hpp"

namespace holdup::assembler {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(Attend, OfTwoSourcesWithOneWorkerTheOlderIsAnalysed) {
  add(kPair, {{0}, {1, 0, 23}});
  const wire::SourceId second = add(kPair, {{1, 15}});
  EXPECT_THAT(at(1).spec.refused, ElementsAre(1));
  EXPECT_THAT(at(1).spec.silent, IsEmpty());
  EXPECT_TRUE(at(1).table.current().sources.at(second).set_aside);
  EXPECT_THAT(at(2).spec.refused_events, ElementsAre(std::pair(1, 3 * kEventsInASegment)));
  EXPECT_TRUE(is_complete(3));
}

TEST_F(Attend, EvenInTheWindowInWhichItDies) {
  add(kPair, {{0}, {1}}, kForEver, 25);
  add(kPair, {{1, 15}});
  EXPECT_THAT(at(2).spec.refused_events, ElementsAre(std::pair(1, 5 * kEventsInASegment)));
}

TEST_F(Attend, AWorkerMayMoveToAnOlderProcessWithinASlice) {
  add(kPair, {{0}, {1, 15}});
  add(kPair, {{1, 2, 15}});
  EXPECT_TRUE(is_complete(1));
}

TEST_F(Attend, OrAsASliceClosesByClocksThatDiffer) {
  add(kPair, {{0}, {1, 0, 15}});
  add(kPair, {{1, 14}});
  tampers[1] = [](FencedWindow& fenced) { fenced.statements.back().lives.at(0).began = time_at(15) - kMillisecond; };
  EXPECT_TRUE(is_complete(1));
}

TEST_F(Attend, ASecondLaunchThatFallsSilentIsListedForLongerThanTheGrace) {
  add(kPair, {{0}, {1}});
  add(kPair, {{1, 5}}, kForEver, 15);
  EXPECT_THAT(at(1 + kSpareLeaseWindows).spec.refused, ElementsAre(1));
  EXPECT_THAT(at(1 + kSpareLeaseWindows).spec.silent, IsEmpty());
  EXPECT_TRUE(is_complete(2 + kSpareLeaseWindows));
}

TEST_F(Attend, ANewRunTakesOverOnceItRunsAllThatItDeclared) {
  add(kPair, {{0, 0, 55}, {1, 0, 55}}, 55);
  add({"b", 1}, {{0, 15}});
  EXPECT_EQ(at(1).spec.workers, 2);
  EXPECT_THAT(at(1).spec.refused, ElementsAre(0));
  EXPECT_EQ(std::tie(at(2).spec.generation, at(2).spec.workers, at(2).spec.handed_over), std::tuple(2, 1, true));
  EXPECT_THAT(at(5).spec.refused, ElementsAre(0, 1));
  EXPECT_TRUE(is_complete(6));
  EXPECT_EQ(at(6).spec.generation, 2);
}

TEST_F(Attend, OrMoreWorkersThanTheOldOne) {
  add({"a", 1}, {{0}});
  add({"b", 3}, {{0, 15}, {1, 35}});
  EXPECT_EQ(at(2).spec.generation, 1);
  EXPECT_EQ(at(3).spec.generation, 2);
}

TEST_F(Attend, ARollingDeployChangesTheVersionOnceMostWorkersHaveIt) {
  const auto start = [&](const char* version, std::vector<ScriptedLife> lives, int goodbye = kForEver) {
    add({"a", 0}, std::move(lives), goodbye);
    sources.back().version = version;
  };
  start("", {{0}, {1}, {2}});
  start("v1", {{10, 0, 45}}, 45);
  start("v1", {{11, 0, 75}}, 75);
  start("v2", {{20, 25}});
  start("v2", {{21, 55}});
  for (int window = 0; window < 9; ++window) EXPECT_EQ(at(window).spec.version, window < 5 ? "v1" : "v2") << window;
  EXPECT_EQ(at(8).spec.generation, 1);
}

TEST_F(Attend, AWindowThatARescaleSplitsGoesToTheLargerLaunch) {
  add({"a", 1}, {{0, 0, 13}}, 13);
  add({"b", 2}, {{0, 16, 33}, {1, 16, 33}}, 33);
  add({"c", 1}, {{0, 36}});
  EXPECT_EQ(std::tie(at(1).spec.workers, at(1).spec.handed_over), std::tuple(2, true));
  EXPECT_EQ(at(3).spec.workers, 2);
}

TEST_F(Attend, AJobThatIsHeardAfterAStrayTakesOver) {
  add({"a", 5}, {{4, 5}});
  add(kPair, {{0}, {1}});
  EXPECT_EQ(at(1).spec.workers, 2);
}

TEST_F(Attend, ARunThatFollowsACrashIsNoHandover) {
  add(kPair, {{0}, {1}}, kForEver, 13);
  add({"b", 2}, {{0, 16}, {1, 16}});
  EXPECT_EQ(std::tie(at(2).spec.generation, at(2).spec.handed_over), std::tuple(2, false));
  EXPECT_TRUE(is_complete(3));
}

TEST_F(Attend, OneThatIsKilledAfterItsSuccessorBeganWasHandedOver) {
  add(kPair, {{0}, {1}}, kForEver, 18);
  add({"b", 2}, {{0, 13}, {1, 13}});
  EXPECT_EQ(std::tie(at(2).spec.generation, at(2).spec.handed_over), std::tuple(2, true));
}

TEST_F(Attend, AStrayWithAnotherCountDoesNotDisplaceTheJob) {
  add(kPair, {{0}, {1}});
  add({"a", 1}, {{0, 5}});
  EXPECT_EQ(at(5).spec.generation, 1);
  EXPECT_THAT(at(5).spec.refused, ElementsAre(0));
}

TEST_F(Attend, NorDoesItMakeAJobExpireThatIsOnlyLate) {
  lose(add(kPair, {{0}, {1}}), 2, 8);
  add({"a", 5}, {{4, 5}});
  for (int window = 2; window <= 8; ++window) EXPECT_THAT(at(window).expired, IsEmpty());
}

TEST_F(Attend, AReplacedRunComesBackWithItsEnds) {
  add(kPair, {{0}});
  add(kPair, {{1, 0, 5}}, 5);
  add({"b", 1}, {{0, 15, 35}}, 35);
  EXPECT_EQ(at(3).spec.generation, 2);
  EXPECT_EQ(at(4).spec.generation, 3);
  EXPECT_TRUE(is_complete(4));
}

TEST_F(Attend, ARelaunchWithNoRunBeginsAGeneration) {
  add(kUnnamed, {{0}, {1}}, kForEver, 13);
  add(kUnnamed, {{0, 16}, {1, 16}});
  EXPECT_EQ(at(1).spec.generation, 1);
  EXPECT_EQ(std::tie(at(2).spec.generation, at(2).spec.handed_over), std::tuple(2, false));
  EXPECT_TRUE(is_complete(2));
  EXPECT_EQ(at(5).spec.generation, 2);
}

class AttendSecondLaunch : public Attend, public testing::WithParamInterface<int> {};

TEST_P(AttendSecondLaunch, BeginsAGenerationThoughItOpenedAsASliceClosed) {
  const int slice = GetParam();
  add(kUnnamed, {{0}, {1}}, kForEver, 33);
  add(kUnnamed, {{0, slice}, {1, slice}});
  tampers[1] = [&](FencedWindow& fenced) {
    fenced.statements.back().lives.at(0).began = time_at(slice + 1) - kMillisecond;
    fenced.statements.back().lives.at(1).began = time_at(slice + 1) - kMillisecond;
  };
  EXPECT_THAT(at(2).spec.refused, ElementsAre(0, 1));
  EXPECT_EQ(at(3).spec.generation, 1);
  EXPECT_EQ(at(4).spec.generation, 2);
  EXPECT_TRUE(is_complete(5));
}

INSTANTIATE_TEST_SUITE_P(Slices, AttendSecondLaunch, testing::Values(10, 14, 19));

TEST_F(Attend, AndDoesNotInheritTheEndsOfALaunchThatFinished) {
  add(kUnnamed, {{0, 0, 5}, {1, 0, 5}}, 5);
  add(kUnnamed, {{0, 25}});
  EXPECT_FALSE(at(1).reported);
  EXPECT_EQ(at(2).spec.generation, 2);
  EXPECT_THAT(at(2).spec.silent, ElementsAre(1));
}

TEST_F(Attend, ButTheRestartOfItsLastProcessDoes) {
  add(kUnnamed, {{0}}, kForEver, 13);
  add(kUnnamed, {{1, 0, 5}}, 5);
  add(kUnnamed, {{0, 25}});
  EXPECT_TRUE(is_complete(3));
}

TEST_F(Attend, AProcessThatRestartsAloneKeepsTheGeneration) {
  add(kUnnamed, {{0}}, kForEver, 55);
  add(kUnnamed, {{1}}, kForEver, 13);
  add(kUnnamed, {{1, 25}});
  add(kUnnamed, {{0, 65}});
  EXPECT_EQ(at(9).spec.generation, 1);
}

TEST_F(Attend, ARunThatOpensItsJobAgainBeginsAGeneration) {
  add(kPair, {{0, 0, 5}, {1, 0, 5}}, 5);
  add(kPair, {{0, 205}, {1, 205}});
  at(19);
  table.reopened = true;
  EXPECT_EQ(at(20).spec.generation, 2);
}

TEST_F(Attend, ALaunchThatHasOnlySaidHelloTakesAJobThatIsOver) {
  add(kPair, {{0, 0, 5}, {1, 0, 5}}, 5);
  lose(add({"b", 1}, {{0, 25}}), 2, 2, Arrival::hello);
  EXPECT_EQ(at(2).spec.workers, 1);
  EXPECT_THAT(at(2).spec.silent, ElementsAre(0));
}

}  // namespace
}  // namespace holdup::assembler
