#pragma once

#include <array>
#include <map>
#include <unordered_map>

#include "analysis/cost.hpp"
#include "segment/segment.hpp"

namespace holdup::holder {

// The segments that a holder has admitted of one window, and what their analysis will take.
class Admitted {
 public:
  struct Limits {
    std::uint32_t workers = 0;
    std::size_t slice_bytes = 0, incarnations = 0;
  };

  // Counts a segment once. Throws Error, and counts nothing, if its slice's analysis or the window's workers or
  // incarnations would pass the limits.
  void add(const segment::Header& header, std::string_view segment, const Limits& limits);

  const analysis::Load& load(SliceId slice) const { return loads_[slice % kSlicesPerWindow]; }
  std::uint64_t segments() const { return segments_; }
  std::uint64_t bytes() const { return bytes_; }

 private:
  using Slices = std::uint16_t;  // a bit for each
  struct Worker {
    struct Sent {
      std::uint32_t segments = 0, events = 0;
    };
    Incarnation first = 0;
    Slices slices_of_first = 0;
    std::array<Sent, kSlicesPerWindow> sent{};
  };

  std::unordered_map<WorkerId, Worker> workers_;
  std::map<segment::Key, Slices> later_incarnations_;
  std::array<analysis::Load, kSlicesPerWindow> loads_{};
  std::size_t incarnations_ = 0;
  std::uint64_t segments_ = 0, bytes_ = 0;
};

}  // namespace holdup::holder
