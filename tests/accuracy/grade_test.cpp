#include "accuracy/grade.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace holdup::accuracy {
namespace {

// A straggler, six times slower in three quarters of each step, among four workers that meet at a barrier.
class Grading : public testing::Test {
 protected:
  Grading() {
    const Shape& shape = *std::ranges::find(tuning_shapes(), "collective", &Shape::name);
    trial = *run_trial({&shape, &fault_kind("straggler"), conditions().data(), {}, Timing::bounded, 4});
    truth = trial.truths.at(0);
    verdicts.assign(trial.windows, {{{"kind", "none"}}});
  }

  void accuse(WindowId first, WindowId end) {
    for (WindowId window = first; window < end; ++window) verdicts.at(window).answer = truth.injection.right.at(0);
  }
  Score score() const { return grade(trial, verdicts).score; }

  Trial trial;
  Truth truth;
  std::vector<Verdict> verdicts;
};

TEST_F(Grading, ImpactComesFromRunningBothWays) {
  EXPECT_NEAR(truth.impact, 0.75 * 6 + 0.25, 0.6);
  EXPECT_NEAR(truth.without.throughput, 1 / 0.011, 5);
}

TEST_F(Grading, AnAnswerAtTheEdgeOfBothBoundsIsFlawless) {
  accuse(truth.whole.first + 2, truth.over + 2);
  EXPECT_TRUE(score().flawless());
  EXPECT_EQ(score().onsets, std::vector{3.0});
  EXPECT_EQ(score().releases, std::vector{2.0});
  EXPECT_EQ(score().late_onsets + score().late_releases, 0U);
}

TEST_F(Grading, OneWindowPastEitherBoundIsAMiss) {
  accuse(truth.whole.first + 3, truth.over + 3);
  EXPECT_EQ(score().count(Outcome::silent), 1U);
  EXPECT_EQ(score().count(Outcome::stale), 1U);
  EXPECT_EQ(score().late_onsets, 1U);
  EXPECT_EQ(score().late_releases, 1U);
}

TEST_F(Grading, AnotherCulpritOperatorOrKindIsWrongEvenDuringTheLag) {
  accuse(truth.whole.first, truth.whole.end);
  verdicts[truth.whole.first].answer["worker"] = "77";
  verdicts[truth.owed.first].answer["op"] = "update";
  verdicts[truth.owed.first + 1].answer["kind"] = "skew";
  EXPECT_EQ(score().count(Outcome::wrong), 3U);
  EXPECT_EQ(score().onsets, std::vector{5.0});
}

TEST_F(Grading, TheCulpritNamedBeforeItsFaultIsAFalseAlarm) {
  accuse(0, 1);
  verdicts[1].answer["kind"] = "slow_operator";
  verdicts[2].answer["kind"] = "unknown";
  EXPECT_EQ(score().count(Outcome::false_alarm), 1U);
  EXPECT_EQ(score().count(Outcome::unsure), 1U);
}

TEST_F(Grading, UnexplainedIsAMissDuringAFaultAndAFalseAlarmBeforeIt) {
  accuse(truth.whole.first, truth.whole.end);
  for (const WindowId window : {WindowId{1}, truth.whole.first, truth.owed.first}) {
    verdicts[window].answer = {{"kind", "unexplained"}};
  }
  EXPECT_EQ(score().count(Outcome::false_alarm), 1U);
  EXPECT_EQ(score().count(Outcome::silent), 1U);
  EXPECT_EQ(score().count(Outcome::wrong), 0U);
}

TEST_F(Grading, BothBaselinesFindAPlainStraggler) {
  EXPECT_GT(score().owed, 0U);
  EXPECT_EQ(score().busiest, score().owed);
  EXPECT_EQ(score().participation, score().owed);
}

}  // namespace
}  // namespace holdup::accuracy
