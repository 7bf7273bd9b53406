#pragma once

#include "cli/cluster.hpp"

namespace holdup::cli {

// For a job's entry in /api/v1/jobs: a line of JSON about a later window than its last report's, or else nothing.
std::string fetch_early_answer(Cluster& cluster, const Json& job);

}  // namespace holdup::cli
