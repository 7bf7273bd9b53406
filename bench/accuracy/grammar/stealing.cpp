// Steps of unevenly dealt tasks. A rank that runs out asks others for half of theirs, and they answer between tasks.
#include <fmt/format.h>

#include <algorithm>

#include "plan.hpp"

namespace holdup::accuracy::grammar {
namespace {

// Channels. The tag of a share is its number of tasks, and that of a rank's last word is the step.
constexpr std::uint32_t kShare = 0, kSteal = kDataChannels, kRanDry = kSteal + 1;
constexpr std::uint32_t kRefusals = 2;  // after which a rank stops asking

struct TaskPool {
  WorkerId ranks = 0;
  double tasks = 0, spread = 0;  // for a rank in a step
  double task_cost = 0, update_cost = 0, jitter = 0;
};

class Thief {
 public:
  Thief(Worker& worker, const TaskPool& job) : worker_(worker), job_(job), deal_(worker.random().below(1U << 30U), 0) {}

  Task<> serve() {
    for (std::uint32_t step = 0;; ++step) {
      const Nanos began = worker_.now();
      tasks_ = 1 + static_cast<std::uint32_t>(job_.tasks * deal_.jitter(job_.spread));
      for (std::uint32_t refusals = 0; refusals < kRefusals; refusals += tasks_ == 0 ? 1 : 0) {
        co_await work_off();
        worker_.send((worker_.id() + 1 + worker_.random().below(job_.ranks - 1)) % job_.ranks, kSteal);
        for (asking_ = true; asking_;) co_await hear(kNever);
      }
      for (WorkerId other = 1; other < job_.ranks; ++other)
        worker_.send((worker_.id() + other) % job_.ranks, kRanDry, step);
      while (dry_[step] + 1 < job_.ranks) co_await hear(kNever);
      co_await worker_.run(Op::update, 1000, job_.update_cost, job_.jitter / 4);
      worker_.output(std::nullopt);
      worker_.complete(began);
    }
  }

 private:
  Task<> work_off() {
    while (tasks_ > 0) {
      --tasks_;
      co_await worker_.run(Op::work, 100, job_.task_cost, job_.jitter);
      for (bool more = true; more;) more = co_await hear(0);
    }
  }

  // Whether a message came by `deadline`.
  Task<bool> hear(Nanos deadline) {
    const Filter any;
    const std::optional<Message> message = co_await worker_.take(Op::exchange, any, deadline);
    if (!message) co_return false;
    if (message->channel == kSteal) {
      worker_.send(message->from, kShare, tasks_ / 2);
      tasks_ -= tasks_ / 2;
    } else if (message->channel == kShare) {
      tasks_ = message->tag;
      asking_ = false;
    } else {
      ++dry_[message->tag];
    }
    co_return true;
  }

  Worker& worker_;
  const TaskPool& job_;
  Random deal_;  // a stream of its own, so that a fault does not change the tasks
  std::uint32_t tasks_ = 0;
  bool asking_ = false;
  std::map<std::uint32_t, WorkerId> dry_;  // by step: the other ranks that have stopped asking
};

Task<> steal_work(Worker& worker, TaskPool job) {
  Thief thief(worker, job);
  co_await thief.serve();
}

}  // namespace

void draw_stealing(Plan& plan, Random& random) {
  TaskPool job{.ranks = 3 + random.below(10), .tasks = random.between(8, 24), .spread = random.between(0.2, 0.5)};
  const double events = job.ranks * (job.tasks + 3 * job.ranks + 20);
  const double step = std::max(random.scale(40, 250) * kMillisecond, events / kEventsPerSecond * kSecond);
  job.update_cost = step * random.scale(0.03, 0.2);
  job.task_cost = (step - job.update_cost) / (job.tasks + 3);
  job.jitter = random.scale(0.1, 0.4);

  plan.roles = {{Op::work, 0, job.ranks}, {Op::update, 0, job.ranks}};
  plan.words.push_back(fmt::format("{} ranks steal from each other's {:.0f} tasks, in steps of {:.0f} ms", job.ranks,
                                   job.tasks, step / kMillisecond));
  plan.family = "stealing";
  plan.job.step = static_cast<Nanos>(step);
  plan.job.programs.assign(job.ranks, [job](Worker& worker) { return steal_work(worker, job); });
}

}  // namespace holdup::accuracy::grammar
