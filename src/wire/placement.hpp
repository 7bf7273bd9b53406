// Which peers hold what. Sources and peers all work that out from a span, with the functions here.
//
// Each segment has 2f + 1 holders, where f is the number of peers that may fail at once. It is acknowledged by a quorum
// of f + 1 of them, and its slice is fenced by a quorum too, so every fence meets a holder that has the segment.
//
// A span lists sets of holders, and places each job in one of three ways:
//  - A *rotating* job's slices take turns through `rotation`, so that all peers share its load.
//  - A *grouped* job has all its slices on one entry of `groups`, which it shares with other small jobs.
//  - A *split* job's workers are cut into ranges, which are dealt to *shards*. Each shard has a set of its own.
// A job that is not split has the single shard 0. Hellos, watermarks and goodbyes are always in shard 0.
//
// Invariant: spans never change or overlap. A segment therefore has one set of holders for good, and a job or a range
// moves only by being placed differently in a later span.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/pack.hpp"
#include "wire/network.hpp"

namespace holdup::wire {

// One life of one peer.
struct Seat {
  Address peer;
  std::uint64_t boot = 0;

  bool operator==(const Seat&) const = default;
  MSGPACK_DEFINE(peer, boot)
};

inline constexpr int kMostTolerated = 2;
constexpr int quorum_to_tolerate(int failures) { return failures + 1; }
constexpr int holders_to_tolerate(int failures) { return 2 * failures + 1; }
inline constexpr int kMostHolders = holders_to_tolerate(kMostTolerated);

// Segments go to the first quorum of them, and to the others when one of those is slow.
using Holders = std::vector<Seat>;
using HolderSet = std::vector<std::uint16_t>;  // the same, as places in a span's `seats`
using GroupId = std::uint32_t;
using Shard = std::uint32_t;

inline constexpr GroupId kGroups = 60;

struct Split {
  std::uint32_t range_workers = 0;
  std::vector<HolderSet> shards;  // range r is in shard r % size

  bool operator==(const Split&) const = default;
  MSGPACK_DEFINE(range_workers, shards)
};

// What a job does without while the cluster cannot take all of it.
struct Shed {
  static constexpr int kMostSlices = kSlicesPerWindow - 1;  // watermarks travel in the last

  int slices = 0;  // the first so many of each window. A source sheds what it has not sent of them, in any window
  // The rest is for the next span's planner.
  int too_few = 0;                 // `slices`, before it was last raised
  WindowId raised = 0, eased = 0;  // when that was, and from when its next fall is timed
  MSGPACK_DEFINE(slices, too_few, raised, eased)
};

// The placement of a run of windows. After a long outage there is a hole between two spans, whose slices nobody takes.
struct Span {
  WindowId first = 0, last = 0;
  std::vector<Seat> seats;
  int tolerate = 1;
  bool zones_bind = false;  // no set of holders has more than `tolerate` in a zone
  // If it is empty, as in formats 1 and 2, turn i of n has the seats i, i + n/2 and i + n/2 + 1.
  std::vector<HolderSet> rotation;
  std::vector<HolderSet> groups;  // kGroups of them if jobs are grouped, and else none
  bool grouped = false;           // all jobs are, other than those named below
  std::set<StreamId> rotating;
  std::map<StreamId, Split> splits;
  std::map<StreamId, Shed> shed;  // only the latest span's holds
  MSGPACK_DEFINE(first, last, seats, tolerate, zones_bind, rotation, groups, grouped, rotating, splits, shed)

  // One shard of one slice.
  struct Part {
    SliceId slice = 0;
    Shard shard = 0;
    Holders holders;
  };

  int quorum() const { return quorum_to_tolerate(tolerate); }
  // The other functions require this.
  bool is_valid() const;

  Shed shed_of(StreamId stream) const { return shed.contains(stream) ? shed.at(stream) : Shed{}; }
  Shard shards(StreamId stream) const;
  // Takes an envelope's worker too.
  Shard shard_of(StreamId stream, WorkerId worker) const;
  // `stream % groups.size()`, if the job is grouped.
  std::optional<GroupId> group_of(StreamId stream) const;

  Holders holders(StreamId stream, SliceId slice, Shard shard = 0) const;
  Holders holders_of_group(GroupId group) const;
  // Null unless the peer is one of those `holders`.
  const Seat* seat_of(const Address& peer, StreamId stream, SliceId slice, Shard shard = 0) const;
  // About what part of the job's segments a holder is sent, while none is slow.
  double share_of(const Address& holder, StreamId stream) const;
  // By slice, and then by shard.
  std::vector<Part> parts_of(StreamId stream, WindowId window) const;
  // The holders of any of those.
  std::set<Address> peers_of(StreamId stream, WindowId window) const;
  // Whether the other span has the same seats, and places the job on them in the same way.
  bool places_alike(const Span& other, StreamId stream) const;
};

}  // namespace holdup::wire
