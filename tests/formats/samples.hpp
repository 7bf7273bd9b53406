// What the samples in tests/data/formats hold. writer/write_samples.cpp makes them, and formats_test.cpp opens them.
#pragma once

#include "base/units.hpp"

namespace holdup::test {

inline constexpr const char* kSampleJob = "job";
inline constexpr StreamId kSampleStream = 77;
inline constexpr WindowId kSampleWindow = 1'800'000'000;
// The first window has this many events in its segments, of two workers.
inline constexpr std::uint32_t kSampleEvents = 5;
inline constexpr std::uint64_t kSampleBudgetBytes = 128 * kKiB;
// The index's sample has a finding against worker 1 in its windows from this one on, counted from 0.
inline constexpr WindowId kSampleOnset = 250;

}  // namespace holdup::test
