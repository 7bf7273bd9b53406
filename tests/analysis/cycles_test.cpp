// Jobs whose batches or steps outlast a window, and are judged over whole ones.
#include "analysis/job_matchers.hpp"
#include "analysis/numbers.hpp"

namespace holdup::analysis {
namespace {

// On each trigger, worker 0 deals all that has come to four others. Input and cost are in percent of the first, at
// which a batch takes a fifth of the trigger.
std::vector<Json> on_a_trigger(Nanos trigger, int windows, const std::function<int(Nanos)>& input,
                               const std::function<int(Nanos)>& cost) {
  Script script(5);
  for (WorkerId id = 0; id <= 4; ++id) script.wait(id, 0);
  for (Nanos now = ms(300), last = now - trigger; now < windows * kSecond;) {
    const Nanos begun = now, records = (begun - std::exchange(last, begun)) / ms(1) * input(now) / 100;
    const Nanos length = records * ms(1) / 5 * cost(now) / 100;
    script.run(0, now, "plan");
    now += ms(50);
    for (WorkerId id = 1; id <= 4; ++id) {
      const Nanos done = now + length + id * kHop;
      script.message(0, now + id, id, now + kHop);
      script.run(id, now + kHop, "map", records);
      script.message(id, done, 0, done + kHop / 2);
      script.wait(id, done + 1);
      script.wait(0, id == 1 ? now + 5 : done - kHop / 4);
    }
    now += length + ms(1);
    script.output(0, now, 4 * records, now - begun);
    script.wait(0, now + 1);
    now = std::max(now + 2, begun + trigger);
  }
  return reports(script, windows);
}

TEST(Triggers, MoreInputOrLessIsNoFaultWhileEachBatchEndsInTime) {
  for (const Nanos trigger : {ms(1000), ms(2000), ms(5000), ms(10'000)}) {
    const int steps = static_cast<int>(trigger / kSecond);
    for (const int later : {30, 350}) {
      const auto input = [&](Nanos now) { return now > 14 * trigger ? later : 100; };
      const std::vector<Json> all = on_a_trigger(trigger, 30 * steps, input, [](Nanos) { return 100; });
      // The first large batch is in doubt until it ends.
      EXPECT_THAT(answers(all, 4 * steps), testing::IsSubsetOf({"fine none", "unknown unknown"}))
          << trigger << " " << later;
      EXPECT_THAT(answers(all, 15 * steps), ElementsAre("fine none")) << trigger << " " << later;
    }
  }
}

TEST(Triggers, DearerRecordsAreAFault) {
  for (const Nanos trigger : {ms(1000), ms(2000), ms(5000)}) {
    const int steps = static_cast<int>(trigger / kSecond);
    for (const int later : {350, 600}) {
      const auto cost = [&](Nanos now) { return now > 14 * trigger ? later : 100; };
      const std::vector<Json> all = on_a_trigger(
          trigger, 24 * steps, [](Nanos) { return 100; }, cost);
      EXPECT_THAT(answers(all, 20 * steps), ElementsAre("slower slow_operator map")) << trigger << " " << later;
    }
  }
}

// Each step reads its prompts in one pass, generates 150 tokens that each end in a collective, and then trains.
std::vector<Json> generating(int windows, const std::function<int(Nanos)>& cost) {
  Script script(4);
  std::uint64_t seq = 0;
  Nanos now = 0;
  const auto pass = [&](const std::string& op, Nanos length, std::uint64_t records) {
    length = (length + length * (mix(seq, 1) % 100) / 1000) * cost(now) / 100;
    for (WorkerId id = 0; id < 4; ++id) {
      script.run(id, now, op, records);
      script.add(id, now + length + id, Kind::wait_group, 1, seq);
    }
    ++seq;
    now += length + kHop;
  };
  while (now < windows * kSecond) {
    pass("evaluation", ms(80), 3000);
    for (int token = 0; token < 150; ++token) pass("evaluation", ms(19), 8);
    pass("forward", ms(300), 4000);
    pass("backward", ms(650), 4000);
    script.run(0, now, "log");
    script.add(0, ++now, Kind::output);
    ++now;
  }
  return reports(script, windows);
}

TEST(UnevenSteps, AHarmThatComesOnceInEachIsNotOverBetweenTwo) {
  const auto work = [step = 0](WorkerId id, Nanos now) mutable {
    const bool writes = (step += id == 0 ? 1 : 0) % 45 == 0;
    return std::vector<Piece>{writes ? Piece{"write", ms(now > ms(30'000) ? 1900 : 90)} : Piece{"solve", ms(40)}};
  };
  EXPECT_THAT(answers(Ranks{work, 4}.play(70), 38), Not(Contains("fine none")));
}

TEST(UnevenSteps, AreJudgedWhole) {
  const std::vector<Json> all = generating(150, [](Nanos now) { return now > ms(120'000) ? 170 : 100; });
  EXPECT_THAT(answers(all, 4, 120), ElementsAre("fine none"));
  for (const Json& report : std::span(all).subspan(40, 80))
    EXPECT_NEAR(report["health"].value("throughput", 0.0), 1, 0.1);
  EXPECT_THAT(answers(all, 130), Not(Contains(HasSubstr("fine"))));
}

}  // namespace
}  // namespace holdup::analysis
