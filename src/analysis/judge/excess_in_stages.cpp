#include "analysis/judge/excess.hpp"
#include "analysis/judge/measures/throughput.hpp"
#include "analysis/judge/same_work.hpp"

namespace holdup::analysis {
namespace {

Ratio growth_of(const Stage& stage) {
  Nanos busy = 0;
  for (const auto& [id, instance] : stage.instances) busy += instance.busy;
  return ratio(busy, stage.usual_busy + 1);
}

// The others then get their work in fewer and larger runs, which without records look dearer. But they are no busier.
bool waits_for_a_straggler(const Case& now, const Stage& stage, const Like& like) {
  const auto straggles = [&](const auto& entry) {
    return entry.second.cost >= times(like.cost.typical, kGross) && now.accuses(PieceId(entry.first, kNobody));
  };
  return !stage.counts_records && like.median_busy * stage.usual_workers <= stage.usual_busy && now.before.harmed &&
         now.before.incident.finding.culprit.kind == Trouble::slow_worker &&
         std::ranges::any_of(stage.instances, straggles);
}

// Its like have finished, and all that are still at it are known to be slow.
bool is_left_to_stragglers(const Case& now, const Stage& stage, const Like& like) {
  return stage.lessons == 0 && stage.unseen == 0 && std::ranges::all_of(stage.instances, [&](const auto& entry) {
           const auto& [id, instance] = entry;
           return now.seen.workers[id].uses.empty() ||
                  (instance.cost >= times(like.cost.typical, kOverdue) && now.accuses(PieceId(id, kNobody)));
         });
}

// Cuts a stage's outline down to what it costs by being dearer, where the job's past cannot bear that out.
std::optional<Finding> without_symptom(Finding stage, Ratio factor, Ratio explained) {
  stage.excess = stage.since_start = std::min(stage.excess - explained, times(stage.excess, beyond(factor, kNotable)));
  stage.slowness = log_of(factor);
  return stage.excess > 0 ? std::optional(stage) : std::nullopt;
}

}  // namespace

// The job's progress is that of the steady stage which has grown least.
StageExcess::StageExcess(const Case& now, const Symptom& symptom, const std::map<std::string, Stage>& stages)
    : now_(now), symptom_(symptom), stages_(stages) {
  Nanos all = 0;
  for (const auto& [op, stage] : stages) all += is_steady(stage) ? stage.usual_busy : 0;
  std::vector<Ratio> growths;
  for (const auto& [op, stage] : stages) {
    if (is_steady(stage) && stage.usual_busy > times(all, percent(2))) growths.push_back(growth_of(stage));
  }
  progress_ = growths.size() < 2 ? symptom.throughput.value_or(kOne) : std::ranges::min(growths);
  if (!now.keeps_up) progress_ = std::max(progress_, symptom.throughput.value_or(0));
}

// It runs in nearly every window, unlike a checkpoint.
bool StageExcess::is_steady(const Stage& stage) const {
  return stage.lessons > 0 && stage.lessons >= times(now_.before.lessons, percent(90));
}

// How many times dearer the stage's work is than usual, or, if that is more, how much more of it there is for the job's
// progress. A job that waits for input, or has halted, has more only if the stage is busier too.
Ratio StageExcess::factor_of(const Stage& stage, const Like& like, Nanos busy) const {
  if (waits_for_a_straggler(now_, stage, like)) return kOne;
  const bool compares = stage.lessons > 0 && !has_only_smaller_runs(now_, symptom_, stage, like);
  const Ratio dearer = compares ? ratio(like.cost.typical, stage.usual_cost) : kOne;
  const Ratio growth = ratio(busy, stage.usual_busy + 1);
  // Results that come at random take a while to show their range.
  const bool knows_its_range =
      now_.before.lessons >= kTrustAfter || (now_.before.harm.holds && symptom_.slowdown >= kExplains);
  const bool falls_short = now_.is_flat_out() && symptom_.halted.empty() && knows_its_range;
  const bool by_progress = is_steady(stage) && (progress_ > kOne || falls_short);
  const Ratio more = by_progress ? ratio(growth, progress_ + 1) : growth;
  return std::max(dearer, more >= kMarked ? more : kOne);
}

Ratio StageExcess::shared_slowness(const Stage& stage, const Like& like) const {
  const Ratio factor = factor_of(stage, like, like.typical_busy() * std::ssize(like.cost.values));
  return stage.lessons > 0 && symptom_.is_slower() && factor >= kNotable ? log_of(factor) : 0;
}

// More work is traced upstream, for as long as the stage that sends it has more too.
std::string StageExcess::origin_of(std::string op) const {
  for (std::size_t hop = 0; hop < stages_.size(); ++hop) {
    std::pair<std::int64_t, std::string> feeder;
    for (const auto& [ends, messages] : now_.seen.edges) {
      const auto [from, to] = ends;
      if (now_.seen.ops[to] == op && from != to) feeder = std::max(feeder, {messages, now_.seen.ops[from]});
    }
    const auto stage = stages_.find(feeder.second);
    if (feeder.first == 0 || stage == stages_.end()) break;
    op = feeder.second;
    if (growth_of(stage->second) < times(progress_, kNotable)) return op;
  }
  return "";
}

// The stage as a finding, with all of its share as its excess. A few instances that work while the rest wait for them
// are not the stage.
std::optional<Finding> StageExcess::outline(const std::string& op) const {
  const Stage& stage = stages_.at(op);
  Finding finding{.culprit{.kind = Trouble::slow_operator, .op = op}, .op = op};
  Nanos most = 0;
  for (const auto& [id, instance] : stage.instances) {
    // A restless stage's instances take turns.
    if (instance.busy == 0 && !(stage.restless && instance.age < kRateSteps)) continue;
    const PieceId piece(id, kNobody);
    ++finding.members;
    finding.excess = std::min(kOne, finding.excess + now_.of_job(instance.on_path, id));
    if (instance.busy > most) std::tie(most, finding.witness) = std::pair(instance.busy, piece);
  }
  return most > 0 && 2 * finding.members > stage.usual_workers ? std::optional(finding) : std::nullopt;
}

// How much more of a slower job's path the stage takes than it did. A slowness that goes from instance to instance
// hardly changes the typical one, but the path follows it. A queue would lengthen it too, so this needs a job with
// none.
Ratio StageExcess::lengthening(const Stage& stage, Ratio share) const {
  if (stage.lessons == 0 || !symptom_.is_slower() || symptom_.latency) return 0;
  return std::min(symptom_.strain, share - times(stage.usual_share, kOne - symptom_.strain));
}

// The share of those instances on which work piles up. While that is most of it, the stage is not short of time.
Ratio StageExcess::piled_up(const Stage& stage, const Like& like) const {
  Ratio share = 0;
  for (const auto& [id, instance] : stage.instances) {
    const bool lags = instance.cost >= times(like.cost.typical, kOverdue) && now_.accuses(PieceId(id, kNobody));
    share += instance.swamped || lags ? now_.of_job(instance.on_path, id) : 0;
  }
  return share;
}

// Waits that have grown in step with their operator's own work are part of that, and no fault of the outside system.
bool StageExcess::is_part_of_its_operator(const std::string& wait, Ratio factor) const {
  const auto [waiter, system] = split_op(wait);
  const auto own = stages_.find(std::string(waiter));
  if (system.empty() || own == stages_.end()) return false;
  const Like like(own->second);
  return log_of(factor_of(own->second, like, like.busy)) >= times(log_of(factor), kAlike);
}

// Of the waits that have grown because the operator makes more calls.
Ratio StageExcess::share_of_own_waits(const std::string& op, Ratio factor) const {
  Ratio share = 0;
  for (auto wait = stages_.upper_bound(op); wait != stages_.end() && wait->first.starts_with(op); ++wait) {
    if (split_op(wait->first).op != op) continue;
    const Like like(wait->second);
    const Ratio growth = factor_of(wait->second, like, like.busy);
    const bool as_quick = wait->second.lessons == 0 || like.cost.typical < times(wait->second.usual_cost, kMarked);
    if (as_quick && log_of(growth) >= times(log_of(factor), kAlike) && is_part_of_its_operator(wait->first, growth))
      share += outline(wait->first).value_or(Finding()).excess;
  }
  return share;
}

std::optional<Finding> StageExcess::against_past(const std::string& op, const Like& like, Ratio explained) const {
  const Stage& stage = stages_.at(op);
  std::optional<Finding> finding = outline(op);
  const Ratio factor = factor_of(stage, like, like.busy);
  // More input makes the outputs later, but no record dearer.
  const bool dearer =
      stage.counts_records && stage.lessons > 0 && like.cost.typical >= times(stage.usual_cost, kMarked);
  // What is left of a window after shedding may not show the job's speed, but the costs in it are true.
  const bool speaks_for_itself = !shows_rates(now_) && stage.lessons >= kLeastPast && now_.is_flat_out() &&
                                 like.cost.typical >= times(stage.usual_cost, kOverdue) &&
                                 !has_only_smaller_runs(now_, symptom_, stage, like);
  const bool harmed =
      symptom_.is_slower() || (dearer && symptom_.strain >= beyond(kNotable, kOne)) || speaks_for_itself;
  // A new stage has no cost to return to, so only the harm can end its accusation.
  const bool stays = finding && now_.accuses(finding->culprit) && (stage.lessons > 0 || now_.before.harm.holds);
  if (!finding || factor < (kOne + kNotable) / 2 || !(harmed || stays)) return std::nullopt;
  // Its first runs may have been too long to be timed before. Nor is one new that had a turn in an earlier phase.
  if (stage.lessons == 0 && (stage.from_start || stage.turn_cost > 0)) return std::nullopt;
  const Ratio share = std::min(kOne, finding->excess + share_of_own_waits(op, factor)), part = beyond(factor, kOne);
  const Ratio lengthened = lengthening(stage, share) - explained;
  if (factor < kNotable && lengthened < kAllowance) return std::nullopt;
  // The others' few records may have become dearer, and the job does not wait for those.
  const Instance& busiest = stage.instances.at(finding->witness.first);
  const std::int64_t cost = std::min(like.cost.typical, ratio(busiest.cost, std::max(kOne, busiest.dearer.usual)));
  if (cost < times(stage.usual_cost, kNotable) && 2 * piled_up(stage, like) > share) return std::nullopt;
  if (is_part_of_its_operator(op, factor) || is_left_to_stragglers(now_, stage, like)) return std::nullopt;
  const Ratio hidden = times(of_window(like.busy / finding->members), kOffPath) - share;
  finding->excess = finding->fresh = finding->since_start =
      std::max(lengthened, std::clamp<Ratio>(share - explained, 0, times(share, part)));
  finding->off_path = times(std::max<Ratio>(0, hidden), part);
  finding->slowness = log_of(factor);
  if (stage.lessons == 0 && stage.usual_busy == 0) {
    finding->evidence = {"work_percent"};
  } else if (stage.lessons > 0 && like.cost.typical >= times(stage.usual_cost, kNotable)) {
    finding->evidence = {.measure = stage.cost_measure(), .value = like.cost.typical, .past = stage.usual_cost};
  } else {
    finding->evidence = {.measure = "work_percent", .value = factor / 100, .past = 100};
    finding->grew_in = origin_of(op);
  }
  if (stage.lessons == 0) narrow_new_work(*finding);
  if (like.cost.typical >= times(stage.usual_cost, kGross) && stage.lessons > 0) narrow_to_machine(stage, *finding);
  if (factor < kMarked && stage.lessons >= kTrustAfter) narrow_to_pace_setter(stage, like, *finding);
  return finding->excess + finding->off_path > 0 ? finding : std::nullopt;
}

// Names the witness's process, or else its host, if `fits` says of each of the stage's workers that it is affected just
// when it is inside, and some are outside.
void StageExcess::narrow(const Stage& stage, Finding& finding, const auto& fits) const {
  const Member& witness = now_.members.at(finding.witness.first);
  for (const auto place : {&Member::process, &Member::host}) {
    std::vector<PieceId> inside;
    bool all_fit = witness.*place != kNobody, has_others = false;
    for (const auto& [id, instance] : stage.instances) {
      if (instance.busy == 0) continue;
      const bool is_inside = now_.members[id].*place == witness.*place;
      all_fit &= fits(id, is_inside);
      has_others |= !is_inside;
      if (is_inside) inside.emplace_back(id, kNobody);
    }
    if (!all_fit || !has_others) continue;
    finding.culprit = {.kind = Trouble::slow_worker,
                       .process = place == &Member::process ? witness.names.process : "",
                       .host = witness.names.host};
    finding.members = static_cast<int>(inside.size());
    finding.pieces = {finding.witness};
    return;
  }
}

// A machine may hold most of a stage. It is the culprit if all of its instances are dearer, and all others as ever.
void StageExcess::narrow_to_machine(const Stage& stage, Finding& finding) const {
  narrow(stage, finding, [&](WorkerId id, bool is_inside) {
    const Instance& instance = stage.instances.at(id);
    const Ratio growth = ratio(instance.cost, times(stage.usual_cost, instance.dearer.usual));
    return is_inside ? growth >= kMarked : growth < kNotable;
  });
}

// Where several cores are a little slow, so is the typical instance. The job goes at the pace of the one that has
// become slower still, and has most of the stage's path. So small a difference is nothing against its machine.
void StageExcess::narrow_to_pace_setter(const Stage& stage, const Like& like, Finding& finding) const {
  if (stage.restless || like.runs < kManyRuns || !now_.is_flat_out()) return;
  Nanos on_path = 0;
  for (const auto& [id, instance] : stage.instances) on_path += instance.on_path;
  const WorkerId id = finding.witness.first;
  const Instance& instance = stage.instances.at(id);
  const std::int64_t cost = ratio(instance.cost, std::max(kOne, instance.dearer.usual));
  if (2 * instance.on_path <= on_path || cost < times(like.cost.typical, kNotable) ||
      cost < times(stage.usual_cost, kMarked))
    return;
  finding.culprit = {Trouble::slow_worker, finding.witness.first};
  finding.pieces = {finding.witness};
  finding.members = 1;
  finding.evidence = compare(stage.cost_measure(), instance.cost, like.cost.typical, like.cost.sorted(), 1,
                             std::ranges::lower_bound(like.cost.sorted(), instance.cost) - like.cost.sorted().begin());
  finding.grew_in.clear();
  finding.unlike_work = true;
}

// An operator that is new on one machine, while its workers' like elsewhere do without it, is that machine's trouble,
// as a spill to disk is. One worker alone may have a role, such as saving checkpoints.
void StageExcess::narrow_new_work(Finding& finding) const {
  const FlatMap<WorkerId, Instance>& runners = stages_.at(finding.op).instances;
  const auto usual_busy = [&](const auto& other) {
    const Stage& stage = other.second;
    return stage.lessons > 0 && stage.instances.contains(finding.witness.first) ? stage.usual_busy : 0;
  };
  const auto usual = std::ranges::max_element(stages_, {}, usual_busy);
  if (runners.size() < 2 || usual_busy(*usual) == 0) return;
  narrow(usual->second, finding, [&](WorkerId id, bool is_inside) { return is_inside || !runners.contains(id); });
}

// A stage that gets dearer slowly takes the job's usual along, and leaves no symptom. Its share of the path then says
// what it costs. A change of load is no such fault: it makes a record cheaper as it makes a run longer.
std::optional<Finding> StageExcess::against_youth(const std::string& op, const Like& like, Ratio explained) const {
  const Stage& stage = stages_.at(op);
  std::optional<Finding> finding = outline(op);
  if (!finding || symptom_.unsettled || stage.lessons < kLearning * now_.span ||
      now_.is_input(finding->witness.first, op) ||
      (!stage.counts_records && now_.keeps_up && split_op(op).system.empty()))
    return std::nullopt;
  // How a phase cuts its work into runs may change as it goes on.
  if (!stage.counts_records && now_.before.phase.longest > 0 && like.has_uneven_runs()) return std::nullopt;
  // Records get dearer as state fills, which does no harm while there is time to spare.
  // Long calls that have doubled are latency all the same.
  const bool has_long_calls =
      !split_op(op).system.empty() && like.typical_run() >= times(std::max(stage.first_run, kScheduling), kOverdue);
  if (now_.keeps_up && of_window(like.typical_busy()) < kOne / 3 && !has_long_calls) return std::nullopt;
  const std::int64_t cost = std::min(like.cost.typical, times(stage.usual_cost, kGross));
  const Ratio factor = std::min(ratio(cost, stage.first_cost), ratio(like.typical_run(), stage.first_run));
  const bool crept = stage.usual_cost >= times(stage.first_cost, kMarked);
  if (!crept || factor < (now_.accuses(finding->culprit) ? kNotable : kGross)) return std::nullopt;
  finding->evidence = {.measure = stage.cost_measure(), .value = like.cost.typical, .past = stage.first_cost};
  return without_symptom(*finding, factor, explained);
}

// A new phase has no symptom either, nor has a job that another engine has handed over.
std::optional<Finding> StageExcess::against_last_turn(const std::string& op, const Like& like, Ratio explained) const {
  const Stage& stage = stages_.at(op);
  // A record is the same work in every turn. A run is known to be only once two turns were alike.
  const bool comparable = stage.repeats || (stage.counts_records && stage.turn_cost > 0);
  std::optional<Finding> finding = comparable && stage.lessons < kMemory ? outline(op) : std::nullopt;
  const Ratio factor = ratio(like.cost.typical, stage.turn_cost);
  if (!finding || factor < (now_.has_past() && !now_.accuses(finding->culprit) ? kOverdue : kGross))
    return std::nullopt;
  finding->evidence = {.measure = stage.cost_measure(), .value = like.cost.typical, .past = stage.turn_cost};
  return without_symptom(*finding, factor, explained);
}

// A job that is flat out may always have been held to one stage's pace: by workers that have no time to spare while the
// rest have, or by a serial phase.
std::optional<Finding> StageExcess::as_limit(const std::string& op, Ratio explained) const {
  std::optional<Finding> finding = outline(op);
  const Stage& stage = stages_.at(op);
  // A restless stage's instances take turns at being the one without time to spare, so one window says little of it.
  const auto busy_of = [&](const Instance& instance) {
    return of_window(std::max(instance.busy, stage.restless && instance.mean ? instance.mean->busy : 0));
  };
  const bool applies =
      stage.restless || (now_.is_flat_out() && !now_.before.harmed && finding && finding->excess >= kOne / 3);
  if (!applies || symptom_.unsettled || !finding || now_.is_preparing()) return std::nullopt;
  if (now_.is_input(finding->witness.first, op)) return std::nullopt;
  std::vector<Ratio> own;
  Ratio next = 0;
  int rest = 0;
  for (WorkerId id = 0; id < now_.members.size(); ++id) {
    if (const auto instance = stage.instances.find(id); instance != stage.instances.end()) {
      own.push_back(busy_of(instance->second));
    } else if (now_.members[id].is_live()) {
      const Member& member = now_.members[id];
      next = std::max(next, stage.restless ? std::min(member.busy, member.usual_busy) : member.busy);
      ++rest;
    }
  }
  // A lone coordinator, or those that deal out tasks, are no stage that could go faster, unless they are held back.
  const bool has_tasks = !now_.seen.workers[finding->witness.first].tasks.empty();
  if (rest == 0 || ((rest == 1 || has_tasks) && of_window(now_.seen.total(&WorkerSummary::blocked)) < kAlike))
    return std::nullopt;
  const Ratio busy = stage.restless ? quantile(own, kOne) : low_median(own),
              share = stage.restless ? busy : finding->excess;
  const bool serial = finding->members == 1 && busy + next <= kOne;
  finding->excess = std::min(times(share, busy >= kFlatOut ? beyond(busy, ratio(next, kFlatOut))
                                          : serial         ? kAlike
                                                           : 0),
                             share - 2 * explained);
  finding->culprit.by_design = true;
  finding->evidence = {"busy_percent", busy / 100, next / 100};
  return finding->excess > 0 ? finding : std::nullopt;
}

}  // namespace holdup::analysis
