#include "api/periods.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace holdup::api {

void Periods::add(const Summary& summary) {
  // Reports of earlier engines show a relaunch only by their generation.
  const bool relaunched = !periods_.empty() && periods_.back().generation != summary.generation;
  const std::string change = summary.change.empty() && relaunched ? "relaunch" : summary.change;
  if (periods_.empty() || !change.empty())
    periods_.push_back({{summary.window}, summary.generation, summary.workers, summary.job_version, change});
  periods_.back().windows.to = summary.window;
  periods_.back().workers = summary.workers;
}

void Periods::forget_before(WindowId window) {
  periods_.erase(periods_.begin(),
                 std::ranges::lower_bound(periods_, window, {}, [](const Period& one) { return one.windows.to; }));
  if (periods_.empty() || periods_.front().windows.from >= window) return;
  periods_.front().windows.from = window;
  periods_.front().change.clear();
}

Json Periods::json(Windows range) const {
  constexpr std::ptrdiff_t kMostListed = 1000;
  const auto begin =
      std::ranges::lower_bound(periods_, range.from, {}, [](const Period& one) { return one.windows.to; });
  const auto end = std::ranges::upper_bound(periods_, range.to, {}, [](const Period& one) { return one.windows.from; });
  Json list = Json::array();
  for (auto one = end - std::clamp<std::ptrdiff_t>(end - begin, 0, kMostListed); one != end; ++one) {
    Json& entry = list.emplace_back(Json{{"from", one->windows.from},
                                         {"to", one->windows.to},
                                         {"generation", one->generation},
                                         {"workers", one->workers}});
    if (!one->version.empty()) entry["job_version"] = one->version;
    if (!one->change.empty()) entry["change"] = one->change;
  }
  return list;
}

}  // namespace holdup::api
