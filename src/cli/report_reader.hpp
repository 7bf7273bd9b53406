// Reads many reports for a command that adds them up, from a cluster or from a file.
#pragma once

#include <set>

#include "cli/cluster.hpp"

namespace holdup::cli {

struct ReportReader {
  // Goes on at another peer if one fails.
  void read(Cluster& cluster, const std::string& job, api::Windows range) const;
  // Analyses whatever `holdup analyze` takes.
  void read_file(const std::string& path) const;

  std::set<std::string, std::less<>> fields;  // that `take` needs, beside `window`
  std::function<void(const Json& report)> take;
};

// Those of an entry of /api/v1/jobs that have reports. Throws Error if none of `range` is among them.
api::Windows reported_windows(const Json& job, api::Windows range);

}  // namespace holdup::cli
