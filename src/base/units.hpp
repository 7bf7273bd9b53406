// Time, and the numbers that name slices, windows and workers.
#pragma once

#include <cstddef>
#include <cstdint>

namespace holdup {

// A duration, or an instant counted from the Unix epoch.
using Nanos = std::int64_t;
inline constexpr Nanos kMicrosecond = 1000;
inline constexpr Nanos kMillisecond = 1000 * kMicrosecond;
inline constexpr Nanos kSecond = 1000 * kMillisecond;

inline constexpr std::size_t kKiB = 1024;
inline constexpr std::size_t kMiB = 1024 * kKiB;
inline constexpr std::size_t kGiB = 1024 * kMiB;

// A slice is 100 ms of a whole job, and a window is ten slices. Each is numbered by its start over its length, and
// holds the instants from its start up to, but not including, its end.
using SliceId = std::int64_t;
using WindowId = std::int64_t;
inline constexpr Nanos kSliceLength = 100 * kMillisecond;
inline constexpr int kSlicesPerWindow = 10;
inline constexpr Nanos kWindowLength = kSliceLength * kSlicesPerWindow;

constexpr SliceId slice_at(Nanos time) { return time / kSliceLength; }
constexpr WindowId window_at(Nanos time) { return time / kWindowLength; }
constexpr WindowId window_of(SliceId slice) { return slice / kSlicesPerWindow; }
constexpr SliceId first_slice(WindowId window) { return window * kSlicesPerWindow; }
constexpr Nanos slice_start(SliceId slice) { return slice * kSliceLength; }
constexpr Nanos window_start(WindowId window) { return window * kWindowLength; }

using WorkerId = std::uint32_t;
// Tells one life of a worker from another. It is random, so no report may depend on its value.
using Incarnation = std::uint32_t;
// Names one generation of one job among all that a cluster has seen.
using StreamId = std::uint64_t;

}  // namespace holdup
