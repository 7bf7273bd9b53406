#include "analysis/judge/gain.hpp"

#include "analysis/judge/measures/series.hpp"

namespace holdup::analysis {
namespace {

// One window's, in ten-thousandths of a record or an output.
struct Progress {
  std::int64_t done = 0, due = 0;
  Nanos since_done = 0;  // until the window's end
};

// A stream that usually keeps up owes the input that arrives. Any other job owes the records or outputs that were usual
// before the incident, even if it has learnt others since.
std::optional<Progress> count_progress(const Case& now, const Verdict& verdict, std::int64_t& usual) {
  const Flow& flow = verdict.symptom.flow;
  if (now.totals.lacking > 0 || now.seen.spec.shed > 0 || (!flow.worked && usual_of(now, "records") > 0))
    return std::nullopt;
  if (usual == 0) {
    usual = flow.worked
                ? latest_usual_of(now, "records")
                : kSlicesPerWindow * latest_usual_of(now, verdict.next.job.counts_results ? "results" : "outputs");
  }
  if (flow.worked && flow.demand && verdict.next.flow.basis == FlowPast::Basis::demand)
    return Progress{scale(*flow.worked, kOne, 1), scale(*flow.demand, kOne, 1)};
  if (usual == 0) return std::nullopt;
  if (flow.worked) return Progress{scale(*flow.worked, kOne, 1), usual};
  const std::int64_t results = std::max(times(now.seen.results().records, verdict.symptom.results_counted),
                                        now.seen.total(&WorkerSummary::outputs));
  return Progress{scale(results, kOne, 1), usual, std::min(verdict.symptom.since_output.value_or(0), kWindowLength)};
}

// Later windows count more, as queues take a while to fill.
Ratio weight_of(const Case& now, int windows, int of_all) {
  return std::min(kOne, ratio(2 * windows, std::min(of_all, 2 * kLearning * now.span) + 1));
}

// From one output to another, so that it is of whole steps however long they have become.
void add_progress(const Case& now, const Progress& progress, Shortfall& shortfall) {
  shortfall.windows = std::min(shortfall.windows, kMostLessons) + 1;
  shortfall.open_windows = std::min(shortfall.open_windows, kMostLessons) + 1;
  const std::int64_t after = progress.done > 0 ? scale(progress.due, progress.since_done, kWindowLength) : 0;
  shortfall.open = bounded(shortfall.open + progress.due - after);
  if (progress.done == 0) return;
  if (std::exchange(shortfall.has_begun, true)) {
    const Ratio kept = kOne - weight_of(now, shortfall.open_windows, shortfall.windows);
    shortfall.done = bounded(times(shortfall.done, kept) + progress.done);
    shortfall.due = bounded(times(shortfall.due, kept) + shortfall.open);
  }
  shortfall.open = after;
  shortfall.open_windows = 0;
}

// The job's throughput shows what a new fault leaves of its speed. Of any other, the path gives a guess.
void guess_pace(const Case& now, const Verdict& verdict, Incident& incident) {
  const Finding& finding = verdict.findings.front();
  if (verdict.fading && incident.pace > 0) return;
  const bool shows = !is_standing(finding) && verdict.symptom.throughput;
  const Ratio left = shows ? *verdict.symptom.throughput : kOne - verdict.cost;
  // Results may all but cease for a moment, but no fix gains more than the culprit is slow.
  const Evidence& evidence = finding.evidence;
  const bool compares = evidence.in_thousandths() && (!shows || left < kCollapsed);
  const Ratio least =
      compares ? std::min(kOne, ratio(evidence.like > 0 ? evidence.typical : evidence.past, evidence.value)) : 0;
  // A path that lies wholly in the culprit does not show what would limit the job next.
  if (!shows && std::max(left, least) < kLeastActive) return;
  const Ratio pace = std::max({left, least, percent(1)});
  incident.pace += times(pace - incident.pace, incident.pace == 0 ? kOne : weight_of(now, 1, incident.windows));
}

}  // namespace

void follow_pace(const Case& now, const Verdict& verdict, Incident& incident) {
  if (verdict.hides_a_fault() && incident.pace > 0) return;
  // A fault that comes back need not be as strong as it was.
  if (incident.calm > kRateSteps * now.span) incident.shortfall = {};
  const Finding& finding = verdict.findings.front();
  // What has crept up has become the usual too.
  const bool has_a_before = !is_standing(finding) && !finding.has_crept();
  const std::optional<Progress> progress =
      has_a_before ? count_progress(now, verdict, incident.shortfall.usual) : std::nullopt;
  if (progress) {
    add_progress(now, *progress, incident.shortfall);
  } else {
    incident.shortfall.has_begun = false;
  }
  if (!has_a_before || incident.shortfall.due == 0) return guess_pace(now, verdict, incident);
  incident.pace = std::max(percent(1), ratio(incident.shortfall.done, incident.shortfall.due));
}

}  // namespace holdup::analysis
