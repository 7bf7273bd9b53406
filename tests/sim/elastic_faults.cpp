// The comings and goings of an elastic job's processes.
#include "sim/faults.hpp"

namespace holdup::sim {

using wire::Dismissal;

void Faults::autoscale() {
  const std::size_t times = 1 + kinds_.size() / random_.between(1, 3);
  kinds_.insert(kinds_.end(), times, &Faults::add_process);
}

// A process joins, and later leaves or dies. Its coordinator may hear of either early or late.
Faults::Undo Faults::add_process() {
  Job& job = random_.pick(cluster_.jobs);
  if (!job.elastic || job.restarting) return nullptr;
  const bool orderly = gentle_ || singly_;
  const std::shared_ptr<Scheduler> scheduler = job.scheduler;
  const bool reuses = job.reuses_blocks && !orderly && random_.one_in(2);
  const auto block = reuses ? scheduler->reused_block(random_) : Scheduler::Block{scheduler->new_block()};
  const auto process = std::make_shared<std::optional<std::weak_ptr<Source>>>();  // set once it starts or is called off
  const auto start = [this, &job, scheduler, block, process, orderly] {
    if (*process || job.scheduler != scheduler || job.restarting) return;
    const WorkerId worker = block.first + random_.below(2);
    *process = !orderly && random_.one_in(3) ? add_unheard_spare(job, worker) : job.add_spare(worker);
  };
  const auto gone = std::make_shared<bool>(false);
  const Nanos apart = random_.one_in(2) ? 0 : random_.between(0, 1500 * kMillisecond);
  if (!orderly && !reuses && random_.one_in(5)) {
    start();
    stage_.world.after(apart, [scheduler, block, gone] {
      if (!*gone) scheduler->vouch(block);
    });
  } else {
    scheduler->vouch(block);
    if (orderly || !random_.one_in(8)) stage_.world.after(apart, start);
  }
  return [this, &job, scheduler, block, process, orderly, start, gone] {
    if (orderly) start();
    *gone = true;
    const std::shared_ptr<Source> source =
        std::exchange(*process, std::weak_ptr<Source>()).value_or(std::weak_ptr<Source>()).lock();
    const bool dies = !orderly && random_.one_in(2);
    const Undo leave = [this, &job, source = std::weak_ptr(source), dies] {
      if (source.expired()) return;
      stage_.tell("{} {}", source.lock()->address(), dies ? "dies" : "leaves");
      dies ? void(std::erase(job.spares, source.lock())) : source.lock()->finish();
    };
    const Undo dismiss = [scheduler, block, lost = !orderly && random_.one_in(2)] {
      scheduler->dismiss(block.first, lost ? Dismissal::lost : Dismissal::stopped);
    };
    const bool warned = random_.one_in(2);
    (warned ? dismiss : leave)();
    const Undo& rest = warned ? leave : dismiss;
    (orderly && warned) ? stage_.world.after(random_.between(0, 5 * kSecond), rest) : sustain(rest);
  };
}

}  // namespace holdup::sim
