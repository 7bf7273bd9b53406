// What a coordinator's vouches (wire/vouch.hpp) mean, for both the wait (arrivals.hpp) and the seal (attendance.hpp).
//
// A vouch stands for one process. Until that process answers, the block's first worker is owed. A dismissal writes the
// process off: it is listed for what it did not deliver up to then, and is not waited for.
//
// Blocks are reused, in whole or in part, and a process does not know which vouch is its own. So each vouch is matched
// with the first process that can be its own, and keeps that process's identity. These rules decide:
//  1. A process that opened a worker after a vouch had ended belongs to the next vouch for that worker, if any.
//  2. A process that had left before a vouch was made is not that vouch's, unless the vouch is only late: a coordinator
//     ran throughout the window in which the process left, and has no other vouch for it.
//  3. Nor is one that had been dismissed by then, however long it runs on. A dismissal that only came with its
//     coordinator's closing does not count, since the next coordinator vouches again for the processes that remain.
//  4. A process that was in a reused block before the vouch may be the block's earlier user. If it leaves soon and is
//     not dismissed, the vouch is owed again. If another process soon starts there, the vouch passes to that one.
//  5. While a vouch's process has expired or been replaced, another in the block stands in for it, unless that one had
//     an earlier vouch and would still leave this one in doubt.
//  6. A vouch is *in doubt* if its process had an earlier one, and the coordinator may well mean another process. It is
//     then listed in a way that accuses nobody, until a new process takes it. The doubt lasts if the two blocks differ,
//     or if the coordinator took over without knowing of the process. Otherwise it lasts 20 s if the earlier
//     coordinator closed the job, and 60 s if that fell silent.
#pragma once

#include <optional>

#include "cluster/turnout.hpp"

namespace holdup::assembler {

// A process that was lost is listed for so long after its dismissal, so that more than one verdict can name it.
inline constexpr Nanos kLostIsNamedFor = 5 * kSecond;

// The window that holds this time is the last to list a process that was so dismissed.
Nanos listed_until(const wire::Vouch& dismissed);

// The vouches of one run in one window.
class Vouching {
 public:
  // `run` is as the last window left it.
  Vouching(const cluster::Run& run, const cluster::Turnout& turnout, WindowId window);

  // Those whose processes the window should have something of, and that have not answered.
  std::vector<const cluster::Vouched*> owed() const;
  // Those that rule 6 lists in the window.
  std::vector<const cluster::Vouched*> in_doubt() const;
  // Whether one of those is so new that its process may be about to be heard.
  bool has_fresh_doubt() const;
  // Whether the process with this worker has a vouch in doubt, whose dismissal may therefore be another's.
  bool is_doubted(cluster::Handle handle, WorkerId worker) const;
  bool covers(WorkerId worker) const { return !in_force(worker).empty(); }
  // The vouch that says that the process has been dismissed, if it has been.
  const wire::Vouch* dismissal_of(const cluster::Vouched& vouched) const;
  // The same for the process that has this worker.
  const wire::Vouch* dismissal_of(cluster::Handle handle, WorkerId worker) const;
  // Whether that process has only a short grace. If it has come back from missing that, it has the whole grace again.
  bool is_leaving(cluster::Handle handle, WorkerId worker) const;
  // Whether no later window lists the process, unless a coordinator states the vouch again.
  bool ends(const cluster::Vouched& vouched) const;

  // The source is out of its run with no goodbye, so its vouches are owed again from the next window.
  void note_loss(cluster::Handle handle, const std::vector<WorkerId>& workers);
  // Gives the run, whose sources are now the next window's, the vouches that it has to remember. The cluster was away
  // for `outage` since the last window.
  void store(cluster::Run& run, bool is_analysed, Nanos outage) const;

 private:
  void learn(const cluster::Run& run, const cluster::Turnout& turnout);
  void match(std::vector<cluster::Vouched>& vouches, const cluster::Presences& presences) const;
  void match(std::vector<cluster::Vouched>& vouches, cluster::Handle handle, Nanos left, WorkerId worker,
             Nanos opened) const;
  // The places of the vouches for the worker, the earliest first.
  std::vector<std::size_t> covering(WorkerId worker) const;
  // Those of them that have not lapsed.
  std::vector<std::size_t> in_force(WorkerId worker) const;
  bool has_lapsed(const cluster::Vouched& vouched) const;
  bool belongs_to_next(const std::vector<std::size_t>& places, std::size_t place, Nanos opened, Nanos left) const;
  bool is_forgotten(const cluster::Vouched& vouched, bool runs_on) const;

  Nanos start_, close_;
  bool coordinated_;
  std::vector<cluster::Vouched> all_;  // by their first workers
  std::vector<std::uint64_t> reach_;   // for each place, where the blocks up to it end
  std::vector<bool> stated_;           // in this window or an earlier one, and not only in hindsight
  std::vector<bool> accounted_;        // its process has answered, has a stand-in, or began after the window
  std::vector<bool> doubted_;          // and no process that began after the window has taken it
};

}  // namespace holdup::assembler
