// Holds a scripted job to objectives, and reads how it stood against them.
#pragma once

#include "analysis/script.hpp"

namespace holdup::analysis {

inline std::vector<SealedWindow> held_to(const std::string& objectives, const Script& script, int count) {
  std::vector<SealedWindow> windows = script.cut(count);
  for (SealedWindow& window : windows) window.spec.settings[kObjectivesSetting] = objectives;
  return windows;
}

// A letter for each window: '.' met, 'x' breached, 'l' lost, and '?' not measured otherwise.
inline std::string course(const std::vector<Json>& all, std::size_t objective = 0) {
  std::string letters;
  for (const Json& report : all) {
    const Json& each = report.at("objectives").at(objective);
    letters += each["met"].is_null() ? (each.contains("lost") ? 'l' : '?') : each["met"] == true ? '.' : 'x';
  }
  return letters;
}

}  // namespace holdup::analysis
