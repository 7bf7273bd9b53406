// Peers give each other the reports that the ledger has dropped.
#pragma once

#include "cluster/bodies.hpp"

namespace holdup::peer {

using Receipts = std::vector<cluster::Ref<cluster::Receipt>>;  // in order within each job

// Adds to `blank` what the store has of the reports or the listing that is asked for.
wire::Task<cluster::Recall::Reply> answer_recall(wire::Loop& loop, store::ReportStore& store, cluster::Recall request,
                                                 const cluster::Recall::Reply& blank);

// Where a peer's copy of a job's reports ends.
struct Lack {
  std::string job;
  WindowId after = 0;
  bool holds_any = false;  // of that job's
  bool emptied = false;    // it began with no reports at all, and has not caught up
};

// The job's next reports, from other peers; none if the peers that may have them do not answer.
wire::Task<Receipts> recall_next(cluster::Context& context, cluster::Bodies& bodies, Lack lack);

}  // namespace holdup::peer
