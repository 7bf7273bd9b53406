#include "analysis/report/verdict_json.hpp"

#include "analysis/judge/cause.hpp"
#include "analysis/report/calm.hpp"
#include "analysis/report/tell_of_clues.hpp"
#include "analysis/slice/outside.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kSuspectsShown = 8;
// Below this, whole units would give a reader another factor than the text has.
constexpr std::int64_t kMostExactThousandths = 100'000'000;

double in_hundredths(Ratio value) { return decimal((value + 50) / 100 * 100); }

// As much as a note, or a further culprit, has.
Json brief_json(const Case& now, const Finding& finding, const Words& words) {
  constexpr std::array kCauses{"unknown", "cpu_contention", "cpu_quota",          "slow_core", "blocked",
                               "memory",  "paused",         "garbage_collection", "stuck",     "more_work",
                               "latency", "bandwidth",      "packet_loss"};
  Json json = culprit_json(now, finding);
  json["confirmed"] = finding.confirmed;
  json["text"] = words.text;
  json["cause"] = kCauses.at(static_cast<std::size_t>(finding.cause));
  put_unless_empty(json, "frame", finding.frame);
  put_clues(json, finding);
  if (finding.excess > 0) json["excess"] = decimal(finding.excess);
  return json;
}

Json briefs_json(const Case& now, const Verdict& verdict, std::span<const Finding> findings) {
  Json list = Json::array();
  for (const Finding& finding : findings) list.push_back(brief_json(now, finding, describe(now, verdict, finding)));
  return list;
}

// By what factor throughput would rise. A second finding has only the path to go by.
Ratio gain_of(const Case& now, const Verdict& verdict, const Finding& finding) {
  const bool is_verdict = &finding == verdict.findings.data();
  const Incident& incident = verdict.next.incident;
  const bool is_counted_slower = incident.shortfall.due > 0 && kOne - incident.pace >= kAllowance;
  const bool has_lost_throughput = is_verdict && (verdict.symptom.slowdown >= kAllowance || is_counted_slower);
  if (finding.certain || !(has_lost_throughput || is_saturated(now)) || verdict.health == Verdict::Health::stopped)
    return 0;
  if (is_verdict && verdict.health == Verdict::Health::fine && !verdict.next.incident.standing) return 0;
  // Next to nothing was counted, which gives no measure.
  if (is_verdict && incident.pace <= percent(1)) return 0;
  return ratio(kOne, is_verdict ? verdict.next.incident.pace : kOne - std::min(finding.excess, kFlatOut));
}

// How many more workers would give a stage that gain, or let it keep up with its input, if its work divides evenly.
std::int64_t more_workers_for(const Verdict& verdict, const Finding& finding, Ratio gain) {
  if (finding.evidence.measure == "tasks" || finding.evidence.measure == "uneven_percent") return 0;
  const bool waits = finding.cause == Cause::blocked || finding.certain || !split_op(finding.op).system.empty();
  const auto stage = verdict.next.stages.find(finding.op);
  if (finding.culprit.kind != Trouble::slow_operator || stage == verdict.next.stages.end() || waits) return 0;
  const Evidence& evidence = finding.evidence;
  const bool falls_behind = evidence.measure == "backlog_growth" && evidence.typical > 0;
  const Ratio more = falls_behind ? ratio(evidence.value, evidence.typical) : gain - kOne;
  return more < percent(5) ? 0 : (std::ssize(stage->second.instances) * more + kOne - 1) / kOne;
}

Json evidence_json(const Evidence& evidence) {
  const auto figure = [&](std::int64_t value) {
    if (!evidence.in_thousandths()) return Json(value);
    return value > 0 && value < kMostExactThousandths ? Json(decimal(ratio(value, 1000))) : Json(value / 1000);
  };
  Json json{{"measure", evidence.measure}, {"value", figure(evidence.value)}, {"typical", figure(evidence.typical)}};
  for (const std::int64_t other : evidence.others) json["others"].push_back(figure(other));
  if (evidence.past != 0) json["past"] = figure(evidence.past);
  return json;
}

Json finding_json(const Case& now, const Verdict& verdict, const Finding& finding, std::span<const Hop> chain) {
  const Incident& incident = verdict.next.incident;
  const bool is_verdict = &finding == verdict.findings.data();
  const Words words = describe(now, verdict, finding, chain);
  Json json = brief_json(now, finding, words);
  json["advice"] = words.advice;
  json["restart_helps"] =
      finding.confirmed && restart_helps(finding, incident.windows) && !may_be_over(now, verdict, finding);
  json["share"] = decimal(share_of(now, finding));
  json["incident"] = std::to_string(incident.began);
  json["standing"] = is_verdict ? incident.standing : is_standing(finding);
  json["windows"] = incident.windows;
  if (is_verdict && verdict.cost > 0) json["excess"] = decimal(verdict.cost);
  if (is_verdict && verdict.cost == 0) json.erase("excess");
  if (is_verdict) json["lost_ms"] = incident.lost / kMillisecond;
  const Ratio gain = gain_of(now, verdict, finding);
  if (gain >= percent(105)) json["gain"] = in_hundredths(gain);
  if (const std::int64_t more = more_workers_for(verdict, finding, gain); more > 0) json["more_workers"] = more;
  put_unless_empty(json, "direction_unsure", finding.direction_unsure);
  put_unless_empty(json, "machine_unsure", is_machine_unsure(finding));
  json["evidence"] = Json::array();
  if (!finding.evidence.measure.empty()) json["evidence"].push_back(evidence_json(finding.evidence));
  return json;
}

}  // namespace

Json culprit_json(const Case& now, const Finding& finding) {
  constexpr std::array kNames{"slow_worker",     "skew",          "slow_link",  "slow_network",
                              "silent_worker",   "slow_operator", "stalled",    "starved",
                              "slow_dependency", "restarting",    "unexplained"};
  const Culprit& culprit = finding.culprit;
  Json json{{"kind", kNames.at(static_cast<std::size_t>(culprit.kind))}};
  const bool lone_instance = !culprit.op.empty() && finding.members == 1;
  if (culprit.to != kNobody) {
    json["from"] = now.seen.number(culprit.worker);
    json["to"] = now.seen.number(culprit.to);
  } else if (!culprit.to_host.empty()) {
    json["from_host"] = culprit.host;
    json["to_host"] = culprit.to_host;
  } else if (const int worker = lone_instance ? finding.witness.first : culprit.worker; worker != kNobody) {
    const segment::Names& names = now.members.at(worker).names;
    json["worker"] = now.seen.number(worker);
    put_unless_empty(json, "name", names.worker);
    put_unless_empty(json, "process", names.process);
    put_unless_empty(json, "host", names.host);
  } else {
    put_unless_empty(json, "process", culprit.process);
    put_unless_empty(json, "host", culprit.host);
  }
  const auto [op, system] = split_op(finding.op);
  const bool in_an_op =
      culprit.kind == Trouble::skew || (culprit.kind == Trouble::slow_worker && culprit.worker != kNobody);
  if (culprit.partition != kNobody) json["partition"] = culprit.partition;
  if (in_an_op || culprit.kind == Trouble::slow_operator || !system.empty()) json["op"] = op;
  put_unless_empty(json, "dependency", system);
  for (const int worker : finding.cycle) json["cycle"].push_back(now.seen.number(worker));
  if (finding.detail.size() == 1) json["group"] = finding.detail[0];
  if (finding.detail.size() == 2) json.update({{"ch", finding.detail[0]}, {"seq", finding.detail[1]}});
  return json;
}

Json health_json(const Verdict& verdict) {
  constexpr std::array kStates{"fine", "slower", "stopped", "unknown"};
  const Symptom& symptom = verdict.symptom;
  Json health{{"state", kStates.at(static_cast<std::size_t>(verdict.health))}};
  if (symptom.throughput) health["throughput"] = in_hundredths(*symptom.throughput);
  if (symptom.latency && symptom.halted.empty()) health["latency"] = in_hundredths(*symptom.latency);
  if (symptom.flow.worked) health["records"] = *symptom.flow.worked;
  if (symptom.flow.demand) health["demand"] = *symptom.flow.demand;
  if (symptom.flow.backlog) health["backlog"] = *symptom.flow.backlog;
  put_unless_empty(health, "keeps_up", verdict.keeps_up);
  if (verdict.failed_checkpoints > 0) health["failed_checkpoints"] = verdict.failed_checkpoints;
  put_unless_empty(health, "may_be_routine", verdict.may_be_routine);
  if (verdict.planned)
    health["planned"] = {{"name", verdict.planned->name}, {"elapsed_ms", verdict.planned->elapsed / kMillisecond}};
  if (verdict.loss != Verdict::Loss::time)
    health["loss_of"] = verdict.loss == Verdict::Loss::input ? "input" : "latency";
  if (symptom.since_output) health["since_output_ms"] = *symptom.since_output / kMillisecond;
  return health;
}

Json verdict_json(const Case& now, const Verdict& verdict, std::span<const Hop> chain) {
  Json json;
  if (verdict.findings.empty()) {
    const Words words = describe_calm(now, verdict);
    json["kind"] = is_unknown(verdict) ? "unknown" : "none";
    if (!is_unknown(verdict)) json["saturated"] = is_saturated(now);
    json["text"] = words.text;
    json["advice"] = words.advice;
  } else {
    json = finding_json(now, verdict, verdict.findings.front(), chain);
    if (verdict.findings.size() > 1) json["others"] = briefs_json(now, verdict, std::span(verdict.findings).subspan(1));
    if (verdict.second) json["second"] = finding_json(now, verdict, *verdict.second, {});
  }
  if (!verdict.notes.empty()) json["notes"] = briefs_json(now, verdict, verdict.notes);
  return json;
}

Json explanation_json(const Case& now, const Verdict& verdict) {
  Json suspects = Json::array();
  const auto add = [&](const Finding& finding, Ratio test, bool accused) {
    if (suspects.size() == kSuspectsShown) return;
    Json& suspect = suspects.emplace_back(culprit_json(now, finding));
    suspect.update({{"label", label_of(now, finding)},
                    {"excess", in_hundredths(finding.excess)},
                    {"test", in_hundredths(test)},
                    {"accused", accused}});
  };
  if (!verdict.findings.empty() && verdict.findings.front().certain) add(verdict.findings.front(), kAlarm, true);
  for (const Track& track : verdict.next.tracks) add(track.finding(), track.evidence, track.accused);
  if (const HarmPast& harm = verdict.next.harm; harm.evidence > 0)
    add({.excess = verdict.symptom.sure_harm}, harm.evidence, harm.holds);
  for (const Finding& note : verdict.notes) {
    if (std::ranges::none_of(verdict.next.tracks, [&](const Track& t) { return t.finding().overlaps(note); }))
      add(note, 0, false);
  }
  return {{"symptom", describe_symptom(verdict)},
          {"harm", in_hundredths(verdict.symptom.harm.value_or(0))},
          {"step_ms", now.step / kMillisecond},
          {"threshold", in_hundredths(kAlarm)},
          {"suspects", std::move(suspects)}};
}

}  // namespace holdup::analysis
