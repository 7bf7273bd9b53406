// All peers are backed up in turn, and restored.
#include "sim/upkeep/run.hpp"

namespace holdup::sim::upkeep {

Upkeep::Backups Upkeep::back_up_in_turn() {
  Backups backups;
  for (Job& job : cluster_.jobs) job.begin_run();
  const Machine* last_member = &any_machine();
  for (Machine* machine : cluster_.members()) {
    pass(random_.between(0, 3000) * kMillisecond);
    for (const auto& held : machine->boot()->reports.jobs()) backups.first_reports[held.job][machine] = held.first;
    machine->kill();
    backups.disks[machine] = machine->disk.image();
    if (machine == last_member) backups.ledger = stage_.ledger;
    machine->start();
    await_healthy();
  }
  return backups;
}

// A peer that is short of room need not fetch older reports, but keeps those of its backup until it retires them.
WindowId Upkeep::first_owed(const Machine& machine, const std::string& job,
                            const std::map<const Machine*, WindowId>& firsts) {
  if (machine.has_room_for_reports()) return std::ranges::min(std::views::values(firsts));
  const WindowId held = machine.boot()->reports.range(job).value().first;
  if (!firsts.contains(&machine)) return held;
  return std::min(held, std::max(firsts.at(&machine), retired_since_restore_[&machine][job]));
}

// It ends the run, as neither the oracle nor the census can follow the ledger back.
void Upkeep::restore(Backups backups) {
  for (Job& job : cluster_.jobs) std::ranges::fill(job.processes, nullptr);
  for (Machine* machine : cluster_.members()) machine->kill();
  stage_.world.run_for(random_.between(10, 20) * kSecond);
  stage_.tell("all peers are restored");
  backups.ledger.observer = nullptr;
  stage_.ledger = backups.ledger;
  const bool is_told = random_.one_in(2);  // the operator may forget `holdup restore`
  if (is_told) stage_.ledger.mark_restored();
  is_restored_ = true;
  std::map<std::string, WindowId> latest;
  for (Machine* machine : cluster_.members()) {
    machine->disk.restore(backups.disks.at(machine));
    machine->start();
    for (const auto& held : machine->boot()->reports.jobs()) latest[held.job] = std::max(latest[held.job], held.last);
  }
  if (!is_told) {  // the ledger may name events that were written after their holders' backups
    const Machine& oldest = *cluster_.members().front();
    order_until(peer::Order::give_up, oldest,
                [&, now = window_at(stage_.world.now())] { return record(oldest).given_up_through >= now; });
  }
  await("Healthy", [&] { return cluster_.healthy(); });
  for (const auto& [job, firsts] : backups.first_reports) {
    const WindowId last = latest[job];
    require(last != 0, job, firsts.begin()->second, "promise 2: no peer has the reports that a backup had");
    for (const Machine* machine : cluster_.members()) {
      if (!machine->status()->serves(job)) continue;
      const WindowId first = first_owed(*machine, job, firsts);
      for (const auto& [window, report] : cluster_.oracle.reports(job)) {
        require(window < first || window > last ||
                    pack(machine->boot()->reports.read(job, window, 1)) == pack(std::vector{report.published}),
                job, window,
                "promise 2: {} lacks a report that a backup had, and holds {} bytes of them from window {}",
                machine->address, machine->boot()->reports.usage().bytes,
                Stage::since_start(machine->boot()->reports.range(job).value().first));
      }
    }
  }
}

}  // namespace holdup::sim::upkeep
