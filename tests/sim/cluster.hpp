#pragma once

#include <deque>

#include "sim/job.hpp"

namespace holdup::sim {

// How a cluster places its copies.
struct Layout {
  int zones = 0, tolerate = 1;
  bool uneven = false;  // its later peers are in any zone, and do not take turns
  bool splits = false;  // most peers split every job when they plan a span, each into ranges of its own width

  static Layout draw(Random& random);
  bool is_plain() const { return zones == 0 && tolerate == 1 && !splits; }
  std::size_t least_peers() const { return wire::holders_to_tolerate(tolerate); }
};

// The peers and jobs of one run, in a shape drawn from its seed.
struct Cluster {
  // With `scarce`, the peers' disks hold little more than the analysis needs, and a job's buffers may be small.
  Cluster(Stage& stage, bool scarce, const Machine::Settings& usual = {}, const Layout& layout = {},
          std::size_t least_jobs = 1);

  Job& add_job(std::size_t processes);
  Machine& add_machine();
  // Those that are not retired.
  std::vector<Machine*> members();
  bool all_ready();
  // As `holdup status` would say at some peer.
  bool healthy();
  // Whether copies on those machines survive all that the members `among` are laid out to survive.
  bool are_enough(const std::vector<Machine*>& copies, const std::vector<Machine*>& among) const;

  Stage& stage;
  Oracle oracle{stage};
  Machine::Settings settings;  // of the machines that are added
  Layout layout;
  std::deque<Machine> machines;
  std::deque<Job> jobs;
};

}  // namespace holdup::sim
