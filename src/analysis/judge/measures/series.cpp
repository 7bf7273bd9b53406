#include "analysis/judge/measures/series.hpp"

namespace holdup::analysis {
namespace {

std::vector<std::int64_t> trusted_values(const Case& now, const std::string& name) {
  const auto series = now.before.job.series.find(name);
  if (series == now.before.job.series.end()) return {};
  std::vector<std::int64_t> past = series->second.values;
  past.resize(std::min<std::size_t>(past.size(), series->second.trusted));
  return past;
}

}  // namespace

std::optional<Shift> against_past(const Case& now, Symptom& symptom, const std::string& name, std::int64_t value) {
  symptom.measures[name] = value;
  const std::vector<std::int64_t> past = trusted_values(now, name);
  if (past.size() < kLeastPast) return std::nullopt;
  const Ratio factor = ratio(value, std::max<std::int64_t>(1, median(past)));
  const bool covered = value >= quantile(past, percent(10)) && value <= quantile(past, percent(90));
  const bool has_range = std::ssize(past) >= kTrustAfter;
  return Shift{factor, covered ? kOne : factor, median(past), has_range ? ratio(value, std::ranges::max(past)) : 0,
               has_range ? std::ranges::min(past) : 0};
}

std::int64_t usual_of(const Case& now, const std::string& name) { return median(trusted_values(now, name)); }

std::int64_t latest_usual_of(const Case& now, const std::string& name) {
  std::vector<std::int64_t> past = trusted_values(now, name);
  const std::int64_t count =
      std::max<std::int64_t>(kTrustAfter, kMemory / windows_in(std::max(now.before.usual_step, now.before.job.cycle)));
  if (std::ssize(past) > count) past.erase(past.begin(), past.end() - count);
  return median(std::move(past));
}

std::int64_t tapered_mean(std::vector<std::int64_t>& values, std::int64_t count, std::int64_t unit) {
  if (std::ssize(values) > count) values.erase(values.begin(), values.end() - count);
  const std::int64_t size = std::ssize(values);
  std::int64_t sum = 0, weights = 0;
  for (std::int64_t i = 0; i < size; ++i) {
    const std::int64_t weight = std::min(2 * i + 1, 2 * (size - i) - 1);
    sum = bounded(sum + scale(values[i], weight * unit, size));
    weights += weight;
  }
  return scale(sum, size, weights);
}

}  // namespace holdup::analysis
