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

// What worker 0 decides for all, so that machines of different speeds run the same job.
struct Terms {
  Nanos start = 0;           // Unix time; it also names the run
  std::uint64_t rounds = 0;  // of computation for each record
};

struct Mesh {
  Terms terms;
  std::vector<Links> links;  // of this process's workers, in order
};

// Connects this process's workers to all, whichever process starts first, waiting up to five minutes for the others.
// Returns nothing if `stop` is set meanwhile. `rounds` counts only in worker 0's process. Throws Error.
std::optional<Mesh> connect_mesh(const Settings& settings, const Placement& placement, std::uint64_t rounds,
                                 const std::atomic<bool>& stop);

}  // namespace holdup::synth
