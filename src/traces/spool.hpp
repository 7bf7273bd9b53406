// A trace's events, parked on disk so that memory does not grow with the trace's length.
#pragma once

#include <vector>

#include "segment/groups.hpp"
#include "segment/segment.hpp"
#include "traces/scratch.hpp"

namespace holdup::traces {

// One line of a trace. `label`, `peer` and `value` are as in segment::Kind.
struct Event {
  Nanos time = 0;
  WorkerId worker = 0;
  segment::Kind kind = segment::Kind::run;
  std::uint32_t label = 0;
  std::uint32_t peer = 0;
  std::uint64_t value = 0;

  bool operator==(const Event&) const = default;
};

// Vital signs, each a `label` and a `value`.
inline constexpr auto kSign = static_cast<segment::Kind>(12);   // its number, and its amount
inline constexpr auto kFrame = static_cast<segment::Kind>(13);  // the number of a text in the trace, and a FrameText
enum FrameText : std::uint8_t { kOneFrame, kPackedSamples, kPackedTransfers, kPackedMark };
static_assert(static_cast<std::size_t>(kSign) == segment::kKinds, "the kinds before it are a segment's");
constexpr bool is_vital(segment::Kind kind) { return kind == kSign || kind == kFrame; }
// Two more kinds, which say how to cut segments and are not stored in them.
inline constexpr auto kClockChange = static_cast<segment::Kind>(14);  // see `clock_change`
inline constexpr auto kCease = static_cast<segment::Kind>(15);  // the life has no segments from this slice's start on

inline Event clock_change(Nanos time, WorkerId worker, segment::Clock clock) {
  const auto uncertainty = static_cast<std::uint64_t>(clock.uncertainty);
  return {time,
          worker,
          kClockChange,
          static_cast<std::uint32_t>(uncertainty >> 32U),
          static_cast<std::uint32_t>(uncertainty),
          static_cast<std::uint64_t>(clock.offset)};
}
inline segment::Clock clock_of(const Event& change) {
  return {static_cast<Nanos>(change.value), static_cast<Nanos>(std::uint64_t{change.label} << 32U | change.peer)};
}

// One worker's events, in time order. They go to a scratch file in blocks, at about eight bytes each.
class Spool {
 public:
  Spool(ScratchFile& file, WorkerId worker) : file_(&file), worker_(worker) {}

  void append(const Event& event);
  // The time of the last event.
  Nanos last() const { return last_; }

  // Reads a spool to which nothing more is appended. Readers are independent, so each may have its own thread.
  class Reader {
   public:
    explicit Reader(const Spool& spool);

    bool done() const { return done_; }
    const Event& event() const { return event_; }
    void next();

   private:
    [[gnu::noinline]] bool read_block();

    const Spool* spool_;
    std::size_t next_block_ = 0, position_ = 0;
    std::string block_;
    Event event_;
    bool done_ = false;
  };

 private:
  ScratchFile* file_;
  WorkerId worker_;
  Nanos last_ = 0;
  std::vector<ScratchFile::Extent> blocks_;
  std::string tail_;  // the block being filled, and then room for one event
  std::size_t tail_bytes_ = 0;
};

}  // namespace holdup::traces
