// After a restore, any peer's backup may hold reports that the ledger's lacks. So the ledger takes no reports until
// every peer has carried it forward (carry_forward.hpp), or an operator has given that peer up or removed it.
//
// "Every peer" includes those that the restored ledger has never heard of. Each peer keeps the others' names on its own
// disk, and running jobs know them too, so such a peer is entered in the ledger and then awaited like the rest. A
// restore also begins without `holdup restore`, if such a name or a later revision shows the ledger to have lost
// writes.
#pragma once

#include "cluster/context.hpp"
#include "store/disk.hpp"

namespace holdup::peer {

// The peers that reports wait for in that way.
std::vector<wire::Address> awaited_backups(const cluster::Context& context);

// The transaction that begins a restore. One that is under way begins again, so no earlier word can end it.
ledger::Transaction beginning_restore(const cluster::Context& context);

// Begins and ends restores. At the end, reports go on also without events that no backup has.
class Restoration {
 public:
  Restoration(cluster::Context& context, store::Disk& disk);

  // Whether it knows of lost writes or of peers that the ledger has yet to be told of.
  bool doubts_ledger() const { return context_.mirror.is_behind() || !unknown_peers().empty(); }

 private:
  std::vector<wire::Address> unknown_peers() const;
  wire::Task<> keep_watch();
  wire::Task<> tell_ledger();
  wire::Task<> end_restore();
  wire::Task<> save_names();

  cluster::Context& context_;
  store::Disk& disk_;
  std::set<wire::Address> saved_;  // on the disk
  std::uint64_t saved_home_ = 0;
  wire::Scope scope_;
};

}  // namespace holdup::peer
