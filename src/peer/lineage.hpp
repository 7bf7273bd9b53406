#pragma once

#include <map>

#include "store/proposal_log.hpp"
#include "store/report_store.hpp"

namespace holdup::peer {

// Whether `later` names `earlier` as the report before it. Throws Error.
bool follows_on(const store::Published& earlier, const store::Published& later);

// Those of one job's proposals, which are by window, that were surely committed. A report is made only once the one
// before is committed, so they are those that a later proposal names, or the committed report `next`, which may be
// null.
std::vector<store::Published> committed_among(std::span<const store::Proposal> proposals, const store::Published* next);

// Tells whether reports belong to the history that this peer holds, by the digest with which each names the one before.
// They do not if the ledger was restored from backups and has since published others. One thread at a time.
class Lineage {
 public:
  struct Held {
    std::string job;
    WindowId window = 0;
  };

  explicit Lineage(store::ReportStore& store) : store_(store) {}

  // A held report that these contradict, if any. They are in order within each job, and may begin with
  // its last held report. A job forgotten by `expired` may go on from an earlier one. Reads the disk, and throws Error
  // if that fails.
  std::optional<Held> contradicted(std::span<const store::Published> reports, WindowId expired);
  void forget(const std::string& job) { tips_.erase(job); }

 private:
  struct Tip {
    WindowId window = 0;  // 0 if there is none
    std::string digest;
  };

  Tip held_tip(const std::string& job);

  store::ReportStore& store_;
  std::map<std::string, Tip> tips_;  // each job's last report that was seen here, which saves reading it back
};

}  // namespace holdup::peer
