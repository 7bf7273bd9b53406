// How long the oldest item of a queue has waited, from counts alone. Items are taken to leave in the order in which
// they came.
#pragma once

#include <vector>

#include "base/pack.hpp"
#include "base/units.hpp"

namespace holdup::analysis {

class WaitingLine {
 public:
  WaitingLine() = default;
  // Its items have just come, or if they are `inherited` came at some time before the job began.
  WaitingLine(std::int64_t size, bool inherited) : cohorts_{{size, 0}}, inherited_(inherited) {}

  // Over this time so many items were taken, and it now has `size`.
  void follow(Nanos time, std::int64_t taken, std::int64_t size);
  std::int64_t size() const;
  Nanos age() const;
  // The same, if inherited items came at the rate of the later ones. Fewer of those than `least_rate` a second may be
  // only an error in the counts.
  Nanos likely_age(std::int64_t least_rate) const;

 private:
  // The items that came, evenly, in a stretch of time. The stretches adjoin, and the last ends now.
  struct Cohort {
    std::int64_t count = 0, ms = 0;
    MSGPACK_DEFINE(count, ms)
  };

  void take(std::int64_t count);
  void merge_the_likest();

  std::vector<Cohort> cohorts_;
  bool inherited_ = false;  // the first cohort is

 public:
  MSGPACK_DEFINE(cohorts_, inherited_)
};

}  // namespace holdup::analysis
