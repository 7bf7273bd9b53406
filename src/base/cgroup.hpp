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

// `root` is where /proc and the groups' mounts are found.
CgroupLimits read_cgroup_limits(const std::filesystem::path& root = "/");
// The process's own group and those above it, for a controller of version 1, or in version 2 if `controller` is empty.
std::vector<std::filesystem::path> cgroup_directories(const std::filesystem::path& root, std::string_view controller);

}  // namespace holdup
