#include <ranges>

#include "analysis/judge/cause.hpp"
#include "analysis/judge/measures/overtime.hpp"
#include "analysis/judge/work_judge.hpp"

namespace holdup::analysis {

Evidence WorkJudge::against(const Norm& norm, const char* measure, std::int64_t value, std::int64_t unit) {
  const std::vector<std::int64_t>& sorted = norm.sorted();
  const auto own = std::ranges::equal_range(sorted, value);
  return compare(measure, value, norm.typical, sorted, unit, own.empty() ? SIZE_MAX : own.begin() - sorted.begin());
}

void WorkJudge::describe_load(const std::string& op, const Stage& stage, const Norm& norm, std::int64_t load,
                              Finding& finding) {
  finding.op = op;
  finding.slowness = log_of(ratio(load, norm.typical));
  finding.evidence = against(norm, stage.counts_records ? "records" : "runs", load);
}

// An instance does not get worse because its like get better. If they have, it is set beside its own past.
Ratio WorkJudge::beside_own_past(Ratio factor, std::int64_t value, const Norm& norm, std::int64_t usual,
                                 const Bias& bias) {
  if (times(norm.typical, kNotable) >= usual) return factor;
  const Ratio own = std::min(factor, std::max(bias.usual, ratio(value, usual)));
  return own >= kNotable ? own : kOne;
}

bool WorkJudge::is_no_busier(const Instance& instance, const Like& like) {
  return instance.busy <= times(like.median_busy, kNotable);
}

// Where a batch stays open until its receiver is free, a slow one gets larger batches, and the rest get fewer. A hot
// key does that too, but it does not make each record dearer, as larger batches are cheaper.
bool WorkJudge::attracts_records(const Case& now, const Stage& stage, const Like& like, const Instance& instance) {
  return now.keeps_up && stage.counts_records && instance.cost >= times(like.cost.typical, kNotable) &&
         instance.size >= times(like.size.typical, kOverdue) && instance.load > like.load.limit &&
         instance.load / instance.size <= times(like.runs, kGross) &&
         times(like.load.typical, kGross) <= stage.usual_load();
}

WorkJudge::WorkJudge(const Case& now, const Symptom& symptom) : now_(now), symptom_(symptom) {
  std::vector<Ratio> busy;
  for (const Member& member : now.members) {
    if (member.is_live()) busy.push_back(member.busy);
  }
  live_ = std::ssize(busy);
  typical_busy_ = median(std::move(busy));
}

// Returns the excess that the accused instances, or else the worst, account for.
Ratio WorkJudge::add_instances(const std::string& op, Stage& stage, const Like& like, Ratio shared_slowness,
                               const OfTheWork& work) {
  shared_slowness_ = shared_slowness;
  roles_.clear();
  follow_shares(op, stage, like);
  like_have_time_ = times(of_window(like.median_busy), kGross) <= kOne;
  std::vector<Ratio> loops;
  loops.reserve(stage.instances.size());
  for (const auto& [id, instance] : stage.instances) loops.push_back(looping(op, id));
  typical_looping_ = low_median(std::move(loops));
  std::vector<Ratio> busy;
  busy.reserve(stage.instances.size());
  for (const auto& [id, instance] : stage.instances) busy.push_back(now_.members[id].busy);
  stage_busy_ = low_median(std::move(busy));
  std::vector<std::int64_t> net_costs;
  for (const auto& [id, instance] : stage.instances) {
    if (instance.cost > 0) net_costs.push_back(times(instance.cost, kOne - shared_waits_[id]));
  }
  net_cost_ = low_median(std::move(net_costs));
  stage_on_path_ = 0;
  for (const auto& [id, instance] : stage.instances) stage_on_path_ += instance.on_path;
  Ratio explained = 0;
  const std::optional<Means> means = stage.restless ? std::optional(Means(now_, stage)) : std::nullopt;
  hot_ = means ? find_hot_receiver(now_, stage, *means) : std::nullopt;
  for (auto& [id, instance] : stage.instances) {
    const bool away = is_away(op, like, id);
    if (away) instance.debt += kGross;
    if (instance.cost <= times(like.cost.typical, kNotable)) instance.slow_runs = 0;
    // One that has no like is seen to pause beside its own past.
    if (like.cost.values.size() == 1 && instance.age == 0 && stage.lessons >= kTrustAfter &&
        instance.longest > times(stage.usual_longest, kOverdue) + kLongPause && instance.cost > 0)
      dearer_[id].pause = std::max(dearer_[id].pause, instance.longest);
    const Ratio before = dearer_[id].finding.excess + more_[id].finding.excess;
    // Overtime shows by itself whether a slowness lasts, so it needs neither means nor visits. A task or a long run
    // gives overtime to whichever worker gets it.
    const bool lasts = is_in_overtime(now_, id) && instance.longest < kPatience && now_.seen.workers[id].tasks.empty();
    if (means && !lasts && !is_short_of_machine(now_, id, instance.busy)) {
      add_by_means(op, stage, *means, id);
    } else if (work.excused.contains(id) && !lasts) {
      if (instance.longest > times(like.longest.limit, kOverdue))
        dearer_[id].pause = std::max(dearer_[id].pause, instance.longest);
    } else if (instance.cost > 0 && like.cost.values.size() > 1) {
      add_dearer(op, stage, like, id, work.undecided.contains(id));
      if (!away && !instance.gone && !attracts_records(now_, stage, like, instance)) add_more(op, stage, like, id);
    }
    const Ratio own = dearer_[id].finding.excess + more_[id].finding.excess - before;
    explained = own > 0 && now_.accuses(PieceId(id, kNobody)) ? explained + own : std::max(explained, own);
  }
  return explained;
}

// Two workers that are slow one after the other may have two faults.
void WorkJudge::add_turns(const Visits& visits) {
  const auto is_recent = [](const Visit& visit) {
    return visit.why == Overrun::dearer && visit.age < kLearning && visit.slowness >= log_of(kOverdue);
  };
  if (std::ranges::count_if(visits.list, is_recent) <= 2) return;
  for (const Visit& visit : visits.list | std::views::filter(is_recent))
    dearer_[visit.worker].recent_slowness = std::max(dearer_[visit.worker].recent_slowness, visit.slowness);
}

// In the stage in hand, and in the last window too.
bool WorkJudge::has_hot_receiver() const {
  return hot_ && std::ranges::any_of(now_.before.tracks, [&](const Track& track) {
           return track.finding().culprit == Culprit{Trouble::skew, static_cast<int>(hot_->worker)};
         });
}

void WorkJudge::finish(WorkExcess& excess) {
  for (WorkerId id = 0; id < dearer_.size(); ++id) {
    Sum& sum = dearer_[id];
    excess.dearer.push_back({.id{id, kNobody},
                             .slowness = log_of(ratio(sum.spent, sum.expected)),
                             .fresh_slowness = log_of(ratio(sum.spent, sum.usual)),
                             .weight = std::min(kOne, ratio(sum.spent, times(kWindowLength, kLeastActive))),
                             .finding = sum.largest > 0 ? std::make_unique<Finding>(std::move(sum.finding)) : nullptr,
                             .pause = sum.pause,
                             .recent_slowness = sum.recent_slowness});
    if (more_[id].largest == 0) continue;
    Finding& finding = excess.more.emplace_back(std::move(more_[id].finding));
    finding.culprit = {Trouble::skew, static_cast<int>(id)};
    finding.pieces = {finding.witness};
    finding.members = 1;
  }
  if (now_.has_past()) add_stops(excess.dearer);
  add_machine_losses(excess);
}

// In a long step, a walk cannot know yet who will be last. And in a job that is flat out, a worker with no time to
// spare sets the pace, even if its neighbours' slack hides that from this window's paths. So does one that
// has newly run out of time while its like have not: its queue grows, though few paths may lead through it.
Ratio WorkJudge::share_of(WorkerId id, Nanos on_path, Nanos busy) const {
  const Member& member = now_.members[id];
  const bool overrun = like_have_time_ && now_.has_past() && !member.entries.known &&
                       member.usual_sent + member.usual_outputs > 0 && times(member.usual_busy, kGross) <= member.busy;
  const bool open = now_.span > 1 || now_.seen.running_for(now_.seen.workers[id]) > kPatience ||
                    ((now_.is_flat_out() || overrun) && member.feeds_outputs && member.busy >= kFlatOut);
  return std::max(now_.of_job(on_path, id),
                  open || is_in_overtime(now_, id) ? times(of_window(busy), claim_of(now_, id)) : 0);
}

Ratio WorkJudge::share_of(WorkerId id, const Instance& instance) const {
  return share_of(id, instance.on_path, instance.busy);
}

// A job's first windows may be unlike the rest. So a member that all wait for, in a young job that has lost no speed,
// has been so from the start.
bool WorkJudge::was_always_last(WorkerId id, const Instance& instance) const {
  return now_.before.lessons <= kLearning && now_.span == 1 && !symptom_.is_slower() && !now_.before.harmed &&
         now_.members[id].entries.known && of_window(instance.on_path) >= percent(80);
}

// Work that is both dearer and more is split between the two in logarithms, and so is what the whole stage shares.
// Returns whether this is the worker's largest excess so far.
bool WorkJudge::add(WorkerId id, const Instance& instance, const Contrast& contrast, Sum& sum) const {
  const Ratio own = log_of(contrast.factor), other = std::max(kOne, contrast.other);
  const Ratio split = scale(beyond(times(contrast.factor, other), kOne), own, own + log_of(other));
  const Ratio part = scale(times(contrast.part, std::min(kOne, ratio(split, beyond(contrast.factor, kOne)))), own,
                           own + shared_slowness_);
  const auto lost = [&](Ratio of, Ratio expected) {
    return times(times(of, part), beyond(contrast.factor, std::max(kOne, expected)));
  };
  const Ratio at_first = contrast.earlier > 0 ? contrast.earlier : contrast.factor;
  const Bias bias = now_.has_past() && !was_always_last(id, instance) ? contrast.bias : Bias{at_first, at_first};
  // Work that goes to the least loaded, or is hedged, keeps the path off a worker that has always been far slower.
  const Ratio busy = of_window(instance.busy);
  const bool is_avoided = contrast.hidden == kOffPath && contrast.bias.first >= kManyRuns * kOne &&
                          now_.members[id].feeds_outputs && now_.keeps_up;
  // Any other that is off the path keeps a trace of its excess, which still tells how much of that is new.
  const Ratio share =
      std::max({share_of(id, instance), contrast.displaced, times(busy, is_avoided ? kOffPath : percent(1) / 2)});
  const Ratio excess = lost(share, contrast.is_role ? bias.usual : kOne);
  // Only the job's harm speaks against one that no path leads through, and in its first windows that may be chance.
  const Ratio hidden = now_.before.age < kTrustAfter && now_.before.lessons < kTrustAfter
                           ? 0
                           : times(contrast.hidden, claim_of(now_, id));
  const Ratio off_path = lost(std::max<Ratio>(0, times(busy, hidden) - share), bias.usual);
  sum.finding.witness = {id, kNobody};
  sum.finding.excess += excess;
  sum.finding.fresh += lost(share, bias.usual);
  sum.finding.since_start += lost(share, bias.first);
  sum.finding.off_path += off_path;
  // One that is slow but off the path stays a suspect, so that it is not taken to have come and gone.
  const Ratio weight = excess + off_path + lost(busy, kOne) / 64;
  return weight > std::exchange(sum.largest, std::max(sum.largest, weight));
}

WorkExcess excess_in_work(const Case& now, const Symptom& symptom, Past& next) {
  std::map<std::string, Stage>& stages = next.stages;
  WorkExcess excess;
  WorkJudge workers(now, symptom);
  const StageExcess wholes(now, symptom, stages);
  for (auto& [op, stage] : stages) {
    if (now.fillers.contains(op)) continue;
    const Like like(stage);
    const OfTheWork work =
        stage.restless ? OfTheWork() : follow_visits(now, symptom, op, stage, like, next.work.visits[op]);
    if (!stage.restless) workers.add_turns(next.work.visits[op]);
    const Ratio explained =
        workers.add_instances(op, stage, like, wholes.shared_slowness(stage, like), work) + work.cost;
    std::optional<Finding> worse =
        std::ranges::max({wholes.against_past(op, like, explained), wholes.against_youth(op, like, explained),
                          wholes.against_last_turn(op, like, explained)},
                         {}, [](const std::optional<Finding>& finding) { return finding ? finding->excess : -1; });
    // A stage has more to do for each result if some of its tasks have, and is dearer if one partition is.
    if (work.finding && worse &&
        (worse->evidence.measure == "work_percent" || work.finding->culprit.partition != kNobody) &&
        kManyRuns * work.finding->excess >= worse->excess)
      worse.reset();
    if (workers.has_hot_receiver()) worse.reset();
    for (const std::optional<Finding>& whole : {work.finding, worse, wholes.as_limit(op, explained)}) {
      if (whole) excess.stages.push_back(*whole);
    }
  }
  workers.finish(excess);
  return excess;
}

}  // namespace holdup::analysis
