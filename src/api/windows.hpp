#pragma once

#include "base/units.hpp"

namespace holdup::api {

// Later than any report, and early enough that its start fits in Nanos.
inline constexpr WindowId kLastWindow = 9'000'000'000;

// Windows from `from` to `to`, both included.
struct Windows {
  WindowId from = 0, to = 0;

  bool overlaps(const Windows& other) const { return from <= other.to && other.from <= to; }
  bool covers(const Windows& other) const { return from <= other.from && other.to <= to; }
  bool operator==(const Windows&) const = default;
};

// Reports are promised within 10 s of their window's close, and the next closes a window later.
inline constexpr Nanos kFreshFor = 10 * kSecond + kWindowLength;
constexpr Nanos report_age(WindowId window, Nanos now) { return now - window_start(window + 1); }
// A report is due every window, however long each takes to come. After this long without one, the next is overdue.
inline constexpr Nanos kOverdueAfter = 2250 * kMillisecond;
// Most peers' clocks have gone back since this report. It says nothing of the present, and the next has to wait for
// them.
constexpr bool is_ahead(WindowId window, Nanos now) { return report_age(window, now) < -kOverdueAfter; }
constexpr bool is_stale(WindowId window, Nanos now) { return report_age(window, now) > kFreshFor; }
constexpr bool is_fresh(WindowId window, Nanos now) { return !is_stale(window, now) && !is_ahead(window, now); }

}  // namespace holdup::api
