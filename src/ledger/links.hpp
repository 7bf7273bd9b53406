#pragma once

#include <bitset>
#include <map>

#include "ledger/protocol.hpp"
#include "wire/loop.hpp"
#include "wire/rpc.hpp"

namespace holdup::ledger {

// Times the links between the voters, so that one with a bad network of its own can learn of it. Alone it could
// not tell that from everyone being slow. It also learns whether the others are a quorum without it. All of it is
// hints. Belongs to the loop's thread.
class Links {
 public:
  // `others` returns the other members while this peer's member may vote, and else none. `able` says
  // whether its etcd answers.
  Links(wire::Address self, std::function<std::vector<wire::Address>()> others, std::function<bool()> able,
        wire::Loop& loop, wire::Network& network, wire::Router& router);

  // Whether answers from that member were overdue for much of the last second.
  bool lags(const wire::Address& member) const;
  // If all of this member's links lag and those between the others do not: the member that last said so.
  std::optional<wire::Address> better_connected() const;
  // Whether so many of the others have just said that they cannot do without this member that the rest are no quorum.
  bool needed() const;
  // Whether one has just said that they can, and it is not needed. Silence is neither.
  bool spare() const;

 private:
  struct Link {
    bool awaited = false;
    std::bitset<16> overdue;  // at each of the latest beats
    Pulse word;               // its latest
    std::optional<Nanos> heard_at;
  };

  wire::Task<> keep_beating();
  wire::Task<> feel(wire::Address member);
  wire::Task<Pulse> serve(Pulse request);
  bool just_heard(const Link& link) const;
  Pulse own_pulse(const wire::Address& to) const;
  void hear(const Pulse& pulse);

  const wire::Address self_;
  std::function<std::vector<wire::Address>()> others_;
  std::function<bool()> able_;
  wire::Loop& loop_;
  wire::Network& network_;
  std::map<wire::Address, Link> links_;
  wire::Address accuser_;
  Nanos accused_until_ = 0;
  wire::Scope scope_;
};

}  // namespace holdup::ledger
