// In a fleet the ledger holds only each report's digest, and the job's keepers (keeping.hpp) hold its body.
//
// A report is first *lodged*: it is proposed to all of them, until so many have synced it that it survives whatever the
// cluster is to survive. The compare-and-swap that would have committed the report then commits its digest, so reports
// are still ordered and final. A body that is never committed is never served. If too few keepers can take a report,
// it goes into the ledger whole, as in a cluster that is no fleet.
#pragma once

#include "cluster/proposals.hpp"

namespace holdup::cluster {

class Bodies {
 public:
  struct Found {
    std::shared_ptr<const store::Published> report;  // null if it cannot be had now
    bool lost = false;                               // and never will be: its copies were all lost, or have aged out
  };

  Bodies(Context& context, store::ReportStore& store) : context_(context), store_(store), own_(context, store) {}

  // Whether enough keepers have synced it.
  wire::Task<bool> lodge(store::Proposal proposal);
  // The whole of a report that the ledger has, from wherever that is.
  wire::Task<Found> find(Ref<Receipt> receipt);
  // The job's latest report that some peer has, before one that is lost. It is `lost` too if there is none.
  wire::Task<Found> find_last_before(Ref<Receipt> lost);
  Proposals& own() { return own_; }

 private:
  struct Lodging;
  // What is gathered for one peer, so that many jobs share a request.
  struct Outbox {
    Propose request;
    std::vector<std::shared_ptr<Lodging>> lodgings;
    std::size_t bytes = 0;
    bool resting = false;  // since the last request
  };

  wire::Task<> empty_outbox(wire::Address peer);
  wire::Task<> send(wire::Address peer);
  void remember(const store::Proposal& proposal);
  wire::Task<Found> reclaim(Ref<Receipt> receipt, bool of_all);
  bool may_have_aged_out(const Receipt& receipt) const;

  Context& context_;
  const store::ReportStore& store_;
  Proposals own_;
  std::map<wire::Address, Outbox> outboxes_;
  // The last that this peer lodged of each job, since the job's next report follows on from it. The older half goes
  // whenever the newer is full.
  std::unordered_map<std::string, store::Proposal> latest_, earlier_;
  std::size_t latest_bytes_ = 0;
  wire::Scope scope_;
};

}  // namespace holdup::cluster
