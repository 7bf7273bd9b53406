#pragma once

#include <array>

#include "store/report_store.hpp"
#include "store/segment_store.hpp"

namespace holdup::store::test {

inline constexpr StreamId kStream = 5;

// Its size grows with `events`.
inline SegmentStore::Item item(SliceId slice, WorkerId worker, std::uint32_t events = 3) {
  segment::Segment segment{.header = {.slice = slice, .key = {worker, 9}}};
  for (std::uint32_t i = 0; i < events; ++i) {
    segment.events.push_back({.offset_ns = i * 1000 + i * i % 997, .kind = segment::Kind::run, .value = i * i % 8191});
  }
  const Blob bytes = segment::encode(segment);
  return {kStream, segment::verify(bytes.view()), bytes};
}

// Whether the store lists the item and gives back its bytes.
inline bool holds(SegmentStore& store, const SegmentStore::Item& item) {
  const bool listed = std::ranges::count(store.list(item.stream, item.header.slice).headers, item.header) == 1;
  const auto read = store.read(item.stream, item.header.slice, {&item.header.key, 1});
  return listed && read.size() == 1 && read[0].view() == item.bytes.view();
}

// Leaves every file as `cp` would.
inline void copy_without_syncing(Disk& disk) {
  for (const std::string& name : disk.list()) {
    const Blob bytes = disk.open(name)->read(0, disk.open(name)->size());
    disk.remove(name);
    disk.open(name)->write(0, std::array{bytes.view()});
  }
}

inline Published report(const std::string& job, WindowId window, std::size_t padding = 0) {
  return {job, window, window - 1, "report " + std::to_string(window), std::string(padding, 'm')};
}

inline std::vector<Published> reports(const std::string& job, WindowId first, WindowId last, std::size_t padding = 0) {
  std::vector<Published> all;
  for (WindowId window = first; window <= last; ++window) all.push_back(report(job, window, padding));
  return all;
}

}  // namespace holdup::store::test
