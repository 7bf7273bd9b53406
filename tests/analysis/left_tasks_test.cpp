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

}  // namespace
}  // namespace holdup::analysis
