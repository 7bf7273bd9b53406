// Who stays on a job's roster, and what takes a member off it.
#include "analysis/open_bugs.hpp"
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

TEST_F(Roster, AProcessIsOwedThoughALateWatermarkTellsOfItsDismissalAndAdoptionToCome) {
  add({}, {{0}});
  for (int window = 0; window < 9; ++window) {
    tampers[window] = [](FencedWindow& fenced) {
      fenced.statements.back().vouches = {
          {20, 10, time_at(0), wire::Dismissal::lost, time_at(68), 1},
          {.first = 20, .count = 10, .began = time_at(69), .serial = 2, .adopted = true}};
    };
  }
  for (int window = 0; window < 9; ++window) EXPECT_THAT(at(window).spec.silent, ElementsAre(20)) << window;
}

TEST_F(Roster, TheDismissalOfAnAdoptedProcessDoesNotCoverItsBlocksNextUser) {
  add({}, {{0}});
  const wire::Vouch adoption{.first = 20,
                             .count = 10,
                             .began = time_at(1),
                             .dismissal = wire::Dismissal::stopped,
                             .until = time_at(3),
                             .serial = 1,
                             .adopted = true};
  const wire::Vouch reuse{.first = 20, .count = 10, .began = time_at(5), .serial = 2};
  tampers[0] = [&](FencedWindow& fenced) { fenced.statements.back().vouches = {reuse, adoption}; };
  for (int window = 1; window <= 9; ++window)
    tampers[window] = [&](FencedWindow& fenced) { fenced.statements.back().vouches = {reuse}; };
  EXPECT_FALSE(is_complete(9));
}

// The coordinator is to close the job in window 6, and window 2 is sealed late enough to hear of that.
TEST_F(Roster, AProcessThatHasLeftIsNotOwedAgainAfterAReleaseInHindsight) {
  add({}, {{0}});
  add({}, {{20, 0, 15}}, 15);
  const wire::Vouch vouch{.first = 20, .count = 10, .began = time_at(0), .serial = 1};
  wire::Vouch release = vouch;
  release.dismissal = wire::Dismissal::stopped;
  release.until = time_at(62);
  release.released = true;
  for (int window = 0; window < 6; ++window) {
    tampers[window] = [=](FencedWindow& fenced) {
      fenced.statements.front().vouches = {vouch};
      if (window == 2) fenced.polled = {{.hindsight = {.vouches = {release}}}};
    };
  }
  for (int window = 0; window < 6; ++window) EXPECT_TRUE(is_complete(window)) << window;
}

// The coordinator's watermarks are lost until window 3. It vouched for the block before the process began, or after it
// had left.
TEST_F(Roster, AProcessThatSaysGoodbyeBeforeItsVouchIsHeardAnswersOnlyAnEarlierVouch) {
  lose(add({}, {{0}}), 1, 2);
  add({}, {{20, 12, 25}}, 25);
  add({}, {{30, 12, 25}}, 25);
  for (int window = 3; window < 9; ++window) {
    tampers[window] = [](FencedWindow& fenced) {
      fenced.statements.front().vouches = {{20, 10, time_at(11)}, {30, 10, time_at(27)}};
    };
  }
  for (int window = 3; window < 9; ++window) EXPECT_THAT(at(window).spec.silent, ElementsAre(30)) << window;
  EXPECT_THAT(table.current().left_unvouched, IsEmpty());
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

TEST_F(Roster, NorIfTheJobHadGoneOnWithoutIt) {
  lose(add({}, {{7}}), 2, 500);
  add({}, {{0, 0, 55}}, 55);
  add({}, {{1, 100}});
  for (const int window : {20, 62, 200}) EXPECT_THAT(at(window).spec.silent, ElementsAre(7)) << window;
  dismiss_after(200, {7});
  EXPECT_TRUE(is_complete(202));
}

TEST_F(Roster, NorByAProcessThatHadBegunBeforeItFellSilentAndIsOnlyHeardNow) {
  lose(add({}, {{0}}), 0, 19);
  lose(add({}, {{7, 20}}), 10, 500);
  EXPECT_THAT(at(200).spec.silent, ElementsAre(7));
}

TEST_F(Roster, ThoughTheOthersThatDiedTogetherLeave) {
  lose(add({}, {{7}}), 2, 500);
  lose(add({}, {{8}}), 70, 500);
  lose(add({}, {{9}}), 71, 500);
  add({}, {{1, 750}});
  EXPECT_THAT(at(200).spec.silent, ElementsAre(7));
  EXPECT_THAT(at(200).spec.refused, IsEmpty());
}

TEST_F(Roster, AProcessThatCameBackBeforeItsJobDiedLeavesWithTheJob) {
  const wire::SourceId troubled = add({}, {{7}});
  lose(troubled, 2, 8);
  lose(troubled, 20, 500);
  lose(add({}, {{8}}), 20, 500);
  add({}, {{1, 250}});
  EXPECT_TRUE(is_complete(100));
}

TEST_F(Roster, ASuccessorThatNeverReachesTheClusterAndSendsNothingIsListed) {
  add(kPair, {{0}});
  add(kPair, {{1, 0, 25}}, 25);
  lose(add(kPair, {{1, 50}}), 0, 500);
  EXPECT_TRUE(is_complete(4));
  EXPECT_OPEN_BUG(1301, is_complete(200), testing::IsFalse());
}

// The old launch, and the one that takes the job over in window 3 while the old one runs on.
class Overlap : public Roster, public testing::WithParamInterface<std::pair<wire::Launch, wire::Launch>> {
 protected:
  const wire::SourceId old = add(GetParam().first, {{0}, {1}});
  const wire::SourceId newer = add(GetParam().second, {{0, 25}, {1, 25}, {2, 25}});
};
INSTANTIATE_TEST_SUITE_P(Launches, Overlap,
                         testing::Values(std::pair(kPair, wire::Launch{"b", 3}),
                                         std::pair(kUnnamed, wire::Launch{"", 3}),
                                         std::pair(kNamedElastic, wire::Launch{"b", 0}),
                                         std::pair(wire::Launch{}, wire::Launch{"b", 0})));

TEST_P(Overlap, AnOlderLaunchTakesNobodyOffTheRoster) {
  lose(newer, 8, 500);
  for (int window = 8; window <= 200; ++window) ASSERT_THAT(at(window).spec.refused, ElementsAre(0, 1, 2)) << window;
  dismiss_after(200, {2});
  EXPECT_TRUE(is_complete(202));
}

TEST_P(Overlap, NorDoesAStrayThatTheNewerOneOutlasted) {
  add({"c", 4}, {{3, 40, 55}}, 55);
  lose(newer, 8, 500);
  EXPECT_THAT(at(200).spec.refused, ElementsAre(0, 1, 2));
}

TEST_P(Overlap, NorAnOlderOneThatComesBackInAYoungerProcess) {
  lose(old, 7, 500);
  lose(add(GetParam().first, {{0, 45}, {1, 45}}), 7, 29);
  lose(newer, 28, 500);
  EXPECT_THAT(at(200).spec.refused, testing::Contains(2));
}

TEST_P(Overlap, ANewerLaunchTakesTheOlderOneOff) {
  lose(old, 8, 500);
  EXPECT_TRUE(is_complete(70));
}

TEST_P(Overlap, SoDoesTheOlderOneIfItIsLaunchedAgain) {
  lose(old, 5, 500);
  lose(newer, 8, 500);
  add(GetParam().first, {{0, 105}, {1, 105}});
  EXPECT_TRUE(is_complete(80));
}

// As after a restore, the cluster has lost the windows in which the coordinator dismissed the process.
class LostDismissal : public Roster {
 protected:
  LostDismissal() {
    add(kNamedElastic, {{0}});
    lose(add(kNamedElastic, {{10}}), 2, 500);
    for (int window = 0; window < 2; ++window) {
      tampers[window] = [](FencedWindow& fenced) {
        fenced.statements.front().vouches = {{10, 10, time_at(0)}, {20, 10, time_at(0)}};
      };
    }
  }
};

TEST_F(LostDismissal, IsMadeGoodByTheCoordinatorsNextList) {
  lose(1, 2, 9);
  EXPECT_THAT(at(9).spec.silent, ElementsAre(0, 10, 20));
  EXPECT_THAT(at(10).spec.expired, ElementsAre(10, 20));
  EXPECT_TRUE(is_complete(11));
}

TEST_F(LostDismissal, NotByTheListOfAnotherCoordinator) {
  lose(1, 2, 500);
  add(kNamedElastic, {{1, 5}});
  for (int window = 2; window <= 100; ++window)
    tampers[window] = [](FencedWindow& fenced) { fenced.statements.back().coordinated = true; };
  EXPECT_THAT(at(100).spec.silent, ElementsAre(0, 10, 20));
}

TEST_F(LostDismissal, NorByAListThatMayHaveBeenMadeBeforeTheVouch) {
  tampers[2] = [](FencedWindow& fenced) { fenced.statements.front().provisional = true; };
  EXPECT_THAT(at(2).spec.expired, IsEmpty());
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
