// The kind and the cause follow what has changed, and not what was always there.
#include "analysis/job_matchers.hpp"
#include "analysis/numbers.hpp"

namespace holdup::analysis {
namespace {

constexpr Nanos kChangeAt = ms(10'000);

void give_signs(Script& script, WorkerId id, Nanos from, Nanos until, const segment::Vitals& signs) {
  for (Nanos time = from; time < until; time += kSliceLength) script[id].vitals[time] = signs;
}

// Each run calls a service for 8 ms and computes for 2, until one of the two grows by 10 ms.
Json verdict_on_a_mixed_chain(bool computes_more) {
  Script script = computing([](WorkerId, Nanos now) { return now < kChangeAt ? ms(10) : ms(20); }).write(16);
  for (WorkerId id = 0; id < 8; ++id) {
    give_signs(script, id, 0, kChangeAt, {.cpu_ns = ms(20), .run_queue_ns = 0});
    give_signs(script, id, kChangeAt, ms(16'000), {.cpu_ns = computes_more ? ms(60) : ms(10), .run_queue_ns = 0});
  }
  return reports(script, 16).back()["verdict"];
}

TEST(WhatChanged, ACallThatWasAlwaysThereIsNotTheCause) {
  const Json verdict = verdict_on_a_mixed_chain(true);
  EXPECT_EQ(verdict["kind"], "slow_operator");
  EXPECT_EQ(verdict["cause"], "unknown");
  EXPECT_THAT(verdict["text"], HasSubstr("spent computing"));
  EXPECT_EQ(verdict_on_a_mixed_chain(false)["cause"], "blocked");
}

// Rank 3's records take three times as long in `backward`, and perhaps in `optimizer`.
Json verdict_on_longer_inputs(bool slows_all) {
  const auto work = [=](WorkerId id, Nanos now) {
    const int times = id == 3 && now >= kChangeAt ? 3 : 1;
    return std::vector<Piece>{{"backward", times * ms(40), 16}, {"optimizer", (slows_all ? times : 1) * ms(4)}};
  };
  Script script = Ranks{work}.write(35);
  for (WorkerId id = 0; id < 8; ++id) {
    give_signs(script, id, 0, kChangeAt, {.cpu_ns = ms(99), .run_queue_ns = 0});
    give_signs(script, id, kChangeAt, ms(35'000), {.cpu_ns = id == 3 ? ms(99) : ms(35), .run_queue_ns = 0});
  }
  return reports(script, 35).back()["verdict"];
}

TEST(WhatChanged, ACoreIsNotSlowIfAnotherOperatorIsAsQuickOnIt) {
  const Json verdict = verdict_on_longer_inputs(false);
  EXPECT_EQ(verdict["worker"], 3);
  EXPECT_EQ(verdict["cause"], "unknown");
  EXPECT_EQ(verdict["restart_helps"], false);
  EXPECT_THAT(verdict["advice"], HasSubstr("input of backward"));
  EXPECT_EQ(verdict_on_longer_inputs(true)["cause"], "slow_core");
}

TEST(WhatChanged, TheHandlingOfMessagesDoesNotClearACore) {
  const auto work = [](WorkerId id, Nanos now) {
    std::vector<Piece> pieces(50, {"exchange", 12 * kMicrosecond});
    pieces.push_back({"enrich", id == 3 && now >= kChangeAt ? ms(150) : ms(50), 16});
    return pieces;
  };
  Script script = Ranks{work, 4}.write(16);
  give_signs(script, 3, 0, ms(16'000), {.cpu_ns = ms(99), .run_queue_ns = 0});
  EXPECT_EQ(reports(script, 16).back()["verdict"]["cause"], "slow_core");
}

TEST(WhatChanged, RecordsAreNoHeavierIfOneOperatorTakesThemAsQuickly) {
  const auto work = [](WorkerId id, Nanos now) {
    const int times = id == 3 && now >= kChangeAt ? 3 : 1;
    return std::vector<Piece>{{"read", ms(4), 16}, {"enrich", times * ms(40), 16}, {"exchange", ms(4)}};
  };
  Script script = Ranks{work}.write(16);
  give_signs(script, 3, 0, ms(16'000), {.cpu_ns = ms(99), .run_queue_ns = 0});
  EXPECT_EQ(reports(script, 16).back()["verdict"]["cause"], "slow_core");
}

// Ranks are two to a process. Those of `spilling` come to read their input back before they work.
Json verdict_on_a_spill(const std::set<WorkerId>& spilling) {
  const auto work = [&](WorkerId id, Nanos now) {
    std::vector<Piece> pieces{{"combine", ms(40), 100}};
    if (now >= kChangeAt && spilling.contains(id)) pieces.insert(pieces.begin(), {"unspill", ms(100)});
    return pieces;
  };
  Script script = Ranks{work}.write(16);
  for (WorkerId id = 0; id < 8; ++id) script[id].names.process = "p" + std::to_string(id / 2);
  return reports(script, 16).back()["verdict"];
}

TEST(WhatChanged, WorkThatIsNewInOneProcessIsThatProcesss) {
  const Json verdict = verdict_on_a_spill({4, 5});
  EXPECT_EQ(verdict["kind"], "slow_worker");
  EXPECT_EQ(verdict["process"], "p2");
  EXPECT_EQ(verdict["restart_helps"], false);
  EXPECT_EQ(verdict_on_a_spill({1, 4, 5})["kind"], "slow_operator");
}

// A source fills a batch for one of three brokers after another, and keeps it open until that broker is free.
std::vector<Json> with_open_batches(const std::function<Nanos(Nanos records)>& slow_cost) {
  constexpr int kWindows = 20;
  Script script(4);
  std::vector<Nanos> free(4);
  for (Nanos now = 0, turn = 0; now < kWindows * kSecond - ms(300); ++turn) {
    const WorkerId id = 1 + turn % 3;
    const Nanos sent = std::max(now + ms(10), free[id]), records = (sent - now) / (ms(1) / 10);
    script.run(0, sent - ms(1), "produce", records);
    script.message(0, sent, id, sent + kHop);
    script.wait(0, sent + 1);
    script.wait(id, sent);
    script.run(id, sent + kHop, "append", records);
    free[id] = sent + kHop + (id == 2 && now >= kChangeAt ? slow_cost(records) : records * ms(6) / 100);
    script.add(id, free[id] - 1, Kind::output);
    script.wait(id, free[id]++);
    now = sent;
  }
  return reports(script, kWindows - 1);
}

TEST(WhatChanged, ASlowReceiverThatGetsLargerBatchesHasNoHotKey) {
  EXPECT_THAT(answers(with_open_batches([](Nanos) { return ms(80); }), 13), ElementsAre("slower slow_worker 2"));
}

// Every ten seconds from `first`, one batch of each scorer also fires its windows.
std::vector<Json> with_bursts(Nanos first) {
  const auto cost = [=](WorkerId, Nanos now) {
    return now >= first && (now - first) % ms(10'000) < ms(80) ? ms(700) : ms(40);
  };
  return Stream{.cost = cost}.play(75);
}

TEST(Bursts, ThoseThatAJobHasAlwaysHadAreStanding) {
  const std::vector<Json> all = with_bursts(ms(8500));
  EXPECT_THAT(answers(all, 22), ElementsAre("fine none", "fine slow_operator score standing"));
  EXPECT_THAT(all[69]["verdict"]["text"], HasSubstr("burst of work"));
}

TEST(Bursts, ThoseThatBeginLaterAreAHarm) {
  EXPECT_THAT(answers(with_bursts(ms(38'500)), 60), Contains("slower slow_operator score"));
}

// Timers take a part of each run that swings severalfold from second to second.
Ranks with_timers(const std::function<Piece(WorkerId, Nanos now)>& task) {
  return {[task](WorkerId id, Nanos now) {
    Piece piece = task(id, now);
    piece.records = piece.records * (40 + mix(id, now / kSecond) % 120) / 100;
    return std::vector<Piece>{piece};
  }};
}

TEST(RestlessStages, NobodyIsAccusedOfWhatSwings) {
  const auto task = [](WorkerId, Nanos) { return Piece{"join", ms(20), 100}; };
  EXPECT_THAT(answers(with_timers(task).play(60), 8), ElementsAre("fine none"));
}

TEST(RestlessStages, AWorkerThatStaysFarSlowerIsNamedBeforeItsMeanShowsIt) {
  const auto task = [](WorkerId id, Nanos now) {
    return Piece{"join", ms(20), id == 3 && now >= ms(20'000) ? 30U : 100U};
  };
  EXPECT_THAT(answers(with_timers(task).play(32), 25), ElementsAre(HasSubstr("slow_worker 3")));
}

// Six subtasks always have input, and share a disk that stalls one after another for up to seconds at a time.
TEST(RestlessStages, WorkersThatStallInTurnOnWhatTheyShareAreTheirStage) {
  constexpr WorkerId kSubtasks = 6, kSource = kSubtasks;
  constexpr int kWindows = 50;
  Script script(kSubtasks + 1);
  for (WorkerId id = 0; id < kSubtasks; ++id) {
    script[id].names = {.process = "tm-" + std::to_string(id / 2), .host = "node-" + std::to_string(id / 2)};
    for (Nanos now = ms(1 + id), run = 0; now < kWindows * kSecond; ++run) {
      script.message(kSource, now - kHop, id, now);
      script.run(id, now, "aggregate");
      const Nanos stall = mix(id, run) % (now < ms(15'000) ? 40 : 5) == 0 ? ms(500 + mix(run, id) % 2500) : 0;
      now += ms(100 + mix(run, id + 7) % 200) + stall;
      script.add(id, now - 2, Kind::records, 0, 600);
      script.add(id, now - 1, Kind::output);
    }
  }
  script.wait(kSource, 0);
  const std::set<std::string> found = answers(reports(script, kWindows), 20);
  EXPECT_THAT(found, testing::Each(testing::Not(testing::ContainsRegex("slow_worker|skew"))));
  EXPECT_THAT(found, Contains(HasSubstr("slow_operator aggregate")));
}

TEST(RestlessStages, AHotKeyShowsOverSeveralWindowsThoughItsRecordsAreCheap) {
  const auto task = [](WorkerId id, Nanos now) {
    return Piece{"join", ms(20), id == 3 && now >= kChangeAt ? 300U : 100U};
  };
  EXPECT_THAT(answers(with_timers(task).play(40), 20), ElementsAre(HasSubstr("skew 3")));
}

}  // namespace
}  // namespace holdup::analysis
