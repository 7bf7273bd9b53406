// The ledger's record of retention, and the choice of what to retire, without peers.
#include "cluster/retention.hpp"

#include <gmock/gmock.h>

#include "replication/retirement_plan.hpp"

namespace holdup::replication {
namespace {

using cluster::Retention;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

TEST(Retention, ALeaseTakesOverFromOthersButRevivesNothing) {
  Retention retention;
  retention.lease(1, {{{7, 10}}, 14, 100});
  retention.lease(2, {{{7, 15}}, 17, 100});
  retention.raise(7, {30});
  const Retention before = retention;
  retention.lease(3, {{{7, 5}}, 16, 200});
  retention.lease(4, {{{7, 5}}, 35, 200});
  EXPECT_EQ(retention.leases.at(3).first.at(7), 10);
  EXPECT_EQ(retention.leases.at(4).first.at(7), 30) << "windows 18 to 29 are gone";
  EXPECT_TRUE(retention.follows(before));
  retention.trim(100, 0);
  EXPECT_TRUE(!retention.is_retired(7, 16) && retention.is_retired(7, 17));
  EXPECT_FALSE(before.follows(retention));
}

TEST(Retention, KeepsABoundedNumberOfFloorsButPassesNoWindowThatMayBeUsed) {
  Retention retention;
  for (StreamId stream = 1; stream <= 2000; ++stream) retention.raise(stream, {static_cast<WindowId>(stream)});
  const Retention before = retention;
  retention.trim(0, 500);
  EXPECT_EQ(retention.shared_floor, 500);
  retention.trim(0, 5000);
  EXPECT_EQ(retention.floors.size(), 1024);
  EXPECT_TRUE(retention.follows(before));
}

TEST(Retention, WhatAnEarlierBootShedIsNotRetiredForALaterOne) {
  const Retention retention{.shed = {{"a", {1, {{7, 10}}}}}};
  EXPECT_TRUE(retention.retired_for("a", 1).covers(7, 9));
  EXPECT_FALSE(retention.retired_for("a", 2).covers(7, 9) || retention.retired_for("b", 1).covers(7, 9));
}

TEST(Retention, WhatTooManyHaveShedIsRetiredOnlyOnceNoReportNeedsIt) {
  Retention retention{.shed = {{"a", {1, {{7, 20}}}}, {"b", {1, {{7, 20}}}}}};
  retention.raise_to_shed({"a", "b", "c"}, {}, {{7, 15}});
  EXPECT_EQ(retention.floor_of(7), 15);
  retention.trim(0, 0);
  retention.raise_to_shed({"a", "b", "c"}, {}, {});
  EXPECT_EQ(retention.floor_of(7), 20);
}

TEST(Rooms, OneThatIsUnknownCountsAsLarge) {
  EXPECT_FALSE(may_raise_floors(20, std::vector<Room>{{100, true}, {.unheard_for = 1}}));
  EXPECT_FALSE(may_raise_floors(20, std::vector<Room>{{20, true}, {.unheard_for = 1}, {.unheard_for = 1}}));
  EXPECT_TRUE(may_raise_floors(100, std::vector<Room>{{100, true}, {.unheard_for = 1}}));
  EXPECT_FALSE(may_raise_floors(100, std::vector<Room>{{100, true, 1}, {100}})) << "one that is away seconds nothing";
}

TEST(Rooms, AFullDiskSecondsNothingThatLargerPeersCouldHold) {
  EXPECT_FALSE(may_raise_floors(100, std::vector<Room>{{70, true}, {100}, {100}}));
  EXPECT_TRUE(may_raise_floors(100, std::vector<Room>{{70, true}, {100, true}, {100}}));
  EXPECT_TRUE(may_raise_floors(100, std::vector<Room>{{70, true}, {100}})) << "only one other could hold them";
  EXPECT_TRUE(may_raise_floors(100, std::vector<Room>{{70, true}, {100}, {100}}, 3));
}

// Thirty logs of one window each, in which every stream has so many bytes. The last ten are needed.
Shortage shortage_of(const std::map<StreamId, std::uint64_t>& rates, bool running = true) {
  Shortage shortage{.excess_bytes = 1};
  for (WindowId window = 1; window <= 30; ++window) {
    auto& log = shortage.logs.emplace_back();
    log = {.number = static_cast<std::uint64_t>(window), .in_use = window > 20};
    for (const auto& [stream, bytes] : rates) {
      log.parts.push_back({stream, window, window, bytes});
      log.bytes += bytes;
      shortage.owners[stream] = {stream, running};
    }
    shortage.room_bytes += log.bytes * 5 / 4;
  }
  return shortage;
}

TEST(RetirementPlan, JobsOfLikeSizeGoBackEquallyFar) {
  EXPECT_THAT(plan_retirement(shortage_of({{1, 100}, {2, 30}})).floors, ElementsAre(Pair(1, 2), Pair(2, 2)));
}

TEST(RetirementPlan, ASmallJobIsMovedOnceTheLargeOneIsRetired) {
  Shortage shortage = shortage_of({{1, 100}, {2, 10}});
  EXPECT_THAT(plan_retirement(shortage).floors, ElementsAre(Pair(1, 2)));
  shortage.logs[0].parts[0].retired = true;
  const RetirementPlan plan = plan_retirement(shortage);
  EXPECT_THAT(plan.floors, IsEmpty());
  EXPECT_THAT(plan.to_compact, ElementsAre(1));
}

TEST(RetirementPlan, JobsThatHaveEndedAreSmallOnlyTogether) {
  const std::map<StreamId, std::uint64_t> rates{{1, 100}, {2, 10}, {3, 10}, {4, 10}};
  EXPECT_EQ(plan_retirement(shortage_of(rates, true)).floors.size(), 1);
  EXPECT_EQ(plan_retirement(shortage_of(rates, false)).floors.size(), 4);
}

TEST(RetirementPlan, LogsThatCannotBeCompactedAreRetiredWhole) {
  Shortage shortage = shortage_of({{1, 100}, {2, 10}});
  for (auto& log : shortage.logs) log.movable = false;
  EXPECT_THAT(plan_retirement(shortage).floors, ElementsAre(Pair(1, 2), Pair(2, 2)));
}

TEST(RetirementPlan, AFloodWithNoHistoryLeavesSmallJobsASixteenth) {
  Shortage shortage = shortage_of({{1, 1000}});
  for (auto& log : shortage.logs) log.in_use = true;
  shortage.excess_bytes = shortage.room_bytes;
  for (WindowId window = 1; window <= 4; ++window)
    shortage.logs.push_back({99, 1000, false, true, {{2, window, window, 1000}}});
  const RetirementPlan plan = plan_retirement(shortage);
  EXPECT_THAT(plan.floors, ElementsAre(Pair(2, 3)));
  EXPECT_EQ(plan.spared_bytes, shortage.room_bytes / 16);
}

}  // namespace
}  // namespace holdup::replication
