#pragma once

#include <set>
#include <vector>

#include "cluster/context.hpp"

namespace holdup::early {

struct Heard {
  std::set<wire::SourceId> sources;
  std::set<wire::SourceId> punctual;  // those of them that have missed no request
  bool is_sure = true;                // most peers would have heard the others too
};

// Those of the sources that have lately asked any peer for the time.
wire::Task<Heard> ask_who_is_heard(cluster::Context& context, std::vector<wire::SourceId> sources);

}  // namespace holdup::early
