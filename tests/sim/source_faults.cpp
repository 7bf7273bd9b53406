// The faults of a job's processes and workers.
#include "sim/faults.hpp"

namespace holdup::sim {
namespace {

constexpr Nanos kWithinGrace = 5 * kSecond;

struct Victim {
  explicit Victim(Cluster& cluster)
      : job(cluster.stage.random.pick(cluster.jobs)), process(cluster.stage.random.below(job.processes.size())) {}

  Job& job;
  std::size_t process;
  std::weak_ptr<Source> source = job.processes[process];
};

// Changes the victim now, and changes it back later, if it is still that same life.
template <class Change>
World::Callback for_a_while(const Victim& victim, Change change) {
  if (victim.source.expired()) return nullptr;
  change(*victim.source.lock(), true);
  return [source = victim.source, change] {
    if (!source.expired()) change(*source.lock(), false);
  };
}

}  // namespace

Faults::Undo Faults::kill_source() {
  const Victim victim(cluster_);
  stage_.tell("{} dies", victim.job.address(victim.process));
  victim.job.processes[victim.process] = nullptr;
  return [victim] {
    if (!victim.job.restarting) victim.job.start(victim.process);
  };
}

Faults::Undo Faults::pause_source() {
  const Victim victim(cluster_);
  stage_.tell("{} is paused", victim.job.address(victim.process));
  return for_a_while(victim, [](Source& source, bool on) { on ? source.loop.pause() : source.loop.resume(); });
}

Faults::Undo Faults::delay_source() {
  const Victim victim(cluster_);
  // Often just about as late as the grace, to race with the fence.
  const Nanos lateness =
      random_.one_in(2) ? random_.between(5900, 7100) * kMillisecond : random_.between(0, 8 * kSecond);
  stage_.tell("{} is {} ms late", victim.job.address(victim.process), lateness / kMillisecond);
  return for_a_while(victim, [lateness, victim](Source& source, bool on) {
    source.lateness = on ? lateness : victim.job.lateness[victim.process];
  });
}

Faults::Undo Faults::duplicate_source() {
  const Victim victim(cluster_);
  if (!victim.job.strays.empty() || victim.job.restarting) return nullptr;
  stage_.tell("{} runs twice", victim.job.address(victim.process));
  victim.job.abandon(victim.process);
  victim.job.start(victim.process);
  return [victim] { victim.job.strays.clear(); };
}

// The old run ends, dies or lingers, and the new one follows at once or later.
Faults::Undo Faults::restart_job() {
  Job& job = random_.pick(cluster_.jobs);
  // Only the time tells which of two runs is the later, so they cannot begin in the same instant.
  if (job.restarting || stage_.world.now() - job.last_start < 20 * kMillisecond) return nullptr;
  const std::uint64_t how = random_.below(3);
  job.restarting = how != 2;
  stage_.tell("{} {}", job.name, std::array{"ends", "dies", "is replaced"}.at(how));
  if (how == 0) job.finish();
  if (how == 1) std::ranges::fill(job.processes, nullptr);
  if (how == 2) job.begin_run();
  return [&job, how, repeats = random_.one_in(3)] {
    job.strays.clear();
    if (how == 2) return;
    job.restarting = false;
    repeats ? job.repeat_run() : job.begin_run();
  };
}

Faults::Undo Faults::add_stray() {
  Job& job = random_.pick(cluster_.jobs);
  if (!job.strays.empty() || job.restarting) return nullptr;
  const std::string run = random_.one_in(3) ? fmt::format("stray{}", started_) : job.run_name();
  stage_.tell("{} gets a stray of run '{}'", job.name, run);
  job.intrude(run, punctual_ || random_.one_in(2) ? 0 : random_.between(0, kWithinGrace));
  return [&job, dies = random_.one_in(2)] {
    if (dies) job.strays.clear();
    for (const auto& stray : job.strays) stray->finish();
  };
}

Faults::Undo Faults::end_source() {
  const Victim victim(cluster_);
  return replace_process(victim.job, victim.process);
}

// It ends in good order, and is started again.
Faults::Undo Faults::replace_process(Job& job, std::size_t process) {
  const std::weak_ptr<Source> source = job.processes[process];
  if (source.expired() || job.restarting) return nullptr;
  stage_.tell("{} ends", job.address(process));
  source.lock()->finish();
  return [this, &job, process, source] {
    if (job.restarting || job.processes[process] != source.lock()) return;
    stage_.tell("{} starts again", job.address(process));
    job.exiting.push_back(std::move(job.processes[process]));
    job.start(process);
  };
}

Faults::Undo Faults::end_worker() {
  const Victim victim(cluster_);
  if (victim.source.expired()) return nullptr;
  const std::vector<WorkerId> running = victim.source.lock()->running();
  if (running.empty()) return nullptr;
  const WorkerId worker = random_.pick(running);
  const bool ends = gentle_ || !random_.one_in(4);
  stage_.tell("{}'s worker {} {}", victim.job.name, worker, ends ? "ends" : "is abandoned");
  ends ? victim.source.lock()->end(worker) : victim.source.lock()->abandon(worker);
  return [this, victim, worker] {
    if (victim.source.expired()) return;
    stage_.tell("{}'s worker {} opens again", victim.job.name, worker);
    victim.source.lock()->open(worker);
  };
}

// All its workers end, and one is opened again just as the job is given a last window.
Faults::Undo Faults::rest_job() {
  Job& job = random_.pick(cluster_.jobs);
  std::vector<std::pair<std::weak_ptr<Source>, WorkerId>> resting;
  for (const auto& source : job.processes) {
    for (const WorkerId worker : source ? source->running() : std::vector<WorkerId>()) {
      source->end(worker);
      resting.emplace_back(source, worker);
    }
  }
  if (resting.empty()) return nullptr;
  stage_.tell("{} rests", job.name);
  const auto open = [](const auto& life) {
    if (const auto source = life.first.lock()) source->open(life.second);
  };
  const auto first = random_.pick(resting);
  cluster_.oracle.on_closing(job.name, [open, first] { open(first); });
  return [open, resting] { std::ranges::for_each(resting, open); };
}

// For good, while its process runs on.
Faults::Undo Faults::finish_worker() {
  const Victim victim(cluster_);
  if (victim.source.expired()) return nullptr;
  const std::vector<WorkerId> running = victim.source.lock()->running();
  if (running.size() < 2) return nullptr;
  stage_.tell("{}'s worker {} finishes", victim.job.name, running.back());
  victim.source.lock()->end(running.back());
  return nullptr;
}

// It outlasts the process's restarts. Within the grace, it also outlasts the faults.
Faults::Undo Faults::keep_late() {
  const Victim victim(cluster_);
  const auto set = [this, victim](Nanos lateness) {
    stage_.tell("{} is {} ms late from now on", victim.job.address(victim.process), lateness / kMillisecond);
    victim.job.lateness[victim.process] = lateness;
    if (const auto& source = victim.job.processes[victim.process]) source->lateness = lateness;
  };
  set(random_.between(0, gentle_ ? kWithinGrace : 10 * kSecond));
  return [set, victim] { set(std::min(victim.job.lateness[victim.process], kWithinGrace)); };
}

// A worker ends. Its process is then cut off, or all peers die, and it opens the worker again and exits unheard.
Faults::Undo Faults::exit_in_outage() {
  const Victim victim(cluster_);
  if (victim.source.expired() || victim.source.lock()->running().empty()) return nullptr;
  const WorkerId worker = victim.source.lock()->running().front();
  stage_.tell("{}'s worker {} ends before an outage", victim.job.name, worker);
  victim.source.lock()->end(worker);
  return [this, victim, worker] {
    if (victim.source.expired()) return;
    victim.source.lock()->open(worker);
    if (healed_) return;
    // While a peer is gone for good, no other may restart without an operator's help.
    const bool all_die = std::ranges::count(kinds_, &Faults::replace) == 0 && random_.one_in(3);
    sustain([this, victim, mend = all_die ? cut_all_power() : cut_off(victim.job.address(victim.process))] {
      if (victim.job.processes[victim.process] == victim.source.lock()) {
        stage_.tell("{} exits", victim.job.address(victim.process));
        victim.job.processes[victim.process] = nullptr;
      }
      mend();
      sustain([victim] {
        if (!victim.job.restarting) victim.job.start(victim.process);
      });
    });
  };
}

// A new run begins, and the old one ends in good order some time later.
Faults::Undo Faults::overlap_runs() {
  Job& job = random_.pick(cluster_.jobs);
  if (job.restarting || stage_.world.now() - job.last_start < 20 * kMillisecond) return nullptr;
  stage_.tell("{} surges", job.name);
  std::vector<std::shared_ptr<Source>> old(job.processes.size());
  old.swap(job.processes);
  job.exiting.insert(job.exiting.end(), old.begin(), old.end());
  job.begin_run(random_.one_in(2) ? 0 : kSecond);
  return [old] {
    for (const auto& source : old) {
      if (source) source->finish();
    }
  };
}

// A worker ends, and a spare may run it for a while. Its first process then fails, and so takes the end back.
Faults::Undo Faults::take_end_back() {
  const Victim victim(cluster_);
  if (victim.source.expired() || victim.source.lock()->running().empty()) return nullptr;
  const WorkerId worker = victim.source.lock()->running().back();
  stage_.tell("{}'s worker {} ends in doubt", victim.job.name, worker);
  victim.source.lock()->end_now(worker);
  if (random_.one_in(2)) sustain([spare = victim.job.add_spare(worker)] { spare->finish(); });
  return [this, victim, worker] {
    if (victim.source.expired()) return;
    stage_.tell("{} takes the end of worker {} back", victim.job.address(victim.process), worker);
    victim.source.lock()->take_back(worker);
    if (random_.one_in(2)) sustain(replace_process(victim.job, victim.process));
  };
}

Faults::Undo Faults::fail_over() {
  const Victim victim(cluster_);
  if (victim.source.expired() || victim.source.lock()->running().empty()) return nullptr;
  const WorkerId worker = victim.source.lock()->running().back();
  fail_over_from(victim.job, victim.source, worker, static_cast<int>(random_.between(1, 4)));
  return nullptr;
}

// The owner may be cut off, and ends or abandons the worker. A spare takes it, and in its turn may die instead.
void Faults::fail_over_from(Job& job, const std::weak_ptr<Source>& owner, WorkerId worker, int times) {
  if (const auto source = owner.lock()) {
    stage_.tell("worker {} leaves {}", worker, source->address());
    if (!healed_ && random_.one_in(2)) sustain(cut_off(source->address()));
    random_.one_in(3) ? source->abandon(worker) : source->end(worker);
    if (std::ranges::count(job.spares, source) > 0) {
      random_.one_in(2) ? source->finish() : void(std::erase(job.spares, source));
    }
  }
  if (healed_ || job.restarting || times == 0) return;
  sustain([this, &job, worker, times] {
    if (healed_ || job.restarting || !job.present_launch().may_have(worker)) return;
    sustain([this, &job, worker, times, spare = std::weak_ptr(job.add_spare(worker))] {
      fail_over_from(job, spare, worker, times - 1);
    });
  });
}

// It is cut off from its start, and its buffer may be full before its hello.
std::shared_ptr<Source> Faults::add_unheard_spare(Job& job, WorkerId worker) {
  const std::size_t usual = job.buffer_bytes;
  if (random_.one_in(3)) job.buffer_bytes = random_.between(2, 8) * kKiB;
  std::shared_ptr<Source> spare = job.add_spare(worker);
  job.buffer_bytes = usual;
  sustain(cut_off(spare->address()));
  return spare;
}

// A process is cut off, and spares take all its workers. It runs on, and opens one of them anew.
Faults::Undo Faults::outlive_successors() {
  const Victim victim(cluster_);
  if (victim.source.expired() || victim.source.lock()->running().empty()) return nullptr;
  sustain([this, victim, workers = victim.source.lock()->running()] {
    if (healed_ || victim.job.restarting || victim.source.expired()) return;
    stage_.tell("{} is replaced, and runs on", victim.job.address(victim.process));
    for (const WorkerId worker : workers) {
      if (!victim.job.present_launch().may_have(worker)) continue;
      const auto spare = random_.one_in(4) ? add_unheard_spare(victim.job, worker) : victim.job.add_spare(worker);
      sustain([spare] { spare->finish(); });
    }
    victim.source.lock()->end_now(workers.front());
    victim.source.lock()->open(workers.front());
  });
  return cut_off(victim.job.address(victim.process));
}

// Each trouble shows best where there are few others.
void Faults::keep_to_some_of(const std::vector<Fault>& kinds) {
  kinds_ = kinds;
  if (random_.one_in(2)) kinds_ = {random_.pick(kinds), random_.pick(kinds)};
}

void Faults::keep_to_lives() {
  gentle_ = true;
  keep_to_some_of({&Faults::end_source, &Faults::end_source, &Faults::end_worker, &Faults::end_worker,
                   &Faults::keep_late, &Faults::pause_all, &Faults::pause_one, &Faults::stop_ledger});
  longest_ = random_.between(1, 12) * kSecond * pace_;
  for (Job& job : cluster_.jobs) {
    for (std::size_t process = 0; process < job.processes.size(); ++process) {
      if (random_.one_in(2)) job.lateness[process] = random_.between(0, kWithinGrace);
    }
  }
}

void Faults::keep_to_rests() {
  gentle_ = true;
  kinds_ = {&Faults::end_worker, &Faults::rest_job};
  longest_ = random_.between(1, 25) * kSecond;
}

void Faults::crowd() {
  odds_ = random_.between(1, 6);
  longest_ = random_.between(kSecond, random_.one_in(2) ? 2 * kSecond : 12 * kSecond);
}

void Faults::keep_to_lost_news() {
  const std::vector lives{&Faults::end_worker,    &Faults::end_worker,       &Faults::end_source,
                          &Faults::finish_worker, &Faults::duplicate_source, &Faults::fail_over,
                          &Faults::take_end_back, &Faults::exit_in_outage,   &Faults::outlive_successors};
  const std::vector troubles{&Faults::cut_all_power, &Faults::cut_all_power, &Faults::add_stray,
                             &Faults::restart_job,   &Faults::pause_source,  &Faults::pause_all,
                             &Faults::cut_source,    &Faults::overlap_runs};
  kinds_ = {random_.pick(lives), random_.pick(lives), random_.pick(troubles)};
  if (kinds_.back() == &Faults::add_stray && random_.one_in(2)) kinds_.push_back(&Faults::lag_ledger);
  if (kinds_.back() == &Faults::pause_all && random_.one_in(4)) kinds_.push_back(&Faults::lose_two_for_good);
  if (random_.one_in(2)) kinds_.push_back(&Faults::keep_late);
  if (random_.one_in(4)) cluster_.jobs.front().buffer_bytes = random_.between(6, 16) * kKiB;
  odds_ = random_.between(2, 8) * pace_;
}

void Faults::keep_to_sources() {
  keep_to_launches();
  punctual_ = false;
  kinds_.insert(kinds_.end(),
                {&Faults::keep_late, &Faults::keep_late, &Faults::delay_source, &Faults::end_source,
                 &Faults::end_worker, &Faults::fail_over, &Faults::fail_over, &Faults::outlive_successors});
  longest_ = random_.between(1, 12) * kSecond;
}

void Faults::keep_to_launches() {
  punctual_ = true;
  keep_to_some_of({&Faults::restart_job, &Faults::restart_job, &Faults::kill_source, &Faults::duplicate_source,
                   &Faults::add_stray, &Faults::end_source, &Faults::end_worker, &Faults::overlap_runs,
                   &Faults::take_end_back});
  longest_ = random_.between(1, 4) * kSecond;
}

}  // namespace holdup::sim
