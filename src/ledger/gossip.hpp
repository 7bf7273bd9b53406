#pragma once

#include "ledger/protocol.hpp"
#include "wire/loop.hpp"
#include "wire/rpc.hpp"

namespace holdup::ledger {

// Asks other peers how their members stand, and keeps the latest roster that it hears of. It also tells the founders,
// so that each stays a way in for a new peer after it has been replaced, and a member tells all peers. Belongs to the
// loop's thread.
class Gossip {
 public:
  // What other peers said just now.
  struct Sighting {
    std::optional<wire::Address> in_quorum;  // any one that is
    std::vector<wire::Address> absent;
    std::size_t voters = 0, voters_in_quorum = 0;
    std::string obstacle;
  };

  Gossip(wire::Address self, std::vector<wire::Address> founders, Roster roster, std::function<MemberStatus()> standing,
         wire::Loop& loop, wire::Network& network, wire::Router& router);

  const Roster& roster() const { return roster_; }
  // What this peer's own member has read from the ledger.
  void adopt(Roster roster) { hear({std::move(roster), {.in_quorum = true}}, true); }
  void set_peers(std::vector<wire::Address> peers) { peers_ = std::move(peers); }
  wire::Task<Sighting> probe(std::vector<wire::Address> peers);

 private:
  wire::Task<> keep_talking();
  wire::Task<Probe> serve(Probe request);
  void hear(const Probe& news, bool first_hand = false);

  const wire::Address self_;
  const std::vector<wire::Address> founders_;
  std::vector<wire::Address> peers_;
  Roster roster_;
  std::function<MemberStatus()> standing_;
  wire::Loop& loop_;
  wire::Network& network_;
  wire::Scope scope_;
};

}  // namespace holdup::ledger
