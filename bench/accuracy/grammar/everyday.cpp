#include "everyday.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace holdup::accuracy::grammar {
namespace {

// The simulated jobs use none of these.
constexpr std::uint32_t kRareChannel = 29, kPreludeGroup = 999;

constexpr std::uint32_t label_of(Op op) { return static_cast<std::uint32_t>(op); }

// They take nothing in the simulation, and get their events afterwards.
void add_sleepers(Plan& plan, std::size_t count) {
  plan.job.heartbeat = 0;  // it goes to the last worker
  for (; count > 0; --count) plan.singled_out.set(plan.job.add_apart(absorb));
}

// The job gets next to no input for some seconds; or, if it takes none, all of its workers stand still.
void add_outage(Plan& plan, Random& random) {
  const Nanos from = plan.outage_from = milliseconds(random.between(6000, 12'000));
  const Nanos until = plan.outage_until = from + milliseconds(random.between(3000, 14'000));
  Fault outage{Effect::input, plan.sources(), {}, Op::none, 0.001, from, until};
  if (outage.workers.none()) {
    outage.effect = Effect::stop;
    outage.workers = Role{.width = plan.job.layout.workers()}.workers();
    outage.size = static_cast<double>(outage.period = until - from);
    outage.why = Why::paused;
  }
  plan.job.quirks.push_back(outage);
  plan.words.push_back(fmt::format("an outage from {} s to {} s", from / kSecond, until / kSecond));
}

// The receiver wakes for one message, works for a millisecond, and may put a result out.
void wake(Trace& trace, WorkerId from, WorkerId to, Nanos time, std::uint32_t seq, bool puts_out) {
  const Nanos woken = time + 200 * kMicrosecond, done = woken + kMillisecond;
  trace.push_back({time, from, Kind::send, kRareChannel, to, seq});
  trace.push_back({woken, to, Kind::recv, kRareChannel, from, seq});
  trace.push_back({woken, to, Kind::run, label_of(Op::save)});
  if (puts_out) trace.push_back({done, to, Kind::output});
  trace.push_back({done, to, Kind::wait, label_of(Op::save)});
}

// A worker that is well, and has its like.
std::optional<WorkerId> bystander_of(const Exam& exam, Random& random) {
  WorkerSet all;
  for (const Role& role : exam.plan.roles) all |= role.width >= 4 ? role.workers() : WorkerSet();
  for (const WorkerId id : members(exam.trouble.culprits)) all &= ~exam.plan.job.layout.host_of(id);
  return all.any() ? std::optional(random.one_of(members(all))) : std::nullopt;
}

// Totals go to the sleepers every few seconds, or alerts at random, for as long as the job is well.
void wake_sleepers(Exam& exam, bool alerts, Random& random) {
  const WorkerId sender = exam.plan.roles.back().first;
  const double period = random.scale(4, 20) * kSecond;
  std::uint32_t seq = 0;
  for (double time = period * random.unit() / 4; time < static_cast<double>(exam.length - kSecond);
       time += period * (alerts ? random.exponential() + 0.01 : 1)) {
    const auto now = static_cast<Nanos>(time);
    if (exam.kind != nullptr && exam.kind->course > Course::begins && now >= exam.onset && now < exam.until) continue;
    ++seq;
    for (const WorkerId id : members(exam.plan.singled_out))
      wake(exam.trial.recorded, sender, id, now, seq, alerts && exam.plan.outputs);
  }
}

// All ranks run `op` and meet, in steps of this length, from `from` until `until`.
void add_phase(Exam& exam, Op op, Nanos from, Nanos until, Nanos step, Random& random) {
  for (Nanos now = from; now + step <= until; now += step) {
    const auto seq = static_cast<std::uint32_t>((now + 1000 * kSecond) / kMillisecond);
    for (WorkerId id = 0; id < exam.plan.job.layout.workers(); ++id) {
      const auto work = static_cast<Nanos>(static_cast<double>(step) * random.between(0.94, 0.99));
      exam.trial.recorded.push_back({now, id, Kind::run, label_of(op)});
      exam.trial.recorded.push_back({now + work, id, Kind::wait_group, label_of(op), kPreludeGroup, seq});
    }
  }
}

void add_phases(Exam& exam, Random& random) {
  Nanos until = 0;
  for (const Op op : {Op::parse, Op::sink, Op::source}) {
    const Nanos step = milliseconds(random.scale(5, 300));
    const Nanos from = until - milliseconds(random.between(4000, 15'000)) / step * step;
    add_phase(exam, op, from, std::exchange(until, from), step, random);
  }
}

// Before most runs comes a short one, of one of many operators whose names sort before the job's own.
void add_small_operators(Trace& trace, WorkerId workers, Random& random) {
  const std::uint32_t count = 70 + random.below(kSmallOps - 70);
  std::vector<Nanos> next(workers, kNever);
  Trace reversed;
  for (auto event = trace.rbegin(); event != trace.rend(); ++event) {
    const Nanos room = std::exchange(next[event->worker], event->time) - event->time;
    reversed.push_back(*event);
    if (event->kind != Kind::run || room < 200 * kMicrosecond) continue;
    reversed.back().time += kMicrosecond;
    reversed.push_back(
        {event->time, event->worker, Kind::run, static_cast<std::uint32_t>(kOpNames.size()) + random.below(count)});
  }
  trace.assign(reversed.rbegin(), reversed.rend());
}

void distort_at(Exam& exam, std::string_view name, WorkerId worker, Nanos moment, Random& random) {
  std::ranges::find(conditions(), name, &Condition::name)
      ->distort(exam.trial.recorded, {exam.plan.job.layout, worker, moment, random});
}

// Each healthy worker is replaced once, a few seconds after the last.
void recycle(Exam& exam, Random& random) {
  WorkerSet replaced;
  const Nanos period = milliseconds(random.between(1500, 4000));
  for (Nanos moment = period; moment < exam.length - 2 * kSecond; moment += period) {
    const std::optional<WorkerId> id = bystander_of(exam, random);
    if (!id || replaced[*id]) continue;
    replaced.set(*id);
    distort_at(exam, "restart", *id, moment, random);
  }
}

// Either one worker's events stop for good, or all are lost for some seconds before the fault.
void lose_telemetry(Exam& exam, Random& random) {
  const std::optional<WorkerId> id = bystander_of(exam, random);
  if (id && (exam.kind == nullptr || exam.kind->course <= Course::begins) && random.chance(0.5))
    return distort_at(exam, "telemetry-stops", *id, milliseconds(random.between(3000, 20'000)), random);
  lose_all_events(exam, 6 * kSecond, 6 * kSecond + milliseconds(random.between(5000, 14'000)));
}

}  // namespace

void lose_all_events(Exam& exam, Nanos from, Nanos until) {
  std::erase_if(exam.trial.recorded, [&](const Event& event) {
    return event.time >= from && event.time < until && event.kind != Kind::end;
  });
  for (WorkerId worker = 0; worker < exam.plan.job.layout.workers(); ++worker)
    exam.trial.recorded.push_back({from, worker, Kind::lost, 0, 0, 1});
  std::ranges::stable_sort(exam.trial.recorded, {}, &Event::time);
  // Nothing is owed meanwhile, nor until a fault would have had time to show again.
  const WindowId end = window_at(until) + std::max<WindowId>(5, windows_for(exam.plan, 4));
  for (WindowId window = window_at(from); window < std::min(end, std::ssize(exam.due)); ++window)
    exam.due[window].owed = false;
}

void add_everyday_ways(Plan& plan, Random& random) {
  const Layout& layout = plan.job.layout;
  switch (plan.element) {
    case Element::idle_stage:
      return add_sleepers(plan, std::min(layout.workers() + random.below(4), 128U));
    case Element::rare_outputs:
      return add_sleepers(plan, 1);
    case Element::cold_worker: {
      const Role& role = random.one_of(plan.roles);
      plan.singled_out = only(role.first + random.below(role.width));
      const Nanos until = milliseconds(random.between(1000, 5000));
      return plan.job.quirks.push_back({Effect::slow, plan.singled_out, {}, Op::none, random.between(2, 4), 0, until});
    }
    case Element::far_halves: {
      WorkerSet near;
      for (WorkerId id = 0; id < layout.workers(); ++id) near[id] = layout.host[id] % 2 == 0;
      const double delay = random.scale(0.1, 1) * static_cast<double>(plan.job.step);
      plan.job.quirks.push_back({Effect::delay, near, ~near, Op::none, delay});
      plan.job.quirks.push_back({Effect::delay, ~near, near, Op::none, delay});
      plan.job.step += static_cast<Nanos>(delay);
      return plan.words.push_back(fmt::format("its halves are {:.0f} ms apart", delay / kMillisecond));
    }
    case Element::past_outage:
      return add_outage(plan, random);
    case Element::thin_partition: {
      plan.singled_out = only(random.one_of(members(plan.sources())));
      const Nanos from = milliseconds(random.between(6000, 15'000));
      return plan.job.quirks.push_back({Effect::input, plan.singled_out, {}, Op::none, random.between(0.2, 0.5), from});
    }
    default:
      return;
  }
}

bool tests_element(const Plan& plan, const TroubleKind& kind, const Trouble& trouble) {
  const Fault& fault = trouble.faults[0];
  const bool slows = kind.course <= Course::begins, on_network = fault.receivers.any();
  switch (plan.element) {
    case Element::idle_stage:
    case Element::rare_outputs:
    case Element::thin_partition:
    case Element::lookalike:
      return (trouble.culprits & plan.singled_out).none();
    case Element::cold_worker:
      return slows && (fault.workers & plan.singled_out).any();
    case Element::far_halves:
    case Element::recycled:
    case Element::ten_minutes:
      return slows && !on_network;
    case Element::rescale:
      return slows && !on_network && (trouble.culprits & plan.singled_out).none();
    case Element::blind_spell:  // a worker that has stopped would never record again
    case Element::lasting:
      return slows;
    case Element::lost_telemetry:
      return !on_network || !slows;
    default:
      return true;
  }
}

void add_everyday_events(Exam& exam, Random& random) {
  const Element element = exam.plan.element;
  if (element == Element::phases) add_phases(exam, random);
  if (element == Element::long_start) {
    const Nanos length = milliseconds(random.between(10'000, 60'000));
    add_phase(exam, Op::parse, -length, 0, length, random);
  }
  if (element == Element::idle_stage || element == Element::rare_outputs)
    wake_sleepers(exam, element == Element::rare_outputs, random);
  if (element == Element::one_message) {
    for (WorkerId id = 1; id < exam.plan.job.layout.workers(); ++id)
      wake(exam.trial.recorded, 0, id, -10 * kMillisecond, 1, false);
  }
  if (element == Element::recycled) recycle(exam, random);
  if (element == Element::lost_telemetry) lose_telemetry(exam, random);
  std::ranges::stable_sort(exam.trial.recorded, {}, &Event::time);
  if (element == Element::many_operators)
    add_small_operators(exam.trial.recorded, exam.plan.job.layout.workers(), random);
}

}  // namespace holdup::accuracy::grammar
