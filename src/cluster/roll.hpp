#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <vector>

#include "cluster/mirror.hpp"
#include "cluster/protocol.hpp"
#include "wire/offset_estimator.hpp"
#include "wire/rpc.hpp"

namespace holdup::cluster {

// Pings every peer that the ledger names, to know who is there and what time it is. All of it is hints: a wrong one
// costs time, never safety.
class Roll {
 public:
  struct Time {
    Nanos now = 0, uncertainty = 0;
  };

  Roll(wire::Seat self, wire::Loop& loop, wire::Network& network, wire::Router& router, Mirror& mirror);

  // What this peer tells the others. Each part of the peer keeps its own fields up to date.
  Health& own_health();
  // The lower median of the peers' clocks, once most of them have been read. If that is only two, they must agree.
  std::optional<Time> time() const;
  // How far a peer's clock is ahead of that.
  Nanos clock_offset(const wire::Address& peer) const;

  // What a peer last said, unless it has failed a call or been silent for seconds.
  std::optional<Health> health(const wire::Address& peer) const;
  // How long a ping may take. It is longer while most peers are slow, since turning from one to another only adds work.
  Nanos overdue_after() const;
  // Whether it is live and has no ping overdue, so that an answer is worth waiting for.
  bool responsive(const wire::Address& peer) const;
  // Whether it is responsive, and not much farther away, shorter of CPU or lossier than most, so that work can go to
  // it. This peer may find that it is not.
  bool near(const wire::Address& peer) const;
  // Whether it is near, and its disk keeps up.
  bool quick(const wire::Address& peer) const { return near(peer) && !health(peer)->slow_disk; }
  // The responsive peers, by address.
  std::vector<wire::Address> responsive_peers() const;
  // How many peers come before this one in the line for a piece of shared work, which `turn` picks.
  std::size_t rank(std::uint64_t turn) const;

 private:
  struct Neighbour {
    std::optional<Health> health;
    std::optional<Nanos> ping_sent;  // while one is unanswered
    Nanos last_trip = 0, trip = 0;   // the latter is the shorter of the last two
    Nanos longest_trip = 0;          // lately
    std::bitset<12> held_up;         // which of the latest pings took as long as a lost packet does
    wire::OffsetEstimator clock;
  };

  void watch_new_peers();
  wire::Task<> watch(wire::Address peer);
  wire::Task<Ping::Reply> answer();
  wire::Task<> measure_stalls();
  bool far(const wire::Address& peer) const;
  bool lossy(const wire::Address& peer) const;
  bool starved(const wire::Address& peer) const;
  std::optional<wire::OffsetEstimator::Estimate> offset_from_own_clock(const wire::Address& peer) const;

  wire::Address self_;
  wire::Loop& loop_;
  wire::Network& network_;
  Mirror& mirror_;
  Health own_;
  std::map<wire::Address, Neighbour> neighbours_;
  wire::Scope scope_;
};

}  // namespace holdup::cluster
