#include "analysis/judge/heavy_keys.hpp"
#include "analysis/judge/same_work.hpp"
#include "analysis/judge/work_judge.hpp"

namespace holdup::analysis {
namespace {

// A run pauses if it is twice as long as any may be by chance. Where the longest runs are long and hardly differ,
// chance needs no wider margin than they show.
Nanos shortest_pause(const Norm& longest) {
  const Nanos by_scatter = longest.typical + times(longest.typical, times(longest.scatter, kScatter));
  return std::min(times(longest.limit, kOverdue), std::max(times(by_scatter, kOverdue), longest.limit + kLongPause));
}

// Only some of its runs may be large, and then their mean size says little of the longest. But a pause adds to the time
// that its records account for, and a large run does not.
bool has_a_large_run(const Stage& stage, const Like& like, const Instance& instance) {
  const Nanos unaccounted = times(instance.busy, beyond(instance.cost, like.cost.typical));
  return stage.counts_records && instance.load > like.load.limit &&
         kManyRuns * unaccounted < instance.longest - like.longest.typical;
}

}  // namespace

// Where tasks go to whichever worker is free, a very slow one may finish its few before its like have done the rest.
// It is then off the path, but their time on it is longer by its share of the stage's work.
Ratio WorkJudge::displaced_share(WorkerId id, const Stage& stage, const Like& like) const {
  const Instance& instance = stage.instances.at(id);
  const bool is_newly_slow = stage.lessons >= kTrustAfter && stage.counts_records &&
                             instance.cost >= times(times(like.cost.typical, instance.dearer.first), kLeavesTasks);
  const bool gets_fewer = !now_.seen.workers[id].tasks.empty() && times(instance.load, kOverdue) <= like.load.typical;
  return is_newly_slow && gets_fewer ? now_.of_job(scale(stage_on_path_, instance.busy, like.busy), id) : 0;
}

// Threads that share cores lengthen one another's runs, and those of a job's fullest process by far the most, even if
// it is hardly slower. So that wait is left to the process's sums (machines.hpp), and the cost is compared without it.
std::int64_t WorkJudge::most_cost(WorkerId id, const Instance& instance, std::int64_t typical) const {
  if (shared_waits_[id] == 0) return kMaxAmount;
  return std::max(typical, scale(typical, times(instance.cost, kOne - shared_waits_[id]), net_cost_));
}

// An operator that takes little of most instances' time may differ by role: a tree's root adds more often, and only
// some stages have state to save.
bool WorkJudge::is_lesser(const Like& like, WorkerId id) const {
  return 4 * of_window(like.typical_busy()) < std::min(now_.members[id].busy, typical_busy_);
}

bool WorkJudge::has_another_role(const std::string& op, const Stage& stage, WorkerId id) {
  const auto main_op = [&](WorkerId worker) {
    const OpUse* use = now_.seen.workers[worker].main_use();
    return use == nullptr ? 0 : use->op;
  };
  if (roles_.empty()) {
    for (const auto& [other, instance] : stage.instances) ++roles_[main_op(other)];
  }
  return now_.seen.ops[main_op(id)] != op && 2 * roles_[main_op(id)] < stage.instances.size();
}

void WorkJudge::add_dearer(const std::string& op, const Stage& stage, const Like& like, WorkerId id, bool undecided) {
  Instance instance = stage.instances.at(id);
  instance.cost = std::min(instance.cost, most_cost(id, instance, like.cost.typical));
  Sum& sum = dearer_[id];
  // One that is slower by chance, in a few runs, does not share its neighbour's fault.
  const bool chance = like.runs < kManyRuns && instance.cost <= like.cost.limit;
  const std::int64_t due = like.cost.typical + (chance ? times(like.cost.typical, like.cost.scatter) : 0);
  const Nanos expected = scale(instance.busy, std::clamp(instance.cost, like.cost.typical, due), instance.cost);
  sum.spent += instance.busy;
  sum.expected += expected;
  sum.usual += times(expected, instance.dearer.usual);
  const Ratio share = share_of(id, instance);
  Contrast contrast{like.cost.factor(instance.cost), like.load.factor(instance.load), instance.dearer, kOne, kOffPath};
  if (attracts_records(now_, stage, like, instance)) {
    contrast.factor = times(ratio(instance.cost, like.cost.typical), ratio(instance.size, like.size.typical));
    contrast.other = kOne;
  }

  if (stage.lessons >= kTrustAfter * now_.span)
    contrast.factor = beside_own_past(contrast.factor, instance.cost, like.cost, stage.usual_cost, instance.dearer);
  if (contrast.factor <= stage.by_chance()) contrast.factor = kOne;
  const bool no_busier = is_no_busier(instance, like);

  // Small runs cost the job something only if there are so many more that their worker is busier.
  const bool smaller = has_only_smaller_runs(now_, symptom_, id, stage, like);
  if (smaller && no_busier) contrast.factor = kOne;
  // A pause is a small part of a worker's time, but all of it is on the path, and so is the queue that it leaves.
  const Nanos run = scale(instance.longest, std::min(instance.size, like.size.typical), instance.size);
  const bool left_behind = times(like.cost.typical, kGross) < stage.usual_cost && run <= stage.usual_longest &&
                           instance.dearer.usual < kNotable;
  const bool overran = run > shortest_pause(like.longest) && !left_behind && !has_a_large_run(stage, like, instance);
  if (overran || (contrast.factor > kOverdue && now_.accuses(PieceId(id, kNobody))))
    sum.pause = std::max(sum.pause, run);
  const Ratio paused = overran ? std::min(share, now_.of_job(2 * (run - like.longest.typical) / now_.span, id)) : 0;
  const bool pauses = paused > times(share, beyond(contrast.factor, kOne)) &&
                      run > times(like.longest.typical, times(contrast.factor, kGross));
  if (pauses) {
    contrast.factor = ratio(share, std::max(share - paused, share / 16 + 1));
    contrast.other = kOne;
    contrast.hidden = std::min(kOffPath, ratio(2 * (run - like.longest.typical), instance.busy));
  }
  // In a program of phases, runs of very unlike lengths are no unit of work until their means have proved alike. Nor
  // is one that may be a whole phase.
  // A worker that is seen to be on a core has then lost only what it is busier than the rest.
  const WorkerFacts& worker = now_.seen.workers[id];
  const bool by_design =
      now_.before.phase.longest > 0 && worker.vitals.cpu_ns >= times(worker.total(&WorkerSummary::busy), kFlatOut);
  const bool uneven = like.has_uneven_runs() || (!pauses && instance.longest > kManyRuns * instance.cost / 1000);
  const bool mid_phase = symptom_.unsettled && now_.seen.running_for(worker) >= kWindowLength;
  if (by_design && !stage.counts_records && ((uneven && !stage.has_even_costs()) || mid_phase)) {
    const Ratio busy = of_window(instance.busy), lost = times(now_.members[id].busy - typical_busy_, kGross);
    contrast.factor = std::min(contrast.factor, ratio(busy, std::max<Ratio>(busy - lost, 1)));
  }
  if (contrast.factor <= kOne) return;

  // The same work may be cut into fewer runs, as by a rank with fewer neighbours.
  contrast.is_role = (share > kAllowance / 4 && is_lesser(like, id) && has_another_role(op, stage, id)) ||
                     (no_busier && !stage.counts_records && !pauses);
  contrast.earlier = now_.members[id].earlier_cost;
  contrast.displaced = smaller || pauses ? 0 : displaced_share(id, stage, like);
  if (!add(id, instance, contrast, sum)) return;
  sum.finding.op = op;
  sum.finding.left_tasks = contrast.displaced > 0;
  // One that was dearer from its stage's first runs may have larger inputs than its records show.
  sum.finding.unlike_work = undecided || smaller || (stage.lessons == 0 && now_.has_past());
  sum.finding.evidence = pauses ? against(like.longest, "pause_us", instance.longest, kMicrosecond)
                                : against(like.cost, stage.cost_measure(), stage.instances.at(id).cost);
  if (!pauses && now_.has_past()) sum.finding.evidence.past = times(stage.usual_cost, instance.dearer.usual);
}

// Timers may do much of a restless stage's work, whatever its records. So an instance with a hot key has cheap
// records, and leaves the others dear ones.
void WorkJudge::add_by_means(const std::string& op, const Stage& stage, const Means& means, WorkerId id) {
  Instance instance = stage.instances.at(id);
  const Mean mean = instance.mean.value_or(Mean());
  instance.busy = instance.on_path = mean.busy;
  if (mean.windows < kManyRuns) return;
  const Ratio leeway = now_.accuses(PieceId(id, kNobody)) ? kMarked : kOne;
  const Ratio least = ratio(Means::kBeyondChance, leeway);
  const Ratio dearer = ratio(std::min(mean.cost(), most_cost(id, instance, means.cost.typical)), means.cost.typical);
  const Ratio taken = ratio(mean.load, means.load.typical);
  const Ratio more = hot_ && hot_->worker == id ? std::max(taken, Means::kBeyondChance) : taken;
  Sum& sum = dearer_[id];
  sum.spent += instance.busy;
  sum.expected += ratio(instance.busy, std::max(kOne, dearer));
  sum.usual += ratio(instance.busy, std::max(kOne, dearer));
  // A mean outlasts the fault.
  const bool is_over = !symptom_.is_slower() && instance.cost < times(means.cost.typical, kNotable);
  // Timers make one instance slow by chance, but hardly all that share a process.
  const bool all_have_input =
      now_.members[id].receives && std::max(of_window(means.busy.typical), stage_busy_) >= kFlatOut;
  const Ratio in_process = all_have_input ? ratio(means.cost_in_process(now_, id), means.cost.typical) : dearer;
  if (std::min(dearer, in_process) >= std::max(least, ratio(stage.by_chance(), leeway)) && !is_over && !hot_ &&
      !means.has_hot_key() && add(id, instance, {.factor = dearer, .hidden = kOffPath}, sum)) {
    sum.finding.op = op;
    sum.finding.evidence = against(means.cost, stage.cost_measure(), mean.cost());
  }
  // The job's own pace swings too much to bear a hot key out, so that counts as an old one does.
  const Ratio first = instance.fuller.first >= Means::kBeyondChance ? instance.fuller.first : kOne;
  const Contrast load{.factor = more, .bias{more, first}, .part = kOne - ratio(1, std::ssize(means.load.values))};
  // A hot key leaves its like time to spare, or blocks its senders. Otherwise one that takes more is only quicker.
  const bool is_only_quicker = !hot_ && all_have_input;
  if (more < least || is_only_quicker || has_only_light_keys(now_, op, id) || !add(id, instance, load, more_[id]))
    return;
  Finding& finding = more_[id].finding;
  describe_load(op, stage, means.load, mean.load, finding);
  if (!hot_ || taken >= least) return;
  finding.evidence = {"blocked_percent", hot_->blocked / 100, 100 / std::ssize(means.load.values)};
  finding.grew_in = hot_->input;
}

}  // namespace holdup::analysis
