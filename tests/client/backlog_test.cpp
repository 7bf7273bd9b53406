#include "client/delivery/backlog.hpp"

#include <gtest/gtest.h>
#include <malloc.h>

#include "analysis/allowance.hpp"
#include "client/courier_scene.hpp"

namespace holdup::client {
namespace {

TEST(Backlog, ASliceThatIsCutAheadOfItsTimeIsReadyOnlyAsItEnds) {
  Backlog backlog({}, {});
  backlog.add(segment::encode({.header = {100, {0, 1}}}), slice_start(40));
  EXPECT_EQ(backlog.lots().begin()->second.ready_at, slice_start(101));
}

// Decoded, these events would take over 8 MB, which is twice the allowance's slack.
TEST(Backlog, TakesNoMemoryForTheEventsThatItDrops) {
  constexpr std::uint32_t kRuns = 200'000;
  segment::Segment large{.header = {100, {0, 1}}, .names = {"worker", "process", "host"}};
  for (std::uint32_t run = 0; run < kRuns; ++run) {
    if (run % (kRuns / 2) == 0) large.events.push_back({.offset_ns = run, .kind = segment::Kind::lost, .value = 3});
    large.events.push_back({.offset_ns = run, .kind = segment::Kind::run});
  }
  const segment::Event end = large.events.emplace_back(kRuns + 7, segment::Kind::end);
  std::uint64_t dropped = 0;
  Backlog backlog({}, [&](const segment::Header& header) { dropped += header.events; });
  backlog.add(segment::encode(large));

  analysis::Allowance(0).spend([&] { backlog.trim(backlog.bytes() - 1); });

  EXPECT_EQ(dropped, kRuns);
  segment::Segment note;
  segment::decode(backlog.lots().begin()->second.parcels.at(0).bytes.view(), note);
  EXPECT_EQ(note.events, (std::vector<segment::Event>{{.kind = segment::Kind::lost, .value = kRuns + 6}, end}));
  EXPECT_EQ(note.names, large.names);
}

// A sanitizer's heap does not show here.
TEST(Backlog, OfOneQuietWorkerStaysWithinItsBudget) {
  test::Scene scene;
  scene.start_source({"nobody"}, kMiB);
  const SliceId first = slice_at(scene.world.now());
  const auto submit = [&](SliceId slice) { scene.courier->submit({segment::encode({.header = {slice, {0, 1}}})}); };
  scene.courier->open({0, 1}, slice_start(first));
  submit(first);
  const std::size_t before = mallinfo2().uordblks;
  for (SliceId slice = first + 1; slice < first + 2'000; ++slice) {
    submit(slice);
    scene.courier->cut_through(slice + 1);
  }
  EXPECT_LE(mallinfo2().uordblks, before + kMiB + kMiB / 20);
}

TEST(Backlog, OfASourceThatInsistsIsShedOnlyOnceWaitingHasFailed) {
  test::Scene scene;
  scene.cluster.place = [](wire::Span& span) { span.shed[1] = {.slices = 7, .raised = 1}; };
  scene.start_source();
  scene.courier->insist();
  scene.run(30);
  scene.expect_all_acknowledged();

  scene.cluster.open_from = slice_at(scene.world.now()) + 5;
  scene.run(30);
  scene.settle();
  EXPECT_GT(scene.events[Fate::refused], 0);
  EXPECT_GE(scene.events[Fate::dropped], 14 * test::kEventsPerSlice);
}

}  // namespace
}  // namespace holdup::client
