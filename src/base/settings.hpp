// What a job says of itself in text. Libraries pass it on unread, so a new objective needs no new library.
#pragma once

#include <map>
#include <string>

namespace holdup {

using Settings = std::map<std::string, std::string>;

// These names are part of the jobs' protocol. Peers pass over any others.
inline constexpr const char* kObjectivesSetting = "objectives";
inline constexpr const char* kLabelsSetting = "labels";

// A job's own objectives, and those that an operator has set in their place. Either may be empty.
struct ObjectiveTexts {
  std::string of_job, ordered;
};

}  // namespace holdup
