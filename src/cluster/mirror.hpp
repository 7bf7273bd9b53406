#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "cluster/cells.hpp"
#include "cluster/keeping.hpp"
#include "cluster/manifest.hpp"
#include "cluster/name_claims.hpp"
#include "cluster/records.hpp"
#include "cluster/retention.hpp"
#include "cluster/source_table.hpp"
#include "ledger/ledger.hpp"
#include "store/report_store.hpp"
#include "wire/loop.hpp"

namespace holdup::cluster {

template <class T>
struct Stored : T {
  ledger::Revision revision = 0;
};
// A record as it was read. It stays valid across a co_await, unlike any reference into the mirror.
template <class T>
using Ref = std::shared_ptr<const Stored<T>>;

// A committed report, as the ledger has it. One that was lodged (bodies.hpp) has no `compressed_report` or `manifest`.
struct Receipt : store::Published {
  std::uint64_t digest = 0;  // of the whole, packed, if it was lodged

  bool has_body() const { return !compressed_report.empty(); }
  MSGPACK_DEFINE(job, window, previous, compressed_report, manifest, reach, digest)
};

struct Job {
  Ref<JobRecord> record;
  Ref<SourceTable> table;  // its revision is 0 if it was made from a record of an earlier format
  WindowId head = 0;       // the last published window
  ledger::Revision head_revision = 0;
  std::map<WindowId, Ref<Manifest>> manifests;
  std::map<WindowId, Ref<Receipt>> reports;
  WindowId accepted_in = 0;  // or 0 if no acceptance waits
  std::string ordered_objectives;
  ledger::Revision objectives_revision = 0;

  WindowId first_unpublished() const { return std::max(head + 1, record->first); }
  // The first window whose segments and span a report to come may need; nothing if no report is to come.
  std::optional<WindowId> needed_from() const;
  // The transaction that changes its record, and its table if that differs.
  ledger::Transaction change(const std::string& name, const JobRecord& to, const SourceTable& next_table) const;
};

// The whole ledger as of one revision.
struct LedgerState {
  ledger::Revision revision = 0;
  ledger::Revision plan_revision = 0, boots_revision = 0, format_revision = 0;
  int format = 0;
  WindowId expired = 0;
  ledger::Revision expired_revision = 0;   // at which a job was last forgotten
  ledger::Revision restored_revision = 0;  // 0 unless peers may still have reports that a restore has cost the ledger
  std::uint64_t restore = 0;               // tells that restore from all others, even of the same backup
  WindowId restored_through = 0;
  std::map<wire::Address, Ref<PeerRecord>> peers;
  std::map<WindowId, Ref<wire::Span>> spans;  // by first window
  std::map<std::string, Job> jobs;
  std::map<std::string, Ref<NameClaims>> name_claims;
  Ref<Cells> cells;                              // null while the cluster has only this cell
  std::map<std::string, Ref<NameRecord>> names;  // by stem
  ledger::Revision names_revision = 0;           // at which one was last written
  Ref<Retention> retention = std::make_shared<Stored<Retention>>();
  Ref<Keeping> keeping = std::make_shared<Stored<Keeping>>();

  const Job* job(const std::string& name) const;
  Ref<wire::Span> span_of(WindowId window) const;
  // The first span that ends at or after the window.
  Ref<wire::Span> span_from(WindowId window) const;
  WindowId spans_end() const { return spans.empty() ? 0 : spans.rbegin()->second->last; }
  // Whether the window had closed before it got a span, or never had one.
  bool was_planned_late(WindowId window) const;
  // Whether that is so of this window or of the next few. Those that were planned before an outage do not show it.
  bool was_away_at(WindowId window) const;
  // Whether this boot has enrolled, and no later one of its peer has.
  bool is_latest(const wire::Seat& seat) const;
  // And the peer has not been removed. Once that ends, it never holds again.
  bool occupied(const wire::Seat& seat) const;
  bool gave_up(const wire::Address& peer, WindowId window) const;
};

// A peer's copy of the ledger. It may be stale, but is always a state that the ledger was in, so a decision made from
// it is safe once committed with the revisions that it rested on.
class Mirror {
 public:
  // What a change did that the state after it does not show.
  struct Change {
    bool snapshot = false;                      // it may have passed over anything
    std::map<std::string, WindowId> forgotten;  // jobs, with their last published windows
    std::set<std::string> jobs;                 // all that it wrote a key of
    bool beyond_jobs = false;                   // it is a snapshot, or wrote another key, such as a span

    bool concerns(const std::string& job) const { return beyond_jobs || jobs.contains(job); }
  };

  Mirror(wire::Loop& loop, ledger::Ledger& ledger);

  const LedgerState& state() const { return state_; }
  bool loaded() const { return state_.revision > 0 && refusal_.empty(); }
  // Whether the ledger has answered in the last few seconds.
  bool fresh() const;
  // Whether it is fresh, and knows where each job's reports end.
  bool takes_reports() const { return fresh() && state_.restored_revision == 0 && !is_behind_; }
  wire::LedgerMark mark() const { return {home(), state_.restored_through, state_.revision}; }
  // Takes a running peer's or job's word on what the ledger once had. That counts only until the mirror has first
  // loaded, and the `peers` also during a restore.
  void hear(const wire::LedgerMark& mark, const std::set<wire::Address>& peers = {});
  // Whether such a word shows that the ledger has lost writes, and no restore has begun since.
  bool is_behind() const { return is_behind_; }
  const std::set<wire::Address>& rumoured_peers() const { return rumoured_peers_; }
  // Stops following for good: this ledger is not one that the peer can trust.
  void refuse(const std::string& reason);
  const std::string& refusal() const { return refusal_; }
  std::uint64_t home() const { return ledger_.home(); }
  // Whether a peer whose directory has that `home` is of another cluster, whatever its address.
  bool is_foreign(std::uint64_t other) const { return other != 0 && home() != 0 && other != home(); }

  // `listener` runs after each change, before anything else can see it.
  void on_change(std::function<void()> listener);
  const Change& last_change() const { return last_change_; }
  // Waits for the next change after which `wanted` is true, or for `timeout`. Each job changes twice a second, so a
  // waiter of which there is one for each job must be choosy.
  wire::Task<> changed(Nanos timeout, std::function<bool()> wanted = nullptr);
  // Whether the transaction is known to have been applied. Either way it waits a little for the mirror to show why.
  wire::Task<bool> commit(ledger::Transaction transaction);

 private:
  struct Waiter {
    wire::Promise<bool> woken;
    std::function<bool()> wanted;
  };

  wire::Task<> follow();
  // `rumoured` was heard before the update was asked for.
  void apply(const ledger::Update& update, const wire::LedgerMark& rumoured);

  wire::Loop& loop_;
  ledger::Ledger& ledger_;
  LedgerState state_;
  Change last_change_;
  Nanos answered_at_ = 0;
  wire::LedgerMark rumoured_;
  std::set<wire::Address> rumoured_peers_;
  bool is_behind_ = false;
  std::string refusal_;
  std::vector<std::function<void()>> listeners_;
  std::map<std::uint64_t, Waiter> waiters_;
  std::uint64_t next_waiter_ = 0;
  wire::Scope scope_;
};

}  // namespace holdup::cluster
