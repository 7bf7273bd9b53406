// Turns the numbers by which events name other workers into indexes, as soon as the events are decoded. No later step
// in a slice knows that the two differ.
#pragma once

#include <mutex>
#include <set>

#include "analysis/numbering.hpp"
#include "segment/event.hpp"

namespace holdup::analysis {

// Whether the peer of such an event is a worker.
constexpr bool names_worker(segment::Kind kind) {
  return is_message(kind) || kind == segment::Kind::wait_on || kind == segment::Kind::awaits;
}

// Several threads may translate at once.
class PeerIndex {
 public:
  // `declared` is the job's number of workers, or 0 if it is elastic.
  PeerIndex(const Numbering& numbering, std::uint32_t declared);

  // A number without an index becomes kStranger. Values from kWorkerNumbers on are no numbers, and stay.
  void translate(std::span<WorkerId> peers);
  // Workers without an index that events have named: the lowest, if there are too many.
  const std::set<WorkerId>& strangers() const { return strangers_; }

 private:
  struct Slot {
    WorkerId number = kWorkerNumbers, index = kStranger;
  };

  Slot& slot_of(WorkerId number);
  void translate(WorkerId& peer);

  std::vector<Slot> slots_;  // a hash table that is at most a quarter full
  unsigned shift_;
  std::uint32_t declared_;
  std::mutex mutex_;  // guards the next
  std::set<WorkerId> strangers_;
};

}  // namespace holdup::analysis
