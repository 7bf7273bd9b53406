// Each rule of attendance.hpp and precedence.hpp, in the shortest story that needs it.
#include <gmock/gmock.h>

#include "analysis/open_bugs.hpp"
#include "assembler/bare_attendance.hpp"
#include "assembler/scripted_source.hpp"

namespace holdup::assembler {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::LifeState;
using Kind = wire::Statement::Kind;

const wire::Launch kPair{"a", 2}, kUnnamed{"", 2};

class Attend : public testing::Test {
 protected:
  // Returns the number of the source.
  wire::SourceId add(const wire::Launch& launch, std::vector<ScriptedLife> lives, int goodbye = kForEver,
                     int killed = kForEver) {
    if (sources.empty()) table = table_of_new_job(launch);
    return sources.emplace_back(sources.size() + 1, launch, std::move(lives), goodbye, killed).id;
  }
  void lose(wire::SourceId id, int first, int last, Arrival arrival = Arrival::nothing) {
    for (int window = first; window <= last; ++window) losses[{id, window}] = arrival;
  }
  // Decides the windows through this one, if that is still to do.
  const Attendance& at(int window) {
    while (std::ssize(results) <= window) {
      const auto next = static_cast<int>(results.size());
      FencedWindow fenced = empty_window(next);
      for (const ScriptedSource& source : sources) {
        int from = next;
        while (losses.contains({source.id, from - 1})) --from;
        const auto loss = losses.find({source.id, next});
        source.deliver(fenced, loss == losses.end() ? Arrival::all : loss->second, from);
      }
      tell_of_deaths(fenced);
      if (tampers.contains(next)) tampers.at(next)(fenced);
      table = results
                  .emplace_back((next >= bare.first && next <= bare.second ? take_bare_attendance : take_attendance)(
                      table, fenced))
                  .table;
    }
    return results[window];
  }
  // All the sources share a machine.
  void tell_of_deaths(FencedWindow& fenced) const {
    for (const ScriptedSource& source : sources) {
      if (window_at(time_at(source.killed)) <= fenced.window && !fenced.statements.empty())
        fenced.statements.back().deaths[source.id] = time_at(source.killed);
    }
  }
  bool is_complete(int window) {
    return at(window).reported && at(window).spec.silent.empty() && at(window).spec.refused.empty();
  }
  void file(int window, const wire::Statement& statement) {
    tampers[window] = [statement](FencedWindow& fenced) { fenced.statements.push_back(statement); };
  }
  // As the peer with its will files it, from the window before on.
  void stop(wire::SourceId id, int slice, const std::vector<wire::Life>& opened = {}, bool had_vouched = false) {
    const wire::Statement statement{.kind = Kind::stop,
                                    .source = id,
                                    .launch = sources.at(id - 1).launch,
                                    .lives = opened,
                                    .coordinated = had_vouched,
                                    .stopped_at = window_start(kFirstWindow) + slice * kSliceLength};
    file(slice / kSlicesPerWindow - 1, statement);
    file(slice / kSlicesPerWindow, statement);
  }

  std::vector<ScriptedSource> sources;
  std::map<std::pair<wire::SourceId, int>, Arrival> losses;
  std::map<int, std::function<void(FencedWindow&)>> tampers;
  std::pair<int, int> bare{-1, -1};  // the first and last window whose attendance fails
  cluster::SourceTable table;
  std::deque<Attendance> results;
};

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
  const std::vector<ScriptedLife> lives{{0}, {1, 0, 82}, {2, 0, 5, LifeState::failed}, {3, 0, 65, LifeState::failed}};
  stop(add({"a", 5}, lives, kForEver, 85), 85, {{4}});
  EXPECT_THAT(at(7).spec.terminated, IsEmpty());
  EXPECT_THAT(at(8).spec.silent, ElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(at(8).spec.terminated, ElementsAre(0, 1, 3, 4));
  EXPECT_FALSE(at(8).table.has_sources());
  EXPECT_THAT(at(9).spec.silent, ElementsAre(0, 2, 3, 4));
  EXPECT_THAT(at(9).spec.terminated, ElementsAre(0, 3, 4));
}

TEST_F(Attend, AStopTerminatesAWorkerThatWasReopenedInTheSliceOfItsStatedEnd) {
  stop(add({"a", 1}, {{0, 12, 12}, {0, 12}}, kForEver, 13), 13);
  tampers[1] = [stops = tampers[1]](FencedWindow& fenced) {  // the hello was made between the two lives
    fenced.statements.front().lives = {{0, LifeState::ended, time_at(12), time_at(12) + kMillisecond}};
    stops(fenced);
  };
  EXPECT_THAT(at(2).spec.terminated, ElementsAre(0));
}

TEST_F(Attend, AStopExplainsTheWindowWhoseWatermarkItTookWithIt) {
  add({}, {{0}});
  stop(add({}, {{7}}, kForEver, 19), 20, {{8}});
  EXPECT_THAT(at(1).spec.terminated, ElementsAre(7, 8));
  EXPECT_THAT(at(2).spec.terminated, ElementsAre(7, 8));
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

TEST_F(Attend, ACoordinatorsStopDismissesThoseThatItHadVouchedFor) {
  add({}, {{7}});
  stop(add({}, {{0}}, kForEver, 25), 25, {}, true);
  tampers[1] = [](FencedWindow& fenced) {
    fenced.statements.back().vouches = {{100, 10, window_start(fenced.window)}};
  };
  EXPECT_THAT(at(1).spec.silent, ElementsAre(100));
  EXPECT_THAT(at(2).spec.terminated, ElementsAre(0, 100));
  EXPECT_TRUE(is_complete(3));
}

TEST_F(Attend, AVouchIsOwedAgainIfItsBlocksEarlierUserIsStopped) {
  add({}, {{0}});
  const wire::SourceId earlier = add({}, {{100}}, kForEver, 45);
  stop(earlier, 45);
  const Nanos start = window_start(kFirstWindow);
  const wire::Vouch released{100, 8, start, wire::Dismissal::stopped, start + 2 * kSecond, 0, true};
  for (int window = 0; window < 8; ++window) {
    tampers[window] = [=, stops = tampers[window]](FencedWindow& fenced) {
      for (wire::Statement& each : fenced.statements) {
        if (each.source != earlier) each.vouches = {released, {100, 8, start + 3 * kSecond}};
      }
      if (stops) stops(fenced);
    };
  }
  EXPECT_THAT(at(3).spec.silent, IsEmpty());
  EXPECT_THAT(at(3).spec.refused, ElementsAre(100));
  EXPECT_THAT(at(7).spec.silent, ElementsAre(100));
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
  EXPECT_FALSE(is_complete(30));
  EXPECT_TRUE(is_complete(80));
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

TEST_F(Attend, AVouchThatAClocksJumpHasMovedIsNotInDoubt) {
  add({}, {{0}});
  add({}, {{20, 5}});
  for (int window = 0; window <= 9; ++window) {
    const int step = window < 5 ? 0 : 40;
    tampers[window] = [step](FencedWindow& fenced) {
      fenced.statements.front().vouches = {
          {.first = 20, .count = 10, .began = time_at(4 + step), .serial = 1, .coordinated_from = time_at(1 + step)}};
    };
  }
  EXPECT_TRUE(is_complete(9));
}

TEST_F(Attend, NorIsItOwedIfItsProcessHadFinished) {
  add({}, {{0}});
  add({}, {{20, 5, 25}}, 25);
  for (int window = 0; window <= 9; ++window) {
    const int step = window < 5 ? 0 : 40;
    tampers[window] = [step](FencedWindow& fenced) {
      fenced.statements.front().vouches = {
          {.first = 20, .count = 10, .began = time_at(4 + step), .serial = 1, .coordinated_from = time_at(1 + step)}};
    };
  }
  EXPECT_OPEN_BUG(1112, at(9).spec.silent, IsEmpty());
}

TEST_F(Attend, AVouchThatAnothersStopReleasedStandsOnceItIsStatedAgain) {
  add({}, {{0}});
  lose(add({}, {{20}}), 6, 20);
  stop(add({}, {{1}}, kForEver, 25), 25, {}, true);
  for (const int window : {0, 1, 4, 5, 6, 7, 8}) {
    tampers[window] = [](FencedWindow& fenced) { fenced.statements.front().vouches = {{20, 10, time_at(0)}}; };
  }
  EXPECT_THAT(at(8).spec.silent, ElementsAre(20));
  EXPECT_THAT(at(8).spec.terminated, IsEmpty());
}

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

TEST_F(Attend, ASourceThatOnlyABareAttendanceHeardIsListedUntilItExpires) {
  add({}, {{0}});
  lose(add({}, {{7, 25}}), 3, 70);
  bare = {2, 2};
  EXPECT_THAT(at(61).spec.refused, ElementsAre(7));
  EXPECT_THAT(at(62).spec.expired, ElementsAre(7));
  EXPECT_TRUE(is_complete(63));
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
  EXPECT_THAT(at(1 + kLeaseWindows).spec.expired, ElementsAre(1));
  EXPECT_TRUE(is_complete(2 + kLeaseWindows));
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
    file(3, again.state(Kind::goodbye, 3, 40, 3));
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

TEST_F(Attend, AProcessThatWasToldToStopSaysSo) {
  add(kPair, {{0}, {1, 0, 15, LifeState::terminated}});
  EXPECT_THAT(at(2).spec.silent, ElementsAre(1));
  EXPECT_THAT(at(2).spec.terminated, ElementsAre(1));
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

TEST_F(Attend, AWorkerThatRestedInALateHelloMayHaveBeenOpenedSince) {
  add(kPair, {{0}});
  lose(add(kPair, {{1, 0, 5}, {1, 25}}), 0, 4);
  file(4, sources[1].state(Kind::hello, 1, 15, 1));
  EXPECT_THAT(at(4).spec.missed, ElementsAre(1));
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

}  // namespace
}  // namespace holdup::assembler
