#pragma once

#include "cluster/retention.hpp"
#include "sim/cluster.hpp"

namespace holdup::sim {

// Counts the copies on the peers' disks, to hold the floor, Healthy and `drained` to their word. Every check throws
// Violation. It goes by the stores and the ledger alone, and not by what the peers tell each other.
class Census {
 public:
  explicit Census(Cluster& cluster) : cluster_(cluster) {}

  // Call every tick. Nothing that was retired comes back, a floor rises only while two peers are short of room, and not
  // for one small peer's sake. No peer deletes segments or reports that the ledger has not retired.
  void observe();
  // Every segment that is not retired has enough copies, and every report on each disk with room for it.
  void check_healthy() const;
  // The peers that stay have all of this one's segments that are not retired often enough, and its reports.
  void check_drained(const Machine& leaving, const std::vector<Machine*>& staying) const;
  // The reports that it may lack, whatever its room: those that no member has, once all keepers but one have had them
  // retired; and those that are past its own limit of age, once any peer has.
  store::ReportStore::Surplus excused_reports(const Machine& machine) const;
  // As the ledger says just now.
  store::ReportStore::Surplus retired_reports(const Machine& machine) const;
  // The machine's disk has been replaced.
  void forget(const Machine& machine) { disks_[&machine] = {disks_[&machine].short_at}; }

  const Machine* slowed = nullptr;  // whose disk takes long over each call

 private:
  using Visit = std::function<void(const std::string& job, StreamId, SliceId, const segment::Key&)>;
  // What is known of one disk, through its boots.
  struct Seen {
    Nanos short_at = 0;  // when it was last short of room
    store::Floors shed;  // the highest that the ledger has had for it
    std::set<std::pair<StreamId, SliceId>> slices;
    std::map<std::string, store::ReportStore::Range> reports;
    std::map<std::string, WindowId> reports_retired;
    std::uint64_t room_bytes = 0;  // as last seen
  };

  void follow_ledger();
  void check_rise(const cluster::Retention& before) const;
  void check_cut(const Machine& machine, const cluster::Retention& before) const;
  void check_deleted_reports(const Machine& machine);
  void check_deletions(const Machine& machine);
  // Of those machines, the ones that have the segment and have not shed it.
  std::vector<Machine*> copies(const std::vector<Machine*>& among, StreamId stream, SliceId slice,
                               const segment::Key& key) const;
  void tell_usage(const Machine& machine) const;
  void check_servers(const std::vector<Machine*>& among) const;
  // A drain needs only two peers that are current, so the others `may_lag`.
  void check_reports(const Machine& machine, bool may_lag) const;
  // Calls `visit` for each segment of each published window that is not retired.
  void for_each_segment(const Visit& visit) const;

  Cluster& cluster_;
  cluster::Retention retention_;
  ledger::Revision revision_ = 0;  // of that record
  std::map<const Machine*, Seen> disks_;
  store::ReportStore::Surplus reports_retired_;  // by all keepers but one, at some time
  store::ReportStore::Surplus retired_by_any_;
  int ticks_ = 0;
};

}  // namespace holdup::sim
