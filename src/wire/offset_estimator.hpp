#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "base/units.hpp"

namespace holdup::wire {

// Measures another clock against a local monotonic one, from the least uncertain of the recent round trips.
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
    // A sample that cannot be true along with the new one was taken before a clock was set.
    std::erase_if(samples_, [&](const Estimate& old) {
      return std::abs(old.offset - fresh.offset) > old.uncertainty + fresh.uncertainty;
    });
    samples_.push_back(fresh);
    if (samples_.size() > kSamples) samples_.pop_front();
  }

  std::optional<Estimate> best() const {
    if (samples_.empty()) return std::nullopt;
    return *std::ranges::min_element(samples_, {}, &Estimate::uncertainty);
  }

 private:
  static constexpr std::size_t kSamples = 16;
  std::deque<Estimate> samples_;
};

}  // namespace holdup::wire
