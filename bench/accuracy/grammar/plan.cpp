#include "plan.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "../print.hpp"

#include "rescale.hpp"

namespace holdup::accuracy::grammar {
namespace {

constexpr std::size_t kCrowd = 12;  // hosts, at least

void place(Plan& plan, Random& random) {
  const WorkerId count = plan.job.programs.size();
  const WorkerId per_process = 1 + random.below(std::clamp(count / 3, 1U, 4U));
  const WorkerId processes = (count + per_process - 1) / per_process;
  const WorkerId per_host = 1 + random.below(std::clamp(processes / 3, 1U, 3U));
  const bool dealt = random.chance(0.5), uneven = count >= 12 && random.chance(0.15);
  Layout& layout = plan.job.layout;
  for (WorkerId id = 0; id < count; ++id) {
    layout.process.push_back(dealt ? id % processes : id / per_process);
    layout.host.push_back(layout.process.back() / per_host);
  }
  if (uneven) layout = uneven_hosts(count);
  if (plan.element == Element::large_crowd) layout = {numbers(0, count), numbers(0, count)};
  plan.words.push_back(fmt::format("{} workers {} {} processes on {} hosts", count,
                                   dealt && !uneven ? "dealt out to" : "packed into",
                                   std::ranges::max(layout.process) + 1, std::ranges::max(layout.host) + 1));
}

std::vector<WorkerSet> hosts_of(const Layout& layout) {
  std::vector<WorkerSet> hosts(std::ranges::max(layout.host) + 1);
  for (WorkerId id = 0; id < layout.workers(); ++id) hosts[layout.host[id]].set(id);
  return hosts;
}

void add_unequal_machines(Plan& plan, Random& random) {
  const double most = random.scale(1.04, 1.22);
  for (const WorkerSet& host : hosts_of(plan.job.layout)) {
    plan.job.quirks.push_back({Effect::slow, host, {}, Op::none, random.between(1, most)});
  }
  plan.words.push_back(fmt::format("hosts differ by up to {:.2f}x", most));
}

void add_uneven_keys(Plan& plan, Random& random) {
  const double most = random.scale(1.04, 1.2);
  for (const Role& role : plan.roles) {
    for (const WorkerId id : members(role.keyed ? role.workers() : WorkerSet())) {
      plan.job.quirks.push_back({Effect::skew, only(id), {}, role.op, random.between(1, most)});
    }
  }
  plan.words.push_back(fmt::format("keys differ by up to {:.2f}x", most));
}

// Most are long and slight, and some short and deep.
void add_slow_spells(Plan& plan, Nanos length, Random& random) {
  const Layout& layout = plan.job.layout;
  for (Nanos from = random.below(5000) * kMillisecond; from < length;) {
    const WorkerId victim = random.below(layout.workers());
    const bool deep = random.chance(0.3);
    const Nanos until = from + milliseconds(deep ? random.scale(100, 500) : random.scale(1000, 8000));
    const double size = deep ? random.between(1.3, 1.8) : random.between(1.05, 1.2);
    const WorkerSet workers = random.chance(0.5) ? only(victim) : layout.host_of(victim);
    plan.job.quirks.push_back({Effect::slow, workers, {}, Op::none, size, from, until});
    from = until + milliseconds(random.scale(1500, 8000));
  }
  plan.words.emplace_back("cores have slow spells");
}

// Rented machines: each is 1.1 to 1.8 times slower for about a sixth of its time, and now and then up to 3 times.
void add_noisy_hosts(Plan& plan, Nanos length, Random& random) {
  constexpr double kCalm = 25'000;  // the mean milliseconds between two spells
  for (const WorkerSet& host : hosts_of(plan.job.layout)) {
    for (Nanos from = milliseconds(kCalm * random.exponential() - 5000); from < length;) {
      const bool deep = random.chance(0.25);
      const Nanos until = from + milliseconds(deep ? random.scale(500, 2000) : random.scale(1000, 20'000));
      const double size = deep ? random.scale(1.6, 3) : random.scale(1.1, 1.8);
      plan.job.quirks.push_back({Effect::slow, host, {}, Op::none, size, from, until});
      from = until + milliseconds(kCalm * random.exponential());
    }
  }
  plan.words.emplace_back("every host has slow spells");
}

// Hundreds of small rented machines. Most lose next to nothing to their hosts, a tenth lose a third of their time, and
// one or two in a hundred lose two thirds. Each one's loss swings from second to second, and changes within minutes.
void add_stolen_time(Plan& plan, Nanos length, Random& random) {
  constexpr double kMedianLoss = 0.07, kLeastLoss = 0.1, kMostLoss = 2;  // times the time that it gets
  for (const WorkerSet& host : hosts_of(plan.job.layout)) {
    for (Nanos from = 0; from < length;) {
      const Nanos changes = std::min(length, from + milliseconds(40'000 * random.exponential()));
      const double loss = std::min(kMedianLoss * std::exp(1.45 * random.normal()), kMostLoss);
      while (loss >= kLeastLoss && from < changes) {
        const Nanos until = std::min(changes, from + milliseconds(random.scale(300, 2000)));
        plan.job.quirks.push_back({.effect = Effect::slow,
                                   .workers = host,
                                   .size = 1 + loss * random.jitter(0.6),
                                   .from = std::exchange(from, until),
                                   .until = until,
                                   .why = random.chance(0.2) ? Why::rival : Why::steal});
      }
      from = changes;
    }
  }
  plan.words.emplace_back("machines lose time to their hosts, in bursts");
}

void add_core_waits(Plan& plan, Random& random) {
  const double most = std::min(3.0 * kMillisecond, 0.04 * static_cast<double>(plan.job.step));
  const double part = random.between(0.2, 1);
  for (const WorkerSet& host : hosts_of(plan.job.layout)) {
    if (random.chance(part))
      plan.job.quirks.push_back({Effect::queued, host, {}, Op::none, random.scale(0.1, 1) * most});
  }
  plan.words.push_back(fmt::format("threads wait up to {:.1f} ms for a core", most / kMillisecond));
}

void add_collections(Plan& plan, Random& random) {
  const Layout& layout = plan.job.layout;
  const double length = random.scale(1, 12) * kMillisecond;
  // The job as a whole stands still for no more than a twentieth of its time.
  const double period = std::max(1.0 * kSecond, 20 * length * (std::ranges::max(layout.process) + 1));
  WorkerSet done;
  for (WorkerId id = 0; id < layout.workers(); ++id) {
    if (done[id]) continue;
    done |= layout.process_of(id);
    plan.job.quirks.push_back({.effect = Effect::stop,
                               .workers = layout.process_of(id),
                               .size = length,
                               .from = static_cast<Nanos>(period * random.unit()),
                               .period = static_cast<Nanos>(period * random.between(1, 1.5)),
                               .why = Why::collector});
  }
  plan.words.push_back(fmt::format("each process collects garbage for {:.0f} ms now and then", length / kMillisecond));
}

// Code runs slowly until it has been compiled, which each process does at its own pace.
void add_warm_up(Plan& plan, Random& random) {
  constexpr Nanos kStair = 250 * kMillisecond;
  const Layout& layout = plan.job.layout;
  const double cold = random.scale(1.8, 4), half_life = random.between(0.4, 1) * kSecond;
  for (WorkerId id = 0; id < layout.workers(); ++id) {
    const WorkerSet process = layout.process_of(id);
    if (members(process).front() != id) continue;
    const double kept = std::exp2(-kStair / (half_life * random.between(0.8, 1.25)));
    double excess = cold - 1;
    for (Nanos from = 0; excess > 0.02; from += kStair, excess *= kept) {
      plan.job.quirks.push_back({Effect::slow, process, {}, Op::none, 1 + excess, from, from + kStair});
    }
  }
  plan.words.push_back(fmt::format("processes start {:.1f}x slower, and warm up", cold));
}

// One rank's runs come to have few records. Most of a run's time is the same whatever its size, so each costs more.
void add_small_batches(Plan& plan, Random& random) {
  const Role& role = plan.roles.front();
  const WorkerSet rank = only(role.first + random.below(role.width));
  const double records = random.scale(0.02, 0.3), time = random.between(0.5, 0.8);
  const Nanos from = milliseconds(random.between(4000, 12'000));
  plan.job.quirks.push_back({Effect::skew, rank, {}, role.op, records, from});
  plan.job.quirks.push_back({Effect::slow, rank, {}, role.op, time / records, from});
  plan.singled_out = rank;
  plan.words.push_back(
      fmt::format("a rank comes to take {:.0f}% of the time for {:.0f}% of the records", 100 * time, 100 * records));
}

// A morning or an evening.
void ramp_input(Plan& plan, Nanos length, Random& random) {
  const double low = random.between(0.2, 0.35), high = 1.2;
  const bool rises = random.chance(0.5);
  for (Nanos from = 0; from < length; from += kSecond) {
    const double passed = static_cast<double>(from) / static_cast<double>(length);
    const double level = std::lerp(low, high, rises ? passed : 1 - passed);
    plan.job.quirks.push_back({Effect::input, plan.sources(), {}, Op::none, level, from, from + kSecond});
  }
  plan.words.push_back(fmt::format("input {} {:.1f}-fold", rises ? "rises" : "falls", high / low));
}

void batch_input(Plan& plan, Nanos length, Random& random) {
  const Nanos on = milliseconds(random.between(3000, 7000)), off = milliseconds(random.between(1500, 4000));
  for (Nanos from = on; from < length; from += on + off)
    plan.job.quirks.push_back({Effect::input, plan.sources(), {}, Op::none, 0.05, from, from + off});
  plan.words.push_back(
      fmt::format("input comes for {:.1f} s, and then only trickles for {:.1f} s", seconds(on), seconds(off)));
}

void vary_input(Plan& plan, Nanos length, Random& random) {
  const WorkerSet sources = plan.sources();
  if (sources.none()) return;
  const bool ebbs = random.chance(0.5);
  const double period = random.between(15, 60) * kSecond, phase = random.between(0, 2 * M_PI);
  for (Nanos from = 0; from < length;) {
    const Nanos until = from + milliseconds(ebbs ? 1000 : random.between(4000, 12000));
    const double wave = 0.85 + 0.35 * std::sin(phase + 2 * M_PI * static_cast<double>(from) / period);
    plan.job.quirks.push_back(
        {Effect::input, sources, {}, Op::none, ebbs ? wave : random.between(0.45, 1.2), from, until});
    from = until;
  }
  plan.words.emplace_back(ebbs ? "input ebbs and flows" : "input changes in steps");
}

void draw_structure(Plan& plan, Random& random) {
  switch (plan.element) {
    case Element::pipeline:
      return draw_pipeline(plan, random);
    case Element::stealing:
      return draw_stealing(plan, random);
    case Element::feedback:
      return draw_feedback(plan, random);
    case Element::phases:
    case Element::far_halves:
    case Element::one_message:
    case Element::lookalike:
    case Element::long_checkpoints:
    case Element::two_chores:
    case Element::larger_batches:
      return draw_rounds(plan, random);
    case Element::timers:
    case Element::batches:
    case Element::thin_partition:
      return draw_flow(plan, random);
    case Element::large_crowd:
      return draw_grid(plan, random);
    case Element::hedging:
      return draw_requests(plan, random);
    case Element::tasks:
    case Element::queries:
      return draw_tasks(plan, random);
    case Element::rescale:
      return (random.chance(0.5) ? draw_tasks : draw_requests)(plan, random);
    default:
      const double family = random.unit();
      (family < 0.42 ? draw_rounds : family < 0.85 ? draw_flow : draw_requests)(plan, random);
  }
}

// A ramp needs input, and each spell of a fault that flaps must hold several steps.
bool has_room(const Plan& plan) {
  if (plan.element == Element::ramp) return plan.sources().any();
  if (plan.element == Element::batches) return plan.paced && plan.sources().any();
  if (plan.element == Element::larger_batches)
    return !plan.paced && plan.collectives && plan.records && plan.roles.back().first == 0 && plan.job.step <= kSecond;
  if (plan.element == Element::queries) return !plan.paced && plan.vitals;
  if (plan.element == Element::long_checkpoints || plan.element == Element::two_chores)
    return !plan.paced && plan.job.step <= 300 * kMillisecond;
  if (plan.element == Element::phases) return !plan.outputs;
  if (plan.element == Element::timers) return plan.paced;
  if (plan.element == Element::one_message) return plan.collectives;
  if (plan.element == Element::thin_partition) return plan.paced && plan.sources().count() > 1;
  if (plan.element == Element::rescale) return scaling_role(plan) != nullptr && plan.job.step <= 600 * kMillisecond;
  if (plan.element == Element::far_halves)
    return plan.job.programs.size() >= 12 && !plan.paced && plan.job.step <= 300 * kMillisecond;
  return plan.element != Element::flapping || plan.job.step <= 300 * kMillisecond;
}

}  // namespace

WorkerSet Plan::sources() const {
  WorkerSet all;
  for (const Role& role : roles) all |= role.source ? role.workers() : WorkerSet();
  return all;
}

Plan draw_plan(Random& random, Element element) {
  Plan plan{.element = element};
  plan.outputs = random.chance(0.8);
  plan.records = random.chance(0.75);
  plan.named = random.chance(0.85);
  plan.vitals = random.chance(0.5);
  draw_structure(plan, random);
  if (!has_room(plan)) return draw_plan(random, element);
  plan.spins = plan.job.in_steps && random.chance(0.4);
  plan.managed = !plan.spins && random.chance(0.5);
  if (plan.vitals) plan.words.emplace_back(plan.spins ? "with vital signs, and threads that spin" : "with vital signs");
  place(plan, random);
  if (element == Element::crowd && hosts_of(plan.job.layout).size() < kCrowd) return draw_plan(random, element);
  plan.words.push_back(fmt::format("{} outputs, {} records, {} names", plan.outputs ? "with" : "no",
                                   plan.records ? "with" : "no", plan.named ? "with" : "no"));
  return plan;
}

void make_untidy(Plan& plan, Nanos length, Random& random) {
  if (plan.element == Element::crowd) add_noisy_hosts(plan, length, random);
  if (plan.element == Element::large_crowd) add_stolen_time(plan, length, random);
  if (plan.element == Element::lookalike && random.chance(0.5)) add_small_batches(plan, random);
  if (plan.element == Element::rescale) add_rescale(plan, random);
  if (random.chance(0.5)) add_unequal_machines(plan, random);
  if (random.chance(0.4)) add_uneven_keys(plan, random);
  if (random.chance(0.4)) add_slow_spells(plan, length, random);
  if (random.chance(0.35)) add_core_waits(plan, random);
  if (plan.managed) add_collections(plan, random);
  if (plan.element == Element::warm_up) add_warm_up(plan, random);
  if (plan.element == Element::ramp) return ramp_input(plan, length, random);
  if (plan.element == Element::batches) return batch_input(plan, length, random);
  if (random.chance(0.6)) vary_input(plan, length, random);
}

}  // namespace holdup::accuracy::grammar
