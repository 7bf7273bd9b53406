#pragma once

#include <map>

#include "cluster/bodies.hpp"
#include "cluster/keepers.hpp"
#include "peer/deferrals.hpp"
#include "peer/disputes.hpp"
#include "peer/lineage.hpp"
#include "peer/recall.hpp"

namespace holdup::peer {

// Keeps this peer's own copy of the reports of each job that it follows (cluster/keeping.hpp): from the ledger, or
// from other peers once the ledger has dropped them. The peer is `current`, and may answer for its reports, only while
// that copy is up to date.
class Archive {
 public:
  Archive(cluster::Context& context, store::ReportStore& store, cluster::Bodies& bodies);

  // Whether it lacks, and would keep, the reports up to `last` of a job that the ledger has forgotten.
  bool lacks_forgotten(const std::string& job, WindowId last) const;
  void fetch_forgotten() { may_lack_forgotten_ = true; }
  // How often it has had to ask other peers for reports.
  std::uint64_t lapses() const { return lapses_; }
  bool stuck_on_disk() const;
  const Disputes& disputes() const { return disputes_; }

  // The job's last report that it has, has let go or has found to be lost; or 0.
  WindowId last_held(const std::string& job) const;
  // Whether it has taken that report for lost, and has no later one.
  bool misses(const std::string& job, WindowId window) const;

 private:
  // What one round has to save.
  struct Round {
    Receipts receipts;
    std::map<std::string, WindowId> behind;  // jobs whose next reports the ledger has dropped, with their heads
    std::vector<store::Published> reports;   // the receipts' bodies
    std::set<std::string> urgent;            // jobs with a report that is not yet on this disk in any form
  };

  wire::Task<cluster::Recall::Reply> recall(cluster::Recall request);
  void note_change();
  void note_lapse() { ++lapses_; }
  void fall_behind();
  bool is_listed() const;
  wire::Task<> keep_up();
  wire::Task<> watch_saves();
  // The job's last report that it has, or has let go; or 0.
  WindowId last_saved(const std::string& job) const;
  // Every job's last report as of revision `compared` is known to be the one held.
  void plan(Round& round, const std::string& name, const cluster::Job& job, ledger::Revision compared);
  // Adds what it can get of the next reports of the jobs that are behind. Returns whether they reach their heads.
  wire::Task<bool> recall_missing(Round& round);
  // Returns whether it got all that are not lost.
  wire::Task<bool> find_bodies(Round& round);
  // Fetches what other peers have of the jobs that the ledger has forgotten. Returns whether it has all of that now.
  wire::Task<bool> recover_forgotten();
  wire::Task<bool> recover(std::string job, cluster::Holding source);
  // Disputes the ledger instead, if they are of another history than this peer's. Given the `urgent` jobs, it may defer
  // the others' reports.
  wire::Task<bool> save(std::vector<store::Published> reports, const std::set<std::string>* urgent = nullptr);
  // Has the ledger retire the reports that are past this peer's limits, and then deletes them.
  wire::Task<> retire_surplus();

  cluster::Context& context_;
  store::ReportStore& store_;
  cluster::Bodies& bodies_;
  std::optional<std::set<std::string>> changed_;  // jobs, since the last round; nothing if any may need it
  ledger::Revision followed_ = 0;                 // it has every report committed by then, deferred or not
  Deferrals deferrals_{context_, store_};
  std::map<std::string, WindowId> lost_;      // each job's last report that no peer has
  Lineage lineage_{store_};                   // only `save` uses it
  std::map<std::string, WindowId> aged_out_;  // each job's last report, where that has been saved and then retired
  bool refiles_ = false;                      // it is catching up on a time for which it was given up
  Disputes disputes_{context_, store_, [this] { fall_behind(); }};
  bool may_lack_forgotten_ = false;
  bool emptied_ = store_.jobs().empty();  // and it has not caught up yet
  std::uint64_t lapses_ = 0;
  Nanos round_began_ = 0, retire_at_ = 0;
  std::optional<Nanos> syncing_since_;  // while it saves: when it last got any further
  bool stalled_ = false;                // in this round
  wire::Scope scope_;
};

}  // namespace holdup::peer
