#pragma once

#include "analysis/script.hpp"

namespace holdup::analysis {

// A few workers that run, wait in every way, send, receive, mark outputs and lose events at random. Some seeds give a
// coarse clock, so that times are equal and fall on slice boundaries, and some give sends stamped after their receives.
Script random_job(std::uint64_t seed, int windows);

}  // namespace holdup::analysis
