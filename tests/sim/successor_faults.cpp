// Processes that run on unheard for longer than the cluster waits for them, beside whatever might make it forget them.
#include <ranges>

#include "sim/faults.hpp"

namespace holdup::sim {

void Faults::keep_to_successors() {
  punctual_ = true;
  const std::vector stories{&Faults::restart_unheard, &Faults::overlap_unheard, &Faults::relaunch_without,
                            &Faults::join_while_cut_off};
  const std::vector troubles{&Faults::end_worker, &Faults::cut_source, &Faults::pause_one};
  kinds_ = {random_.pick(stories)};
  if (random_.one_in(2)) kinds_.push_back(random_.pick(troubles));
  odds_ = 30;
  longest_ = 4 * kSecond;
  for (Job& job : cluster_.jobs) job.buffer_bytes = 16 * kKiB;
}

void Faults::later(Nanos time, Undo step) {
  stage_.world.after(time, [this, step = std::move(step)] {
    if (!healed_) step();
  });
}

// Until the faults end.
void Faults::cut_off_for_good(const Source& source) { active_[++started_] = cut_off(source.address()); }

// A process is cut off until its buffer overflows. Long after that it ends, and its successor is never heard.
Faults::Undo Faults::restart_unheard() {
  Job& job = random_.pick(cluster_.jobs);
  const std::size_t process = random_.below(job.processes.size());
  if (!job.processes[process] || !troubled_.insert(&job).second) return nullptr;
  const Undo mend = cut_off(job.address(process));
  stage_.world.after(random_.between(2, 5) * kSecond, mend);
  later(random_.between(6, 40) * kSecond, [this, &job, process] {
    const std::vector<WorkerId> workers = job.processes[process]->running();
    stage_.tell("{} ends, and its successors are not heard", job.address(process));
    job.exiting.emplace_back(std::move(job.processes[process]))->finish();
    active_[++started_] = [&job, process] { job.start(process); };
    later(random_.between(200, 5000) * kMillisecond, [this, &job, workers] {
      for (const WorkerId worker : workers) {
        const std::shared_ptr<Source> successor = job.add_spare(worker);
        cut_off_for_good(*successor);
        active_[++started_] = [successor] { successor->finish(); };
      }
    });
  });
  return nullptr;
}

// A newer launch takes the job, and is cut off while the older one runs on. It ends once it is heard again.
Faults::Undo Faults::overlap_unheard() {
  Job& job = random_.pick(cluster_.jobs);
  if (!troubled_.insert(&job).second) return nullptr;
  const std::shared_ptr<Source> newer = job.add_launch();
  later(random_.between(500, 6000) * kMillisecond, [this, newer] { cut_off_for_good(*newer); });
  active_[++started_] = [newer] { newer->finish(); };
  return nullptr;
}

// A process is cut off. Some time later the others end, and the job is launched again beside it.
Faults::Undo Faults::relaunch_without() {
  Job& job = random_.pick(cluster_.jobs);
  if (!job.elastic || !troubled_.insert(&job).second) return nullptr;
  const std::shared_ptr<Source> left = job.add_spare(job.scheduler->new_block());
  later(2 * kSecond, [this, left] { cut_off_for_good(*left); });
  later(random_.between(2000, 9000) * kMillisecond, [this, &job] {
    job.finish();
    later(random_.between(1500, 4000) * kMillisecond, [&job] {
      for (auto& source : job.processes) job.exiting.push_back(std::move(source));
      job.begin_run();
    });
  });
  active_[++started_] = [left] { left->finish(); };
  return nullptr;
}

// All processes are cut off, and another joins meanwhile. Only the first comes back, which may be the coordinator.
Faults::Undo Faults::join_while_cut_off() {
  Job& job = random_.pick(cluster_.jobs);
  const auto is_running = [](const auto& source) { return source != nullptr; };
  if (!job.elastic || !std::ranges::all_of(job.processes, is_running) || !troubled_.insert(&job).second) return nullptr;
  for (const auto& source : job.processes | std::views::drop(1)) cut_off_for_good(*source);
  stage_.world.after(random_.between(12, 20) * kSecond, cut_off(job.address(0)));
  later(random_.between(1, 4) * kSecond, [this, &job] {
    const WorkerId first = job.scheduler->new_block();
    job.scheduler->vouch({first});
    active_[++started_] = [joiner = job.add_spare(first)] { joiner->finish(); };
  });
  return nullptr;
}

}  // namespace holdup::sim
