#pragma once

#include "cluster/records.hpp"
#include "sim/machine.hpp"
#include "sim/report.hpp"

namespace holdup::sim {

// Holds a run to the promises, from each job's history, what the ledger took as reports, and what peers would serve.
// Every check throws Violation.
class Oracle {
 public:
  using Report = sim::Report;
  using Reports = sim::Reports;

  // Watches the ledger, and checks each report's place in its chain as it is committed.
  explicit Oracle(Stage& stage, LedgerServer* of_cell = nullptr);

  History& history(const std::string& job) { return jobs_[job].history; }
  const Reports& reports(const std::string& job) { return jobs_[job].reports; }
  // Nothing more is checked of the job.
  void forget(const std::string& job) { jobs_.erase(job); }
  // An operator tells a peer that these workers have gone.
  void dismiss(Machine::Boot& peer, const std::string& job, const std::set<WorkerId>& workers);
  // Called once, as the job is next given a last window.
  void on_closing(const std::string& job, World::Callback callback) { jobs_[job].on_closing = std::move(callback); }

  // Whether each acknowledged segment's window has a report, or can no longer get one.
  bool caught_up() const;
  bool caught_up(const std::string& name) const;
  // Whether every job has closed, and has all its reports.
  bool all_closed() const;
  // Whether the ledger has that peer answer for the job's reports.
  bool serves(const Machine& machine, const std::string& job) const { return keeping_.serves(machine.address, job); }
  const cluster::Keeping& keeping() const { return keeping_; }
  // A peer that answers for its reports has all that were published before it started.
  void check_current(const Machine& machine) const;
  // If reports are on the `lost` machines alone, a job's history may resume after them. All must be running.
  void excuse_reports(const std::vector<Machine*>& lost, const std::vector<Machine*>& survivors);
  // It holds the published bytes, from the first report on, with no gap. False if it is still fetching some, or has
  // those of a job that it does not serve. It may lack the reports that are `retired`.
  bool check_archive(const Machine& machine, bool may_be_full = false, store::ReportStore::Surplus retired = {}) const;
  // The invariants of membership, and that every report replays to the same bytes.
  void check_reports() const;
  // A report that says `given_up` still counts each acknowledged segment that this holder has, unless it was given up.
  void check_given_up(const Machine& machine) const;
  // Where there is one launch, no peer restarts and no source is later than the grace: no events are refused, but those
  // that are too old to be taken, or of a process that began while other processes ran all the workers, or that was
  // dismissed.
  void check_grace() const;

 private:
  struct Job {
    History history;
    Reports reports;
    std::map<WindowId, Seal> seals;
    std::optional<cluster::JobRecord> record;  // unless it has been forgotten
    WindowId excused_through = 0;
    World::Callback on_closing;
  };

  void observe(const ledger::Write& write);
  void observe_record(Job& job, const ledger::Write& write);
  void observe_report(const store::Published& published);
  bool has_holders(StreamId stream, WindowId window) const;
  static bool has_closed(const Job& job);

  Stage& stage_;
  std::map<std::string, Job> jobs_;
  std::map<WindowId, wire::Span> spans_;  // by their last windows
  std::map<wire::Address, cluster::PeerRecord> peers_;
  std::map<std::uint64_t, Nanos> booted_;  // when each boot was recorded
  cluster::Keeping keeping_;
  std::map<std::uint64_t, Blob> proposed_;  // reports, by digest
};

}  // namespace holdup::sim
