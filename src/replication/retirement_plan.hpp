// Which raw events a peer that is short of room would have retired. No I/O.
//
// The oldest logs go first, but two kinds of event in them are spared, by being moved to another log: those of a job
// that holds under a quarter of what the largest does, and those that are leased. So a flood gives up its own history
// and not its neighbours', while jobs of like size go back equally far, and nothing of theirs is written twice.
// What a report to come needs is always moved, so a job that is late keeps no old log for the sake of its own part.
// A flood that has no history left takes the room of theirs, but for a sixteenth of the store.
#pragma once

#include "store/segment_store.hpp"

namespace holdup::replication {

struct Owner {
  std::uint64_t job = 0;  // as in Retention::Floor
  bool running = false;
};

struct Shortage {
  std::vector<store::SegmentStore::LogSummary> logs;
  std::map<StreamId, Owner> owners;  // a stream that is not here is taken for a job of its own, which has ended
  store::Retired retired;
  std::uint64_t room_bytes = 0;
  std::uint64_t excess_bytes = 0;
  // Until then the floor waits for a lease. Then it passes the lease, or cuts one that holds too much.
  bool pressing = false;
};

struct RetirementPlan {
  store::Floors floors;
  bool cuts_leases = false;
  std::vector<std::uint64_t> to_compact;  // logs in which only spared events are left already
  std::uint64_t spared_bytes = 0;         // of small jobs' history, which no job may count on for its new events
};

inline constexpr Nanos kRestartsWithin = 30 * kSecond;

// What another peer that stays last said of its store.
struct Room {
  std::optional<std::uint64_t> bytes;  // nothing if it has not said so since this peer started
  bool is_short = false;
  Nanos unheard_for = 0;  // since it last did, as it is away or has yet to read the ledger
};

// Whether a peer with so much room may raise floors for everyone: another is short of room too, and its own is not far
// below that of most others. An unknown room counts as large. A peer that is away counts until there is nowhere left
// to shed to, and it has had the time to restart. The shortage of a much smaller peer, such as one whose disk has
// filled, does not count while enough others are large enough to hold the `copies`.
bool may_raise_floors(std::uint64_t own_bytes, std::span<const Room> others, int copies = 2);

RetirementPlan plan_retirement(const Shortage& shortage);
// Shedding loses nothing, so it spares nothing.
store::Floors plan_shedding(const Shortage& shortage);

}  // namespace holdup::replication
