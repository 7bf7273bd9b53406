// A coordinator's calls, checked and queued for the shipper. Thread-safe.
//
// Invariants:
//  - The blocks that are vouched for and not dismissed do not overlap, and there are at most kMaxWorkers.
//  - A call reads the clock under the lock, so `take` returns every call that is older than an earlier reading.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "client/recording/local_clock.hpp"
#include "wire/vouch.hpp"

namespace holdup::client {

class Coordination {
 public:
  // Times are the local clock's.
  struct Calls {
    std::vector<wire::Vouch> vouches;  // in order; one that is dismissed stands for its dismissal
    std::optional<Nanos> coordinated_from;
  };

  // Unless it is `allowed`, the three calls throw Error.
  Coordination(LocalClock& clock, bool allowed) : clock_(clock), allowed_(allowed) {}

  void coordinate();
  // Throws Error if the block is out of range, overlaps another, or is one too many.
  void vouch(WorkerId first, std::uint32_t count, bool adopted = false);
  // Returns whether the worker was in a block.
  bool dismiss(WorkerId worker, wire::Dismissal dismissal);

  Calls take();

 private:
  void require_allowed() const;

  LocalClock& clock_;
  const bool allowed_;
  std::mutex mutex_;
  std::map<WorkerId, wire::Vouch> standing_;
  bool coordinating_ = false;
  Calls calls_;
};

}  // namespace holdup::client
