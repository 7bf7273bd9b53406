#pragma once

#include <algorithm>
#include <optional>

#include "base/cpu_use.hpp"
#include "base/units.hpp"

namespace holdup::cluster {

// The part of its time in which a peer could not run though it had work, over a few seconds.
//
// The loop's timer shows long stops, whatever their cause. It misses most of a short one, and a loop that sleeps much
// is let in before the peer's other threads are. So the kernel's count of what others have taken is used too.
class TimeLost {
 public:
  // After a step of the timer, in which the loop was kept from running for so long.
  void add(Nanos step, Nanos kept_from_running, const CpuUse& cpu) {
    const double weight = static_cast<double>(step) / kOver;
    of_loop_ += static_cast<double>(std::clamp<Nanos>(kept_from_running, 0, step)) / kOver - of_loop_ * weight;
    const double taken = cpu.busy > kFull * cpu.cores ? cpu.busy - cpu.own : cpu.stolen;
    of_cores_ += ((cpu.cores == 0 ? 0 : std::min(taken / cpu.cores, 1.0)) - of_cores_) * weight;
    most_ = std::max(present(), most_ * (1 - static_cast<double>(step) / kMemory));
    measured_for_ += step;
  }

  double present() const { return std::max(of_loop_, of_cores_); }
  // Lately. Nothing until it has been measured for long enough to be compared.
  std::optional<double> most() const { return measured_for_ < kOver ? std::nullopt : std::optional(most_); }

 private:
  static constexpr Nanos kOver = 3 * kSecond;
  // A peer that is given no work loses little time, and it takes seconds of late reports to find out again.
  static constexpr Nanos kMemory = 30 * kSecond;
  static constexpr double kFull = 0.95;  // until its cores are, other programs on them cost it little

  double of_loop_ = 0, of_cores_ = 0, most_ = 0;
  Nanos measured_for_ = 0;
};

}  // namespace holdup::cluster
