// How much worse one run of a job did than another.
#pragma once

#include "../trial.hpp"
#include "plan.hpp"

namespace holdup::accuracy::grammar {

// A fifth of the job's time is lost. Measurements are noisy, so what may be named begins lower than what must be.
inline constexpr double kFifth = 1.25, kAboutFifth = 1.15, kTwofold = 2;

// How a job did in each window. A result is there when its last part is, so the latest worker's latency counts.
using Record = std::vector<Performance>;
Record record_of(const History& history, WindowId windows);

// Ratios that are above 1 when `with` is the worse.
double throughput_harm(const Performance& with, const Performance& without);
double latency_harm(const Performance& with, const Performance& without);
double harm(const Performance& with, const Performance& without);

// What a judge must heed. Latency shows only through outputs, and in a job that runs flat out it says only where the
// queues are, unless the outputs stop.
Performance heeded(const Plan& plan, Performance seen);

Performance mean(const Record& record, Windows windows);
Performance median(const Record& record, Windows windows);

}  // namespace holdup::accuracy::grammar
