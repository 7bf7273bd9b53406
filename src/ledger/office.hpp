#pragma once

#include "ledger/etcd_threads.hpp"
#include "ledger/protocol.hpp"
#include "wire/rpc.hpp"

namespace holdup::ledger {

// Changes etcd's membership through this peer's member, for whichever peer asks, and keeps the member's file small.
// Belongs to the loop's thread. Its calls throw Error.
class Office {
 public:
  // `known` gives the roster that this peer has heard of.
  Office(std::function<Roster()> known, EtcdThreads& etcd, wire::Router& router);

  wire::Task<ListMembers::Reply> survey();
  wire::Task<Done> remove(MemberId id);
  // Begins a restore, unless the roster has changed since `surveyed` was read.
  wire::Task<Done> begin_restore(Roster surveyed, RestoreId restore);
  static bool needs_defragmenting(const EtcdClient::Status& status);
  // Gives back the space that a burst left unused. The member serves nothing meanwhile.
  wire::Task<> defragment();
  // Ends etcd's ban on writes, if there is room again.
  wire::Task<> lift_alarm(EtcdClient::Status status);

 private:
  wire::Task<ListMembers::Reply> survey_with_version();
  wire::Task<AddLearner::Reply> add(AddLearner request);
  wire::Task<Done> change(std::function<void(const EtcdClient&)> work);

  std::function<Roster()> known_;
  EtcdThreads& etcd_;
};

}  // namespace holdup::ledger
