#include "assembler/capacity.hpp"

#include <gmock/gmock.h>

namespace holdup::assembler {
namespace {

constexpr double kJobUnits = units_of(kUsualWorkers), kJobEvents = 8'000;

// Three peers, each of which measures this, with so many jobs that are getting reports.
std::pair<Supply, Demand> steady(CpuUse each, std::size_t jobs) {
  each.reports = static_cast<double>(jobs) / 3;
  const double events = static_cast<double>(jobs) * kJobEvents;
  return {{.live{{"a", each}, {"b", each}, {"c", each}}, .events = events, .survivors = 2},
          {.jobs = jobs,
           .running = jobs,
           .measured_jobs = jobs,
           .measured = static_cast<double>(jobs) * kJobUnits,
           .measured_events = events}};
}

double jobs_in(const Supply& supply, const Demand& demand) { return capacity_of(supply, demand, 32).room / kJobUnits; }

TEST(Capacity, LeavesRoomForTheLossOfAPeerWhetherOrNotThePeersShareTheirCores) {
  // 300 jobs take 10 ms each, and 8 of the 12 cores may be 80% busy.
  const auto [apart, demand] = steady({.cores = 4, .busy = 1, .own = 1}, 300);
  EXPECT_NEAR(jobs_in(apart, demand), 325, 30);
  EXPECT_NEAR(jobs_in(steady({.cores = 12, .busy = 3, .own = 1}, 300).first, demand), 325, 30);
}

TEST(Capacity, IsDividedAmongTheCellsOfOneMachine) {
  auto [supply, demand] = steady({.cores = 24, .busy = 9, .own = 1}, 300);
  const double alone = jobs_in(supply, demand);
  supply.cells = 3;
  EXPECT_NEAR(jobs_in(supply, demand), alone / 3, 1);
}

TEST(Capacity, IsBoundByTheEventLoopWhateverTheCores) {
  const auto [supply, demand] = steady({.cores = 64, .busy = 3, .own = 3, .loop = 0.6}, 1000);
  EXPECT_LT(jobs_in(supply, demand), 0);
  EXPECT_THAT(capacity_of(supply, demand, 32).limit, testing::HasSubstr("the event loop of peer a 60% busy"));
}

TEST(Capacity, CountsOnAQuarterOfAMachineThatOthersFill) {
  const auto [supply, demand] = steady({.cores = 8, .busy = 8, .own = 0.3}, 100);
  EXPECT_NEAR(jobs_in(supply, demand), 110, 15);
}

TEST(Capacity, CountsJobsThatHaveNoReportYetByTheEventsThatTheyBring) {
  auto [supply, demand] = steady({.cores = 4, .busy = 1, .own = 1}, 300);
  demand.committed = demand.sending = 150 * kJobUnits;
  supply.events += 150 * kJobEvents;
  EXPECT_NEAR(jobs_in(supply, demand), 175, 30);
  supply.events += 150 * 20 * kJobEvents;
  EXPECT_LT(jobs_in(supply, demand), 0);
}

TEST(Capacity, DoesNotTakeIdlePeersForCheapJobsWhileReportsStallOrAPeerStarts) {
  auto [supply, demand] = steady({.cores = 4, .busy = 0.3, .own = 0.3}, 600);
  EXPECT_GT(jobs_in(supply, demand), 1000);
  for (auto& [peer, use] : supply.live) use.reports = 0;
  EXPECT_LT(jobs_in(supply, demand), 0);
  std::tie(supply, demand) = steady({.cores = 4, .busy = 0.3, .own = 0.3}, 600);
  supply.live["b"] = {};
  EXPECT_EQ(jobs_in(supply, demand), 0);
}

TEST(Capacity, IsNotLostToAFewLightJobsBacklog) {
  auto [supply, demand] = steady({.cores = 4, .busy = 4, .own = 1.3}, 40);
  demand.late = 40;
  EXPECT_GT(jobs_in(supply, demand), 40);
  demand.events = 40 * 200'000;
  EXPECT_EQ(jobs_in(supply, demand), 0);
}

TEST(Capacity, HasNoRoomWhileManyReportsAreLateForAnyReason) {
  auto [supply, demand] = steady({.cores = 4, .busy = 1, .own = 1}, 300);
  demand.late = 30;
  EXPECT_GT(jobs_in(supply, demand), 0);
  demand.late = 100;
  EXPECT_EQ(jobs_in(supply, demand), 0);
}

}  // namespace
}  // namespace holdup::assembler
