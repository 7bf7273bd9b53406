// A slice that is spread over machines must give the same bytes as one that is whole, to every question of an inquiry.
#include <gtest/gtest.h>

#include "analysis/damage.hpp"
#include "analysis/elastic.hpp"
#include "analysis/random_job.hpp"
#include "analysis/slice/question.hpp"
#include "analysis/split_slice.hpp"

namespace holdup::analysis {
namespace {

struct SplitCosts {
  int questions = 0, pulls = 0, pulled_workers = 0;
};
using CostsByTopic = std::map<Topic, SplitCosts>;

void expect_same_answers(const std::vector<SealedWindow>& windows, std::size_t parts, Matching matching,
                         CostsByTopic& costs) {
  std::map<SliceId, SplitSlice> slices;
  const auto compare = [&](const Question& question, Slice& whole) {
    const SealedWindow& window = windows.at(window_of(question.slice) - kFirstWindow);
    const std::vector<Blob>& segments = window.slices[question.slice % kSlicesPerWindow];
    SplitSlice& split =
        slices.try_emplace(question.slice, question.slice, window.spec.workers, segments, parts, matching)
            .first->second;
    const Topic topic = topic_of(question.bytes);
    EXPECT_TRUE(split.answer(question.bytes) == whole.answer(question.bytes)) << "topic " << static_cast<int>(topic);
    ++costs[topic].questions;
    costs[topic].pulls += std::exchange(split.pulls, 0);
    costs[topic].pulled_workers += std::exchange(split.pulled_workers, 0);
  };
  report_bytes(windows, compare, "", matching);
}

TEST(Split, RandomJobsAnswerAsIfWhole) {
  CostsByTopic costs;
  std::mt19937 random(1);
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    std::vector<SealedWindow> windows = random_job(seed, 2).cut(2);
    if (seed % 3 == 1) windows = jobs::as_elastic(windows, [](WorkerId worker) { return 7 + 1'000'003 * worker; });
    for (SealedWindow& window : windows) {
      if (seed % 12 == 2) window.spec.workers = 1000;
      for (std::vector<Blob>& segments : window.slices)
        std::erase_if(segments, [&](const Blob& /*segment*/) { return seed % 7 < 2 && random() % 4 == 0; });
      if (seed % 5 == 0) damage(window, random);
    }
    expect_same_answers(windows, 2 + random() % 3, random() % 2 == 0 ? Matching::sampled : Matching::full, costs);
  }
  for (const Topic topic : {Topic::survey, Topic::look_up, Topic::audit, Topic::rehearsal, Topic::walk})
    EXPECT_GT(costs[topic].questions, 100) << static_cast<int>(topic);
  EXPECT_EQ(costs[Topic::audit].pulls, 0);
}

TEST(Split, APartThatReceivesNoMessageStillGivesItsStacks) {
  Script script(8);
  const std::vector<std::string_view> frames{"main:1", "layer:2"};
  for (WorkerId rank = 0; rank < 8; ++rank) {
    for (int step = 0; step < 10; ++step) {
      script.run(rank, ms(100 * step) + 1, "layer", 1);
      script[rank].vitals[ms(100 * step + 20)].samples.stacks = {segment::Stack::of(frames, 1, "")};
      script.add(rank, ms(100 * step + 90 + rank), Kind::wait_group, 0, step);
    }
  }
  CostsByTopic costs;
  for (const Matching matching : {Matching::sampled, Matching::full})
    expect_same_answers(script.cut(1), 4, matching, costs);
}

TEST(Split, AnAuditOfTooManyMessagesGathersTheSlice) {
  Script script(8);
  for (Nanos time = 0; time < ms(10); time += kMicrosecond) script.message(0, time, 7, time + 1);
  const std::vector<Blob> segments = script.cut(1).front().slices.front();
  const std::string question = ask(Topic::audit, Audit{{{7}}});
  SplitSlice split(first_slice(kFirstWindow), 8, segments, 64, Matching::by_size);
  EXPECT_EQ(split.answer(question), Slice(first_slice(kFirstWindow), 8, segments).answer(question));
  EXPECT_EQ(split.pulled_workers, segments.size());
}

// Sixteen groups of four, which meet every 10 ms. Only the first marks outputs.
TEST(Split, AWalkerPullsOnlyTheGroupThatItsPathsReachAndARehearsalDoesThatAhead) {
  constexpr WorkerId kRanks = 64, kGroup = 4;
  Script script(kRanks);
  for (WorkerId rank = 0; rank < kRanks; ++rank) {
    for (int step = 0; step < 100; ++step) {
      script.run(rank, ms(10 * step) + 1, "layer", 1);
      if (rank == 0) script.add(rank, ms(10 * step) + 2, Kind::output);
      script.add(rank, ms(10 * step + 5 + (rank + step) % kGroup), Kind::wait_group, rank / kGroup, step);
    }
  }
  CostsByTopic costs;
  expect_same_answers(script.cut(1), 8, Matching::sampled, costs);
  EXPECT_EQ(costs[Topic::walk].pulled_workers, kGroup);  // for the last slice, which is walked at once
  EXPECT_EQ(costs[Topic::walk].pulls, 2);                // where its paths start, and then the rest of that group
  EXPECT_EQ(costs[Topic::rehearsal].pulled_workers, kGroup * (kSlicesPerWindow - 1));
}

}  // namespace
}  // namespace holdup::analysis
