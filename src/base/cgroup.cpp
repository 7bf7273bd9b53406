#include "base/cgroup.hpp"

#include <algorithm>
#include <charconv>
#include <fstream>
#include <span>
#include <string>
#include <vector>

#include "base/parse.hpp"

namespace holdup {
namespace {

namespace fs = std::filesystem;

// Version 1 writes "no limit" as a number near 2^63.
constexpr std::int64_t kUnlimitedFrom = std::int64_t{1} << 60;

bool lists(std::string_view list, std::string_view item) { return std::ranges::count(split(list, ','), item) > 0; }

// The process's group in the hierarchy of a version 1 controller, or in that of version 2 if `controller` is empty.
std::optional<fs::path> own_group(const fs::path& root, std::string_view controller) {
  std::ifstream file(root / "proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {  // ID:CONTROLLERS:PATH
    const std::vector<std::string_view> fields = split(line, ':');
    if (fields.size() >= 3 && lists(fields[1], controller)) return line.substr(fields[2].data() - line.data());
  }
  return std::nullopt;
}

// A path in mountinfo has each space, tab, newline and backslash as a backslash and three octal digits.
fs::path unescaped(std::string_view field) {
  const std::vector<std::string_view> pieces = split(field, '\\');
  std::string path(pieces.front());
  for (const std::string_view piece : std::span(pieces).subspan(1)) {
    unsigned char byte = 0;
    const std::string_view digits = piece.substr(0, 3);
    std::from_chars(digits.begin(), digits.end(), byte, 8);
    path.append(1, static_cast<char>(byte)).append(piece.substr(digits.size()));
  }
  return path;
}

// Nothing for "max", -1 and the like.
std::optional<std::int64_t> next_limit(std::istream& in) {
  std::int64_t value = 0;
  return in >> value && value > 0 && value < kUnlimitedFrom ? std::optional(value) : std::nullopt;
}

std::optional<std::int64_t> cpu_used_by(const fs::path& group) {
  std::int64_t used = 0;
  if (std::ifstream(group / "cpuacct.usage") >> used) return used;
  std::string name;
  if (std::ifstream(group / "cpu.stat") >> name >> used && name == "usage_usec") return used * 1000;
  return std::nullopt;
}

template <class T>
void lower(std::optional<T>& limit, T value) {
  limit = std::min(limit.value_or(value), value);
}

}  // namespace

// In a container, the mount begins at the container's own group.
std::vector<fs::path> cgroup_directories(const fs::path& root, std::string_view controller) {
  const std::optional<fs::path> group = own_group(root, controller);
  std::ifstream file(root / "proc/self/mountinfo");
  for (std::string line; group && std::getline(file, line);) {  // ID PARENT DEVICE TOP PLACE ... TYPE SOURCE OPTIONS
    const std::vector<std::string_view> fields = split(line, ' ');
    if (fields.size() < 8) continue;
    const std::string_view type = fields[fields.size() - 3];
    if (controller.empty() ? type != "cgroup2" : type != "cgroup" || !lists(fields.back(), controller)) continue;
    const fs::path below = group->lexically_relative(unescaped(fields[3]));
    if (below.empty() || *below.begin() == "..") continue;
    std::vector<fs::path> found{root / unescaped(fields[4]).relative_path()};
    for (const fs::path& name : below) found.push_back(found.back() / name);
    return found;
  }
  return {};
}

std::vector<CpuWeight> read_cpu_weights(const fs::path& root) {
  constexpr double kDefaultWeight = 100, kDefaultShares = 1024;
  std::vector<CpuWeight> weights;
  const auto read = [&](const fs::path& group, const char* file, double one_core) {
    double weight = 0;
    if (std::ifstream(group / file) >> weight)
      weights.push_back({std::max(weight, 1.0) / one_core, cpu_used_by(group)});
  };
  for (const fs::path& group : cgroup_directories(root, "")) read(group, "cpu.weight", kDefaultWeight);
  for (const fs::path& group : cgroup_directories(root, "cpu")) {
    const bool is_root = std::ifstream(group / "release_agent").is_open();
    if (!is_root) read(group, "cpu.shares", kDefaultShares);
  }
  return weights;
}

CgroupLimits read_cgroup_limits(const fs::path& root) {
  CgroupLimits limits;
  const auto read_memory = [&](const fs::path& path) {
    std::ifstream file(path);
    if (const auto bytes = next_limit(file)) lower<std::uint64_t>(limits.memory_bytes, *bytes);
  };
  // Returns whether it is the lowest so far.
  const auto read_quota = [&](std::istream& quota_file, std::istream& period_file) {
    const auto quota = next_limit(quota_file), period = next_limit(period_file);
    if (!quota || !period) return false;
    const double cores = static_cast<double>(*quota) / static_cast<double>(*period);
    lower(limits.cores, cores);
    return limits.cores == cores;
  };
  for (const fs::path& group : cgroup_directories(root, "")) {
    read_memory(group / "memory.max");
    read_memory(group / "memory.high");
    std::ifstream both(group / "cpu.max");
    if (read_quota(both, both)) limits.cpu_used = cpu_used_by(group).value_or(0);
  }
  for (const fs::path& group : cgroup_directories(root, "memory")) read_memory(group / "memory.limit_in_bytes");
  for (const fs::path& group : cgroup_directories(root, "cpu")) {
    std::ifstream quota(group / "cpu.cfs_quota_us"), period(group / "cpu.cfs_period_us");
    if (read_quota(quota, period)) limits.cpu_used = cpu_used_by(group).value_or(0);
  }
  return limits;
}

}  // namespace holdup
