#include "segment/samples.hpp"

#include <gmock/gmock.h>

#include "segment/bytes.hpp"
#include "segment/cutter.hpp"
#include "segment/names.hpp"

namespace holdup::segment {
namespace {

using Texts = std::vector<std::string>;

Stack stack_of(const Texts& innermost_first, std::size_t own = 0) {
  return Stack::of(std::vector<std::string_view>(innermost_first.begin(), innermost_first.end()), own, "");
}

Texts frames_of(const Stack& stack) {
  Texts frames;
  stack.for_each_frame([&](std::string_view frame) { frames.emplace(frames.begin(), frame); });
  return frames;
}

TEST(Stacks, KeepTheirFramesAndTheEndOfALongOne) {
  const Texts frames{"a.b.Größe.read(A.java:7)", "a.b.Grün.run(A.java:3)", "a.b.Grün.run(A.java:3)", "", "main"};
  EXPECT_EQ(frames_of(stack_of(frames)), frames);
  EXPECT_EQ(stack_of(frames, 1).own_depth, 3);
  EXPECT_EQ(stack_of(frames, 99).own_depth, 4);

  std::string lengthy;
  for (int i = 0; i < 900; ++i) lengthy += "ö";
  const std::string kept = frames_of(stack_of({lengthy + "\xFF(A.java:71)"})).at(0);
  EXPECT_TRUE(kept.ends_with("(A.java:71)") && kept.size() <= kMaxStackFrameBytes && is_clean_name(kept));
}

TEST(Stacks, LoseTheirRecursionsAndThenTheirMiddleButNeverTheJobsOwnFrame) {
  Texts recursive(500, "match");
  recursive.front() = "leaf";
  EXPECT_EQ(frames_of(stack_of(recursive)).size(), 49);
  EXPECT_EQ(frames_of(stack_of(recursive)).front(), "leaf");

  Texts deep;
  for (int i = 0; i < 120; ++i) deep.push_back("f" + std::to_string(i));
  for (std::size_t own = 0; own < deep.size(); ++own) {
    const Stack stack = stack_of(deep, own);
    const Texts kept = frames_of(stack);
    const std::size_t place = kMaxStackDepth - 1 - stack.own_depth;
    ASSERT_EQ(kept.size(), kMaxStackDepth);
    EXPECT_EQ((Texts{kept.front(), kept[place], kept.back()}), (Texts{deep.front(), deep[own], deep.back()}));
    EXPECT_EQ(stack_of(kept, place), stack) << "an export would change it";
  }
}

TEST(Stacks, BelongToTheOperatorThatRanAndNoneToAPlainWait) {
  constexpr SliceId kAt = 18'000'000'000;
  const Texts names{"", "parse", "store", "postgres"};
  Segment cut;
  Cutter cutter(
      {}, {}, kAt, [&](OpId op) { return std::string_view(names[op]); },
      [&](const Blob& blob) { decode(blob.view(), cut); });
  for (const Nanos time : {55, 5, 10, 25, 35, 45, 65, 70})
    cutter.add_vitals(slice_start(kAt) + time, {.samples{.stacks{stack_of({"f"})}}});
  const auto add = [&](Nanos time, Kind kind, OpId op, std::uint32_t peer = 0) {
    cutter.add(slice_start(kAt) + time, kind, op, peer, 0);
  };
  add(10, Kind::run, 1);
  add(20, Kind::wait, 2);
  add(30, Kind::recv, 0);
  add(32, Kind::send, 0);
  add(40, Kind::wait, 2, 3);
  add(50, Kind::wait_on, 2, 3);
  add(60, Kind::run, 1);
  add(70, Kind::end, 0);
  Texts placed;
  for (const Stack& stack : cut.vitals.samples.stacks)
    placed.push_back(std::to_string(stack.offset_ns) + " " + stack.op + " " + stack.system);
  EXPECT_EQ(placed, (Texts{"10 parse ", "35 store ", "45 store postgres", "65 parse "}));
}

TEST(KeyCounts, AddUpByTextOrElseByRank) {
  KeyCounts named{"op", 100, {{"a", 50}, {"b", 20}}}, withheld{"op", 100, {{"", 50}}};
  named.add({"op", 100, {{"b", 60}, {"c", 10}}});
  withheld.add({"op", 100, {{"", 60}, {"", 10}}});
  EXPECT_EQ(named, (KeyCounts{"op", 200, {{"b", 80}, {"a", 50}, {"c", 10}}}));
  EXPECT_EQ(withheld, (KeyCounts{"op", 200, {{"", 110}, {"", 10}}}));
}

TEST(Samples, AreBoundedAndAnyDamageIsRefusedOrHarmless) {
  Samples samples;
  for (int i = 0; i < 50; ++i) samples.add({{stack_of({"größe", "grün"})}, {{std::to_string(i), 9, {{"k", 5}}}}});
  EXPECT_EQ(samples.stacks.size(), kMaxStacks);
  EXPECT_EQ(samples.keys.size(), kMaxKeyedOps);
  samples.stacks.resize(1);
  Writer out;
  write_samples(out, samples);
  Reader whole(out.view());
  EXPECT_EQ(read_samples(whole), samples);

  int refused = 0;
  for (std::size_t bit = 0; bit < 8 * out.view().size(); ++bit) {
    std::string bytes(out.view());
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << bit % 8));
    try {
      Reader in(bytes);
      for (const Stack& stack : read_samples(in).stacks)
        EXPECT_TRUE(std::ranges::all_of(frames_of(stack), is_clean_name));
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 100);
}

}  // namespace
}  // namespace holdup::segment
