// A stream with a cycle. Batches go round through `work` and `score` until they converge, and then to a sink.
#include <fmt/format.h>

#include "plan.hpp"
#include "traffic.hpp"

namespace holdup::accuracy::grammar {
namespace {

// A batch's channel is the stage that takes it, and its tag the microsecond in which it came in.
constexpr std::uint32_t kLoopHead = 1, kLoopTail = 2, kLoopExit = 3;

struct Loop {
  std::vector<Role> stages;
  std::vector<double> costs;  // of a batch, by stage
  double gap = 0;             // between a source's batches
  double again = 0;           // the chance that a batch goes round once more
  double jitter = 0;
  bool smooth = false;
};

Task<> go_round(Worker& worker, Loop loop) {
  std::uint32_t stage = 0;
  while (!loop.stages[stage].workers()[worker.id()]) ++stage;
  const Op op = loop.stages[stage].op;
  Input input(worker, loop.gap, loop.smooth);
  std::vector<Router> routers(loop.stages.size(), Router(worker, loop.smooth));
  const Filter any;
  for (;;) {
    const std::optional<Message> batch = co_await worker.take(op, any, stage == 0 ? input.next() : kNever);
    const Nanos since = batch ? batch->tag * kMicrosecond : input.next();
    if (!batch) {
      input.note_backlog();
      if (!input.take()) continue;
    }
    co_await worker.run(op, static_cast<std::uint32_t>(kUsualRecords), loop.costs[stage], loop.jitter);
    if (stage == kLoopExit) {
      worker.output(since);
      worker.complete(worker.now());
      continue;
    }
    const std::uint32_t next = stage == kLoopTail && worker.random().chance(loop.again) ? kLoopHead : stage + 1;
    const Role& role = loop.stages[next];
    worker.send(routers[next].pick(role.op, role.first, role.width, role.keyed), next, since / kMicrosecond);
  }
}

}  // namespace

void draw_feedback(Plan& plan, Random& random) {
  Loop loop{.again = random.between(0.3, 0.7), .jitter = random.scale(0.1, 0.35), .smooth = random.chance(0.5)};
  const double rate = random.between(150, 250) / kSecond;
  plan.words.push_back(fmt::format("a stream in which score sends {:.0f}% back to work", 100 * loop.again));
  WorkerId workers = 0;
  for (const Op op : {Op::source, Op::work, Op::score, Op::sink}) {
    const bool inside = op == Op::work || op == Op::score;
    const WorkerId width = inside ? 2 + random.below(6) : 1 + random.below(2);
    const double busy = inside ? random.scale(0.12, 0.5) : random.scale(0.03, 0.25);
    loop.stages.push_back({op, workers, width, op == Op::work, op == Op::source});
    loop.costs.push_back(busy * width / rate * (inside ? 1 - loop.again : 1));
    plan.words.push_back(
        fmt::format("{} on workers {} to {}, {:.0f}% busy", name_of(op), workers, workers + width - 1, 100 * busy));
    workers += width;
  }
  loop.gap = loop.stages[0].width / rate;

  plan.roles = loop.stages;
  plan.family = "feedback";
  plan.paced = true;
  plan.job.step = 100 * kMillisecond;
  plan.job.in_steps = false;
  plan.job.programs.assign(workers, [loop](Worker& worker) { return go_round(worker, loop); });
}

}  // namespace holdup::accuracy::grammar
