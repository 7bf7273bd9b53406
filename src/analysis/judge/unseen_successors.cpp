#include "analysis/judge/unseen_successors.hpp"

namespace holdup::analysis {

bool had_ended(const Case& now, WorkerId id) {
  const Member& member = now.members[id];
  return member.life == Life::ended && member.is_whole() && member.written_off == 0 &&
         !now.seen.workers[id].ever(&WorkerSummary::born);
}

int count_ended_receivers(const Case& now) {
  return static_cast<int>(std::ranges::count_if(now.job().seen.ids(), [&job = now.job()](WorkerId id) {
    return had_ended(job, id) && job.seen.workers[id].total(&WorkerSummary::addressed) > 0;
  }));
}

bool may_have_unseen_successor(const Case& now, WorkerId id) {
  const Member& member = now.members[id];
  if (member.life != Life::ended || now.seen.spec.is_elastic() || !member.is_whole()) return false;
  return now.seen.workers[id].total(&WorkerSummary::addressed) > 0 ||
         (member.entries.known && of_window(now.path.time_in(Activity::collective)) >= kOne / 4);
}

}  // namespace holdup::analysis
