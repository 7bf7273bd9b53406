#include "synth/training.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace holdup::synth {
namespace {

constexpr std::uint32_t kRanks = 20;  // the last group is short
constexpr double kRankRate = 1000;

struct Meeting {
  std::vector<WorkerId> members;
  WorkerId last = 0;
  Nanos last_entry = 0, first_exit = kForever;
};

struct Training {
  std::map<std::pair<WorkerId, std::uint64_t>, Meeting> meetings;  // by group and round
  std::vector<Nanos> steps;
  std::size_t events = 0;

  void note(WorkerId rank, const std::vector<Event>& own) {
    EXPECT_TRUE(std::ranges::is_sorted(own, {}, &Event::time));
    events += own.size();
    for (std::size_t i = 0; i < own.size(); ++i) {
      if (own[i].kind != Event::Kind::wait_group) continue;
      Meeting& meeting = meetings[{own[i].peer, own[i].value}];
      meeting.members.push_back(rank);
      if (own[i].time > meeting.last_entry) meeting.last = rank;
      meeting.last_entry = std::max(meeting.last_entry, own[i].time);
      meeting.first_exit = std::min(meeting.first_exit, own.at(i + 1).time);
    }
  }
};

// Every rank has a plan of its own, as if it were alone on a machine.
Training train(const std::vector<std::string>& faults, Shape shape = Shape::training) {
  Settings settings{.workers = kRanks, .rate = kRankRate};
  for (const std::string& spec : faults) settings.faults.all.push_back(parse_fault(spec, kRanks));
  const Scenario scenario{.start = 1'800'000'000 * kSecond, .shape = shape, .age = 0};
  Training training;
  for (WorkerId rank = 0; rank < kRanks; ++rank) {
    TrainingPlan plan(settings, scenario, 0, kRanks);
    TrainingRank timeline(plan, rank);
    std::vector<Event> events;
    training.steps.clear();
    while (training.steps.size() < 3) {
      plan.advance();
      if (const auto length = timeline.append_epoch(events)) training.steps.push_back(*length);
      EXPECT_GE(timeline.now(), plan.known_until());
    }
    training.note(rank, events);
  }
  return training;
}

TEST(Training, NobodyLeavesACollectiveBeforeAllItsMembersHaveEntered) {
  const Training training = train({"straggler:worker=9,factor=2,at=1s", "pause:worker=3,for=1s,every=3s"});
  for (const auto& [id, meeting] : training.meetings) {
    const WorkerId first = id.first / 2;
    const std::size_t tensor_ranks = first == 16 ? 4 : 8, gradient_ranks = first < 4 ? 3 : 2;
    ASSERT_EQ(meeting.members.front(), first);
    ASSERT_EQ(meeting.members.size(), id.first % 2 == 0 ? tensor_ranks : gradient_ranks);
    ASSERT_LT(meeting.last_entry, meeting.first_exit);
  }
}

TEST(Training, InTheShardedShapeAllRanksMeetInEveryCollective) {
  const Training training =
      train({"straggler:worker=9,factor=2,at=1s", "pause:worker=3,for=1s,every=3s"}, Shape::sharded);
  EXPECT_GT(training.meetings.size(), 3 * kRankRate / 8);
  for (const auto& [id, meeting] : training.meetings) {
    ASSERT_EQ(meeting.members.size(), kRanks);
    ASSERT_LT(meeting.last_entry, meeting.first_exit);
  }
}

TEST(Training, KeepsItsRateInStepsOfTwoSeconds) {
  const Training training = train({});
  for (const Nanos length : training.steps) EXPECT_NEAR(length, 2 * kSecond, 50 * kMillisecond);
  EXPECT_NEAR(training.events, kRanks * kRankRate * 6, kRanks * kRankRate / 5);
}

TEST(Training, AStragglerDelaysOtherHostsThroughItsOwn) {
  const Training training = train({"straggler:worker=9,factor=2,at=1s"});
  EXPECT_LT(training.steps[0], 21 * kSecond / 10);
  EXPECT_GT(training.steps[1], 35 * kSecond / 10);
  for (WorkerId place = 0; place < 8; ++place) EXPECT_EQ(training.meetings.at({2 * place + 1, 2}).last, 8 + place);
}

TEST(Training, ALongPauseHangsTheJobForOneStep) {
  const Training training = train({"pause:worker=3,for=30s,every=1h,at=1s"});
  EXPECT_GT(training.steps[1], 31 * kSecond);
  EXPECT_LT(training.steps[2], 21 * kSecond / 10);
}

}  // namespace
}  // namespace holdup::synth
