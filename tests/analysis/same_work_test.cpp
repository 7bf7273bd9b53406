// A restart is advised only where the same work takes longer, and only a worker that is not slow is left alone.
#include "analysis/job_matchers.hpp"
#include "analysis/judge/cause.hpp"
#include "analysis/judge/confirmation.hpp"
#include "analysis/tasks.hpp"

namespace holdup::analysis {
namespace {

constexpr Nanos kWorkDiffers = ms(12'000);

std::ptrdiff_t restarts_advised(const std::vector<Json>& all) {
  return std::ranges::count_if(all, [](const Json& report) { return report["verdict"].value("restart_helps", false); });
}

// Every 100 ms a source deals each of four scorers a batch, which takes 12 ms and 80 µs a record. The first `quiet` of
// them come to get 5 records and not 100, and the first to take `slowness` times as long.
std::vector<Json> with_quiet_partitions(WorkerId quiet, int slowness = 1, Nanos from = kWorkDiffers) {
  constexpr int kWindows = 40;
  Script script(5);
  for (Nanos now = 0; now < kWindows * kSecond; now += ms(100)) {
    std::uint64_t all = 0;
    for (WorkerId id = 1; id <= 4; ++id) {
      const Nanos records = id <= quiet && now >= from ? 5 : 100, begun = now + ms(1) + kHop;
      const Nanos done = begun + (ms(12) + 80 * kMicrosecond * records) * (id == 1 && now >= from ? slowness : 1);
      script.wait(id, now);
      script.message(0, now + ms(1), id, begun);
      script.run(id, begun, "score", records);
      script.output(id, done, records, done - now);
      script.wait(id, done);
      all += records;
    }
    script.run(0, now, "read", all);
    script.wait(0, now + ms(1));
    script[0].vitals[now] = {.backlog = 0};
  }
  return reports(script, kWindows);
}

TEST(SameWork, RecordsThatComeInSmallerBatchesAreNoFault) {
  for (WorkerId quiet = 1; quiet <= 4; ++quiet)
    EXPECT_THAT(answers(with_quiet_partitions(quiet), 0), testing::IsSubsetOf({"fine none", "unknown unknown"}))
        << quiet;
  EXPECT_THAT(answers(with_quiet_partitions(1, 1, 0), 10), ElementsAre("fine none"));
}

// The scorers work on, but no result comes out any more. Much later the source, which is mostly idle, gets slower.
TEST(SameWork, ASourceWithTimeToSpareIsNotWhyResultsHaveCeased) {
  constexpr int kWindows = 70;
  Script script(5);
  for (Nanos now = 0, turn = 0; now < kWindows * kSecond; now += ms(20), ++turn) {
    const auto id = static_cast<WorkerId>(1 + turn % 4);
    const Nanos read = now + (now < ms(45'000) ? ms(1) : ms(2)), done = read + kHop + ms(20);
    script.run(0, now, "read", 100);
    if (turn < 4) script.wait(id, now);
    script.message(0, read, id, read + kHop);
    script.wait(0, read);
    script.run(id, read + kHop, "score", 100);
    if (now < ms(15'000)) script.output(id, done, 100, done - now);
    script.wait(id, done);
  }
  const std::vector<Json> all = reports(script, kWindows);
  EXPECT_EQ(restarts_advised(all), 0);
  EXPECT_THAT(answers(all, 0), testing::Not(testing::Contains("slower slow_operator 0")));
}

TEST(SameWork, ASlowWorkerIsNamedThoughItsBatchesAreSmall) {
  EXPECT_THAT(answers(with_quiet_partitions(1, 6), 15), testing::Each(testing::EndsWith(" slow_worker 1")));
}

// Four workers each score records for 40 ms at a time, and the first `slow` of them come to get through a fifth as
// many.
std::vector<Json> with_timed_batches(WorkerId slow, bool meet, bool tell_backlog) {
  Script script(4);
  std::uint64_t step = 0;
  for (Nanos now = 0; now < ms(30'000); now += ms(45), ++step) {
    for (WorkerId id = 0; id < 4; ++id) {
      const bool is_slow = id < slow && now >= kWorkDiffers;
      script.run(id, now, "score", is_slow ? 20 : 100);
      script.output(id, now + ms(40), is_slow ? 20 : 100);
      const Nanos done = now + ms(40) + mix(id, step) % 1000;
      meet ? script.add(id, done, Kind::wait_group, 0, step) : script.wait(id, done);
      if (tell_backlog)
        script[id].vitals[now - now % kSliceLength] = {.backlog = is_slow ? 80 + (now - kWorkDiffers) / ms(1) : 0};
    }
  }
  return reports(script, 29);
}

TEST(SameWork, BatchesThatATimerCutsAreSmallerBecauseTheirWorkerIsSlow) {
  for (const bool meet : {false, true}) {
    for (const bool tell_backlog : {false, true}) {
      const std::vector<Json> one = with_timed_batches(1, meet, tell_backlog);
      EXPECT_THAT(answers(one, 18), ElementsAre("slower slow_worker 0")) << meet << tell_backlog;
      // Without a backlog, it may as well get less input.
      EXPECT_EQ(one.back()["verdict"].contains("machine_unsure"), !tell_backlog) << meet;
      EXPECT_THAT(answers(with_timed_batches(4, meet, tell_backlog), 18), ElementsAre("slower slow_operator score"))
          << meet << tell_backlog;
    }
  }
}

TEST(SameWork, ADriverThatOnlyPollsIsNotSlow) {
  Script script(2);
  for (Nanos now = 0; now < ms(25'000); now += ms(50)) {
    const bool polls = now >= kWorkDiffers;
    const Nanos answered = now + (polls ? ms(5) + 2 * kHop : ms(45) - kHop);
    script.run(0, now, "schedule", polls ? 1 : 4);
    script.wait(1, now);
    script.message(0, now + ms(5), 1, now + ms(5) + kHop);
    script.wait(0, now + ms(5));
    script.run(1, now + ms(5) + kHop, polls ? "ping" : "map", polls ? 0 : 100);
    script.message(1, answered, 0, answered + kHop);
    script.wait(1, answered);
    script.run(0, answered + kHop, "schedule", polls ? 1 : 4);
    if (!polls) script.add(0, answered + ms(5), Kind::output);
    if (polls) script.wait(0, answered + ms(5) + kHop);
  }
  const std::vector<Json> all = reports(script, 25);
  EXPECT_EQ(restarts_advised(all), 0);
  EXPECT_THAT(answers(all, 16), testing::Each(testing::EndsWith(" unexplained")));
}

// Rank 0's forward pass comes to take five times as long on its core, and perhaps its backward pass too.
Json verdict_on_a_longer_forward_pass(bool slows_all) {
  const auto work = [=](WorkerId id, Nanos now) {
    const int times = id == 0 && now >= kWorkDiffers ? 5 : 1;
    return std::vector<Piece>{{"forward", times * ms(15), 64}, {"backward", (slows_all ? times : 1) * ms(25), 64}};
  };
  Script script = Ranks{work, 2}.write(40);
  for (Nanos now = 0; now < ms(40'000); now += kSliceLength)
    script[0].vitals[now] = {.cpu_ns = ms(99), .run_queue_ns = 0};
  return reports(script, 40).back()["verdict"];
}

TEST(SameWork, ACoreIsNotSlowIfItTakesTheSameRecordsAsQuicklyInAnotherOperator) {
  const Json metrics = verdict_on_a_longer_forward_pass(false), core = verdict_on_a_longer_forward_pass(true);
  EXPECT_EQ(metrics["worker"], 0);
  EXPECT_EQ(metrics["cause"], "unknown");
  EXPECT_EQ(metrics["restart_helps"], false);
  EXPECT_EQ(core["cause"], "slow_core");
  EXPECT_EQ(core["restart_helps"], true);
}

// Steps take 700 ms, or twice that on a rank with a costly batch.
std::vector<Json> with_costly_batches(const std::function<bool(WorkerId, Nanos since)>& is_costly) {
  return computing([&](WorkerId id, Nanos now) {
           return now >= kWorkDiffers && is_costly(id, now - kWorkDiffers) ? ms(1500) : ms(700);
         })
      .play(40);
}

TEST(SameWork, AFewLongRunsDoNotShowASlowMachine) {
  const std::vector<Json> few =
      with_costly_batches([](WorkerId id, Nanos since) { return id == 2 && since < ms(6000); });
  EXPECT_THAT(answers(few, 0), Contains("slower slow_worker 2"));
  EXPECT_EQ(restarts_advised(few), 0);
  EXPECT_GT(restarts_advised(with_costly_batches([](WorkerId id, Nanos) { return id == 2; })), 15);
}

// Three other ranks are slow for a second each. Then rank 5 is, for some seconds or for good.
TEST(SameWork, WhereMachinesRecoverOneMustStaySlowToBeRestarted) {
  for (const Nanos length : {ms(12'000), kForGood}) {
    const auto cost = [=](WorkerId id, Nanos now) {
      const bool is_slow =
          id == 5 ? now >= ms(20'000) && now < ms(20'000) + length : id < 3 && now / kSecond == 8 + 3 * id;
      return is_slow ? ms(36) : ms(20);
    };
    const std::vector<Json> all = computing(cost).play(45);
    EXPECT_EQ(all[29]["verdict"].value("worker", -1), 5);
    EXPECT_EQ(all[29]["verdict"]["confirmed"], true);
    EXPECT_EQ(restarts_advised(all) > 0, length == kForGood);
  }
}

// Its records are told only at its end, which the others reach sooner.
TEST(SameWork, AFirstTaskThatStillRunsIsNotOneRecord) {
  const auto task = [](int partition, WorkerId, Nanos) { return Task{.size = partition == 0 ? 900 : 100}; };
  const Tasks job{.task = task, .workers = 8, .partitions = 64, .usual = ms(2000), .counts = Tasks::Counts::last};
  for (const Json& report : job.play(20))
    EXPECT_THAT(report["verdict"].dump(), Not(testing::ContainsRegex("[0-9]{3}x longer")));
}

TEST(SameWork, OfTwoSlowWorkersNeitherIsLeftAlone) {
  // Each worker passes its part on to the next, and waits for the last one's.
  Script script(6);
  for (Nanos now = 0; now < ms(25'000);) {
    for (WorkerId id = 0; id < 6; ++id) {
      script.run(id, now, "relay", 100);
      now += (id == 2 || id == 3) && now >= kWorkDiffers ? ms(17) - ms(id) : ms(4);
      script.message(id, now, (id + 1) % 6, now + kHop);
      script.wait(id, std::exchange(now, now + kHop));
    }
  }
  const Json verdict = reports(script, 24).back()["verdict"];
  EXPECT_EQ(verdict["worker"], 2);
  EXPECT_THAT(verdict["advice"], Not(HasSubstr("Leave")));
}

TEST(SameWork, TheAdviceNamesNoHostWhileTheMachineIsUnsure) {
  for (const std::uint64_t records : {0, 100}) {
    for (const char* process : {"solver", "solver@node-7", "node-7"}) {
      const auto work = [=](WorkerId id, Nanos now) {
        return std::vector<Piece>{{"compute", id == 3 && now >= kWorkDiffers ? ms(60) : ms(20), records}};
      };
      Script script = Ranks{work, 4}.write(18);
      script[3].names = {.process = process, .host = "node-7"};
      const Json verdict = reports(script, 18).back()["verdict"];
      EXPECT_EQ(verdict.contains("machine_unsure"), records == 0);
      EXPECT_EQ(verdict["advice"].get<std::string>().find("node-7") == std::string::npos, records == 0) << verdict;
    }
  }
}

// Three workers get eight tasks each every 5 s. Worker 2 comes to be blocked for twice as long again in each.
TEST(SameWork, ASecondWithoutWorkSaysNothingOfAWorkersCore) {
  Script script(4);
  for (Nanos batch = 0; batch < ms(70'000); batch += ms(5000)) {
    script.run(0, batch, "plan");
    for (WorkerId id = 1; id < 4; ++id) {
      const Nanos task = id == 2 && batch >= ms(25'000) ? ms(300) : ms(100), done = batch + kHop + 8 * task + id;
      script.wait(id, batch);
      script.message(0, batch + id, id, batch + kHop);
      for (int i = 0; i < 8; ++i) {
        script.run(id, batch + kHop + i * task, "look up", 5);
        script.output(id, batch + kHop + (i + 1) * task, 5, (i + 1) * task);
      }
      script.message(id, done, 0, done + kHop);
      script.wait(id, done);
      script.wait(0, done + kHop);
      for (Nanos now = batch; now < batch + ms(5000); now += kSliceLength)
        script[id].vitals[now] = {.cpu_ns = now < done ? ms(1) : 0, .run_queue_ns = 0};
    }
    script.wait(0, batch + kHop);
  }
  const std::vector<Json> all = reports(script, 70);
  EXPECT_THAT(answers(all, 30), Contains("slower slow_worker 2"));
  for (const Json& report : all) EXPECT_NE(report["verdict"].value("cause", ""), "slow_core") << report["window"];
  EXPECT_EQ(restarts_advised(all), 0);
}

// Each rank computes for 2 s. Rank 1 comes to be blocked for 3 s before that, in the same run.
TEST(SameWork, ARunThatIsBlockedAndThenComputesHasNoSlowCore) {
  constexpr Nanos kOnset = ms(20'000);
  Ranks ranks = computing([](WorkerId id, Nanos now) { return id == 1 && now >= kOnset ? ms(5000) : ms(2000); });
  ranks.count = 4;
  Script script = ranks.write(70);
  for (Nanos now = 0; now < ms(70'000); now += kSliceLength) {
    const Nanos in_step = (now - kOnset) % ms(5000);
    for (WorkerId id = 0; id < 4; ++id) {
      const bool computes = now < kOnset || (id == 1 ? in_step >= ms(3000) : in_step < ms(2000));
      script[id].vitals[now] = {.cpu_ns = computes ? ms(99) : 0, .run_queue_ns = 0};
    }
  }
  const std::vector<Json> all = reports(script, 70);
  for (const Json& report : std::span(all).subspan(35))
    EXPECT_NE(report["verdict"].value("cause", ""), "slow_core") << report["window"];
  EXPECT_EQ(restarts_advised(all), 0);
}

// A lead has all but been confirmed, and the job loses one more window under it.
TEST(SameWork, ARestartIsNotFirstAdvisedAfterItsStageHasEnded) {
  const Finding slow{.culprit{Trouble::slow_worker, 2},
                     .op = "load",
                     .evidence{"ns_per_run"},
                     .cost = kOne,
                     .cause = Cause::garbage_collection,
                     .cause_part = kAlike};
  const Observation seen{.lanes{PathFacts()}};
  const Past before{.claims{Claim{.culprit = slow.culprit, .lost = kConfirmed - 1}}};
  for (const int unseen : {0, 1}) {
    Verdict verdict{.findings{slow}};
    verdict.next.stages["load"].unseen = unseen;
    confirm_findings(Case(seen, before), verdict);
    EXPECT_TRUE(verdict.findings.front().confirmed);
    EXPECT_EQ(restart_helps(verdict.findings.front(), kLasting), unseen == 0);
  }
}

// A lone stage on a twentieth of the path has all but been confirmed, in a job that has halted.
TEST(SameWork, AHaltThatCameFirstConfirmsNoLaterSlowness) {
  const Finding slow{.culprit{.kind = Trouble::slow_operator, .op = "read"},
                     .evidence{"ns_per_record"},
                     .excess = percent(5),
                     .fresh = percent(5),
                     .since_start = percent(5),
                     .cost = kAlike};
  const Observation seen{.lanes{PathFacts()}};
  Past before;
  before.claims = {Claim{.culprit = slow.culprit, .lost = kConfirmed - 1, .named = 2, .came_later = true}};
  before.harm.holds = true;
  for (const int seconds : {2, 30}) {
    Verdict verdict;
    verdict.findings = {slow};
    verdict.symptom = {.harm = kOne, .strain = kOne, .halted{0}, .halted_for = seconds * kSecond};
    confirm_findings(Case(seen, before), verdict);
    EXPECT_EQ(verdict.findings.front().confirmed, seconds == 2);
  }
}

}  // namespace
}  // namespace holdup::analysis
