#include "sim/job.hpp"

#include <numeric>

#include "sim/vouch_invariants.hpp"

namespace holdup::sim {

Job::Job(Stage& stage, Oracle& oracle, std::string name, std::size_t processes, Seeds seeds)
    : name(std::move(name)),
      processes(processes),
      stage_(stage),
      history_(oracle.history(this->name)),
      seeds_(std::move(seeds)) {}

void Job::begin_run(Nanos spread) {
  run_ = ++runs_;
  workers_ = processes.size() + stage_.random.between(1, 2);
  // With no name, nothing may tell this launch from the last, so it must not repeat any block.
  scheduler = std::make_shared<Scheduler>(runs_ * 1000);
  blocks_.clear();
  if (spread == 0) return launch();
  for (std::size_t process = 0; process < processes.size(); ++process) {
    stage_.world.after(stage_.random.between(0, spread), [this, process] {
      if (!restarting) start(process);
    });
  }
}

void Job::repeat_run() {
  run_ = stage_.random.one_in(2) ? run_ : static_cast<int>(stage_.random.between(1, runs_));
  launch();
}

void Job::launch() {
  stage_.tell("{} begins run {} with {} workers", name, run_, workers_);
  for (std::size_t process = 0; process < processes.size(); ++process) {
    abandon(process);
    start(process);
  }
}

std::vector<WorkerId> Job::workers_of(std::size_t process) const {
  if (elastic) return {blocks_.at(process), blocks_.at(process) + 1};
  std::vector<WorkerId> workers;
  for (WorkerId worker = process; worker < workers_; worker += processes.size()) workers.push_back(worker);
  return workers;
}

std::shared_ptr<Source> Job::make_source(const wire::Address& address, const wire::Launch& launch,
                                         const std::vector<WorkerId>& workers, Nanos late_by) {
  const client::Courier::Options options{name, launch.run, launch.workers, seeds_(), buffer_bytes};
  return std::make_shared<Source>(stage_, history_, address, options, workers, late_by);
}

void Job::give_block(std::size_t process) {
  const auto last = blocks_.find(process);
  if (last != blocks_.end()) {
    scheduler->dismiss(last->second, stage_.random.one_in(2) ? wire::Dismissal::lost : wire::Dismissal::stopped);
  }
  blocks_[process] = scheduler->new_block();
  if (process != 0) scheduler->vouch({blocks_[process]});
}

void Job::start(std::size_t process) {
  if (processes.at(process)) return;
  last_start = stage_.world.now();
  if (elastic) give_block(process);
  processes[process] = make_source(address(process), present_launch(), workers_of(process), lateness[process]);
  if (!coordinated || process != 0) return;
  const bool forgetful = careless && stage_.random.one_in(4);
  scheduler->appoint(processes[0], forgetful, stage_.random.one_in(2));
}

void Job::intrude(const std::string& run, Nanos late_by) {
  const bool says_elastic = careless && !elastic;
  strays.push_back(make_source(address(0), {run, says_elastic ? 0 : workers_ + 1}, {workers_}, late_by));
}

std::shared_ptr<Source> Job::add_spare(WorkerId worker) {
  const wire::Address its_own = fmt::format("{}-spare{}", name, history_.processes.size());
  return spares.emplace_back(make_source(its_own, present_launch(), {worker}, 0));
}

std::shared_ptr<Source> Job::add_launch() {
  const wire::Address its_own = fmt::format("{}-launch{}", name, history_.processes.size());
  std::vector<WorkerId> workers(elastic ? 2 * processes.size() + 1 : workers_ + 1);
  std::iota(workers.begin(), workers.end(), 0);
  return spares.emplace_back(make_source(its_own, {its_own, elastic ? 0 : workers_ + 1}, workers, 0));
}

void Job::reopen_failed_workers() {
  for (std::size_t process = 0; process < processes.size(); ++process) {
    for (const WorkerId worker : processes[process] ? workers_of(process) : std::vector<WorkerId>()) {
      const auto last_breath = [&](const History::Life& life) {
        const bool ended_there = life.process == &processes[process]->process() && life.failed == kNever;
        const Nanos until = std::min({life.closed, life.process->stopped, stage_.world.now()});
        return std::pair(life.key.worker == worker ? until - (ended_there ? kSecond : 0) : 0, ended_there);
      };
      const History::Life& last = *std::ranges::max_element(history_.lives, {}, last_breath);
      if (!last_breath(last).second) processes[process]->open(worker);
    }
  }
  const auto runs_any = [](const auto& source) { return source && !source->running().empty(); };
  if (processes.front() && std::ranges::none_of(processes, runs_any)) processes.front()->open(workers_of(0).front());
}

void Job::abandon(std::size_t process) {
  if (processes.at(process)) strays.push_back(std::move(processes[process]));
}

void Job::finish() {
  strays.clear();
  for (const auto& source : processes) {
    if (source) source->finish();
  }
}

bool Job::may_be_unaccounted_for(WorkerId worker, const std::set<WindowId>& given_up) const {
  const auto is_running = [](const History::Life& life) {
    return life.process->stopped == kNever && life.closed == kNever;
  };
  // A dismissal is stated until it is acknowledged, so it is lost if that window is given up and no list follows.
  const auto was_stated = [&](const History::Vouch& dismissed) {
    return std::ranges::any_of(dismissed.coordinator->words, [&](const History::Word& word) {
      return word.kind != wire::Statement::Kind::hello && word.filed >= window_at(dismissed.until) &&
             !given_up.contains(*word.filed);
    });
  };
  const auto has_vanished = [&](const History::Life& life) {
    const auto is_beside = [&](const History::Process& other) {
      return other.address == life.process->address && other.stopped == kNever;
    };
    const auto is_goodbye = [](const History::Word& word) {
      return word.kind == wire::Statement::Kind::goodbye && word.filed;
    };
    const auto dismisses = [&](const History::Vouch& vouch) {
      return vouch.covers(worker) && vouch.has_left() && vouch.coordinator->launch == life.process->launch &&
             was_stated(vouch) && !is_shared(history_, vouch, stage_.world.now()) && !is_reused(history_, vouch);
    };
    const auto succeeds = [&](const History::Life& other) {
      return other.key.worker == worker && other.process->launch == life.process->launch && is_running(other) &&
             other.opened > life.opened + kSliceLength;
    };
    return life.key.worker == worker && life.process->launch == present_launch() &&
           std::ranges::none_of(history_.vouches, dismisses) && std::ranges::none_of(history_.lives, succeeds) &&
           std::ranges::none_of(history_.processes, is_beside) && std::ranges::none_of(life.process->words, is_goodbye);
  };
  const auto is_unanswered = [&](const History::Vouch& vouch) {
    const auto runs_there = [&](const History::Life& life) {
      return vouch.covers(life.key.worker) && life.process->launch == vouch.coordinator->launch && is_running(life);
    };
    return vouch.first == worker && vouch.coordinator->launch == present_launch() &&
           !(vouch.has_left() && was_stated(vouch)) && std::ranges::none_of(history_.lives, runs_there);
  };
  // The cluster trusts no clock to say that an end came after a failure in another process, if it heard of the end
  // late.
  const auto failed_beside_an_end = [&](const History::Life& life) {
    const auto ends_unheard = [&](const History::Life& other) {
      const auto states_it = [&](const History::Word& word) { return word.filed == window_at(other.closed); };
      return other.key.worker == worker && other.process != life.process && other.opened < life.closed &&
             other.closed > life.closed && other.closed != kNever &&
             std::ranges::none_of(other.process->words, states_it);
    };
    const auto runs_now = [&](const History::Life& other) { return other.key.worker == worker && is_running(other); };
    return life.key.worker == worker && life.failed != kNever && life.process->launch == present_launch() &&
           std::ranges::any_of(history_.lives, ends_unheard) && std::ranges::none_of(history_.lives, runs_now);
  };
  return std::ranges::any_of(history_.lives, has_vanished) || std::ranges::any_of(history_.vouches, is_unanswered) ||
         std::ranges::any_of(history_.lives, failed_beside_an_end);
}

bool Job::is_counted_in(const cluster::Manifest& manifest) const {
  const auto counted = [&](WorkerId worker) {
    return std::ranges::count(manifest.keys, worker, &segment::Key::worker) > 0;
  };
  return std::ranges::all_of(
      processes, [&](const auto& source) { return !source || std::ranges::all_of(source->running(), counted); });
}

bool Job::done() const {
  const auto is_done = [](const auto& source) { return !source || source->done(); };
  return std::ranges::all_of(processes, is_done) && std::ranges::all_of(exiting, is_done) &&
         std::ranges::all_of(spares, is_done);
}

}  // namespace holdup::sim
