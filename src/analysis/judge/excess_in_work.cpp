#include <ranges>

#include "analysis/judge/back_pressure.hpp"
#include "analysis/judge/cause.hpp"
#include "analysis/judge/excess.hpp"
#include "analysis/judge/heavy_keys.hpp"
#include "analysis/judge/machines.hpp"
#include "analysis/judge/same_work.hpp"
#include "analysis/judge/visits.hpp"

namespace holdup::analysis {
namespace {

// One instance against its like, in its cost or in its load.
struct Contrast {
  Ratio factor = kOne;
  Ratio other = kOne;  // its factor in the other of the two
  Bias bias;
  Ratio part = kOne;     // of its time, that this concerns
  Ratio hidden = 0;      // the part of its busy time that counts if the walk has missed it
  bool is_role = false;  // so only a change counts
  Ratio earlier = 0;     // its factor in the job's earlier work, if that is known
  Ratio displaced = 0;   // its part of the stage's path, if it has left its tasks to its like
};

// Of one worker, over its operators.
struct Sum {
  Finding finding;
  Ratio largest = 0, recent_slowness = 0;
  Nanos spent = 0, expected = 0, usual = 0, pause = 0;
};

Evidence against(const Norm& norm, const char* measure, std::int64_t value, std::int64_t unit = 1) {
  const std::vector<std::int64_t>& sorted = norm.sorted();
  const auto own = std::ranges::equal_range(sorted, value);
  return compare(measure, value, norm.typical, sorted, unit, own.empty() ? SIZE_MAX : own.begin() - sorted.begin());
}

void describe_load(const std::string& op, const Stage& stage, const Norm& norm, std::int64_t load, Finding& finding) {
  finding.op = op;
  finding.slowness = log_of(ratio(load, norm.typical));
  finding.evidence = against(norm, stage.counts_records ? "records" : "runs", load);
}

// An instance does not get worse because its like get better. If they have, it is set beside its own past.
Ratio beside_own_past(Ratio factor, std::int64_t value, const Norm& norm, std::int64_t usual, const Bias& bias) {
  if (times(norm.typical, kNotable) >= usual) return factor;
  const Ratio own = std::min(factor, std::max(bias.usual, ratio(value, usual)));
  return own >= kNotable ? own : kOne;
}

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

bool is_no_busier(const Instance& instance, const Like& like) {
  return instance.busy <= times(like.median_busy, kNotable);
}

// Where a batch stays open until its receiver is free, a slow one gets larger batches, and the rest get fewer. A hot
// key does that too, but it does not make each record dearer, as larger batches are cheaper.
bool attracts_records(const Case& now, const Stage& stage, const Like& like, const Instance& instance) {
  return now.keeps_up && stage.counts_records && instance.cost >= times(like.cost.typical, kNotable) &&
         instance.size >= times(like.size.typical, kOverdue) && instance.load > like.load.limit &&
         instance.load / instance.size <= times(like.runs, kGross) &&
         times(like.load.typical, kGross) <= stage.usual_load();
}

class WorkJudge {
 public:
  WorkJudge(const Case& now, const Symptom& symptom) : now_(now), symptom_(symptom) {
    std::vector<Ratio> busy;
    for (const Member& member : now.members) {
      if (member.is_live()) busy.push_back(member.busy);
    }
    live_ = std::ssize(busy);
    typical_busy_ = median(std::move(busy));
  }

  // Returns the excess that the accused instances, or else the worst, account for.
  Ratio add_instances(const std::string& op, Stage& stage, const Like& like, Ratio shared_slowness,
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
      if (means && !is_short_of_machine(now_, id, instance.busy)) {
        add_by_means(op, stage, *means, id);
      } else if (work.excused.contains(id)) {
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
  void add_turns(const Visits& visits) {
    const auto is_recent = [](const Visit& visit) {
      return visit.why == Overrun::dearer && visit.age < kLearning && visit.slowness >= log_of(kOverdue);
    };
    if (std::ranges::count_if(visits.list, is_recent) <= 2) return;
    for (const Visit& visit : visits.list | std::views::filter(is_recent))
      dearer_[visit.worker].recent_slowness = std::max(dearer_[visit.worker].recent_slowness, visit.slowness);
  }

  // In the stage in hand, and in the last window too.
  bool has_hot_receiver() const {
    return hot_ && std::ranges::any_of(now_.before.tracks, [&](const Track& track) {
             return track.finding().culprit == Culprit{Trouble::skew, static_cast<int>(hot_->worker)};
           });
  }

  void finish(WorkExcess& excess) {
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

 private:
  // In a long step, a walk cannot know yet who will be last. And in a job that is flat out, a worker with no time to
  // spare sets the pace, even if its neighbours' slack hides that from this window's paths. So does one that
  // has newly run out of time while its like have not: its queue grows, though few paths may lead through it.
  Ratio share_of(WorkerId id, Nanos on_path, Nanos busy) const {
    const Member& member = now_.members[id];
    const bool overrun = like_have_time_ && now_.has_past() && !member.entries.known &&
                         member.usual_sent + member.usual_outputs > 0 &&
                         times(member.usual_busy, kGross) <= member.busy;
    const bool open = now_.span > 1 || now_.seen.running_for(now_.seen.workers[id]) > kPatience ||
                      ((now_.is_flat_out() || overrun) && member.feeds_outputs && member.busy >= kFlatOut);
    return std::max(now_.of_job(on_path, id), open ? of_window(busy) : 0);
  }
  Ratio share_of(WorkerId id, const Instance& instance) const { return share_of(id, instance.on_path, instance.busy); }

  // Where tasks go to whichever worker is free, a very slow one may finish its few before its like have done the rest.
  // It is then off the path, but their time on it is longer by its share of the stage's work.
  Ratio displaced_share(WorkerId id, const Stage& stage, const Like& like) const {
    const Instance& instance = stage.instances.at(id);
    const bool is_newly_slow = stage.lessons >= kTrustAfter && stage.counts_records &&
                               instance.cost >= times(times(like.cost.typical, instance.dearer.first), kLeavesTasks);
    const bool gets_fewer = !now_.seen.workers[id].tasks.empty() && times(instance.load, kOverdue) <= like.load.typical;
    return is_newly_slow && gets_fewer ? now_.of_job(scale(stage_on_path_, instance.busy, like.busy), id) : 0;
  }

  // A job's first windows may be unlike the rest. So a member that all wait for, in a young job that has lost no speed,
  // has been so from the start.
  bool was_always_last(WorkerId id, const Instance& instance) const {
    return now_.before.lessons <= kLearning && now_.span == 1 && !symptom_.is_slower() && !now_.before.harmed &&
           now_.members[id].entries.known && of_window(instance.on_path) >= percent(80);
  }

  // Work that is both dearer and more is split between the two in logarithms, and so is what the whole stage shares.
  // Returns whether this is the worker's largest excess so far.
  bool add(WorkerId id, const Instance& instance, const Contrast& contrast, Sum& sum) const {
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
    const Ratio hidden = now_.before.age < kTrustAfter && now_.before.lessons < kTrustAfter ? 0 : contrast.hidden;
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

  // An operator that takes little of most instances' time may differ by role: a tree's root adds more often, and only
  // some stages have state to save.
  bool is_lesser(const Like& like, WorkerId id) const {
    return 4 * of_window(like.typical_busy()) < std::min(now_.members[id].busy, typical_busy_);
  }
  bool has_another_role(const std::string& op, const Stage& stage, WorkerId id) {
    const auto main_op = [&](WorkerId worker) {
      const OpUse* use = now_.seen.workers[worker].main_use();
      return use == nullptr ? 0 : use->op;
    };
    if (roles_.empty()) {
      for (const auto& [other, instance] : stage.instances) ++roles_[main_op(other)];
    }
    return now_.seen.ops[main_op(id)] != op && 2 * roles_[main_op(id)] < stage.instances.size();
  }

  void add_dearer(const std::string& op, const Stage& stage, const Like& like, WorkerId id, bool undecided) {
    const Instance& instance = stage.instances.at(id);
    Sum& sum = dearer_[id];
    // One that is slower by chance, in a few runs, does not share its neighbour's fault.
    const bool chance = like.runs < kManyRuns && instance.cost <= like.cost.limit;
    const std::int64_t due = like.cost.typical + (chance ? times(like.cost.typical, like.cost.scatter) : 0);
    const Nanos expected = scale(instance.busy, std::clamp(instance.cost, like.cost.typical, due), instance.cost);
    sum.spent += instance.busy;
    sum.expected += expected;
    sum.usual += times(expected, instance.dearer.usual);
    const Ratio share = share_of(id, instance);
    Contrast contrast{like.cost.factor(instance.cost), like.load.factor(instance.load), instance.dearer, kOne,
                      kOffPath};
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
                                  : against(like.cost, stage.cost_measure(), instance.cost);
    if (!pauses && now_.has_past()) sum.finding.evidence.past = times(stage.usual_cost, instance.dearer.usual);
  }

  // Timers may do much of a restless stage's work, whatever its records. So an instance with a hot key has cheap
  // records, and leaves the others dear ones.
  void add_by_means(const std::string& op, const Stage& stage, const Means& means, WorkerId id) {
    Instance instance = stage.instances.at(id);
    const Mean mean = instance.mean.value_or(Mean());
    instance.busy = instance.on_path = mean.busy;
    if (mean.windows < kManyRuns) return;
    const Ratio leeway = now_.accuses(PieceId(id, kNobody)) ? kMarked : kOne;
    const Ratio least = ratio(Means::kBeyondChance, leeway);
    const Ratio dearer = ratio(mean.cost(), means.cost.typical);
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

  void follow_shares(const std::string& op, Stage& stage, const Like& like) const {
    const Incident& incident = now_.before.incident;
    const Ratio share = ratio(ratio(like.load.typical, stage.usual_load()), intake_of_sources(now_));
    const bool in_incident = now_.before.harmed && incident.goes_on() && share > 0 && now_.span == 1;
    const bool has_hot_key = incident.finding.culprit.kind == Trouble::skew && incident.finding.op == op;
    stage.is_drained = in_incident && (stage.is_drained || (has_hot_key && times(share, kGross) <= kOne));
    stage.has_its_share_again = stage.is_drained && times(share, kNotable) >= kOne;
  }

  // Its queue fills while it is frozen, or kept in one run of another operator, as when it restores its state.
  bool is_away(const std::string& op, const Like& like, WorkerId id) const {
    const Member& member = now_.members[id];
    const WorkerFacts& worker = now_.seen.workers[id];
    if (member.absence == Member::Absence::silent) return !member.heard_in_silence;
    return like.median_busy > 0 && now_.seen.running_for(worker) >= now_.span * kWindowLength &&
           now_.seen.ops.at(worker.last().op) != op;
  }

  // The messages that it was sent, as a part of those that it took; or 1 if that says nothing.
  Ratio part_arriving(WorkerId id) const {
    const WorkerFacts& worker = now_.seen.workers[id];
    const std::int64_t taken = worker.total(&WorkerSummary::received);
    const Member& member = now_.members[id];
    const bool overrun = member.usual_busy > 0 && member.usual_busy < kFlatOut && member.busy >= kFlatOut;
    if (now_.span > 1 || taken < kLearning || !overrun || !all_whole_) return kOne;
    return ratio(worker.total(&WorkerSummary::addressed), taken);
  }

  // A worker that fell behind later does more than its like. Under back-pressure no event shows its backlog, so
  // that is reckoned from what it missed. Returns its load, less what repays that.
  std::int64_t settle_debt(const Stage& stage, const Like& like, WorkerId id, Instance& instance) const {
    const Ratio load = ratio(instance.load, like.load.typical), usual = std::min(kOne, instance.fuller.usual);
    // A hot key leaves a queue too, which shows where the worker takes far more messages than it is sent.
    // While its like still lack their input, though, it only holds the senders back.
    if (const Ratio arriving = part_arriving(id); times(arriving, kMarked) <= kOne && now_.before.harmed &&
                                                  times(like.load.typical, kOverdue) >= stage.usual_load())
      instance.debt = std::max(instance.debt, times(load - times(load, arriving), kGross));
    // Where that queue is at the sender, it shows in the others, who get their usual share of the input again.
    if (stage.has_its_share_again) instance.debt = std::max(instance.debt, times(load - kOne, kGross));
    // When all work off a backlog, some take longer than others.
    if (now_.before.harmed && now_.span == 1 && stage.lessons >= kLeastPast && instance.load <= like.load.limit &&
        like.load.typical >= times(stage.usual_load(), kGross))
      instance.debt = std::max(instance.debt, ratio(instance.load, stage.usual_load()));
    const bool slow = instance.cost > like.cost.limit;
    const Ratio repaid = std::clamp<Ratio>(load - usual, 0, std::max<Ratio>(0, instance.debt) * now_.span);
    const bool held_up = now_.before.harmed || symptom_.is_slower() || slow;
    const std::int64_t typical = like.load.values.size() == 2 ? std::ranges::max(like.load.values) : like.load.typical;
    // It may hold its like back too, and then their usual load is the measure.

    const std::int64_t due = std::max(typical, now_.before.harmed ? stage.usual_load() : 0);
    const Ratio missed = held_up ? std::max<Ratio>(usual - ratio(instance.load, slow ? due : typical), 0) : 0;
    // Too large a debt is soon forgotten, while too small a one makes a hot key of the backlog's end.
    instance.debt += (times(missed, kGross) - scale(repaid, like.load.typical, due)) / now_.span;
    // A backlog is worked off at once. One that does no more than its like while the job is well has none.
    // If it no longer has time to spare, they may all be catching up.
    const bool is_overrun = of_window(instance.busy) >= kFlatOut && now_.members[id].usual_busy < kFlatOut;
    const int patience = is_overrun ? kLearning : 2;
    if (!held_up && load < times(usual, kNotable)) instance.debt -= instance.debt / (patience * now_.span);
    instance.swamped = load >= times(std::clamp(instance.fuller.usual, kOne, kMarked), repaid > 0 ? kNotable : kGross);
    return times(like.load.typical, load - repaid);
  }

  // The part of its time in the operator that went to runs that touch no message.
  Ratio looping(const std::string& op, WorkerId id) const {
    const std::vector<OpUse>& uses = now_.seen.workers[id].uses;
    const auto name = [&](const OpUse& one) -> const std::string& { return now_.seen.ops[one.op]; };
    const auto use = std::ranges::lower_bound(uses, op, {}, name);
    return use == uses.end() || name(*use) != op ? 0 : ratio(use->looping, use->busy);
  }

  void add_more(const std::string& op, Stage& stage, const Like& like, WorkerId id) {
    Instance& instance = stage.instances.at(id);
    Ratio factor = times(like.load.factor(settle_debt(stage, like, id, instance)),
                         std::min(kOne, ratio(instance.cost, like.cost.typical)));
    // Under back-pressure, an instance with too much to do takes work from the others. It does not halt the job.
    if ((now_.keeps_up || !symptom_.halted.empty()) && now_.members[id].busy < kFlatOut &&
        stage.lessons >= kLeastPast &&
        beside_own_past(factor, instance.load, like.load, stage.usual_load(), instance.fuller) == kOne)
      factor = kOne;
    // A worker with ample time may always have had somewhat more to do.
    if (now_.keeps_up && factor < kOverdue && now_.members[id].busy < kAlike / 2 &&
        !now_.accuses(PieceId(id, kNobody)) && (!now_.has_past() || factor < times(instance.fuller.first, kNotable)))
      factor = kOne;
    // More records or runs in the same time are smaller ones.
    if (is_no_busier(instance, like) && !symptom_.is_slower() && !now_.accuses(PieceId(id, kNobody))) factor = kOne;
    const bool has_it_all = stage.usual_load() >= kManyRuns * 1000 &&
                            times(instance.load, kGross) >= stage.usual_load() && instance.cost <= like.cost.limit &&
                            (now_.seen.workers[id].total(&WorkerSummary::received) > 0 ||
                             now_.accuses(Culprit{Trouble::skew, static_cast<int>(id)}));
    if (factor <= kOne || (like.load.typical < 1000 / now_.span && !has_it_all)) return;
    // In long steps one that is held up seems to do more, as its like idle. Only larger runs show that it does.
    if (now_.span > 1 && stage.counts_records && instance.size <= times(like.size.typical, kNotable)) return;
    Contrast contrast{
        factor,
        like.cost.factor(instance.cost),
        instance.fuller,
        kOne - kOne / std::ssize(like.load.values),  // if the work were shared out, a part would stay
        now_.fillers.empty() ? 0 : kOffPath,
        (is_lesser(like, id) && 4 * std::ssize(like.cost.values) <= 3 * live_) || is_no_busier(instance, like)};
    // Background work is no load. Runs that touch no message are that, unless its like have as many.
    contrast.part = times(contrast.part, kOne - std::max<Ratio>(0, looping(op, id) - typical_looping_));
    // One that works by itself holds up only its own part of the job.
    if (!now_.members[id].receives && !now_.members[id].heard.known && !now_.members[id].entries.known)
      contrast.part = ratio(contrast.part, now_.dilution[id]);
    if (!add(id, instance, contrast, more_[id])) return;
    describe_load(op, stage, like.load, instance.load, more_[id].finding);
    more_[id].finding.slowness = log_of(factor);
  }

  // A stop that finds a worker waiting for input or a timer is on no path, but its vital signs show it.
  void add_stops(std::vector<Witness>& workers) const {
    std::vector<Nanos> stops;
    stops.reserve(workers.size());
    for (const WorkerFacts& worker : now_.seen.workers) stops.push_back(time_stopped(worker, false).value_or(0));
    const Nanos typical = low_median(stops);
    for (Witness& worker : workers) {
      const Nanos stop = stops[worker.id.first] - typical;
      if (stop < kScheduling || !now_.members[worker.id.first].is_live()) continue;
      Finding& finding = worker.as_pausing(now_, stop);
      finding.off_path = std::max(finding.off_path, times(of_window(stop), kOffPath) - finding.excess);
      const Ratio slowness = -log_of(kOne - of_window(std::min(stop, kPatience)));
      worker.slowness = std::max(worker.slowness, slowness);
      worker.fresh_slowness = std::max(worker.fresh_slowness, slowness);
      worker.weight = kOne;
    }
  }

  // A worker's costs say more only if they show a far greater slowness than a mild loss accounts for.
  void add_machine_losses(WorkExcess& excess) const {
    const std::vector<Ratio> shares = now_.path.worker_shares(now_.members.size());
    std::set<int> skewed;  // processes
    for (const Finding& more : excess.more) {
      if (more.excess >= kAllowance) skewed.insert(now_.members[more.witness.first].process);
    }
    for (const MachineLoss& loss : find_machine_losses(now_)) {
      Witness& worker = excess.dearer[loss.worker];
      const WorkerFacts& facts = now_.seen.workers[loss.worker];
      const Ratio factor = loss.factor();
      // Where the job's own threads are the rival, the cause is whatever has given them more to do.
      const bool is_by_load =
          loss.own_rival && (!symptom_.is_slower() || skewed.contains(now_.members[loss.worker].process));
      if (is_by_load || facts.main_use() == nullptr || now_.members[loss.worker].filling > 0 ||
          (factor < kLeavesTasks && log_of(factor) < times(worker.slowness, kExplains)))
        continue;
      const Nanos busy = facts.total(&WorkerSummary::busy);
      const Ratio share = share_of(loss.worker, times(kWindowLength, shares[loss.worker]), busy);
      const Bias bias = loss.own_rival ? Bias() : loss.bias;
      Finding& finding = worker.as_pausing(now_, 0);
      const Ratio lost = times(share, beyond(factor, kOne));
      if (2 * lost >= finding.excess || finding.is_fitful()) {
        finding.op = now_.seen.ops[facts.main_use()->op];
        finding.evidence = {"held_percent", loss.part / 100, loss.typical / 100};
      }
      finding.excess = std::max(finding.excess, lost);
      finding.fresh = std::max(finding.fresh, times(share, beyond(factor, bias.usual)));
      finding.since_start = std::max(finding.since_start, times(share, beyond(factor, bias.first)));
      finding.off_path =
          std::max(finding.off_path, times(times(of_window(busy), kOffPath) - share, beyond(factor, bias.usual)));
      std::tie(finding.cause, finding.cause_part) = std::tie(loss.cause, loss.cause_part);
      finding.by_signs = true;
      finding.own_rival = loss.own_rival;
      worker.slowness = std::max(worker.slowness, log_of(factor));
      worker.fresh_slowness = std::max(worker.fresh_slowness, log_of(ratio(factor, bias.usual)));
      worker.weight = std::max(worker.weight, std::min(kOne, ratio(of_window(busy), kLeastActive)));
    }
  }

  const Case& now_;
  const Symptom& symptom_;
  std::vector<Sum> dearer_{now_.members.size()}, more_{now_.members.size()};
  const bool all_whole_ = std::ranges::all_of(now_.members, &Member::is_whole);
  std::int64_t live_ = 0;
  Ratio typical_busy_ = 0;
  Ratio shared_slowness_ = 0, typical_looping_ = 0;  // of the stage in hand
  Ratio stage_busy_ = 0;                             // likewise: its typical worker in this window
  Nanos stage_on_path_ = 0;                          // likewise
  bool like_have_time_ = false;                      // likewise
  std::optional<HotReceiver> hot_;                   // likewise
  std::map<OpId, std::size_t> roles_;                // its instances by their main operator, once that is needed
};

}  // namespace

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
