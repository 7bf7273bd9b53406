#pragma once

#include "api/windows.hpp"
#include "cli/cluster.hpp"
#include "traces/perfetto_writer.hpp"
#include "traces/scratch.hpp"

namespace holdup::cli {

// For a bundle that is only to be drawn. The events of other workers may be in it all the same.
struct Shown {
  std::string workers;  // such as 0-3,37; empty for all
  traces::PerfettoLimit limit;
};

// Fetches a job's bundle into an empty file, and returns the windows that it has. If a peer falls silent or fails, the
// download goes on from the slice that it had reached, at that peer or another. Throws as Cluster::with_peer does, or
// as the limit of `shown` does.
api::Windows download_bundle(Cluster& cluster, const std::string& job, api::Windows asked, traces::ScratchFile& file,
                             const std::string& resource = "bundle", std::optional<Shown> shown = {});

}  // namespace holdup::cli
