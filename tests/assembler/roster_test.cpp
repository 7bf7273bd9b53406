// Who stays on a job's roster, and what takes a member off it.
#include "assembler/attendance_fixture.hpp"

namespace holdup::assembler {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::LifeState;

const wire::Launch kNamedElastic{"a", 0};

class Roster : public Attend {
 protected:
  // As an operator does once that window is decided.
  void dismiss_after(int window, const std::set<WorkerId>& workers) {
    at(window);
    table.ordered_out = workers;
  }
  // The source's clock is so many seconds ahead, in all that it says of its lives.
  void skew(wire::SourceId id, int seconds, int last) {
    for (int window = 0; window <= last; ++window) {
      tampers[window] = [id, seconds](FencedWindow& fenced) {
        for (wire::Statement& each : fenced.statements) {
          for (wire::Life& life : each.lives) {
            if (each.source != id) continue;
            life.began += seconds * kSecond;
            if (life.state != LifeState::running) life.until += seconds * kSecond;
          }
        }
      };
    }
  }
};

TEST_F(Roster, AnElasticProcessThatIsCutOffIsListedUntilItIsHeard) {
  add({}, {{0}});
  lose(add({}, {{7}, {8}}), 2, 500);
  for (const int window : {2, 61, 62, 500}) EXPECT_THAT(at(window).spec.silent, ElementsAre(7, 8)) << window;
  EXPECT_EQ(at(70).table, at(71).table);
  EXPECT_TRUE(is_complete(501));
}

TEST_F(Roster, SoIsADeclaredOneWhoseWorkersHadEnded) {
  add(kPair, {{0}});
  lose(add(kPair, {{1, 0, 5}, {1, 100}}), 2, 500);
  EXPECT_THAT(at(400).spec.silent, ElementsAre(1));
}

TEST_F(Roster, ProofOfItsExitTakesItOffHoweverLateThatComes) {
  add({}, {{0}});
  lose(add({}, {{7}}, kForEver, 2005), 2, 500);
  EXPECT_THAT(at(199).spec.silent, ElementsAre(7));
  EXPECT_THAT(at(200).spec.expired, ElementsAre(7));
  EXPECT_TRUE(is_complete(201));
}

TEST_F(Roster, SoDoesASuccessorThatRunsAllItsWorkers) {
  add(kPair, {{0}});
  lose(add(kPair, {{1}}), 2, 500);
  add(kPair, {{1, 2000}});
  EXPECT_THAT(at(200).spec.expired, ElementsAre(1));
  EXPECT_TRUE(is_complete(201));
}

TEST_F(Roster, AnOlderProcessThatEndsIsNoSuccessor) {
  add(kPair, {{0}});
  add(kPair, {{1, 0, 205}}, 205);
  lose(add(kPair, {{1, 15}}), 4, 500);
  EXPECT_THAT(at(200).spec.replaced, ElementsAre(1));
}

TEST_F(Roster, ACoordinatorThatHasDismissedAllItsProcessesStaysOnWhenAnotherBegins) {
  lose(add(kNamedElastic, {{0}}), 2, 500);
  add(kNamedElastic, {{20, 50}});
  tampers[1] = [](FencedWindow& fenced) {
    fenced.statements.front().vouches = {{10, 10, time_at(0), wire::Dismissal::stopped, time_at(12)}};
  };
  EXPECT_THAT(at(200).spec.silent, ElementsAre(0));
}

TEST_F(Roster, SoDoesAProcessThatANewLaunchAdopts) {
  lose(add({}, {{10}}), 2, 500);
  add({}, {{0, 50}});
  tampers[0] = [](FencedWindow& fenced) { fenced.statements.back().vouches = {{10, 10, time_at(0)}}; };
  for (int window = 5; window <= 200; ++window) {
    tampers[window] = [](FencedWindow& fenced) {
      fenced.statements.back().vouches = {{.first = 10, .count = 10, .began = time_at(50), .adopted = true}};
    };
  }
  EXPECT_THAT(at(200).spec.silent, ElementsAre(10));
}

TEST_F(Roster, TheLaterOfTwoEndsInOneWindowCanBeTakenBack) {
  add(kPair, {{0}});
  add(kPair, {{1, 1, 3}}, 3);
  const wire::SourceId second = add(kPair, {{1, 5, 8}});
  tampers[1] = [second](FencedWindow& fenced) {
    std::ranges::find(fenced.statements, second, &wire::Statement::source)->lives.front().state = LifeState::failed;
  };
  EXPECT_THAT(at(1).spec.silent, ElementsAre(1));
}

TEST_F(Roster, AnOperatorDismissesOnlyTheProcessThatIsNamedAndItMayComeBack) {
  add({}, {{0}});
  lose(add({}, {{7}, {8}}), 2, 20);
  lose(add({}, {{9}}), 2, 10);
  dismiss_after(4, {0, 7});
  EXPECT_THAT(at(5).spec.expired, ElementsAre(7, 8));
  EXPECT_THAT(at(6).spec.silent, ElementsAre(9));
  EXPECT_TRUE(is_complete(11));
  EXPECT_THAT(at(21).spec.missed, ElementsAre(7, 8));
  lose(2, 25, 200);
  EXPECT_THAT(at(200).spec.silent, ElementsAre(7, 8));
}

TEST_F(Roster, AnOperatorDismissesDeclaredWorkersThatFailedDiedOrNeverStarted) {
  const wire::Launch five{"a", 5};
  add(five, {{0}, {1, 0, 5, LifeState::failed}});
  lose(add(five, {{2}, {3}}), 2, 500);
  dismiss_after(4, {0, 1, 2, 4});
  EXPECT_THAT(at(5).spec.expired, ElementsAre(1, 2, 3, 4));
  EXPECT_TRUE(is_complete(6));
  EXPECT_THAT(at(7).spec.ended, ElementsAre(1, 2, 3, 4));
}

TEST_F(Roster, AndAVouchThatNobodyAnswers) {
  add({}, {{0}});
  for (int window = 0; window < 9; ++window)
    tampers[window] = [](FencedWindow& fenced) { fenced.statements.back().vouches = {{20, 10, time_at(0)}}; };
  dismiss_after(4, {20});
  EXPECT_THAT(at(5).spec.expired, ElementsAre(20));
  EXPECT_TRUE(is_complete(6));
}

TEST_F(Roster, AJobThatIsWhollyCutOffClosesAndForgetsNobody) {
  lose(add({}, {{0}}), 2, 100);
  lose(add({}, {{7}}), 2, 500);
  EXPECT_TRUE(at(70).over && !at(70).reported);
  EXPECT_THAT(at(300).spec.silent, ElementsAre(7));
}

TEST_F(Roster, AJobWithNoRunIsLaunchedAnewByAProcessThatBeginsWhileNoOtherIsHeard) {
  lose(add({}, {{7}}), 2, 500);
  add({}, {{0, 100}});
  EXPECT_FALSE(is_complete(61));
  EXPECT_TRUE(is_complete(62));
}

TEST_F(Roster, NotIfOneOfTheOthersComesBack) {
  lose(add({}, {{7}}), 2, 500);
  lose(add({}, {{8}}), 2, 30);
  add({}, {{0, 100}});
  EXPECT_THAT(at(300).spec.silent, ElementsAre(7));
}

// The job is cut off from window 2, and another launch runs from window 70 to 80. One of two members then returns.
class PassingLaunch : public Roster, public testing::WithParamInterface<std::pair<wire::Launch, wire::Launch>> {};
INSTANTIATE_TEST_SUITE_P(Launches, PassingLaunch,
                         testing::Values(std::pair(wire::Launch{}, wire::Launch{}),
                                         std::pair(kNamedElastic, wire::Launch{"b", 0}), std::pair(kUnnamed, kUnnamed),
                                         std::pair(kPair, kPair), std::pair(kPair, wire::Launch{"b", 2})));

TEST_P(PassingLaunch, CostsAJobThatWasOnlyCutOffNoMember) {
  const auto& [own, other] = GetParam();
  lose(add(own, {{0}}), 2, 99);
  lose(add(own, {{1}}), 2, 299);
  add(other, {{0, 700, 805}, {1, 700, 805}}, 805);
  EXPECT_THAT(at(70).spec.expired, ElementsAre(0, 1));
  for (int window = 70; window <= 80; ++window) EXPECT_TRUE(is_complete(window)) << window;
  for (int window = 100; window < 300; ++window) ASSERT_THAT(at(window).spec.silent, ElementsAre(1)) << window;
  EXPECT_TRUE(is_complete(300));
}

TEST_F(Roster, AMemberThatReturnsBringsBackOnlyItsOwnLaunch) {
  lose(add({}, {{1}}), 2, 500);
  lose(add({}, {{2, 700}}), 72, 199);
  lose(add({}, {{3, 700}}), 72, 500);
  add({}, {{4, 1400}});
  EXPECT_TRUE(is_complete(199));
  EXPECT_THAT(at(200).spec.silent, ElementsAre(3));
}

TEST_F(Roster, OnlyTheLastFewLaunchesAreRemembered) {
  for (int launch = 0; launch < 9; ++launch) lose(add({}, {{1U + launch, launch * 100}}), launch * 10 + 2, 200);
  add({}, {{0, 900}});
  EXPECT_TRUE(is_complete(150));
  EXPECT_EQ(at(150).table.absent.at(0).sources.size(), 4);
}

TEST_F(Roster, AProcessThatBeginsAloneDoesNotLaunchANamedRunAnew) {
  lose(add(kNamedElastic, {{7}}), 2, 500);
  add(kNamedElastic, {{0, 1000}});
  EXPECT_THAT(at(300).spec.silent, ElementsAre(7));
}

TEST_F(Roster, TheTurnoverOfTheOthersIsNoNewLaunch) {
  lose(add({}, {{7}}), 2, 500);
  for (int turn = 0; turn < 10; ++turn) add({}, {{100U + turn, turn * 100, turn * 100 + 150}}, turn * 100 + 150);
  EXPECT_THAT(at(100).spec.silent, ElementsAre(7));
}

TEST_F(Roster, TheListIsBoundedAndThoseThatItLeavesOutKeepReportsPartial) {
  constexpr int kCutOff = 1500;
  add({}, {{0}});
  for (WorkerId worker = 1; worker <= kCutOff; ++worker) lose(add({}, {{worker}}), 1, 70);
  EXPECT_EQ(at(65).spec.silent.size(), 1024);
  ASSERT_THAT(at(65).spec.replaced, testing::SizeIs(1));
  EXPECT_FALSE(is_complete(72));
  dismiss_after(72, {at(65).spec.replaced.front()});
  EXPECT_TRUE(is_complete(74));
}

// The first process's clock has been set back, so its end is held in a window that is still ahead of the second's.
TEST_F(Roster, AnEndDoesNotHideALaterFailureWhateverTheClocksSay) {
  add(kPair, {{0}, {1, 0, 22}});
  skew(add(kPair, {{1, 24, 27, LifeState::failed}}, 27), -15, 3);
  EXPECT_THAT(at(5).spec.silent, ElementsAre(1));
}

// The clock is set back in window 8. The successor's statements go to windows that the first process has closed.
TEST_F(Roster, NorDoesAnEndThatIsHeldUntilAfterTheWindowsOfTheSuccessor) {
  const wire::SourceId first = add(kPair, {{0}, {1, 0, 80}});
  add(kPair, {{1, 34, 47, LifeState::failed}}, 47);
  tampers[8] = [first](FencedWindow& fenced) {
    std::erase_if(fenced.segments, [](const auto& each) { return each.first.worker == 1; });
    for (wire::Statement& each : fenced.statements) {
      if (each.source == first) each.segments.pop_back();
    }
  };
  EXPECT_THAT(at(12).spec.silent, ElementsAre(1));
}

TEST_F(Roster, ButAWorkerThatRunsOnToItsEndOutlastsTheFailureOfADouble) {
  add(kPair, {{0}, {1, 0, 80}});
  add(kPair, {{1, 34, 47, LifeState::failed}}, 47);
  EXPECT_TRUE(is_complete(12));
}

TEST_F(Roster, AWorkerThatRunsOnUnheardAndFailsOutlastsTheEndOfADouble) {
  lose(add(kPair, {{0}, {1, 0, 43, LifeState::failed}}), 2, 4);
  add(kPair, {{1, 25, 29}}, 29);
  EXPECT_THAT(at(5).spec.silent, ElementsAre(1));
  EXPECT_THAT(at(70).spec.silent, ElementsAre(1));
}

TEST_F(Roster, SoDoesOneThatEndsAndTakesThatBackLater) {
  const wire::SourceId first = add(kPair, {{0}, {1, 0, 43}});
  lose(first, 2, 3);
  add(kPair, {{1, 25, 29}}, 29);
  for (int window = 7; window <= 9; ++window) {
    tampers[window] = [](FencedWindow& fenced) { fenced.statements.front().lives.back().state = LifeState::failed; };
  }
  EXPECT_TRUE(is_complete(6));
  EXPECT_THAT(at(9).spec.silent, ElementsAre(1));
}

TEST_F(Roster, SoDoesOneThatFailsLaterInTheSameWindow) {
  add(kPair, {{0}, {1, 0, 29, LifeState::failed}});
  add(kPair, {{1, 22, 25}}, 25);
  EXPECT_THAT(at(3).spec.silent, ElementsAre(1));
}

TEST_F(Roster, AFailureDoesNotOutlastALaterEnd) {
  add(kPair, {{0}, {1, 0, 22, LifeState::failed}});
  skew(add(kPair, {{1, 24, 27}}, 27), -15, 3);
  EXPECT_THAT(at(5).spec.silent, IsEmpty());
}

}  // namespace
}  // namespace holdup::assembler
