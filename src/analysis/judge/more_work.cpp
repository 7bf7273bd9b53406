#include "analysis/judge/work_judge.hpp"

namespace holdup::analysis {

void WorkJudge::follow_shares(const std::string& op, Stage& stage, const Like& like) const {
  const Incident& incident = now_.before.incident;
  const Ratio share = ratio(ratio(like.load.typical, stage.usual_load()), intake_of_sources(now_));
  const bool in_incident = now_.before.harmed && incident.goes_on() && share > 0 && now_.span == 1;
  const bool has_hot_key = incident.finding.culprit.kind == Trouble::skew && incident.finding.op == op;
  stage.is_drained = in_incident && (stage.is_drained || (has_hot_key && times(share, kGross) <= kOne));
  stage.has_its_share_again = stage.is_drained && times(share, kNotable) >= kOne;
}

// Its queue fills while it is frozen, or kept in one run of another operator, as when it restores its state.
bool WorkJudge::is_away(const std::string& op, const Like& like, WorkerId id) const {
  const Member& member = now_.members[id];
  const WorkerFacts& worker = now_.seen.workers[id];
  if (member.absence == Member::Absence::silent) return !member.heard_in_silence;
  return like.median_busy > 0 && now_.seen.running_for(worker) >= now_.span * kWindowLength &&
         now_.seen.ops.at(worker.last().op) != op;
}

// The messages that it was sent, as a part of those that it took; or 1 if that says nothing.
Ratio WorkJudge::part_arriving(WorkerId id) const {
  const WorkerFacts& worker = now_.seen.workers[id];
  const std::int64_t taken = worker.total(&WorkerSummary::received);
  const Member& member = now_.members[id];
  const bool overrun = member.usual_busy > 0 && member.usual_busy < kFlatOut && member.busy >= kFlatOut;
  if (now_.span > 1 || taken < kLearning || !overrun || !all_whole_) return kOne;
  return ratio(worker.total(&WorkerSummary::addressed), taken);
}

// The loads of one window may show that it has a backlog.
void WorkJudge::infer_debt(const Stage& stage, const Like& like, WorkerId id, Instance& instance) const {
  const Ratio load = ratio(instance.load, like.load.typical);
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
}

// A worker that fell behind later does more than its like. Under back-pressure no event shows its backlog, so
// that is reckoned from what it missed. Returns its load, less what repays that.
std::int64_t WorkJudge::settle_debt(const Stage& stage, const Like& like, WorkerId id, Instance& instance) const {
  const Ratio load = ratio(instance.load, like.load.typical), usual = std::min(kOne, instance.fuller.usual);
  if (shows_loads_) infer_debt(stage, like, id, instance);
  const bool slow = instance.cost > like.cost.limit;
  const Ratio repaid = std::clamp<Ratio>(load - usual, 0, std::max<Ratio>(0, instance.debt) * now_.span);
  const bool held_up = now_.before.harmed || symptom_.is_slower() || slow;
  const std::int64_t typical = like.load.values.size() == 2 ? std::ranges::max(like.load.values) : like.load.typical;
  // It may hold its like back too, and then their usual load is the measure.

  const std::int64_t due = std::max(typical, now_.before.harmed ? stage.usual_load() : 0);
  // In what is left of a window after shedding, a worker that is not slow may have less to do by chance.
  const Ratio missed =
      (shows_loads_ ? held_up : slow) ? std::max<Ratio>(usual - ratio(instance.load, slow ? due : typical), 0) : 0;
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
Ratio WorkJudge::looping(const std::string& op, WorkerId id) const {
  const std::vector<OpUse>& uses = now_.seen.workers[id].uses;
  const auto name = [&](const OpUse& one) -> const std::string& { return now_.seen.ops[one.op]; };
  const auto use = std::ranges::lower_bound(uses, op, {}, name);
  return use == uses.end() || name(*use) != op ? 0 : ratio(use->looping, use->busy);
}

void WorkJudge::add_more(const std::string& op, Stage& stage, const Like& like, WorkerId id) {
  Instance& instance = stage.instances.at(id);
  Ratio factor = times(like.load.factor(settle_debt(stage, like, id, instance)),
                       std::min(kOne, ratio(instance.cost, like.cost.typical)));
  // Under back-pressure, an instance with too much to do takes work from the others. It does not halt the job.
  if ((now_.keeps_up || !symptom_.halted.empty()) && now_.members[id].busy < kFlatOut && stage.lessons >= kLeastPast &&
      beside_own_past(factor, instance.load, like.load, stage.usual_load(), instance.fuller) == kOne)
    factor = kOne;
  // A worker with ample time may always have had somewhat more to do.
  if (now_.keeps_up && factor < kOverdue && now_.members[id].busy < kAlike / 2 && !now_.accuses(PieceId(id, kNobody)) &&
      (!now_.has_past() || factor < times(instance.fuller.first, kNotable)))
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

}  // namespace holdup::analysis
