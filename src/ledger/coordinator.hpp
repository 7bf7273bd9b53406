#pragma once

#include <set>

#include "ledger/gossip.hpp"

namespace holdup::ledger {

// Decides when this peer runs a round of recovery (recovery.hpp), while no member is in a quorum. Belongs to the
// loop's thread.
class Coordinator {
 public:
  Coordinator(wire::Address self, wire::Loop& loop, wire::Network& network, wire::Router& router);

  void saw_quorum();
  // `sighting` counts this peer among the voters. Returns what the ledger is waiting for, in words.
  wire::Task<std::string> saw_none(Roster roster, Gossip::Sighting sighting);
  // Why its last round failed.
  const std::string& obstacle() const { return obstacle_; }

 private:
  wire::Task<Done> serve(GiveUp request);

  const wire::Address self_;
  wire::Loop& loop_;
  wire::Network& network_;
  std::set<wire::Address> given_up_;  // during this outage
  int rounds_ = 0;
  bool started_one_ = false;  // alone, in the last round
  Nanos electing_since_ = 0, next_round_at_ = 0;
  std::string obstacle_;
};

}  // namespace holdup::ledger
