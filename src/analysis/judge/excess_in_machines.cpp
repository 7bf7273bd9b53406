#include "analysis/judge/cause.hpp"
#include "analysis/judge/machines.hpp"
#include "analysis/judge/measures/overtime.hpp"
#include "analysis/judge/work_judge.hpp"

namespace holdup::analysis {

// A stop that finds a worker waiting for input or a timer is on no path, but its vital signs show it.
void WorkJudge::add_stops(std::vector<Witness>& workers) const {
  std::vector<Nanos> stops;
  stops.reserve(workers.size());
  for (const WorkerFacts& worker : now_.seen.workers) stops.push_back(time_stopped(worker, false).value_or(0));
  const Nanos typical = low_median(stops);
  for (Witness& worker : workers) {
    const Nanos stop = stops[worker.id.first] - typical;
    if (stop < kScheduling || !now_.members[worker.id.first].is_live()) continue;
    Finding& finding = worker.as_pausing(now_, stop);
    finding.off_path = std::max(finding.off_path, times(of_window(stop), kOffPath) - finding.excess);
    const Ratio slowness = -log_of(kOne - of_window(std::min(stop, kPatience)));
    worker.slowness = std::max(worker.slowness, slowness);
    worker.fresh_slowness = std::max(worker.fresh_slowness, slowness);
    worker.weight = kOne;
  }
}

// A worker's costs say more only if they show a far greater slowness than a mild loss accounts for.
void WorkJudge::add_machine_losses(WorkExcess& excess) const {
  const std::vector<Ratio> shares = now_.path.worker_shares(now_.members.size());
  std::set<int> skewed;  // processes
  for (const Finding& more : excess.more) {
    if (more.excess >= kAllowance) skewed.insert(now_.members[more.witness.first].process);
  }
  for (const MachineLoss& loss : find_machine_losses(now_)) {
    Witness& worker = excess.dearer[loss.worker];
    const WorkerFacts& facts = now_.seen.workers[loss.worker];
    const Ratio factor = loss.factor();
    // Where the job's own threads are the rival, the cause is whatever has given them more to do.
    const bool is_by_load =
        loss.own_rival && (!symptom_.is_slower() || skewed.contains(now_.members[loss.worker].process));
    if (is_by_load || facts.main_use() == nullptr || now_.members[loss.worker].filling > 0 ||
        (factor < kLeavesTasks && log_of(factor) < times(worker.slowness, kExplains)))
      continue;
    const Nanos busy = facts.total(&WorkerSummary::busy);
    const Ratio share = share_of(loss.worker, times(kWindowLength, shares[loss.worker]), busy);
    const Bias bias = loss.own_rival ? Bias() : loss.bias;
    Finding& finding = worker.as_pausing(now_, 0);
    const Ratio lost = times(share, beyond(factor, kOne));
    if (2 * lost >= finding.excess || finding.is_fitful()) {
      finding.op = now_.seen.ops[facts.main_use()->op];
      finding.evidence = {"held_percent", loss.part / 100, loss.typical / 100};
    }
    finding.excess = std::max(finding.excess, lost);
    finding.fresh = std::max(finding.fresh, times(share, beyond(factor, bias.usual)));
    finding.since_start = std::max(finding.since_start, times(share, beyond(factor, bias.first)));
    const Ratio hidden = times(times(of_window(busy), kOffPath), claim_of(now_, loss.worker));
    finding.off_path = std::max(finding.off_path, times(hidden - share, beyond(factor, bias.usual)));
    std::tie(finding.cause, finding.cause_part) = std::tie(loss.cause, loss.cause_part);
    finding.by_signs = true;
    finding.own_rival = loss.own_rival;
    worker.slowness = std::max(worker.slowness, log_of(factor));
    worker.fresh_slowness = std::max(worker.fresh_slowness, log_of(ratio(factor, bias.usual)));
    worker.weight = std::max(worker.weight, std::min(kOne, ratio(of_window(busy), kLeastActive)));
  }
}

}  // namespace holdup::analysis
