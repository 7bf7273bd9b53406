#include "assembler/capacity.hpp"

#include <gmock/gmock.h>

#include <random>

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

// As in a cell whose reports fell 30 s behind when it lost a peer.
TEST(Capacity, LeavesTheEventLoopMoreRoomThanTheCores) {
  const auto [supply, demand] = steady({.cores = 4, .busy = 1.8, .own = 1.4, .loop = 0.45}, 600);
  EXPECT_LT(jobs_in(supply, demand), 0);
  EXPECT_GT(jobs_in(steady({.cores = 4, .busy = 1.8, .own = 1.4, .loop = 0.3}, 600).first, demand), 0);
}

TEST(Capacity, CountsOnNoMoreOfAFullMachineThanItsWeightSecures) {
  auto [supply, demand] = steady({.cores = 64, .busy = 64, .own = 0.4, .withheld = 63}, 150);
  EXPECT_LE(jobs_in(supply, demand), 0);
  demand.late = 150;
  EXPECT_LE(jobs_in(supply, demand), 0);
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

// Half of 600 jobs that take 5 ms each are new, and have their reports already.
TEST(Capacity, CountsTheFirstReportsOfNewJobsOnce) {
  auto [supply, demand] = steady({.cores = 4, .busy = 1, .own = 1}, 600);
  const double settled = jobs_in(supply, demand);
  demand = steady({}, 300).second;
  demand.committed = demand.sending = 300 * kJobUnits;
  demand.newest = {300, 300 * kJobUnits, 300 * kJobEvents};
  EXPECT_THAT(jobs_in(supply, demand), testing::AllOf(testing::Gt(0.7 * settled), testing::Le(settled)));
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

TEST(Demand, AStoppedJobCountsLittleIfItWasShort) {
  constexpr WindowId kLast = 1000;
  const auto demand_after = [](WindowId windows) {
    cluster::Stored<cluster::JobRecord> record;
    record.first = kLast + 1 - windows;
    record.sealed = kLast;
    record.last = kLast + 7;
    record.next = record.last + 1;
    cluster::Stored<cluster::SourceTable> table;
    table.runs.emplace_back();
    cluster::LedgerState ledger;
    cluster::Job& job = ledger.jobs["job"];
    job.record = std::make_shared<decltype(record)>(record);
    job.table = std::make_shared<decltype(table)>(table);
    return Demand::of(ledger, kLast + 50);
  };
  EXPECT_EQ(demand_after(3).jobs, 0);
  EXPECT_EQ(demand_after(30).jobs, 1);
  EXPECT_LT(demand_after(3).committed, kJobUnits / 20);
  EXPECT_EQ(demand_after(30).committed, kJobUnits);
}

TEST(Demand, TheQueueOfAJobsFirstWindowsIsNoLateness) {
  constexpr WindowId kFirst = 1000;
  cluster::Stored<cluster::JobRecord> record;
  record.first = record.opened = kFirst;
  record.next = kFirst + 7;
  cluster::Stored<cluster::SourceTable> table;
  table.runs.emplace_back();
  cluster::LedgerState ledger;
  cluster::Job& job = ledger.jobs["job"];
  job.record = std::make_shared<decltype(record)>(record);
  job.table = std::make_shared<decltype(table)>(table);
  for (WindowId window = kFirst; window < record.next; ++window)
    job.manifests[window] = std::make_shared<cluster::Stored<cluster::Manifest>>();
  EXPECT_EQ(Demand::of(ledger, kFirst + 7).late, 0);
  EXPECT_EQ(Demand::of(ledger, kFirst + 7).committed, kJobUnits);
  EXPECT_EQ(Demand::of(ledger, kFirst + 11).late, 1);
}

struct Load {
  CpuUse each;
  std::size_t jobs = 0, late = 0, starting = 0, newest = 0;
  double flow = 1, more_events = 0;

  double room() const {
    auto [supply, demand] = steady(each, jobs);
    for (auto& [peer, use] : supply.live) {
      use.busy = std::min(use.busy, use.cores);
      use.reports *= flow;
    }
    supply.events += more_events;
    demand.events = supply.events;
    demand.late = late;
    demand.measured_jobs -= late;
    demand.measured -= static_cast<double>(late) * kJobUnits;
    demand.measured_events -= static_cast<double>(late) * kJobEvents;
    demand.committed = static_cast<double>(late + starting) * kJobUnits;
    demand.jobs = demand.running = jobs + starting;
    const auto some = static_cast<double>(newest);
    demand.newest = {some, some * kJobUnits, some * kJobEvents};
    return std::max(jobs_in(supply, demand), 0.0);
  }
};

TEST(Capacity, MoreLoadOrMoreLatenessNeverGivesMoreRoom) {
  std::mt19937_64 random(1);
  const auto part = [&] { return std::uniform_real_distribution()(random); };
  const auto some_of = [&](std::size_t count) { return static_cast<std::size_t>(std::pow(count + 1, part())) - 1; };
  const std::map<std::string, std::function<void(Load&)>> changes{
      {"late jobs", [&](Load& load) { load.late += some_of(load.jobs - load.late + 1); }},
      {"new jobs", [&](Load& load) { load.starting += some_of(200); }},
      {"stalled reports", [&](Load& load) { load.flow *= part(); }},
      {"more events", [&](Load& load) { load.more_events += 1e6 * part(); }},
      {"other programs", [&](Load& load) { load.each.busy += part() * load.each.cores; }},
      {"other groups", [&](Load& load) { load.each.withheld += part() * (load.each.cores - load.each.withheld); }},
      {"a busier loop", [&](Load& load) { load.each.loop += part() / 4; }},
      {"dearer jobs", [&](Load& load) {
         const double times = 1 + part();
         for (const auto figure : {&CpuUse::busy, &CpuUse::own, &CpuUse::loop}) load.each.*figure *= times;
       }}};
  for (int round = 0; round < 40'000; ++round) {
    Load load{.each{.cores = std::pow(256, part()) / 4}, .jobs = some_of(4000)};
    if (round >= 20'000) {  // some of its jobs are new
      load.starting = load.newest = some_of(200);
      load.flow += part();
    }
    load.each.own = load.each.cores * part() * part();
    load.each.busy = load.each.own * (1 + 2 * part());
    load.each.loop = std::min(load.each.own, 1.0) * part();
    for (int step = 0; step < 4; ++step) {
      const auto& [name, change] = *std::next(changes.begin(), static_cast<int>(random() % changes.size()));
      const double before = load.room();
      change(load);
      ASSERT_LE(load.room(), before + 1e-6) << name << " in round " << round << ", step " << step;
    }
  }
}

TEST(Gauge, TroubleDoesNotOpenAClusterThatHeavyJobsHadFilled) {
  Gauge gauge(32);
  auto [supply, demand] = steady({.cores = 4, .busy = 3, .own = 3}, 40);
  EXPECT_LT(gauge.read(supply, demand, 0).room, 0);
  demand.late = 40;
  EXPECT_LT(gauge.read(supply, demand, kSecond).room, 0);

  std::tie(supply, demand) = steady({.cores = 4, .busy = 2, .own = 2}, 40);
  supply.live.erase("a");
  for (auto& [peer, use] : supply.live) use.reports = 20;
  supply.lacks_peers = true;
  EXPECT_LT(gauge.read(supply, demand, 2 * kSecond).room, 0);
  for (auto& [peer, use] : supply.live) use.cores = 16;
  EXPECT_GT(gauge.read(supply, demand, 3 * kSecond).room, 0);
}

TEST(Gauge, KeepsTheRoomOfLightJobsThroughTheirBacklog) {
  Gauge gauge(32);
  const auto [calm, few] = steady({.cores = 4, .busy = 0.4, .own = 0.1, .loop = 0.04}, 40);
  gauge.read(calm, few, 0);
  auto [supply, demand] = steady({.cores = 4, .busy = 4, .own = 1.3, .loop = 0.7}, 40);
  demand.late = 40;
  EXPECT_GT(gauge.read(supply, demand, 60 * kSecond).room, 40 * kJobUnits);
  demand.late = 0;
  EXPECT_GT(gauge.read(supply, demand, 65 * kSecond).room, 40 * kJobUnits);
}

}  // namespace
}  // namespace holdup::assembler
