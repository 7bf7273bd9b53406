#include "analysis/judge/phases.hpp"

#include <numeric>

namespace holdup::analysis {
namespace {

constexpr std::size_t kOpsKept = 16;
// An operator has ceased if one part in this many is left of its share.
constexpr int kTrace = 500;

// Most workers are at work in operators that the phase hardly had, and those that took most of its time have ceased.
// A fault changes how long the operators take, but not which of them run.
bool has_moved_on(const Case& now, const PhasePast& phase, const std::vector<Nanos>& busy) {
  const auto share_of = [&](OpId op) {
    const auto found = phase.shares.find(now.seen.ops[op]);
    return found == phase.shares.end() ? 0 : found->second;
  };
  Ratio kept = 0;
  const Nanos all = std::reduce(busy.begin(), busy.end());
  for (OpId op = 0; op < busy.size(); ++op) kept += busy[op] > times(all, share_of(op)) / kTrace ? share_of(op) : 0;
  // One window of the new phase may have been counted in the old.
  const Ratio hardly = kOne / std::min(phase.age, kMemory) + percent(2);
  int live = 0, moved = 0;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    if (!now.members[id].is_live()) continue;
    const OpUse* use = now.seen.workers[id].main_use();
    ++live;
    // Falling back on another outside system is no new phase.
    moved += use != nullptr && split_op(now.seen.ops[use->op]).system.empty() &&
                     (use->done_runs > 0 || phase.longest > 0) && share_of(use->op) <= hardly
                 ? 1
                 : 0;
  }
  return 2 * moved > live && 2 * kept < kOne;
}

void learn_shares(const Case& now, const std::vector<Nanos>& busy, PhasePast& phase) {
  const Nanos all = std::reduce(busy.begin(), busy.end());
  if (all == 0) return;
  phase.age = std::min(phase.age, kMostLessons) + 1;
  const int weight = std::min(phase.age, kMemory);
  for (auto& [op, share] : phase.shares) share -= share / weight;
  for (OpId op = 0; op < busy.size(); ++op) phase.shares[now.seen.ops[op]] += ratio(busy[op], all) / weight;
  std::vector<std::pair<std::string, Ratio>> ranked(phase.shares.begin(), phase.shares.end());
  keep_first(ranked, kOpsKept,
             [](const auto& a, const auto& b) { return std::tie(b.second, a.first) < std::tie(a.second, b.first); });
  phase.shares = {ranked.begin(), ranked.end()};
}

// An operator may do other work in another phase. It is held to its last turn only once it has had two alike.
void end_turns(const PhasePast& phase, std::map<std::string, Stage>& stages) {
  for (auto& [op, stage] : stages) {
    const auto share = phase.shares.find(op);
    if (share != phase.shares.end() && share->second >= kAllowance && stage.lessons >= kRateSteps) {
      const auto [less, more] = std::minmax(stage.usual_cost, stage.turn_cost);
      stage.repeats = more <= times(less, kNotable);
      stage.turn_cost = stage.usual_cost;
    }
    stage.lessons = stage.usual_busy = 0;
  }
}

bool has_had_outputs(const std::vector<Member>& members) {
  return std::ranges::any_of(members, [](const Member& member) { return member.outputs.known; });
}

// Whether every worker is mostly in that operator, and gets through records there.
bool all_work_through(const Case& now, const std::string& op) {
  return std::ranges::all_of(now.seen.ids(), [&](WorkerId id) {
    const OpUse* use = now.seen.workers[id].main_use();
    return !now.members[id].is_live() || now.members[id].usual_busy < kCollapsed ||
           (use != nullptr && now.seen.ops[use->op] == op && use->done_records > 0);
  });
}

// A program of tasks goes from one stage to the next, and a new stage's tasks may take any time.
bool is_dealt_in_rounds(const Case& now, const Finding& finding) {
  const auto stage = now.before.stages.find(finding.op);
  const bool is_next = stage == now.before.stages.end() || (stage->second.lessons == 0 && !stage->second.from_start);
  return is_next && finding.witness.first != kNobody &&
         std::ranges::any_of(now.seen.workers.at(finding.witness.first).tasks, [&](const TaskUse& task) {
           return task.round != kUntold && now.seen.ops[task.op] == finding.op;
         });
}

// A job that has had outputs in an earlier launch is still held to that pace. Any other has learnt only its start-up.
void end_start_up(const Case& now, Verdict& verdict) {
  Past& next = verdict.next;
  next.to_accept = !knows_its_outputs(next.job);
  if (next.to_accept) return;
  verdict.symptom = {.since_output = verdict.symptom.since_output};
  next.job.forget_slices();
  next.harm = {};
  next.tracks.clear();
  next.incident = {};
  if (now.before.recess.length == 0) next.recess = {};
}

}  // namespace

void follow_phase(const Case& now, Past& next) {
  PhasePast& phase = next.phase;
  // A step that lasts many windows has phases of its own.
  const auto marks_often = [](const Member& member) {
    return member.outputs.known && member.outputs.usual() < kTrustAfter * kWindowLength;
  };
  if (std::ranges::any_of(now.members, marks_often) || (has_had_outputs(now.members) && phase.longest == 0)) {
    phase = {};
    return;
  }
  if (now.mostly_missing()) return;
  std::vector<Nanos> busy(now.seen.ops.size());
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    for (const OpUse& use : now.seen.workers[id].uses) busy[use.op] += now.members[id].bystander ? 0 : use.busy;
  }
  // The parts of one long step are no phases.
  const bool repeated = phase.is_unsettled() || phase.age * kWindowLength >= kManyRuns * now.step;
  if (phase.age > 0 && repeated && has_moved_on(now, phase, busy)) {
    end_turns(phase, next.stages);
    phase = {.longest = std::clamp(phase.age, phase.longest, kMemory)};
    next.job = {.span = next.job.span};
  }
  // A phase that is one long run has not repeated anything yet.
  if (!phase.is_unsettled() || phase.age == 0 || now.seen.total(&WorkerSummary::events) > 0)
    learn_shares(now, busy, phase);
}

void allow_for_other_work(const Case& now, Verdict& verdict) {
  if (verdict.findings.empty() || verdict.falls_behind || now.carries_a_fault()) return;
  const Finding& finding = verdict.findings.front();
  const auto stage = now.before.stages.find(finding.op);
  const bool is_new =
      stage == now.before.stages.end() || (stage->second.lessons < kRateSteps && stage->second.turn_cost == 0);
  // Its set-up may have had a pace of its own. Then it takes several workers that stand in their first run.
  const Incident& incident = now.before.incident;
  const bool goes_on = incident.goes_on() && incident.finding.guessed;
  // What earlier launches taught does not make this one any older.
  const int lessons = std::min(now.before.lessons, now.before.age - (goes_on ? incident.windows : 0));
  const bool awaits_outputs = knows_its_outputs(now.before.job);
  const bool stands = (finding.certain && finding.members > 1) || lessons < kTrustAfter || goes_on || awaits_outputs;
  const bool starts_up =
      !has_had_outputs(now.before.members) && lessons < kMemory && (!verdict.symptom.throughput || stands);
  // An earlier launch has shown how long its start-up's runs may take, but not that they take all of its time.
  const bool starts_again = starts_up && awaits_outputs && !finding.certain && of_window(now.active) >= kAlike;
  const bool in_new_operator =
      finding.culprit.kind == Trouble::slow_operator && !finding.culprit.by_design && (is_new || starts_again);
  const bool in_first_runs =
      finding.culprit.kind == Trouble::unexplained && starts_up && (now.longest_running >= kPatience || starts_again);
  if (!in_new_operator && !in_first_runs) return;
  const bool has_outputs = now.seen.total(&WorkerSummary::outputs) > 0;
  if (starts_up && has_outputs) {
    verdict.findings.clear();
    verdict.second.reset();
    end_start_up(now, verdict);
  } else if ((starts_up || (!has_outputs && all_work_through(now, finding.op)) || is_dealt_in_rounds(now, finding)) &&
             incident.windows * kWindowLength < kLongestPhase) {
    for (Finding& each : verdict.findings) each.guessed = true;
  }
}

Nanos longest_phase(const Case& now, const PhasePast& phase, WorkerId id) {
  const WorkerFacts& worker = now.seen.workers.at(id);
  if (worker.vitals.cpu_ns < kWindowLength / kLearning) return phase.longest * kWindowLength;
  return std::clamp(now.before.age * kWindowLength - now.seen.running_for(worker), 2 * kMemory * kWindowLength,
                    kLongestPhase);
}

}  // namespace holdup::analysis
