// A worker's stretches before they are packed. One serves a thread for worker after worker, so it stays in the cache.
#pragma once

#include "analysis/messages.hpp"
#include "analysis/slice/sequence.hpp"

namespace holdup::analysis {

// A time before the slice that begins at `start`, counted from there.
constexpr Nanos before_start(Nanos time, Nanos start) { return std::clamp<Nanos>(time - start, -kMaxAmount / 16, 0); }

// Stretch 0 is the wait that the slice opens in. If it opens in a run, that wait has no length, and the run is
// stretch 1.
class Draft {
 public:
  void fill(const segment::EventColumns& events, const segment::State& opening, std::size_t workers);

  std::size_t size() const { return roles.size(); }
  // The first that an event of this slice begins.
  std::size_t first_own() const { return opens_busy ? 2 : 1; }
  Tag tag(std::size_t stretch) const { return tag_of(tickets[stretch]); }
  OpId op(std::size_t stretch) const { return roles[stretch] >> tag_bits; }
  Offset length(std::size_t stretch) const { return begins[stretch + 1] - begins[stretch]; }
  // Of a run: those that it began with, and all. Both are bounded.
  std::int64_t first_records(std::size_t run) const;
  std::int64_t records(std::size_t run) const;

  Sequence sequence;
  segment::Fields fields;
  std::span<const segment::EventColumns::Group> groups;
  bool opens_busy = false;
  // For each stretch. The first two have one more, for the end of the slice.
  std::span<const Offset> begins;
  std::span<const Ticket> tickets;
  std::span<std::uint32_t> roles;  // its operator, and below that its tag
  unsigned tag_bits = 0;
  // Memory for one pass at a time.
  Room<> spare;

 private:
  void fetch_roles(OpId opening_op);

  Room<> roles_;
  std::uint64_t opening_records_ = 0;
};

}  // namespace holdup::analysis
