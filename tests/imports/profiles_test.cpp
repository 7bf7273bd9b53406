#include <gmock/gmock.h>

#include "imports/gpu_job.hpp"
#include "imports/samples.hpp"

namespace holdup::imports {
namespace {

using testing::ElementsAre, testing::HasSubstr, testing::IsEmpty;

// Pairs share a layer, and then every other rank shares its gradients.
GpuJob in_subgroups(GpuJob job, int slow_gpu, int slow_loader = -1, int steps = 3) {
  for (int step = 0; step < steps; ++step, job.end_step()) {
    for (int rank = 0; rank < 4; ++rank) {
      job.load(rank, rank == slow_loader ? 90'000 : 1000);
      job.forward(rank, rank == slow_gpu ? 200'000 : 100'000 + 1000 * rank);
    }
    job.all_reduce("1", {0, 1});
    job.all_reduce("2", {2, 3});
    for (int rank = 0; rank < 4; ++rank) job.backward(rank, 100'000);
    job.all_reduce("3", {0, 2});
    job.all_reduce("4", {1, 3});
  }
  return job;
}

GpuJob in_a_pipeline(GpuJob job) {
  for (int step = 0; step < 3; ++step, job.end_step()) {
    for (int rank = 0; rank < 3; ++rank) {
      job.forward(rank, 20'000);
      if (rank < 2) job.send(rank, rank + 1);
    }
    for (int rank = 2; rank >= 0; --rank) {
      job.backward(rank, rank == 1 ? 90'000 : 30'000);
      if (rank > 0) job.send(rank, rank - 1);
    }
  }
  return job;
}

TEST(Profiles, ASlowGpuIsNamedAndNotThePartnerThatItMakesLate) {
  EXPECT_THAT(named_in(import_named(in_subgroups(GpuJob(4), 3).files())), ElementsAre("slow_worker 3 forward"));
  EXPECT_THAT(named_in(import_named(in_subgroups(GpuJob(4), -1, 1).files())), ElementsAre("slow_worker 1 data loader"));
  EXPECT_THAT(named_in(import_named(in_subgroups(GpuJob(4), -1).files())), IsEmpty());
}

TEST(Profiles, RanksThatAreSlowInTurnOrTogetherGetNoAllClear) {
  const auto conclusion = [](const auto& is_slow) {
    GpuJob job(4);
    for (int step = 0; step < 8; ++step, job.end_step()) {
      for (int rank = 0; rank < 4; ++rank) job.forward(rank, is_slow(rank, step) ? 160'000 : 40'000 + 500 * rank);
      job.all_reduce("0", {0, 1, 2, 3});
    }
    const Imported imported = import_named(job.files());
    EXPECT_THAT(named_in(imported), IsEmpty());
    const Summary& summary = imported.summary;
    if (summary.all_clear.starts_with("No rank holds")) return summary.all_clear;
    return fmt::to_string(fmt::join(summary.notes, " "));  // which the JSON has too
  };
  EXPECT_THAT(conclusion([](int rank, int step) { return rank == step % 4; }), HasSubstr("late in different steps"));
  EXPECT_THAT(conclusion([](int rank, int) { return rank != 1; }), HasSubstr("longer than rank 1,"));
  EXPECT_THAT(conclusion([](int rank, int step) { return rank == 2 && step == 3; }), HasSubstr("No rank holds"));
  EXPECT_THAT(conclusion([](int, int) { return false; }), HasSubstr("No rank holds"));
}

TEST(Profiles, AGpuThatMostlyIdlesIsHeldUpByItsHost) {
  const auto with_launches_every = [](std::int64_t gap) {
    GpuJob job(2);
    for (int step = 0; step < 3; ++step, job.end_step()) {
      for (int kernel = 0; kernel < 40; ++kernel) {
        job.script(kernel % 2, gap);
        job.forward(kernel % 2, 1000);
      }
      job.all_reduce("0", {0, 1});
    }
    return import_named(job.files());
  };
  const Imported starved = with_launches_every(4000);
  ASSERT_THAT(named_in(starved), ElementsAre("slow_operator host"));
  EXPECT_THAT(starved.summary.findings[0].text, HasSubstr("nothing to run for 7"));
  EXPECT_THAT(named_in(with_launches_every(500)), IsEmpty());
}

TEST(Profiles, TheKernelsOfRcclAreCollectivesHoweverTheyAreSpelt) {
  std::map<std::string, std::string> files = in_subgroups(GpuJob(4), 3).files();
  for (auto& [name, text] : files) {
    const std::string_view kernel = "ncclDevKernel_AllReduce_Sum";
    for (std::size_t at = 0; (at = text.find(kernel)) != text.npos;)
      text.replace(at, kernel.size(), "rccl_main_kernel");
  }
  EXPECT_THAT(named_in(import_named(files)), ElementsAre("slow_worker 3 forward"));
}

TEST(Profiles, AJobOfOneGpuIsNotAskedForItsOtherRanks) {
  const auto alone = [](std::int64_t loading) {
    GpuJob job(1);
    for (int step = 0; step < 3; ++step, job.end_step()) {
      job.load(0, loading);
      job.forward(0, 75'000);
    }
    return import_named(job.files());
  };
  EXPECT_THAT(alone(1000).summary.all_clear, testing::Not(HasSubstr("all ranks")));
  EXPECT_THAT(named_in(alone(25'000)), ElementsAre("slow_operator data loader"));
  const std::string one_of_four = in_subgroups(GpuJob(4), 3).files().at("0.json");
  EXPECT_THAT(import_bytes(one_of_four).summary.all_clear, HasSubstr("all ranks"));
}

TEST(Profiles, TheReportsNameTheRankOnClocksThatAreHoursApart) {
  GpuJob job(4);
  job.skew_clock(0, 7'200'000'000);
  job.skew_clock(3, -150'000);
  const Texts reports = reports_from(import_named(in_subgroups(job, 3, -1, 18).files()));
  ASSERT_EQ(reports.size(), 6);
  EXPECT_THAT(reports[4], HasSubstr(R"("verdict":{"kind":"slow_worker","worker":3,)"));
  EXPECT_THAT(reports[4], HasSubstr(R"("clock_offset_us":150000)"));
}

TEST(Profiles, MessagesAreMatchedByTheirPeersOrElseByTheirTimes) {
  GpuJob labelled(3), bare(3);
  labelled.skew_clock(2, 5'000'000);
  bare.hide_labels();
  const Imported by_peers = import_named(in_a_pipeline(labelled).files());
  EXPECT_THAT(named_in(by_peers), ElementsAre("slow_worker 1 backward"));
  EXPECT_THAT(by_peers.summary.warnings, IsEmpty());
  EXPECT_LT(by_peers.trace().lives()[2].stretches[0].clock.offset, -4 * kSecond);
  EXPECT_EQ(import_named(in_a_pipeline(bare).files()).summary.table, by_peers.summary.table);
}

TEST(Profiles, WhatKinetoWritesThatIsNotJsonSpoilsAtMostItsOwnEvent) {
  auto files = in_subgroups(GpuJob(4), 3).files();
  const Summary clean = import_named(files).summary;
  std::string& text = files["1.json"];
  text.insert(text.find(R"("Collective name")"), R"("Process Group Description": ,)");
  text.insert(text.find("gemm"), "\xFF\x01");
  text.insert(text.find(R"({"ph")"), "{\"ph\":\"X\",\"name\":\"a \" b\",\n\"ts\":1},");
  const Summary mended = import_named(files).summary;
  EXPECT_EQ(mended.table, clean.table);
  EXPECT_THAT(mended.warnings, ElementsAre("Left out as malformed JSON: 1 event."));
}

TEST(Profiles, ARankWhoseKernelsWereNotRecordedIsNotAccused) {
  auto files = in_subgroups(GpuJob(4), -1).files();
  std::string& text = files["2.json"];
  for (std::size_t at = 0; (at = text.find("kernel", at)) != text.npos;) text[at] = '-';
  const Imported imported = import_named(files);
  EXPECT_THAT(named_in(imported), IsEmpty());
  EXPECT_THAT(imported.summary.warnings,
              testing::IsSupersetOf({HasSubstr("ProfilerActivity.CUDA"), HasSubstr("no trace of rank 2,")}));
}

}  // namespace
}  // namespace holdup::imports
