// Measurements that real programs showed to be wrong. journal/measures-of-real-programs.md has those programs.
#include <fmt/format.h>

#include <sstream>

#include "analysis/crowd_rows.hpp"
#include "analysis/job_matchers.hpp"
#include "analysis/tasks.hpp"
#include "traces/input.hpp"

namespace holdup::analysis {
namespace {

using testing::Each;

// The rows of 493 rented machines. Worker 122 has a hot key from the 32nd second, just after worker 416 has recovered.
// Other machines lose most of some seconds to their hosts, but seldom run out of time.
TEST(Measures, AHotKeyIsNamedAmongMachinesThatComeNearToRunningOutOfTime) {
  traces::Input input(HOLDUP_TEST_DATA "/crowd-rows.txt.gz");
  std::string text(1 << 20, ' ');
  text.resize(input.read(text.data(), text.size()));
  std::istringstream rows(text);
  const std::vector<Json> all = crowd::judge_again(rows, 493);
  ASSERT_EQ(all.size(), 43);
  EXPECT_THAT(answers(all, 35), ElementsAre("slower skew 122"));
  for (const Json& report : std::span(all).subspan(34)) EXPECT_EQ(report["suspects"][0]["worker"], 122);
}

// Each two ranks are a process on one core. Rank 2's runs take 1.4 times as long, and it has `cpu` of each slice.
std::set<std::string> beside_crowded_processes(Nanos cpu) {
  constexpr int kWindows = 20;
  Script script = computing([](WorkerId id, Nanos) { return id == 2 ? ms(28) : ms(20); }).write(kWindows);
  for (WorkerId id = 0; id < 8; ++id) {
    script[id].names = {.process = fmt::format("p{}", id / 2), .host = fmt::format("h{}", id / 2)};
    const segment::Vitals signs{.cpu_ns = id == 2 ? cpu : ms(40), .run_queue_ns = id == 2 ? ms(99) - cpu : ms(31)};
    for (Nanos now = 0; now < kWindows * kSecond; now += kSliceLength) script[id].vitals[now] = signs;
  }
  return answers(reports(script, kWindows), 8);
}

TEST(Measures, WhereAllThreadsShareCoresAWorkerIsSlowOnlyIfItsRecordsTakeMoreOfOne) {
  EXPECT_THAT(beside_crowded_processes(ms(40)), ElementsAre("fine none"));
  EXPECT_THAT(beside_crowded_processes(ms(56)), Each(HasSubstr("slow_worker 2")));
}

// Every rank tells its tokens. From the 15th second those that `grow` have three times as many.
std::vector<Json> with_longer_sentences(const std::function<bool(WorkerId)>& grows) {
  constexpr int kWindows = 30;
  Script script(3);
  std::uint64_t step = 0;
  for (Nanos now = 0; now < kWindows * kSecond; ++step) {
    Nanos last = now;
    for (WorkerId id = 0; id < 3; ++id) {
      const std::int64_t tokens = now >= ms(15'000) && grows(id) ? 192 : 64;
      const Nanos done = now + ms(30) + tokens * ms(1) / 3 + id;
      script.run(id, now, "train", tokens);
      script.output(id, now + 1, tokens);
      script.add(id, done, Kind::wait_group, 0, step);
      last = std::max(last, done);
    }
    now = last + kHop;
  }
  return reports(script, kWindows);
}

TEST(Measures, OneRanksLongerSentencesAreNoThroughput) {
  const std::vector<Json> all = with_longer_sentences([](WorkerId id) { return id == 1; });
  EXPECT_THAT(answers(all, 19), ElementsAre("slower skew 1"));
  EXPECT_TRUE(all.back()["verdict"].value("confirmed", false));
  EXPECT_NEAR(all.back()["verdict"].value("gain", 0.0), 94 / 51.3, 0.1);
  EXPECT_THAT(answers(with_longer_sentences([](WorkerId) { return true; }), 0), ElementsAre("fine none"));
}

// A driver deals all that has come to three workers, batch after batch. It spends a second and a half on each, whatever
// its size, and the first is a backlog of a minute. From `slow_from`, records cost five times as much.
std::vector<Json> catching_up_in_batches(Nanos slow_from) {
  constexpr int kWindows = 150;
  Script script(4);
  for (WorkerId id = 0; id <= 3; ++id) script.wait(id, 0);
  Nanos taken_until = -ms(60'000);
  for (Nanos now = ms(300); now < kWindows * kSecond;) {
    const Nanos begun = now, input = std::min(now - taken_until, ms(6000));
    taken_until += input;
    const Nanos length = input / 4 * (now >= slow_from ? 5 : 1);
    script.run(0, now, "plan");
    now += ms(1500);
    for (WorkerId id = 1; id <= 3; ++id) {
      const Nanos done = now + length + id * kHop;
      script.message(0, now + id, id, now + kHop);
      script.run(id, now + kHop, "join", input / ms(1));
      script.message(id, done, 0, done + kHop / 2);
      script.wait(id, done + 1);
      script.wait(0, id == 1 ? now + 5 : done - kHop / 4);
    }
    now += length + ms(1);
    script.output(0, now, 3 * input / ms(1), now - begun);
    script[0].vitals[now].backlog = 1;
    ++now;
  }
  return reports(script, kWindows);
}

TEST(Measures, BatchesThatShrinkAsABacklogEndsAreNoLoss) {
  EXPECT_THAT(answers(catching_up_in_batches(kForGood), 20), Each(testing::StartsWith("fine")));
  EXPECT_THAT(answers(catching_up_in_batches(ms(100'000)), 125), Each(HasSubstr("slow_operator join")));
}

// Each executor has a second worker, which answers the driver's heartbeats and takes no task.
TEST(Measures, WorkersThatOnlyPassMessagesAreNoIdleSlots) {
  constexpr int kWindows = 40;
  const auto play = [](int tasks) {
    Script script = Tasks{.is_there = [](WorkerId id, Nanos) { return id <= 3; },
                          .workers = 6,
                          .partitions = tasks,
                          .usual = ms(4000),
                          .labels = true}
                        .write(kWindows);
    for (WorkerId id = 4; id <= 6; ++id) {
      script.wait(id, 0);
      script.message(0, id, id, kHop);
      script.wait(id, kHop + 1);
    }
    for (WorkerId id = 1; id <= 3; ++id) script.wait(id, 0);
    return reports(script, kWindows);
  };
  EXPECT_THAT(answers(play(3), 0), ElementsAre("fine none"));
  EXPECT_THAT(play(1).back()["verdict"]["text"], HasSubstr("only 1 task for 3 workers"));
}

// The job has always been held to one stage's pace.
TEST(Measures, AFailureBesideAJobsLimitHasNotAlwaysBeenThere) {
  constexpr int kWindows = 30;
  Script script = Stream{.cost = [](WorkerId, Nanos) { return ms(100); }}.write(kWindows);
  for (Nanos now = ms(20'000); now < kWindows * kSecond; now += kSliceLength)
    script[0].vitals[now] = {.failed_checkpoints = 1, .unstored_checkpoints = 1};
  const std::vector<Json> all = reports(script, kWindows);
  EXPECT_THAT(answers(all, 15, 20), ElementsAre("fine slow_operator score standing"));
  EXPECT_THAT(answers(all, 20), Each(testing::EndsWith("slow_dependency checkpoint storage")));
}

// Worker 0 reads as fast as worker 2 takes its records. Worker 1 sends it a trickle of uncounted ones, in ever fewer
// messages.
TEST(Measures, AJobThatHoldsAReaderBackIsNotShortOfInput) {
  constexpr int kWindows = 40;
  Script script(3);
  script.wait(2, 0);
  for (Nanos now = 0; now < kWindows * kSecond; now += ms(10)) {
    script.run(0, now, "read", 100);
    script.message(0, now + ms(1), 2, now + ms(1) + kHop);
    script.add(0, now + ms(1) + 1, Kind::wait_on, 2);
    script.run(2, now + ms(1) + kHop, "join", 100);
    if (now / ms(10) % (now < ms(25'000) ? 2 : 5) != 0) continue;
    script.run(1, now + ms(2), "look up");
    script.message(1, now + ms(3), 2, now + ms(4));
    script.wait(1, now + ms(3) + 1);
  }
  EXPECT_THAT(answers(reports(script, kWindows), 0), Each(testing::StartsWith("fine")));
}

// Reader 1 brings four fifths of the input, until its fetches take ten times as long.
TEST(Measures, AReaderThatIsHeldBackDoesNotExcuseAnotherSourcesFall) {
  constexpr int kWindows = 60;
  Script script(4);
  script.wait(2, 0);
  script.wait(3, 0);
  for (Nanos now = 0; now < kWindows * kSecond; now += ms(10)) {
    script.run(0, now, "read", 100);
    script.message(0, now + ms(1), 2, now + ms(1) + kHop);
    script.add(0, now + ms(1) + 1, Kind::wait_on, 2);
    script.run(2, now + ms(1) + kHop, "join", 100);
    if (now >= ms(25'000) && now / ms(10) % 10 != 0) continue;
    script.run(1, now + ms(2), "fetch", 400);
    script.message(1, now + ms(3), 3, now + ms(3) + kHop);
    script.wait(1, now + ms(3) + 1);
    script.run(3, now + ms(3) + kHop, "store", 400);
    script.wait(3, now + ms(4));
  }
  const std::vector<Json> all = reports(script, kWindows);
  EXPECT_EQ(all[24]["health"]["state"], "fine");
  for (const Json& report : std::span(all).subspan(27))
    EXPECT_NE(report["health"]["state"], "fine") << report["window"];
}

}  // namespace
}  // namespace holdup::analysis
