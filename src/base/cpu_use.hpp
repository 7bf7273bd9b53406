#pragma once

#include "base/pack.hpp"

namespace holdup {

// How a peer's CPU was used over some time. All figures but the reports are numbers of cores.
struct CpuUse {
  double cores = 0;     // that it may run on, or its quota if that is less; 0 if nothing has been measured
  double busy = 0;      // of those, taken by any program
  double own = 0;       // by the peer and its ledger member
  double loop = 0;      // by its event loop, which can have only one
  double reports = 0;   // that it published in a second meanwhile
  double withheld = 0;  // of its cores, those that other control groups take, and that its weight cannot win back
  double stolen = 0;    // of those that are busy, by a hypervisor
  MSGPACK_DEFINE(cores, busy, own, loop, reports, withheld, stolen)
};

}  // namespace holdup
