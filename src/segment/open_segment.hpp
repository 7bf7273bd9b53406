// The events and the table of names of the segment that a cutter is filling. The events keep the job's numbers for
// names, so their fields go from a ring to their group as they are. Names are listed in the order of their events, so
// a segment's bytes do not depend on how its events were batched.
#pragma once

#include "segment/cutter.hpp"
#include "segment/event_log.hpp"

namespace holdup::segment {

class OpenSegment {
 public:
  OpenSegment();

  // Lists the job's name if it is new, and returns its number in the segment.
  OpId localize(OpId op) { return op < local_ops_.size() && local_ops_[op] != kUnlisted ? local_ops_[op] : list(op); }
  // The segment's numbers by the job's, and the reverse.
  std::span<const OpId> local_ops() const { return local_ops_; }
  std::span<const OpId> job_ops() const { return job_ops_; }

  // An event that is earlier than the last is moved forward.
  void add(Event event);
  // The slice begins at `start`.
  Cutter::Added add_ordinary(std::span<const PackedEvent> packed, Nanos start, const Cutter::Reading& reading);
  void clear();

  EventLog events;

 private:
  static constexpr OpId kUnlisted = UINT32_MAX;
  struct Batch;

  OpId list(OpId op);
  void take_spare_room();
  std::size_t sort_into_groups(const Batch& batch);
  std::size_t find_slot(const Batch& batch, std::size_t i);
  std::size_t finish(const Batch& batch, std::size_t count);

  std::vector<OpId> local_ops_, job_ops_;
  std::vector<Slot> slots_;  // by route
  Offset latest_ = 0;
};

[[gnu::always_inline]] inline void OpenSegment::add(Event event) {
  if (events.size() == 0) take_spare_room();
  event.offset_ns = latest_ = std::max(latest_, event.offset_ns);
  const OpId op = event.label & -std::uint32_t{names_op(event.kind)};
  const std::uint32_t label = event.label - op + localize(op);
  localize(event.peer & -std::uint32_t{names_system(event.kind)});
  events.push_back(event, label);
}

}  // namespace holdup::segment
