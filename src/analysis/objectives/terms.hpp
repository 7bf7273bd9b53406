// A job's objectives and labels, read from the text in which users give them.
//
// Nothing here throws. An item that is not wholly understood is left out and named, and the others hold. Commas,
// semicolons or blanks separate the items.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "analysis/numbers.hpp"
#include "base/units.hpp"

namespace holdup::analysis {

// What an objective can limit. Reports list them in this order.
enum class Measure : std::uint8_t { latency, backlog, throughput, progress };
inline constexpr std::array<std::string_view, 4> kMeasureNames{"latency", "backlog", "throughput", "progress"};

// Seconds, records or records a second, in ten-thousandths.
using Level = Ratio;
constexpr Level level_of(Nanos time) { return time / (kSecond / kOne); }

inline constexpr WindowId kDefaultForWindows = 60;
// A breach is over after so many windows in a row that meet the objective, or once half of its windows have.
inline constexpr WindowId kBreachEndsAfter = 5;
// As an operator's objectives, it sets the job's own aside.
inline constexpr std::string_view kNoObjectives = "none";
// It is less than libraries and peers keep of a setting, so a text that they have cut is never read.
inline constexpr std::size_t kMaxSettingBytes = 1000;
inline constexpr std::size_t kMaxLabels = 10, kMaxLabelNameBytes = 63, kMaxLabelValueBytes = 128;

struct Objectives {
  std::map<Measure, Level> limits;
  WindowId for_windows = kDefaultForWindows;  // how long a breach must last to page
  std::vector<std::string> problems;
};

struct Labels {
  std::map<std::string, std::string> values;
  std::vector<std::string> problems;
};

// Such as "latency=2s,for=30s".
Objectives parse_objectives(std::string_view text);
// Such as "tier=1,owner=payments".
Labels parse_labels(std::string_view text);

}  // namespace holdup::analysis
