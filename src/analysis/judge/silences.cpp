#include "analysis/judge/silences.hpp"

#include "analysis/judge/lateness.hpp"

namespace holdup::analysis {
namespace {

// What a frozen worker had sent may wait in its receivers' queues for about this long.
constexpr Nanos kLongestDrain = 2 * kWindowLength;

Nanos silence_of(const Member& member) { return member.silent_slices * kSliceLength; }
bool is_heard(const Member& member) { return member.heard.known && member.heard.since() < kPatience; }

bool halted_with(const Member& member, const Symptom& symptom) {
  return symptom.halted.contains(member.crew) && std::abs(silence_of(member) - symptom.halted_for) < kPatience;
}

// Those that send only to others in their process are heard from through them.
std::set<int> processes_heard_in_silence(const Case& now) {
  std::set<int> running;
  for (const Member& member : now.members) {
    if (member.heard_in_silence && is_heard(member) && member.process != kNobody) running.insert(member.process);
  }
  return running;
}

class SilentRoots : WaitGraph {
 public:
  SilentRoots(const WaitGraph& waits, std::optional<Nanos> root_in_sight)
      : WaitGraph(waits), root_in_sight_(root_in_sight) {}

  // A worker that has only lost its telemetry is still heard from, and nobody waits long for it.
  Silences find() const {
    const std::set<int> running = processes_heard_in_silence(now_);
    const bool has_working = std::ranges::any_of(
        now_.members, [](const Member& member) { return member.is_live() && member.silent_slices == 0; });
    const std::set<WorkerId> late = find_late(now_, symptom_);
    const bool mostly_missing = now_.mostly_missing();
    const std::set<std::string_view> asked = asked_processes();
    Silences found;
    std::vector<Finding> unawaited;
    for (const WorkerId id : workers_) {
      const Member& member = now_.members[id];
      const Nanos silence = silence_of(member);
      if (silence < kPatience || late.contains(id) || (root_in_sight_ && seen_.is_among(seen_.spec.quiet, id)))
        continue;
      // When a process dies, its engine may end the others. One that had finished before says nothing.
      const bool ended_the_rest = !has_working && now_.since_end <= member.silent_slices && !member.heard_in_silence &&
                                  (now_.before.stopped || silence < kRateSteps * kWindowLength);
      const bool missed =
          ended_the_rest || halted(id) || misses_outputs(id) ||
          (member.heard.known && member.heard.since() >= now_.overdue(member.heard.usual()) && !mostly_missing);
      const auto waited = awaited_.find(id);
      const bool awaited =
          (waited != awaited_.end() && 2 * waited->second >= now_.step) || asked.contains(member.names.process);
      // What it sent before may still be read for a while.
      const bool heard = is_heard(member) || running.contains(member.process);
      if (heard ? !(awaited && halted(id)) && !halted_with(member, symptom_) : !awaited && !missed) continue;
      const Nanos lacked = member.heard.known && !heard ? std::min(silence, member.heard.since()) : silence;
      std::vector<Finding>& list =
          is_old(id, awaited) ? (awaited ? found.old_and_awaited : found.old) : (awaited ? found.recent : unawaited);
      list.push_back(root_of_waits(Trouble::silent_worker, static_cast<int>(id), kNobody, lacked));
    }
    if (found.recent.empty()) found.recent = std::move(unawaited);
    for (std::vector<Finding>* list : {&found.recent, &found.old_and_awaited, &found.old})
      doubt_if_cut_off(now_, *list);
    doubt_if_several(found.old);
    return found;
  }

 private:
  // A long wait for an outside system may end in the name of one of the job's processes, as a shuffle's fetch does.
  std::set<std::string_view> asked_processes() const {
    std::set<std::string_view> names;
    for (const WorkerId id : workers_) {
      if (seen_.running_for(seen_.workers[id]) < kPatience) continue;
      const std::string_view system = split_op(seen_.ops[last(id).op]).system;
      if (const std::size_t space = system.rfind(' '); space != system.npos && !system.ends_with(' '))
        names.insert(system.substr(space + 1));
    }
    return names;
  }

  // A dead worker's senders go on until their buffers are full, so one that is waited for must also have been heard.
  bool is_old(WorkerId id, bool awaited) const {
    const Member& member = now_.members[id];
    const Finding& named = now_.before.incident.finding;
    // In a stall's first window, the true root may not have shown yet.
    const bool was_the_root = now_.before.incident.goes_on() && now_.before.incident.windows > 1 &&
                              named.culprit.kind == Trouble::silent_worker && !named.guessed &&
                              now_.share_a_machine(named.witness, {id, kNobody});
    const Nanos silence = silence_of(member), long_after = now_.overdue() + kLongestDrain;
    const bool went_on =
        !was_the_root && silence > std::max(symptom_.halted_for, root_in_sight_.value_or(0)) + long_after;
    if (awaited) return went_on && member.heard.known && silence > member.heard.since() + long_after;
    return went_on || (member.heard_in_silence && !halted_with(member, symptom_));
  }

  // All that points to these is that nothing in sight explains the trouble, which does not tell one from another.
  void doubt_if_several(std::vector<Finding>& old) const {
    std::set<int> machines;
    for (const Finding& finding : old) machines.insert(now_.machine_of(finding.witness.first));
    for (Finding& finding : old) finding.guessed |= machines.size() > 1;
  }

  const std::optional<Nanos> root_in_sight_;
};

}  // namespace

Silences find_silences(const WaitGraph& waits, std::optional<Nanos> root_in_sight) {
  return SilentRoots(waits, root_in_sight).find();
}

OpenSilence find_open_silence(const Case& now, const Symptom& symptom) {
  OpenSilence open;
  if (now.totals.lacking == 0) return open;
  const WindowSpec& spec = now.seen.spec;
  const std::set<int> running = processes_heard_in_silence(now);
  for (const WorkerId id : now.seen.ids()) {
    const Member& member = now.members[id];
    const Nanos silence = silence_of(member);
    const bool is_only_late = now.seen.is_among(spec.late, id) && !now.seen.is_among(spec.quiet, id);
    if (silence == 0 || !member.is_live() || is_only_late || now.seen.is_among(spec.terminated, id)) continue;
    open.halts |= halted_with(member, symptom);
    // A job in lock step would have halted by now.
    const bool has_run = (is_heard(member) && member.heard_in_silence) || running.contains(member.process) ||
                         (member.entries.known && silence > now.overdue() + kPatience);
    open.may_explain |= !has_run && silence <= kHorizonWindows * kWindowLength;
  }
  return open;
}

}  // namespace holdup::analysis
