#include "analysis/judge/elastic.hpp"

#include "analysis/judge/incident.hpp"
#include "analysis/judge/lateness.hpp"
#include "analysis/window/blockers.hpp"

namespace holdup::analysis {
namespace {

// Without names, each worker may be a process.
bool runs_in_several_processes(const Case& now) {
  const auto first = std::ranges::find_if(now.members, &Member::is_alive);
  return first != now.members.end() && std::any_of(first + 1, now.members.end(), [&](const Member& other) {
           return other.is_alive() && (other.process != first->process || other.process == kNobody);
         });
}

// Something else than the lack of workers made the last window markedly slower.
bool has_another_suspect(const Case& now) {
  return std::ranges::any_of(now.before.tracks, [&](const Track& track) {
    const Finding& finding = track.finding();
    const bool stands_out = track.accused ? track.doubt == 0 : track.quiet == 0 && finding.slowness >= log_of(kGross);
    return stands_out && !finding.has_shrunk() && !is_standing(finding) &&
           (finding.witness.first == kNobody || now.members.at(finding.witness.first).is_alive());
  });
}

// A job that has never kept up has no usual latency, but what it tells of its latency still shows a queue that grows.
bool latency_grows(const Case& now, const Symptom& symptom) {
  const HarmPast& before = now.before.harm;
  return symptom.latency.value_or(kOne) >= kNotable || before.rises > 0 ||
         now.seen.results().mean_latency >= before.latency + kFlushWait;
}

void follow_size(const Case& now, int alive, Past& next) {
  ElasticPast& past = next.elastic;
  past.idle = false;
  past.has_spread |= runs_in_several_processes(now);
  if (alive >= now.before.usual_workers && !now.before.harmed) past.was_flat_out = now.is_flat_out();
  past.since_scaled = std::min(past.since_scaled, kMostLessons) + 1;
  if (std::max(alive, past.size) * kOne >= std::min(alive, past.size) * kNotable) {
    past.size = alive;
    if (now.has_past()) past.since_scaled = 0;
  }
  const auto has_left = [&](WorkerId id) { return now.before.members[id].is_alive() && !now.members[id].is_alive(); };
  if (std::ranges::any_of(now.seen.ids(), has_left)) next.since_end = std::min(next.since_end, kSlicesPerWindow);
}

bool is_a_rate(const std::string& measure) { return !measure.ends_with("latency") && measure != "ended"; }

// Nothing has come from it since its events stopped, or only what was on its way.
bool is_lost(const Member& member) {
  return member.is_alive() && member.silent_slices * kSliceLength >= kPatience && !member.heard_in_silence &&
         (!member.heard.known || member.heard.since() >= kPatience);
}

bool carries_on(const Case& now, const Symptom& symptom) {
  const auto is_stuck = [&](const Undelivered& message) { return message.age >= now.overdue(); };
  return symptom.halted.empty() && std::ranges::none_of(now.arrears.messages, is_stuck) &&
         std::ranges::any_of(now.seen.workers, [](const WorkerFacts& worker) {
           return worker.longest_run() > 0 && !worker.ever(&WorkerSummary::ended);
         });
}

// Nobody else runs any of its operators, as with a driver. The others then only finish what it gave them.
bool has_no_stand_in(const Case& now, WorkerId id) {
  bool has_worked = false;
  for (const auto& [op, stage] : now.before.stages) {
    if (!stage.instances.contains(id)) continue;
    if (stage.instances.size() > 1 || stage.usual_workers > 1) return false;
    has_worked = true;
  }
  return has_worked;
}

// The sources that are left send about as much as all of them did.
bool input_is_taken_over(const Case& now) {
  Ratio sent = 0, usual = 0;
  for (const WorkerId id : now.seen.ids()) {
    if (!now.members[id].source) continue;
    sent += now.seen.workers[id].total(&WorkerSummary::sent) * kOne;
    usual += now.members[id].usual_sent;
  }
  return times(sent, kNotable) >= usual;
}

bool has_shrunk_as_meant(const Case& now, const Symptom& symptom, int alive, const Past& next) {
  // Tasks that no longer fit in one wave take two, and one of the workers may be a driver that runs none.
  const Ratio at_best = times(symptom.throughput.value_or(kOne), times(kOverdue, kNotable));
  return alive < now.before.usual_workers && symptom.harm >= kAllowance && symptom.halted.empty() &&
         !latency_grows(now, symptom) && next.elastic.was_flat_out && !has_another_suspect(now) &&
         at_best >= ratio(alive - 1, now.before.usual_workers);
}

// Its smaller self's rates would cover the loss of all that it has gained.
bool has_outgrown_its_rates(const Case& now, const Symptom& symptom, const Past& next) {
  return next.elastic.since_scaled <= kLearning * now.span && next.elastic.since_scaled >= kRateSteps * now.span &&
         symptom.throughput >= kMarked && now.is_flat_out() && !now.before.harmed;
}

}  // namespace

void allow_for_scaling(const Case& now, Symptom& symptom, Past& next) {
  if (!now.seen.spec.is_elastic()) return;
  const int alive = static_cast<int>(std::ranges::count_if(now.job().members, &Member::is_alive));
  follow_size(now, alive, next);
  if (!has_shrunk_as_meant(now, symptom, alive, next) && !has_outgrown_its_rates(now, symptom, next)) return;
  const auto of_a_rate = [](const auto& entry) { return is_a_rate(entry.first); };
  std::erase_if(next.job.series, of_a_rate);
  std::erase_if(symptom.measures, of_a_rate);
  next.job.forget_slices();
  next.harm = {.latency = next.harm.latency};
  next.usual_workers = alive;
  symptom = {.since_output = symptom.since_output, .measures = std::move(symptom.measures)};
}

std::vector<Finding> without_rebalancing(const Case& now, const Past& next, std::vector<Finding> suspects) {
  if (!now.seen.spec.is_elastic() || next.elastic.since_scaled > kLearning * now.span) return suspects;
  std::erase_if(suspects, [&](const Finding& suspect) {
    return suspect.culprit.kind == Trouble::skew && suspect.culprit.partition == kNobody &&
           !now.accuses(suspect.culprit) && suspect.slowness < log_of(times(kOverdue, kMarked));
  });
  return suspects;
}

void follow_losses(const Case& now, Verdict& verdict) {
  if (!now.seen.spec.is_elastic() || std::ranges::none_of(now.members, is_lost)) return;
  std::vector<bool> is_awaited(now.members.size());
  for (const std::optional<WorkerId> on : find_blockers(now.seen, kPatience)) {
    if (on) is_awaited[*on] = true;
  }
  const bool others_are_heard =
      std::ranges::any_of(now.members, [](const Member& m) { return m.is_alive() && m.is_whole(); });
  const bool goes_on = carries_on(now, verdict.symptom), has_input = input_is_taken_over(now);
  const std::set<WorkerId> late = find_late(now, verdict.symptom);
  std::vector<Finding> losses;
  for (const WorkerId id : now.seen.ids()) {
    Member& member = verdict.next.members[id];
    if (!is_lost(member) || late.contains(id)) continue;
    const Nanos silence = member.silent_slices * kSliceLength;
    losses.push_back(root_of_waits(Trouble::silent_worker, static_cast<int>(id), kNobody, silence));
    losses.back().guessed = true;
    losses.back().certain = false;
    losses.back().excess = 0;
    const bool is_counted_on =
        is_awaited[id] || now.seen.workers[id].total(&WorkerSummary::addressed) > 0 || has_no_stand_in(now, id);
    if (!goes_on || is_counted_on || (member.source && !has_input) || silence < kRateSteps * kWindowLength) continue;
    member.write_off(member.silent_slices / kSlicesPerWindow);
    verdict.next.since_end = 0;
  }
  if (!others_are_heard || (!verdict.findings.empty() && !is_standing(verdict.findings.front()))) return;
  if (!verdict.findings.empty()) verdict.second = verdict.findings.front();
  verdict.findings = std::move(losses);
  verdict.cost = 0;
  verdict.fading = false;
}

bool is_idle(const Case& now) {
  if (now.members.empty()) return true;
  const ElasticPast& before = now.before.elastic;
  if (!before.idle && (!before.has_spread || runs_in_several_processes(now))) return false;
  const Incident& incident = now.before.incident;
  const Trouble kind = incident.finding.culprit.kind;
  if (now.before.failed_for > 0 ||
      (incident.goes_on() && (kind == Trouble::silent_worker || kind == Trouble::restarting)))
    return false;
  return std::ranges::all_of(now.seen.ids(), [&](WorkerId id) {
    const Member& member = now.members[id];
    const WorkerFacts& worker = now.seen.workers[id];
    const WorkerSummary& last = worker.last();
    const bool waits_for_nobody = last.activity == segment::Activity::wait && !last.expected.is_told();
    return member.is_whole() && worker.vitals.backlog.value_or(0) == 0 && worker.vitals.held_ns.value_or(0) == 0 &&
           worker.vitals.failures.value_or(0) == 0 &&
           worker.total(&WorkerSummary::outputs) + worker.total(&WorkerSummary::sent) == 0 &&
           (!member.is_alive() || (waits_for_nobody && member.busy < kLeastActive));
  });
}

Verdict find_idle(const Case& now) {
  Verdict verdict{.health = Verdict::Health::fine, .next = now.before};
  Past& next = verdict.next;
  next.members = now.members;
  break_off(next);
  next.elastic.idle = next.stopped = true;  // so the gaps that end next do not become usual
  next.harmed = false;
  next.harm = {};
  next.tracks.clear();
  follow_incident(now, verdict);
  return verdict;
}

}  // namespace holdup::analysis
