// A driver that holds work back, beside one whose input is lacking. Its pauses look the same.
#include "analysis/job_matchers.hpp"

namespace holdup::analysis {
namespace {

constexpr Nanos kDriverChanges = ms(20'000);

// Each second, worker 0 deals what has come in to four others. Later it pauses for `hold` before the last task of each
// batch, or goes without input for `dry` after each batch.
std::vector<Json> driving(int windows, Nanos hold, Nanos dry) {
  Script script(5);
  for (WorkerId id = 0; id <= 4; ++id) script.wait(id, 0);
  for (Nanos now = ms(500), oldest = -ms(500); now + hold + kSecond < windows * kSecond;) {
    const Nanos begun = now, length = (begun - oldest) / 10;
    const auto records = static_cast<std::uint64_t>((begun - oldest) / ms(1));
    const bool changed = now >= kDriverChanges;
    script.run(0, now, "schedule");
    for (WorkerId id = 1; id <= 4; ++id) {
      now += ms(1);
      if (id == 4 && changed && hold > 0) script.run(0, now = begun + hold, "schedule");
      script.message(0, now + 1, id, now + kHop);
      script.run(id, now + kHop, "map", records);
      script.message(id, now + length, 0, now + length + kHop);
      script.wait(id, now + length + 1);
      script.run(0, now + length + kHop, "schedule");
      script.wait(0, now + length + 2 * kHop);
      if (id >= 3) script.wait(0, now + 2);
    }
    script.output(0, now + length + kHop + 1, 4 * records, now + length - oldest);
    const Nanos gap = changed ? dry : 0;
    oldest = begun + gap;
    now = std::max(now + length + ms(1), begun + gap + kSecond);
  }
  return reports(script, windows);
}

TEST(HeldWork, ResultsThatAreOlderThanTheDriversPausesRuleOutItsInput) {
  for (const Nanos hold : {ms(3000), ms(4500)})
    EXPECT_THAT(answers(driving(70, hold, 0), 34, 62), testing::Each(testing::MatchesRegex("s.* unexplained"))) << hold;
}

TEST(HeldWork, ADriversFirstPauseIsNotPutDownToItsInput) {
  const Json first_pause = driving(34, ms(4500), 0)[24]["verdict"];
  EXPECT_THAT(first_pause["text"], HasSubstr("do not show whether it lacks input or holds the work back"));
  EXPECT_OPEN_BUG(341, answers(driving(34, ms(4500), 0), 0), Not(Contains(HasSubstr("starved"))));
}

TEST(HeldWork, PausesThatLeaveResultsFreshAreTheInputs) {
  EXPECT_THAT(answers(driving(40, 0, kForGood), 26), testing::Each(HasSubstr("starved")));
  EXPECT_THAT(answers(driving(40, 0, ms(4000)), 22, 34), Contains(HasSubstr("starved")));
}

}  // namespace
}  // namespace holdup::analysis
