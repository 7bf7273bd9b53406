#include "analysis/judge/judges.hpp"

namespace holdup::analysis {
namespace {

constexpr int kLeastHabit = 2;

// How busy a stage's workers are in it and in all, and how busy the other workers of their crews are.
struct Pressure {
  std::vector<Ratio> inside, in_all, outside;
  std::int64_t addressed = 0, received = 0;  // its workers' messages
  bool pushes_back = false;                  // one of the others only sends, and is blocked most of the time
};

Pressure pressure_on(const Case& now, const Workload& load, const Stage& stage) {
  Pressure pressure;
  std::vector<bool> crews(now.members.size());
  for (const Instance& instance : stage.instances) {
    if (now.members[instance.worker].bystander) continue;
    pressure.in_all.push_back(load.busy[instance.worker]);
    pressure.inside.push_back(
        std::min(pressure.in_all.back(), ratio(instance.time, times(kWindowLength, load.windows))));
    crews[now.crews[instance.worker]] = true;
    pressure.addressed += now.seen.workers[instance.worker].total(&WorkerSummary::addressed);
    pressure.received += now.seen.workers[instance.worker].total(&WorkerSummary::received);
  }
  for (WorkerId worker = 0; worker < now.members.size(); ++worker) {
    const bool counts = crews[now.crews[worker]] && now.members[worker].absence == Member::Absence::none;
    if (!counts || stage.find(worker) != nullptr || load.busy[worker] == 0) continue;
    pressure.outside.push_back(load.busy[worker]);
    const WorkerFacts& facts = now.seen.workers[worker];
    pressure.pushes_back |= facts.total(&WorkerSummary::received) == 0 && facts.total(&WorkerSummary::sent) > 0 &&
                            facts.total(&WorkerSummary::blocked) >= kWindowLength / 2;
  }
  return pressure;
}

// It has workers of its own, which are all at their limit while the rest of the job is not.
Strength as_bottleneck(const Pressure& pressure) {
  // A coordinator or two always have time to spare, so beside them it must also be falling behind, or holding a
  // source back.
  const bool swamped = pressure.pushes_back || ratio(pressure.addressed, pressure.received) >= percent(115);
  if (pressure.outside.empty() || (4 * pressure.outside.size() < pressure.inside.size() && !swamped))
    return Strength::none;
  const Ratio inside = median(pressure.inside);
  const Ratio lead = inside - median(pressure.outside);
  if (quantile(pressure.inside, percent(25)) < percent(70) || inside < percent(78) || lead < percent(10))
    return Strength::none;
  return inside >= percent(85) && lead >= percent(17) ? Strength::strong : Strength::fading;
}

// One worker runs it, in a job that never waits for input, and that would go a fifth faster if it took half as long.
Strength as_serial(const Case& now, const Pressure& pressure, Ratio share) {
  if (pressure.inside.size() != 1 || pressure.outside.size() < 2 || now.active < percent(97)) return Strength::none;
  if (now.awaits_input()) return Strength::none;
  return share >= percent(33) ? Strength::fair : share >= percent(22) ? Strength::fading : Strength::none;
}

// Its cost over its usual cost, or 0 if that is not known.
Ratio slowness_of(const Case& now, const std::string& op, const Stage& stage) {
  const auto habit = now.before.habits.find(op);
  if (habit == now.before.habits.end() || habit->second.windows < kLeastHabit) return 0;
  if (3 * std::ssize(stage.instances) < 2 * habit->second.instances) return 0;
  std::vector<std::int64_t> costs;
  std::ranges::transform(stage.instances, std::back_inserter(costs), &Instance::cost);
  return ratio(quantile(costs, percent(49)), habit->second.cost);  // more than half must have slowed
}

// It costs more than it used to, and its workers are now at their limit. Smaller batches also cost more for each
// record, but leave a stage no busier; and machines that are short of CPU slow every operator alike.
Strength as_slowed(const Case& now, const Workload& load, const std::string& op, const Pressure& pressure) {
  const Ratio slowness = slowness_of(now, op, load.stages.at(op));
  if (slowness < percent(125) || median(pressure.inside) < now.before.habits.at(op).busy) return Strength::none;
  std::vector<Ratio> others;
  for (const auto& [other, stage] : load.stages) {
    const Ratio theirs = slowness_of(now, other, stage);
    if (other != op && theirs > 0 && stage.typical(&Instance::time) >= kWindowLength / 50) others.push_back(theirs);
  }
  if (slowness < times(median(others), percent(125))) return Strength::none;
  if (median(pressure.in_all) < percent(70) && (now.active < percent(90) || pressure.inside.size() > 1))
    return Strength::none;
  return slowness >= percent(170) ? Strength::strong : Strength::fair;
}

Finding judge_stage(const Case& now, const Workload& load, const std::string& op, Ratio share) {
  const Stage& stage = load.stages.at(op);
  const Pressure pressure = pressure_on(now, load, stage);
  Finding finding;
  finding.culprit.kind = Culprit::Kind::slow_operator;
  finding.culprit.op = finding.op = op;
  finding.share = share;
  finding.members = static_cast<int>(stage.instances.size());
  if (finding.members == 1) finding.witness = stage.instances.front().worker;
  if (now.of_active(share) >= percent(slowness_of(now, op, stage) >= 2 * kOne ? 12 : 40))
    finding.strength = as_slowed(now, load, op, pressure);
  if (finding.strength != Strength::none) {
    const std::int64_t cost = stage.typical_cost();
    const std::int64_t past = now.before.habits.at(op).cost;
    finding.excess = times(now.of_active(share), ratio(cost - past, cost));
    finding.evidence.push_back({stage.cost_measure(), to_nanos(cost), to_nanos(past), {}, to_nanos(past)});
  }
  if (const Strength strength = as_bottleneck(pressure);
      strength != Strength::none && now.of_active(share) >= percent(20)) {
    finding.evidence.push_back(
        {"busy_percent", median(pressure.inside) / percent(1), median(pressure.outside) / percent(1)});
    finding.strength = std::max(finding.strength, strength);
  }
  if (finding.strength == Strength::none) {
    finding.strength = finding.members == 1 ? as_serial(now, pressure, share) : Strength::none;
    finding.evidence.push_back({"path_percent", share / percent(1),
                                ratio(now.active - share, kOne * std::ssize(pressure.outside)) / percent(1)});
  }
  return finding;
}

}  // namespace

std::vector<Finding> judge_stages(const Case& now, const Workload& load) {
  std::vector<Nanos> on_path = now.path.op_times(now.seen.ops.size());
  std::vector<Finding> findings;
  for (OpId op = 0; op < on_path.size(); ++op) {
    const Ratio share = ratio(on_path[op], kWindowLength);
    if (now.of_active(share) < percent(12) || !load.stages.contains(now.seen.ops[op])) continue;
    findings.push_back(judge_stage(now, load, now.seen.ops[op], share));
  }
  return findings;
}

}  // namespace holdup::analysis
