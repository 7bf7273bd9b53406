#include "harm.hpp"

#include <algorithm>
#include <numeric>

namespace holdup::accuracy::grammar {

Record record_of(const History& history, WindowId windows) {
  Record record(windows);
  for (const std::vector<History::Bin>& bins : history.bins) {
    const bool has_results = std::ranges::any_of(bins, [](const History::Bin& bin) { return bin.results > 0; });
    for (WindowId window = 0; window < windows; ++window) {
      const auto first = bins.begin() + first_slice(window);
      const History::Bin sum = std::accumulate(first, first + kSlicesPerWindow, History::Bin());
      Performance& seen = record[window];
      seen.throughput += sum.completed;
      if (has_results)
        seen.latency = std::max(seen.latency, sum.results > 0 ? sum.latency_sum / sum.results : HUGE_VAL);
    }
  }
  return record;
}

double throughput_harm(const Performance& with, const Performance& without) {
  return without.throughput > 0 ? without.throughput / with.throughput : 1;
}

double latency_harm(const Performance& with, const Performance& without) {
  return with.latency == without.latency ? 1 : with.latency / without.latency;
}

double harm(const Performance& with, const Performance& without) {
  return std::max(throughput_harm(with, without), latency_harm(with, without));
}

Performance heeded(const Plan& plan, Performance seen) {
  if (!plan.outputs || (!plan.paced && std::isfinite(seen.latency))) seen.latency = 0;
  return seen;
}

Performance mean(const Record& record, Windows windows) {
  Performance sum;
  const auto count = static_cast<double>(windows.end - windows.first);
  for (WindowId window = windows.first; window < windows.end; ++window) {
    sum.throughput += record[window].throughput / count;
    sum.latency += record[window].latency / count;
  }
  return sum;
}

Performance median(const Record& record, Windows windows) {
  Record sorted(record.begin() + windows.first, record.begin() + windows.end);
  const auto middle = [&sorted](double Performance::*measure) {
    std::ranges::sort(sorted, {}, measure);
    return sorted[sorted.size() / 2].*measure;
  };
  return {middle(&Performance::throughput), middle(&Performance::latency)};
}

}  // namespace holdup::accuracy::grammar
