// A farm of independent tasks, a few of which are very long, beside the hangs that look like those.
#include <queue>

#include "analysis/job_matchers.hpp"
#include "analysis/numbers.hpp"

namespace holdup::analysis {
namespace {

// Worker 0 gives each of the others a task when its last returns. Four share a host.
struct Farm {
  static constexpr WorkerId kHands = 24;

  std::function<bool(WorkerId)> hangs = [](WorkerId) { return false; };  // from 40 s on
  bool has_long_tasks = true;                                            // one in five seconds, of 6 to 10 s

  std::vector<Json> play(int windows) const {
    Script script(kHands + 1);
    using Result = std::pair<Nanos, WorkerId>;
    std::priority_queue<Result, std::vector<Result>, std::greater<>> results;
    Nanos now = 0, next_long = has_long_tasks ? 8 * kSecond : kForGood;
    const auto deal = [&](WorkerId id) {
      Nanos length = ms(150) + ms(1) * static_cast<Nanos>(mix(id, now) % 100);
      if (now >= next_long) {
        length = ms(6000) + ms(1) * static_cast<Nanos>(mix(id, now) % 4000);
        next_long += 5 * kSecond;
      }
      if (now >= 40 * kSecond && hangs(id)) length = kForGood;
      script.message(0, now, id, now + kHop);
      script.run(id, now + kHop, "task");
      results.emplace(now + kHop + length, id);
    };
    script.run(0, now++, "schedule");
    for (WorkerId id = 1; id <= kHands; ++id) {
      script[id].names.host = "host-" + std::to_string((id - 1) / 4);
      script.wait(id, 0);
      deal(id);
    }
    for (script.wait(0, ++now); results.top().first + 3 * kHop < windows * kSecond; script.wait(0, ++now)) {
      const auto [sent, id] = results.top();
      results.pop();
      now = std::max(sent + kHop, now + 1);
      script.message(id, sent, 0, now);
      script.wait(id, sent + 1);
      script.run(0, now, "schedule");
      script.add(0, ++now, Kind::output);
      deal(id);
    }
    return reports(script, windows);
  }
};

bool has_confirmed_verdict(const Json& report) { return report["verdict"].value("confirmed", false); }

TEST(RareTasks, TheFirstIsOnlyALeadAndThoseAfterItAreNoFinding) {
  const auto all = Farm().play(70);
  EXPECT_THAT(answers(all, 22), ElementsAre("fine none"));
  EXPECT_EQ(std::ranges::count_if(all, has_confirmed_verdict), 0);
}

TEST(RareTasks, AWorkerThatHangsAmongThemIsConfirmedOnceItHasFarOutlastedThem) {
  const auto all = Farm{[](WorkerId id) { return id == 7; }}.play(85);
  EXPECT_THAT(answers(all, 76), ElementsAre("slower slow_worker 7"));
  EXPECT_TRUE(has_confirmed_verdict(all.back()));
}

TEST(RareTasks, WithoutThemAHangIsALeadAtOnce) {
  const auto all = Farm{[](WorkerId id) { return id == 7; }, false}.play(80);
  EXPECT_THAT(answers(all, 43), testing::Each(testing::EndsWith("slow_worker 7")));
  EXPECT_OPEN_BUG(341, has_confirmed_verdict(all[50]), true);
  EXPECT_TRUE(has_confirmed_verdict(all.back()));
}

TEST(RareTasks, AHostThatHangsAmongThemIsConfirmedAtOnce) {
  const auto all = Farm{[](WorkerId id) { return id >= 5 && id <= 8; }}.play(50);
  EXPECT_EQ(all.back()["verdict"]["host"], "host-1");
  EXPECT_FALSE(all.back()["verdict"].contains("worker"));
  EXPECT_TRUE(has_confirmed_verdict(all.back()));
}

TEST(RareTasks, SoIsAStageThatHangs) {
  const auto all = Farm{[](WorkerId) { return true; }}.play(50);
  EXPECT_THAT(answers(all, 45), testing::Each(testing::EndsWith("slow_operator task")));
}

}  // namespace
}  // namespace holdup::analysis
