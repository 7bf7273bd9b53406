#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "segment/segment.hpp"

namespace holdup::segment {

// Cuts one incarnation's events into segments, one for every slice, and carries its state from each to the next.
// The client library and the trace reader both use it, so a trace fed to a cluster gives the segments that it gives
// `analyze`. Not thread-safe.
class Cutter {
 public:
  // Maps the OpIds of the events added, which are the job's, to names.
  using OpNames = std::function<std::string_view(OpId)>;
  using Sink = std::function<void(Blob)>;

  Cutter(Key key, Names names, SliceId first, OpNames op_names, Sink sink);
  Cutter(Cutter&&) noexcept;
  ~Cutter();

  // Before the first event: the open slice starts in this state, whose op is the job's.
  void resume(State state);
  // First cuts the slices that end by `time`. A time before the last event's, or before the open slice, is moved
  // forward. `end` cuts the final segment, after which nothing may be added.
  void add(Nanos time, Kind kind, std::uint32_t label, std::uint32_t peer, std::uint64_t value);
  // Cuts the slices that end by `time`.
  void advance(Nanos time);
  // These apply from the open slice on.
  void set_clock(Clock clock);
  void set_names(Names names);
  // How many events of the counted kinds did not fit in their segments, which show them as `lost`.
  std::uint64_t dropped() const;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace holdup::segment
