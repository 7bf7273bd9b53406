// What TCP measured between the job's hosts in one window.
//
// A process tells its figures by address. An address is a host's if that host's processes, and no other's, send from
// it. So what goes to an outside system, through a proxy or to an address that is translated belongs to no pair.
#pragma once

#include "analysis/window/observation.hpp"

namespace holdup::analysis {

// All that one host sent to another.
struct HostWay {
  WorkerId from = 0, to = 0;  // a worker of each
  segment::TcpFigures figures;
};

// There and back. The first is from the host whose name comes first.
using HostPair = std::array<HostWay, 2>;

// By a hash of the two hosts' names.
std::map<std::uint32_t, HostPair> pairs_of_hosts(const Observation& seen);

}  // namespace holdup::analysis
