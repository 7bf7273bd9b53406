// Reports and incidents as text for a terminal. Each function takes them as parsed JSON, and ends every line.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "api/http.hpp"
#include "cli/terminal.hpp"

namespace holdup::cli {

using api::Json;

// What a report lets one conclude. The values are the exit codes of `holdup why`.
enum class Answer { all_clear = 0, finding = 1, cannot_tell = 3 };
Answer answer_of(const Json& report);

// One line: the time, the verdict, and whether the report is partial.
std::string render_line(const Terminal& terminal, const Json& report);
// The culprit, where it runs, how complete the report is, the cause and the advice. `when` follows the job's name.
std::string render_verdict(const Terminal& terminal, const Json& report, const std::string& when = "");
// The chain from victim to cause, the comparisons, and the path's `path_entries` largest entries.
std::string render_evidence(const Terminal& terminal, const Json& report, std::size_t path_entries = 6);
// A table of the API's incidents, oldest first.
std::string render_incidents(const Terminal& terminal, const Json& incidents);

// Why a job's next report is late, from its entry in /api/v1/jobs or /api/v1/status; empty if it is not.
std::string waiting_for(const Json& job);
// "2 s ago", for render_verdict, given the same entry.
std::string render_age(const Json& job, WindowId window, Nanos now);
// The warning that takes the place of a verdict, given the job's entry in /api/v1/jobs and the cluster's time.
std::string render_stale(const Terminal& terminal, const Json& job, Nanos now);

}  // namespace holdup::cli
