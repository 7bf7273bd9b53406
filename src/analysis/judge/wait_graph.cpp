#include "analysis/judge/wait_graph.hpp"

namespace holdup::analysis {

WaitGraph::WaitGraph(const Case& now, const Symptom& symptom)
    : now_(now), seen_(now.seen), symptom_(symptom), blockers_(find_blockers(seen_, kPatience)) {
  for (const Undelivered& message : now.arrears.messages) {
    if (is_named(seen_, message)) blockers_[message.to].reset();
  }
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const Member& member = now.members[id];
    if (member.life != Life::unborn && !member.bystander) workers_.push_back(id);
    if (member.is_live() && member.busy >= std::max(kFlatOut, times(member.usual_busy, kMarked)))
      swamped_.push_back(id);
    if (member.is_live() && is_overdue(member.outputs) && member.outputs.is_steady() &&
        !symptom.at_ease.contains(member.crew))
      short_of_outputs_.insert(member.crew);
    // One that takes messages between its waits is still held up, if it can pass nothing on.
    const Nanos blocked = seen_.workers[id].total(&WorkerSummary::blocked);
    const bool is_held = last(id).activity == Doing::wait_on && blocked >= kPatience &&
                         seen_.workers[id].total(&WorkerSummary::sent) == 0;
    if (!blocker(id) && !is_held) continue;
    Nanos& longest = awaited_[blocker(id).value_or(last(id).peer)];
    longest = std::max({longest, blocked, blocker(id) ? waiting(id) : 0});
  }
}

Nanos WaitGraph::waiting(WorkerId id) const {
  const WorkerFacts& worker = seen_.workers[id];
  const Nanos unbroken = seen_.waiting_for(worker);
  if (!blocker(id) || unbroken >= kWindowLength) return unbroken;
  if (!std::ranges::all_of(worker.slices, only_waits)) return std::max(unbroken, kPatience);
  return std::max(kWindowLength, quiet_for(now_.members[id]));
}

Nanos WaitGraph::quiet_for(const Member& member) {
  Nanos least = kMaxAmount;
  for (const Rhythm& rhythm : {member.heard, member.outputs, member.entries})
    least = std::min(least, rhythm.is_regular() ? rhythm.since() : kMaxAmount);
  return least == kMaxAmount ? 0 : least;
}

Ratio WaitGraph::occupied(WorkerId id) const {
  return now_.members[id].busy + of_window(seen_.workers[id].total(&WorkerSummary::blocked));
}

// A halt counts from the end of the job's last step, which may be a whole step before the worker stopped.
Nanos WaitGraph::halt_in_silence(WorkerId id) const {
  const Nanos lead = std::max(now_.before.usual_step + kSliceLength, kSameMoment);
  return halted(id) && symptom_.halted_for < silence_of(now_.members[id]) + lead ? symptom_.halted_for : 0;
}

Nanos WaitGraph::wait_in_silence(WorkerId id) const {
  const auto waited = awaited_.find(id);
  return waited != awaited_.end() && waited->second < silence_of(now_.members[id]) + kSameMoment ? waited->second : 0;
}

bool WaitGraph::is_overdue(const Rhythm& rhythm) const {
  return rhythm.is_regular() && rhythm.since() >= now_.overdue(rhythm.usual());
}

bool WaitGraph::is_truant(WorkerId id) const { return std::ranges::count(now_.arrears.truants, id) > 0; }

std::optional<WorkerId> WaitGraph::unanswered_by(WorkerId id) const {
  const std::optional<WorkerId> on = blocker(id);
  if (!on || waiting(id) < now_.overdue() || !now_.members[*on].is_whole()) return std::nullopt;
  if (blocker(*on) || last(*on).expected.is_told()) return std::nullopt;
  if (halted(id) && last(*on).activity == Doing::wait) return on;
  // Where the rest of the job goes on, the other may have a little work of its own.
  const Rhythm& outputs = now_.members[id].outputs;
  const bool goes_without =
      is_overdue(outputs) && outputs.is_steady() && waiting(id) >= times(now_.overdue(), kOverdue);
  return goes_without && now_.members[*on].is_alive() && occupied(*on) < kAlike && swamped_.empty() ? on : std::nullopt;
}

bool WaitGraph::awaits_a_message(WorkerId id) const {
  return std::ranges::any_of(now_.arrears.messages, [&](const Undelivered& m) { return m.to == id && m.awaited; });
}

}  // namespace holdup::analysis
