// How soon a gross fault is named, and that naming it sooner does not confirm it sooner.
#include "analysis/job_matchers.hpp"

namespace holdup::analysis::first_window {
namespace {

using testing::Each;

// Too little of this window is left for it to show a fault, so the next is the first that can.
constexpr Nanos kOnset = ms(19'950);
constexpr std::size_t kFirstWhole = 20;

// Worker 0 deals batches to eight scorers, which are busy for a quarter of their time. Worker 9 stores the results in
// order, as if they waited for a watermark.
struct Paced {
  static constexpr WorkerId kScorers = 8, kSink = 9;

  Cost extra = [](WorkerId, Nanos) { return 0; };  // what a batch takes beyond the usual
  Cost delay = [](WorkerId, Nanos) { return 0; };  // of a scorer's result
  bool has_hot_key = false;                        // from the onset, scorer 3 gets over half of all batches

  std::vector<Json> play(int windows) const {
    Script script(kSink + 1);
    std::vector<Nanos> free(kSink + 1);
    const auto take = [&](WorkerId from, Nanos sent, WorkerId id, Nanos arrival, const std::string& op) {
      if (free[id] < arrival) script.wait(id, free[id]);
      free[id] = std::max(free[id], arrival);
      script.message(from, sent, id, free[id]);
      script.run(id, free[id], op, 100);
    };
    for (WorkerId batch = 0; batch * ms(5) < windows * kSecond; ++batch) {
      const Nanos now = batch * ms(5), read = now + ms(1) / 2;
      const WorkerId id = 1 + (!has_hot_key || now < kOnset ? batch : batch % 2 == 0 ? 2 : batch / 2) % kScorers;
      script.run(0, now, "read", 100);
      take(0, read, id, read + kHop, "score");
      script.wait(0, read);
      free[id] += ms(10) + extra(id, free[id]) + id;
      take(id, free[id] - 1, kSink, free[id] + kHop + delay(id, now), "store");
      free[kSink] += kHop;
      script.output(kSink, free[kSink] - 1, 100, free[kSink] - now);
    }
    for (WorkerId id = 0; id <= kSink; ++id)
      std::erase_if(script[id].lines, [&](const Line& line) { return line.time >= windows * kSecond; });
    return reports(script, windows);
  }
};

Cost slowed(WorkerId worker, Nanos from, Nanos until = kForGood) {
  return [=](WorkerId id, Nanos now) { return id == worker && now >= from && now < until ? ms(50) : 0; };
}

// A worker stops once in every second, for most of it.
Cost pausing(WorkerId worker, Nanos from, Nanos until = kForGood) {
  return [=, due = std::make_shared<Nanos>(from)](WorkerId id, Nanos now) {
    if (id != worker || now < *due || now >= until) return Nanos{0};
    *due += kSecond;
    return ms(550);
  };
}

std::set<std::string> culprits(const std::vector<Json>& all, std::size_t first, std::size_t end = SIZE_MAX) {
  std::set<std::string> found;
  for (const std::string& answer : answers(all, first, end)) found.insert(answer.substr(answer.find(' ') + 1));
  return found;
}

TEST(FirstWindow, AHotKeyIsNamedInItsFirstWholeWindow) {
  EXPECT_THAT(culprits(Paced{.has_hot_key = true}.play(24), kFirstWhole), ElementsAre("skew 3"));
}

TEST(FirstWindow, ASlowLinkIsNamedInItsFirstWholeWindow) {
  const Paced job{.delay = [](WorkerId id, Nanos now) { return id == 2 && now >= kOnset - ms(100) ? ms(200) : 0; }};
  EXPECT_THAT(culprits(job.play(24), kFirstWhole), ElementsAre("slow_link"));
}

TEST(FirstWindow, AWorkerThatRunsOutOfTimeIsNamedInTheWindowInWhichItDoes) {
  EXPECT_THAT(culprits(Paced{slowed(2, ms(20'250))}.play(24), kFirstWhole), ElementsAre("slow_worker 2"));
}

TEST(FirstWindow, AWorkerIsNamedAsItPausesAgain) {
  EXPECT_THAT(culprits(Paced{pausing(2, ms(19'800))}.play(24), kFirstWhole), ElementsAre("slow_worker 2"));
}

TEST(FirstWindow, WhatIsOverWithinItsWindowNamesNobody) {
  EXPECT_THAT(culprits(Paced{pausing(2, ms(20'100), ms(21'000))}.play(24), 0), Not(Contains("slow_worker 2")));
  EXPECT_THAT(culprits(Paced{slowed(2, ms(20'000), ms(20'500))}.play(24), 0), Not(Contains("slow_worker 2")));
}

TEST(FirstWindow, WhatIsNamedSoonerIsNotConfirmedSooner) {
  for (const Paced& job : {Paced{slowed(2, kOnset)}, Paced{.has_hot_key = true}}) {
    const std::vector<Json> all = job.play(24);
    for (const std::size_t window : {kFirstWhole, kFirstWhole + 1}) {
      ASSERT_TRUE(all[window]["verdict"].contains("worker"));
      EXPECT_EQ(all[window]["verdict"]["confirmed"], false);
      EXPECT_EQ(all[window]["verdict"]["restart_helps"], false);
    }
    EXPECT_EQ(all[kFirstWhole + 2]["verdict"]["confirmed"], true);
  }
}

const Cost kBurst = slowed(6, ms(12'000), ms(12'700));

TEST(FirstWindow, ASlownessLikeOneThatHasPassedWaitsForASecondWindow) {
  const auto extra = [](WorkerId id, Nanos now) { return kBurst(id, now) + slowed(2, ms(20'250))(id, now); };
  const std::vector<Json> all = Paced{extra}.play(24);
  EXPECT_THAT(culprits(all, 0, kFirstWhole + 1), Not(Contains(HasSubstr("slow_worker"))));
  EXPECT_THAT(culprits(all, kFirstWhole + 1), ElementsAre("slow_worker 2"));
}

TEST(FirstWindow, ASlownessThatHasPassedDoesNotDelayAHotKey) {
  EXPECT_THAT(culprits(Paced{.extra = kBurst, .has_hot_key = true}.play(24), kFirstWhole), ElementsAre("skew 3"));
}

TEST(FirstWindow, AConfirmedFaultDoesNotDelayTheNext) {
  const auto extra = [](WorkerId id, Nanos now) {
    return slowed(6, ms(8000), ms(12'000))(id, now) + slowed(2, ms(20'250))(id, now);
  };
  EXPECT_THAT(culprits(Paced{extra}.play(24), kFirstWhole), ElementsAre("slow_worker 2"));
}

TEST(FirstWindow, ThereIsNoAllClearBesideThreeTimesTheUsualLatency) {
  Script script(1);
  for (Nanos now = 0; now < ms(24'000); now += ms(50)) {
    script.run(0, now, "score", 100);
    script.output(0, now + ms(10), 100, now < kOnset + ms(50) ? ms(200) : ms(600));
    script.wait(0, now + ms(10));
  }
  const std::vector<Json> all = reports(script, 24);
  EXPECT_THAT(culprits(all, 10, kFirstWhole), ElementsAre("none"));
  EXPECT_THAT(answers(all, kFirstWhole), Each(Not(testing::StartsWith("fine"))));
}

}  // namespace
}  // namespace holdup::analysis::first_window
