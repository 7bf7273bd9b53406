#pragma once

#include <algorithm>
#include <limits>
#include <map>
#include <utility>

#include "analysis/engine.hpp"
#include "base/units.hpp"
#include "cluster/protocol.hpp"

namespace holdup::holder {

// The clock on which a holder counts a window's grace. It runs only while sources could deliver, so that the
// analyzer's own delay does not cost them their events. A lack of room costs only the windows that are kept
// out, so the clock runs on, and says how much of each tick those must not count.
//
// The windows that close after an outage queue behind its backlog, so their grace begins when the delivery of that
// reaches them. This holds for ten times the outage's length, which is enough on a link with a tenth to spare. Sources
// that share a link get unequal parts of it, so one may first fall behind by as much again.
class GraceClock {
 public:
  static constexpr Nanos kTick = 100 * kMillisecond;

  // Call every kTick. `accepting` is whether the holder can take segments of `open_window`, the present one.
  // `reports_due` is whether the job has windows that are sealed and not yet published. The job's `next` window is
  // its first unsealed one, and it was last `opened` in that one.
  void tick(Nanos now, bool accepting, WindowId open_window, bool reports_due = false, WindowId next = 0,
            WindowId opened = 0) {
    const Nanos elapsed = now - std::exchange(ticked_at_, now);
    withheld_ = 0;
    const auto is_over = [this](const auto& each) { return each.second <= reading_; };
    std::erase_if(kept_out_, is_over);
    std::erase_if(arriving_, is_over);
    if (!accepting || elapsed > kPause) {
      outage_ = true;
      excused_lag_ = std::min(excused_lag_ + elapsed, kLongestBacklog);
      return;
    }
    open_window_ = open_window;
    excused_lag_ = std::max<Nanos>(excused_lag_ - elapsed / kSlowestGain, 0);
    if (excused_lag_ == 0) most_lag_ = 0;
    while (reached_at_.size() > 1 && std::next(reached_at_.begin())->first <= next)
      reached_at_.erase(reached_at_.begin());
    if (std::exchange(outage_, false)) {
      backlog_through_ = open_window - 1;
      excused_lag_ = is_only_a_start(next, opened) ? 0 : std::clamp<Nanos>(lag_of(next), 0, excused_lag_);
      most_lag_ = std::max(most_lag_, 2 * excused_lag_);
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

  // The most of the window's grace that can have passed, as the delivery of a backlog reached it no earlier.
  Nanos since_reached(WindowId window) const {
    const auto after = reached_at_.upper_bound(window);
    return after == reached_at_.begin() ? std::numeric_limits<Nanos>::max() : reading_ - std::prev(after)->second;
  }

  // While sources deliver what an outage kept back, the rest of it is still on its way.
  void took_segment(Nanos now, WindowId window, WindowId opened = 0) {
    const bool is_of_outage = window <= backlog_through_ && !is_only_a_start(window, opened);
    if (is_of_outage) hold(now);
    const bool is_excused = excused_lag_ > 0 && lag_of(window) <= std::max(most_lag_, excused_lag_) + cluster::kGrace;
    if ((is_of_outage || is_excused) && lag_of(window) > kHarmlessLag) {
      reached_at_.erase(reached_at_.upper_bound(window), reached_at_.end());
      reached_at_[window] = reading_;
    }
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

 private:
  using Recent = std::map<WindowId, Nanos>;  // each until that reading, so that an outage ends none
  static constexpr Nanos kPause = 5 * kTick;
  static constexpr Nanos kHold = 300 * kMillisecond;
  static constexpr Nanos kLongestBackOff = kSecond;  // a source that was turned away may wait this long
  static constexpr WindowId kWindowsWithinGrace = 5;
  static constexpr Nanos kLongestBacklog = 300 * kSecond, kSlowestGain = 10;
  static constexpr Nanos kHarmlessLag = 3 * kSecond;
  static bool any_through(const Recent& recent, WindowId last) {
    return !recent.empty() && recent.begin()->first <= last;
  }
  // The few windows from just before their generation was opened need no more than the grace, and may come from a
  // source that always lags.
  bool is_only_a_start(WindowId window, WindowId opened) const {
    return backlog_through_ <= opened && window >= opened - kWindowsWithinGrace;
  }
  Nanos lag_of(WindowId window) const { return (open_window_ - window) * kWindowLength; }
  void hold(Nanos now) { held_until_ = now + kHold; }

  Nanos reading_ = 0, ticked_at_ = 0, held_until_ = 0, behind_until_ = 0, stuck_since_ = 0, withheld_ = 0;
  Nanos short_of_room_until_ = 0;
  Nanos excused_lag_ = kLongestBacklog;  // how far behind an outage may have left a source that has gained since
  Nanos most_lag_ = 0;                   // of any source that is waited for, while that lasts
  Recent kept_out_, arriving_;
  std::map<WindowId, Nanos> reached_at_;  // the reading when such a source last delivered each, or an earlier one
  WindowId open_window_ = 0, backlog_through_ = 0, stuck_in_ = 0, outgrown_through_ = 0;
  bool outage_ = true;
};

}  // namespace holdup::holder
