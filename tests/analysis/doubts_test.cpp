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
