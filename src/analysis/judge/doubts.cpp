#include "analysis/judge/doubts.hpp"

#include "analysis/judge/demand.hpp"
#include "analysis/judge/progress.hpp"
#include "analysis/judge/speeds.hpp"
#include "analysis/judge/tcp_trouble.hpp"

namespace holdup::analysis {
namespace {

// The job's rates take such a worker to have kept its usual part.
std::optional<Doubt> doubt_of_results(const Case& now) {
  if (now.totals.lacking == 0) return std::nullopt;
  std::map<WorkerId, int> silent;  // by crew: one of those that mark outputs, or kNobody if any of those is in sight
  for (const WorkerId id : now.seen.ids()) {
    const Member& member = now.members[id];
    if (!member.is_live() || !member.outputs.known) continue;
    int& marker = silent.try_emplace(member.crew, static_cast<int>(id)).first->second;
    if (member.silent_slices < kSlicesPerWindow) marker = kNobody;
  }
  for (const auto& [crew, id] : silent) {
    if (id != kNobody) return Doubt{Doubt::Kind::lost_results, now.members[id].silent_slices * kSliceLength, id};
  }
  return std::nullopt;
}

// Such a job learns its pace afresh for each piece of work, so a slowdown that outlasts one would become the usual.
std::optional<Doubt> doubt_of_turn(const Case& now, const Past& next) {
  for (const auto& [op, earlier] : next.work.turn_costs) {
    const auto stage = next.stages.find(op);
    if (stage == next.stages.end() || stage->second.unseen > 0) continue;
    const Like like(stage->second);
    if (like.cost.typical >= times(earlier, kOverdue) && 2 * of_window(like.busy) > now.totals.busy)
      return Doubt{Doubt::Kind::dearer_turn, ratio(like.cost.typical, earlier), kNobody, op};
  }
  return std::nullopt;
}

// A fault that keeps coming back is over only once it has stayed away for longer than it last did.
std::optional<Doubt> doubt_of_calm(const Incident& incident) {
  if (incident.standing || incident.relapses < kSpells || incident.calm == 0 ||
      incident.calm > times(incident.last_calm, kGross) + 1)
    return std::nullopt;
  return Doubt{Doubt::Kind::recurs, incident.last_calm * kWindowLength};
}

}  // namespace

std::vector<WorkerId> find_lost_pipelines(const Case& now) {
  if (now.totals.lacking == 0 || now.seen.spec.is_elastic()) return {};
  std::set<WorkerId> in_sight, with_input;  // crews
  for (const Member& member : now.members) {
    if (member.is_live() && member.silent_slices < kSlicesPerWindow) in_sight.insert(member.crew);
    if (member.usual_records > 0 || member.outputs.known) with_input.insert(member.crew);
  }
  std::vector<WorkerId> lost;
  for (const WorkerId id : now.seen.ids()) {
    const Member& member = now.members[id];
    if (member.is_live() && !in_sight.empty() && !in_sight.contains(member.crew) && with_input.contains(member.crew) &&
        !now.seen.is_among(now.seen.spec.terminated, id))
      lost.push_back(id);
  }
  return lost;
}

std::optional<Doubt> doubt_of_rest(const Case& now) {
  if (!is_at_rest(now)) return std::nullopt;
  const auto held = [&](WorkerId id) { return now.seen.workers[id].vitals.held_ns.value_or(0); };
  const WorkerId id = std::ranges::max(now.seen.ids(), {}, held);
  if (held(id) < kTrustAfter * kWindowLength) return std::nullopt;
  return Doubt{Doubt::Kind::owes, held(id), static_cast<int>(id)};
}

std::optional<Doubt> find_doubt(const Case& now, const Verdict& verdict) {
  using enum Doubt::Kind;
  if (const std::vector<WorkerId> lost = find_lost_pipelines(now); !lost.empty())
    return Doubt{lost_pipeline, now.members[lost.front()].silent_slices * kSliceLength, static_cast<int>(lost.front())};
  if (std::optional<Doubt> results = doubt_of_results(now)) return results;
  if (now.totals.unanswered >= kRateSteps * kWindowLength)
    return Doubt{unanswered, now.totals.unanswered, static_cast<int>(now.totals.longest_asker)};
  if (const std::optional<WorkerId> id = find_unserved(now)) {
    const WorkerFacts& worker = now.seen.workers[*id];
    return Doubt{unserved, now.seen.running_for(worker), static_cast<int>(*id), now.seen.ops[worker.last().op]};
  }
  if (std::optional<Doubt> debt = doubt_of_rest(now)) return debt;
  for (const Track& track : verdict.next.tracks) {
    const Finding& suspect = track.finding();
    // Threads wait for a core now and then on any machine, but a quota is never chance.
    const bool is_telling = suspect.cause == Cause::cpu_quota || track.borne_out > 1;
    if (suspect.by_signs && is_telling && !track.accused && track.quiet == 0)
      return Doubt{held, suspect.cause_part, suspect.witness.first};
  }
  // The rate of long steps shows a loss only some seconds late.
  if (const Ratio lost = lasting_packet_loss(verdict.next); lost > 0 && now.is_flat_out())
    return Doubt{loses_packets, lost};
  if (beyond(kOne, verdict.symptom.drift) >= kHarmAllowance) return Doubt{drifted, verdict.symptom.drift};
  // Less than that may be the phase of a flush timer.
  const Ratio delay = verdict.symptom.latency_drift;
  if (delay >= kOverdue && times(verdict.next.harm.latency, beyond(delay, kOne)) >= kFlushWait)
    return Doubt{later, delay};
  if (std::optional<Doubt> relapse = doubt_of_calm(verdict.next.incident)) return relapse;
  return doubt_of_turn(now, verdict.next);
}

}  // namespace holdup::analysis
