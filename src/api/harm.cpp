#include "api/harm.hpp"

#include <algorithm>

namespace holdup::api {
namespace {

constexpr WindowId kMostGoodPerHarmed = 4;

}  // namespace

bool HarmClock::add(const Summary& report) {
  const bool is_harmed = report.is_harmed();
  if (report.window <= window_) return is_harmed;
  const bool is_restarting = report.kind == "restarting";
  // Between two generations the job was not running. Within one, it is the analyzer that was away.
  if (const WindowId gap = report.window - window_ - 1; gap > 0 && report.generation != generation_) {
    const bool is_harm = (was_down_ || is_restarting) && gap <= kDownWindows;
    is_harm ? add_harmed(gap) : add_good(gap);
  }
  window_ = report.window;
  generation_ = report.generation;
  was_down_ = (report.is_silent && !report.has_vanished) || report.has_failed();
  was_restarting_ = is_restarting;

  if (is_harmed) {
    add_harmed(1);
  } else if ((report.kind != "unknown" && !report.health.may_be_routine) || report.health.state == "fine" ||
             report.is_terminated || report.has_vanished) {
    add_good(1);
  }
  return is_harmed;
}

WindowId HarmClock::seconds(Nanos now, bool is_running) const {
  if (is_running) return harmed_;
  const WindowId gone_for = std::max<WindowId>(window_at(now) - window_ - 1, 0);
  if (gone_for > (was_down_ || was_restarting_ ? kDownWindows : kRecoveryWindows - good_in_a_row_)) return 0;
  return harmed_ + (was_down_ ? gone_for : 0);
}

void HarmClock::add_harmed(WindowId windows) {
  harmed_ += windows;
  good_in_a_row_ = 0;
}

void HarmClock::add_good(WindowId windows) {
  good_ += windows;
  good_in_a_row_ += windows;
  if (good_in_a_row_ >= kRecoveryWindows || good_ > kMostGoodPerHarmed * harmed_) harmed_ = good_ = good_in_a_row_ = 0;
}

}  // namespace holdup::api
