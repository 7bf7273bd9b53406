// The virtual job, cut into segments as the client library would.
#pragma once

#include <functional>
#include <map>

#include "analysis/engine.hpp"
#include "synth/timetable.hpp"

namespace holdup {

// A window for such a job to start in.
inline constexpr WindowId kFirst = 1'800'000'000;

using Recording = std::map<SliceId, std::vector<Blob>>;

std::string process_of(WorkerId worker);
std::string host_of(WorkerId worker);

// All of the job's windows before `end`.
Recording record(const synth::Settings& settings, synth::Scenario scenario, WindowId end);

// The reports from the window of `spec` until `end`, on this thread. `after_step` gets each question once it has been
// answered, or one of these.
inline constexpr std::string_view kAddingUp = "adding up", kReporting = "report";
std::vector<std::string> analyse(Recording& recording, analysis::WindowSpec spec, WindowId end,
                                 analysis::Matching matching, const std::function<void(std::string_view)>& after_step);

}  // namespace holdup
