#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string_view>

#include "segment/packed_event.hpp"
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

  // How to read some packed events.
  struct Reading {
    Nanos origin = 0;
    Nanos until = INT64_MAX;  // later times are not ordinary
    OpId names = UINT32_MAX;  // nor are higher operators and systems
    bool live = false;        // times are rounded to live stamps
  };
  struct Added {
    std::size_t events = 0, counted = 0;
  };

  Cutter(Key key, Names names, SliceId first, OpNames op_names, Sink sink);
  Cutter(Cutter&&) noexcept;
  ~Cutter();

  // Before the first event: the open slice starts in this state, whose names are the job's.
  void resume(State state);
  // First cuts the slices that end by `time`. A time before the last event's, or before the open slice, is moved
  // forward. `end` cuts the final segment, after which nothing may be added.
  void add(Nanos time, Kind kind, std::uint32_t label, std::uint32_t peer, std::uint64_t value);
  // Does what `add` would for the leading events that are *ordinary*: in the open slice, and of any kind but `end`.
  Added add_ordinary(std::span<const PackedEvent> events, const Reading& reading);
  // Cuts the slices that end by `time`.
  void advance(Nanos time);
  // Adds to the vital signs of the slice that holds `time`, or of the open one if that is later. It cuts nothing. A
  // backlog is repeated in every later segment, until there is another.
  void add_vitals(Nanos time, Vitals vitals);
  // As if all that it has been given had been so many slices later.
  void move_by(SliceId slices);
  // It applies from the open slice on.
  void set_clock(Clock clock);
  // Starts to bring what a cut needs into the cache.
  void prefetch() const;
  // The start of the open slice.
  Nanos open_since() const;
  // How many events of the counted kinds did not fit in their segments, which show them as `lost`.
  std::uint64_t dropped() const;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace holdup::segment
