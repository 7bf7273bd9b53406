// What a peer knows of the analyzer's own health, and what an operator may ask of it.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/units.hpp"
#include "cluster/admission.hpp"
#include "cluster/cells.hpp"
#include "cluster/keeping.hpp"
#include "cluster/redundancy.hpp"

namespace holdup::peer {

struct PeerState {
  std::string address;
  bool live = false;       // it answers this peer
  bool ready = false;      // it has caught up
  bool accepting = false;  // it takes segments
  bool disk_full = false;
  bool draining = false;
  bool drained = false;  // its events, reports and pins are all on two peers that stay
  bool ledger_member = false;
  Nanos clock_offset = 0;  // its clock minus cluster time
  std::string why_not_ready, drain_awaits;
  std::string pin_trouble;   // why some of the pins that it knows of may lack a second copy
  Nanos silent_for = 0;      // if it is not live
  std::string zone;          // empty if it was given none
  bool votes = false;        // in the ledger, by its own word
  bool disk_failed = false;  // or it hangs
  bool awaits_pins = false;  // as in PinState
  std::string warning;       // what will need an operator though the peer works, as a sentence that names it
};

// What a peer has found of the cluster's pinned incidents.
struct PinState {
  // They had the copies that there is room for, on peers that stay, as of this `Status::lineup`; or may not, if it is
  // 0.
  std::uint64_t doubled = 0;
  std::string trouble;  // what keeps some from having enough copies, in words that follow the peer's name
  bool awaits = false;  // peers have yet to copy or let go of some
};

// A peer that has been silent for less may be restarting, or merely out of one peer's reach.
inline constexpr Nanos kDeadAfter = 10 * kSecond;

struct JobState {
  std::string job;
  std::uint32_t generation = 0, workers = 0;
  bool running = false;
  WindowId sealed = 0, published = 0;  // the last window of each; 0 if none
  // Why the next report is late, if it is.
  std::vector<WorkerId> waiting_for_workers;
  std::vector<std::string> waiting_for_peers;
  WindowId next = 0;                    // the window of the next report
  std::vector<std::string> no_room_on;  // the peers that have lately turned its events away
  bool waiting_for_returns = false;     // every watermark is in, and the window only waits out the grace
  bool departed = false;                // every source has said goodbye, with no life that failed
  WindowId floor = 0;                   // its raw events before this window are retired
  std::uint32_t shards = 1;             // in the latest span: more than one if it is split into ranges of workers
  Nanos shed = 0;                       // of each window, as the cluster is overloaded

  // The window before that, which is later than `published` while a job that has begun has no report of it yet.
  WindowId reported_through() const { return std::max(published, next - 1); }
};

// A monotonic count since this peer started.
struct Counter {
  std::string name, help;
  std::uint64_t value = 0;
};

struct Status {
  std::string self;
  Nanos time = 0;        // cluster time
  WindowId planned = 0;  // the last window that has holders, which is normally the next
  bool current = false;  // its reports are up to date with the ledger, so it may answer for them
  bool ready = false;    // current, and its restart no longer counts as a failure
  std::string why_not_ready;
  bool repairing = false;    // another failure could stop reports, or lose raw events or pins
  std::uint64_t lineup = 0;  // rises whenever a peer comes, goes, restarts or changes its duty
  std::string ledger_state;
  std::vector<PeerState> peers;
  std::vector<JobState> jobs;                       // by name
  std::vector<std::string> refusals;                // who has lately been turned away, and why, in words
  std::map<std::string, std::string> refused_jobs;  // likewise, by the name that the caller gave, if any
  std::uint64_t segment_bytes = 0, segment_budget_bytes = 0;
  std::uint64_t report_bytes = 0, report_budget_bytes = 0;
  std::uint64_t written_bytes_per_day = 0;  // at the last minute's pace
  Nanos retained = 0;                       // the age of its oldest segment that is not retired
  std::vector<Counter> counters;
  cluster::Redundancy redundancy;
  std::shared_ptr<const cluster::Keeping> keeping = std::make_shared<cluster::Keeping>();
  std::shared_ptr<const cluster::Admission> admission = std::make_shared<cluster::Admission>();  // with `jobs`
  cluster::CellsView cells;
  bool restoring = false;  // these two as in restoration.hpp
  std::vector<std::string> awaited_backups;

  // Whether this peer keeps the job's reports.
  bool serves(const std::string& job) const { return keeping->serves(self, job); }
  // Null if the ledger does not know it.
  const JobState* job(const std::string& name) const {
    const auto found = std::ranges::lower_bound(jobs, name, {}, &JobState::job);
    return found != jobs.end() && found->job == name ? &*found : nullptr;
  }
};

enum class Order {
  drain,    // stop giving the peer slices, and copy what it holds
  remove,   // forget a drained or dead peer, and move its ledger membership
  give_up,  // let reports go on without what a dead peer held
};

}  // namespace holdup::peer
