#include "analysis/judge/demand.hpp"

#include "analysis/judge/doubts.hpp"
#include "analysis/judge/speeds.hpp"
#include "analysis/judge/tcp_trouble.hpp"

namespace holdup::analysis {
namespace {

// A shorter rest may be part of the job's step. A harmed job may also be paused while somebody tries to mend it.
Nanos longest_pause(const Case& now) {
  const Incident& incident = now.before.incident;
  const bool harmed =
      incident.began != 0 && incident.calm <= kRateSteps && !incident.standing && incident.finding.confirmed;
  return std::max((harmed ? kIncidentGap : kLearning) * kWindowLength, now.overdue());
}

const WorkerFacts* find_dispatcher(const Case& now) {
  if (!now.seen.spec.is_elastic()) return nullptr;
  const WorkerFacts* dispatcher = nullptr;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const Member& member = now.members[id];
    if (!now.seen.workers[id].vitals.backlog) continue;
    if (dispatcher != nullptr || !member.receives || !member.is_whole() || !member.is_alive()) return nullptr;
    dispatcher = &now.seen.workers[id];
  }
  return dispatcher;
}

// A fault may hold the job in one stage for far longer than its usual step.
bool has_run_lately(const Case& now, const Stage& stage) {
  const bool has_a_fault = std::ranges::any_of(now.before.claims, &Claim::is_confirmed);
  return stage.lessons > 0 &&
         stage.unseen < kLearning * windows_in(std::max(now.before.usual_step, has_a_fault ? now.step : 0));
}

// The dispatcher's own operators run in every program.
bool only_dispatches(const Case& now, const Stage& stage) {
  return stage.instances.size() == 1 && now.seen.workers[stage.instances.begin()->first].vitals.backlog;
}

// Most of the work is in operators that have not run lately, and most of what did run has ceased. A fault changes how
// long the operators take, but not which of them run.
bool has_other_work(const Case& now, const Past& next) {
  Nanos fresh = 0, all = 0, ceased = 0, usual = 0;
  for (const auto& [op, stage] : next.stages) {
    if (stage.unseen == 0 && only_dispatches(now, stage)) continue;
    const auto before = now.before.stages.find(op);
    const bool is_known = before != now.before.stages.end() && has_run_lately(now, before->second);
    Nanos busy = 0;
    for (const auto& [id, instance] : stage.instances) busy += stage.unseen == 0 ? instance.busy : 0;
    all += busy;
    fresh += is_known || !split_op(op).system.empty() ? 0 : busy;
    usual += is_known ? before->second.usual_busy : 0;
    ceased += is_known && stage.unseen > 0 ? before->second.usual_busy : 0;
  }
  // A past that is enough to accuse a stage of being new is enough to be left behind.
  const auto is_new_stage = [](const Track& track) {
    const Finding& finding = track.finding();
    return track.accused && finding.culprit.kind == Trouble::slow_operator &&
           finding.evidence.measure == "work_percent" && finding.evidence.past == 0;
  };
  return (now.has_past() || std::ranges::any_of(next.tracks, is_new_stage)) && 2 * fresh > all && 2 * ceased > usual;
}

// A measure may be first taken long after the job began, as when only one of its queries counts its results.
void note_new_pace(Verdict& verdict) {
  const auto is_new = [&](const auto& series) {
    return series.second.trusted <= 1 && verdict.symptom.measures.contains(series.first);
  };
  if (std::ranges::none_of(verdict.next.job.series, is_new)) return;
  for (auto& [op, stage] : verdict.next.stages) stage.earlier_lessons = stage.lessons;
}

// In how many of the windows that make up the job's usual pace it ran.
int part_in_the_pace(const Case& now, const Stage& stage) {
  return std::min(stage.lessons - stage.earlier_lessons, kMemory * now.span - stage.unseen);
}

// The job is slower, but the stages on which its pace was learnt have ceased. Most of the work is in others that hardly
// ran then, and those cost what they did in an earlier turn, if they had one.
bool has_left_its_pace(const Case& now, const Verdict& verdict) {
  if (!verdict.symptom.is_slower() || std::ranges::any_of(verdict.findings, &Finding::certain)) return false;
  int ceased = 0;
  for (const auto& [op, stage] : verdict.next.stages)
    ceased = std::max(ceased, stage.unseen > now.span ? part_in_the_pace(now, stage) : 0);
  Nanos other = 0, all = 0;
  for (const auto& [op, stage] : verdict.next.stages) {
    if (stage.unseen > 0 || only_dispatches(now, stage)) continue;
    const Like like(stage);
    const bool is_as_ever = stage.lessons < kRateSteps ? split_op(op).system.empty()
                                                       : like.cost.typical <= times(stage.usual_cost, kMarked);
    // A window at either end of the other work holds some of both.
    const bool hardly_ran = ceased > 0 && kRateSteps * (part_in_the_pace(now, stage) - 2) < ceased;
    all += like.busy;
    other += is_as_ever && hardly_ran ? like.busy : 0;
  }
  return 2 * other > all;
}

// What a machine or its network is seen to suffer does not depend on the work.
bool is_in_a_machine(const Finding& finding) {
  const bool measured =
      finding.cause != Cause::unknown && finding.cause != Cause::more_work && finding.cause != Cause::blocked;
  return finding.culprit.kind == Trouble::silent_worker || is_measured_by_tcp(finding) ||
         (finding.culprit.kind == Trouble::slow_worker && measured);
}

bool may_be_lack_of_work(const Verdict& verdict) {
  if (verdict.findings.empty()) return verdict.health != Verdict::Health::fine || verdict.symptom.is_slower();
  const Trouble kind = verdict.findings.front().culprit.kind;
  return kind == Trouble::starved || kind == Trouble::unexplained;
}

void forget_pace(Member& member) {
  static_cast<Habits&>(member) = {.receives = member.receives, .takes_tasks = member.takes_tasks};
}

// How a machine compares with its like does not depend on the work.
void keep_machines_costs(const Past& before, std::vector<Member>& members) {
  const auto main = std::ranges::max_element(before.stages, {}, [](const auto& stage) {
    return stage.second.lessons >= kLeastPast ? stage.second.usual_busy / (1 + stage.second.unseen) : 0;
  });
  if (main == before.stages.end() || main->second.lessons < kLeastPast || main->second.usual_workers < 2) return;
  for (const auto& [id, instance] : main->second.instances) {
    Ratio& earlier = members.at(id).earlier_cost;
    earlier = std::clamp(instance.dearer.first, kOne, earlier > 0 ? std::max(earlier, kOne) : kMaxAmount);
  }
}

// A stage that has become far dearer keeps the cost that it had.
std::map<std::string, std::int64_t> costs_of_turns(const Past& past) {
  constexpr std::size_t kTurnsKept = 64;
  std::map<std::string, std::int64_t> costs = past.work.turn_costs;
  for (const auto& [op, stage] : past.stages) {
    if (!stage.counts_records || stage.usual_cost == 0) continue;
    const auto [cost, is_new] = costs.try_emplace(op, stage.usual_cost);
    if (stage.usual_cost < times(cost->second, kGross)) cost->second = stage.usual_cost;
    if (costs.size() > kTurnsKept) costs.erase(std::next(cost) == costs.end() ? costs.begin() : std::next(cost));
  }
  return costs;
}

// What is usual for its network does not depend on the work.
Past begin_again(const Case& now) {
  Past next{.members = now.members, .arrears = now.arrears, .tcp = now.before.tcp, .suspects = now.before.suspects};
  next.input_waits = now.before.input_waits;
  next.work.turn_costs = costs_of_turns(now.before);
  std::ranges::for_each(next.members, forget_pace);
  keep_machines_costs(now.before, next.members);
  return next;
}

// The old stages may turn out to be one part of a longer step. Of the new ones, only the runs so far are known.
void keep_recent_stages(const Case& now, const Past& measured, Past& next) {
  for (const auto& [op, stage] : measured.stages) {
    const auto before = now.before.stages.find(op);
    if (before != now.before.stages.end() && has_run_lately(now, before->second)) {
      next.stages.insert(*before);
    } else if (stage.unseen == 0) {
      next.stages[op] = {.instances = stage.instances, .counts_records = stage.counts_records};
    }
  }
}

// The evidence against a machine that was slower than its like before the work changed still holds.
Verdict with_slow_machines(const Case& now, Verdict verdict, Past next) {
  const auto was_suspect = [&](const Finding& finding) {
    return (finding.culprit.kind == Trouble::slow_worker || is_measured_by_tcp(finding)) && !finding.certain &&
           std::ranges::any_of(now.before.tracks, [&](const Track& old) { return old.finding().overlaps(finding); });
  };
  std::ranges::copy_if(verdict.next.tracks, std::back_inserter(next.tracks), was_suspect, &Track::finding);
  const auto accused = std::ranges::find_if(next.tracks, &Track::accused);
  if (accused == next.tracks.end() || verdict.findings.empty() ||
      !accused->finding().overlaps(verdict.findings.front()))
    return {.health = Verdict::Health::fine, .next = std::move(next)};
  next.incident = verdict.next.incident;
  next.claims = verdict.next.claims;
  next.harmed = verdict.next.harmed;
  verdict.second.reset();
  verdict.next = std::move(next);
  return verdict;
}

// A stage may be over before it has taught anything, but for a task that hangs or crawls. That task is set beside those
// that other workers have finished.
void measure_by_first_runs(const Case& now, Past& next) {
  for (auto& [op, stage] : next.stages) {
    if (stage.lessons > 0 || stage.unseen > 0) continue;
    const Like like(stage);
    if (like.cost.values.size() < 2) continue;
    if (stage.usual_cost == 0)
      std::tie(stage.usual_cost, stage.usual_size) = std::tie(like.cost.typical, like.size.typical);
    stage.usual_workers = std::max(stage.usual_workers, static_cast<int>(stage.instances.size()));
    for (const auto& [id, instance] : stage.instances) {
      if (now.seen.running_for(now.seen.workers[id]) < instance.longest && !now.accuses(PieceId(id, kNobody)))
        stage.usual_longest = std::max(stage.usual_longest, instance.longest);
    }
  }
}

}  // namespace

bool is_at_rest(const Case& now) {
  if (now.seen.spec.fate == Fate::down) return false;
  const WorkerFacts* dispatcher = find_dispatcher(now);
  return dispatcher != nullptr && dispatcher->vitals.backlog == 0 && now.seen.waiting_for(*dispatcher) >= kPatience / 2;
}

void allow_for_demand(const Case& now, Verdict& verdict) {
  const WorkerFacts* dispatcher = find_dispatcher(now);
  if (dispatcher == nullptr) return;
  note_new_pace(verdict);
  if (now.is_blind() || std::ranges::any_of(verdict.findings, is_in_a_machine)) return;
  const auto is_deadlock = [](const Finding& finding) { return !finding.cycle.empty(); };
  const bool rests = is_at_rest(now) && std::ranges::none_of(verdict.findings, is_deadlock);
  const bool rests_long = rests && now.seen.waiting_for(*dispatcher) >= longest_pause(now);
  const bool has_paused = std::ranges::none_of(verdict.findings, &Finding::certain) &&
                          now.seen.waiting_for(*dispatcher) >= std::max(kRateSteps * kWindowLength, now.overdue());
  const Verdict::Health rested = doubt_of_rest(now) ? Verdict::Health::unknown : Verdict::Health::fine;
  if (rests && !rests_long && (has_paused || may_be_lack_of_work(verdict))) {
    verdict = {.health = rested, .next = now.before};
    verdict.next.members = now.members;
    verdict.next.arrears = now.arrears;
  } else if (rests_long) {
    verdict = {.health = rested, .next = begin_again(now)};
  } else if (has_other_work(now, verdict.next) || has_left_its_pace(now, verdict)) {
    Past next = begin_again(now);
    keep_recent_stages(now, verdict.next, next);
    verdict = with_slow_machines(now, std::move(verdict), std::move(next));
    if (verdict.findings.empty() && find_doubt(now, verdict)) verdict.health = Verdict::Health::unknown;
  }
  measure_by_first_runs(now, verdict.next);
}

}  // namespace holdup::analysis
