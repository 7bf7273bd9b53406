// Machines that take a millisecond or two to wake a thread, in a job whose paths are only a few milliseconds long.
#include "analysis/job_matchers.hpp"

namespace holdup::analysis {
namespace {

constexpr Nanos kWakesSlowly = ms(10'000);

// Worker 0 gives batches to three scorers, which look each up in a database. Worker 4 stores the results.
struct Lookups {
  Nanos longer = 0;   // than before kWakesSlowly, for each call
  WorkerId only = 0;  // the one scorer that is slower, or 0 if all are
  Nanos longer_run = 0;
  Nanos every = ms(30);
  int ramp = 0;                      // the windows over which the calls get longer
  int calls = 1;                     // for a batch
  bool outputs_each_result = false;  // or else only the last of every third batch

  Nanos usual_call = 600 * kMicrosecond;
  Nanos breaks = 0;     // in which all is well, at the end of every 18 s
  Nanos rest_from = 0;  // all is well for 8 s, and the story ends 5 s later

  std::set<std::string> answers_from(std::size_t window) const {
    constexpr WorkerId kSink = 4;
    const int windows = breaks > 0 ? 79 : rest_from > 0 ? static_cast<int>(rest_from / kSecond) + 13 : 21 + ramp;
    Script script(kSink + 1);
    for (WorkerId id = 1; id <= kSink; ++id) script.wait(id, 0);
    for (Nanos now = 0, batch = 0; now < windows * kSecond; now += every, ++batch) {
      script.run(0, now, "read", 300);
      script.wait(0, now + kHop);
      std::map<Nanos, WorkerId> results;
      for (WorkerId id = 1; id < kSink; ++id) {
        const bool in_a_break = (now - kWakesSlowly) % ms(18'000) >= ms(18'000) - breaks ||
                                (rest_from > 0 && now >= rest_from && now < rest_from + ms(8000));
        const bool late = now >= kWakesSlowly && (only == 0 || only == id) && !in_a_break;
        const Nanos added = ramp == 0 ? longer : std::min(longer, longer * ((now - kWakesSlowly) / kSecond) / ramp);
        Nanos answered = now + ms(2) + (late ? longer_run : 0) + (id + batch) % 3 * kHop / 5 - 1;
        script.message(0, now + kHop / 2, id, now + 2 * kHop);
        script.run(id, now + 2 * kHop, "score", 100);
        for (int call = 0; call < calls; ++call) {
          script[id].lines.push_back({++answered, Kind::wait, script.op("score"), script.op("postgres")});
          answered += usual_call + (late ? added : 0);
          script.run(id, answered, "score");
        }
        script.wait(id, answered + 2);
        results[answered + 1] = id;
      }
      for (const auto& [time, id] : results) {
        script.message(id, time, kSink, time + kHop);
        script.run(kSink, time + kHop, "store", 100);
        if (outputs_each_result || (time == results.rbegin()->first && batch % 3 == 0))
          script.add(kSink, time + kHop + kHop / 20, Kind::output);
        script.wait(kSink, time + kHop + kHop / 10);
      }
    }
    return answers(reports(script, windows), window);
  }
};

TEST(WakeUps, CallsThatTakeAFewMillisecondsMoreAreNoHarmToAJobWithTimeToSpare) {
  for (const Nanos longer : {ms(1), ms(3), ms(6)}) {
    EXPECT_THAT(Lookups{.longer = longer}.answers_from(3), ElementsAre("fine none")) << longer;
    EXPECT_THAT((Lookups{.longer = longer, .only = 2}.answers_from(3)), ElementsAre("fine none")) << longer;
  }
}

TEST(WakeUps, CallsThatTakeLongerThanAWakeUpAreNamed) {
  EXPECT_THAT(Lookups{.longer = ms(20)}.answers_from(13), ElementsAre("slower slow_dependency postgres"));
  EXPECT_THAT((Lookups{.longer = ms(20), .only = 2}.answers_from(13)), ElementsAre("slower slow_dependency 2"));
}

TEST(WakeUps, DoNotExcuseCallsThatGrowByDegrees) {
  EXPECT_THAT((Lookups{.longer = ms(12), .every = ms(200), .ramp = 120, .calls = 4}.answers_from(45)),
              ElementsAre("slower slow_dependency postgres"));
}

TEST(WakeUps, NorCallsThatAreSlowButForShortBreaks) {
  EXPECT_THAT((Lookups{.longer = ms(9), .every = ms(200), .breaks = ms(3000)}.answers_from(67)),
              ElementsAre("slower slow_dependency postgres"));
}

TEST(WakeUps, LongCallsThatGrowByDegreesAreNamedToo) {
  const Lookups creeping{.longer = ms(33), .every = ms(200), .ramp = 120, .usual_call = ms(16)};
  EXPECT_THAT(creeping.answers_from(130), Not(Contains("fine none")));
}

TEST(WakeUps, ASpellSoonAfterARealFaultIsNoFault) {
  const Lookups again{.longer = ms(3), .every = ms(200), .rest_from = ms(60'000)};
  EXPECT_THAT(again.answers_from(66), ElementsAre("fine none"));
}

// Where results come this often, nothing holds them back, so the paths are the whole of the latency.
TEST(WakeUps, AreAHarmToAJobWhoseResultsComeMoreOften) {
  EXPECT_THAT((Lookups{.longer = ms(8), .every = ms(15), .outputs_each_result = true}.answers_from(13)),
              ElementsAre("slower slow_dependency postgres"));
}

TEST(WakeUps, DoNotExcuseRecordsThatAreDearer) {
  EXPECT_THAT(Lookups{.longer_run = ms(6)}.answers_from(13), ElementsAre("slower slow_operator score"));
  EXPECT_THAT((Lookups{.only = 2, .longer_run = ms(6)}.answers_from(13)), ElementsAre("slower slow_worker 2"));
}

}  // namespace
}  // namespace holdup::analysis
