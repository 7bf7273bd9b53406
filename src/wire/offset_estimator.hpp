#pragma once

#include <cstdlib>
#include <optional>
#include <utility>

#include "base/units.hpp"

namespace holdup::wire {

// An unchecked clock may be off by 100 parts in a million.
constexpr Nanos drift_in(Nanos elapsed) { return elapsed / 10'000; }

// Measures another clock against a local one, from the least uncertain round trip. A sample grows less certain with
// age, so one from a quick network outlasts minutes of a slow one.
class OffsetEstimator {
 public:
  struct Estimate {
    Nanos offset = 0;  // add it to the local clock
    Nanos uncertainty = 0;
  };

  // The other clock read `remote`, give or take `uncertainty`, between the local times `sent` and `received`.
  void add(Nanos sent, Nanos received, Nanos remote, Nanos uncertainty = 0) {
    const Nanos half_trip = (received - sent) / 2;
    const Estimate fresh{remote - sent - half_trip, half_trip + uncertainty};
    const Nanos elapsed = std::abs(received - std::exchange(added_at_, received));
    if (best_) best_->uncertainty += drift_in(elapsed);
    // A sample that cannot be true along with the new one was taken before a clock was set.
    if (!best_ || fresh.uncertainty <= best_->uncertainty ||
        std::abs(best_->offset - fresh.offset) > best_->uncertainty + fresh.uncertainty) {
      best_ = fresh;
    }
  }

  std::optional<Estimate> best() const { return best_; }

 private:
  std::optional<Estimate> best_;
  Nanos added_at_ = 0;
};

}  // namespace holdup::wire
