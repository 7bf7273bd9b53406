// How a job stands against its objectives in one report, and the other figures that only its metrics need.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/pack.hpp"
#include "base/units.hpp"

namespace simdjson::dom {
class element;
}

namespace holdup::api {

struct ObjectiveState {
  std::string name;
  double limit = 0;
  bool is_measured = false;
  bool is_breached = false;  // in this window, or it can no longer be measured
  WindowId breached_for = 0;

  bool is_met() const { return is_measured && !is_breached; }
  MSGPACK_DEFINE(name, limit, is_measured, is_breached, breached_for)
};

struct Standing {
  std::vector<ObjectiveState> objectives;
  WindowId for_windows = 0;
  bool lacks_some = false;  // the job gave others, which could not be read
  bool has_ended = false;
  std::map<std::string, std::string> labels;
  std::map<std::string, double> measures;  // not saved, as only a fresh report's are wanted

  bool has_objectives() const { return !objectives.empty(); }
  bool meets(std::string_view name) const;
  bool meets_all() const;
  bool is_breached() const;
  // Whether a breach has lasted for the stated time.
  bool is_due() const;
  MSGPACK_DEFINE(objectives, for_windows, lacks_some, has_ended, labels)
};

Standing standing_in(simdjson::dom::element report);

}  // namespace holdup::api
