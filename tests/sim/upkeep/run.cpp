#include "sim/upkeep/run.hpp"

#include "peer/hazards.hpp"

namespace holdup::sim::upkeep {

std::uint64_t Upkeep::play() {
  cluster_.settings.memory.ledger = 1;  // it forgets a job as soon as that has ended
  cluster_.settings.segment_bytes = random_.one_in(3) ? tight_bytes_ : kGiB;
  for (Machine* machine : cluster_.members()) restart(*machine, cluster_.settings);
  if (random_.one_in(3)) any_machine().settings.segment_bytes = tight_bytes_;
  for (Machine* machine : cluster_.members()) restart(*machine, machine->settings);
  await_healthy();
  for (Job& job : cluster_.jobs) {
    job.buffer_bytes = 64 * kMiB;
    job.begin_run();
  }
  pass(random_.between(15, 45) * kSecond);
  if (cluster_.jobs.size() > 1) forget(cluster_.jobs.back());
  if (idle_) forget(cluster_.jobs.front());

  std::vector<void (Upkeep::*)()> steps{&Upkeep::replace_disk,
                                        &Upkeep::replace_disk_behind_an_absence,
                                        &Upkeep::replace_disks,
                                        &Upkeep::squeeze_disk,
                                        &Upkeep::replace_disk_over_bad_links,
                                        &Upkeep::give_up_and_return,
                                        &Upkeep::lower_and_raise_budgets,
                                        &Upkeep::drain,
                                        &Upkeep::drain_full_disk,
                                        &Upkeep::hang_disk,
                                        &Upkeep::deliver_backlog,
                                        &Upkeep::damage_reports,
                                        &Upkeep::fail_reads,
                                        &Upkeep::export_slowly};
  return take_some_of(steps);
}

std::uint64_t Upkeep::play_chores() {
  Machine::Settings& usual = cluster_.settings;
  usual.segment_bytes = 2 * tight_bytes_;
  if (random_.one_in(2)) usual.reports.windows = kFewReportWindows;
  Machine::Settings odd = usual;
  if (random_.one_in(2)) {
    odd.segment_bytes = tight_bytes_;
  } else {
    odd.segment_memory.max_segments = tight_bytes_ / store::kBlockBytes;
  }
  const Machine* small = &any_machine();
  for (Machine* machine : cluster_.members()) restart(*machine, machine == small ? odd : usual);
  await_healthy();
  for (Job& job : cluster_.jobs) {
    job.buffer_bytes = 64 * kMiB;
    job.begin_run();
  }
  pass(random_.between(15, 60) * kSecond);
  const std::uint64_t fingerprint =
      take_some_of({&Upkeep::restart_in_turn, &Upkeep::replace_at_a_new_address, &Upkeep::give_up_keepers,
                    &Upkeep::rest_a_job, &Upkeep::replace_disk, &Upkeep::drain});
  if (usual.reports.windows != kFewReportWindows && random_.one_in(2)) restore(back_up_in_turn());
  return fingerprint ^ random_.next();
}

std::uint64_t Upkeep::take_some_of(const std::vector<void (Upkeep::*)()>& steps) {
  for (std::int64_t left = random_.between(1, 4); left > 0; --left) {
    (this->*random_.pick(steps))();
    await_healthy();
  }

  for (Job& job : cluster_.jobs) job.finish();
  await("the last reports",
        [&] { return std::ranges::all_of(cluster_.jobs, &Job::done) && cluster_.oracle.caught_up(); });
  await("every peer to have every report", [&] {
    return std::ranges::all_of(cluster_.members(), [&](const Machine* machine) {
      return cluster_.oracle.check_archive(*machine, /*may_be_full=*/true, census_.excused_reports(*machine));
    });
  });
  cluster_.oracle.check_reports();
  return random_.next();
}

void Upkeep::pass(Nanos duration) {
  for (const Nanos end = stage_.world.now() + duration; stage_.world.now() < end;) {
    if (stage_.world.now() < slow_until_) slowed_->boot()->loop.hang_disk_for(kSlowDisk);
    stage_.world.run_for(kUpkeepTick);
    is_restored_ ? note_retirements() : census_.observe();
  }
}

// The ledger has only each peer's last.
void Upkeep::note_retirements() {
  for (const Machine* machine : cluster_.members()) {
    for (const auto& [job, floor] : census_.retired_reports(*machine))
      retired_since_restore_[machine][job] = std::max(retired_since_restore_[machine][job], floor);
  }
}

void Upkeep::tell_hazards() {
  for (const Machine* machine : cluster_.members()) {
    if (const auto status = machine->status())
      stage_.tell("{}: {}", machine->address, fmt::join(peer::hazards(*status), "; "));
  }
}

void Upkeep::await(const char* what, const std::function<bool()>& condition) {
  stage_.tell("waiting for {}", what);
  // Copying is held to a pace: twice that at which the events came.
  for (const Nanos deadline = stage_.world.now() + kStepWithin + (stage_.world.now() - World::kStart) / 2; !condition();
       pass(kUpkeepTick)) {
    if (stage_.world.now() < deadline) continue;
    tell_hazards();
    throw Violation(fmt::format("no progress: waited in vain for {}", what));
  }
}

void Upkeep::await_healthy() {
  pass(kNewsSpreadsWithin);
  await("Healthy", [&] { return cluster_.healthy(); });
  census_.check_healthy();
}

Machine& Upkeep::any_machine(const Machine* except) {
  std::vector<Machine*> members = cluster_.members();
  std::erase(members, except);
  return *random_.pick(members);
}

// Slow enough for an early Healthy to be caught out.
void Upkeep::restart(Machine& machine, Machine::Settings settings) {
  machine.kill();
  machine.settings = settings;
  machine.set_conditions(0, disk_delay_);
  machine.start();
}

void Upkeep::empty(Machine& machine) {
  stage_.tell("{} loses its disk", machine.address);
  machine.kill();
  machine.disk.restore({});
  census_.forget(machine);
  machine.start();
}

cluster::PeerRecord Upkeep::record(const Machine& machine) const {
  return unpack<cluster::PeerRecord>(*stage_.ledger.contents().at(cluster::keys::peer(machine.address)).value);
}

void Upkeep::order_until(peer::Order order, const Machine& about, const std::function<bool()>& done) {
  await("an order to be taken", [&] {
    if (random_.one_in(8) && !done()) any_machine(&about).order(order, about.address);
    return done();
  });
}

}  // namespace holdup::sim::upkeep
