// Which segments are analysed where several sources of one launch run the same worker in a window.
//
// In each slice, the oldest source whose life goes on past the slice's close displaces the younger ones. A worker that
// only moves is displaced nowhere, as the analysis joins lives that follow each other within a slice.
#pragma once

#include <array>
#include <optional>

#include "base/flat_map.hpp"
#include "segment/segment.hpp"
#include "wire/statement.hpp"

namespace holdup::assembler {

// A window's segments under one key.
struct Delivered {
  std::uint16_t slices = 0;  // as in wire::Recorded
  std::array<std::uint32_t, kSlicesPerWindow> events{};
  std::uint16_t ends = 0;  // the slice whose segment holds the life's end
};

// One life's segments, and what is known of their source.
struct Claim {
  wire::SourceId source = 0;
  Nanos began = 0;  // when the source did
  Delivered delivered;
  std::optional<wire::Life> latest;  // of the worker in that source, if its watermark is in
};

class Overlaps {
 public:
  explicit Overlaps(WindowId window) : start_(window_start(window)) {}

  // Quickest in the order of the keys.
  void add(segment::Key key, const Claim& claim);
  // The slices in which an older source has the key's worker.
  std::uint16_t contested(segment::Key key) const;
  // Those of them in which the key's segments are to be set aside: all but one that a clock's error may explain.
  std::uint16_t displaced(segment::Key key) const;
  // Whether sources other than this one have the worker in every slice.
  bool is_run_throughout(WorkerId worker, wire::SourceId except) const;

 private:
  using Age = std::pair<Nanos, wire::SourceId>;
  // Each has a bit for each slice.
  struct Course {
    Age age;
    std::uint16_t slices = 0, stops = 0;
    std::uint16_t barely = 0;  // it began so near the close that its clock may be all that puts it there
  };
  struct Hold {
    std::uint16_t goes_on = 0;     // past the slice's close
    std::uint16_t throughout = 0;  // and had begun before the slice
  };
  std::uint16_t slice_with(Nanos time) const;

  Nanos start_;
  FlatMap<segment::Key, Course> courses_;
  // By worker and the source's age, as a pool may open one worker thousands of times in a window.
  FlatMap<WorkerId, FlatMap<Age, Hold>> holds_;
};

}  // namespace holdup::assembler
