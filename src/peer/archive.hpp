#pragma once

#include <map>

#include "cluster/bodies.hpp"
#include "cluster/keepers.hpp"
#include "peer/lineage.hpp"

namespace holdup::peer {

// Keeps this peer's own copy of the reports of each job that it follows (cluster/keeping.hpp): from the ledger, or
// from other peers once the ledger has dropped them. The peer is `current`, and may answer for its reports, only while
// that copy is up to date.
//
// In a fleet a report is served at once, but reaches its job's file with the next few. That is done only with one which
// a crash cannot lose: its body is in the ledger, or among this peer's synced proposals, until `archived` has passed
// it.
class Archive {
 public:
  Archive(cluster::Context& context, store::ReportStore& store, cluster::Bodies& bodies);

  // Whether it lacks, and would keep, the reports up to `last` of a job that the ledger has forgotten.
  bool lacks_forgotten(const std::string& job, WindowId last) const;
  void fetch_forgotten() { may_lack_forgotten_ = true; }
  // How often it has had to ask other peers for reports.
  std::uint64_t lapses() const { return lapses_; }
  bool stuck_on_disk() const;

  // The job's last report that it has, has let go or has found to be lost; or 0.
  WindowId last_held(const std::string& job) const;
  // Whether it has taken that report for lost, and has no later one.
  bool misses(const std::string& job, WindowId window) const;

 private:
  using Receipts = std::vector<cluster::Ref<cluster::Receipt>>;  // in order within each job
  // What one round has to save.
  struct Round {
    Receipts receipts;
    std::map<std::string, WindowId> behind;  // jobs whose next reports the ledger has dropped, with their heads
    std::vector<store::Published> reports;   // the receipts' bodies
    std::set<std::string> urgent;            // jobs with a report that is not yet on this disk in any form
  };
  // Of a job with reports that are not yet in its file.
  struct Deferral {
    Nanos since = 0;
    ledger::Revision after = 0;  // they were all committed after this
    std::size_t bytes = 0;
  };

  wire::Task<cluster::Recall::Reply> recall(cluster::Recall request);
  wire::Task<cluster::Recall::Reply> list_jobs(cluster::Recall request, cluster::Recall::Reply reply);
  void note_change();
  void note_lapse() { ++lapses_; }
  void fall_behind();
  wire::Task<> keep_up();
  wire::Task<> watch_saves();
  // Looks for reports which this peer has and the ledger lacks.
  void check_ledger();
  // Refuses the ledger, until an operator accepts that it has lost that report.
  void dispute(const Lineage::Held& held);
  // Sets aside the reports that the ledger's history does not have. Returns whether none is left.
  wire::Task<bool> yield_to_ledger();
  // The job's last report that it has, or has let go; or 0.
  WindowId last_saved(const std::string& job) const;
  // Every job's last report as of revision `compared` is known to be the one held.
  void plan(Round& round, const std::string& name, const cluster::Job& job, ledger::Revision compared);
  // Adds what it can get of the next reports of the jobs that are behind. Returns whether they reach their heads.
  wire::Task<bool> recall_missing(Round& round);
  // Returns whether it got all that are not lost.
  wire::Task<bool> find_bodies(Round& round);
  // The job's next reports from other peers; none if the peers that may have them do not answer.
  wire::Task<Receipts> recall_next(std::string job);
  // The reports between the last one held and `next` that are among its own proposals. Nothing if it cannot tell yet.
  wire::Task<std::optional<Receipts>> unfiled_before(cluster::Ref<cluster::Receipt> next);
  // Fetches what other peers have of the jobs that the ledger has forgotten. Returns whether it has all of that now.
  wire::Task<bool> recover_forgotten();
  wire::Task<bool> recover(std::string job, cluster::Holding source);
  // Disputes the ledger instead, if they are of another history than this peer's. Given the `urgent` jobs, it may defer
  // the others' reports.
  wire::Task<bool> save(std::vector<store::Published> reports, const std::set<std::string>* urgent = nullptr);
  bool defer(store::Published& report);
  // Syncs the deferred reports that have waited long enough. Returns whether it could.
  wire::Task<bool> flush();
  // Has the ledger retire the reports that are past this peer's limits, and then deletes them.
  wire::Task<> retire_surplus();

  cluster::Context& context_;
  store::ReportStore& store_;
  cluster::Bodies& bodies_;
  std::optional<std::set<std::string>> changed_;  // jobs, since the last round; nothing if any may need it
  ledger::Revision followed_ = 0;                 // it has every report committed by then, deferred or not
  std::map<std::string, Deferral> deferrals_;
  std::size_t deferred_bytes_ = 0;
  std::map<std::string, WindowId> lost_;      // each job's last report that no peer has
  Lineage lineage_{store_};                   // only `save` uses it
  std::map<std::string, WindowId> aged_out_;  // each job's last report, where that has been saved and then retired
  std::map<std::string, WindowId> disputed_;  // each job's last report, where the ledger's history lacks that
  bool refiles_ = false;                      // it is catching up on a time for which it was given up
  bool may_lack_forgotten_ = false;
  bool emptied_ = store_.jobs().empty();  // and it has not caught up yet
  std::uint64_t lapses_ = 0;
  Nanos round_began_ = 0, retire_at_ = 0;
  std::optional<Nanos> syncing_since_;  // while it saves: when it last got any further
  bool stalled_ = false;                // in this round
  wire::Scope scope_;
};

}  // namespace holdup::peer
