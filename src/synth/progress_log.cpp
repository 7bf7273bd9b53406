#include "synth/progress_log.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <array>

#include "base/descriptor.hpp"
#include "synth/job.hpp"

namespace holdup::synth {
namespace {

struct MachineTimes {
  std::int64_t idle_ms = 0, steal_ms = 0;
};

// Of all cores, since the machine started.
MachineTimes read_machine_times() {
  enum Column { idle = 3, io_wait = 4, steal = 7 };
  std::ifstream stat("/proc/stat");
  std::string label;
  std::array<std::int64_t, steal + 1> ticks{};
  stat >> label;
  for (std::int64_t& count : ticks) stat >> count;
  const std::int64_t tick_ms = 1000 / sysconf(_SC_CLK_TCK);
  return {(ticks[idle] + ticks[io_wait]) * tick_ms, ticks[steal] * tick_ms};
}

}  // namespace

ProgressLog::ProgressLog(const std::string& path) {
  if (path.empty()) return;
  file_.open(path, std::ios::app);
  check_call(file_ ? 0 : -1, "write " + path);
}

void ProgressLog::add(WorkerId worker, Nanos time, const Progress& progress) {
  if (!file_.is_open()) return;
  std::vector<std::string> outputs;
  outputs.reserve(progress.outputs.size());
  for (const auto [due, latency] : progress.outputs) {
    outputs.push_back(fmt::format("[{},{}]", due / kMillisecond, latency / kMillisecond));
  }
  const MachineTimes machine = read_machine_times();
  const std::string line = fmt::format(
      R"({{"worker":{},"at_ms":{},"records":{},"outputs":[{}],"work_ms":{},"held_off_ms":{},"flight_ms":{},"from":{},)"
      R"("idle_ms":{},"steal_ms":{}}})",
      worker, time / kMillisecond, progress.records, fmt::join(outputs, ","), progress.work / kMillisecond,
      progress.held_off / kMillisecond, progress.longest_flight / kMillisecond, progress.slowest_sender,
      machine.idle_ms, machine.steal_ms);
  const std::scoped_lock lock(mutex_);
  file_ << line << '\n' << std::flush;
}

void ProgressLog::on_acknowledged(void* context, WorkerId worker, WindowId window, std::uint64_t /*events*/) {
  ProgressLog& log = *static_cast<ProgressLog*>(context);
  const std::scoped_lock lock(log.mutex_);
  auto& [last, at] = log.last_acknowledged_[worker];
  if (window < last) return;
  if (window > last && last != 0) {
    log.file_ << fmt::format(R"({{"worker":{},"window":{},"acknowledged_ms":{}}})", worker, last,
                             (at - window_start(last + 1)) / kMillisecond)
              << '\n';
  }
  last = window;
  at = unix_now();
}

}  // namespace holdup::synth
