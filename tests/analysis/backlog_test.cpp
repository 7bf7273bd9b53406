// What a source's backlog tells: whether the job has less to do, or fails to do it.
#include "analysis/job_matchers.hpp"
#include "analysis/numbers.hpp"

namespace holdup::analysis {
namespace {

constexpr WorkerId kReaders = 2;
constexpr Nanos kChange = ms(8000);
constexpr std::uint64_t kBatch = 100;

// Each of two sources fetches batches from its partition, and hands them to a worker of its own.
struct Reading {
  using Length = std::function<Nanos(WorkerId source, Nanos now)>;
  static Length from(Nanos usual, Nanos later, std::optional<WorkerId> only = {}) {
    return
        [=](WorkerId source, Nanos now) { return now >= kChange && only.value_or(source) == source ? later : usual; };
  }

  Length gap = from(ms(10), ms(10));  // between batches of input
  Length fetch = from(ms(1), ms(1));
  bool names_broker = false, tells_backlog = true, tells_watermark = false, tells_input = false;

  Script write(int windows) const {
    Script script(2 * kReaders);
    for (WorkerId source = 0; source < kReaders; ++source) read(script, source, ms(1000) * windows);
    return script;
  }
  std::vector<Json> play(int windows) const { return reports(write(windows), windows); }

 private:
  void read(Script& script, WorkerId source, Nanos end) const {
    const WorkerId worker = kReaders + source;
    std::vector<Nanos> arrivals;
    for (Nanos time = ms(3) * source; arrivals.empty() || arrivals.back() < end; time += gap(source, time))
      arrivals.push_back(time);
    script.wait(worker, 0);
    Nanos now = 0, free = 0;
    for (auto next = arrivals.begin(); next != arrivals.end() && now < end; ++next) {
      script[source].lines.push_back({now, Kind::wait, script.op("read"), names_broker ? script.op("kafka") : 0});
      now = std::max(now, *next) + fetch(source, now);
      script.run(source, now, "read", kBatch);
      if (tells_backlog)
        script[source].vitals[now] = {.backlog = (std::ranges::upper_bound(arrivals, now) - next - 1) * kBatch};
      if (tells_watermark) script[source].vitals[now].watermark_ms = *next / ms(200) * 200;
      if (tells_input) script[source].vitals[now].add({.watermark_ms = 0, .input_ms = 1 + *next / ms(1)});
      now += ms(1) / 2;
      if (free > now) {
        script[source].lines.push_back({now, Kind::wait_on, script.op("read"), worker});
        script.run(source, now = free, "read");
      }
      script.message(source, now, worker, now + 1000);
      script.run(worker, now + 1000, "score", kBatch);
      script.add(worker, free = now + ms(6), Kind::output);
      script.wait(worker, free);
    }
  }
};

// Its input has grown by a quarter since its usual was learnt, and it can now read half of that.
TEST(Gain, OfAStreamThatFallsBehindIsUpToItsPresentInput) {
  const Reading job{.gap = Reading::from(ms(10), ms(8)), .fetch = Reading::from(ms(1), ms(31) / 2)};
  EXPECT_NEAR(job.play(24).back()["verdict"].value("gain", 0.0), 2, 0.1);
}

// With and without a name for what the sources wait for.
class Backlog : public testing::TestWithParam<bool> {
 protected:
  static std::vector<Json> play(Reading job) {
    job.names_broker = GetParam();
    return job.play(18);
  }
  // From the fourth window of the change.
  static void expect_behind(const Reading& job, const Json& fields) {
    const std::vector<Json> all = play(job);
    for (const Json& report : std::span(all).subspan(11)) {
      EXPECT_EQ(report["health"]["state"], "slower");
      EXPECT_EQ(report["verdict"]["restart_helps"], false);
      EXPECT_EQ(report["verdict"]["incident"], all.back()["verdict"]["incident"]);
      for (const auto& [key, value] : fields.items())
        EXPECT_EQ(report["verdict"].value(key, Json()), value) << report["verdict"];
    }
  }
  static std::string system() { return GetParam() ? "kafka" : "input"; }
};
INSTANTIATE_TEST_SUITE_P(Named, Backlog, testing::Bool());

TEST_P(Backlog, LessInputIsNotASlowerJob) {
  for (const auto only : {std::optional<WorkerId>(), std::optional<WorkerId>(1)}) {
    for (const Json& report : play({.gap = Reading::from(ms(10), ms(35), only)})) {
      EXPECT_EQ(report["health"]["state"], "fine");
      EXPECT_EQ(report["verdict"]["kind"], "none") << report["verdict"];
    }
  }
}

TEST_P(Backlog, NoInputIsNotASlowBroker) {
  EXPECT_EQ(play({.gap = Reading::from(ms(10), ms(20'000))}).back()["verdict"]["kind"], "starved");
}

TEST_P(Backlog, ASlowFetchDoesNotKeepUpWithItsInput) {
  expect_behind({.fetch = Reading::from(ms(1), ms(20))},
                {{"kind", "slow_dependency"}, {"dependency", system()}, {"worker", nullptr}});
  expect_behind({.fetch = Reading::from(ms(1), ms(20), 1)},
                {{"kind", "slow_dependency"}, {"dependency", system()}, {"worker", 1}});
}

TEST(NoBacklog, ASlowFetchGetsNoAllClear) {
  const Json slow = Reading{.fetch = Reading::from(ms(1), ms(30)), .tells_backlog = false}.play(14).back();
  EXPECT_THAT(slow["verdict"]["text"], Not(HasSubstr("keeps up")));
  EXPECT_THAT(slow["verdict"]["advice"], HasSubstr("slow to fetch"));
  const Json less = Reading{.gap = Reading::from(ms(10), ms(30))}.play(14).back();
  EXPECT_THAT(less["verdict"]["text"], HasSubstr("keeps up"));
}

TEST(NoBacklog, AFetchThatLosesAQuarterOfTheInputIsNotFine) {
  const Json last = Reading{.fetch = Reading::from(ms(1), ms(13)), .tells_backlog = false}.play(30).back();
  EXPECT_THAT(last["health"]["state"], Not("fine"));
}

TEST(NoBacklog, NorIsOneThatLosesAnEighth) {
  const Json last = Reading{.fetch = Reading::from(ms(1), ms(11)), .tells_backlog = false}.play(30).back();
  EXPECT_OPEN_BUG(344, last["health"]["state"], Not("fine"));
}

TEST(NoBacklog, AFetchThatSlowsLittleByLittleIsNotFine) {
  const auto fetch = [](WorkerId, Nanos now) { return ms(9) + now / 8000; };
  const Json last = Reading{.fetch = fetch, .tells_backlog = false}.play(90).back();
  EXPECT_THAT(last["health"]["state"], Not("fine"));
  EXPECT_THAT(last["verdict"]["advice"], HasSubstr("slow to fetch"));
}

// It takes half an hour to halve the job's rate.
TEST(NoBacklog, NorIsOneThatSlowsOverFarLonger) {
  const auto fetch = [](WorkerId, Nanos now) { return ms(99) + now / 18'000; };
  const Reading reading{.gap = Reading::from(ms(100), ms(100)), .fetch = fetch, .tells_backlog = false};
  EXPECT_THAT(reading.play(1800).back()["health"]["state"], Not("fine"));
}

// It halves over a minute, and returns over the next.
TEST(NoBacklog, InputThatGoesInSlowWavesIsFineFromItsFirstReturn) {
  const auto gap = [](WorkerId, Nanos now) { return ms(40) - std::abs(now % ms(120'000) - ms(60'000)) / 3000; };
  EXPECT_THAT(answers(Reading{.gap = gap, .tells_backlog = false}.play(200), 115), ElementsAre("fine none"));
}

TEST(NoBacklog, InputThatHasAlwaysWaveredByAQuarterIsFine) {
  const auto gap = [](WorkerId, Nanos now) { return now / ms(2000) % 2 == 1 || now > ms(20'000) ? ms(13) : ms(10); };
  for (const Json& report : Reading{.gap = gap, .tells_backlog = false}.play(30))
    EXPECT_EQ(report["health"]["state"], "fine");
}

TEST(NoBacklog, ASlowFetchThatHasBecomeUsualIsNotSaidToKeepUpWithItsInput) {
  const Json verdict =
      Reading{.fetch = Reading::from(ms(1), ms(30)), .tells_backlog = false}.play(60).back()["verdict"];
  EXPECT_THAT(verdict["text"], Not(HasSubstr("keeps up with its input")));
  EXPECT_THAT(verdict["advice"], HasSubstr("slow to fetch"));
}

TEST(NoBacklog, AFallIsUnknownUntilItEndsBecauseLessInputLooksTheSame) {
  const auto between = [](Nanos usual, Nanos later) {
    return [=](WorkerId, Nanos now) { return now >= kChange && now < ms(60'000) ? later : usual; };
  };
  for (const Reading& job : {Reading{.fetch = Reading::from(ms(1), ms(30)), .tells_backlog = false},
                             Reading{.gap = between(ms(10), ms(30)), .tells_backlog = false}}) {
    const std::vector<Json> all = job.play(60);
    EXPECT_THAT(answers(all, 0, 8), ElementsAre("fine none"));
    EXPECT_THAT(answers(all, 9), ElementsAre("unknown unknown"));
    EXPECT_THAT(all.back()["verdict"]["text"], HasSubstr("cannot tell whether they have less to read or are slow"));
  }
  EXPECT_THAT(answers(Reading{.gap = between(ms(10), ms(30)), .tells_backlog = false}.play(64), 61),
              ElementsAre("fine none"));
}

TEST(NoBacklog, AFallThatIsAcceptedIsTheUsual) {
  std::vector<SealedWindow> windows =
      Reading{.gap = Reading::from(ms(10), ms(30)), .tells_backlog = false}.write(25).cut(25);
  windows[15].spec.accepted = true;
  const std::vector<Json> all = reports(windows);
  EXPECT_THAT(answers(all, 9, 15), ElementsAre("unknown unknown"));
  EXPECT_THAT(answers(all, 15), ElementsAre("fine none"));
}

TEST(NoBacklog, TheEndOfASurgeIsNoFall) {
  const auto gap = [](WorkerId, Nanos now) { return now >= ms(40'000) && now < ms(55'000) ? ms(10) : ms(40); };
  EXPECT_THAT(answers(Reading{.gap = gap, .tells_backlog = false}.play(65), 0), ElementsAre("fine none"));
}

// As Flink's agent tells it of a source that has no watermarks.
TEST(NoBacklog, ASlowFetchShowsInTheAgeOfItsRecords) {
  for (const auto only : {std::optional<WorkerId>(), std::optional<WorkerId>(1)}) {
    const std::vector<Json> all =
        Reading{.fetch = Reading::from(ms(1), ms(30), only), .tells_backlog = false, .tells_input = true}.play(80);
    for (const Json& report : std::span(all).subspan(15)) {
      ASSERT_EQ(report["verdict"]["kind"], "slow_dependency") << report["window"] << report["verdict"];
      EXPECT_EQ(report["verdict"].value("worker", Json()), only ? Json(*only) : Json());
      EXPECT_EQ(report["health"]["state"], "slower");
    }
  }
}

TEST(NoBacklog, LessInputKeepsTheRecordsFresh) {
  for (const Nanos gap : {ms(30), ms(700), ms(1100), ms(1300), ms(1900), ms(5000)}) {
    const Reading job{.gap = Reading::from(ms(10), gap), .tells_backlog = false, .tells_input = true};
    for (const Json& report : job.play(40)) EXPECT_NE(report["verdict"]["kind"], "slow_dependency") << gap;
  }
}

TEST(NoBacklog, ASlowFetchShowsInTheWatermark) {
  for (const auto only : {std::optional<WorkerId>(), std::optional<WorkerId>(1)}) {
    const std::vector<Json> all =
        Reading{.fetch = Reading::from(ms(1), ms(30), only), .tells_backlog = false, .tells_watermark = true}.play(80);
    for (const Json& report : std::span(all).subspan(15)) {
      EXPECT_EQ(report["health"]["state"], "slower");
      ASSERT_EQ(report["verdict"]["kind"], "slow_dependency") << report["window"] << report["verdict"];
      EXPECT_EQ(report["verdict"].value("worker", Json()), only ? Json(*only) : Json());
      EXPECT_EQ(report["verdict"]["restart_helps"], false);
      EXPECT_THAT(report["verdict"]["text"], HasSubstr("falling behind its input"));
    }
  }
}

TEST(NoBacklog, LessInputKeepsTheWatermarkFresh) {
  for (const Nanos gap : {ms(30), ms(700), ms(1100), ms(1900), ms(5000)}) {
    const Reading job{.gap = Reading::from(ms(10), gap), .tells_backlog = false, .tells_watermark = true};
    for (const Json& report : job.play(40)) EXPECT_NE(report["verdict"]["kind"], "slow_dependency") << gap;
  }
}

TEST(NoBacklog, AFetchThatHangsIsNotSaidToLackInput) {
  const Json verdict = Reading{.fetch = Reading::from(ms(1), ms(20'000))}.play(14).back()["verdict"];
  EXPECT_EQ(verdict["kind"], "starved");
  EXPECT_THAT(verdict["text"], Not(HasSubstr("nothing to send")));
  EXPECT_THAT(verdict["advice"], HasSubstr("stopped fetching"));
}

TEST_P(Backlog, MoreInputThanTheJobCanTakeIsHarmEvenFromItsStart) {
  for (const Nanos usual : {ms(10), ms(4)}) {
    expect_behind({.gap = Reading::from(usual, ms(4))},
                  {{"kind", "slow_operator"}, {"op", "score"}, {"cause", "more_work"}, {"standing", false}});
  }
}

TEST_P(Backlog, ABurstThatIsWorkedOffIsNoLastingHarm) {
  const Json last = play({.gap = [](WorkerId, Nanos now) { return now / ms(4000) == 1 ? ms(5) : ms(10); }}).back();
  EXPECT_EQ(last["verdict"]["kind"], "none") << last["verdict"];
}

// The source takes all that has come every ten seconds, until it hangs after its batch at 60 s.
TEST(Batches, ABacklogThatIsTakenAllAtOnceIsNoHarm) {
  constexpr Nanos kEvery = ms(10'000), kLast = ms(60'000);
  Script script = Stream{.scorers = 1, .cost = [](WorkerId, Nanos) { return ms(500); }, .every = kEvery}.write(65);
  for (Nanos now = ms(50); now < ms(95'000); now += ms(200))
    script[0].vitals[now] = {.backlog = (now < kLast ? now % kEvery : now - kLast) / ms(100)};
  const std::vector<Json> all = reports(script, 95);
  EXPECT_THAT(answers(all, 20, 70), ElementsAre("fine none"));
  EXPECT_THAT(all[58]["verdict"]["text"], HasSubstr("in batches"));
  EXPECT_THAT(answers(all, 85), ElementsAre("stopped starved 0"));
}

// The source waits from its start while its backlog grows, and takes all of it every `period`.
std::vector<Json> with_first_batch_after(Nanos period, int windows) {
  Script script(2);
  for (const WorkerId id : {0, 1}) script.wait(id, 0);
  for (Nanos now = period; now < windows * kSecond; now += period) {
    script.run(0, now, "read", 100);
    script.message(0, now + ms(1), 1, now + ms(2));
    script.wait(0, now + ms(1));
    script.run(1, now + ms(2), "score", 100);
    script.add(1, now + ms(500), Kind::output);
    script.wait(1, now + ms(500));
  }
  for (Nanos now = ms(50); now < windows * kSecond; now += ms(200))
    script[0].vitals[now] = {.backlog = now % period / ms(100)};
  return reports(script, windows);
}

TEST(Batches, AJobThatNeverReadsItsInputGetsNoAllClear) {
  const std::vector<Json> all = with_first_batch_after(kForGood, 20);
  EXPECT_THAT(answers(all, 4, 12), ElementsAre("unknown unknown"));
  EXPECT_THAT(all[8]["verdict"]["text"], HasSubstr("backlog is growing"));
  EXPECT_THAT(answers(all, 12), ElementsAre(HasSubstr("slower")));
}

TEST(Batches, ALateFirstBatchLeavesNoFinding) {
  for (const int period : {10, 20, 30}) {
    const std::vector<Json> all = with_first_batch_after(period * kSecond, 6 * period);
    EXPECT_THAT(answers(all, 3 * period), testing::Each(testing::StartsWith("fine"))) << period;
  }
}

// A hundred records come each second. Every `period` the source takes up to `cap(now)` of them.
std::vector<Json> with_capped_batches(Nanos period, int windows, const std::function<std::int64_t(Nanos)>& cap) {
  Script script(2);
  for (const WorkerId id : {0, 1}) script.wait(id, 0);
  std::int64_t backlog = 0;
  for (Nanos now = kSliceLength; now < windows * kSecond; now += kSliceLength) {
    backlog += 10;
    if (const std::int64_t batch = now % period == 0 ? std::min(backlog, cap(now)) : 0; batch > 0) {
      backlog -= batch;
      script.run(0, now, "read", batch);
      script.message(0, now + ms(1), 1, now + ms(2));
      script.wait(0, now + ms(1));
      script.run(1, now + ms(2), "score", batch);
      script.add(1, now + ms(500), Kind::output);
      script.wait(1, now + ms(500));
    }
    script[0].vitals[now + ms(50)] = {.backlog = backlog};
  }
  return reports(script, windows);
}

TEST(Batches, AJobWhoseBatchesLeaveEverMoreFallsBehind) {
  for (const Nanos period : {ms(2000), ms(5000), ms(7300)}) {
    for (const int part : {50, 80}) {
      const auto cap = [&](Nanos now) { return now < ms(70'000) ? part * period / kSecond : 1'000'000; };
      const std::vector<Json> all = with_capped_batches(period, 100, cap);
      EXPECT_THAT(answers(all, 45, 70), ElementsAre("slower unexplained")) << period << " " << part;
      EXPECT_THAT(all[60]["verdict"]["text"], HasSubstr("falling behind its input"));
      EXPECT_THAT(answers(all, 90), testing::Each(testing::StartsWith("fine"))) << period << " " << part;
    }
  }
}

TEST(Batches, WhereInAWindowABatchFallsIsNoFallingBehind) {
  for (const Nanos period : {ms(1900), ms(2100), ms(4900)}) {
    for (const Json& report : with_capped_batches(period, 80, [](Nanos) { return 1'000'000; }))
      EXPECT_THAT(report["verdict"]["text"], Not(HasSubstr("falling behind"))) << period;
  }
}

TEST(Batches, ASourceThatHangsWhileItIsBehindIsNamed) {
  const auto cap = [](Nanos now) { return now < ms(40'000) ? 400 : 0; };
  EXPECT_THAT(answers(with_capped_batches(ms(5000), 70, cap), 60), ElementsAre("stopped starved 0"));
}

// A worker reads 5,000 records a second. Its input is `mean` on average, more for nine seconds and less for six.
std::vector<Json> with_wavering_input(std::int64_t mean, int windows) {
  Script script(1);
  std::int64_t backlog = 500;
  for (Nanos now = 0; now < windows * kSecond; now += kSliceLength) {
    backlog += (mean + (now % ms(15'000) < ms(9000) ? 200 : -300)) / kSlicesPerWindow - 500;
    script.run(0, now, "score", 500);
    script.output(0, now + kSliceLength - 1, 500);
    script[0].vitals[now] = {.backlog = backlog + static_cast<std::int64_t>(mix(now, 1) % 50)};
  }
  return reports(script, windows);
}

TEST(Troughs, ABacklogThatWaversAsItGrowsIsAHarm) {
  const std::vector<Json> all = with_wavering_input(5150, 120);
  EXPECT_THAT(answers(all, 40), testing::Each(Not(testing::StartsWith("fine"))));
  EXPECT_THAT(answers(all, 55), ElementsAre("slower slow_operator 0"));
  EXPECT_THAT(answers(with_wavering_input(5000, 120), 0), testing::Each(Not(testing::StartsWith("slower"))));
}

TEST(Troughs, PunctualBatchesAreNoGrowthWhereverTheWindowsEnd) {
  for (const Nanos period : {ms(2100), ms(3100)}) {
    Script script(1);
    for (Nanos batch = 0; batch < ms(60'000); batch += period) {
      Nanos now = batch;
      for (std::int64_t left = (period - ms(150)) / ms(25); left > 0; --left, now += ms(25)) {
        script[0].vitals[now] = {.backlog = left};
        script.run(0, now, "work", 1);
        script.add(0, now + ms(24), Kind::output);
      }
      script[0].vitals[now] = {.backlog = 0};
      script.wait(0, now);
    }
    for (const Json& report : reports(script, 60))
      ASSERT_THAT(report["verdict"]["text"], Not(testing::ContainsRegex("backlog (is )?grow|working off"))) << period;
  }
}

}  // namespace
}  // namespace holdup::analysis
