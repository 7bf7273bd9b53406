// A slice that is spread over machines must give the same bytes as one that is whole, to every question of an inquiry.
#include <gtest/gtest.h>

#include <ranges>

#include "analysis/canvass.hpp"
#include "analysis/damage.hpp"
#include "analysis/elastic.hpp"
#include "analysis/random_job.hpp"
#include "analysis/slice/question.hpp"

namespace holdup::analysis {
namespace {

// What a walker and the holders of its parts do. Ranges of two workers are dealt to the parts in turn.
class SplitSlice {
 public:
  SplitSlice(SliceId id, std::uint32_t workers, std::span<const Blob> segments, std::size_t parts, Matching matching)
      : id_(id), workers_(workers), matching_(matching), headers_(parts), walker_(id, workers, {}) {
    std::vector<std::vector<Blob>> held(parts);
    for (const Blob& blob : segments) {
      const segment::Header header = segment::peek(blob.view());
      headers_[header.key.worker / 2 % parts].push_back(header);
      held[header.key.worker / 2 % parts].push_back(blob);
      unpulled_[header.key.worker].push_back(blob);
    }
    for (std::vector<Blob>& own : held) holders_.push_back(std::make_unique<Slice>(id, workers, std::move(own)));
    const auto numbers = std::views::keys(unpulled_);
    walker_.expect({numbers.begin(), numbers.end()});
  }

  std::string answer(const std::string& question) {
    return Canvass::can_answer(question) ? canvass(question) : pull(question);
  }

  int pulls = 0, pulled_workers = 0;

 private:
  std::string canvass(const std::string& question) {
    Canvass canvass(id_, workers_, headers_, question, matching_);
    while (!canvass.questions().empty()) {
      std::vector<std::string> answers;
      for (const auto& [part, bytes] : canvass.questions()) answers.push_back(holders_[part]->answer(bytes));
      canvass.accept(answers);
    }
    return canvass.take_answer();
  }

  std::string pull(const std::string& question) {
    for (;; ++pulls) {
      try {
        return walker_.answer(question);
      } catch (const Lacking& lacking) {
        for (const WorkerId worker : std::set(lacking.workers.begin(), lacking.workers.end())) {
          walker_.add(unpulled_.at(worker));
          pulled_workers += static_cast<int>(unpulled_.erase(worker));
        }
      }
    }
  }

  SliceId id_;
  std::uint32_t workers_;
  Matching matching_;
  std::vector<Canvass::Part> headers_;
  std::vector<std::unique_ptr<Slice>> holders_;
  std::map<WorkerId, std::vector<Blob>> unpulled_;
  Slice walker_;
};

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
