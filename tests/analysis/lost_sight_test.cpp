// A job whose adapter can no longer see its work, and says so.
#include "analysis/elastic.hpp"
#include "analysis/job_matchers.hpp"
#include "analysis/tasks.hpp"

namespace holdup::analysis {
namespace {

// After 12 s of rounds, its driver has a backlog and tells only of lost events.
Script job_that_goes_out_of_sight() {
  Script script = Tasks().write(0);
  script[0].vitals[0].backlog = 8;
  Nanos now = 0;
  for (int round = 0; now < 12 * kSecond; ++round) now = Tasks().write_round(script, round, now);
  script.wait(0, now);
  for (; now < 30 * kSecond; now += ms(250)) {
    script[0].vitals[now].backlog = 1;
    script.add(0, now, Kind::lost, 0, 1);
  }
  return script;
}

TEST(LostSight, IsNoHarmAndNoAllClear) {
  EXPECT_THAT(answers(reports(as_elastic(job_that_goes_out_of_sight().cut(30))), 14), ElementsAre("unknown unknown"));
}

TEST(LostSight, DoesNotHideATaskThatHangsInSight) {
  Script script = job_that_goes_out_of_sight();
  script.run(2, 13 * kSecond, "join", 1000);
  EXPECT_THAT(answers(reports(as_elastic(script.cut(30))), 20), testing::Each(testing::StartsWith("stopped")));
}

}  // namespace
}  // namespace holdup::analysis
