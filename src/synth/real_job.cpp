#include "synth/real_job.hpp"

#include <algorithm>

#include "base/cores.hpp"
#include "synth/worker.hpp"

namespace holdup::synth {
namespace {

constexpr double kCoreLoad = 0.33;     // a worker three times slower is then at its limit
constexpr double kMachineLoad = 0.25;  // for workers that share cores; their sockets need about as much again

double default_load(const Settings& settings, const Placement& placement) {
  const auto on_this_host = std::ranges::count(placement.hosts, placement.host_of(settings.own[0], settings.workers));
  const double neighbours = 1.0 * settings.workers * on_this_host / placement.hosts.size();
  return neighbours <= usable_cores() ? kCoreLoad : kMachineLoad * usable_cores() / neighbours;
}

double nanos_per_round() {
  constexpr std::uint64_t kRounds = 50'000;
  volatile std::uint64_t features = 0;
  Nanos best = kForever;
  for (int trial = 0; trial < 20; ++trial) {
    const Nanos begin = unix_now();
    features = compute(features, kRounds);
    best = std::min(best, unix_now() - begin);
  }
  return 1.0 * best / kRounds;
}

}  // namespace

Outcome run_real_job(const Settings& settings, const Placement& placement, double load, Control& control) {
  const double nanos_per_record =
      (load > 0 ? load : default_load(settings, placement)) * kSecond / Pace(settings).records_per_second;
  std::optional<Mesh> mesh = connect_mesh(settings, placement, nanos_per_record / nanos_per_round(), control.stop);
  if (!mesh) return {};

  Recording recording(settings, std::to_string(mesh->terms.start));
  control.on_start(mesh->terms.start);
  Outcome outcome = run_parts(settings.own.size(), control.stop, [&](std::size_t index) {
    return Worker(settings, mesh->terms, settings.own[index], mesh->links[index], recording, control.stop).run();
  });
  recording.close(outcome);
  return outcome;
}

}  // namespace holdup::synth
