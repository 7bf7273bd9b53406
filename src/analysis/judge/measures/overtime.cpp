#include "analysis/judge/measures/overtime.hpp"

namespace holdup::analysis {

// A window that says nothing of a worker leaves its overtime as it was.
std::vector<Member> add_overtime(const Observation& seen, const Past& past, std::vector<Member> members) {
  if (seen.spec.unanalysed != Unanalysed::no) return members;
  for (Member& member : members) {
    if (member.is_alive() && !member.is_whole()) continue;
    const bool goes_on =
        member.is_live() && member.busy >= kNoTimeToSpare && member.usual_busy > 0 && seen.covers(past.usual_step);
    member.overtime =
        goes_on ? std::min(member.overtime + std::max<Ratio>(0, member.busy - member.usual_busy), kMemory * kOne) : 0;
  }
  return members;
}

// In long steps every worker is busy for whole windows, and in lock step none has a queue. Where many are flat out, a
// fault gives them no overtime. Machines that seldom run out of time still come near it, beside one that has.
// Overtime that would confirm a finding is never usual.
Ratio usual_burst_of(const Past& past, const JobTotals& totals) {
  const std::vector<Ratio>& bursts = past.work.bursts;
  const bool has_time = kLearning * totals.usually_flat_out < totals.workers && windows_in(past.usual_step) == 1;
  const bool has_bursts = quantile(bursts, percent(75)) >= kLeastBurst || totals.most_overtime >= kLeastBurst;
  const bool is_a_crowd = totals.workers >= kLeastCrowd && !totals.in_lock_step && has_time;
  return is_a_crowd && has_bursts && std::ssize(bursts) >= kManyRuns
             ? std::clamp(quantile(bursts, percent(90)), percent(1), kConfirmed)
             : 0;
}

// A confirmed fault, and the catching up after it, are no bursts.
void note_bursts(const Case& now, Past& next) {
  const Incident& incident = now.before.incident;
  if (!now.has_past() || now.mostly_missing() || (now.before.harmed && incident.finding.confirmed)) return;
  std::vector<Ratio>& bursts = next.work.bursts;
  Ratio& largest = bursts.emplace_back();
  const Case& job = now.job();
  for (const WorkerId id : job.seen.ids()) {
    if (job.members[id].overtime == 0) largest = std::max(largest, job.before.members[id].overtime);
  }
  if (std::ssize(bursts) > kMemory) bursts.erase(bursts.begin());
}

bool is_in_overtime(const Case& now, WorkerId id) { return now.usual_burst > 0 && now.members.at(id).overtime > 0; }

bool has_overtime(const Case& now, const Finding& finding) {
  const auto [worker, receiver] = finding.witness;
  return finding.culprit.is_accused() && worker != kNobody && receiver == kNobody && is_in_overtime(now, worker);
}

Ratio claim_of(const Case& now, WorkerId id) {
  if (now.usual_burst == 0) return kOne;
  const Ratio part = ratio(now.members.at(id).overtime, std::max(now.totals.most_overtime, now.usual_burst));
  return times(part, part);
}

}  // namespace holdup::analysis
