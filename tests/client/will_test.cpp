#include "client/process/will.hpp"

#include <gmock/gmock.h>

#include "client/delivery/source.hpp"

namespace holdup::client {
namespace {

// A coordinator whose worker 0 runs, and whose worker 1 has ended.
struct Wills : testing::Test {
  static constexpr WindowId kMadeIn = 1000;

  Wills() {
    Vouches vouches;
    vouches.vouch(100, 10, window_start(kMadeIn));
    wire::Deaths deaths;
    Source source({.source = 1}, kMadeIn, vouches, deaths);
    source.open({0, 1}, window_start(kMadeIn));
    will.speak_for(source, window_start(kMadeIn) + 900 * kMillisecond);
    will.goodbye.lives.push_back({1, wire::LifeState::ended, 1, 2});
  }
  std::vector<wire::Statement> after(Nanos time, const std::set<WorkerId>& opened = {}) const {
    return will.statements(will.made_at_uptime + time, opened);
  }

  Will will;
};

TEST_F(Wills, TerminateTheRunningAndDismissTheVouchedFor) {
  ASSERT_THAT(after(kMillisecond), testing::SizeIs(1));
  const wire::Statement goodbye = after(kMillisecond)[0];
  EXPECT_EQ(goodbye.kind, wire::Statement::Kind::goodbye);
  EXPECT_EQ(goodbye.lives.at(0).state, wire::LifeState::terminated);
  EXPECT_EQ(goodbye.lives.at(1).state, wire::LifeState::ended);
  EXPECT_EQ(goodbye.vouches.at(0).dismissal, wire::Dismissal::stopped);
}

TEST_F(Wills, CallNoWorkerEndedThatMayHaveBeenOpenedSince) {
  const wire::Life life = after(kMillisecond, {1}).at(0).lives.at(1);
  EXPECT_EQ(life.state, wire::LifeState::terminated);
  EXPECT_EQ(window_at(life.until), kMadeIn);
}

TEST_F(Wills, CloseOnlyTheWindowOfTheDeath) {
  const std::vector<wire::Statement> statements = after(150 * kMillisecond);
  ASSERT_THAT(statements, testing::SizeIs(2));
  EXPECT_EQ(statements[0].window, kMadeIn);
  EXPECT_FALSE(statements[0].closes(kMadeIn));
  EXPECT_EQ(statements[0].lives.at(0).state, wire::LifeState::terminated);
  EXPECT_EQ(statements[1].window, kMadeIn + 1);
}

TEST_F(Wills, NameASegmentThatNeverComesForEachWorkerThatMayHaveRun) {
  for (const Nanos time : {kMillisecond, 150 * kMillisecond}) {
    const wire::Statement goodbye = after(time, {7}).back();
    std::set<WorkerId> lacking;
    for (const wire::Recorded& each : goodbye.segments) {
      if (each.incarnation == 0 && each.slices != 0) lacking.insert(each.worker);
    }
    EXPECT_THAT(lacking, testing::ElementsAre(0, 7));
    EXPECT_EQ(goodbye.segments.size() == lacking.size(), goodbye.window > kMadeIn);
  }
}

}  // namespace
}  // namespace holdup::client
