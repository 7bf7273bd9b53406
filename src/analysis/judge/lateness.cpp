#include "analysis/judge/lateness.hpp"

namespace holdup::analysis {
namespace {

class LateWaits : WaitGraph {
 public:
  LateWaits(const Case& now, const Symptom& symptom) : WaitGraph(now, symptom) {
    std::vector<Nanos> gaps;
    Ratio sent = 0, usual_sent = 0;
    for (const WorkerId id : seen_.ids()) {
      const Member& member = now_.members[id];
      if (seen_.is_among(seen_.spec.late, id)) late_.emplace(silence(id), id);
      if (!member.is_live() || !member.is_whole()) continue;
      if (const WorkerId on = waited_for(last(id)); on != kNoPeer) wanted_.insert(on);
      if (!member.heard.is_regular()) continue;
      gaps.push_back(member.heard.since());
      sent += seen_.workers[id].total(&WorkerSummary::sent) * kOne;
      usual_sent += member.usual_sent;
    }
    if (!gaps.empty()) since_most_sent_ = median(std::move(gaps));
    others_go_on_ = sent >= times(usual_sent, kAlike);
  }

  std::set<WorkerId> find() const {
    std::set<WorkerId> late;
    std::map<std::pair<int, WorkerId>, Process> quiet;  // one with no name stands alone
    for (const auto& [silence, id] : late_) {
      late.insert(id);
      const int process = now_.members[id].process;
      if (silence > 0 && seen_.is_among(seen_.spec.quiet, id)) quiet[{process, process == kNobody ? id : 0}].insert(id);
    }
    for (const auto& [name, process] : quiet) {
      if (!has_stopped(process)) continue;
      for (const WorkerId id : process) late.erase(id);
    }
    return late;
  }

 private:
  using Process = std::set<WorkerId>;

  Nanos silence(WorkerId id) const { return silence_of(now_.members[id]); }

  bool has_stopped(const Process& process) const {
    const auto any = [&](auto test) { return std::ranges::any_of(process, test); };
    if (any([&](WorkerId id) { return has_sent_in_silence(now_.members[id]); })) return false;
    // Those who send to a sink go on until their buffers are full. A process that sends may itself be waiting.
    const bool sends = any([&](WorkerId id) { return now_.members[id].heard.known; });
    const auto is_missed_at_once = [&](WorkerId id) {
      const Nanos least = std::max<Nanos>(silence(id) - kSameMoment, 0);
      return halt_in_silence(id) > least || wait_in_silence(id) > (sends ? least : 0);
    };
    if (any(is_missed_at_once)) return true;
    // Until the job misses the process, its workers may only have been sending to each other, or have finished.
    if (any([&](WorkerId id) { return is_missed_in_silence(id); }))
      return any([&](WorkerId id) { return ceased_first(id, process); });
    return others_go_on_ && any([&](WorkerId id) { return is_counted_on(id) && ceased_first(id, {id}); });
  }

  // At the window's end somebody still sends to it, or waits for it.
  bool is_counted_on(WorkerId id) const {
    const auto latest = std::span(seen_.workers[id].slices).last(kSameMoment / kSliceLength);
    return wanted_.contains(id) || std::ranges::any_of(latest, &WorkerSummary::addressed);
  }

  // Whether its messages ceased with its events, well before those of most others, and well before the events of any
  // late worker that may have been taking them. The `excepted` are not counted among those.
  bool ceased_first(WorkerId id, const Process& excepted) const {
    const Member& member = now_.members[id];
    const Nanos since = since_last_send(member), leeway = member.heard.usual() + kSameMoment;
    const bool is_no_chance =
        member.heard.is_regular() && scale(member.usual_sent, since, kWindowLength) >= kManyRuns * kOne;
    if (!is_no_chance || since >= silence(id) + leeway || since < since_most_sent_ + leeway) return false;
    return std::all_of(late_.upper_bound(since - leeway), late_.upper_bound(since + leeway),
                       [&](const auto& other) { return excepted.contains(other.second); });
  }

  std::multimap<Nanos, WorkerId> late_;  // by silence
  std::set<WorkerId> wanted_;            // by the last wait of a worker that is present, however short
  Nanos since_most_sent_ = kMaxAmount;   // of the workers that are present
  bool others_go_on_ = false;            // those send at half of their usual rate or more
};

}  // namespace

Nanos since_last_send(const Member& member) {
  if (!member.heard.known) return kMaxAmount;
  if (member.surplus <= 0) return std::max(member.heard.since(), silence_of(member));
  // What is usual counts entries into collectives too, and is then no rate of messages.
  if (member.usual_sent <= 0 || member.entries.known) return member.heard.since();
  const Nanos ran_on = scale(kWindowLength, member.surplus * kOne, member.usual_sent);
  return std::max(member.heard.since(), silence_of(member) - ran_on);
}

bool has_sent_in_silence(const Member& member) { return since_last_send(member) + kSameMoment < silence_of(member); }

std::set<WorkerId> find_late(const Case& now, const Symptom& symptom) {
  return now.seen.spec.late.empty() ? std::set<WorkerId>() : LateWaits(now, symptom).find();
}

void doubt_if_cut_off(const Case& now, std::vector<Finding>& silent) {
  std::set<int> machines;
  for (const WorkerId id : now.seen.ids()) {
    if (now.seen.is_among(now.seen.spec.quiet, id)) machines.insert(now.machine_of(static_cast<int>(id)));
  }
  for (Finding& finding : silent)
    finding.guessed = machines.size() > 1 && now.seen.is_among(now.seen.spec.late, finding.witness.first);
}

}  // namespace holdup::analysis
