#pragma once

#include <optional>

#include "synth/job.hpp"
#include "synth/links.hpp"

namespace holdup::synth {

// Where the workers of a split job listen.
struct Placement {
  std::vector<std::string> hosts{"127.0.0.1"};  // the workers are divided among them evenly, in order
  std::uint16_t port = 17000;                   // worker w listens on port + w

  const std::string& host_of(WorkerId worker, std::uint32_t workers) const {
    return hosts[worker * hosts.size() / workers];
  }
};

// What worker 0 decides for all, so that machines of different sizes run the same job.
struct Terms {
  Nanos start = 0;              // Unix time, by worker 0's clock; it also names the run
  Nanos clock_ahead = 0;        // the receiver's, of that one
  std::uint64_t record_ps = 0;  // the CPU time that a record takes, in picoseconds
};

struct Mesh {
  Terms terms;
  std::vector<Links> links;  // of this process's workers, in order
};

// Connects this process's workers to their neighbours, whichever process starts first, waiting up to five minutes for
// the others. Returns nothing if `stop` is set meanwhile. `record_ps` counts only in worker 0's process. Throws Error.
std::optional<Mesh> connect_mesh(const Settings& settings, const Placement& placement, std::uint64_t record_ps,
                                 const std::atomic<bool>& stop);

}  // namespace holdup::synth
