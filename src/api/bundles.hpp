// Bundles of a job's published windows, made from the raw events that the cluster still holds.
#pragma once

#include <optional>

#include "api/backend.hpp"
#include "api/windows.hpp"
#include "traces/bundle.hpp"

namespace holdup::api {

enum class Keep {
  whole_horizon,
  asked_slices,  // only as far back as the reports' own analysis reached
};

// Holds about one window at a time. Throws Error if there is no report in `range`, or something that they depend on
// has aged out.
void write_bundle(Backend& backend, const std::string& job, Windows range, Keep keep, traces::ByteSink sink);

// Whether a bundle with its whole horizon could begin at the job's first report from `window` on.
bool can_replay_from(Backend& backend, const std::string& job, WindowId window);
// Nearly the earliest window in `range` for which that is so.
std::optional<WindowId> first_replayable(Backend& backend, const std::string& job, Windows range);

}  // namespace holdup::api
