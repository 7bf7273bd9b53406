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

// What a job sheds in each second. Its windows are analysed side by side, and each takes as long as `delay_of` says,
// however many slices it has.
std::vector<int> shedding_of_deep_pipeline(const std::function<Nanos(WindowId)>& delay_of) {
  Pace pace;
  wire::Shed shed;
  std::vector<int> slices;
  WindowId next = 0;  // each closes at its own number of seconds
  for (Nanos at = 0; at < 60 * kSecond; at += kSecond / 10) {
    Pace::Reading reading{.at = at, .strain{.busy = 0.4}, .shed = shed};
    for (; at >= next * kSecond + delay_of(next); ++next) reading.reported_after = at - next * kSecond;
    reading.lateness = reading.sealed_for = at - next * kSecond;
    pace.note(reading);
    if (at % kSecond == kSecond * 9 / 10) slices.push_back((shed = pace.next(shed, 100 + at / kSecond, true)).slices);
  }
  return slices;
}

TEST(Pace, ShedsNothingForOneWindowThatTakesTwiceAsLongAsTheOthers) {
  const auto slices = shedding_of_deep_pipeline(
      [](WindowId window) { return window == 20 ? 5400 * kMillisecond : 2800 * kMillisecond; });
  EXPECT_EQ(std::ranges::max(slices), 0);
}

TEST(Pace, GivesAllSlicesBackIfReportsTakeAsLongAsTheyDidWithThem) {
  const auto slices = shedding_of_deep_pipeline([](WindowId window) { return (window == 20 ? 8 : 3) * kSecond; });
  EXPECT_GT(std::ranges::max(slices), 0);
  EXPECT_EQ(slices[45], 0);
}

TEST(Pace, ShedsIfEachReportOfADeepPipelineTakesLongerThanTheLast) {
  const auto slices = shedding_of_deep_pipeline(
      [](WindowId window) { return 3 * kSecond + std::max<WindowId>(window - 20, 0) * kSecond / 2; });
  EXPECT_GT(slices[34], 0);
}

}  // namespace
}  // namespace holdup::assembler
