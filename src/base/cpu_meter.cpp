#include "base/cpu_meter.hpp"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <sstream>

namespace holdup {
namespace {

Nanos cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

Nanos cpu_time_of(int pid) {
  clockid_t clock = 0;
  return pid != 0 && clock_getcpuclockid(pid, &clock) == 0 ? cpu_time(clock) : 0;
}

}  // namespace

Nanos CpuMeter::thread_time() { return cpu_time(CLOCK_THREAD_CPUTIME_ID); }

// Programs of low priority leave nothing spare, as they make way only for others of their own session or control group.
std::map<int, CpuMeter::Core> CpuMeter::read_cores() const {
  cpu_set_t allowed;
  sched_getaffinity(getpid(), sizeof allowed, &allowed);
  const Nanos tick = kSecond / sysconf(_SC_CLK_TCK);
  std::map<int, Core> cores;
  std::ifstream file(root_ / "proc/stat");
  std::string line;
  std::getline(file, line);  // the sum over all cores
  while (std::getline(file, line) && line.starts_with("cpu")) {
    int core = 0;
    Nanos user = 0, nice = 0, system = 0, idle = 0, awaiting_disk = 0, irq = 0, soft_irq = 0, stolen = 0;
    std::istringstream(line.substr(3)) >> core >> user >> nice >> system >> idle >> awaiting_disk >> irq >> soft_irq >>
        stolen;
    cores[core] = {(idle + awaiting_disk) * tick, stolen * tick};
  }
  const auto is_allowed = [&](const auto& core) { return CPU_ISSET(core.first, &allowed); };
  // LXCFS lists only a container's cores, and numbers them from 0, while the mask keeps the host's numbers.
  const bool is_renumbered = !cores.empty() && cores.rbegin()->first + 1 == std::ssize(cores) &&
                             std::ranges::count_if(cores, is_allowed) < CPU_COUNT(&allowed);
  std::erase_if(
      cores, [&](const auto& core) { return is_renumbered ? core.first >= CPU_COUNT(&allowed) : !is_allowed(core); });
  return cores;
}

CpuUse CpuMeter::read(Nanos now, int member) {
  const CgroupLimits limits = read_cgroup_limits(root_);
  const Times times{.at = now,
                    .process = cpu_time(CLOCK_PROCESS_CPUTIME_ID),
                    .loop = thread_time(),
                    .member = cpu_time_of(member),
                    .group = limits.cpu_used,
                    .cores = read_cores(),
                    .weights = read_cpu_weights(root_)};
  const std::optional<Times> before = std::exchange(last_, times);
  if (!before || now <= before->at) return {};
  // A member that has been started again counts from nothing.
  const auto rate = [&](Nanos from, Nanos to) {
    return static_cast<double>(std::max<Nanos>(to - from, 0)) / static_cast<double>(now - before->at);
  };
  double cores = 0, spare = 0, stolen = 0;
  for (const auto& [number, core] : times.cores) {
    if (!before->cores.contains(number)) continue;
    cores += 1;
    spare += rate(before->cores.at(number).spare, core.spare);
    stolen += rate(before->cores.at(number).stolen, core.stolen);
  }
  const double stolen_part = cores == 0 ? 0 : stolen / cores;
  const double own = rate(before->process, times.process) + rate(before->member, times.member);
  // A group can have what its siblings leave, or else what its weight secures.
  double obtainable = cores, used_above = cores - spare;
  for (std::size_t level = 0; level < std::min(before->weights.size(), times.weights.size()); ++level) {
    const CpuWeight &then = before->weights[level], &group = times.weights[level];
    const double used = group.used && then.used ? std::max(rate(*then.used, *group.used), own) : own;
    obtainable = std::min(obtainable, std::max(cores - (used_above - used), group.cores));
    if (group.used) used_above = std::min(used_above, used);
  }
  if (limits.cores) {
    cores = std::min(cores, *limits.cores);
    spare = std::min(spare, *limits.cores - rate(before->group, times.group));
  }
  return {.cores = cores,
          .busy = std::min(std::max(cores - spare, own), cores),
          .own = own,
          .loop = rate(before->loop, times.loop),
          .withheld = std::max(cores - obtainable, 0.0),
          .stolen = stolen_part * cores};
}

}  // namespace holdup
