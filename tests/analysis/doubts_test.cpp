// Measurements that make no finding, and still leave no room for an all-clear.
#include "analysis/job_matchers.hpp"

namespace holdup::analysis {
namespace {

using jobs::answers;
using testing::ElementsAre;
using testing::HasSubstr;

// Each worker reads, works and puts out by itself.
Script independent_pipelines(WorkerId count, int windows, bool outputs) {
  Script script(count);
  for (WorkerId id = 0; id < count; ++id) {
    for (Nanos now = 0; now < windows * kSecond; now += ms(100)) {
      script.run(id, now, "enrich", 10);
      if (outputs) script.output(id, now + ms(20), 10);
      script.wait(id, now + ms(20));
    }
  }
  return script;
}

TEST(Doubts, AJobThatHasLostSomeOfItsIndependentPipelinesIsHarmed) {
  for (const bool outputs : {false, true}) {
    for (const auto& [count, lost] : {std::pair(2U, 1U), {3, 1}, {3, 2}, {8, 2}}) {
      SCOPED_TRACE(testing::Message() << lost << " of " << count << ", outputs " << outputs);
      Script script = independent_pipelines(count, 50, outputs);
      for (WorkerId id = 0; id < lost; ++id) script[id].silent_from = ms(10'000);
      const std::vector<Json> all = reports(script, 50);
      EXPECT_THAT(answers(all, 11), testing::Each(testing::Not(HasSubstr("fine"))));
      EXPECT_THAT(answers(all, 12, 29), testing::Each(testing::EndsWith("silent_worker 0")));
      EXPECT_EQ(all[28]["verdict"].value("confirmed", false), false);
      EXPECT_THAT(answers(all, 31), ElementsAre("slower silent_worker 0"));
      EXPECT_EQ(all.back()["verdict"].value("confirmed", false), true);
      EXPECT_THAT(all.back()["verdict"]["text"], testing::Not(HasSubstr("waits for it")));
    }
  }
}

TEST(Doubts, APipelineThatHasFinishedIsNotLost) {
  Script script = independent_pipelines(3, 50, false);
  std::erase_if(script[0].lines, [](const Line& line) { return line.time >= ms(10'000); });
  script.add(0, ms(10'000), Kind::end);
  EXPECT_THAT(answers(reports(script, 50), 15), ElementsAre("fine none"));
}

TEST(Doubts, AnAllClearGivesAMarkedRiseInItsPathsAndClaimsNoLatencyThatWasNotTold) {
  const Json last = jobs::flushing(12, ms(60), [](Nanos now) { return now < ms(10'000) ? ms(12) : ms(20); }).back();
  EXPECT_EQ(last["verdict"]["kind"], "none");
  EXPECT_THAT(last["verdict"]["text"], HasSubstr("paths' length is 1.7x its usual"));
  EXPECT_THAT(last["verdict"]["text"], HasSubstr("no measure of its latency"));
}

TEST(Doubts, OneIsToldInPlaceOfTheLimitThatTheJobHasAlwaysHad) {
  Script script = jobs::Stream{.cost = [](WorkerId, Nanos) { return ms(80); }}.write(20);
  ASSERT_THAT(answers(reports(script, 20), 12), ElementsAre("fine slow_operator score standing"));
  for (Nanos now = ms(900); now < ms(20'000); now += ms(1000)) script[1].vitals[now] = {.unanswered_ns = now};
  EXPECT_THAT(answers(reports(script, 20), 12), ElementsAre("unknown unknown"));
}

TEST(Doubts, APipelineWhoseOnlySinkIsSilentGetsNoAllClear) {
  Script script(6);
  for (WorkerId source = 0; source < 6; source += 2) {
    for (Nanos now = 0; now < ms(30'000); now += ms(100)) {
      script.run(source, now, "read", 10);
      script.message(source, now + ms(1), source + 1, now + ms(2));
      script.wait(source, now + ms(1));
      script.run(source + 1, now + ms(2), "store", 10);
      script.output(source + 1, now + ms(20), 10);
      script.wait(source + 1, now + ms(20));
    }
  }
  script[1].silent_from = ms(10'000);
  EXPECT_THAT(answers(reports(script, 30), 11), ElementsAre("unknown unknown"));
}

TEST(Doubts, LatencyThatGrowsByDegreesIsNotTakenForTheUsual) {
  Script script(1);
  for (Nanos now = 0; now < ms(400'000); now += ms(100)) {
    script.run(0, now, "enrich", 10);
    script.output(0, now + ms(20), 10, ms(100) + std::max<Nanos>(0, now - ms(40'000)) / 2000);
    script.wait(0, now + ms(20));
  }
  const std::vector<Json> all = reports(script, 400);
  EXPECT_THAT(all[200]["verdict"]["text"], HasSubstr("usual latency has risen"));
  EXPECT_THAT(answers(all, 320), ElementsAre("unknown unknown"));
  EXPECT_GT(all.back()["health"]["latency"], 2.5);
}

TEST(Doubts, AJobThatIsThrottledAllOverIsToldSo) {
  Script script = jobs::computing([](WorkerId, Nanos) { return ms(40); }).write(8);
  for (WorkerId id = 0; id < 8; ++id) {
    for (Nanos now = 0; now < ms(8000); now += kSliceLength)
      script[id].vitals[now] = {.cpu_ns = ms(50), .run_queue_ns = ms(50), .throttled_ns = ms(50)};
  }
  EXPECT_THAT(reports(script, 8).back()["verdict"]["text"], HasSubstr("throttled by its CPU quotas for 50%"));
}

TEST(Doubts, RequestsThatHaveNeverBeenAnsweredGetNoAllClearUntilTheyAre) {
  Script script = independent_pipelines(3, 40, false);
  for (Nanos now = ms(900); now < ms(40'000); now += ms(1000))
    script[1].vitals[now] =
        now < ms(20'000) ? segment::Vitals{.unanswered_ns = now} : segment::Vitals{.reply_ns = ms(20'000)};
  const std::vector<Json> all = reports(script, 40);
  EXPECT_THAT(answers(all, 3, 20), ElementsAre("unknown unknown"));
  EXPECT_THAT(all[10]["verdict"]["text"], HasSubstr("worker 1 have had no answer for 11 s"));
  EXPECT_THAT(answers(all, 20), ElementsAre("fine none"));
}

}  // namespace
}  // namespace holdup::analysis
