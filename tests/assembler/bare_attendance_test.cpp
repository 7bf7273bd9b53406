// The attendance that is taken when the usual one fails.
#include "assembler/attendance_fixture.hpp"

namespace holdup::assembler {
namespace {

using testing::ElementsAre;

TEST_F(Attend, ABareAttendanceListsEveryoneAndTheJobGoesOnInItsGeneration) {
  add(kPair, {{0}});
  add(kPair, {{1, 0, 25}}, 25);
  bare = {2, 2};
  EXPECT_THAT(at(2).spec.replaced, ElementsAre(0, 1));
  EXPECT_NE(at(2).spec.unanalysed, analysis::Unanalysed::no);
  EXPECT_TRUE(is_complete(3));
  EXPECT_THAT(at(3).spec.ended, ElementsAre(1));
  EXPECT_EQ(at(3).spec.generation, at(1).spec.generation);
}

TEST_F(Attend, ItMayBeAJobsFirst) {
  add(kPair, {{0}, {1}});
  bare = {0, 1};
  EXPECT_TRUE(is_complete(2));
  for (const int window : {0, 1, 2, 3}) EXPECT_EQ(at(window).spec.generation, 1);
}

TEST_F(Attend, ASourceThatOnlyABareAttendanceHeardIsListedUntilItIsHeardAgain) {
  add({}, {{0}});
  lose(add({}, {{7, 25}}), 3, 70);
  bare = {2, 2};
  for (int window = 3; window <= 70; ++window) EXPECT_THAT(at(window).spec.silent, ElementsAre(7)) << window;
  EXPECT_TRUE(is_complete(71));
}

TEST_F(Attend, SoIsAProcessThatWasVouchedForOnlyThere) {
  add({}, {{0}});
  bare = {2, 2};
  tampers[2] = [](FencedWindow& fenced) { fenced.statements.back().vouches = {{20, 10, time_at(25)}}; };
  EXPECT_THAT(at(3).spec.silent, ElementsAre(20));
}

TEST_F(Attend, ItSetsAsideWhatTheAnalysisHasNoPlaceFor) {
  add(kPair, {{0}, {1}});
  add({"b", 5}, {{4, 20}});
  bare = {2, 2};
  EXPECT_THAT(at(2).spec.refused, ElementsAre(0, 1, 4));
  EXPECT_THAT(at(2).spec.refused_events, ElementsAre(testing::Pair(4, testing::Gt(0))));
  EXPECT_EQ(at(2).set_aside.size(), 1);
}

TEST_F(Attend, AJobEndsThoughEveryAttendanceIsBare) {
  add(kPair, {{0}, {1}}, kForEver, 25);
  bare = {1, 100};
  EXPECT_THAT(at(50).spec.refused, ElementsAre(0, 1));
  EXPECT_TRUE(at(65).over);
  EXPECT_FALSE(at(65).reported);
}

}  // namespace
}  // namespace holdup::assembler
