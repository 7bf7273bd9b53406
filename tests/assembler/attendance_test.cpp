// Each rule of attendance.hpp, in the shortest story that needs it.
#include "assembler/attendance_fixture.hpp"

namespace holdup::assembler {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::LifeState;
using Kind = wire::Statement::Kind;

TEST_F(Attend, ASteadyJobDoesNotChangeItsTable) {
  add(kPair, {{0, 3}, {1, 4}});
  EXPECT_TRUE(is_complete(0));
  EXPECT_EQ(at(0).spec.generation, 1);
  EXPECT_EQ(at(1).table, at(5).table);
}

TEST_F(Attend, AWorkerThatNeverStartedIsListed) {
  add(kPair, {{0}, {1, 25}});
  EXPECT_THAT(at(1).spec.silent, ElementsAre(1));
  EXPECT_TRUE(is_complete(2));
}

TEST_F(Attend, ASourceWithNoWatermarkIsListedWithItsEndedWorkers) {
  add(kPair, {{0}});
  lose(add(kPair, {{1, 0, 5}, {1, 25, 35}}, 35), 2, 3);
  EXPECT_TRUE(is_complete(1));
  EXPECT_THAT(at(1).spec.ended, ElementsAre(1));
  EXPECT_THAT(at(2).spec.silent, ElementsAre(1));
  EXPECT_THAT(at(3 * kLeaseWindows).spec.silent, ElementsAre(1));
}

TEST_F(Attend, ASegmentThatIsNamedButAbsentListsOnlyItsWorker) {
  add(kPair, {{0}, {1}});
  tampers[1] = [](FencedWindow& fenced) { fenced.segments.rbegin()->second.slices &= ~4U; };
  EXPECT_THAT(at(1).spec.silent, ElementsAre(1));
}

TEST_F(Attend, ADeadSourceDoesNotLendItsAgeToOneThatDrewTheSameProcessNumber) {
  const wire::Launch launch{"a", 1};
  add(launch, {{0, 13}}, kForEver, 18);
  add(launch, {{0, 11}});
  add(launch, {{0, 0}}, kForEver, 5);
  tampers[0] = [&](FencedWindow& fenced) { fenced.statements.at(0).process = sources.front().process(); };
  EXPECT_THAT(at(1).set_aside, ElementsAre(testing::Key(segment::Key{0, sources.front().process()})));
}

TEST_F(Attend, AFirstWindowThatWasWhollyGivenUpHasAReport) {
  lose(add(kPair, {{0, 3}, {1, 4}}), 0, 0);
  tampers[0] = [](FencedWindow& fenced) { fenced.given_up = true; };
  EXPECT_TRUE(at(0).reported);
  EXPECT_EQ(at(0).spec.generation, 1);
  EXPECT_THAT(at(0).spec.silent, ElementsAre(0, 1));
}

TEST_F(Attend, ASegmentThatNobodyNamesListsItsWorker) {
  add(kPair, {{0}, {1, 0, 5}});
  tampers[1] = [](FencedWindow& fenced) { fenced.segments[{1, 77}] = {1, {1}}; };
  EXPECT_THAT(at(1).spec.silent, ElementsAre(1));
  EXPECT_THAT(at(1).set_aside, IsEmpty());
}

TEST_F(Attend, AWorkerWhoseSourceExpiredStaysListedUntilItRunsAgain) {
  add(kPair, {{0}});
  add(kPair, {{1}}, kForEver, 15);
  add(kPair, {{1, 705}});
  EXPECT_THAT(at(1 + kLeaseWindows).expired, ElementsAre(2));
  EXPECT_THAT(at(69).spec.silent, ElementsAre(1));
  EXPECT_TRUE(is_complete(70));
}

TEST_F(Attend, WindowsThatNobodyCouldDeliverExpireNobody) {
  lose(add(kPair, {{0}, {1}}), 1, 100);
  for (int window = 1; window <= 100; ++window) tampers[window] = [](FencedWindow& each) { each.deliverable = false; };
  EXPECT_THAT(at(100).spec.silent, ElementsAre(0, 1));
  EXPECT_THAT(at(101).spec.missed, IsEmpty());
}

TEST_F(Attend, ASourceThatRegistersLateIsMissedOnce) {
  add(kPair, {{0}, {1, 0, 5}});
  lose(add(kPair, {{1, 15}}), 1, 8);
  EXPECT_TRUE(is_complete(8));
  EXPECT_THAT(at(9).spec.missed, ElementsAre(1));
  EXPECT_EQ(at(9).spec.missed_from, kFirstWindow + 1);
  EXPECT_THAT(at(10).spec.missed, IsEmpty());
}

TEST_F(Attend, ASlowHelloDoesNotBringBackASourceThatHasLeft) {
  add(kPair, {{0}});
  add(kPair, {{1, 0, 15}}, 15);
  file(1 + wire::kHelloWindows, sources[1].state(Kind::hello, 0, 1, 0));
  EXPECT_TRUE(is_complete(1 + wire::kHelloWindows));
  EXPECT_THAT(at(1 + wire::kHelloWindows).table.departed, IsEmpty());
}

TEST_F(Attend, AGoodbyeThatIsFiledLateEndsTheSilence) {
  add(kPair, {{0}});
  lose(add(kPair, {{1, 0, 15}}, 15), 1, 1);
  file(4, sources[1].state(Kind::goodbye, 1, 20, 1));
  EXPECT_THAT(at(3).spec.silent, ElementsAre(1));
  EXPECT_TRUE(is_complete(4));
  EXPECT_THAT(at(4).spec.ended, ElementsAre(1));
}

TEST_F(Attend, AHelloFromAfterAnOutageDoesNotStartAWorkerEarly) {
  add(kPair, {{0}, {1, 35}});
  file(0, sources[0].state(Kind::hello, 0, 40, 0));
  EXPECT_THAT(at(0).spec.silent, ElementsAre(1));
}

TEST_F(Attend, AnEarlierProcessesEndDoesNotHideItsSuccessorsFailure) {
  add(kPair, {{0}, {1, 0, 5}});
  add(kPair, {{1, 8, 25, LifeState::failed}}, 25);
  EXPECT_TRUE(is_complete(1));
  EXPECT_THAT(at(5).spec.silent, ElementsAre(1));
}

TEST_F(Attend, NorItsDeath) {
  add(kPair, {{0}, {1, 0, 5}});
  add(kPair, {{1, 8}}, kForEver, 25);
  EXPECT_THAT(at(30).spec.silent, ElementsAre(1));
  EXPECT_THAT(at(80).spec.silent, ElementsAre(1));
}

class EndTakenBack : public Attend {
 protected:
  void SetUp() override {
    add(kPair, {{0}});
    add(kPair, {{1, 0, 5}}, 5);
    const ScriptedSource again{9, kPair, {{1, 0, 5, LifeState::failed}}};
    wire::Statement goodbye = again.state(Kind::goodbye, 3, 40, 3);
    goodbye.lives.front().serial = 0;
    file(3, goodbye);
  }
};

TEST_F(EndTakenBack, ListsItsWorker) {
  EXPECT_TRUE(is_complete(2));
  EXPECT_THAT(at(4).spec.silent, ElementsAre(1));
}

TEST_F(EndTakenBack, SparesASuccessor) {
  add(kPair, {{1, 8, 18}}, 18);
  EXPECT_TRUE(is_complete(3) && is_complete(4));
}

TEST_F(Attend, ADeadSourceExpiresOnceItsWorkersHaveMoved) {
  add(kPair, {{0}});
  add(kPair, {{1}}, kForEver, 13);
  add(kPair, {{1, 36}});
  EXPECT_THAT(at(3).spec.silent, ElementsAre(1));
  EXPECT_THAT(at(3).spec.expired, ElementsAre(1));
  EXPECT_TRUE(is_complete(4));
  EXPECT_EQ(at(4).spec.generation, 1);
}

TEST_F(Attend, OneThatMayBeAliveIsOwedForItsWholeLeaseThoughItsSuccessorHasFinished) {
  lose(add(kPair, {{0}, {1}}), 1, 100);
  add(kPair, {{0, 36, 55}, {1, 36, 55}}, 55);
  EXPECT_THAT(at(4).spec.silent, IsEmpty());
  EXPECT_THAT(at(30).spec.replaced, ElementsAre(0, 1));
  EXPECT_TRUE(at(30).reported && !at(30).over);
  EXPECT_THAT(at(kLeaseWindows).spec.expired, ElementsAre(0, 1));
  EXPECT_TRUE(at(kLeaseWindows).over);
}

TEST_F(Attend, AWorkerThatRestedInALateHelloMayHaveBeenOpenedSince) {
  add(kPair, {{0}});
  lose(add(kPair, {{1, 0, 5}, {1, 25}}), 0, 4);
  file(4, sources[1].state(Kind::hello, 1, 15, 1));
  EXPECT_THAT(at(4).spec.missed, ElementsAre(1));
}

TEST_F(Attend, AWatermarkCorrectsAHelloWhoseClockWasAhead) {
  add(kPair, {{0}, {1, 0, 3}});
  tampers[0] = [](FencedWindow& fenced) {
    fenced.statements.front().lives = {{1, LifeState::running, time_at(0), time_at(9)}};
  };
  EXPECT_THAT(at(1).spec.ended, ElementsAre(1));
}

TEST_F(Attend, AFailureInAHelloFromAfterAnOutageIsNotListedEarly) {
  add(kPair, {{0}, {1, 0, 35, LifeState::failed}});
  file(1, sources[0].state(Kind::hello, 0, 40, 0));
  lose(1, 1, 1, Arrival::segments);
  EXPECT_FALSE(at(1).table.current().has_lost_lives());
}

TEST_F(Attend, ALateGoodbyeIsMissedOnlyForWorkersThatRanSinceItsLoss) {
  add(kPair, {{0}});
  lose(add(kPair, {{1, 0, 5}}, 15), 0, 1);
  file(4, sources[1].state(Kind::goodbye, 1, 20, 1));
  EXPECT_THAT(at(4).spec.missed, IsEmpty());
}

TEST_F(Attend, AWorkerThatIsOpenedAgainHadEndedBeforeTheWindow) {
  add(kPair, {{0}, {1, 0, 5}, {1, 25}});
  EXPECT_THAT(at(2).spec.ended, ElementsAre(1));
  EXPECT_THAT(at(3).spec.ended, IsEmpty());
}

TEST_F(Attend, ASourceThatLostOnlyItsWatermarkIsSilent) {
  lose(add(kPair, {{0}, {1}}), 1, 1, Arrival::segments);
  EXPECT_THAT(at(1).spec.silent, ElementsAre(0, 1));
}

TEST_F(Attend, ALifeThatFailsDisplacesNoSuccessorInThatSlice) {
  add(kPair, {{0}, {1, 0, 15, LifeState::failed}});
  add(kPair, {{1, 15}});
  EXPECT_THAT(at(1).set_aside, IsEmpty());
}

TEST_F(Attend, AJobThatRestsHasNoReportsAndStaysOpen) {
  add(kPair, {{0, 0, 5}, {1, 0, 5}, {0, 45}});
  EXPECT_FALSE(at(2).reported || at(2).over);
  EXPECT_TRUE(is_complete(4));
  EXPECT_EQ(at(4).spec.generation, 1);
}

TEST_F(Attend, AJobIsOverWithItsLastGoodbye) {
  add(kPair, {{0, 0, 15}}, 15);
  EXPECT_TRUE(at(1).reported && at(1).over);
  EXPECT_FALSE(at(2).reported);
}

TEST_F(Attend, OneThatFailedIsReportedForAMinute) {
  add(kPair, {{0, 0, 15}, {1, 0, 15, LifeState::failed}}, 15);
  EXPECT_TRUE(at(kLeaseWindows).reported && !at(kLeaseWindows).over);
  EXPECT_TRUE(at(1 + kLeaseWindows).over);
  EXPECT_FALSE(at(2 + kLeaseWindows).reported);
}

TEST_F(Attend, AnElasticWindowSetsAsideTheWorkersThatAreOverTheLimit) {
  std::vector<ScriptedLife> lives(kMaxWorkers / 4);
  for (WorkerId first = 0; first < kMaxWorkers; first += lives.size()) {
    for (WorkerId i = 0; i < lives.size(); ++i) lives[i].worker = first + i;
    add({}, lives);
  }
  add({}, {{70'000, 0}});
  EXPECT_THAT(at(0).spec.refused_events, ElementsAre(std::pair(70'000, kSlicesPerWindow * kEventsInASegment)));
}

TEST_F(Attend, SoDoSourcesThatFallSilentWithWorkersByTheThousand) {
  constexpr int kSources = 12;
  for (int id = 0; id <= kSources; ++id) add({}, {{static_cast<WorkerId>(id)}});
  for (int turn = 1; turn <= kSources; ++turn) {
    wire::Statement hello = sources[turn].state(Kind::hello, turn, turn * kSlicesPerWindow, turn);
    for (WorkerId i = 0; i < kMaxWorkers; ++i)
      hello.lives.emplace_back(hello.lives.front()).worker = turn * kMaxWorkers + i;
    file(turn, hello);
    lose(sources[turn].id, turn, 80);
  }
  EXPECT_LT(pack(at(kSources).table).size(), 2 * kMiB);
  const analysis::WindowSpec& spec = at(kSources + 1).spec;
  for (WorkerId first = 1; first <= kSources; ++first)
    EXPECT_EQ(std::ranges::count(spec.silent, first) + std::ranges::count(spec.refused, first), 1) << first;
  const auto announces_it = [](const Attendance& each) {
    return std::ranges::binary_search(each.spec.expired, kMaxWorkers);
  };
  EXPECT_EQ(std::ranges::count_if(results, announces_it), 1);
}

TEST_F(Attend, AProcessThatRunsAnotherProgramHasEndedItsEarlierSources) {
  const wire::Whereabouts before{1, 10, 500, 1};
  for (const auto& [after, has_ended] : {std::pair(wire::Whereabouts{1, 10, 500, 2}, true),
                                         {before, false},
                                         {{1, 10, 501, 2}, false},
                                         {{2, 10, 500, 2}, false}}) {
    sources.clear();
    results.clear();
    lose(add({"a", 1}, {{0}}), 1, 5);
    add({"a", 1}, {{0, 15}});
    tampers[0] = tampers[1] = [&, after = after](FencedWindow& fenced) {
      for (wire::Statement& each : fenced.statements) each.whereabouts = each.source == 1 ? before : after;
    };
    EXPECT_EQ(is_complete(3), has_ended);
  }
}

TEST_F(Attend, AWorkerThatOnlyASecondLateHelloNamesWasMissed) {
  lose(add({}, {{0}, {1, 25}}), 1, 4);
  wire::Statement hello = sources.back().state(Kind::hello, 4, 41, 4);  // the first has told of the lost windows
  hello.lives.back().earlier_windows = 0;
  file(4, hello);
  EXPECT_THAT(at(4).spec.missed, ElementsAre(1));
  EXPECT_EQ(at(4).spec.missed_from, kFirstWindow + 2);
}

TEST_F(Attend, SoWasOneThatHasEndedSince) {
  lose(add({}, {{0}, {1, 25, 35}}), 1, 4);
  wire::Statement hello = sources.back().state(Kind::hello, 4, 41, 4);
  hello.lives.back().earlier_windows = 0;
  file(4, hello);
  EXPECT_THAT(at(4).spec.missed, ElementsAre(1));
}

TEST_F(Attend, AndOneOfASourceThatHadBeenReplaced) {
  lose(add({}, {{0}, {1, 45}}), 1, 6);
  add({}, {{0, 15}});
  wire::Statement hello = sources.front().state(Kind::hello, 6, 61, 6);
  hello.lives.back().earlier_windows = 0;
  file(6, hello);
  ASSERT_THAT(at(5).spec.replaced, ElementsAre(0));
  EXPECT_THAT(at(6).spec.missed, ElementsAre(1));
}

TEST_F(Attend, AndOneOfANewSourceWhoseTwoHellosShareAWindow) {
  add({}, {{7}});
  lose(add({}, {{0, 12}, {1, 25}}), 1, 4);
  wire::Statement told = sources.back().state(Kind::hello, 1, 15, 1);
  const wire::Statement second = sources.back().state(Kind::hello, 4, 41, 4);
  told.deadline = second.deadline;
  tampers[4] = [&](FencedWindow& fenced) { fenced.statements.insert(fenced.statements.end(), {second, told}); };
  EXPECT_THAT(at(4).spec.missed, ElementsAre(0, 1));
}

TEST_F(Attend, AndOneOfASourceThatARestoreHasLost) {
  add({}, {{7}});
  lose(add({}, {{0, 12}}), 1, 4);
  wire::Statement hello = sources.back().state(Kind::hello, 4, 41, 4);  // all was acknowledged before the restore
  hello.lives.back().earlier_windows = 0;
  file(4, hello);
  EXPECT_THAT(at(4).spec.missed, ElementsAre(0));
  EXPECT_EQ(at(4).spec.missed_from, kFirstWindow + 1);
}

}  // namespace
}  // namespace holdup::assembler
