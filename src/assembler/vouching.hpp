// What a coordinator's vouches (wire/vouch.hpp) mean, for both the wait (arrivals.hpp) and the seal (attendance.hpp).
//
// A vouch puts one process on the roster before that is heard. Its block of worker numbers is the process's name, so
// whichever source states a worker of the block *answers* it, and is then on the roster in its own right. Until then
// the block's first worker is owed. A dismissal takes both off the roster.
//
// A block names one process for good. If it is given out again while its earlier vouch is remembered, it is
// *contested*: nobody can tell the two processes apart, so neither answers, and both vouches must be dismissed.
#pragma once

#include "cluster/turnout.hpp"

namespace holdup::assembler {

// A process that was lost is listed for so long after its dismissal, so that more than one verdict can name it.
inline constexpr Nanos kLostIsNamedFor = 5 * kSecond;

// The window that holds this time is the last to list a process that was so dismissed.
Nanos listed_until(const wire::Vouch& dismissed);

// Enters a coordinator's word. Returns the vouch that it is about.
cluster::Vouched& learn(cluster::Vouches& known, const wire::Vouch& vouch, Nanos window_start);

// The vouches of one run in one window.
class Vouching {
 public:
  struct Entry : cluster::Vouched {
    bool is_known = false;  // from this window or an earlier one, and not only in hindsight
    bool is_stated = false;
    bool is_contested = false;
    bool may_repeat = false;    // an earlier vouch for its block, whose process has exited, was never dismissed
    bool starts_later = false;  // its process recorded nothing until after the window
  };

  // `run` is as the last window left it, and `known` are those of its vouches that still count.
  Vouching(const cluster::Run& run, cluster::Vouches known, const cluster::Turnout& turnout, WindowId window);

  // Those whose processes the window should have something of, and that have not answered.
  std::vector<const Entry*> owed() const;
  // Whether a vouch for the worker stands, or was dismissed within the last minute and its process has not come back.
  bool covers(WorkerId worker) const;
  // Whether a coordinator says in this window that it has taken over the process with this worker.
  bool is_adopted(WorkerId worker) const { return wire::find_block(adopted_, worker) != adopted_.end(); }
  // The vouch that says that the process with this worker has been dismissed or released, if it has been.
  const wire::Vouch* dismissal_of(WorkerId worker) const;
  // Whether no later window lists it.
  bool ends(const cluster::Vouched& vouched) const;

  // The process with this worker, which has left, answers a vouch that was made by the time it last ran.
  void note_early_leaver(WorkerId worker, Nanos ran_until);
  // The process with this worker has exited, so its vouch need not outlast its dismissal.
  void note_exit(WorkerId worker);
  // Gives the run the vouches that it has to remember.
  void store(cluster::Run& run, bool is_analysed) const;

 private:
  // The places of the vouches for the worker whose processes may still run.
  std::vector<std::size_t> covering(WorkerId worker) const;
  void set_unless_contested(WorkerId worker, bool Entry::*flag);

  Nanos start_, close_;
  std::map<WorkerId, wire::Vouch> adopted_;
  std::vector<Entry> all_;            // by their first workers
  std::vector<std::uint64_t> reach_;  // for each place, where the blocks up to it end
};

}  // namespace holdup::assembler
