#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <vector>

#include "cluster/mirror.hpp"
#include "cluster/protocol.hpp"
#include "cluster/time_lost.hpp"
#include "wire/offset_estimator.hpp"
#include "wire/rpc.hpp"

namespace holdup::cluster {

// Peers that are all short of time take turns at being the busiest, and one that is passed over soon looks well. So the
// worst that a peer has lately been fades only over about this long.
inline constexpr Nanos kSymptomMemory = 8 * kSecond;

// Pings every peer that the ledger names, to know who is there and what time it is. All of it is hints: a wrong one
// costs time, never safety.
//
// One piece of news is more than a hint, as Healthy rests on it: that a peer is about to shed second copies. An answer
// to a ping is therefore a lease. The caller is `up_to_date` only until it runs out, and the peer that answered sheds
// only once each caller has heard the news or has no lease left.
class Roll {
 public:
  struct Time {
    Nanos now = 0, uncertainty = 0;
  };

  Roll(wire::Seat self, wire::Loop& loop, wire::Network& network, wire::Router& router, Mirror& mirror);

  // What this peer tells the others. Each part of the peer keeps its own fields up to date.
  Health& own_health();
  // The lower median of the peers' clocks, once most of them have been read or awaited in vain. If that is only two,
  // they must agree, or the other peer must have read a third.
  std::optional<Time> time() const;
  // How far a peer's clock is ahead of that.
  Nanos clock_offset(const wire::Address& peer) const;

  // For how long this peer's loop has been kept from running, in all.
  Nanos stalled_for() const;
  // Gives it a clock of the time for which the loop has run, by which it tells a busy loop from a starved one.
  void time_work_by(std::function<Nanos()> worked_for) { worked_for_ = std::move(worked_for); }

  // What a peer last said, unless it has failed a call or been silent for seconds. It does not survive a co_await.
  const std::optional<Health>& health(const wire::Address& peer) const;
  // Whether all of that is recent. It is not after this peer has been paused, until it has pinged again.
  bool up_to_date() const;
  // Raises this peer's `shed_spares`, and returns when no peer that is up to date can have the old count.
  wire::Task<> announce_shed_spares();
  // Whether a peer of another ledger answers at that address. It is not live.
  bool foreign(const wire::Address& peer) const;
  // Whether calls to this peer's address reach it, and no other process has been heard under that for so long.
  bool sole_at_address(Nanos time) const;
  // For how long this peer has tried in vain to hear from it; 0 while it is live.
  Nanos silent_for(const wire::Address& peer) const;
  // The longest that pings to most peers have lately taken.
  Nanos usual_trip() const;
  // Lengthens a call's timeout while most peers answer slowly. A call that is given up is still served, and then again.
  Nanos stretch(Nanos timeout) const;
  // How long most of the peers that have groups take to publish a window. It is 0 unless two have.
  Nanos usual_turn() const;
  // How long a ping may take. It is longer while most peers are slow or busy, since turning from one to another only
  // adds work.
  Nanos overdue_after() const;
  // Whether it is live and has no ping overdue, so that an answer is worth waiting for.
  bool responsive(const wire::Address& peer) const;
  // Whether it is responsive, and neither cut off nor slow, so that work can go to it. This peer may find that it is
  // not. This is the one judgement of a slow peer: some symptom of it is both bad in itself, and several times that of
  // most others. It is compared with the worst that they have lately been, since work that is moved from a busy peer is
  // done twice.
  bool near(const wire::Address& peer) const;
  // Those that are slow for want of CPU. Any number may be, if the others lose far less of their time and have the room
  // for their work.
  std::set<wire::Address> starved_peers() const;
  // The same, with those together that lose about as much time, and the worst last.
  std::vector<std::set<wire::Address>> starved_tiers() const;
  // Whether it is near, and its disk keeps up.
  bool quick(const wire::Address& peer) const { return near(peer) && !health(peer)->slow_disk; }
  // Whether it is near, and follows the ledger.
  bool able(const wire::Address& peer) const;
  // The responsive peers, by address.
  std::vector<wire::Address> responsive_peers() const;
  // How many peers come before this one in the line for a piece of shared work, which `turn` picks.
  std::size_t rank(std::uint64_t turn) const;

  // Tells the others, while the result lives, that this peer is at work on a turn.
  std::shared_ptr<void> claim(Turn turn);
  // Whether another peer, a near one, has lately said so.
  bool claimed(Turn turn) const;

 private:
  struct Neighbour {
    std::optional<Health> health;
    bool foreign = false;
    Nanos sole_for = 0;              // as in its last reply
    Nanos lease_until = 0;           // of `health`
    Nanos heard_at = 0;              // by `awake_for`; at first, when pings began
    Nanos answered_at = 0;           // its last ping, by the loop's clock
    std::optional<Nanos> ping_sent;  // while one is unanswered
    Nanos stalled_at_ping = 0;       // this peer's own `stalled_for` then
    Nanos longest_trip = 0;          // lately
    Nanos stalled_for = 0;           // as in its last reply
    // A flight is what is left of a trip without both peers' stalls.
    Nanos last_flight = 0, flight = 0;  // the latter is the shorter of the last two
    Nanos longest_flight = 0;           // lately
    std::bitset<12> held_up;            // which of the latest took as long as a lost packet does
    std::set<Turn> claimed;

    void note_trip(Nanos trip, Nanos stalls);
    wire::OffsetEstimator clock;
    std::optional<std::pair<Nanos, Nanos>> correction;  // as in its last reply
  };

  struct Caller {
    std::uint64_t boot = 0;                 // that last pinged
    Nanos since = 0;                        // that boot has
    Nanos pinged_at = 0, steady_since = 0;  // the second is when it last began to ping, after a gap
    Nanos lease_until = 0;
    std::uint64_t heard_spares = 0;  // this peer's `shed_spares`, as the caller has it
  };

  Nanos ping_interval() const;
  Nanos lease_length() const;
  void watch_new_peers();
  wire::Task<> watch(wire::Address peer);
  wire::Task<Ping::Reply> answer(Ping request);
  wire::Task<> measure_stalls();
  void review_giving_way();
  Nanos awake_for() const { return loop_.now() - stalled_for(); }
  // The upper median of a measure over the live peers but one; nothing if there are none. `measure` may pass one over.
  template <class Measure>
  std::optional<double> usual(const wire::Address& except, Measure measure) const;
  bool is_cut_off() const;
  bool slow_link(const wire::Address& peer) const;
  // As `usual`, over the other peers that could take this one's work.
  template <class Measure>
  std::optional<double> usual_beside(const wire::Address& peer, Measure Health::*measure) const;
  bool have_room_for(double time_lost) const;
  bool starved(const wire::Address& peer) const;
  bool slow_to_decode(const wire::Address& peer) const;
  std::optional<Time> time_by_hearsay() const;
  std::optional<wire::OffsetEstimator::Estimate> offset_from_own_clock(const wire::Address& peer) const;

  wire::Address self_;
  wire::Loop& loop_;
  wire::Network& network_;
  Mirror& mirror_;
  std::optional<Health> always_own_;
  Health& own_ = *always_own_;
  Nanos stalled_for_ = 0, probe_due_at_ = 0;
  std::function<Nanos()> worked_for_ = [] { return Nanos{0}; };
  TimeLost time_lost_;
  bool fell_behind_ = false;   // the others, by its `time_lost`, and that has not yet faded
  Nanos out_of_touch_at_ = 0;  // with the ledger, when it last was
  Nanos pinged_at_ = 0;
  std::map<wire::Address, Caller> callers_;
  std::multiset<Turn> claims_;
  std::map<wire::Address, Neighbour> neighbours_;
  wire::Scope scope_;
};

}  // namespace holdup::cluster
