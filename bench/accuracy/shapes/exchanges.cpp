// Jobs in which every worker computes a step and then exchanges; they differ in the exchange.
#include <algorithm>
#include <bit>

#include "../shapes.hpp"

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

// Reduces up a ternary tree, then broadcasts down it.
Task<> tree_exchange(Worker& worker, std::uint32_t number, WorkerId size) {
  const WorkerId first = std::min(size, 3 * worker.id() + 1);
  const std::vector<WorkerId> children = numbers(first, std::min<WorkerId>(3, size - first));
  co_await gather(worker, children.size(), number, 0);
  if (worker.id() > 0) {
    worker.send((worker.id() - 1) / 3, 0, number);
    co_await gather(worker, 1, number, 1);
  }
  co_await swap(worker, children, 0, number, 1);
}

Job tree(WorkerId size) {
  return stepped(size, 35 * kMillisecond,
                 [size](Worker& worker, std::uint32_t number) { return tree_exchange(worker, number, size); });
}

Task<> butterfly_exchange(Worker& worker, std::uint32_t number, WorkerId size) {
  for (std::uint32_t round = 0; (1U << round) < size; ++round) {
    co_await swap(worker, numbers(worker.id() ^ (1U << round), 1), 1, number, round);
    co_await worker.run(Op::audit, 200, 300.0 * kMicrosecond);
  }
}

Job butterfly(WorkerId size) {
  size = std::bit_floor(size);
  return stepped(size, 70 * kMillisecond,
                 [size](Worker& worker, std::uint32_t number) { return butterfly_exchange(worker, number, size); });
}

constexpr Shape kExchangeShapes[] = {
    {"barrier", barrier},
    {"collective", collective},
    {"ring", ring},
    {"halo", halo},
    {"rendezvous", rendezvous},
    {"long-steps", long_steps},
    {"parameter-server", parameter_server},
    {"tree", tree},
    {"butterfly", butterfly},
};

}  // namespace

std::span<const Shape> exchange_shapes() { return kExchangeShapes; }

}  // namespace holdup::accuracy
