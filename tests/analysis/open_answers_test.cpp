// Wrong answers that the README lists, and that no recording in the tests shows.
#include "analysis/job_matchers.hpp"
#include "analysis/tasks.hpp"

namespace holdup::analysis {
namespace {

TEST(OpenAnswers, TheFirstSecondsOfASlowStepGetNoAllClear) {
  const auto task = [](int, WorkerId, Nanos now) { return Task{.cost = now >= ms(40'000) ? 300 : 100}; };
  const std::vector<Json> all = Tasks{.task = task, .partitions = 4, .usual = ms(2000)}.play(60);
  EXPECT_THAT(answers(all, 20, 40), ElementsAre("fine none"));
  EXPECT_THAT(answers(all, 55), Not(Contains("fine none")));
  EXPECT_OPEN_BUG(1452, answers(all, 42), Not(Contains("fine none")));
}

// Batches come at random to one worker, and from the 30th second two fifths more do. It still has time to spare.
TEST(OpenAnswers, MoreInputThatAJobKeepsUpWithIsNoFinding) {
  constexpr int kWindows = 60;
  Script script(2);
  Nanos free = 0;
  for (Nanos now = 0, batch = 0; now < kWindows * kSecond; ++batch) {
    const Nanos begun = std::max(now + 1 + kHop, free + 1);
    if (begun > free + 1) script.wait(1, free);
    script.run(0, now, "read", 100);
    script.message(0, now + 1, 1, begun);
    script.wait(0, now + 2);
    script.run(1, begun, "choose", 100);
    free = begun + ms(10);
    script.output(1, free - 1, 100, free - now);
    now += 10 + static_cast<Nanos>(mix(batch, 1) % 1000) * (now < ms(30'000) ? 30'000 : 21'400);
  }
  const std::vector<Json> all = reports(script, kWindows);
  EXPECT_THAT(answers(all, 10, 30), ElementsAre("fine none"));
  EXPECT_OPEN_BUG(1503, answers(all, 30), ElementsAre("fine none"));
}

// Each step is a dozen short rounds and a long one, and only the long one ends in an output.
TEST(OpenAnswers, LongUnevenStepsDrawNoFindingWhileTheyAreNew) {
  const Tasks read{.partitions = 16, .op = "read"}, join{.partitions = 4, .usual = ms(4000)};
  Script script(5);
  Nanos now = 0;
  for (int round = 1; round <= 4 * 13; ++round) {
    now = (round % 13 == 0 ? join : read).write_round(script, round, now);
    if (round % 13 != 0) script[0].lines.pop_back();
  }
  EXPECT_OPEN_BUG(1316, answers(reports(script, 36), 0), Not(Contains(HasSubstr("slower slow_operator"))));
}

}  // namespace
}  // namespace holdup::analysis
