// Jobs of tasks. In each round a driver takes the stages in turn, and gives each partition to whichever slot is free.
#include <fmt/format.h>

#include <algorithm>

#include "plan.hpp"

namespace holdup::accuracy::grammar {
namespace {

// Channels. A task's tag holds its stage's execution, counted over all rounds, and its partition.
constexpr std::uint32_t kTask = 0, kResult = 1, kMostPartitions = 256;
constexpr WorkerId kDriver = 0, kFirstSlot = 1;
constexpr double kTaskRecords = 5000, kDispatchCost = 20.0 * kMicrosecond;

struct TaskStage {
  Op op;
  double cost;                // of a task of size 1
  std::vector<double> sizes;  // by partition
};

struct Batches {
  WorkerId slots = 0;
  std::vector<TaskStage> stages;
  std::uint32_t hot_partition = 0;
  double jitter = 0, collect_cost = 0;
  Nanos trigger = 0;           // if set, rounds begin on it
  bool counts_at_end = false;  // a task's records are known only when it is done
  // In these rounds it runs another query, whose tasks take this part of the time.
  std::uint32_t other_from = 0, other_until = 0;
  double other_cost = 1;
};

Task<> run_tasks(Worker& worker, const Batches& job) {
  const Filter from_driver{.channels = channel_bit(kTask), .named = kDriver};
  for (;;) {
    const std::optional<Message> task = co_await worker.take(Op::exchange, from_driver);
    const std::uint32_t execution = task->tag / kMostPartitions, partition = task->tag % kMostPartitions;
    const TaskStage& stage = job.stages[execution % job.stages.size()];
    const auto times = [&](Effect effect) {
      return partition == job.hot_partition ? worker.factor(effect, worker.id(), stage.op, worker.now()) : 1;
    };
    const double size = stage.sizes[partition] * times(Effect::heavy);
    const auto records = static_cast<std::uint32_t>(kTaskRecords * size);
    const std::uint32_t round = execution / job.stages.size();
    const bool is_other = round >= job.other_from && round < job.other_until;
    worker.assign(partition, round);
    co_await worker.run(is_other ? Op::parse : stage.op, job.counts_at_end ? 0 : records,
                        stage.cost * size * (is_other ? job.other_cost : times(Effect::costly)), job.jitter);
    if (job.counts_at_end) worker.count(records);
    worker.send(kDriver, kResult);
  }
}

class Driver {
 public:
  Driver(Worker& worker, const Batches& job) : worker_(worker), job_(job) {}

  Task<> serve() {
    for (std::uint32_t round = 0, execution = 0;; ++round) {
      const Nanos began = worker_.now(), due = job_.trigger * round;
      if (began < due) co_await idle_until(worker_, Op::source, due);
      for (const TaskStage& stage : job_.stages) {
        co_await execute(stage, execution);
        ++execution;
      }
      co_await worker_.run(Op::merge, job_.stages.back().sizes.size(), job_.collect_cost, job_.jitter);
      worker_.output(job_.trigger > 0 ? std::optional(due) : std::nullopt);
      worker_.complete(began, job_.slots);
    }
  }

 private:
  Task<> execute(const TaskStage& stage, std::uint32_t execution) {
    Filter results{channel_bit(kResult)};
    for (std::uint32_t next = 0; next < stage.sizes.size() || !busy_.empty();) {
      co_await worker_.run(Op::control, 0, kDispatchCost);
      for (std::vector<WorkerId> free = free_slots(); !free.empty() && next < stage.sizes.size(); ++next) {
        busy_.push_back(worker_.random().one_of(free));
        std::erase(free, busy_.back());
        worker_.send(busy_.back(), kTask, execution * kMostPartitions + next);
      }
      if (job_.other_until > 0) worker_.note_backlog(static_cast<double>(stage.sizes.size() - next + busy_.size()));
      results.named = busy_.front();
      const std::optional<Message> result = co_await worker_.take(Op::exchange, results);
      std::erase(busy_, result->from);
    }
  }

  std::vector<WorkerId> free_slots() const {
    std::vector<WorkerId> free = numbers(kFirstSlot, worker_.present(kFirstSlot, job_.slots));
    std::erase_if(free, [this](WorkerId slot) { return std::ranges::count(busy_, slot) > 0; });
    return free;
  }

  Worker& worker_;
  const Batches& job_;
  std::vector<WorkerId> busy_;  // the one with the oldest task first
};

Task<> work_in_batches(Worker& worker, Batches job) {
  if (worker.id() != kDriver) co_return co_await run_tasks(worker, job);
  Driver driver(worker, job);
  co_await driver.serve();
}

}  // namespace

void draw_tasks(Plan& plan, Random& random) {
  constexpr Op kOps[] = {Op::work, Op::join, Op::score};
  Batches job{.slots = static_cast<WorkerId>(random.scale(4, 25)), .jitter = random.scale(0.02, 0.15)};
  job.hot_partition = random.below(job.slots);
  job.counts_at_end = random.chance(0.3);
  const double spread = random.scale(0.02, 0.2);
  double weights = 0, tasks = 0;
  for (std::uint32_t index = 0, count = 1 + random.below(std::size(kOps)); index < count; ++index) {
    TaskStage& stage = job.stages.emplace_back(kOps[index], random.scale(1, 6));
    stage.sizes.resize(random.chance(0.3) ? job.slots : static_cast<std::size_t>(job.slots * random.scale(1, 5)));
    for (double& size : stage.sizes) size = random.jitter(spread);
    const auto partitions = static_cast<double>(stage.sizes.size());
    weights += stage.cost * (std::ceil(partitions / job.slots) + 2 * (spread + job.jitter));
    tasks += partitions;
  }
  const double round = std::max(random.scale(60, 1500) * kMillisecond, 9 * tasks / kEventsPerSecond * kSecond);
  job.collect_cost = round * random.scale(0.01, 0.1);
  if (random.chance(0.5)) job.trigger = static_cast<Nanos>(round * random.between(1.6, 2.4));

  plan.words.push_back(
      fmt::format("a driver gives tasks to {} slots, in rounds of {:.0f} ms", job.slots, round / kMillisecond));
  for (TaskStage& stage : job.stages) {
    stage.cost *= (round - job.collect_cost) / weights;
    plan.roles.push_back({.op = stage.op, .first = kFirstSlot, .width = job.slots, .scales = true});
    plan.words.push_back(fmt::format("{} has {} partitions of {:.0f} ms", name_of(stage.op), stage.sizes.size(),
                                     stage.cost / kMillisecond));
  }
  plan.roles.push_back({Op::merge, kDriver});
  if (job.trigger > 0) plan.words.push_back(fmt::format("rounds begin every {} ms", job.trigger / kMillisecond));
  if (job.counts_at_end) plan.words.emplace_back("a task's records are counted at its end");
  if (plan.element == Element::queries) {
    job.other_cost = random.chance(0.7) ? random.scale(0.2, 0.6) : random.scale(1.5, 3);
    job.other_from = static_cast<std::uint32_t>(random.between(10, 18) * kSecond / round);
    job.other_until =
        job.other_from + 1 + static_cast<std::uint32_t>(random.between(3, 12) * kSecond / round / job.other_cost);
    plan.words.push_back(fmt::format("rounds {} to {} are of another query, at {:.1f}x the cost", job.other_from,
                                     job.other_until - 1, job.other_cost));
  }
  plan.family = "tasks";
  plan.hot_partition = job.hot_partition;
  plan.paced = job.trigger > 0;
  plan.job.step = std::max(job.trigger, static_cast<Nanos>(round));
  plan.job.programs.assign(kFirstSlot + job.slots, [job](Worker& worker) { return work_in_batches(worker, job); });
}

}  // namespace holdup::accuracy::grammar
