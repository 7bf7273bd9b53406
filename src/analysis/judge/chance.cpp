#include "analysis/judge/chance.hpp"

namespace holdup::analysis {
namespace {

constexpr std::array kTraits{Trait::cost, Trait::size};
constexpr std::size_t kLeadsKept = 64, kScattersKept = 32;
constexpr Nanos kLeastTime = kWindowLength / 1000;
constexpr int kMostSamples = 200;
// More runs than this make an instance's mean no steadier, because machines differ.
constexpr std::int64_t kMostRunsAveraged = 16 * Instance::kParts;
constexpr Ratio kLeastScatter = percent(3), kLeastChange = percent(20);

// Close to the logarithm of their ratio, and never beyond 2.
Ratio gap(std::int64_t value, std::int64_t usual) { return ratio(2 * (value - usual), value + usual); }

std::int64_t value_of(const Instance& instance, Trait trait) {
  return trait == Trait::cost ? instance.cost() : instance.size();
}

// By what factor the mean of so many runs scatters less than one.
Ratio steadiness(std::int64_t runs) {
  const std::int64_t square = ratio(std::clamp(runs, Instance::kParts, kMostRunsAveraged), Instance::kParts) * kOne;
  Ratio root = 2 * kOne;
  for (int round = 0; round < 4; ++round) root = (root + square / root) / 2;
  return root;
}

Ratio deviation(const History& before, const std::string& op, Trait trait, std::int64_t runs) {
  const auto known = before.scatters.find(op);
  const Scatter scatter = known == before.scatters.end() ? Scatter() : known->second;
  return std::max(kLeastScatter, ratio(scatter.of(trait), steadiness(runs)));
}

// The few runs that end together in one window of a long step are not typical of it.
std::int64_t usual_value(const Workload& load, const std::string& op, const Stage& latest, Trait trait) {
  const auto pooled = load.stages.find(op);
  const bool few = pooled != load.stages.end() && 4 * latest.instances.size() < 3 * pooled->second.instances.size();
  std::vector<std::int64_t> values;
  for (const Instance& instance : (few ? pooled->second : latest).instances)
    values.push_back(value_of(instance, trait));
  return quantile(values, percent(49));
}

// The log-odds that are enough. Each further instance is one more chance of a false alarm.
Ratio enough(std::size_t instances) { return percent(700 + 70 * static_cast<int>(std::bit_width(instances))); }

void weigh(Lead& lead, Ratio seen, Ratio deviation, Ratio enough, bool overdue) {
  const Ratio change = std::max({kLeastChange, times(deviation, percent(125)), lead.level});
  const Ratio odds = ratio(scale(change, seen - change / 2, deviation), deviation);
  if (overdue) {
    lead.odds += std::max<Ratio>(odds, 0);  // it may take longer yet
  } else if (odds > -kOne) {
    lead.odds += std::min(odds, times(enough, percent(70)));  // a run may be a freak, so one window is never enough
  } else {
    lead.odds =
        std::min(lead.odds + odds, enough / 2);  // the fault may be over, and its past must not convict it again
  }
  lead.odds = std::clamp<Ratio>(lead.odds, 0, times(enough, percent(130)));
  lead.level += (seen - lead.level) / 3;
}

bool is_suspected(const Case& now, const History& next, WorkerId worker) {
  return std::ranges::any_of(next.tracks, [&](const Track& track) {
    const Culprit& culprit = track.finding.culprit;
    return track.accused && culprit.kind <= Culprit::Kind::skew && now.is_among(worker, culprit);
  });
}

}  // namespace

std::vector<Lead> weigh_runs(const History& before, const Workload& load, const Workload& window, bool with_overdue) {
  std::map<std::tuple<std::string_view, Trait, WorkerId>, Lead> earlier;
  for (const Lead& lead : before.leads) earlier[{lead.op, lead.trait, lead.worker}] = lead;
  std::vector<Lead> leads;
  for (const auto& [op, stage] : window.stages) {
    const auto pooled = load.stages.find(op);
    const Ratio most = enough((pooled == load.stages.end() ? stage : pooled->second).instances.size());
    for (const Trait trait : kTraits) {
      const std::int64_t usual = usual_value(load, op, stage, trait);
      for (const Instance& instance : stage.instances) {
        if ((instance.overdue && !with_overdue) || instance.time < kLeastTime) continue;
        auto old = earlier.extract({op, trait, instance.worker});
        Lead lead = old.empty() ? Lead{op, instance.worker, trait} : std::move(old.mapped());
        weigh(lead, gap(value_of(instance, trait), usual), deviation(before, op, trait, instance.runs), most,
              instance.overdue);
        lead.unseen = 0;
        if (lead.odds > 0) leads.push_back(std::move(lead));
      }
    }
  }
  for (auto& [key, lead] : earlier) {
    if (++lead.unseen <= 2 * before.patience()) leads.push_back(std::move(lead));
  }
  keep_first(leads, kLeadsKept, [](const Lead& a, const Lead& b) {
    return std::tie(b.odds, a.op, a.trait, a.worker) < std::tie(a.odds, b.op, b.trait, b.worker);
  });
  return leads;
}

void learn_scatter(const Case& now, const Workload& load, const Workload& window, History& next) {
  for (const auto& [op, stage] : window.stages) {
    const auto pooled = load.stages.find(op);
    const std::int64_t instances = std::ssize((pooled == load.stages.end() ? stage : pooled->second).instances);
    const auto suspected = [&](const Instance& instance) { return is_suspected(now, next, instance.worker); };
    // Where half are suspected, the usual value may be theirs.
    if (instances < 2 || 2 * std::ranges::count_if(stage.instances, suspected) >= instances) continue;
    Scatter& scatter = next.scatters[op];
    int samples = 0;
    for (const Trait trait : kTraits) {
      const std::int64_t usual = usual_value(load, op, stage, trait);
      Ratio& spread = trait == Trait::cost ? scatter.cost : scatter.size;
      Ratio sum = 0;
      samples = 0;
      for (const Instance& instance : stage.instances) {
        if (instance.overdue || suspected(instance)) continue;
        const Ratio distance = times(std::abs(gap(value_of(instance, trait), usual)), steadiness(instance.runs));
        sum += std::min(distance, 3 * std::max(spread, kLeastScatter));
        ++samples;
      }
      // A normal variable's mean distance is four fifths of its deviation, and the usual value is one of the samples.
      sum = scale(sum, 5 * 2 * instances, 4 * (2 * instances - 1));
      spread = (spread * scatter.samples + sum) / (scatter.samples + samples);
    }
    scatter.samples = std::min(kMostSamples, scatter.samples + samples);
  }
  for (auto op = next.scatters.begin(); op != next.scatters.end() && next.scatters.size() > kScattersKept;)
    op = next.habits.contains(op->first) ? std::next(op) : next.scatters.erase(op);
}

Ratio certainty(const std::vector<Lead>& leads, const Contrast& c, const Group& group, Trait trait) {
  Ratio odds = 0;
  for (const Lead& lead : leads)
    odds += lead.op == c.op && lead.trait == trait && group.contains(lead.worker) ? lead.odds : 0;
  return ratio(odds, enough(c.stage->instances.size()) * (group.size() > 1 && c.instances > 1 ? 2 : 1));
}

bool leads_alone(const std::vector<Lead>& leads, const Contrast& c, const Group& group) {
  const auto rivals = std::ranges::count_if(leads, [&](const Lead& lead) {
    return lead.op == c.op && lead.trait == Trait::cost && !group.contains(lead.worker) &&
           lead.odds >= enough(c.stage->instances.size());
  });
  return rivals == 0 && certainty(leads, c, group, Trait::cost) >= kOne;
}

bool beyond_chance(const History& before, const Contrast& c, Trait trait) {
  const Ratio lead = trait == Trait::cost ? c.slowness() : c.load();
  return c.ours.runs >= 3 * Instance::kParts / 2 && gap(lead, kOne) >= 6 * deviation(before, c.op, trait, c.ours.runs);
}

}  // namespace holdup::analysis
