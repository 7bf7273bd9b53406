#include "analysis/objectives/waiting_line.hpp"

#include "analysis/judge/parameters.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kCohortsKept = 6;

}  // namespace

void WaitingLine::follow(Nanos time, std::int64_t taken, std::int64_t size) {
  cohorts_.push_back({std::max<std::int64_t>(bounded(size + taken) - this->size(), 0), time / kMillisecond});
  take(this->size() - size);
  if (cohorts_.size() > kCohortsKept) merge_the_likest();
}

std::int64_t WaitingLine::size() const {
  std::int64_t size = 0;
  for (const Cohort& cohort : cohorts_) size = bounded(size + cohort.count);
  return size;
}

Nanos WaitingLine::age() const {
  std::int64_t ms = 0;
  for (const Cohort& cohort : cohorts_) ms = bounded(ms + cohort.ms);
  return scale(ms, kMillisecond, 1);
}

Nanos WaitingLine::likely_age(std::int64_t least_rate) const {
  const Nanos known = age();
  if (!inherited_ || cohorts_.empty() || known < kRateSteps * kWindowLength) return known;
  const std::int64_t later = size() - cohorts_.front().count;
  return scale(later, kSecond, known) < least_rate ? known
                                                   : bounded(known + scale(cohorts_.front().count, known, later));
}

void WaitingLine::take(std::int64_t count) {
  while (!cohorts_.empty() && cohorts_.front().count <= count) {
    count -= cohorts_.front().count;
    cohorts_.erase(cohorts_.begin());
    inherited_ = false;
  }
  if (cohorts_.empty()) return;
  Cohort& first = cohorts_.front();
  first = {first.count - count, scale(first.ms, first.count - count, first.count)};
}

// Those whose merging moves the curve of arrivals least, so a burst keeps its time.
void WaitingLine::merge_the_likest() {
  const auto error = [&](std::size_t at) {
    const Cohort &a = cohorts_[at], &b = cohorts_[at + 1];
    return std::abs(scale(a.count, b.ms, 1) - scale(b.count, a.ms, 1));
  };
  std::size_t best = inherited_ ? 1 : 0;
  for (std::size_t at = best + 1; at + 1 < cohorts_.size(); ++at) best = error(at) < error(best) ? at : best;
  const Cohort next = cohorts_[best + 1];
  cohorts_[best] = {bounded(cohorts_[best].count + next.count), bounded(cohorts_[best].ms + next.ms)};
  cohorts_.erase(cohorts_.begin() + static_cast<std::ptrdiff_t>(best) + 1);
}

}  // namespace holdup::analysis
