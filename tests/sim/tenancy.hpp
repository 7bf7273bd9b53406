// Whose each vouch is, as far as anybody could tell from what the job's processes really did.
//
// A coordinator names a process only by a block of numbers, and the process does not know of the vouch. So where blocks
// are reused, two histories can differ in whom the coordinator meant, and in nothing that any process can say.
#pragma once

#include "sim/report.hpp"

namespace holdup::sim {

// The latest window up to that one which the process is known to have closed, or 0.
WindowId last_closed(const History::Process& process, const Reports& reports, WindowId through);

class Tenancy {
 public:
  // A process of the coordinator's launch that has opened a worker of the block.
  struct Tenant {
    const History::Process* process = nullptr;
    Nanos opened = 0;     // first
    Nanos left = kNever;  // when its last life stopped, if it then said goodbye
  };

  Tenancy(const History& history, const Reports& reports);

  const std::vector<Tenant>& tenants_of(const History::Vouch& vouch) const { return tenants_.at(&vouch); }
  const Tenant* tenant_of(const History::Vouch& vouch, const History::Process* process) const;
  // False if what the coordinators have stated by that window shows that the vouch is for another process.
  bool may_be_meant(const Tenant& tenant, const History::Vouch& vouch, WindowId window) const;
  // True if nothing that anybody could state suggests that.
  bool is_plainly_meant(const Tenant& tenant, const History::Vouch& vouch, WindowId window) const;
  // Whether a coordinator's statement that was filed by that window tells of what it did at that time.
  bool was_told(const History::Vouch& vouch, Nanos time, WindowId window) const;

 private:
  // Another vouch whose block the same process has used.
  struct Overlap {
    const History::Vouch* vouch = nullptr;
    const Tenant* tenant = nullptr;
    bool is_later = false;
  };

  std::vector<Overlap> overlaps(const Tenant& tenant, const History::Vouch& vouch) const;
  // Whether the cluster knew at that time that the vouch was this process's, and that the process ran.
  bool is_known_user(const Tenant& tenant, const History::Vouch& vouch, Nanos time) const;

  const History& history_;
  const Reports& reports_;
  std::map<const History::Vouch*, std::vector<Tenant>> tenants_;
};

}  // namespace holdup::sim
