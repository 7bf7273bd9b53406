#include "analysis/judges.hpp"

namespace holdup::analysis {
namespace {

constexpr Ratio kLeastShare = percent(40);
constexpr int kLeastHabit = 2;

// How busy the stage's workers are in it, and how busy the other workers of their crews are.
struct Pressure {
  std::vector<Ratio> inside, outside;
  Ratio share = 0;
};

Pressure pressure_on(const Case& now, const Workload& load, const Stage& stage, OpId op) {
  Pressure pressure;
  std::vector<bool> crews(now.members.size());
  for (const Instance& instance : stage.instances) {
    if (now.members[instance.worker].bystander) continue;
    pressure.inside.push_back(
        std::min(load.busy[instance.worker], ratio(instance.time, times(kWindowLength, load.windows))));
    crews[now.crews[instance.worker]] = true;
  }
  for (WorkerId worker = 0; worker < now.members.size(); ++worker) {
    const bool counts = crews[now.crews[worker]] && now.members[worker].absence == Member::Absence::none;
    if (counts && stage.find(worker) == nullptr && load.busy[worker] > 0) pressure.outside.push_back(load.busy[worker]);
  }
  for (const auto& [account, charge] : now.path.charges) {
    if (account.activity == Activity::run && account.object == op) pressure.share += ratio(charge.time, kWindowLength);
  }
  return pressure;
}

// It has workers of its own, which are all at their limit while the rest of the job is not.
Strength as_bottleneck(const Pressure& pressure) {
  if (pressure.outside.empty() || 4 * pressure.outside.size() < pressure.inside.size()) return Strength::none;
  const Ratio inside = median(pressure.inside);
  const Ratio lead = inside - median(pressure.outside);
  if (quantile(pressure.inside, percent(25)) < percent(70) || inside < percent(78) || lead < percent(10))
    return Strength::none;
  return inside >= percent(85) && lead >= percent(17) ? Strength::strong : Strength::fading;
}

}  // namespace

std::vector<Finding> judge_stages(const Case& now, const Workload& load) {
  std::vector<Finding> findings;
  for (OpId op = 0; op < now.seen.ops.size(); ++op) {
    const std::string& name = now.seen.ops[op];
    const auto stage = load.stages.find(name);
    if (stage == load.stages.end() || stage->second.instances.empty()) continue;
    const Pressure pressure = pressure_on(now, load, stage->second, op);
    Finding finding;
    finding.culprit.kind = Culprit::Kind::slow_operator;
    finding.culprit.op = finding.op = name;
    finding.share = pressure.share;
    finding.members = static_cast<int>(stage->second.instances.size());
    const Ratio share = now.of_active(pressure.share);
    const std::int64_t cost = stage->second.typical_cost();
    const auto habit = now.before.habits.find(name);
    const std::int64_t past =
        habit != now.before.habits.end() && habit->second.windows >= kLeastHabit ? habit->second.cost : cost;
    const Ratio slowness = ratio(cost, past);
    finding.excess = times(share, std::max<Ratio>(0, ratio(cost - past, cost)));
    // Smaller batches cost more for each record, but then the stage is no busier than it was.
    const bool busier = habit != now.before.habits.end() && median(pressure.inside) >= habit->second.busy &&
                        3 * finding.members >= 2 * habit->second.instances;
    if (share >= kLeastShare && slowness >= percent(125) && finding.excess >= percent(15) && busier &&
        median(pressure.inside) >= percent(30)) {
      finding.evidence.push_back({stage->second.cost_measure(), to_nanos(cost), to_nanos(past), {}, to_nanos(past)});
      finding.strength = slowness >= percent(170) ? Strength::strong : Strength::fair;
    }
    if (share >= kLeastShare / 2 && as_bottleneck(pressure) != Strength::none) {
      finding.evidence.push_back(
          {"busy_percent", median(pressure.inside) / percent(1), median(pressure.outside) / percent(1)});
      finding.strength = std::max(finding.strength, as_bottleneck(pressure));
    }
    if (finding.strength != Strength::none) findings.push_back(std::move(finding));
  }
  return findings;
}

}  // namespace holdup::analysis
