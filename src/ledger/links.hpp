#pragma once

#include <bitset>
#include <map>

#include "ledger/protocol.hpp"
#include "wire/loop.hpp"
#include "wire/rpc.hpp"

namespace holdup::ledger {

// Times the links between the three voters, so that one with a bad network of its own can learn of it. Alone it could
// not tell that from everyone being slow. All of it is hints. Belongs to the loop's thread.
class Links {
 public:
  // `others` returns the other two members while this peer's member may vote, and else none.
  Links(wire::Address self, std::function<std::vector<wire::Address>()> others, wire::Loop& loop,
        wire::Network& network, wire::Router& router);

  // Whether answers from that member were overdue for much of the last second.
  bool lags(const wire::Address& member) const;
  // If both of this member's links lag and the one between the others does not: the member that last said so.
  std::optional<wire::Address> better_connected() const;

 private:
  struct Link {
    bool awaited = false;
    std::bitset<16> overdue;  // at each of the latest beats
  };

  wire::Task<> keep_beating();
  wire::Task<> feel(wire::Address member);
  wire::Task<Pulse> serve(Pulse request);
  Pulse own_pulse() const;
  void hear(const Pulse& pulse);

  const wire::Address self_;
  std::function<std::vector<wire::Address>()> others_;
  wire::Loop& loop_;
  wire::Network& network_;
  std::map<wire::Address, Link> links_;
  wire::Address accuser_;
  Nanos accused_until_ = 0;
  wire::Scope scope_;
};

}  // namespace holdup::ledger
