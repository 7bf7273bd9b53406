// What a healthy job has now and then, and is no reason to restart anything.
#include "analysis/job_matchers.hpp"
#include "analysis/judge/cause.hpp"

namespace holdup::analysis {
namespace {

// For so long, rank 3's collector draws its steps of 10 ms out to `step`.
std::vector<Json> with_collections(Nanos length, Nanos step = ms(30)) {
  const auto collects = [=](Nanos now) { return now >= ms(8000) && now < ms(8000) + length; };
  Script script = computing([=](WorkerId id, Nanos now) { return id == 3 && collects(now) ? step : ms(10); }).write(20);
  for (Nanos now = ms(8000); collects(now); now += kSliceLength)
    script[3].vitals[now] = {.runtime_pause_ns = scale(ms(95), step - ms(10), step)};
  return reports(script, 20);
}

std::ptrdiff_t restarts_advised(std::span<const Json> all) {
  return std::ranges::count_if(all, [](const Json& report) { return report["verdict"].value("restart_helps", false); });
}

TEST(Passing, TwoSecondsOfCollectionsAreNamedButNeedNoRestart) {
  const std::vector<Json> all = with_collections(ms(2000));
  EXPECT_THAT(answers(all, 0), Contains("slower slow_worker 3"));
  EXPECT_THAT(all[9]["verdict"]["advice"], HasSubstr("too early to tell"));
  EXPECT_EQ(restarts_advised(all), 0);
}

TEST(Passing, ARestartIsAdvisedFromTheThirdSecondUntilTheFaultMayBeOver) {
  const std::vector<Json> all = with_collections(ms(5900));
  EXPECT_EQ(restarts_advised(std::span(all).subspan(10, 4)), 4);
  EXPECT_THAT(all[14]["verdict"]["text"], HasSubstr("may be over"));
  EXPECT_EQ(restarts_advised(all), 4);
}

TEST(Passing, TheFirstReportAdvisesNoRestartHoweverLongItsEvidenceTook) {
  const std::vector<Json> all = with_collections(ms(10'000), ms(25) / 2);
  std::string course;  // `l` where the worker is named, and `R` where its restart is advised
  for (const Json& report : all)
    course += report["verdict"]["kind"] != "slow_worker" ? '.' : report["verdict"]["restart_helps"] == true ? 'R' : 'l';
  EXPECT_EQ(course, "..........lllllllRl.");
}

TEST(Passing, ACollectorThatTakesAFewPercentNeedsNoRestart) {
  EXPECT_FALSE(restart_helps({.cause = Cause::garbage_collection, .cause_part = percent(2)}, kLasting));
  EXPECT_TRUE(restart_helps({.cause = Cause::garbage_collection, .cause_part = percent(20)}, kLasting));
}

TEST(Passing, ASlownessOfUnderTwofoldMustOutlastAShortSpellToBeRestarted) {
  const auto slow_for = [](Nanos length) {
    const auto cost = [=](WorkerId id, Nanos now) {
      return id == 3 && now >= ms(8000) && now < ms(8000) + length ? ms(18) : ms(10);
    };
    return computing(cost).play(20);
  };
  EXPECT_THAT(answers(slow_for(ms(5000)), 0), Contains("slower slow_worker 3"));
  EXPECT_EQ(restarts_advised(slow_for(ms(5000))), 0);
  EXPECT_EQ(slow_for(kForGood)[17]["verdict"]["restart_helps"], true);
}

// One rank's core is always slow, and another's every 12 s. From 100 s rank 0 is slower than any has been.
TEST(Passing, ASlowCoreThatWandersIsPartOfTheUsual) {
  const auto cost = [](WorkerId id, Nanos now) {
    return id == 0 && now >= ms(100'000) ? ms(19) : id == now / ms(12'000) % 8 ? ms(31) / 2 : ms(10);
  };
  const std::vector<Json> all = computing(cost).play(115);
  EXPECT_THAT(answers(all, 30, 100), ElementsAre("fine none"));
  EXPECT_THAT(answers(all, 110), ElementsAre("slower slow_worker 0"));
  // The first cannot be told from a machine that will stay slow, so it may be a lead until it has passed.
  EXPECT_THAT(answers(all, 0, 13), testing::IsSubsetOf({"fine none", "fine slow_worker 0 standing"}));
  EXPECT_THAT(answers(all, 13, 30), ElementsAre("fine none"));
  for (const Json& report : std::span(all).first(100)) EXPECT_FALSE(report["verdict"].value("confirmed", false));
}

// From 20 s, one rank after another has a slow core. The first is a straggler for all that anyone can tell, and the
// second may be another. The last stays slow.
TEST(Passing, ASlowCoreThatBeginsToWanderIsNoOneMachinesFault) {
  for (const auto& [seconds, slow] : {std::pair(12, ms(62)), {7, ms(72)}, {18, ms(56)}}) {
    const auto cost = [turn = seconds * kSecond, dear = slow](WorkerId id, Nanos now) {
      return now >= ms(20'000) && id == std::min<Nanos>((now - ms(20'000)) / turn, 5) * 3 % 8 ? dear : ms(40);
    };
    const auto turn = [length = seconds](int number) { return 20 + number * length; };
    const std::vector<Json> all = computing(cost).play(turn(7) + 8);
    EXPECT_THAT(answers(all, turn(2) + 2, turn(6)), ElementsAre("slower slow_operator compute")) << seconds;
    for (int window = turn(1) + 1; window < turn(6); ++window)
      EXPECT_FALSE(all[window]["verdict"].value("restart_helps", false)) << seconds << " s each, window " << window;
    EXPECT_THAT(answers(all, turn(7) + 4), ElementsAre("slower slow_worker 7")) << seconds;
  }
}

// Four workers that never wait take tasks, of which every tenth is long. From 20 s those of worker 2 take 4 times as
// long.
std::set<std::string> with_uneven_tasks(bool after_a_phase) {
  Script script(4);
  for (WorkerId id = 0; id < 4; ++id) {
    for (Nanos now = 0, task = 0; now < ms(30'000); ++task) {
      script.run(id, now, after_a_phase && now < ms(6000) ? "load" : "task");
      now += (task % 10 == 0 ? ms(20) : ms(1)) * (id == 2 && now >= ms(20'000) ? 4 : 1);
    }
    for (Nanos now = 0; now < ms(30'000); now += kSliceLength)
      script[id].vitals[now] = {.cpu_ns = kSliceLength, .run_queue_ns = 0};
  }
  return answers(reports(script, 29), 26);
}

TEST(Passing, UnevenRunsDoNotExcuseASlowWorker) {
  for (const bool after_a_phase : {false, true})
    EXPECT_THAT(with_uneven_tasks(after_a_phase), ElementsAre(HasSubstr("slow_worker 2"))) << after_a_phase;
}

// At first each buffer holds a watermark, and later every third.
TEST(Passing, FewerWatermarksAmongTheSameRecordsAreNoHarm) {
  const std::vector<Json> all = flushing(30, ms(20), [](Nanos now) {
    return now < ms(20'000) || now % ms(300) == 0 ? std::optional(ms(10)) : std::nullopt;
  });
  EXPECT_THAT(answers(all, 0), ElementsAre("fine none"));
  for (const Json& report : std::span(all).subspan(20)) EXPECT_GE(report["health"]["throughput"], 0.9);
}

}  // namespace
}  // namespace holdup::analysis
