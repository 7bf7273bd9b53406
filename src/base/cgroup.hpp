// The limits that control groups, of version 1 or 2, put on this process.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace holdup {

// Each is the lowest of the process's own group and of those above it.
struct CgroupLimits {
  std::optional<std::uint64_t> memory_bytes;
  std::optional<double> cores;  // the CPU quota
};

// `root` is where /proc and the groups' mounts are found.
CgroupLimits read_cgroup_limits(const std::filesystem::path& root = "/");

}  // namespace holdup
