// Peers are restarted, given up, drained and replaced.
#include "sim/upkeep/run.hpp"

namespace holdup::sim::upkeep {

void Upkeep::give_up_and_return() {
  for (std::int64_t left = random_.between(1, 2); left > 0; --left) {
    Machine& machine = any_machine();
    machine.kill();
    order_until(peer::Order::give_up, machine,
                [&, before = record(machine).given_up_through] { return record(machine).given_up_through > before; });
    machine.start();
    await_healthy();
  }
  replace_disks();
}

// Each answers pings for a while before it has read the ledger.
void Upkeep::restart_in_turn() {
  for (Machine* machine : cluster_.members()) {
    stage_.fabric.cut(machine->address, LedgerServer::kAddress);
    restart(*machine, machine->settings);
    pass(random_.between(0, 3000) * kMillisecond);
    stage_.fabric.mend(machine->address, LedgerServer::kAddress);
    await_healthy();
  }
}

void Upkeep::replace_at_a_new_address() {
  if (cluster_.machines.size() == kMostMachines) return;
  Machine& dead = any_machine();
  const bool rests = random_.one_in(2);
  if (rests) end_jobs(cluster_.jobs.size());
  dead.kill();
  pass(random_.between(10, rests ? 120 : 30) * kSecond);
  cluster_.add_machine();
  order_until(peer::Order::remove, dead, [&] { return record(dead).duty == cluster::Duty::removed; });
  dead.retired = true;
  await_healthy();
  for (Job& job : cluster_.jobs) {
    if (rests) job.begin_run();
  }
}

// A job's keepers all stop. No window is open meanwhile, so no events are lost.
void Upkeep::give_up_keepers() {
  const Job& job = cluster_.jobs.front();
  std::vector<Machine*> away, rest;
  for (Machine* machine : cluster_.members())
    (cluster_.oracle.serves(*machine, job.name) ? away : rest).push_back(machine);
  if (rest.size() < layout_.least_peers()) return give_up_and_return();
  end_jobs(cluster_.jobs.size());
  for (Machine* machine : away) machine->kill();
  for (const Machine* machine : away) {
    await("an order to be taken", [&] {
      if (random_.one_in(8)) random_.pick(rest)->order(peer::Order::give_up, machine->address);
      return record(*machine).is_given_up();
    });
  }
  pass(random_.between(5, 40) * kSecond);
  for (Machine* machine : away) machine->start();
  await_healthy();
  pass(2 * cluster::kGrace);  // past the windows that were given up
  for (Job& each : cluster_.jobs) each.begin_run();
}

void Upkeep::lower_and_raise_budgets() {
  Machine& machine = any_machine();
  const Machine::Settings usual = machine.settings;
  Machine::Settings lowered = usual;
  lowered.reports.bytes = kFewReportBytes;
  if (random_.one_in(2)) lowered.segment_bytes = tight_bytes_;
  stage_.tell("{} gets {} bytes for segments, and few for reports", machine.address, lowered.segment_bytes);
  restart(machine, lowered);
  await("a lower budget to be kept", [&] { return machine.boot()->segments.usage().bytes <= lowered.segment_bytes; });
  await_healthy();
  if (random_.one_in(2)) {
    pass(random_.between(0, 20) * kSecond);
    await_healthy();
    empty(any_machine(&machine));
    await_healthy();
  }
  stage_.tell("{} gets its budgets back", machine.address);
  restart(machine, usual);
  // Its earlier reports then come later than its events.
  census_.slowed = slowed_ = &machine;
  slow_until_ = stage_.world.now() + kSlowFor;
  if (std::vector<Machine*> staying = cluster_.members(); staying.size() > layout_.least_peers() && random_.one_in(2)) {
    Machine& leaving = any_machine(&machine);
    std::erase(staying, &leaving);
    retire({&leaving}, staying);
  }
  await_healthy();
  slow_until_ = 0;
  census_.slowed = nullptr;
}

void Upkeep::drain() {
  std::vector<Machine*> staying = cluster_.members(), leaving;
  const auto count = static_cast<std::size_t>(random_.between(1, 3));
  if (cluster_.machines.size() + count > kMostMachines) return;
  while (leaving.size() < count) {
    leaving.push_back(random_.pick(staying));
    std::erase(staying, leaving.back());
  }
  while (staying.size() < layout_.least_peers()) staying.push_back(&cluster_.add_machine());
  await_healthy();
  if (staying.size() == layout_.least_peers()) drain_one_too_many(leaving, staying);
  retire(leaving, staying);
}

void Upkeep::retire(const std::vector<Machine*>& leaving, const std::vector<Machine*>& staying) {
  for (Machine* machine : leaving) {
    order_until(peer::Order::drain, *machine, [&] { return record(*machine).duty == cluster::Duty::draining; });
    machine->draining = true;
  }
  for (Machine* machine : leaving) {
    await("the drain", [&] {
      return std::ranges::any_of(machine->status()->peers, [&](const peer::PeerState& peer) {
        return peer.address == machine->address && peer.drained;
      });
    });
    census_.check_drained(*machine, staying);
    if (leaving.size() == 1 && machine->disk.capacity_bytes == Disk::kRoomy &&
        random_.one_in(3)) {  // the operator is in no hurry
      pass(random_.between(5, 20) * kSecond);
      await_healthy();
      census_.check_drained(*machine, staying);
    }
    order_until(peer::Order::remove, *machine, [&] { return record(*machine).duty == cluster::Duty::removed; });
    machine->kill();
    machine->retired = true;
  }
}

void Upkeep::drain_full_disk() {
  if (cluster_.machines.size() == kMostMachines) return;
  Machine& full = any_machine();
  cluster_.add_machine();
  await_healthy();
  std::vector<Machine*> staying = cluster_.members();
  std::erase(staying, &full);
  stage_.tell("{}'s disk is full", full.address);
  full.disk.capacity_bytes = full.disk.used_bytes();
  pass(random_.between(0, 5) * kSecond);
  retire({&full}, staying);
}

// Orders for all of these and one more are given at once, each at another peer. Whichever is refused stays.
void Upkeep::drain_one_too_many(std::vector<Machine*>& leaving, std::vector<Machine*>& staying) {
  leaving.push_back(staying.back());
  staying.pop_back();
  for (Machine* machine : leaving) machine->order(peer::Order::drain, machine->address);
  pass(kNewsSpreadsWithin);
  const auto refused = std::ranges::find_if(
      leaving, [&](const Machine* machine) { return record(*machine).duty == cluster::Duty::active; });
  if (refused == leaving.end()) throw Violation("promise of copies: drains were accepted that leave too few peers");
  staying.push_back(*refused);
  leaving.erase(refused);
}

}  // namespace holdup::sim::upkeep
