#pragma once

#include <filesystem>
#include <map>

#include "base/cgroup.hpp"
#include "base/cpu_use.hpp"
#include "base/units.hpp"

namespace holdup {

// Measures this process's use of the CPU, and what others leave it. It belongs to the event loop's thread.
class CpuMeter {
 public:
  // `root` is where /proc and the control groups' mounts are found.
  explicit CpuMeter(std::filesystem::path root = "/") : root_(std::move(root)) {}

  // The use since the last call, so the first has none. `member` is the process id of the ledger's member, or 0.
  CpuUse read(Nanos now, int member);

  // For how long the calling thread has run.
  static Nanos thread_time();

 private:
  struct Core {
    Nanos spare = 0, stolen = 0;
  };
  struct Times {
    Nanos at = 0, process = 0, loop = 0, member = 0, group = 0;
    std::map<int, Core> cores;  // that the process may run on
    std::vector<CpuWeight> weights;
  };

  std::map<int, Core> read_cores() const;

  std::filesystem::path root_;
  std::optional<Times> last_;
};

}  // namespace holdup
