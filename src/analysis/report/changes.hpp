// What has been done to a job: its last deploy, rescale or relaunch. Each report has it, and hands it to the next.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "analysis/engine.hpp"

namespace holdup::analysis {

struct Case;
class JsonWriter;
struct Verdict;

struct Change {
  std::string kind;      // "deploy", "rescale" or "relaunch"; or empty if there has been none
  std::string from, to;  // versions, or numbers of workers
  WindowId windows_ago = 0;
};

struct Deployment {
  std::string version;
  Change last_change;
};

// As of this window, which is `since` after the one in which the job had `workers` rows and was as `before`.
Deployment follow_deployment(Deployment before, const WindowSpec& spec, WindowId since, bool relaunched,
                             std::size_t workers);
// An elastic job is rescaled with no relaunch, when the judge finds that its size has changed notably.
Deployment with_scaling(Deployment deployment, const Case& now, const Verdict& verdict);

void write_deployment(const Deployment& deployment, JsonWriter& json);
// Has a verdict say so if its incident began just after the change.
nlohmann::ordered_json with_beginning(nlohmann::ordered_json json, const Case& now, const Verdict& verdict,
                                      const Change& change);

}  // namespace holdup::analysis
