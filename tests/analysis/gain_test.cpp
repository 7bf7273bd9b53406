// How many more workers a stage needs.
#include "analysis/job_matchers.hpp"

namespace holdup::analysis {
namespace {

// From 10 s on, its input takes 7.5 workers to score.
Stream dearer_scoring(WorkerId scorers) {
  return {.scorers = scorers, .cost = [](WorkerId, Nanos now) { return now < ms(10'000) ? ms(40) : ms(150); }};
}

TEST(Gain, AStageThatIsTheLimitIsToldSteadilyHowManyMoreWorkersWillDo) {
  const std::vector<Json> all = reports(dearer_scoring(4).write(30), 30);
  for (const Json& report : std::span(all).subspan(18)) EXPECT_EQ(report["verdict"].value("more_workers", 0), 4);
  const Json mended = reports(dearer_scoring(4 + 4).write(30), 30).back();
  EXPECT_NEAR(mended["health"]["throughput"].get<double>(), 1, 0.05);
  EXPECT_FALSE(mended["verdict"].contains("more_workers"));
}

// Steps take 0.7 s, and from 20 s on, 2.3 s. Some windows then have none, and the others look as good as ever.
TEST(Gain, IsCountedOverWholeStepsThatHaveBecomeLongerThanAWindow) {
  const auto cost = [](WorkerId id, Nanos now) { return id == 3 && now >= ms(20'000) ? ms(2300) : ms(700); };
  const std::vector<Json> all = computing(cost).play(60);
  for (const Json& report : std::span(all).subspan(32)) EXPECT_NEAR(report["verdict"].value("gain", 0.0), 3.29, 0.2);
}

TEST(Gain, OneSlowWorkerNeedsNoMore) {
  const Stream stream{.cost = [](WorkerId id, Nanos now) { return id == 2 && now > ms(10'000) ? ms(150) : ms(40); }};
  const Json verdict = reports(stream.write(20), 20).back()["verdict"];
  EXPECT_EQ(verdict["kind"], "slow_worker");
  EXPECT_FALSE(verdict.contains("more_workers"));
}

}  // namespace
}  // namespace holdup::analysis
