// One rank's profile, reduced to what it did when, and to the calls in which it met other ranks.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/units.hpp"

namespace holdup::imports::torch {

inline constexpr int kUnknown = -1;

struct Span {
  Nanos from = 0, to = 0;

  Nanos length() const { return to - from; }
};

// `compute` stands for all of a step if the profile does not show its phases.
enum class Phase : std::uint8_t { loader, forward, backward, optimizer, other, compute };
inline constexpr std::string_view kPhaseNames[]{"data loader", "forward",     "backward",
                                                "optimizer",   "script code", "compute"};

struct PhaseSpan : Span {
  Phase phase = Phase::other;
};

struct Step : Span {
  int number = kUnknown;
};

// A collective or a point-to-point call, from when this rank was ready for it to when it was done.
struct Call : Span {
  enum class Kind : std::uint8_t {
    collective,  // no member is done before all have entered
    rooted,      // some may be, as in a broadcast
    send,
    recv,
    exchange,  // sends and receives in one kernel
  };

  Kind kind = Kind::collective;
  std::string_view name;  // static text
  int group = kUnknown;   // in its profile's `groups`
  int peer = kUnknown;
  int lane = 0;  // the thread or stream that ran it, which serves one process group
  int step = kUnknown;
  Span idle;  // the part in which the rank had nothing else to do

  bool is_collective() const { return kind <= Kind::rooted; }
};

struct ProcessGroup {
  std::string name;
  std::vector<int> ranks;  // empty if it has all, or if they are not known
};

// Times are nanoseconds since the Unix epoch, on the rank's clock. If `on_device`, they are when the GPU did the work,
// and not when the host asked for it.
struct Profile {
  std::string path, host;
  int rank = kUnknown, world_size = kUnknown, pid = kUnknown;
  std::vector<ProcessGroup> groups;  // those that the rank is in, in order of their making
  bool on_device = false;
  std::size_t malformed_events = 0;

  Span whole;
  std::vector<Step> steps;        // in order, and they tile `whole`
  std::vector<PhaseSpan> phases;  // likewise
  std::vector<Call> calls;        // in order of their starts, and within `whole`
  std::vector<Span> device_idle;  // in order: where the GPU ran no kernel, not even a call's
};

}  // namespace holdup::imports::torch
