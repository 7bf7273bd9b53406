// For how long a job has been harmed, whatever its verdicts say the cause is. The alert rests on this one number, so it
// only ever rises during a spell of harm, and outlasts lulls, restarts and reports that cannot tell.
#pragma once

#include "api/summary.hpp"

namespace holdup::api {

// It follows from the reports alone, so all peers agree on it. Not thread-safe.
class HarmClock {
 public:
  // A spell ends after this many good windows in a row, or once under a fifth of its windows were harmed.
  static constexpr WindowId kRecoveryWindows = 30;
  // A job that failed, or fell silent though it should be running, counts as down for this long, and is then forgotten.
  static constexpr WindowId kDownWindows = 600;

  // In window order; a report that it has passed is not counted again. Returns whether the job was harmed in it.
  bool add(const Summary& report);
  // The harmed seconds of the present spell; 0 if there is none. `now` is cluster time.
  WindowId seconds(Nanos now, bool is_running) const;

 private:
  void add_harmed(WindowId windows);
  void add_good(WindowId windows);

  WindowId harmed_ = 0, good_ = 0, good_in_a_row_ = 0;
  // Of the last report.
  WindowId window_ = 0;
  std::uint32_t generation_ = 0;
  bool was_down_ = false, was_restarting_ = false;
};

}  // namespace holdup::api
