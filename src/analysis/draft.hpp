// A worker's stretches before they are packed. One serves a thread for worker after worker, so it stays in the cache.
#pragma once

#include "analysis/messages.hpp"
#include "analysis/sequence.hpp"

namespace holdup::analysis {

// A time before the slice that begins at `start`, counted from there.
constexpr Nanos before_start(Nanos time, Nanos start) { return std::clamp<Nanos>(time - start, -kMaxAmount / 16, 0); }

// Stretch 0 is the wait that the slice opens in. If it opens in a run, that wait has no length, and the run is
// stretch 1.
class Draft {
 public:
  // The events of one set, in time order.
  struct Picked {
    std::span<const Ticket> tickets;
    std::span<const Offset> offsets;
    std::span<const std::uint32_t> stretches;  // that they begin or lie in
  };

  void fill(const segment::EventColumns& events, const segment::State& opening, std::size_t workers);

  std::size_t size() const { return ops.size(); }
  Tag tag(std::size_t stretch) const { return tag_of(tickets[stretch]); }
  // It lasts until `spare` is next used.
  Picked pick(Sequence::Set set);

  Sequence sequence;
  segment::Fields fields;
  bool opens_busy = false;
  // For each stretch. The first two have one more, for the end of the slice.
  std::span<Offset> begins;
  std::span<Ticket> tickets;
  std::span<OpId> ops;
  std::span<std::uint64_t> records;  // if it is a run
  // Memory for one pass at a time.
  std::array<Room<>, 3> spare;

 private:
  void fetch_fields(std::size_t first);

  Room<> begins_, tickets_, ops_;
  Room<std::uint64_t> records_;
};

}  // namespace holdup::analysis
