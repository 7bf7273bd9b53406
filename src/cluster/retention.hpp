// What the ledger has retired. A peer deletes nothing else.
//
//   retention                Retention: the raw events of all jobs
//   retired/reports/ADDRESS  the reports that this peer last gave up, as a store::ReportStore::Surplus
//   retired/pins/ADDRESS     the names of the pins that it last gave up
//
// Each stream has a floor, which is the first window of it that the cluster keeps. At and above the floor every sealed
// segment has two copies, or is being repaired. Below it nothing is promised, exported or repaired, unless it is
// leased. Every change keeps these invariants:
//
//  1. What is retired for all peers stays retired: floors only rise, and a lease begins only on what is still kept.
//     So a peer with a stale view only deletes less.
//  2. No floor passes a window that a report to come needs.
//  3. Enough peers that stay keep each window above the floor: where too many have shed their copies, the floor rises.
#pragma once

#include <set>

#include "base/pack.hpp"
#include "cluster/redundancy.hpp"
#include "store/retired.hpp"
#include "wire/network.hpp"

namespace holdup::cluster {

struct Retention {
  struct Floor {
    WindowId window = 0;
    std::uint64_t job = 0;  // a hash of its name; 0 if the ledger had forgotten whose stream it is

    bool operator==(const Floor&) const = default;
    MSGPACK_DEFINE(window, job)
  };
  // Keeps a range of windows for an export or a pin, even once the floor has passed it.
  struct Lease {
    store::Floors first;  // of each of its streams
    WindowId last = 0;
    Nanos until = 0;  // in cluster time

    bool operator==(const Lease&) const = default;
    MSGPACK_DEFINE(first, last, until)
  };
  // A peer with less room than the others has had its copies below these floors made again elsewhere.
  struct Shed {
    std::uint64_t boot = 0;
    store::Floors floors;

    bool operator==(const Shed&) const = default;
    MSGPACK_DEFINE(boot, floors)
  };

  WindowId shared_floor = 0;  // of every stream; it rises only to bound the number of `floors`
  std::map<StreamId, Floor> floors;
  std::map<std::uint64_t, Lease> leases;
  std::map<wire::Address, Shed> shed;
  MSGPACK_DEFINE(shared_floor, floors, leases, shed)

  bool operator==(const Retention&) const = default;
  WindowId floor_of(StreamId stream) const;
  // For all peers.
  bool is_retired(StreamId stream, WindowId window) const;
  // What that boot of a peer may delete.
  store::Retired retired_for(const wire::Address& peer, std::uint64_t boot) const;
  // Whether all that was retired `before` still is.
  bool follows(const Retention& before) const;

  void raise(StreamId stream, Floor floor);
  // Takes the windows below those floors out of all leases.
  void cut_leases(const store::Floors& below);
  // Replaces the lease with that id, by as much of this one as is not retired yet.
  void lease(std::uint64_t id, Lease wanted);
  // Restores invariant 3 for the peers that stay, as far as invariant 2 allows for the windows that are `needed`.
  void raise_to_shed(const std::set<wire::Address>& staying, const Redundancy& redundancy, const store::Floors& needed);
  // Forgets what has run out or no longer matters. No generation can begin before window `settled`.
  void trim(Nanos now, WindowId settled);
};

namespace keys {

inline constexpr const char* kRetention = "retention";
inline std::string retired_reports(const wire::Address& peer) { return "retired/reports/" + peer; }
inline std::string retired_pins(const wire::Address& peer) { return "retired/pins/" + peer; }

}  // namespace keys
}  // namespace holdup::cluster
