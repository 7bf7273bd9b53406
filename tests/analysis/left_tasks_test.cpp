// Where tasks go to whichever worker is free, a very slow one leaves its share to the others, and may be on no path.
#include "analysis/job_matchers.hpp"
#include "analysis/tasks.hpp"

namespace holdup::analysis {
namespace {

constexpr int kSlowFrom = 14, kLeftTasksWindows = 40;

// Worker 2 comes to take `cost` percent of the usual time. The driver warms up meanwhile, which saves as much time as
// that loses.
std::vector<Json> with_a_driver_that_warms_up(WorkerId workers, int cost) {
  Tasks job{.workers = workers, .partitions = 4 * static_cast<int>(workers), .labels = true};
  job.task = [&](int, WorkerId id, Nanos now) {
    return Task{.cost = id == 2 && now >= kSlowFrom * kSecond ? cost : 100};
  };
  Script script(workers + 1);
  Nanos now = 0;
  for (int round = 0; now < kLeftTasksWindows * kSecond; ++round) {
    job.planning = std::max(ms(200), ms(700) - now / 25);
    now = job.write_round(script, round, now);
  }
  return reports(script, kLeftTasksWindows);
}

TEST(LeftTasks, AWorkerWhoseOneTaskEndsBeforeTheOthersHaveDoneTheRestIsNamed) {
  for (const int cost : {540, 560, 580}) {
    const std::vector<Json> all = with_a_driver_that_warms_up(3, cost);
    for (int window = kSlowFrom + 4; window < kLeftTasksWindows; ++window) {
      EXPECT_EQ(all[window]["verdict"]["kind"], "slow_worker") << cost << " in " << window;
      EXPECT_EQ(all[window]["verdict"].value("worker", -1), 2) << cost << " in " << window;
    }
  }
}

TEST(LeftTasks, WarmingUpIsNoFault) {
  EXPECT_THAT(answers(with_a_driver_that_warms_up(3, 100), kSlowFrom), ElementsAre("fine none"));
}

TEST(LeftTasks, TheShareOfOneAmongManyCostsTooLittleToName) {
  EXPECT_THAT(answers(with_a_driver_that_warms_up(24, 460), kSlowFrom), ElementsAre("fine none"));
}

// Worker 2's tasks take 2.4 s from that time on, and the others' 0.3 s.
std::vector<SealedWindow> with_long_tasks_from(Nanos from) {
  Tasks job{.partitions = 16, .usual = ms(300), .labels = true, .planning = ms(50)};
  job.task = [from](int, WorkerId id, Nanos now) { return Task{.cost = id == 2 && now >= from ? 800 : 100}; };
  return job.write(70).cut(70);
}

bool is_harmed(const Json& report) {
  return report["health"]["state"] != "fine" && !report["verdict"].value("standing", false);
}

TEST(LeftTasks, AWorkerWhoseTasksHaveAlwaysTakenSecondsIsNoHarm) {
  const std::vector<Json> all = reports(with_long_tasks_from(0));
  EXPECT_EQ(std::ranges::count_if(std::span(all).subspan(40), is_harmed), 0);
}

TEST(LeftTasks, NorIsOneThatHasBeenAccepted) {
  std::ptrdiff_t harmed = 0;
  for (int accepted = 30; accepted < 36; ++accepted) {
    std::vector<SealedWindow> windows = with_long_tasks_from(ms(20'000));
    windows[accepted].spec.accepted = true;
    const std::vector<Json> all = reports(windows);
    harmed += std::ranges::count_if(std::span(all).subspan(40), is_harmed);
  }
  EXPECT_EQ(harmed, 0);
}

}  // namespace
}  // namespace holdup::analysis
