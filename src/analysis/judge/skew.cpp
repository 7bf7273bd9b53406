#include "analysis/judge/skew.hpp"

namespace holdup::analysis {
namespace {

// By what factor the messages sent are undercounted, because their senders' events are missing.
Ratio unseen_mail(const Case& now) {
  std::int64_t heard = 0, unseen = 0;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const WorkerFacts& worker = now.seen.workers[id];
    heard += worker.total(&WorkerSummary::heard);
    if (now.members[id].absence == Member::Absence::none) continue;
    unseen += std::max<std::int64_t>(0, worker.total(&WorkerSummary::heard) - worker.total(&WorkerSummary::sent));
  }
  return heard > unseen ? ratio(heard, heard - unseen) : kOne;
}

// The messages that it is sent, over those that it takes. Unseen ones may make up a shortfall, but prove no surplus.
Ratio inflow(const Case& now, const Standing& standing) {
  const Ratio seen = standing.received < 50 ? kOne : std::min(ratio(standing.addressed, standing.received), 2 * kOne);
  return seen >= kOne ? seen : std::min(kOne, times(seen, unseen_mail(now)));
}

bool is_catching_up(const History& before, const Contrast& c, WorkerId worker) {
  return 4 * before.debt_of(worker) > c.load() - kOne || before.backlogged;
}

// More runs are a load only if something imposes them: more messages, or outside input that keeps it busy while its
// like are not. A source that catches up after an incident chooses its runs, and is sent more credits in return.
bool fed_more(const Case& now, const Contrast& c, const Finding& finding, const Standing& standing) {
  const auto incident = now.before.recovering.find(finding.witness);
  if (incident != now.before.recovering.end() && incident->second != c.op) return false;
  const bool recovering = incident != now.before.recovering.end() && !now.before.accuses(finding.culprit);
  if (recovering && standing.sent > times(standing.received, percent(110))) return false;
  const WorkerFacts& worker = now.seen.workers[finding.witness];
  const bool aside = ratio(worker.total(&WorkerSummary::aside), worker.total(&WorkerSummary::busy)) >= percent(90);
  if (aside && standing.received > 0 && !c.stage->counts_records) return false;
  if (ratio(standing.addressed, std::max<std::int64_t>(median(c.mail), 1)) >= percent(105)) return true;
  return standing.busy >= percent(85) && median(c.busy) < percent(95) && !recovering;
}

bool is_new(const History& before, const Contrast& c, Ratio load) {
  const auto habit = before.habits.find(c.op);
  return habit != before.habits.end() && habit->second.windows >= 3 &&
         ratio(load, habit->second.fullest) >= percent(120);
}

// A worker that has always run a lesser operator more often than its like has a role, as the root of a tree does.
bool is_a_role(const Case& now, const Workload& load, const Contrast& c, WorkerId worker) {
  const bool usual_size = ratio(c.ours.size(), median(c.sizes)) < percent(115);
  const auto takes_longer = [&](const auto& stage) {
    const Instance* other = stage.second.find(worker);
    return other != nullptr && other->time > c.ours.time && !load.fillers.contains(stage.first);
  };
  return usual_size && !is_new(now.before, c, c.load()) && std::ranges::any_of(load.stages, takes_longer);
}

// Partitions are seldom even, which is harmless while the job waits for input and the fullest has time to spare. Then
// it only adds to the latency, and counts if it is new or gross.
bool limits_job(const Case& now, const Contrast& c, Ratio load, const Finding& finding, Ratio busy) {
  if (busy >= percent(80) || (busy >= percent(70) && load >= percent(160))) return true;
  if (finding.excess < percent(busy >= percent(55) ? 5 : 10)) return false;
  const bool gross = load >= percent(now.before.accuses(finding.culprit) ? 150 : 200);
  return now.active >= percent(97) || (busy >= percent(15) && (is_new(now.before, c, load) || gross));
}

}  // namespace

Strength weigh_skew(const Case& now, const Workload& load, const Contrast& c, const Finding& finding,
                    const Standing& standing) {
  const Ratio fresh = load.pooled && !c.by_number() ? kOne : inflow(now, standing);  // a step outlasts the window
  const Ratio factor = times(c.load(), fresh);
  const Ratio least_excess = percent(standing.busy < percent(50) ? 5 : 2);
  if (std::min(factor, c.load()) < percent(115) || finding.excess < least_excess) return Strength::none;
  if (!now.before.accuses(finding.culprit) && is_catching_up(now.before, c, finding.witness)) return Strength::none;
  if (c.by_number() && !load.pooled && !fed_more(now, c, finding, standing)) return Strength::none;
  // Those of its like that it does not yet hold back get more steps done, but none of them larger ones.
  const bool apart = stands_out(times(c.ours.work, std::min(kOne, fresh)), c.works) ||
                     (!c.by_number() && stands_out(c.ours.size(), c.sizes));
  const bool draining = c.by_number() && fresh < percent(90);
  if (factor < percent(122) || finding.excess < percent(5) || !apart || draining) return Strength::fading;
  // The few whose events are whole need not be typical.
  if (now.mostly_missing()) return Strength::fading;
  if (!limits_job(now, c, factor, finding, standing.busy)) return Strength::fading;
  if (is_a_role(now, load, c, finding.witness)) return Strength::fading;
  // A few more runs may be chance.
  const std::int64_t more = c.ours.runs - c.typical_runs;
  if (c.by_number() && scale(more, more, Instance::kParts) < 12 * c.typical_runs)
    return load.pooled ? Strength::fading : Strength::weak;
  if (factor < percent(135)) return Strength::weak;
  return factor < percent(170) || finding.excess < percent(15) ? Strength::fair : Strength::strong;
}

}  // namespace holdup::analysis
