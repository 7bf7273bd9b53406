#include "analysis/judge/change_of_pace.hpp"

#include "analysis/judge/measures/series.hpp"
#include "analysis/judge/speeds.hpp"

namespace holdup::analysis {
namespace {

// The measure of the job's throughput that has a usual, or none.
std::string rate_in_use(const Case& now) {
  for (const char* name : {"records", "results", "outputs", "messages"}) {
    if (usual_of(now, name) > 0) return name;
  }
  return "";
}

// No machine, outside system, latency or growing backlog bears the harm out.
bool rests_on_its_pace_alone(const Verdict& verdict) {
  if (verdict.falls_behind || verdict.symptom.latency || verdict.next.restarts > 0) return false;
  if (verdict.findings.empty()) return true;
  const Finding& finding = verdict.findings.front();
  const bool is_of_the_work =
      finding.culprit.kind == Trouble::slow_operator || finding.culprit.kind == Trouble::unexplained;
  const bool is_in_machines =
      finding.cause_part > 0 && finding.cause != Cause::blocked && finding.cause != Cause::unknown;
  return is_of_the_work && !is_in_machines && !finding.certain && !finding.has_shrunk();
}

// A stream's operators begin with no state. Jobs of steps or tasks only get faster as they warm up.
// State may fill by degrees, so a stream that has slowed once has settled only when it has held a pace.
bool is_settling(const Case& now, const std::string& rate) {
  if (now.totals.readers.count == 0 || now.totals.in_lock_step || now.carries_a_fault()) return false;
  const int steps = now.before.job.series.at(rate).trusted;
  const bool has_slowed = !now.before.change_of_pace.rate.empty() && now.before.age * kWindowLength < kLongestPhase;
  return has_slowed ? steps < kMemory : steps * now.before.job.span < kLasting;
}

// However many steps that took, it is more than state costs.
bool has_collapsed(const Case& now, const Verdict& verdict) {
  const ChangeOfPace& change = now.before.change_of_pace;
  const Ratio learnt = change.rate.empty() ? kOne : ratio(usual_of(now, change.rate), change.earlier);
  return times(learnt, verdict.next.harm.throughput) < kCollapsed;
}

// The stage gets through as many records as ever, and the outputs do not say how many each of them stands for.
bool may_have_larger_steps(const Case& now, const Verdict& verdict) {
  if (verdict.findings.empty() || verdict.symptom.counted) return false;
  const std::string& op = verdict.findings.front().op;
  // A larger step is larger on all workers.
  const auto stage = verdict.next.stages.find(op);
  if (stage == verdict.next.stages.end() ||
      2 * Like(stage->second).median_busy * stage->second.usual_workers < stage->second.usual_busy)
    return false;
  const std::string name = "records of " + op;
  const auto records = verdict.symptom.measures.find(name);
  const std::int64_t usual = usual_of(now, name);
  return records != verdict.symptom.measures.end() && usual > 0 && records->second >= times(usual, kFlatOut);
}

// The steps in doubt become the job's past, with their whole range. Its stages are held to their present costs.
void learn_new_pace(const Case& now, Verdict& verdict) {
  Past& next = verdict.next;
  ChangeOfPace& change = next.change_of_pace;
  if (const std::string rate = rate_in_use(now); change.rate.empty() && !rate.empty()) {
    change.rate = rate;
    change.earlier = usual_of(now, rate);
    change.op = now.before.incident.finding.culprit.op;
    change.was_young = is_settling(now, rate) || change.op.empty();
  }
  next.job.series = std::exchange(change.in_doubt, {});
  next.job.span = now.span;
  next.lessons = std::max(next.lessons, kMemory * now.span);
  for (auto& [op, stage] : next.stages) {
    if (stage.lessons == 0) continue;
    const Like like(stage);
    if (!like.cost.values.empty())
      std::tie(stage.usual_cost, stage.usual_busy) = std::tie(like.cost.typical, like.busy);
    stage.lessons = static_cast<int>(scale(stage.lessons, next.lessons, std::max(now.before.lessons, stage.lessons)));
    stage.first_cost = kMaxAmount;
  }
  change.steps = 0;
  next.harm = {};
  next.incident = {};
  next.tracks.clear();
  verdict = {.symptom{.since_output = verdict.symptom.since_output, .flow = verdict.symptom.flow},
             .next = std::move(next)};
}

void recall_earlier_pace(const Case& now, Verdict& verdict) {
  ChangeOfPace& change = verdict.next.change_of_pace;
  const auto series = verdict.next.job.series.find(change.rate);
  const auto measured = verdict.symptom.measures.find(change.rate);
  const std::int64_t usual = series == verdict.next.job.series.end() ? 0 : median(series->second.values);
  const bool is_undone =
      times(measured == verdict.symptom.measures.end() ? usual : measured->second, kNotable) >= change.earlier;
  // The pace of a job that has time to spare is that of its input, and a new phase has a pace of its own.
  if (usual == 0 || is_undone || verdict.symptom.latency || verdict.next.phase.longest > 0) return change.rate.clear();
  if (now.is_blind() || !(verdict.findings.empty() || verdict.findings.front().culprit.by_design)) return;
  const Ratio left = std::clamp(ratio(usual, change.earlier), percent(1), percent(99));
  const Trouble kind = change.op.empty() ? Trouble::unexplained : Trouble::slow_operator;
  verdict.findings = {{.culprit{.kind = kind, .op = change.op, .by_design = true},
                       .op = change.op,
                       .evidence{change.was_young ? "percent_of_first_pace" : "percent_of_outputs", left / 100, 100},
                       .excess = kOne - left}};
  verdict.cost = kOne - left;
  verdict.fading = false;
}

}  // namespace

void allow_for_change_of_pace(const Case& now, Verdict& verdict) {
  ChangeOfPace& change = verdict.next.change_of_pace;
  if (!verdict.next.harmed && !verdict.next.harm.holds) {
    change.steps = 0;
    change.in_doubt.clear();
  }
  const std::string rate = rate_in_use(now);
  if (verdict.health != Verdict::Health::slower || rate.empty() || !rests_on_its_pace_alone(verdict) ||
      !((is_settling(now, rate) && !has_collapsed(now, verdict)) || may_have_larger_steps(now, verdict)))
    return;
  verdict.may_be_routine = true;
  if (verdict.next.age % now.span != 0 || change.steps >= kLasting) return;
  ++change.steps;
  for (const auto& [name, value] : verdict.symptom.measures) {
    Series& series = change.in_doubt[name];
    series.values.push_back(value);
    ++series.trusted;
  }
}

void follow_change_of_pace(const Case& now, Verdict& verdict) {
  if (verdict.next.change_of_pace.steps >= kLasting && rests_on_its_pace_alone(verdict) && !now.is_blind())
    learn_new_pace(now, verdict);
  if (!verdict.next.change_of_pace.rate.empty()) recall_earlier_pace(now, verdict);
}

}  // namespace holdup::analysis
