#include "analysis/judge/newcomers.hpp"

#include "analysis/judge/cause.hpp"
#include "analysis/judge/machines.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kNewcomersKept = 256;
constexpr int kLongestWarmUp = 60;  // steps

// A slow worker that is restarted in the same place is no newcomer to its fault.
bool has_just_begun(const Case& now, WorkerId id) {
  const Member &member = now.members[id], &before = now.before.members[id];
  return now.has_past() && member.is_alive() && (member.reborn || !before.is_alive()) &&
         !now.accuses(PieceId(id, kNobody));
}

// Only its process's CPU time tells a rival from its own compiler.
bool would_wait_for_a_rival(const Case& now, WorkerId id) {
  return now.seen.workers[id].vitals.process_cpu_ns && !is_crowded_by_helpers(now, id);
}

// In an elastic job, one that is grossly slow and gets no faster is worth naming, though the job is no slower for it.
bool stays_slow(const Case& now, WorkerId id, int age, Ratio slowness, Past& next) {
  if (!now.seen.spec.is_elastic()) return false;
  const Ratio first = next.elastic.first_slowness.try_emplace(id, slowness).first->second;
  return now.accuses(PieceId(id, kNobody)) ||
         (age > kTrustAfter * now.span && slowness >= std::max(log_of(kOverdue), first - log_of(kNotable)));
}

}  // namespace

void allow_for_newcomers(const Case& now, const Symptom& symptom, std::vector<Witness>& workers, Past& next) {
  std::map<WorkerId, int>& newcomers = next.work.newcomers;
  for (WorkerId id = 0; id < now.members.size() && newcomers.size() < kNewcomersKept; ++id) {
    if (has_just_begun(now, id)) newcomers.try_emplace(id, 0);
  }
  for (auto entry = newcomers.begin(); entry != newcomers.end();) {
    auto& [id, age] = *entry;
    Witness& worker = workers.at(id);
    const Nanos lost = times(now.seen.workers[id].total(&WorkerSummary::busy), std::min(kAlike, worker.slowness));
    const bool is_warm = worker.weight >= kOne && worker.slowness < log_of(kNotable) / 2;
    age += worker.weight > 0 ? 1 : 0;
    if (worker.finding && !is_short_of_machine(now, id, lost, would_wait_for_a_rival(now, id))) {
      worker.finding->warming = true;
      const bool stays = stays_slow(now, id, age, worker.slowness, next);
      // After a relaunch all are new, and the job's past may have had the same slow worker in it.
      if (!stays && symptom.harm && !symptom.is_slower() && now.before.age > age + kLeastPast) worker.finding.reset();
    }
    entry = is_warm || age > kLongestWarmUp * now.span ? newcomers.erase(entry) : std::next(entry);
  }
  std::erase_if(next.elastic.first_slowness, [&](const auto& first) { return !newcomers.contains(first.first); });
}

}  // namespace holdup::analysis
