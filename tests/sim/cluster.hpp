#pragma once

#include <deque>

#include "sim/job.hpp"

namespace holdup::sim {

// The peers and jobs of one run, in a shape drawn from its seed.
struct Cluster {
  // With `scarce`, the peers' disks hold little more than the analysis needs, and a job's buffers may be small.
  Cluster(Stage& stage, bool scarce, const Machine::Settings& usual = {});

  Job& add_job(std::size_t processes);
  Machine& add_machine();
  // Those that are not retired.
  std::vector<Machine*> members();
  bool all_ready();
  // As `holdup status` would say at some peer.
  bool healthy();

  Stage& stage;
  Oracle oracle{stage};
  Machine::Settings settings;  // of the machines that are added
  std::deque<Machine> machines;
  std::deque<Job> jobs;
};

}  // namespace holdup::sim
