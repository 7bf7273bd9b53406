#include "analysis/judge/stall.hpp"

#include "analysis/judge/collectives.hpp"
#include "analysis/judge/confirmation.hpp"
#include "analysis/judge/dead_links.hpp"
#include "analysis/judge/doubts.hpp"
#include "analysis/judge/progress.hpp"
#include "analysis/judge/quiet_sources.hpp"
#include "analysis/judge/rare_tasks.hpp"
#include "analysis/judge/silences.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kMostNamed = 64;

class Stall : WaitGraph {
 public:
  using WaitGraph::WaitGraph;

  std::vector<Finding> find() const {
    if (now_.has_lost_sight()) return {};
    for (const auto kind : {&Stall::deadlock, &Stall::silent, &Stall::overdue_runs, &Stall::endless_loops,
                            &Stall::named_link, &Stall::absent, &Stall::link_in_line, &Stall::awaited_and_long_silent,
                            &Stall::ended_early, &Stall::quiet_sources, &Stall::long_silent, &Stall::any_link,
                            &Stall::mismatched, &Stall::idle_blocker, &Stall::lost_pipelines}) {
      std::vector<Finding> found = (this->*kind)();
      // In what was shed, a source may have sent, or another message may have been lost.
      if (seen_.spec.shed > 0)
        std::erase_if(found, [](const Finding& f) { return f.guessed || f.culprit.kind == Trouble::starved; });
      std::ranges::stable_sort(found, std::greater(), [](const Finding& f) { return f.evidence.value; });
      if (found.size() > kMostNamed) found.resize(kMostNamed);
      if (!found.empty()) return found;
    }
    return {};
  }

 private:
  std::vector<Finding> named_link() const { return find_named_link(*this); }
  std::vector<Finding> link_in_line() const { return guess_dead_link(*this, true); }
  std::vector<Finding> any_link() const { return guess_dead_link(*this, false); }
  std::vector<Finding> absent() const { return find_absent_member(*this); }
  std::vector<Finding> mismatched() const { return find_mismatched_collective(*this); }
  std::vector<Finding> quiet_sources() const { return find_quiet_sources(*this); }

  // A cycle is no deadlock if a message that would break it is on its way. Workers that all send before they receive
  // also lack messages, but then every one of them does, and no packets are lost.
  bool lacks_a_message(const std::vector<WorkerId>& cycle) const {
    const auto lacking = std::ranges::count_if(cycle, [&](WorkerId id) { return awaits_a_message(id); });
    const auto resends = [&](WorkerId id) { return seen_.workers[id].vitals.retransmissions > 0; };
    return lacking > 0 && (lacking < std::ssize(cycle) || std::ranges::any_of(cycle, resends));
  }

  // Messages that are on their way block nobody, but the audit finds only those that were sent lately.
  bool may_be_on_its_way(WorkerId id) const { return last(id).expected.is_told() && waiting(id) < now_.overdue(); }

  std::vector<Finding> deadlock() const {
    for (const std::vector<WorkerId>& cycle : find_cycles(blockers_)) {
      if (lacks_a_message(cycle) || std::ranges::any_of(cycle, [&](WorkerId id) { return may_be_on_its_way(id); }))
        continue;
      const WorkerId latest = std::ranges::min(cycle, {}, [&](WorkerId id) { return waiting(id); });
      Finding finding = root_of_waits(Trouble::stalled, kNobody, kNobody, waiting(latest));
      finding.cycle.assign(cycle.begin(), cycle.begin() + std::min<std::ptrdiff_t>(std::ssize(cycle), kMostNamed));
      finding.pieces = {finding.witness = {finding.cycle.front(), kNobody}};
      return {finding};
    }
    return {};
  }

  std::vector<Finding> silent() const { return silences_.recent; }
  std::vector<Finding> awaited_and_long_silent() const { return silences_.old_and_awaited; }
  std::vector<Finding> long_silent() const { return silences_.old; }

  // For how long the oldest root among the workers that are present has stood.
  std::optional<Nanos> age_of_root_in_sight() const {
    for (const auto kind :
         {&Stall::overdue_runs, &Stall::endless_loops, &Stall::named_link, &Stall::absent, &Stall::link_in_line}) {
      const std::vector<Finding> found = (this->*kind)();
      if (!found.empty())
        return std::ranges::max(found, {}, [](const Finding& f) { return f.evidence.value; }).evidence.value *
               kMillisecond;
    }
    return std::nullopt;
  }

  // Nobody waits for them, so they may only have lost their telemetry. They are a lead until time shows more.
  std::vector<Finding> lost_pipelines() const {
    std::vector<Finding> found;
    for (const WorkerId id : find_lost_pipelines(now_)) {
      const Nanos silence = now_.members[id].silent_slices * kSliceLength;
      if (silence < kPatience + kWindowLength || seen_.is_among(seen_.spec.late, id)) continue;
      found.push_back(root_of_waits(Trouble::silent_worker, static_cast<int>(id), kNobody, silence));
      found.back().guessed = silence < kLasting * kWindowLength;
    }
    return found;
  }

  // The longest that a run of this size usually takes, if its operator has a past.
  std::optional<Nanos> usual_run(WorkerId id) const {
    const auto stage = now_.before.stages.find(seen_.ops[last(id).op]);
    if (stage == now_.before.stages.end() || stage->second.usual_longest == 0) return std::nullopt;
    return std::max(stage->second.usual_longest, scale(stage->second.usual_cost, last(id).records, 1000));
  }

  std::vector<Finding> overdue_runs() const {
    std::vector<Finding> found;
    for (const WorkerId id : workers_) {
      // The stamps of a clock that stepped back stand still, which leaves one long run.
      const Nanos running = seen_.running_for(seen_.workers[id]) - last(id).clock_uncertainty;
      const std::optional<Nanos> usual = usual_run(id);
      // A job needs no past to show that it has waited for longer than any start takes.
      const bool never_starts = running >= kLongestPhase && find_unserved(now_) == id;
      const bool holds_up = halted(id) || awaited_.contains(id) || never_starts;
      const Nanos expected = times(usual.value_or(0), holds_up ? kOne : kOverdue);
      // Workers take unlike times to start.
      const bool starting = running >= now_.before.age * kWindowLength && running < kTrustAfter * kWindowLength;
      if (starting || running < now_.overdue(expected) || (!usual && !(holds_up && now_.has_past()) && !never_starts))
        continue;
      if (!holds_up && may_be_rare_task(now_, symptom_, seen_.ops[last(id).op], id, running)) continue;
      Finding& finding =
          found.emplace_back(root_of_waits(Trouble::slow_worker, static_cast<int>(id), kNobody, running));
      finding.op = seen_.ops[last(id).op];
      finding.evidence = {"running_ms", running / kMillisecond, usual.value_or(0) / kMillisecond};
      finding.guessed =
          !holds_up && may_be_first_rare_task(now_, symptom_, id, running) && !was_confirmed(now_, finding);
    }
    if (found.size() == 1 && !found.front().guessed) add_fellow_threads(found);
    return found;
  }

  // A process that slows down does so in all of its threads, though one of them is the first to be overdue.
  void add_fellow_threads(std::vector<Finding>& found) const {
    const Finding first = found.front();
    const int process = now_.members[first.witness.first].process;
    for (const WorkerId id : workers_) {
      const WorkerFacts& worker = seen_.workers[id];
      const Nanos longest_ms = std::max(seen_.running_for(worker), worker.longest_run()) / kMillisecond;
      if (process == kNobody || now_.members[id].process != process || static_cast<int>(id) == first.witness.first ||
          2 * longest_ms < first.evidence.value || longest_ms < kManyRuns * first.evidence.typical ||
          worker.main_use() == nullptr || seen_.ops[worker.main_use()->op] != first.op)
        continue;
      Finding& fellow = found.emplace_back(root_of_waits(Trouble::slow_worker, static_cast<int>(id), kNobody, 0));
      fellow.op = first.op;
      fellow.evidence = {"running_ms", std::min(longest_ms, first.evidence.value), first.evidence.typical};
    }
  }

  // For how long it has gone round in runs that take and give nothing, if that is overdue; or 0.
  Nanos looping_for(WorkerId id) const {
    const Member& member = now_.members[id];
    const WorkerFacts& worker = seen_.workers[id];
    const OpUse* use = worker.main_use();
    if (use == nullptr || use->done_runs == 0 || use->done_records > 0 || member.busy < kFlatOut ||
        !member.is_whole() || !split_op(seen_.ops[use->op]).system.empty() || now_.fillers.contains(seen_.ops[use->op]))
      return 0;
    for (const auto count :
         {&WorkerSummary::sent, &WorkerSummary::received, &WorkerSummary::outputs, &WorkerSummary::entries}) {
      if (worker.total(count) > 0) return 0;
    }
    for (const Rhythm& rhythm : {member.heard, member.outputs, member.entries}) {
      if (rhythm.is_regular() && !is_overdue(rhythm)) return 0;
    }
    // One that never waits may be filling its time, unless this is other work than it has been doing.
    const auto stage = now_.before.stages.find(seen_.ops[use->op]);
    const bool is_new = stage == now_.before.stages.end() || stage->second.lessons < kRateSteps;
    return is_new || member.usual_busy < kFlatOut ? quiet_for(member) : 0;
  }

  // A retry loop is a run that does not return, recorded in pieces. Workers that all go round are in a phase of their
  // program, so somebody must still want something of it.
  std::vector<Finding> endless_loops() const {
    std::vector<Finding> found;
    for (const WorkerId id : workers_) {
      const Nanos looping = now_.has_past() ? looping_for(id) : 0;
      if (looping == 0 || (seen_.workers[id].deficit() <= 0 && !awaited_.contains(id))) continue;
      Finding& finding =
          found.emplace_back(root_of_waits(Trouble::slow_worker, static_cast<int>(id), kNobody, looping));
      finding.op = seen_.ops[seen_.workers[id].main_use()->op];
      finding.evidence.measure = "looping_ms";
    }
    return found;
  }

  std::vector<Finding> ended_early() const {
    for (const WorkerId id : workers_) {
      const std::optional<WorkerId> on = blocker(id);
      const bool is_gone = on && (now_.members[*on].life == Life::ended || is_stranger(seen_, *on, now_.members[*on]));
      // A crew whose last marker of outputs has ended has none that could be overdue.
      if (is_gone && waiting(id) >= times(now_.overdue(), halted(id) ? kOne : kOverdue))
        return {root_of_waits(Trouble::stalled, static_cast<int>(*on), kNobody, waiting(id))};
    }
    return {};
  }

  // The waits lead to a worker that has nothing to do, and does not say what it lacks. That may be a message after all.
  std::vector<Finding> idle_blocker() const {
    if (!now_.has_past()) return {};  // it may be waiting for the job's first trigger
    std::vector<Finding> found;
    for (const WorkerId id : workers_) {
      const std::optional<WorkerId> on = unanswered_by(id);
      if (!on || (!found.empty() && found[0].evidence.value >= waiting(id) / kMillisecond)) continue;
      found = {root_of_waits(Trouble::stalled, static_cast<int>(*on), kNobody, waiting(id))};
      found[0].guessed = true;
    }
    return found;
  }

  const Silences silences_ = now_.totals.lacking == 0 ? Silences() : find_silences(*this, age_of_root_in_sight());
};

}  // namespace

std::vector<Finding> find_root(const Case& now, const Symptom& symptom) { return Stall(now, symptom).find(); }

}  // namespace holdup::analysis
