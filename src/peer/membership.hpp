#pragma once

#include "cluster/context.hpp"
#include "peer/status.hpp"

namespace holdup::peer {

// Enters this boot of the peer in the ledger, and carries out an operator's orders about any peer.
class Membership {
 public:
  explicit Membership(cluster::Context& context, std::string zone = "", int tolerate = 1);

  // Throws Error unless the order can be carried out now without losing data that it does not name.
  void check(Order order, const wire::Address& peer) const;
  // Returns what was done, in words. Throws Error if it was refused.
  wire::Task<std::string> administer(Order order, wire::Address peer);

 private:
  wire::Task<> enrol(std::string zone, int tolerate);
  wire::Task<> outlive_being_given_up();

  cluster::Context& context_;
  wire::Scope scope_;
};

}  // namespace holdup::peer
