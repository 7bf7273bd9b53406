#include "segment/segment.hpp"

#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "segment/column.hpp"
#include "segment/examples.hpp"
#include "segment/honest_load.hpp"
#include "segment/names.hpp"

namespace holdup::segment {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

void expect_round_trip(Segment segment) {
  const Blob bytes = encode(segment);
  segment.header.checksum = verify(bytes.view()).checksum;
  segment.header.events = std::ranges::count_if(segment.events, is_counted, &Event::kind);
  segment.header.final = !segment.events.empty() && segment.events.back().kind == Kind::end;
  ASSERT_TRUE(verify(bytes.view()) == segment.header);
  ASSERT_TRUE(decoded(bytes.view()) == segment);
}

std::string stored(const std::string& name) {
  std::ostringstream file;
  file << std::ifstream(HOLDUP_TEST_DATA "/" + name, std::ios::binary).rdbuf();
  return file.str();
}

TEST(Segment, KeepsEveryField) {
  expect_round_trip(sample());
  expect_round_trip(sample_with_vitals());
  expect_round_trip(sample_with_details());
}

TEST(Segment, KeepsRandomEvents) {
  for (std::uint64_t seed = 0; seed < 600; ++seed)
    ASSERT_NO_FATAL_FAILURE(expect_round_trip(random_segment(seed))) << seed;
}

TEST(Segment, GivesTheSameBytesAndEventsWithAnyVectorInstructions) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    const Segment segment = random_segment(seed);
    const Blob usual = encode(segment);
    for (const Vectors vectors : kEveryVectors) {
      allow_vectors(vectors);
      EXPECT_TRUE(encode(segment).view() == usual.view()) << seed;
      EXPECT_TRUE(decoded(usual.view()).events == segment.events) << seed;
    }
  }
}

TEST(Segment, OpensTheStoredSampleOfVersion1) {
  const std::string file = stored("segment-v1.bin");
  Segment expected = sample();
  expected.header = verify(file);
  EXPECT_EQ(expected.header.events, 604);
  EXPECT_EQ(expected.header.key, (Key{37, 0xC0FFEE}));
  EXPECT_TRUE(decoded(file) == expected);
}

TEST(Segment, OpensTheStoredSampleOfVersion2) {
  const std::string file = stored("segment-v2.bin");
  Segment expected = sample_with_vitals();
  expected.header = verify(file);
  EXPECT_TRUE(decoded(file) == expected);
}

TEST(Segment, OpensTheStoredSampleOfVersion3) {
  const std::string file = stored("segment-v3.bin");
  Segment expected = sample_with_details();
  expected.header = verify(file);
  EXPECT_EQ(expected.header.events, 606);
  EXPECT_TRUE(decoded(file) == expected);
}

TEST(Segment, PassesOverSectionsAndSignsOfALaterRelease) {
  const auto with = [](const std::string& middle, const std::string& last) {
    std::string bytes(encode(sample()).view());
    const std::string_view opening = section_of(bytes, Section::opening);
    const std::size_t after_opening = opening.end() - bytes.data();
    bytes.insert(bytes.size() - 8, last);
    bytes.insert(after_opening, middle);
    return decoded(resized(bytes));
  };
  // Signs 1 and 34, and then a section 99.
  const Segment later = with({5, 8, 0, '\x82', '\x80', '\x80', '\x80', 0x40, 11, 22}, {99, 2, 'h', 'i'});
  EXPECT_EQ(later.vitals, (Vitals{.cpu_ns = 11}));
  EXPECT_TRUE(later.events == sample().events);
  EXPECT_THAT([&] { with({}, {1, 2, 0, 0}); }, ThrowsMessage<Error>(HasSubstr("out of order")));
}

TEST(Segment, CountsItsOperatorsWithoutDecoding) {
  EXPECT_EQ(table_size(stored("segment-v1.bin")).names, 2);
  EXPECT_EQ(table_size(stored("segment-v2.bin")).names, 3);
  EXPECT_EQ(table_size(encode({}).view()).names, 0);
}

TEST(Segment, IsSmallWhenEmptyOrTiny) {
  Segment segment{{kSlice, {999, UINT32_MAX}}};
  expect_round_trip(segment);
  EXPECT_LE(encode(segment).size(), 52);
  segment.events = {{99'999'999, Kind::send, 1, 999, 1'000'000}};
  EXPECT_LE(encode(segment).size(), 104);
}

TEST(Segment, TakesUnderFourBytesAnEventOnHonestLoad) {
  for (const std::uint32_t workers : {400, 1000}) {
    Segment segment{.ops = std::vector<std::string>(7, "an operator's name")};
    for (const auto& event : test::HonestLoad(workers, 0, 64, 1).until(kSliceLength)) {
      const auto offset = static_cast<std::uint32_t>(event.time);
      if (offset < kSliceLength) segment.events.push_back({offset, event.kind, event.label, event.peer, event.value});
    }
    ASSERT_GT(segment.events.size(), 14'000);
    EXPECT_LT(encode(segment).size(), 3.6 * segment.events.size());
  }
}

TEST(Segment, VerifyRefusesEveryFlippedBitAndEveryTruncation) {
  const std::string good(encode(sample()).view());
  for (std::size_t i = 0; i < good.size(); ++i) {
    std::string bad = good;
    bad[i] = static_cast<char>(bad[i] ^ 1 << i % 8);
    EXPECT_THROW(verify(bad), Error) << i;
    EXPECT_THROW(verify(good.substr(0, i)), Error) << i;
  }
}

TEST(Segment, NamesWhatItRefuses) {
  std::string newer(encode(sample()).view());
  newer[3] = 4;
  EXPECT_THAT([&] { verify(newer); }, ThrowsMessage<Error>(HasSubstr("format version 4")));
  EXPECT_THAT([] { verify(std::string(100, 'x')); }, ThrowsMessage<Error>(HasSubstr("not a segment")));
  EXPECT_THAT([] { verify(std::string(kMaxSegmentBytes + 1, 0)); }, ThrowsMessage<Error>(HasSubstr("over the limit")));
}

TEST(Segment, DecodeRefusesWhatNoWorkerCouldHaveRecorded) {
  const auto refusal = [](auto spoil, const char* words) {
    Segment segment = sample();
    spoil(segment);
    EXPECT_THAT([&] { decoded(encode(segment).view()); }, ThrowsMessage<Error>(HasSubstr(words)));
  };
  refusal([](Segment& s) { s.events.front().label = 3; }, "operator that is not listed");
  refusal([](Segment& s) { s.events.back().offset_ns = kSliceLength; }, "outside the slice");
  refusal([](Segment& s) { s.events.front().offset_ns = 1024; }, "outside the slice");
  refusal([](Segment& s) { s.events.front() = {0, Kind::end}; }, "after the end");
  refusal([](Segment& s) { s.names.host = "\xC0\xAF"; }, "not UTF-8");
  refusal([](Segment& s) { s.events[600].peer = 3; }, "system that is not listed");
  refusal([](Segment& s) { s.opening = {Activity::wait, 0, 3}; }, "out of range");
  refusal([](Segment& s) { s.vitals.cpu_ns = -1; }, "out of range");
  refusal([](Segment& s) { s.vitals.frame = "\x80"; }, "not UTF-8");
  refusal([](Segment& s) { s.opening.op = 3; }, "out of range");
}

// The checksum is no defence against a faulty writer, so whatever `decode` accepts must be fit to analyse.
TEST(Segment, DecodeSurvivesDamage) {
  std::mt19937_64 random(1);
  Segment segment;
  int accepted = 0, refused = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const Blob good = encode(seed % 2 == 0 ? sample_with_vitals() : random_segment(seed));
    for (int round = 0; round < 60; ++round) {
      std::vector<char> bad(good.view().begin(), good.view().end());  // exactly sized, for the address sanitizer
      for (int hits = 1 + round % 3; hits > 0; --hits) bad[random() % bad.size()] = static_cast<char>(random());
      try {
        decode({bad.data(), bad.size()}, segment);
      } catch (const Error&) {
        ++refused;
        continue;
      }
      ++accepted;
      ASSERT_TRUE(std::ranges::is_sorted(segment.events, {}, &Event::offset_ns));
      ASSERT_TRUE(std::ranges::all_of(segment.events, [&](const Event& e) {
        return e.offset_ns < kSliceLength && e.kind <= Kind::awaits &&
               (!names_op(e.kind) || e.label < segment.ops.size()) &&
               (!names_system(e.kind) || e.peer < segment.ops.size());
      }));
    }
  }
  EXPECT_GT(accepted, 100);
  EXPECT_GT(refused, 100);
}

TEST(Names, AreMadeValidAndCutBetweenCharacters) {
  EXPECT_EQ(clean_name("größe 🙂"), "größe 🙂");
  EXPECT_EQ(clean_name("caf\xE9!"), "caf\uFFFD!");
  for (const char* bad : {"\xC0\xAF", "\xED\xA0\x80", "\xF4\x90\x80\x80", "\xE2\x82", "\x80"}) {
    EXPECT_FALSE(is_clean_name(bad));
    EXPECT_TRUE(is_clean_name(clean_name(bad)));
  }
  const std::string nearly_full(kMaxNameBytes - 1, 'a');
  EXPECT_EQ(clean_name(nearly_full + "é"), nearly_full);
}

}  // namespace
}  // namespace holdup::segment
