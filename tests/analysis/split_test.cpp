// A slice that is spread over machines must give the same bytes as one that is whole, to every question of an inquiry.
#include <gmock/gmock.h>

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

constexpr WorkerId kManyRanks = 150;

// All meet in every collective, in one of so many groups. The last to enter is `latest(step)`, and as late is the rank
// after it.
Script meeting_in(std::uint32_t groups, Nanos step_length, Nanos until, const std::function<WorkerId(int)>& latest,
                  WorkerId ranks = kManyRanks) {
  Script script(ranks);
  for (WorkerId rank = 0; rank < ranks; ++rank) {
    for (int step = 0; step * step_length < until; ++step) {
      const bool is_last = rank - latest(step) <= 1;
      script.run(rank, step * step_length + 1, "layer", 1);
      script.add(rank, step * step_length + step_length * (is_last ? 90 : 40 + rank % 40) / 100, Kind::wait_group,
                 step % groups, step);
    }
  }
  return script;
}

std::map<WorkerId, double> shares_of_runs(const Json& report) {
  std::map<WorkerId, double> shares;
  for (const Json& entry : report["path"]) {
    if (entry["kind"] == "run" && entry["share"] > 0.05) shares[entry["worker"]] = entry["share"];
  }
  return shares;
}

TEST(Split, AWalkThroughALargeGroupPullsOnlyThoseThatEnteredLast) {
  Script script = meeting_in(1, ms(20), ms(1100), [](int step) { return 17 + step % 3 * 50; });
  script.add(0, ms(1000) - 1, Kind::output);
  for (const Matching matching : {Matching::sampled, Matching::full}) {
    CostsByTopic costs;
    expect_same_answers(script.cut(1), 4, matching, costs);
    EXPECT_LT(costs[Topic::rehearsal].pulled_workers + costs[Topic::walk].pulled_workers,
              kSlicesPerWindow * kManyRanks / 2);
  }
  const auto third = testing::DoubleNear(0.3, 0.03);
  EXPECT_THAT(shares_of_runs(reports(script, 1)[0]),
              testing::ElementsAre(testing::Pair(17, third), testing::Pair(67, third), testing::Pair(117, third)));
}

TEST(Split, SoManyCollectivesThatTheSurveyGivesUpLeaveTheSamePath) {
  constexpr WorkerId kRanks = 65;  // the least that make a large group
  // In the second job each rank is in more groups than it has marks for.
  for (const auto& [groups, step] : {std::pair(1U, ms(100) / 9000), std::pair(5000U, ms(100) / 5000)}) {
    const Script script = meeting_in(
        groups, step, ms(100), [](int) { return 33; }, kRanks);
    const std::vector<SealedWindow> windows = script.cut(1);
    Slice slice(first_slice(kFirstWindow), kRanks, windows[0].slices[0]);
    const Outline outline = unpack<Survey>(slice.answer(first_question())).outline;
    EXPECT_EQ(outline.last_entries.size(), groups == 1 ? 0 : groups);
    EXPECT_EQ(outline.members.size(), groups == 1 ? kRanks : 0);
    CostsByTopic costs;
    expect_same_answers(windows, 3, Matching::sampled, costs);
    EXPECT_THAT(shares_of_runs(reports(script, 1)[0]), testing::ElementsAre(testing::Key(33))) << groups;
  }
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
