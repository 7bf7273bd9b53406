#include "assembler/shedder.hpp"

#include <gtest/gtest.h>

namespace holdup::assembler {
namespace {

TEST(Weight, CountsWhatASilentWorkerFailedToDeliver) {
  cluster::Manifest manifest{.keys = {{{0, 1}}}, .events = 300'000};
  for (const int slice : {0, 1, 2}) manifest.members[slice].set(0);
  EXPECT_EQ(weight_of(manifest), 302'500) << "it has ended";
  manifest.spec.silent = {0};
  EXPECT_EQ(weight_of(manifest), 1'002'500);
  manifest.spec.silent = {0, 1, 2};
  EXPECT_EQ(weight_of(manifest), 1'002'500) << "the others are dead, or have not started";
  manifest.spec.shed_workers = {{.worker = 0, .dropped = 600'000}};
  EXPECT_EQ(weight_of(manifest), 902'500) << "what it shed counts once";
}

// What a job sheds after its reports have fallen 5 s behind, while its deliveries are said to take ever longer.
int slices_shed(bool slow_ones_keep_coming) {
  Pace pace;
  pace.begin_as_grown();
  for (Nanos at = 0; at <= 5 * kSecond; at += kSecond / 2) {
    const Nanos delay = 2 * kSecond + at / 2;
    pace.note({.at = at, .lateness = at, .strain{.delay = delay, .age = slow_ones_keep_coming ? 0 : at}});
  }
  return pace.next({}, 100, true).slices;
}

// As when processes that were cut off deliver their backlogs at once, and exit.
TEST(Pace, TakesOneBurstOfSlowDeliveriesForNoOverloadWhileTheyAreRemembered) {
  EXPECT_EQ(slices_shed(false), 0);
  EXPECT_GT(slices_shed(true), 0);
}

}  // namespace
}  // namespace holdup::assembler
