// A zone, or two peers, failing at once.
#include "peer/margin.hpp"
#include "sim/faults.hpp"

namespace holdup::sim {

void Faults::fail_together() {
  if (cluster_.layout.zones >= 3 || cluster_.layout.tolerate > 1)
    kinds_.insert(kinds_.end(), (kinds_.size() + 1) / 2, &Faults::strike_together);
}

std::vector<Machine*> Faults::survivable_victims() {
  std::vector<Machine*> victims = cluster_.members();
  const bool zone = cluster_.layout.zones >= 3 && (cluster_.layout.tolerate == 1 || random_.one_in(2));
  const auto says_so = [zone](const Machine* machine) {
    const peer::Margin margin = peer::margin_of(machine->status().value_or(peer::Status{}));
    return zone ? margin.zone : margin.peers == 2;
  };
  // An order to drain may be on its way to the ledger.
  if (leaving_ != nullptr || !std::ranges::all_of(victims, says_so)) return {};
  if (zone) {
    const std::string lost = any_machine().place.zone;
    std::erase_if(victims, [&](const Machine* machine) { return machine->place.zone != lost; });
  }
  while (!zone && victims.size() > 2) victims.erase(victims.begin() + random_.between(0, std::ssize(victims) - 1));
  return victims;
}

Faults::Undo Faults::strike_together() {
  enum class Blow { isolated, paused, killed, power_cut, disks_lost, disks_old };
  const std::vector<Machine*> victims = survivable_victims();
  if (victims.empty()) return nullptr;
  stage_.tell("{} peers fail together", victims.size());
  const auto blow =
      static_cast<Blow>(random_.between(0, static_cast<int>(harmed_ == nullptr ? Blow::disks_old : Blow::power_cut)));
  if (blow == Blow::isolated) return isolate(victims);
  std::vector<Undo> undos;
  for (Machine* machine : victims) {
    undos.push_back(blow == Blow::paused ? pause(*machine) : restart(*machine));
    if (blow == Blow::paused) continue;
    blow == Blow::killed ? machine->kill() : machine->cut_power();
    if (blow < Blow::disks_lost) continue;
    stage_.tell("{} loses its disk, or gets an old one", machine->address);
    machine->disk.restore(blow == Blow::disks_old ? backups_[machine->address] : Disk::Image{});
    harmed_together_.push_back(harmed_ = machine);
  }
  return [undos] {
    for (const Undo& undo : undos) undo();
  };
}

}  // namespace holdup::sim
