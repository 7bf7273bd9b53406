#include "analysis/report/wording.hpp"

#include "analysis/judge/change_of_pace.hpp"
#include "analysis/judge/phases.hpp"
#include "analysis/judge/planned_work.hpp"
#include "analysis/judge/scale.hpp"
#include "analysis/judge/unseen_successors.hpp"
#include "analysis/report/teller.hpp"

namespace holdup::analysis {
namespace {

Words tell_of_scale(const Verdict& verdict, const Finding& finding) {
  const std::string stage = stage_phrase(finding.op);
  const std::string text =
      fmt::format("{} is the limit: it has {} of the {} workers that it had. {}", stage_phrase(finding.op, "The"),
                  finding.evidence.value, finding.evidence.past, describe_symptom(verdict));
  if (!is_only_scaled_down(verdict)) return {text, fmt::format("Give {} more workers.", stage)};
  return {text + " The events do not show whether that is still enough.",
          fmt::format("If it is, run `holdup accept`. If not, give {} more workers.", stage)};
}

Words tell_of_overrun(const Case& now, const Finding& finding) {
  const Evidence& evidence = finding.evidence;
  const std::string where = located(now, finding.witness.first);
  return {
      fmt::format("Planned work has overrun: {} has taken {}, against {}. It is {} {}{}.", finding.op,
                  duration(evidence.value * kMillisecond),
                  evidence.past > 0 ? fmt::format("at most {} before", duration(evidence.past * kMillisecond))
                                    : fmt::format("the {} that it may take", duration(evidence.typical * kMillisecond)),
                  finding.members > 1 ? "mostly on" : "on", where, place_in_code(finding)),
      fmt::format(
          "Find out what {} waits for, such as its storage. If the work has only grown, give it a longer limit.",
          where),
      "A restart would lose that work."};
}

Words tell_of_change_of_pace(const Finding& finding) {
  const std::string part = fmt::format("{}%", finding.evidence.value);
  const char* const kAdvice = "If this pace is meant, run `holdup accept`.";
  if (finding.evidence.measure == "percent_of_outputs") {
    return {fmt::format("The job has {} of the outputs that it had, while {} gets through as many records. The events "
                        "do not show whether it repeats work or has come to larger steps.",
                        part, stage_phrase(finding.op)),
            fmt::format("{} Outputs that count their records would tell the two apart.", kAdvice)};
  }
  return {fmt::format("The job's throughput is {} of what it was in its first seconds{}. The events do not show "
                      "whether that is a fault or its lasting pace, as when its state has outgrown memory.",
                      part, finding.op.empty() ? "" : fmt::format(", and it fell in {}", stage_phrase(finding.op))),
          kAdvice};
}

Words tell(const Teller& teller, const Finding& finding, std::span<const Hop> chain) {
  if (is_change_of_pace(finding)) return tell_of_change_of_pace(finding);
  if (finding.evidence.measure == "backlog_growth" || finding.evidence.measure == "upload_ms" ||
      finding.evidence.measure == "failed_checkpoints" || finding.evidence.measure == "event_time_lost_ms" ||
      finding.evidence.measure == "reply_ms")
    return tell_of_lag(teller);
  switch (finding.culprit.kind) {
    case Trouble::slow_worker:
    case Trouble::skew:
    case Trouble::slow_operator:
    case Trouble::slow_dependency:
      return tell_of_work(teller, chain);
    case Trouble::slow_link:
    case Trouble::slow_network:
      return finding.culprit.process.empty() ? tell_of_network(teller) : tell_of_work(teller, chain);
    case Trouble::silent_worker:
    case Trouble::stalled:
    case Trouble::starved:
    case Trouble::restarting:
      return tell_of_stall(teller);
    default:
      return tell_of_lag(teller);
  }
}

}  // namespace

bool may_be_over(const Case& now, const Verdict& verdict, const Finding& finding) {
  return finding.has_lapsed || (&finding == verdict.findings.data() && verdict.fading &&
                                verdict.next.incident.windows > 2 && now.span == 1 && !verdict.symptom.is_slower());
}

Words describe(const Case& now, const Verdict& verdict, const Finding& finding, std::span<const Hop> chain) {
  const bool shrunk = finding.has_shrunk();
  Words words = shrunk                ? tell_of_scale(verdict, finding)
                : is_overrun(finding) ? tell_of_overrun(now, finding)
                                      : tell({now, verdict, finding}, finding, chain);
  if (may_be_over(now, verdict, finding))
    return {"This may be over, since the latest window did not show it. " + words.text,
            "Wait for the next report before you act."};
  if (!finding.confirmed && finding.culprit.kind != Trouble::unexplained && !shrunk && !is_change_of_pace(finding)) {
    words.restart = is_standing(finding) && verdict.next.incident.windows > kLasting
                        ? "Nothing shows that a restart would help."
                        : "It is too early to tell whether a restart would help.";
  }
  if ((finding.culprit.in_network() || finding.culprit.kind == Trouble::unexplained) &&
      std::ranges::any_of(now.seen.ids(), [&](WorkerId id) { return may_have_unseen_successor(now, id); })) {
    words.text += " A worker that took part has ended, and the events cannot tell a slow successor of it from this.";
    words.advice = "If the job has restarted a process, first check that the new one can reach holdup. " + words.advice;
  }
  if (may_be_other_work(finding) || (verdict.may_be_routine && &finding == verdict.findings.data()))
    words.text += " The events do not show whether that is a fault or another phase of the job.";
  if (!words.restart.empty()) words.advice += " " + words.restart;
  const bool has_input = verdict.health == Verdict::Health::slower && finding.culprit.kind != Trouble::starved;
  if (verdict.keeps_up && has_input && !finding.culprit.is_accused() && verdict.next.incident.windows > kLasting)
    words.advice += " Only its latency has grown. If that is meant, run `holdup accept`.";
  return words;
}

std::string describe_symptom(const Verdict& verdict) {
  const Symptom& symptom = verdict.symptom;
  if (!symptom.halted.empty())
    return fmt::format("{} has made no progress for {}.", symptom.stopped ? "The job" : "Part of the job",
                       duration(symptom.halted_for));
  std::vector<std::string> parts;
  if (symptom.throughput)
    parts.push_back(fmt::format("throughput is {} of its usual", in_percent(*symptom.throughput)));
  if (symptom.latency)
    parts.push_back(fmt::format("latency is {} its usual", factor((*symptom.latency + 50) / 100, 100)));
  if (parts.empty()) return "The job's speed cannot be compared with its past in this window.";
  return fmt::format("The job's {}.", fmt::join(parts, ", and its "));
}

std::string label_of(const Case& now, const Finding& finding) {
  const Culprit& culprit = finding.culprit;
  if (culprit.kind == Trouble::unexplained) return "the whole job";
  if (!culprit.op.empty()) return stage_phrase(culprit.op);
  if (culprit.to != kNobody)
    return fmt::format("the link from {} to {}", worker_name(now, culprit.worker), worker_name(now, culprit.to));
  if (culprit.is_link()) return fmt::format("the way from {} to {}", culprit.host, culprit.to_host);
  std::string who = culprit.worker != kNobody ? worker_name(now, culprit.worker) : place(culprit.process, culprit.host);
  if (who.empty()) return "the whole job";
  if (finding.op.empty() && !culprit.in_network()) return who;
  if (culprit.in_network()) return "the network of " + who;
  return fmt::format(fmt::runtime(culprit.kind == Trouble::skew ? "{}'s load in {}" : "{}'s {}"), who,
                     op_phrase(finding.op));
}

}  // namespace holdup::analysis
