#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/units.hpp"

namespace holdup::cluster {

// What a peer can tell of the cluster's room for jobs.
struct Admission {
  std::optional<std::size_t> room;       // for jobs of eight workers, if that has been measured
  std::string reason;                    // why jobs are refused, in words that follow "because"
  std::map<std::string, Nanos> refused;  // the jobs that are, and for how long each has been
};

}  // namespace holdup::cluster
