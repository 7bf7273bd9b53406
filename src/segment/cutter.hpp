#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <span>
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

  // Adds ordinary events with no call for each: a short stretch of the open segment, on loan.
  class Room {
   public:
    // Does what `add` would, or else returns false and does nothing.
    [[gnu::always_inline]] bool try_add(Nanos time, Kind kind, std::uint32_t label, std::uint32_t peer,
                                        std::uint64_t value) {
      // Kinds come in no order that a branch could learn.
      const OpId op = label & -std::uint32_t{names_op(kind)};
      const std::uint64_t offset_ns = static_cast<std::uint64_t>(time) - start_;
      if (offset_ns >= kSliceLength || kind == Kind::end || op >= local_ops_.size() || local_ops_[op] == kUnlisted ||
          (peer & -std::uint32_t{names_system(kind)}) != 0) [[unlikely]] {
        return false;
      }
      latest_ns_ = std::max(latest_ns_, static_cast<std::uint32_t>(offset_ns));
      *next_++ = {latest_ns_, kind, label - op + local_ops_[op], peer, value};
      __builtin_prefetch(reinterpret_cast<const char*>(next_) + kPrefetchBytes, 1);
      return true;
    }

   private:
    friend Cutter;
    static constexpr std::size_t kPrefetchBytes = 1024;  // after a pause, the room has left the cache

    Event* next_ = nullptr;
    Nanos start_ = 0;
    std::uint32_t latest_ns_ = 0;
    std::span<const OpId> local_ops_;
  };

  Cutter(Key key, Names names, SliceId first, OpNames op_names, Sink sink);
  Cutter(Cutter&&) noexcept;
  ~Cutter();

  // Before the first event: the open slice starts in this state, whose names are the job's.
  void resume(State state);
  // First cuts the slices that end by `time`. A time before the last event's, or before the open slice, is moved
  // forward. `end` cuts the final segment, after which nothing may be added.
  void add(Nanos time, Kind kind, std::uint32_t label, std::uint32_t peer, std::uint64_t value);
  // The room takes up to `events`. Nothing else may be called between these two.
  Room lend_room(std::size_t events);
  void take_back(Room room);
  // Cuts the slices that end by `time`.
  void advance(Nanos time);
  // Adds to the vital signs of the slice that holds `time`, or of the open one if that is later. It cuts nothing. A
  // backlog is repeated in every later segment, until there is another.
  void add_vitals(Nanos time, const Vitals& vitals);
  // As if all that it has been given had been so many slices later.
  void move_by(SliceId slices);
  // It applies from the open slice on.
  void set_clock(Clock clock);
  // How many events of the counted kinds did not fit in their segments, which show them as `lost`.
  std::uint64_t dropped() const;

 private:
  static constexpr OpId kUnlisted = UINT32_MAX;
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace holdup::segment
