// One job's early results. While its reports wait for someone, this analyses each window from what has arrived soon
// after its close, and chains the result on the one before, as reports are chained. It starts from the latest report,
// and starts again whenever the reports catch up.
//
// A result that lacked somebody stays in the judge's memory. So the chain is rebuilt from the latest report once nobody
// is late, though seldom, as that analyses up to seven windows again.
//
// A window in which too little has arrived is passed over once a later one is worth analysing.
//
// While the reports have a backlog the chain *leads*. It leaps from the latest report to the present, and again
// whenever it falls behind, and goes on until the reports have caught up.
//
// Invariants:
//  - It only reads. It fences nothing, commits nothing and claims no turn, so no report depends on it.
//  - `report_` is of the last window up to `through_` that it analysed, or is empty if the job's latest report stands
//  for it.
//  - The window of `latest_` never falls, also while the chain is rebuilt.
#pragma once

#include "cluster/bodies.hpp"
#include "early/analyst.hpp"
#include "early/drafter.hpp"
#include "early/protocol.hpp"

namespace holdup::early {

// No window has an early result sooner after its close.
inline constexpr Nanos kSoonest = 100 * kMillisecond;

// Hears, on any thread, of each answer that is ahead of its job's backlog. It may be null.
using OnPresent = std::function<void(const std::string& job, const std::string& answer)>;

class Chain {
 public:
  Chain(cluster::Context& context, assembler::Gate& gate, cluster::Bodies& bodies, std::string job,
        OnPresent on_present);

  // Whether there is a window to look at now. It forgets what the reports have overtaken.
  bool is_due();
  // Looks at that window once, and analyses it unless too much of it is still to come. One call at a time.
  wire::Task<> advance();
  // Call it as reports come. While they are older than the latest result, that stands too.
  void note_reports();
  bool leads() const { return leads_; }
  StreamId stream() const { return stream_; }
  // Whether it has got past the window that it last leapt to.
  bool has_begun() const { return through_ != 0 && through_ >= leapt_to_; }
  // Whether it has analysed the present, and has nothing to do until the next window closes.
  bool is_current() const;
  // By what the last call of `advance` has analysed, whether or not that may be shown.
  bool looks_harmed() const { return looks_harmed_; }
  // The latest result that may be shown, for as long as it stands for the present.
  Glimpse::Reply latest(WindowId after) const;
  // Whether it has nothing that a new chain would lack.
  bool is_spent() const;

 private:
  const cluster::Job* job() const { return context_.ledger().job(name_); }
  Nanos since_close(WindowId window) const;
  void start_from_report();
  void follow_ledger(const cluster::Job& job);
  bool is_pressed(const cluster::Job& job);
  // Whether its last draft lacked a process that is quiet. The next window will wait for that one too.
  bool has_quiet() const;
  // The last that is due for a look.
  WindowId newest(const cluster::Job& job) const;
  void keep_up(const cluster::Job& job);
  WindowId target(const cluster::Job& job) const {
    return leads_ ? through_ + 1 : std::max(through_ + 1, job.record->next);
  }
  // The ledger's, and in their place those that the chain has used.
  Manifests manifests_before(WindowId window) const;

  // Nothing unless the window is worth analysing as it is.
  wire::Task<std::optional<Draft>> look_at(WindowId window);
  // Notes whether the newest window is worth analysing, if that is later than this one.
  wire::Task<> look_past(WindowId window);
  // Whether the chain has gone on through the manifest's window.
  wire::Task<bool> extend(cluster::Ref<cluster::Manifest> manifest, bool may_lack_members = false);
  // Through those before this one that have been sealed.
  wire::Task<bool> extend_until(WindowId window);
  wire::Task<bool> extend_through(Draft draft);
  void rebuild_if_due(bool any_late);

  cluster::Context& context_;
  assembler::Gate& gate_;
  cluster::Bodies& bodies_;
  std::string name_;
  OnPresent on_present_;
  std::shared_ptr<Drafter> drafter_ = std::make_shared<Drafter>();  // a lane's thread may outlive this
  StreamId stream_ = 0;

  WindowId through_ = 0;
  std::string report_;
  Manifests drafts_;          // of the windows that are not published
  WindowId accepted_in_ = 0;  // the last acceptance of the job's pace that it has followed
  bool strayed_ = false;      // it has used a draft that lacks what its report has, or may have
  Nanos started_at_ = 0, may_rebuild_at_ = 0;
  WindowId overtaken_before_ = 0;  // this window has been found worth analysing
  bool leads_ = false;
  WindowId leapt_to_ = 0;  // or 0 if it has not since it started
  bool looks_harmed_ = false;

  Glimpse::Reply latest_;
  Nanos stands_until_ = 0;
  WindowId head_ = 0;  // as last noted
  Nanos resting_until_ = 0;
  std::optional<Nanos> queued_since_;  // sealed windows have been waiting for analysis
};

}  // namespace holdup::early
