#include "sim/faults.hpp"

#include "cluster/records.hpp"

namespace holdup::sim {
namespace {

constexpr std::size_t kMaxMachines = 7;
constexpr Nanos kSlowCommit = 10 * kMillisecond;

std::optional<cluster::PeerRecord> record_of(const LedgerServer& ledger, const Machine& machine) {
  const auto found = ledger.contents().find(cluster::keys::peer(machine.address));
  if (found == ledger.contents().end()) return std::nullopt;
  return unpack<cluster::PeerRecord>(*found->second.value);
}

void stutter(World& world, Machine& machine, const std::shared_ptr<bool>& lasting, bool stopping) {
  if (!*lasting) return;
  if (machine.boot() != nullptr) stopping ? machine.boot()->loop.pause() : machine.boot()->loop.resume();
  world.after((stopping ? 90 : 10) * kMillisecond,
              [&world, &machine, lasting, stopping] { stutter(world, machine, lasting, !stopping); });
}

}  // namespace

Faults::Faults(Cluster& cluster, bool singly, int pace)
    : cluster_(cluster),
      stage_(cluster.stage),
      random_(stage_.random),
      singly_(singly),
      odds_(random_.between(3, 20) * pace),
      longest_(random_.between(1, 12) * kSecond * pace),
      pace_(pace),
      wrong_clock_(&any_machine()) {
  std::vector<Fault> all{&Faults::kill,           &Faults::cut_power,    &Faults::crash_in_disk_call,
                         &Faults::pause_one,      &Faults::starve,       &Faults::lose_disk,
                         &Faults::roll_back_disk, &Faults::corrupt_file, &Faults::slow_disk,
                         &Faults::fail_sync,      &Faults::fill_disk,    &Faults::set_clock_wrong,
                         &Faults::isolate_one,    &Faults::slow_network, &Faults::join,
                         &Faults::drain};
  if (!singly) {
    all.insert(
        all.end(),
        {&Faults::lose_disk, &Faults::cut_all_power, &Faults::cut_links, &Faults::cut_links, &Faults::drop_frames,
         &Faults::stop_ledger, &Faults::doubt_commits, &Faults::lag_ledger, &Faults::kill_source, &Faults::pause_source,
         &Faults::delay_source, &Faults::duplicate_source, &Faults::restart_job, &Faults::add_stray, &Faults::replace,
         &Faults::lose_two_for_good, &Faults::move_addresses, &Faults::skip_revisions, &Faults::fail_reads});
  }
  for (std::int64_t left = random_.between(1, 8); left > 0; --left) kinds_.push_back(random_.pick(all));
  // Lives come and go beside whatever else fails.
  for (const Fault kind : {&Faults::end_source, &Faults::end_worker, &Faults::finish_worker, &Faults::keep_late,
                           &Faults::restart_job, &Faults::pause_all, &Faults::exit_in_outage, &Faults::overlap_runs,
                           &Faults::take_end_back, &Faults::fail_over}) {
    if (!singly && random_.one_in(7)) kinds_.push_back(kind);
  }
}

void Faults::inject() {
  if (random_.one_in(4 * odds_)) {
    const Machine& machine = any_machine();
    backups_[machine.address] = machine.disk.image();
  }
  if (!random_.one_in(odds_)) return;
  const auto still_slow = [](const Machine* machine) { return machine->boot()->loop.commit_backlog() > kSlowCommit; };
  if (singly_ && (!active_.empty() || !cluster_.all_ready() || std::ranges::any_of(cluster_.members(), still_slow)))
    return;
  sustain((this->*random_.pick(kinds_))());
}

void Faults::sustain(Undo undo) {
  if (!undo) return;
  active_[++started_] = std::move(undo);
  stage_.world.after(random_.between(1, random_.one_in(3) ? 300 * kMillisecond : longest_),
                     [this, id = started_] { end(id); });
}

void Faults::end(std::uint64_t id) {
  if (const auto fault = active_.extract(id)) fault.mapped()();
}

void Faults::heal() {
  stage_.tell("all faults end");
  healed_ = true;
  while (!active_.empty()) end(active_.begin()->first);
  for (Machine* machine : cluster_.members()) machine->start();
  for (Job& job : cluster_.jobs) job.reopen_failed_workers();
}

bool Faults::operate() {
  std::erase_if(harmed_together_, [](const Machine* machine) { return machine->ready(); });
  if (harmed_ != nullptr && !beyond_repair_ && harmed_together_.empty() && harmed_->ready()) harmed_ = nullptr;
  if (replaced_ && leaving_ == nullptr && cluster_.healthy()) {
    stage_.tell("{} has been made good", harmed_->address);
    to_give_up_.clear();
    harmed_ = nullptr;
    replaced_ = beyond_repair_ = false;
  }
  if (healed_) give_up_lost_peers();
  if (leaving_ == nullptr) return to_give_up_.empty();
  const auto record = record_of(stage_.ledger, *leaving_);
  if (!record) return false;
  const cluster::Duty duty = record->duty;
  if (duty == cluster::Duty::removed) {
    leaving_->kill();
    std::exchange(leaving_, nullptr)->retired = true;
  } else if (random_.one_in(4)) {
    const auto status = leaving_->status();
    const bool drained = status && std::ranges::any_of(status->peers, [&](const peer::PeerState& peer) {
                           return peer.address == leaving_->address && peer.drained;
                         });
    if (drained || leaving_->retired) {
      any_machine().order(peer::Order::remove, leaving_->address);
    } else if (duty == cluster::Duty::active) {
      any_machine().order(peer::Order::drain, leaving_->address);
    }
  }
  return false;
}

void Faults::give_up_lost_peers() {
  std::erase_if(to_give_up_,
                [&](const Machine* lost) { return record_of(stage_.ledger, *lost)->given_up_through != 0; });
  if (!to_give_up_.empty() && random_.one_in(4)) any_machine().order(peer::Order::give_up, to_give_up_.back()->address);
}

Machine& Faults::any_machine() {
  std::vector<Machine*> members = cluster_.members();
  return *random_.pick(members);
}

// The machine whose disk may be harmed now.
Machine* Faults::expendable_machine() {
  if (harmed_ == nullptr) harmed_ = &any_machine();
  return harmed_->retired ? nullptr : harmed_;
}

Faults::Undo Faults::restart(Machine& machine) {
  return [&machine] { machine.start(); };
}

Faults::Undo Faults::kill() {
  Machine& machine = any_machine();
  machine.kill();
  return restart(machine);
}

Faults::Undo Faults::cut_power() {
  Machine& machine = any_machine();
  machine.cut_power();
  return restart(machine);
}

Faults::Undo Faults::crash_in_disk_call() {
  Machine& machine = any_machine();
  machine.crash_in_disk_call(random_.one_in(2));
  return restart(machine);
}

Faults::Undo Faults::cut_all_power() {
  for (Machine* machine : cluster_.members()) machine->cut_power();
  ++stage_.ledger.outages;
  return [this] {
    --stage_.ledger.outages;
    for (Machine* machine : cluster_.members()) stage_.world.after(random_.between(0, kSecond), restart(*machine));
  };
}

Faults::Undo Faults::pause_one() { return pause(any_machine()); }

Faults::Undo Faults::pause(Machine& machine) {
  if (machine.boot() == nullptr) return nullptr;
  stage_.tell("{} is paused", machine.address);
  machine.boot()->loop.pause();
  return [this, &machine] {
    stage_.tell("{} resumes", machine.address);
    if (machine.boot() != nullptr) machine.boot()->loop.resume();
  };
}

Faults::Undo Faults::pause_all() {
  std::vector<Undo> resumptions;
  for (Machine* machine : cluster_.members()) {
    if (Undo undo = pause(*machine)) resumptions.push_back(std::move(undo));
  }
  return [resumptions] {
    for (const Undo& undo : resumptions) undo();
  };
}

Faults::Undo Faults::starve() {
  Machine& machine = any_machine();
  stage_.tell("{} runs for 10 ms in every 100", machine.address);
  const auto lasting = std::make_shared<bool>(true);
  stutter(stage_.world, machine, lasting, true);
  return [this, &machine, lasting] {
    stage_.tell("{} runs freely", machine.address);
    *lasting = false;
    if (machine.boot() != nullptr) machine.boot()->loop.resume();
  };
}

Faults::Undo Faults::lose_disk() {
  Machine* machine = expendable_machine();
  if (machine == nullptr) return nullptr;
  stage_.tell("{} loses its disk", machine->address);
  machine->kill();
  machine->disk.restore({});
  return restart(*machine);
}

Faults::Undo Faults::roll_back_disk() {
  Machine* machine = expendable_machine();
  if (machine == nullptr) return nullptr;
  stage_.tell("{} gets an old disk", machine->address);
  machine->kill();
  machine->disk.restore(backups_[machine->address]);
  return restart(*machine);
}

Faults::Undo Faults::corrupt_file() {
  Machine* machine = expendable_machine();
  if (machine == nullptr || machine->disk.list().empty()) return nullptr;
  beyond_repair_ = true;
  std::vector<std::string> names = machine->disk.list();
  const std::string& name = random_.one_in(2) ? names.back() : random_.pick(names);
  stage_.tell("{}'s {} is corrupted", machine->address, name);
  machine->disk.corrupt(name);
  // The peer cannot know yet, so it is the one failure from here on.
  if (singly_) kinds_ = {&Faults::corrupt_file};
  return nullptr;
}

Faults::Undo Faults::slow_disk() {
  Machine& machine = any_machine();
  machine.set_conditions(machine.clock_error(), random_.between(10, singly_ ? 100 : 500) * kMillisecond);
  stage_.tell("{}'s disk takes {} ms", machine.address, machine.disk_delay() / kMillisecond);
  return [&machine] { machine.set_conditions(machine.clock_error(), kMillisecond); };
}

Faults::Undo Faults::fail_sync() {
  Machine& machine = any_machine();
  stage_.tell("{}'s syncs fail", machine.address);
  stage_.stopped_taking[machine.address] = kNever;
  machine.disk.failing_syncs = static_cast<int>(random_.between(1, 20));
  return [this, &machine] {
    machine.disk.failing_syncs = 0;
    random_.one_in(2) ? machine.kill() : machine.cut_power();
    machine.start();
  };
}

// They pass, so they harm no disk, and may strike all at once.
Faults::Undo Faults::fail_reads() {
  const std::vector<Machine*> struck = singly_ || random_.one_in(2) ? std::vector{&any_machine()} : cluster_.members();
  for (Machine* machine : struck) {
    stage_.tell("{}'s reads fail", machine->address);
    machine->disk.unreadable = true;
  }
  return [this, struck] {
    for (Machine* machine : struck) {
      stage_.tell("{}'s reads work", machine->address);
      machine->disk.unreadable = false;
      if (machine->boot() == nullptr && !healed_) machine->start();
    }
  };
}

Faults::Undo Faults::fill_disk() {
  Machine& machine = any_machine();
  stage_.tell("{}'s disk is full", machine.address);
  machine.disk.capacity_bytes = machine.disk.used_bytes() + random_.below(4 * store::kBlockBytes);
  return [this, &machine] {
    stage_.tell("{}'s disk has room", machine.address);
    machine.disk.capacity_bytes = Disk::kRoomy;
  };
}

Faults::Undo Faults::set_clock_wrong() {
  Machine& machine = *wrong_clock_;
  machine.set_conditions((random_.one_in(2) ? 3600 : -3600) * kSecond, machine.disk_delay());
  stage_.tell("{}'s clock is {} s off", machine.address, machine.clock_error() / kSecond);
  return [this, &machine] {
    stage_.tell("{}'s clock is right", machine.address);
    machine.set_conditions(0, machine.disk_delay());
  };
}

Faults::Undo Faults::join() {
  if (cluster_.machines.size() < kMaxMachines) cluster_.add_machine();
  return nullptr;
}

Faults::Undo Faults::drain() {
  if (leaving_ != nullptr || cluster_.machines.size() >= kMaxMachines) return nullptr;
  leaving_ = &any_machine();
  if (cluster_.members().size() == cluster_.layout.least_peers()) cluster_.add_machine();
  return nullptr;
}

Faults::Undo Faults::replace() {
  if (leaving_ != nullptr || harmed_ != nullptr || cluster_.machines.size() >= kMaxMachines || !cluster_.all_ready())
    return nullptr;
  leaving_ = expendable_machine();
  stage_.tell("{} is gone for good", leaving_->address);
  leaving_->cut_power();
  leaving_->retired = beyond_repair_ = replaced_ = lost_a_peer_ = true;
  cluster_.add_machine();
  // Should another holder of its windows restart before they are sealed, only the operator can decide.
  const auto restarts = [](Fault kind) {
    return kind == &Faults::kill || kind == &Faults::cut_power || kind == &Faults::crash_in_disk_call ||
           kind == &Faults::cut_all_power || kind == &Faults::fail_sync || kind == &Faults::move_addresses ||
           kind == &Faults::strike_together;
  };
  if (std::ranges::any_of(kinds_, restarts)) to_give_up_.push_back(leaving_);
  kinds_.push_back(&Faults::lose_disk);  // as soon as the cluster says that it may
  return nullptr;
}

Faults::Undo Faults::lose_two_for_good() {
  if (leaving_ != nullptr || harmed_ != nullptr || cluster_.machines.size() >= kMaxMachines || !cluster_.all_ready())
    return nullptr;
  for (int lost = 0; lost < 2; ++lost) {
    harmed_ = to_give_up_.emplace_back(&any_machine());
    stage_.tell("{} is gone for good", harmed_->address);
    harmed_->retired = beyond_repair_ = lost_a_peer_ = true;
  }
  cluster_.oracle.excuse_reports(to_give_up_, cluster_.members());
  for (Machine* lost : to_give_up_) lost->cut_power();
  while (cluster_.members().size() < cluster_.layout.least_peers()) cluster_.add_machine();
  return nullptr;
}

}  // namespace holdup::sim
