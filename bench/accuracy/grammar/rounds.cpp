// Jobs that go in steps. A step is a few phases, and a phase is some computing and then an exchange.
#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "plan.hpp"

namespace holdup::accuracy::grammar {
namespace {

// Those before `teams` join every rank to every other, at least in the end.
enum class Swap : std::uint8_t {
  collective,
  all_to_all,
  ring,
  halo,
  butterfly,
  tree,
  servers,
  gossip,
  teams,
  scan,
  none
};
constexpr std::string_view kSwapNames[] = {
    "a collective", "all-to-all messages", "a ring", "a halo", "a butterfly", "a tree", "servers",
    "gossip",       "team collectives",    "a scan", "nothing"};
constexpr std::uint32_t kLoaded = 7, kWanted = kDataChannels;  // channels; a phase's is its number

struct Phase {
  Op op;
  double cost;
  Swap swap;
  double remote = 0;  // the part of its cost that is a call to an outside system
};

struct Rounds {
  WorkerId ranks = 0, servers = 0, team = 2, arity = 2;
  std::vector<Phase> phases;
  double jitter = 0, load_jitter = 0;
  double merge_cost = 0;  // of a server's step, or of a tree's level
  double duty = 0;        // what rank 0 does besides in each step
  double load_cost = 0;   // if set, each rank has a thread that loads its next batch
  Nanos timer = 0;        // if set, steps begin on it
  std::uint32_t checkpoint_steps = 0;
  double checkpoint_cost = 0;
  std::uint32_t evaluation_steps = 0;
  double evaluation_cost = 0;
  std::uint32_t growth = 1, grows_at = 0;                 // how many times larger its batches are, from which step on
  bool first_checkpoints = false, first_outputs = false;  // rank 0 alone does
};

class Rank {
 public:
  Rank(Worker& worker, const Rounds& job) : worker_(worker), job_(job), id_(worker.id()) {}

  Task<> serve() {
    for (;; ++step_) {
      const Nanos began = worker_.now(), due = job_.timer * step_;
      if (began < due) {
        co_await idle_until(worker_, Op::source, due);
        co_await worker_.run(Op::control, 0, kMicrosecond);  // a timer's wait ends with a run, and not with a receive
      }
      if (job_.load_cost > 0) {
        co_await gather_from(worker_, numbers(job_.ranks + job_.servers + id_, 1), step_, kLoaded);
        worker_.send(job_.ranks + job_.servers + id_, kWanted);
      }
      co_await chores();
      const std::uint32_t size = step_ >= job_.grows_at ? job_.growth : 1;
      for (std::uint32_t index = 0; index < job_.phases.size(); ++index) {
        const Phase& phase = job_.phases[index];
        const double load = size * worker_.factor(Effect::skew, id_, phase.op, worker_.now()) *
                            worker_.random().jitter(job_.load_jitter);
        worker_.assign(id_, step_);
        co_await worker_.run(phase.op, static_cast<std::uint32_t>(2000 * load), phase.cost * load * (1 - phase.remote),
                             job_.jitter);
        if (phase.remote > 0) co_await worker_.call(phase.op, phase.cost * phase.remote);
        co_await exchange(phase, index);
      }
      if (id_ == 0 || !job_.first_outputs) worker_.output(job_.timer > 0 ? std::optional(due) : std::nullopt, size);
      worker_.complete(began, size);
    }
  }

 private:
  Task<> chores() {
    if (id_ == 0 && job_.duty > 0) co_await worker_.run(Op::audit, 1, job_.duty);
    const bool checkpoint = job_.checkpoint_steps > 0 && (step_ + 1) % job_.checkpoint_steps == 0;
    if (checkpoint && (id_ == 0 || !job_.first_checkpoints))
      co_await worker_.run(Op::snapshot, 1, job_.checkpoint_cost);
    if (job_.evaluation_steps > 0 && (step_ + 1) % job_.evaluation_steps == 0)
      co_await worker_.run(Op::sink, 1, job_.evaluation_cost);
    const double alone = worker_.factor(Effect::serial, id_, Op::save, worker_.now());
    if (alone > 1 && worker_.now() >= next_save_) {
      co_await worker_.run(Op::save, 1, alone, 0.05);
      next_save_ = worker_.now() + static_cast<Nanos>(alone);
    }
  }

  Task<> exchange(const Phase& phase, std::uint32_t channel) {
    const WorkerId ranks = job_.ranks;
    std::vector<WorkerId> receivers, senders;
    switch (phase.swap) {
      case Swap::collective:
        co_return co_await worker_.collective(Op::exchange, 0, ranks);
      case Swap::teams: {
        const WorkerId team = id_ / job_.team;
        co_return co_await worker_.collective(Op::exchange, 1 + team, std::min(job_.team, ranks - team * job_.team));
      }
      case Swap::butterfly:
        co_return co_await butterfly(channel);
      case Swap::tree:
        co_return co_await tree(channel);
      case Swap::scan:
        if (id_ > 0) co_await gather_from(worker_, numbers(id_ - 1, 1), step_, channel);
        if (id_ + 1 < ranks) worker_.send(id_ + 1, channel, step_);
        co_return;
      case Swap::all_to_all:
        receivers = numbers(0, ranks);
        std::erase(receivers, id_);
        senders = receivers;
        break;
      case Swap::halo:
        senders = receivers = {(id_ + ranks - 1) % ranks, (id_ + 1) % ranks};
        break;
      case Swap::ring:
      case Swap::gossip: {
        const WorkerId ahead = phase.swap == Swap::ring ? 1 : 1 + step_ % (ranks - 1);
        receivers = {(id_ + ahead) % ranks};
        senders = {(id_ + ranks - ahead) % ranks};
        break;
      }
      case Swap::servers:
        senders = receivers = numbers(ranks, job_.servers);
        break;
      case Swap::none:
        break;
    }
    for (const WorkerId receiver : receivers) worker_.send(receiver, channel, step_);
    co_await gather_from(worker_, senders, step_, channel);
  }

  Task<> butterfly(std::uint32_t channel) {
    for (WorkerId bit = 1; bit < job_.ranks; bit *= 2) {
      if ((id_ ^ bit) >= job_.ranks) continue;
      worker_.send(id_ ^ bit, channel, step_ * 256 + bit);
      co_await gather_from(worker_, numbers(id_ ^ bit, 1), step_ * 256 + bit, channel);
    }
  }

  // Up to the root, and down again.
  Task<> tree(std::uint32_t channel) {
    const WorkerId first = std::min(id_ * job_.arity + 1, job_.ranks);
    const std::vector<WorkerId> children = numbers(first, std::min(job_.arity, job_.ranks - first));
    co_await gather_from(worker_, children, 2 * step_, channel);
    if (!children.empty()) co_await worker_.run(Op::compact, children.size(), job_.merge_cost / 4, job_.jitter);
    if (id_ > 0) {
      worker_.send((id_ - 1) / job_.arity, channel, 2 * step_);
      co_await gather_from(worker_, numbers((id_ - 1) / job_.arity, 1), 2 * step_ + 1, channel);
    }
    for (const WorkerId child : children) worker_.send(child, channel, 2 * step_ + 1);
  }

  Worker& worker_;
  const Rounds& job_;
  WorkerId id_;
  std::uint32_t step_ = 0;
  Nanos next_save_ = 0;
};

Task<> serve_ranks(Worker& worker, const Rounds& job) {
  for (std::uint32_t step = 0;; ++step) {
    for (std::uint32_t index = 0; index < job.phases.size(); ++index) {
      if (job.phases[index].swap != Swap::servers) continue;
      co_await gather_from(worker, numbers(0, job.ranks), step, index);
      co_await worker.run(Op::merge, 100 * job.ranks, job.merge_cost, job.jitter);
      for (WorkerId rank = 0; rank < job.ranks; ++rank) worker.send(rank, index, step);
    }
  }
}

// Keeps two batches ahead of its rank.
Task<> load_batches(Worker& worker, const Rounds& job) {
  const WorkerId rank = worker.id() - job.ranks - job.servers;
  for (std::uint32_t step = 0;; ++step) {
    if (step >= 2) co_await gather_from(worker, numbers(rank, 1), 0, kWanted);
    co_await worker.run(Op::load, 500, job.load_cost, job.jitter);
    worker.send(rank, kLoaded, step);
  }
}

Task<> take_part(Worker& worker, Rounds job) {
  if (worker.id() >= job.ranks + job.servers) co_return co_await load_batches(worker, job);
  if (worker.id() >= job.ranks) co_return co_await serve_ranks(worker, job);
  Rank rank(worker, job);
  co_await rank.serve();
}

double events_per_step(const Rounds& job) {
  double events = job.load_cost > 0 ? 9 : 2;
  for (const Phase& phase : job.phases) {
    const double messages = phase.swap == Swap::all_to_all  ? job.ranks
                            : phase.swap == Swap::butterfly ? std::bit_width(job.ranks)
                            : phase.swap == Swap::servers   ? 2 * job.servers
                                                            : 1.5;
    events += 1 + 2.5 * messages;
  }
  return events * job.ranks;
}

void draw_phases(Rounds& job, Random& random) {
  constexpr Op kOps[] = {Op::work, Op::update, Op::score, Op::join};
  const std::uint32_t count = 1 + random.below(std::size(kOps)), joining = random.below(count);
  for (std::uint32_t index = 0; index < count; ++index) {
    const auto choices =
        static_cast<std::size_t>(index == joining ? Swap::teams : Swap::none) + (index == joining ? 0 : 1);
    auto swap = static_cast<Swap>(random.below(choices));
    if (random.chance(0.2) || (swap == Swap::all_to_all && job.ranks > 16)) swap = Swap::collective;
    if (swap == Swap::servers && job.servers == 0) job.servers = random.chance(0.6) ? 1 : 2 + random.below(2);
    job.phases.push_back({kOps[index], random.scale(1, 8), swap});
  }
}

void draw_chores(Plan& plan, Rounds& job, double step, Random& random) {
  if (random.chance(0.25)) {
    job.duty = step * random.scale(0.01, 0.15);
    plan.words.push_back(fmt::format("rank 0 also audits for {:.1f} ms", job.duty / kMillisecond));
  }
  if (plan.element == Element::two_chores) {
    job.evaluation_steps = std::max(5, static_cast<int>(random.between(9, 20) * kSecond / step));
    job.evaluation_cost = random.scale(1.5, 6) * kSecond;
    plan.words.push_back(fmt::format("all evaluate for {:.0f} ms every {} steps", job.evaluation_cost / kMillisecond,
                                     job.evaluation_steps));
  }
  if (const bool is_long = plan.element == Element::long_checkpoints || plan.element == Element::two_chores;
      is_long || random.chance(0.35)) {
    job.checkpoint_steps = std::max(5, static_cast<int>((random.between(3, 9) + (is_long ? 5 : 0)) * kSecond / step));
    job.checkpoint_cost =
        is_long ? random.scale(1, 4) * kSecond : std::max(0.4 * step, 350.0 * kMillisecond) * random.scale(0.15, 1);
    job.first_checkpoints = random.chance(0.5);
    plan.words.push_back(fmt::format("{} for {:.0f} ms every {} steps",
                                     job.first_checkpoints ? "rank 0 checkpoints" : "all checkpoint",
                                     job.checkpoint_cost / kMillisecond, job.checkpoint_steps));
  }
  if (step < 150.0 * kMillisecond && random.chance(0.2)) {
    job.timer = static_cast<Nanos>((step + job.merge_cost) * random.between(1.8, 2.6));
    plan.words.push_back(fmt::format("steps begin on a timer of {} ms", job.timer / kMillisecond));
  }
}

void draw_background(Plan& plan, const Rounds& job, Random& random) {
  if (random.chance(0.15)) {
    plan.job.suspects = numbers(0, job.ranks);
    plan.job.heartbeat = milliseconds(random.scale(100, 1000));
    plan.job.programs.emplace_back(absorb);
    plan.words.push_back(
        fmt::format("each rank sends the last worker a heartbeat every {} ms", plan.job.heartbeat / kMillisecond));
  }
  if (job.ranks <= 8 && job.timer == 0 && random.chance(0.12)) {
    plan.job.never_idle = plan.roles[0].workers();
    plan.words.emplace_back("ranks compact in the background whenever they would wait for a message");
  }
}

}  // namespace

void draw_rounds(Plan& plan, Random& random) {
  Rounds job;
  job.ranks = static_cast<WorkerId>(random.chance(0.05) ? random.scale(32, 128) : random.scale(3, 32));
  job.team = 2 + random.below(3);
  job.arity = 2 + random.below(3);
  job.jitter = random.scale(0.01, 0.1);
  job.load_jitter = random.scale(0.005, 0.08);
  job.first_outputs = random.chance(0.3);
  job.load_cost = job.ranks <= 12 && random.chance(0.2) ? random.between(0.2, 0.7) : 0;
  draw_phases(job, random);
  if (plan.vitals && random.chance(0.25)) job.phases[0].remote = random.between(0.1, 0.4);
  const double wanted = (random.chance(0.1) ? random.scale(400, 2500) : random.scale(8, 300)) * kMillisecond;
  const double step = std::max(wanted, events_per_step(job) / kEventsPerSecond * kSecond);
  job.load_cost *= step;
  job.merge_cost = step * random.scale(0.02, 0.35);

  double weights = 0, merging = 0;
  for (const Phase& phase : job.phases) weights += phase.cost;
  plan.words.push_back(fmt::format("{} ranks go in steps", job.ranks));
  for (Phase& phase : job.phases) {
    phase.cost *= step / weights;
    merging += phase.swap == Swap::servers || phase.swap == Swap::tree ? job.merge_cost : 0;
    plan.collectives |= phase.swap == Swap::collective || phase.swap == Swap::teams;
    plan.roles.push_back({.op = phase.op, .width = job.ranks, .keyed = true, .calls = phase.remote > 0});
    plan.words.push_back(fmt::format("{} for {:.1f} ms, then {}", name_of(phase.op), phase.cost / kMillisecond,
                                     kSwapNames[static_cast<std::size_t>(phase.swap)]));
  }
  if (job.phases[0].remote > 0) plan.words.emplace_back("work calls postgres");
  if (job.servers > 0) {
    plan.roles.push_back({Op::merge, job.ranks, job.servers});
    plan.words.push_back(fmt::format("{} servers merge for {:.1f} ms", job.servers, job.merge_cost / kMillisecond));
  }
  if (job.load_cost > 0) {
    plan.roles.push_back({Op::load, job.ranks + job.servers, job.ranks});
    plan.words.push_back(fmt::format("a thread loads ahead for each rank, in {:.1f} ms", job.load_cost / kMillisecond));
  }
  draw_chores(plan, job, step + merging, random);
  if (plan.element == Element::larger_batches) {
    job.growth = 2 + random.below(5);
    job.grows_at = static_cast<std::uint32_t>(random.between(8, 20) * kSecond / (step + merging));
    plan.words.push_back(fmt::format("batches grow {}-fold at step {}", job.growth, job.grows_at));
  }

  plan.family = "steps";
  plan.paced = job.timer > 0;
  plan.job.step = std::max(job.timer, static_cast<Nanos>(job.growth * step + merging));
  plan.job.programs.assign(job.ranks * (job.load_cost > 0 ? 2 : 1) + job.servers,
                           [job](Worker& worker) { return take_part(worker, job); });
  draw_background(plan, job, random);
}

}  // namespace holdup::accuracy::grammar
