// The events of a profile that matter, as they were recorded, and how they become one timeline.
//
// A rank is many threads and streams, and holdup takes it as one worker. With NCCL that worker is the GPU, which runs
// behind the host: a phase or a step ends when the last kernel that was launched in it does. With Gloo it is the
// program's own thread, which waits for a collective only while it runs no operator.
#pragma once

#include "imports/torch/profile.hpp"

namespace holdup::imports::torch {

// Each list is in any order.
struct Activities {
  struct Operator : Span {
    enum class Kind : std::uint8_t {
      scope,     // it may hold a wait
      computes,  // it holds no wait, except within another operator
      launches,  // it starts a call, which the thread may wait for next
    };
    Kind kind = Kind::scope;
  };
  struct Kernel : Span {
    std::int64_t launch = 0;  // the correlation id
  };
  struct Launch {
    std::int64_t id = 0;
    Nanos time = 0;
  };

  std::vector<Operator> operators;
  std::vector<PhaseSpan> phases;  // the operators that show one
  std::vector<Step> steps, device_steps;
  std::vector<Call> host_calls;  // Gloo's
  std::vector<Call> requests;    // the operators that start calls, and say more of them
  std::vector<Launch> launches;
  std::vector<Kernel> kernels;                              // those that compute or copy
  std::vector<std::pair<Call, std::int64_t>> device_calls;  // NCCL's kernels, and their correlation ids
};

// Sets the profile's `on_device`, `whole`, `steps`, `phases`, `calls` and `device_idle`. `extent` covers all of the
// activities.
void make_timeline(Activities activities, Span extent, Profile& profile);

}  // namespace holdup::imports::torch
