// Segments for tests, and the means to tamper with their bytes.
#pragma once

#include <cstring>
#include <random>

#include "segment/details.hpp"
#include "segment/groups.hpp"
#include "segment/sections.hpp"
#include "segment/segment.hpp"

namespace holdup::segment {

inline constexpr SliceId kSlice = 18'000'000'003;

inline Segment decoded(std::string_view bytes) {
  Segment segment;
  decode(bytes, segment);
  return segment;
}

// What tests/data/segment-v1.bin holds: every kind of event, and every shape of column.
inline Segment sample() {
  const Nanos start = slice_start(kSlice);
  Segment segment{{kSlice, {37, 0xC0FFEE}},
                  {"join 2/4", "tm-6", "räck4-12"},
                  {-1500, 40'000},
                  {Activity::wait_group, 1, 5, 9, start - 300, start - kSecond},
                  {"", "join", "enrich"}};
  for (std::uint32_t i = 0; i < 200; ++i) {
    const std::uint32_t at = i * i * 1024;
    segment.events.push_back({at, Kind::run, 1 + i % 2, 0, i % 17 == 0 ? 1'000'000 + i : i % 5});
    segment.events.push_back({at + 64, Kind::send, 1, i % 7, (std::uint64_t{i % 7} << 33U) + i / 7});
    segment.events.push_back({at + 128, Kind::recv, i % 2 * 16, 3, 5000 + i});
  }
  const std::uint32_t late = 90'000'000;
  segment.events.insert(segment.events.end(), {{late, Kind::wait, 2},
                                               {late, Kind::wait_on, 1, 212},
                                               {late, Kind::wait_group, 0, 5, 10},
                                               {late, Kind::output},
                                               {late, Kind::records, 0, 0, UINT64_MAX},
                                               {late, Kind::records},
                                               {late, Kind::lost, 0, 0, 120},
                                               {late + 64, Kind::end}});
  return segment;
}

// What tests/data/segment-v2.bin holds.
inline Segment sample_with_vitals() {
  Segment segment = sample();
  segment.ops.emplace_back("postgres");
  segment.opening = {Activity::wait, 1, 3, 0, segment.opening.since, segment.opening.period_since};
  segment.events[600].peer = 3;
  segment.vitals = {.sampled_ns = kSliceLength, .cpu_ns = 0, .steal_ns = 7, .backlog = kMaxSign, .frame = "Sink.flush"};
  return segment;
}

// What tests/data/segment-v3.bin holds.
inline Segment sample_with_details() {
  Segment segment = sample_with_vitals();
  segment.opening.detail = {1, 212, 77};
  const auto event = [](Kind kind, Detail fields) {
    return Event{90'000'000, kind, fields.label, fields.peer, fields.value};
  };
  segment.events.insert(
      segment.events.begin() + 600,
      {event(Kind::task, task_fields({0, -1})), event(Kind::task, task_fields({INT64_MAX, 3})),
       event(Kind::awaits, {4, 9, 5001}), event(Kind::awaits, {4, 8, kNextSeq}),
       event(Kind::output, output_fields({5'000'000'001, -1})), event(Kind::output, output_fields({0, kSecond}))});
  return segment;
}

inline Segment random_segment(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto number = [&](unsigned bits) { return bits == 0 ? 0 : random() >> (64 - bits) >> random() % bits; };
  const unsigned label_bits = random() % 33, peer_bits = random() % 33, value_bits = random() % 65,
                 grain = random() % 20;
  Segment segment{{kSlice, {1, 2}}};
  segment.ops.resize(1 + random() % 40, "op");
  segment.ops.front().clear();
  std::vector<std::uint32_t> offsets(number(13));
  std::ranges::generate(offsets, [&] { return number(27) % kSliceLength >> grain << grain; });
  std::ranges::sort(offsets);
  const unsigned kinds = 1 + random() % kKinds;
  for (const std::uint32_t offset : offsets) {
    Event& event = segment.events.emplace_back(offset, static_cast<Kind>(random() % kinds));
    if (event.kind == Kind::end) event.kind = Kind::output;
    if (is_detail(event.kind) || (event.kind == Kind::output && seed % 3 == 0)) {
      event = {offset, event.kind, static_cast<std::uint32_t>(number(label_bits)),
               static_cast<std::uint32_t>(number(peer_bits)), number(value_bits)};
    }
    if (names_op(event.kind)) event.label = random() % segment.ops.size();
    if (names_system(event.kind) && seed % 2 == 0) event.peer = random() % segment.ops.size();
    if (is_message(event.kind)) event.label = number(label_bits);
    if (event.kind >= Kind::wait_on && event.kind <= Kind::recv) event.peer = number(peer_bits);
    if (event.kind != Kind::wait && event.kind != Kind::wait_on && event.kind != Kind::output)
      event.value = number(value_bits);
  }
  return segment;
}

inline std::string_view section_of(std::string_view bytes, Section section) {
  return Sections(bytes.substr(32, bytes.size() - 40), kVersion)[section];
}

// With its true size in its header. The checksum is left wrong.
inline std::string resized(std::string bytes) {
  const std::uint32_t size = bytes.size();
  std::memcpy(&bytes[4], &size, sizeof size);
  return bytes;
}

}  // namespace holdup::segment
