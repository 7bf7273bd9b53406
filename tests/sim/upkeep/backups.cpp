// All peers are backed up in turn, and restored.
#include "sim/upkeep/run.hpp"

namespace holdup::sim::upkeep {

Upkeep::Backups Upkeep::back_up_in_turn() {
  Backups backups;
  for (Job& job : cluster_.jobs) job.begin_run();
  const Machine* last_member = &any_machine();
  std::vector<Machine*> left = cluster_.members();
  // Peers come and go between the copies in half of the runs.
  for (std::int64_t until_change = random_.between(1, 2 * std::ssize(left)); !left.empty();) {
    Machine* machine = random_.pick(left);
    pass(random_.between(0, 3000) * kMillisecond);
    for (const auto& held : machine->boot()->reports.jobs()) backups.first_reports[held.job][machine] = held.first;
    machine->kill();
    backups.disks[machine] = machine->disk.image();
    if (machine == last_member || backups.disks.size() == 1) backups.ledger = stage_.ledger;
    if (machine != backups.unnamed) backups.unnamed = nullptr;
    machine->start();
    await_healthy();
    if (--until_change == 0 && cluster_.machines.size() < kMostMachines)
      left.push_back(backups.unnamed = &change_peers());
    std::erase_if(left, [&](const Machine* each) { return each == machine || each->retired; });
  }
  for (auto& [job, firsts] : backups.first_reports)
    std::erase_if(firsts, [](const auto& each) { return each.first->retired; });
  std::erase_if(backups.first_reports, [](const auto& job) { return job.second.empty(); });
  return backups;
}

// Returns the one that it has added.
Machine& Upkeep::change_peers() {
  Machine& added = cluster_.add_machine();
  await_healthy();
  if (random_.one_in(2)) {
    Machine& leaving = any_machine(&added);
    std::vector<Machine*> staying = cluster_.members();
    std::erase(staying, &leaving);
    retire({&leaving}, staying);
    await_healthy();
  }
  return added;
}

// A peer that is short of room need not fetch older reports, but keeps those of its backup until it retires them.
WindowId Upkeep::first_owed(const Machine& machine, const std::string& job,
                            const std::map<const Machine*, WindowId>& firsts) {
  if (machine.has_room_for_reports()) return std::ranges::min(std::views::values(firsts));
  const WindowId held = machine.boot()->reports.range(job).value().first;
  if (!firsts.contains(&machine)) return held;
  return std::min(held, std::max(firsts.at(&machine), retired_since_restore_[&machine][job]));
}

// Told of the restore, the others must wait for any peer that one of them can name. `latest` gets each
// job's last report in any copy.
void Upkeep::start_from(const Backups& backups, bool is_told, std::map<std::string, WindowId>& latest) {
  const auto start = [&](Machine& machine) {
    machine.disk.restore(backups.disks.at(&machine));
    machine.start();
    for (const auto& held : machine.boot()->reports.jobs()) latest[held.job] = std::max(latest[held.job], held.last);
  };
  Machine* late = is_told && random_.one_in(2) ? &any_machine(backups.unnamed) : nullptr;
  for (Machine* machine : cluster_.members()) {
    if (machine != late) start(*machine);
  }
  if (late == nullptr) return;
  stage_.world.run_for(random_.between(10, 20) * kSecond);
  start(*late);
}

// A job that has a report left goes on from it.
void Upkeep::check_chains() {
  for (const Machine* machine : cluster_.members()) {
    store::ReportStore& reports = machine->boot()->reports;
    for (const store::ReportStore::Range& held : reports.jobs()) {
      for (const store::Published& report : reports.read(held.job, held.first + 1, SIZE_MAX)) {
        const auto& earlier = cluster_.oracle.reports(held.job);
        const bool is_new =
            !earlier.contains(report.window) || pack(earlier.at(report.window).published) != pack(report);
        require(!is_new || report.previous == 0 || report.report().find(R"("previous":"")") == std::string::npos,
                held.job, report.window, "a restore has made the job forget its past, though {} has earlier reports",
                machine->address);
      }
    }
  }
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
  start_from(backups, is_told, latest);
  for (const Machine& gone : cluster_.machines) {
    const auto is_listed = [&] {
      return stage_.ledger.contents().contains(cluster::keys::peer(gone.address)) &&
             record(gone).duty != cluster::Duty::removed;
    };
    if (!gone.retired || !is_listed()) continue;
    order_until(peer::Order::give_up, gone, [&] { return record(gone).is_given_up(); });
    order_until(peer::Order::remove, gone, [&] { return !is_listed(); });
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
  pass(10 * kSecond);
  check_chains();
}

}  // namespace holdup::sim::upkeep
