#include "analysis/judge/silences.hpp"

#include "analysis/judge/lateness.hpp"
#include "analysis/judge/quiet_sources.hpp"

namespace holdup::analysis {
namespace {

// What a frozen worker had sent may wait in its receivers' queues for about this long.
constexpr Nanos kLongestDrain = 2 * kWindowLength;

bool is_heard(const Member& member) { return member.heard.known && member.heard.since() < kPatience; }
bool ran_in_silence(const Member& member) { return member.heard_in_silence && has_sent_in_silence(member); }

bool halted_with(const Member& member, const Symptom& symptom) {
  return symptom.halted.contains(member.crew) && std::abs(silence_of(member) - symptom.halted_for) < kPatience;
}

// Those that send only to others in their process are heard from through them.
std::set<int> processes_heard_in_silence(const Case& now) {
  std::set<int> running;
  for (const Member& member : now.members) {
    if (ran_in_silence(member) && is_heard(member) && member.process != kNobody) running.insert(member.process);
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
      if (silence < kPatience || late.contains(id) || yields_to_root_in_sight(id)) continue;
      // When a process dies, its engine may end the others. One that had finished before says nothing.
      const bool ended_the_rest = !has_working && now_.since_end <= member.silent_slices && !member.heard_in_silence &&
                                  (now_.before.stopped || silence < kRateSteps * kWindowLength);
      const bool missed =
          ended_the_rest || halted(id) || misses_outputs(id) ||
          (member.heard.known && member.heard.since() >= now_.overdue(member.heard.usual()) && !mostly_missing);
      const auto waited = awaited_.find(id);
      const bool awaited =
          (waited != awaited_.end() && 2 * waited->second >= now_.step) || asked.contains(member.names.process);
      // What it sent before may still be read for a while, and is no sign of life if the job misses it.
      const bool drains = !has_sent_in_silence(member) && is_missed_in_silence(id);
      const bool heard = (is_heard(member) && !drains) || running.contains(member.process);
      if (heard ? !(awaited && halted(id)) && !halted_with(member, symptom_) : !awaited && !missed) continue;
      const Nanos lacked = heard ? silence : std::min(silence, since_last_send(member));
      std::vector<Finding>& list =
          is_old(id, awaited) ? (awaited ? found.old_and_awaited : found.old) : (awaited ? found.recent : unawaited);
      list.push_back(root_of_waits(Trouble::silent_worker, static_cast<int>(id), kNobody, lacked));
    }
    if (found.recent.empty()) found.recent = std::move(unawaited);
    for (std::vector<Finding>* list : {&found.recent, &found.old_and_awaited, &found.old})
      doubt_if_cut_off(now_, *list);
    // A halt counts from up to a step before its root began, so that may not be overdue yet.
    if (symptom_.halted_for > 0 && symptom_.halted_for < now_.overdue() + now_.before.usual_step + kSliceLength)
      std::erase_if(found.old, [&](const Finding& old) { return !was_the_root(old.witness.first); });
    doubt_if_several(found.old);
    return found;
  }

 private:
  // One that no report lists yet may be held up by that root, unless it was named well before that began. It may
  // also have nothing to send, if sources in sight have gone without input for as long.
  bool yields_to_root_in_sight(WorkerId id) const {
    if (!seen_.is_among(seen_.spec.quiet, id)) return false;
    const Nanos silence = silence_of(now_.members[id]);
    if (starved_for_ > silence - kSameMoment) return true;
    return root_in_sight_ && (!was_the_root(id) || silence <= *root_in_sight_ + now_.overdue() + kWindowLength);
  }

  // A source that also receives may be waiting for the silent worker's answer.
  Nanos age_of_quiet_sources() const {
    const auto is_pure_source = [](const Member& member) { return member.source && !member.receives; };
    if (seen_.spec.quiet.empty() || std::ranges::none_of(now_.members, is_pure_source)) return 0;
    const std::vector<Finding> found = find_quiet_sources(*this);
    return found.empty() ? 0 : found.front().evidence.value * kMillisecond;
  }

  Nanos since_incident() const { return seen_.end() - window_start(now_.before.incident.began); }
  Nanos long_after() const { return now_.overdue() + kLongestDrain; }

  // An old silence may be named early in a stall, only because the true root has not shown yet.
  bool was_the_root(WorkerId id) const {
    const Finding& named = now_.before.incident.finding;
    return now_.before.incident.goes_on() && named.culprit.kind == Trouble::silent_worker && !named.guessed &&
           now_.share_a_machine(named.witness, {id, kNobody}) &&
           (named.confirmed || silence_of(now_.members[id]) <= since_incident() + long_after());
  }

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
    const Nanos silence = silence_of(member);
    const bool went_on =
        !was_the_root(id) && silence > std::max(symptom_.halted_for, root_in_sight_.value_or(0)) + long_after();
    if (awaited) return went_on && member.heard.known && silence > member.heard.since() + long_after();
    return went_on || (ran_in_silence(member) && !halted_with(member, symptom_));
  }

  // All that points to these is that nothing in sight explains the trouble, which does not tell one from another.
  void doubt_if_several(std::vector<Finding>& old) const {
    std::set<int> machines;
    for (const Finding& finding : old) machines.insert(now_.machine_of(finding.witness.first));
    for (Finding& finding : old) finding.guessed |= machines.size() > 1;
  }

  const std::optional<Nanos> root_in_sight_;
  const Nanos starved_for_ = age_of_quiet_sources();  // only in a window that is not sealed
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
    const bool has_run = (is_heard(member) && has_sent_in_silence(member)) || running.contains(member.process) ||
                         (member.entries.known && silence > now.overdue() + kPatience);
    open.may_explain |= !has_run && silence <= kHorizonWindows * kWindowLength;
  }
  return open;
}

}  // namespace holdup::analysis
