#pragma once

#include <map>

#include "store/report_store.hpp"

namespace holdup::peer {

// Whether `later` names `earlier` as the report before it. Throws Error.
bool follows_on(const store::Published& earlier, const store::Published& later);

// Tells whether reports belong to the history that this peer holds, by the digest with which each names the one before.
// They do not if the ledger was restored from backups and has since published others. One thread at a time.
class Lineage {
 public:
  explicit Lineage(store::ReportStore& store) : store_(store) {}

  // The window of a held report that these contradict, if any. They are in order within each job, and may begin with
  // its last held report. A job forgotten by `expired` may go on from an earlier one. Reads the disk, and throws Error
  // if that fails.
  std::optional<WindowId> contradicted(std::span<const store::Published> reports, WindowId expired);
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
