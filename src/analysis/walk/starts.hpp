// Where the paths start, which decides whether the answer is right. In order of preference:
//
//   1. At the outputs.
//   2. After the last output, at the late receives, with their delays as votes.
//   3. At the busy workers: after the last of the other starts, and wherever the job has all but stopped.
//
// A lesser kind of path ends where a better kind begins.
#pragma once

#include "analysis/window/observation.hpp"

namespace holdup::analysis {

// One lane's starts and cuts for each slice.
using Route = std::array<Lane, kSlicesPerWindow>;

// One route, and if the window has outputs but not from every worker, a second that ignores them. It is needed if one
// of those workers used to mark outputs, which only the previous report can tell.
std::vector<Route> plan_routes(const Observation& seen, std::span<const Survey> surveys,
                               std::span<const OpenReceive> open);

}  // namespace holdup::analysis
