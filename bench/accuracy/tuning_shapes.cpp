#include <algorithm>

#include "shapes.hpp"

namespace holdup::accuracy {
namespace {

// Larger jobs take longer steps, which keeps their traces short.
Nanos step_for(WorkerId size) { return std::max<Nanos>(10, size) * kMillisecond; }

Job barrier(WorkerId size) {
  const Nanos step = std::max<Nanos>(10, size * size / 24) * kMillisecond;
  return stepped(size, step, [size](Worker& worker, std::uint32_t number) {
    std::vector<WorkerId> others = numbers(0, size);
    std::erase(others, worker.id());
    return swap(worker, others, size - 1, number);
  });
}

Exchange all_reduce(WorkerId size) {
  return [size](Worker& worker, std::uint32_t) { return worker.collective(Op::exchange, 1, size); };
}

Job collective(WorkerId size) { return stepped(size, step_for(size), all_reduce(size)); }

Job ring(WorkerId size) {
  return stepped(size, step_for(size), [size](Worker& worker, std::uint32_t number) {
    return swap(worker, {(worker.id() + 1) % size}, 1, number);
  });
}

// Left, right, up and down, on a grid that wraps around.
std::vector<WorkerId> neighbours(WorkerId id, WorkerId size) {
  const auto row = static_cast<WorkerId>(std::sqrt(size));
  return {(id + 1) % size, (id + size - 1) % size, (id + row) % size, (id + size - row) % size};
}

Task<> halo_exchange(Worker& worker, std::uint32_t number, WorkerId size) {
  co_await swap(worker, neighbours(worker.id(), size), 4, number);
  if (number % 10 == 9) co_await worker.collective(Op::exchange, 1, size);
}

Job halo(WorkerId size) {
  return stepped(size, step_for(size),
                 [size](Worker& worker, std::uint32_t number) { return halo_exchange(worker, number, size); });
}

// As MPI does with large messages: post the receive, block in the send until the other side has, then wait.
Task<> rendezvous_exchange(Worker& worker, std::uint32_t number, WorkerId size) {
  const std::vector<WorkerId> around = neighbours(worker.id(), size);
  for (std::uint32_t direction = 0; direction < around.size(); ++direction) {
    worker.grant(around[direction ^ 1U]);
    co_await worker.await_grant(Op::exchange, around[direction]);
    co_await swap(worker, numbers(around[direction], 1), 1, number, direction);
  }
}

Job rendezvous(WorkerId size) {
  return stepped(size, 2 * step_for(size),
                 [size](Worker& worker, std::uint32_t number) { return rendezvous_exchange(worker, number, size); });
}

Job long_steps(WorkerId size) {
  size = std::min<WorkerId>(size, 24);
  Job job = stepped(size, 2500 * kMillisecond, [size](Worker& worker, std::uint32_t number) {
    return size % 8 == 0 ? all_reduce(size)(worker, number) : swap(worker, numbers(0, size), size, number);
  });
  job.add_apart(absorb);
  job.heartbeat = 100 * kMillisecond;
  return job;
}

Task<> aggregate(Worker& worker, WorkerId size, Nanos step) {
  const Filter any;
  for (std::uint32_t number = 0;; ++number) {
    for (WorkerId taken = 0; taken < size; ++taken) {
      co_await worker.take(Op::merge, any);
      co_await worker.run(Op::merge, 100, 0.2 * static_cast<double>(step) / size);
    }
    for (WorkerId to = 0; to < size; ++to) worker.send(to, 0, number);
  }
}

Job parameter_server(WorkerId size) {
  Job job = stepped(size, step_for(size),
                    [size](Worker& worker, std::uint32_t number) { return swap(worker, {size}, 1, number); });
  job.hub = job.add_apart([size](Worker& worker) { return aggregate(worker, size, step_for(size)); });
  return job;
}

// Every worker runs every stage.
std::vector<Stage> shared(WorkerId size) {
  size = std::min<WorkerId>(size, 24);
  return {{Op::source, 0.12, 0, size}, {Op::work, 0.28, 0, size}, {Op::sink, 0.12, 0, size}};
}

WorkerId width(WorkerId size, WorkerId stages) { return std::max<WorkerId>(3, size / stages); }

std::vector<Stage> roles(WorkerId size, double source, double work, double sink) {
  const WorkerId each = width(size, 3);
  return in_a_row({{Op::source, source, 0, each}, {Op::work, work, 0, each}, {Op::sink, sink, 0, each}});
}

Job funnel(WorkerId size) {
  const WorkerId each = width(size, 3);
  const auto stages = in_a_row({{Op::source, 0.2, 0, each}, {Op::work, 0.5, 0, each}, {Op::merge, 0.6, 0, 1}});
  return streaming({{stages, true, Pressure::credits}});
}

// The second branch is busier than the first, and healthy.
Job branches(WorkerId size) {
  const auto first = roles(size * 2 / 3, 0.2, 0.5, 0.3);
  const WorkerId each = width(size, 6);
  const auto second = in_a_row({{Op::parse, 0.3, 0, each}, {Op::update, 0.75, 0, each}}, 3 * first[0].width);
  return streaming({{first, true, Pressure::credits}, {second, true, Pressure::waits}});
}

constexpr Nanos kFlush = 20 * kMillisecond;

constexpr Shape kTuningShapes[] = {
    {"barrier", barrier},
    {"collective", collective},
    {"ring", ring},
    {"halo", halo},
    {"rendezvous", rendezvous},
    {"long-steps", long_steps},
    {"parameter-server", parameter_server},
    {"epochs",
     [](WorkerId size) {
       return streaming({{shared(size), false, Pressure::none, 2}});
     }},
    {"credits",
     [](WorkerId size) {
       return streaming({{shared(size), false, Pressure::credits}});
     }},
    {"credits-roles",
     [](WorkerId size) {
       return streaming({{roles(size, 0.7, 0.7, 0.7), false, Pressure::credits}});
     }},
    {"waits-roles",
     [](WorkerId size) {
       return streaming({{roles(size, 0.3, 0.8, 0.4), false, Pressure::waits}});
     }},
    {"paced-credits",
     [](WorkerId size) {
       return streaming({{shared(size), true, Pressure::credits}});
     }},
    {"paced-queues",
     [](WorkerId size) {
       return streaming({{shared(size), true}});
     }},
    {"paced-queues-roles",
     [](WorkerId size) {
       return streaming({{roles(size, 0.2, 0.55, 0.3), true}});
     }},
    {"paced-flushed",
     [](WorkerId size) {
       return streaming({{roles(size, 0.2, 0.5, 0.3), true, Pressure::waits, 0, kFlush}});
     }},
    {"funnel", funnel},
    {"branches", branches},
};

constexpr Shape kNewShapes[] = {
    {"ring-all-reduce", ring_all_reduce}, {"supersteps", supersteps},       {"task-queue", task_queue},
    {"wavefront", wavefront, 3},          {"windowed-join", windowed_join},
};

}  // namespace

std::span<const Shape> new_shapes() { return kNewShapes; }
std::span<const Shape> tuning_shapes() { return kTuningShapes; }

}  // namespace holdup::accuracy
