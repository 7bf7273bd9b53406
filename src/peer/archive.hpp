#pragma once

#include <map>

#include "cluster/context.hpp"
#include "peer/lineage.hpp"

namespace holdup::peer {

// Keeps this peer's own copy of every report: from the ledger, or from other peers once the ledger has dropped them.
// The peer is `current`, and may answer for its reports, only while that copy is up to date.
class Archive {
 public:
  Archive(cluster::Context& context, store::ReportStore& store);

 private:
  wire::Task<cluster::Recall::Reply> recall(cluster::Recall request);
  wire::Task<cluster::Recall::Reply> list_jobs(cluster::Recall request, ledger::Revision archived);
  void note_change();
  wire::Task<> keep_up();
  // Refuses a ledger that lacks a report which this peer has.
  void check_ledger();
  void refuse_for_lacking(WindowId window);
  WindowId last_held(const std::string& job) const;
  // The job's next reports from other peers; none if the peers that may have them do not answer.
  wire::Task<std::vector<store::Published>> recall_next(std::string job);
  // Fetches what other peers have of the jobs that the ledger has forgotten. Returns whether it has all of that now.
  wire::Task<bool> recover_forgotten();
  wire::Task<bool> recover(std::string job, wire::Address source, WindowId last);
  // Refuses the ledger instead, if they are of another history than this peer's.
  wire::Task<bool> save(std::vector<store::Published> reports);

  cluster::Context& context_;
  store::ReportStore& store_;
  Lineage lineage_{store_};                   // only `save` uses it
  std::map<std::string, WindowId> aged_out_;  // each job's last report, where that has been saved and then evicted
  bool may_lack_forgotten_ = false;
  wire::Scope scope_;
};

}  // namespace holdup::peer
