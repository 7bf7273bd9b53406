#pragma once

#include <map>
#include <utility>

#include "analysis/engine.hpp"
#include "base/units.hpp"

namespace holdup::holder {

// The clock on which a holder counts a window's grace. It runs only while sources could deliver, so that the
// analyzer's own delay does not cost them their events. A lack of room costs only the windows that are kept
// out, so the clock runs on, and says how much of each tick those must not count.
class GraceClock {
 public:
  static constexpr Nanos kTick = 100 * kMillisecond;

  // Call every kTick. `accepting` is whether the holder can take segments of `open_window`, the present one.
  // `reports_due` is whether the job has windows that are sealed and not yet published.
  void tick(Nanos now, bool accepting, WindowId open_window, bool reports_due = false) {
    const Nanos elapsed = now - std::exchange(ticked_at_, now);
    withheld_ = 0;
    const auto is_over = [this](const auto& each) { return each.second <= reading_; };
    std::erase_if(kept_out_, is_over);
    std::erase_if(arriving_, is_over);
    if (!accepting || elapsed > kPause) {
      outage_ = true;
      return;
    }
    if (std::exchange(outage_, false)) {
      backlog_through_ = open_window - 1;
      hold(now);
    }
    if (now < held_until_) return;
    // Overload slows the clock and does not stop it, or no report would come until the overload ended.
    const Nanos slowed = elapsed / 4, counted = now < behind_until_ ? slowed : elapsed;
    reading_ += counted;
    // While earlier reports are due, it is they that will free room, and sealing more windows would bring none sooner.
    withheld_ = reports_due ? counted : counted - slowed;
  }
  // How much of the last tick does not count for the window. A source offers its oldest slice first, so those of later
  // windows wait behind one that is turned away.
  Nanos withheld_from(WindowId window) const { return any_through(kept_out_, window) ? withheld_ : 0; }
  bool keeps_any_out() const { return !kept_out_.empty(); }
  // Whether segments that the window was kept waiting for may still come. If not, what was withheld counts after all.
  bool expects_more_of(WindowId window) const {
    return any_through(kept_out_, window) || any_through(arriving_, window);
  }

  // While sources deliver what an outage kept back, the rest of it is still on its way. The few windows from
  // just before their generation was `opened` need no more than the grace, and may come from a source that always lags.
  void took_segment(Nanos now, WindowId window, WindowId opened = 0) {
    const bool only_a_start = backlog_through_ <= opened && window >= opened - kWindowsWithinGrace;
    if (window <= backlog_through_ && !only_a_start) hold(now);
    arriving_[window] = reading_ + kHold;
  }
  // The holder failed to write a segment, or kept one waiting.
  void fell_behind(Nanos now) { behind_until_ = now + kLongestBackOff; }
  // The job's deliveries are slow. If they have been waiting for room, `lacked_room` alone decides.
  void was_congested(Nanos now) {
    if (now >= short_of_room_until_) fell_behind(now);
  }
  // It had no room for a segment of `window`, while `next` was the job's first open one. It is `stuck` if it has none
  // for that one either, and only that one's report can free any. If so for long, more grace would only delay the
  // reports.
  void lacked_room(Nanos now, WindowId window, WindowId next, bool stuck) {
    short_of_room_until_ = now + analysis::kHorizonWindows * kWindowLength;
    if (stuck && std::exchange(stuck_in_, next) != next) stuck_since_ = now;
    if (stuck && (next <= outgrown_through_ || now - stuck_since_ >= kLongestBackOff))
      outgrown_through_ = next + analysis::kHorizonWindows;
    if (next > outgrown_through_) kept_out_[window] = reading_ + kLongestBackOff;
  }
  Nanos reading() const { return reading_; }
  // Whether the holder has been away, or had not started, at some time since the window began.
  bool was_away_since(WindowId window) const { return outage_ || window <= backlog_through_ + 1; }

 private:
  using Recent = std::map<WindowId, Nanos>;  // each until that reading, so that an outage ends none
  static constexpr Nanos kPause = 5 * kTick;
  static constexpr Nanos kHold = 300 * kMillisecond;
  static constexpr Nanos kLongestBackOff = kSecond;  // a source that was turned away may wait this long
  static constexpr WindowId kWindowsWithinGrace = 5;
  static bool any_through(const Recent& recent, WindowId last) {
    return !recent.empty() && recent.begin()->first <= last;
  }
  void hold(Nanos now) { held_until_ = now + kHold; }

  Nanos reading_ = 0, ticked_at_ = 0, held_until_ = 0, behind_until_ = 0, stuck_since_ = 0, withheld_ = 0;
  Nanos short_of_room_until_ = 0;
  Recent kept_out_, arriving_;
  WindowId backlog_through_ = 0, stuck_in_ = 0, outgrown_through_ = 0;
  bool outage_ = true;
};

}  // namespace holdup::holder
