// A master hands tasks of unlike sizes to whichever worker is free, in generations: the next begins when the last
// result of this one is in. A slow worker takes fewer tasks, is no busier than the rest, and hurts only at the end.
#include <algorithm>

#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr double kTaskRecords = 400, kTaskSpread = 0.35;

// A task's tag is its number of records.
Task<> do_tasks(Worker& worker, double mean_cost) {
  const Filter any;
  for (;;) {
    const std::optional<Message> task = co_await worker.take(Op::work, any);
    co_await worker.run(Op::work, task->tag, mean_cost * task->tag / kTaskRecords, 0.15);
    worker.send(task->from, 0);
  }
}

Task<> hand_out_tasks(Worker& master, WorkerId size, double mean_cost) {
  const Filter any;
  const WorkerId tasks = 5 * size / 2;
  std::deque<WorkerId> free;
  std::ranges::copy(numbers(0, size), std::back_inserter(free));
  for (;;) {
    const Nanos began = master.now();
    co_await master.run(Op::merge, tasks, 0.2 * mean_cost, 0.1);
    for (WorkerId unsent = tasks, results = 0; results < tasks; ++results) {
      for (; unsent > 0 && !free.empty(); --unsent, free.pop_front()) {
        master.send(free.front(), 0, static_cast<std::uint32_t>(kTaskRecords * master.random().jitter(kTaskSpread)));
      }
      const std::optional<Message> result = co_await master.take(Op::merge, any);
      co_await master.run(Op::merge, 4, 0.8 * mean_cost / tasks);
      free.push_back(result->from);
    }
    master.output(began);
    master.complete(began);
  }
}

}  // namespace

Job task_queue(WorkerId size) {
  const Nanos step = std::max<Nanos>(100, Nanos{2} * size) * kMillisecond;
  const double mean_cost = static_cast<double>(step) / 4;
  Job job = alike(size, step, [=](Worker& worker) { return do_tasks(worker, mean_cost); });
  job.hub = job.add_apart([=](Worker& worker) { return hand_out_tasks(worker, size, mean_cost); });
  job.keyed = false;
  return job;
}

}  // namespace holdup::accuracy
