#pragma once

#include "cluster/context.hpp"
#include "peer/lineage.hpp"

namespace holdup::peer {

// The jobs of which this peer has reports that the ledger's history lacks, as after a restore from backups.
//
// Where the ledger is only behind, it is carried forward to this peer's last report. Where it has gone on otherwise,
// the peer refuses it, says so, and keeps its own reports as they are.
class Disputes {
 public:
  // `on_dispute` is called whenever one is found.
  Disputes(cluster::Context& context, store::ReportStore& store, std::function<void()> on_dispute)
      : context_(context), store_(store), on_dispute_(std::move(on_dispute)) {}

  bool is_ahead() const { return !ahead_.empty(); }
  // Whether its first try at carrying the ledger forward has yet to end.
  bool carries_ledger() const { return carries_ledger_; }
  // These two as in cluster::Health.
  bool is_reconciled() const { return checked_ && ahead_.empty() && context_.mirror.loaded(); }
  bool has_forked() const { return forked_; }
  // Looks for jobs whose last reports are later than the ledger's.
  void check_ledger();
  // The ledger's history contradicts that last report of a job.
  void raise(const Lineage::Held& held);
  // Tries once for each job that `is_ahead`.
  wire::Task<> carry_ledger_forward();

 private:
  cluster::Context& context_;
  store::ReportStore& store_;
  const std::function<void()> on_dispute_;
  std::map<std::string, WindowId> ahead_;  // with their last reports here
  bool checked_ = false, carries_ledger_ = false, forked_ = false;
};

}  // namespace holdup::peer
