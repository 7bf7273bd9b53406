// The limits that control groups, of version 1 or 2, put on this process.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

namespace holdup {

// Each is the lowest of the process's own group and of those above it.
struct CgroupLimits {
  std::optional<std::uint64_t> memory_bytes;
  std::optional<double> cores;  // the CPU quota
  std::int64_t cpu_used = 0;    // nanoseconds, by all processes of the group that has that quota
};

// What a group's CPU weight secures it while its siblings are busy. Theirs cannot be seen from a container, so the
// default weight is taken for one core, as Kubernetes and Slurm take it.
struct CpuWeight {
  double cores = 0;
  std::optional<std::int64_t> used;  // nanoseconds, by all its processes
};

// Of each group that has siblings, from the top down to the process's own.
std::vector<CpuWeight> read_cpu_weights(const std::filesystem::path& root);
// `root` is where /proc and the groups' mounts are found.
CgroupLimits read_cgroup_limits(const std::filesystem::path& root = "/");
// The process's own group and those above it, for a controller of version 1, or in version 2 if `controller` is empty.
std::vector<std::filesystem::path> cgroup_directories(const std::filesystem::path& root, std::string_view controller);

}  // namespace holdup
