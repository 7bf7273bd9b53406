// A large job's steps use several cores, and must give the same bytes as on one.
#include "analysis/side_by_side.hpp"

#include <gmock/gmock.h>

#include <latch>

#include "analysis/allowance.hpp"
#include "analysis/damage.hpp"
#include "analysis/elastic.hpp"
#include "analysis/random_job.hpp"
#include "analysis/slice/arena.hpp"
#include "analysis/slice/question.hpp"
#include "analysis/window/books.hpp"

namespace holdup::analysis {
namespace {

// While it lives, even a job of two workers is divided.
struct OnCores {
  explicit OnCores(unsigned cores) { use_cores(cores, 1); }
  OnCores(const OnCores&) = delete;
  ~OnCores() { use_cores(1); }
};

TEST(SideBySide, RandomJobsGetTheSameReportsAsOnOneCore) {
  std::mt19937 random(2);
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    std::vector<SealedWindow> windows = random_job(seed, 3).cut(3);
    if (seed % 3 == 1) windows = jobs::as_elastic(windows, [](WorkerId worker) { return 7 + 1'000'003 * worker; });
    for (SealedWindow& window : windows) {
      if (seed % 12 == 2) window.spec.workers = 1000;
      for (std::vector<Blob>& segments : window.slices)
        std::erase_if(segments, [&](const Blob& /*segment*/) { return seed % 7 < 2 && random() % 4 == 0; });
      if (seed % 5 == 0) damage(window, random);
    }
    const Matching matching = random() % 2 == 0 ? Matching::sampled : Matching::full;
    const auto report = [&] {
      return report_bytes(
          windows, [](const Question& /*question*/, Slice& /*slice*/) {}, "", matching);
    };
    const auto alone = report();
    const OnCores cores(2 + seed % 3);
    EXPECT_TRUE(report() == alone) << seed;
  }
}

TEST(SideBySide, TurnsRunAtOnceAndShareOneAllowance) {
  const OnCores cores(4);
  const auto take_each = [](std::size_t bytes) {
    std::latch all_hold(4);
    Allowance(40 * kMiB).spend([&] {
      side_by_side(4, 4, [&](std::size_t /*turn*/) {
        Arena arena;
        try {
          arena.take<char>(bytes);
        } catch (const Outgrown&) {
          all_hold.count_down();
          throw Error("another error");
        }
        all_hold.arrive_and_wait();
      });
    });
  };
  take_each(10 * kMiB);
  EXPECT_THROW(take_each(12 * kMiB), Outgrown);
}

TEST(SideBySide, AStepInsideAnotherRunsAlone) {
  const OnCores cores(3);
  std::array<std::array<int, 5>, 5> visits{};
  for_each_worker(5, [&](WorkerId outer) { for_each_worker(5, [&](WorkerId inner) { ++visits[outer][inner]; }); });
  EXPECT_THAT(visits, testing::Each(testing::Each(1)));
}

// Too many workers for the survey to keep their timelines, so it notes whom each sends to.
TEST(SideBySide, AnAuditOfALargeSliceIsTheSameAfterItsSurveyAndKeepsNoSender) {
  constexpr WorkerId kWorkers = 1500;
  Script script(kWorkers);
  for (WorkerId from = 0; from < kWorkers; ++from) {
    const int messages = from == 9 ? 1000 : 3;  // one sends too many to note
    for (int i = 0; i < messages; ++i)
      script.message(from, ms(1) + i * kMicrosecond, (from + 1 + i % 3 * 500) % kWorkers, ms(50) + from * 2000 + i);
  }
  const std::vector<Blob> segments = script.cut(1).front().slices.front();
  const std::string question = ask(Topic::audit, Audit{{{10, 700}}});
  const std::string unsurveyed = Slice(first_slice(kFirstWindow), kWorkers, segments).answer(question);
  EXPECT_EQ(unpack<AuditAnswer>(unsurveyed).balances.size(), 6);

  const OnCores cores(3);
  Slice slice(first_slice(kFirstWindow), kWorkers, segments, Matching::sampled);
  slice.answer(first_question());
  const std::size_t surveyed_bytes = slice.memory_bytes();
  EXPECT_TRUE(slice.answer(question) == unsurveyed);
  EXPECT_LT(slice.memory_bytes(), surveyed_bytes + 16 * kKiB);
}

TEST(NameList, RefusesLengthsPastItsText) {
  NameList names;
  for (const char* name : {"", "tm-1", "host"}) names.push_back(name);
  EXPECT_EQ(unpack<NameList>(pack(names))[2], "host");
  EXPECT_THROW(unpack<NameList>(pack(std::pair<std::string, std::string>("abc", "\2\2"))), Error);
}

}  // namespace
}  // namespace holdup::analysis
