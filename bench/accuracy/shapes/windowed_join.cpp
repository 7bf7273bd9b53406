// Two paced streams of unlike rates meet in a keyed join. Its windows fire in a burst when the last watermark comes.
// Checkpoint barriers are aligned: a joiner leaves a source's messages queued from that source's barrier until it has
// them all, and then stops to take a snapshot.
#include <algorithm>

#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr Nanos kJoinWindow = 250 * kMillisecond, kCheckpointPeriod = 1700 * kMillisecond;
constexpr double kJoinRate = 150.0 / kSecond;                                    // batches for each joiner
constexpr double kRowCost = 2.0 * kMillisecond, kFireCost = 0.8 * kMillisecond;  // for each batch
constexpr double kSnapshotCost = 30.0 * kMillisecond;
constexpr std::uint32_t kRows = 100, kBuffers = 12;  // in a batch, and for a link
constexpr std::uint32_t kInput = 0, kJoined = 1, kWindowEnd = kDataChannels, kBarrier = kDataChannels + 1;

struct JoinPlan {
  Stage left, right, join, sink;

  WorkerId sources() const { return left.width + right.width; }
};

Nanos end_of_window(std::uint32_t window) { return (window + 1) * kJoinWindow; }

Task<> read_side(Worker& worker, JoinPlan plan, Stage side, double part_of_input) {
  const double gap = side.width / (part_of_input * kJoinRate * plan.join.width);
  std::map<WorkerId, std::uint32_t> buffers_used;
  Nanos next_batch = 0, next_barrier = kCheckpointPeriod;
  for (std::uint32_t window = 0;;) {
    const Nanos due = std::min({next_batch, next_barrier, end_of_window(window)});
    co_await idle_until(worker, side.op, due);
    if (due == next_batch) {
      next_batch += static_cast<Nanos>(gap * worker.random().exponential());
      co_await worker.run(side.op, kRows, side.busy * gap);
      const WorkerId to = route(worker, plan.join);
      if (++buffers_used[to] > kBuffers) co_await worker.await_grant(side.op, to);
      worker.send(to, kInput);
    } else if (due == next_barrier) {
      next_barrier += kCheckpointPeriod;
      co_await worker.run(Op::snapshot, 1, 0.05 * kSnapshotCost);
      broadcast(worker, plan.join, kBarrier, 0);
    } else {
      co_await worker.run(Op::control, 0, 5.0 * kMicrosecond);
      broadcast(worker, plan.join, kWindowEnd, window++);
    }
  }
}

Task<> join_sides(Worker& worker, JoinPlan plan) {
  Filter unaligned;
  std::map<WorkerId, std::uint32_t> open_window;             // by source
  std::map<std::uint32_t, std::uint32_t> batches, ended_by;  // by window
  for (;;) {
    const Message message = *co_await worker.take(Op::work, unaligned);
    if (message.channel == kInput) {
      worker.grant(message.from);
      ++batches[open_window[message.from]];
      co_await worker.run(Op::work, kRows, kRowCost);
      worker.complete(worker.now());
    } else if (message.channel == kWindowEnd) {
      ++open_window[message.from];
      if (++ended_by[message.tag] < plan.sources()) continue;
      const double cost = batches[message.tag] * kFireCost;
      co_await worker.run(Op::work, static_cast<std::uint32_t>(kRows * cost / kRowCost), cost, 0.1);
      broadcast(worker, plan.sink, kJoined, message.tag);
    } else if (unaligned.blocked.set(message.from).count() == plan.sources()) {
      co_await worker.run(Op::snapshot, 1, kSnapshotCost);
      unaligned.blocked.reset();
    }
  }
}

Task<> write_joined(Worker& worker, JoinPlan plan) {
  const Filter any;
  std::map<std::uint32_t, std::uint32_t> parts;  // by window
  for (;;) {
    const Message message = *co_await worker.take(Op::sink, any);
    co_await worker.run(Op::sink, kRows, plan.sink.busy * kJoinWindow / plan.join.width);
    if (++parts[message.tag] == plan.join.width) worker.output(end_of_window(message.tag));
  }
}

}  // namespace

Job windowed_join(WorkerId size) {
  const WorkerId unit = std::max<WorkerId>(2, size / 6);
  const std::vector<Stage> stages = in_a_row({{Op::source, 0.25, 0, unit},
                                              {Op::parse, 0.15, 0, unit},
                                              {Op::work, 0, 0, std::max<WorkerId>(3, size / 2)},
                                              {Op::sink, 0.04, 0, unit}});
  const JoinPlan plan{stages[0], stages[1], stages[2], stages[3]};
  std::vector<Program> programs;
  programs.resize(plan.right.first, [plan](Worker& worker) { return read_side(worker, plan, plan.left, 0.8); });
  programs.resize(plan.join.first, [plan](Worker& worker) { return read_side(worker, plan, plan.right, 0.2); });
  programs.resize(plan.sink.first, [plan](Worker& worker) { return join_sides(worker, plan); });
  programs.resize(plan.sink.first + unit, [plan](Worker& worker) { return write_joined(worker, plan); });
  Job job = placed(std::move(programs), true);
  job.suspects = numbers(plan.join.first, plan.join.width);
  job.step = kJoinWindow;
  job.staged = true;
  job.in_steps = false;
  return job;
}

}  // namespace holdup::accuracy
