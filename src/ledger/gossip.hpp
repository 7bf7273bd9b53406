#pragma once

#include "ledger/protocol.hpp"
#include "wire/loop.hpp"
#include "wire/rpc.hpp"

namespace holdup::ledger {

// Asks other peers how their members stand, and keeps the latest roster that it hears of. It also tells the founders,
// so that each stays a way in for a new peer after it has been replaced. A member tells all peers, and the former
// members, lest they found a second ledger on empty disks. Belongs to the loop's thread.
class Gossip {
 public:
  // What other peers said just now.
  struct Sighting {
    std::optional<wire::Address> in_quorum;          // any one that is
    std::optional<wire::Address> in_another_ledger;  // any one that is in a quorum of that
    std::vector<wire::Address> absent;
    std::size_t voters = 0, voters_in_quorum = 0;
    std::string obstacle;
  };

  Gossip(wire::Address self, std::vector<wire::Address> founders, LedgerId home, Roster roster,
         std::function<MemberStatus()> standing, wire::Loop& loop, wire::Network& network, wire::Router& router);

  const Roster& roster() const { return roster_; }
  // The ledger that this peer belongs to, or 0. News of any other is ignored.
  LedgerId home() const { return home_; }
  void set_home(LedgerId ledger) { home_ = ledger; }
  bool is_foreign(LedgerId ledger) const { return home_ != 0 && ledger != 0 && ledger != home_; }
  // If this peer has founded a second ledger, the members of the one that replaced it earlier and still runs.
  const std::vector<wire::Address>& elder() const { return elder_; }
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
  std::vector<wire::Address> peers_, elder_;
  LedgerId home_;
  Roster roster_;
  std::function<MemberStatus()> standing_;
  wire::Loop& loop_;
  wire::Network& network_;
  wire::Scope scope_;
};

}  // namespace holdup::ledger
