#include "api/standing.hpp"

#include <simdjson.h>

#include <algorithm>

#include "base/settings.hpp"

namespace holdup::api {

bool Standing::meets(std::string_view name) const {
  return std::ranges::any_of(objectives, [&](const auto& each) { return each.name == name && each.is_met(); });
}

bool Standing::meets_all() const {
  return has_objectives() && !lacks_some && std::ranges::all_of(objectives, &ObjectiveState::is_met);
}

bool Standing::is_breached() const { return std::ranges::any_of(objectives, &ObjectiveState::is_breached); }

bool Standing::is_due() const {
  const WindowId least = std::max<WindowId>(for_windows, 1);
  return std::ranges::any_of(objectives, [&](const auto& each) { return each.breached_for >= least; });
}

Standing standing_in(simdjson::dom::element report) {
  Standing standing;
  if (simdjson::dom::object measures; report["measures"].get(measures) == simdjson::SUCCESS) {
    for (const auto [name, value] : measures) standing.measures.emplace(name, value.get_double().value());
  }
  if (simdjson::dom::object labels; report["labels"].get(labels) == simdjson::SUCCESS) {
    for (const auto [name, value] : labels) standing.labels.emplace(name, value.get_string().value());
  }
  if (!report["objectives"].is_array()) return standing;
  standing.for_windows = report["objectives_for_s"].get_int64();
  standing.lacks_some = report["bad_settings"][kObjectivesSetting].is_array();
  for (const simdjson::dom::element each : report["objectives"].get_array()) {
    const bool is_measured = each["met"].is_bool();
    standing.objectives.push_back({std::string(each["name"].get_string().value()), each["limit"].get_double().value(),
                                   is_measured, is_measured ? !each["met"].get_bool().value() : each["lost"].is_bool(),
                                   each["breached_s"].is_int64() ? each["breached_s"].get_int64().value() : 0});
    standing.has_ended |= each["note"].is_string() && each["note"].get_string().value() == "ended";
  }
  return standing;
}

}  // namespace holdup::api
