#pragma once

#include <map>

#include "cluster/proposals.hpp"

namespace holdup::peer {

// In a fleet a report is served at once, but reaches its job's file with the next few. That is done only with one which
// a crash cannot lose: its body is in the ledger, or among this peer's synced proposals, until the peer says that it
// has archived that revision.
class Deferrals {
 public:
  Deferrals(cluster::Context& context, store::ReportStore& store) : context_(context), store_(store) {}

  // Takes the report, which was committed after that revision, if it follows on and there is memory for it.
  bool defer(store::Published& report, ledger::Revision after);
  // Syncs the reports that have waited long enough. Returns whether it could.
  wire::Task<bool> flush();
  // The revision by which all reports are synced, given one by which they are all held.
  ledger::Revision archived(ledger::Revision held) const;

 private:
  // Of a job with reports that are not yet in its file.
  struct Deferral {
    Nanos since = 0;
    ledger::Revision after = 0;  // they were all committed after this
    std::size_t bytes = 0;
  };

  cluster::Context& context_;
  store::ReportStore& store_;
  std::map<std::string, Deferral> deferrals_;
  std::size_t deferred_bytes_ = 0;
};

// Files the reports that an earlier boot had deferred, as far as later proposals prove that they were committed. After
// a restore, neither the ledger nor any other peer may know of them. Blocks.
void file_deferred(store::ReportStore& store, const cluster::Proposals& proposals);

}  // namespace holdup::peer
