// For how long a job has been harmed, whatever its verdicts say the cause is, and whether that should page. A spell of
// harm outlasts lulls, restarts and reports that cannot tell, so that it pages once.
#pragma once

#include <optional>

#include "api/summary.hpp"

namespace holdup::api {

// It follows from the reports alone, so all peers agree on it. Not thread-safe.
class HarmClock {
 public:
  // A spell ends after this many good windows in a row, or once under a fifth of its windows were harmed.
  static constexpr WindowId kRecoveryWindows = 30;
  // A job that is down counts as such for this long after its last report, and is then forgotten.
  static constexpr WindowId kDownWindows = 600;
  // Harm pages after this long, unless the job's objectives state another time.
  static constexpr WindowId kPageAfterWindows = 60;

  // The culprit is the last that was confirmed, or had failed, before the page was due. It then stays, as an alert
  // whose labels change pages again.
  struct Page {
    WindowId seconds = 0;
    std::string kind, host;
  };

  // In window order; a report that it has passed is not counted again. Returns whether the job was harmed in it.
  bool add(const Summary& report);
  // The harmed seconds of the present spell; 0 if there is none, or the job runs and meets all its objectives. `now` is
  // cluster time.
  WindowId seconds(Nanos now, bool is_running) const;
  std::optional<Page> page(Nanos now, bool is_running) const;

 private:
  struct Spell {
    WindowId harmed = 0, good = 0, good_in_a_row = 0;

    void add_harmed(WindowId windows);
    void add_good(WindowId windows, WindowId recovery);
  };

  WindowId seconds_of(const Spell& spell, Nanos now, bool is_running) const;
  bool is_due(WindowId troubled_for) const { return breach_is_due_ || troubled_for >= page_after_; }

  Spell all_, troubles_;  // the second leaves out breaches of objectives, which the reports time
  std::string kind_, host_;
  // Of the last report.
  WindowId window_ = 0, recovery_ = kRecoveryWindows, page_after_ = kPageAfterWindows;
  std::uint32_t generation_ = 0;
  bool was_down_ = false, was_restarting_ = false, was_well_ = false, breach_is_due_ = false;
};

}  // namespace holdup::api
