#include "sim/cluster.hpp"

#include "peer/hazards.hpp"

namespace holdup::sim {
namespace {

// A source costs a holder up to a block for each slice and watermark, and needs the horizon and a few windows more.
constexpr std::uint64_t kScarceBytesPerSource =
    store::kBlockBytes * (kSlicesPerWindow + 1) * (analysis::kHorizonWindows + 6);

}  // namespace

Layout Layout::draw(Random& random) {
  Layout layout;
  while (layout.is_plain()) {
    layout.zones = std::array{0, 0, 0, 2, 3, 3, 3, 4}[random.below(8)];
    layout.tolerate = random.one_in(3) ? 2 : 1;
    layout.uneven = random.one_in(3);
    layout.splits = random.one_in(2);
  }
  return layout;
}

Cluster::Cluster(Stage& stage, bool scarce, const Machine::Settings& usual, const Layout& layout,
                 std::size_t least_jobs)
    : stage(stage), settings(usual), layout(layout) {
  Random& random = stage.random;
  const std::int64_t least = layout.tolerate == 1 ? 4 : 5;
  const std::int64_t peers = layout.tolerate == 1 && random.one_in(layout.is_plain() && !Stage::of_fleets ? 2 : 6)
                                 ? 3
                                 : random.between(least, 6);
  if (!layout.is_plain()) stage.tell("{} zones, to tolerate {}", layout.zones, layout.tolerate);
  const std::size_t job_count = std::max<std::size_t>(Stage::of_fleets   ? random.between(1, 6)
                                                      : random.one_in(4) ? 2
                                                                         : 1,
                                                      least_jobs);
  if (Stage::of_fleets) settings.fleet_above = random.below(job_count);
  const std::size_t processes = random.between(1, job_count == 1 ? 3 : 2);
  if (scarce) settings.segment_bytes = kScarceBytesPerSource * job_count * processes;

  while (std::ssize(machines) < peers) add_machine();
  while (jobs.size() < job_count) add_job(processes);
  for (Job& job : jobs) job.named = !random.one_in(3);
  if (scarce && random.one_in(2)) jobs.front().buffer_bytes = random.between(8, 64) * kKiB;
}

Job& Cluster::add_job(std::size_t processes) {
  const auto seeds = [this] {
    std::vector<wire::Address> addresses;
    addresses.reserve(machines.size());
    for (const Machine& machine : machines) addresses.push_back(machine.address);
    return addresses;
  };
  return jobs.emplace_back(stage, oracle, fmt::format("job{}", jobs.size()), processes, seeds);
}

Machine& Cluster::add_machine() {
  Machine& machine = machines.emplace_back(stage, fmt::format("peer{}", machines.size()), settings);
  Random& random = stage.random;
  if (layout.zones > 0) {
    const bool anywhere = layout.uneven && std::ssize(machines) > layout.zones;
    machine.place.zone =
        fmt::format("zone{}", anywhere ? random.below(layout.zones) : (machines.size() - 1) % layout.zones);
    stage.tell("{} is in {}", machine.address, machine.place.zone);
  }
  machine.place.tolerate = layout.tolerate;
  if (layout.splits && !random.one_in(4)) machine.place.split = {0, 0, random.one_in(3) ? 1U : 2U};
  machine.start();
  return machine;
}

std::vector<Machine*> Cluster::members() {
  std::vector<Machine*> found;
  for (Machine& machine : machines) {
    if (!machine.retired) found.push_back(&machine);
  }
  return found;
}

bool Cluster::all_ready() { return std::ranges::all_of(members(), &Machine::ready); }

bool Cluster::healthy() {
  return all_ready() && std::ranges::any_of(members(), [](const Machine* machine) {
           const auto status = machine->status();
           return status && peer::hazards(*status).empty();
         });
}

bool Cluster::are_enough(const std::vector<Machine*>& copies, const std::vector<Machine*>& among) const {
  std::map<std::string, int> peers_in;
  std::size_t apart = 0;
  for (const Machine* machine : among) {
    if (!machine->draining) apart += ++peers_in[machine->place.zone] <= layout.tolerate ? 1 : 0;
  }
  const auto is_elsewhere = [&](const Machine* machine) { return machine->place.zone != copies.front()->place.zone; };
  return std::ssize(copies) > layout.tolerate &&
         (apart < layout.least_peers() || std::ranges::any_of(copies, is_elsewhere));
}

}  // namespace holdup::sim
