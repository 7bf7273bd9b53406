#include "analysis/judge/confirmation.hpp"

#include "analysis/judge/change_of_pace.hpp"
#include "analysis/judge/scale.hpp"
#include "analysis/judge/silences.hpp"
#include "analysis/judge/unseen_successors.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kClaimsKept = 12, kPiecesInAClaim = 8;
// One more window cannot confirm a claim of this much.
constexpr Ratio kMostUnclaimed = kConfirmed - kMostLoss - 1;

// A fault keeps its claim as its extent becomes clearer, but not if it turns out to be of another kind. Nor does it
// go to another machine, whose finding stands for all that have always been slow.
bool is_for(const Claim& claim, const Finding& finding) {
  const bool same_kind =
      claim.culprit.kind == finding.culprit.kind || (claim.culprit.in_network() && finding.culprit.in_network());
  const bool is_another_worker = finding.culprit.kind == Trouble::slow_worker && finding.culprit.worker != kNobody &&
                                 finding.culprit != claim.culprit &&
                                 std::ranges::count(claim.pieces, finding.witness) == 0;
  return same_kind && !is_another_worker && finding.overlaps({.culprit = claim.culprit, .pieces = claim.pieces});
}

// Its vital signs show what the machine, and not the work, takes from it.
bool has_measured_cause(const Case& now, const Finding& finding) {
  if (finding.cause == Cause::packet_loss)
    return now.seen.workers.at(finding.witness.first).vitals.retransmissions.has_value();
  return finding.culprit.kind == Trouble::slow_worker && finding.cause_part > 0 && finding.cause != Cause::unknown &&
         finding.cause != Cause::blocked;
}

// What the job's own pace bears out. A suspect that newly takes a quarter of the path is a second measurement. Beside
// it, a loss counts even within the past's range, and only half as much of it is put down to noise.
Ratio loss_shown(const Case& now, const Verdict& verdict, const Finding& finding) {
  const Ratio unusual = std::max({verdict.symptom.strain, verdict.next.harm.recent, lasting_shortfall(now, verdict)});
  if (finding.fresh < kOne / 4) return unusual;
  const Ratio any = std::max(unusual, verdict.symptom.shortfall);
  return any + std::min(any, kFreeLoss / 2);
}

// Costs outlast their stage by some steps, and the next stage may be slower for reasons of its own.
bool has_ceased(const Past& next, const Finding& finding) {
  const auto stage = next.stages.find(finding.op);
  return finding.evidence.in_thousandths() && stage != next.stages.end() && stage->second.unseen > 0;
}

// Its workers are slow at their work, and did next to none in this window. So the job has halted for something else.
bool only_waited(const Case& now, const Finding& finding) {
  const auto waited = [&](PieceId piece) {
    const Member& member = now.members.at(piece.first);
    return member.is_whole() && member.busy < times(member.usual_busy, kCollapsed);
  };
  return finding.evidence.in_thousandths() && now.span == 1 && !finding.pieces.empty() &&
         std::ranges::all_of(finding.pieces, waited);
}

// The part of this window that the job is known to have lost under the finding.
Ratio loss_under(const Case& now, const Verdict& verdict, const Finding& finding) {
  const Symptom& symptom = verdict.symptom;
  const bool leads = &finding == verdict.findings.data();
  if (finding.evidence.measure == "failed_checkpoints") return finding.evidence.value >= kHarmfulFailures ? kOne : 0;
  if (finding.guessed || (leads ? verdict.in_recess || is_only_scaled_down(verdict) : finding.has_shrunk())) return 0;
  // A job that is only now getting up to speed has not shown its capacity yet.
  const bool warms_up = now.before.age < kLasting && symptom.throughput >= kNotable;
  if (finding.certain || (leads && verdict.falls_behind && !warms_up)) return kOne;
  if (only_waited(now, finding)) return 0;
  // Nothing but the harm itself bears it out.
  if (finding.culprit.kind == Trouble::unexplained) return std::min(finding.cost, percent(30));
  if (finding.has_crept() && !symptom.unsettled) return finding.cost;
  if (!is_standing(finding) && symptom.harm) return std::min(finding.cost, loss_shown(now, verdict, finding));
  // What has been there from the start may only later bring the job to a halt.
  if (verdict.next.harm.holds && std::min(finding.cost, symptom.sure_harm) >= percent(75)) return finding.cost;
  // Where the job's rates have no usual, as after a rescale, new time on the path of a job that is flat out is lost.
  // But among many machines, one that is a little slow only takes the place of the last.
  const bool on_path = !is_standing(finding) && now.has_past() && now.is_flat_out() && !symptom.unsettled &&
                       (finding.culprit.kind != Trouble::slow_worker || finding.slowness >= log_of(kSlowestCore));
  return on_path || has_measured_cause(now, finding) ? finding.cost : 0;
}

// Of a machine that is slow with nothing in its vital signs to act on; or 0.
Ratio bare_slowness(const Finding& finding) {
  const Trouble kind = finding.culprit.kind;
  const bool is_a_machine = kind == Trouble::slow_worker || (kind == Trouble::slow_operator && finding.members == 1);
  const bool is_bare = is_a_machine && finding.evidence.in_thousandths() &&
                       (finding.cause == Cause::unknown || finding.cause == Cause::slow_core);
  return is_bare ? finding.slowness : 0;
}

// Where machines keep slowing down and recovering, one more must be worse than those, or last twice as long.
bool is_one_of_the_crowd(const PassedLeads& passed, const Claim& claim) {
  return passed.count > kSpells && claim.slowness > 0 && claim.slowness <= passed.slowness + log_of(kNotable) &&
         claim.named < std::min(2 * passed.longest, kLasting);
}

// Whether a worker has just become as quick as its like again, with no confirmed finding about it.
bool shows_a_recovery(const Case& now, const Past& next) {
  for (const auto& [op, before] : now.before.stages) {
    const auto stage = next.stages.find(op);
    if (stage == next.stages.end() || !before.counts_records) continue;
    for (const auto& [id, slow] : before.instances) {
      if (slow.slow_runs < kManyRuns || of_window(slow.busy) < kLeastActive) continue;
      const auto quick = stage->second.instances.find(id);
      if (quick != stage->second.instances.end() && quick->second.slow_runs == 0 && quick->second.cost > 0 &&
          slow.cost >= times(quick->second.cost, kMarked) &&
          !was_confirmed(now, {.culprit{Trouble::slow_worker}, .witness{id, kNobody}, .pieces{{id, kNobody}}}))
        return true;
    }
  }
  return false;
}

void count_recoveries(const Case& now, Past& next) {
  WorkPast& work = next.work;
  work.since_recovery = shows_a_recovery(now, next) ? 0 : std::min(work.since_recovery, kIncidentGap) + 1;
  if (work.since_recovery == 0) work.recoveries = std::min(work.recoveries, kSpells - 1) + 1;
  if (work.since_recovery > kIncidentGap) work.recoveries = 0;
}

// Where a machine has lately recovered by itself, a slowness of under twofold may be a busy neighbour's. Where two
// have, so may one of under threefold.
bool has_passed_before(const Past& next, const Finding& finding) {
  return finding.slowness < log_of((1 + next.work.recoveries) * kOne);
}

// The latest step has not shown it. The job may stay slower for a while after a machine recovers.
bool is_recovering(const Case& now, const Past& next, const Finding& finding) {
  return !finding.certain && std::ranges::any_of(next.tracks, [&](const Track& track) {
    const bool is_milder = !finding.is_fitful() && track.milder >= std::max(2, now.span) + track.usual_quiet;
    return (track.doubt >= kClear / 2 || is_milder) && track.finding().culprit == finding.culprit;
  });
}

// A core that is slow for no measured cause often recovers. The incident may have begun long before, on another
// machine.
bool may_pass(const Case& now, const Verdict& verdict, const Finding& finding, const Claim& claim) {
  const bool is_common = finding.cause == Cause::slow_core || has_passed_before(verdict.next, finding);
  const bool is_mild = finding.slowness < log_of(kSlowestCore);
  const bool is_young = claim.named < (is_common ? kLasting : is_mild ? kTrustAfter : 0);
  const bool has_eased = is_mild && kRateSteps * finding.slowness < claim.slowness;
  const bool fades = &finding == verdict.findings.data() && verdict.fading;
  return (claim.slowness > 0 && (is_young || has_eased || fades)) || is_recovering(now, verdict.next, finding) ||
         (claim.is_confirmed() && !claim.witnessed);
}

// The job had halted before it was named, and it has next to none of the path.
bool only_follows_a_halt(const Verdict& verdict, const Finding& finding, const Claim& claim) {
  return claim.came_later && finding.evidence.in_thousandths() && finding.excess < kAllowance &&
         !verdict.symptom.halted.empty() && verdict.symptom.halted_for > (claim.named + kRateSteps) * kWindowLength;
}

void note_if_passed(const Claim& claim, PassedLeads& passed) {
  if (claim.is_confirmed() || claim.slowness == 0 || claim.named == kLasting) return;
  passed = {std::min(passed.count + 1, kLasting), 0, std::max(passed.longest, claim.named),
            std::max(passed.slowness, claim.slowness)};
}

// A late message looks the same whether its link or its sender is slow, unless the sender's events are there.
bool a_missing_worker_may_explain(const Case& now, const Finding& finding) {
  if (!finding.culprit.in_network() && finding.culprit.kind != Trouble::unexplained) return false;
  return std::ranges::any_of(now.seen.ids(), [&](WorkerId id) {
    const Member& member = now.members[id];
    const WorkerFacts& worker = now.seen.workers[id];
    if (may_have_unseen_successor(now, id)) return true;
    const bool takes_part = worker.total(&WorkerSummary::heard) + worker.total(&WorkerSummary::addressed) > 0 ||
                            member.ran_unrecorded > 0 || member.entries.known;
    return member.absence == Member::Absence::silent && takes_part;
  });
}

// It would not yet be named if it were not unprecedented.
bool has_a_head_start(const Past& next, const Finding& finding) {
  return !finding.certain && std::ranges::any_of(next.tracks, [&](const Track& track) {
    return track.accused && track.head_start > 0 && track.finding().culprit == finding.culprit;
  });
}

Ratio add_loss(Ratio lost, Ratio loss) { return std::max<Ratio>(0, lost + std::min(loss - kFreeLoss, kMostLoss)); }

}  // namespace

Ratio lasting_shortfall(const Case& now, const Verdict& verdict) {
  const Ratio throughput = std::max(verdict.symptom.throughput.value_or(kOne), verdict.next.harm.throughput);
  return now.is_flat_out() && times(throughput, kGross) <= kOne ? kOne - throughput : 0;
}

bool is_out_of_the_way(const Case& now, const Finding& finding, const Past& next) {
  if (finding.culprit.kind != Trouble::slow_worker || finding.certain || next.tracks.size() < 2) return false;
  const std::vector<Ratio> shares = now.path.worker_shares(now.members.size());
  const auto share_of = [&](const Finding& suspect) {
    Ratio share = 0;
    for (const auto& [worker, receiver] : suspect.pieces)
      share += receiver == kNobody && worker != kNobody ? shares.at(worker) : 0;
    return share;
  };
  const Ratio own = share_of(finding);
  const auto has_the_path = [&](const Track& track) {
    const Finding& other = track.finding();
    return track.quiet == 0 && other.culprit.is_accused() && !other.overlaps(finding) && other.fresh >= kAboutFifth &&
           share_of(other) >= std::max(kExplains, kManyRuns * own);
  };
  return own < kAllowance && std::ranges::any_of(next.tracks, has_the_path);
}

bool was_confirmed(const Case& now, const Finding& finding) {
  return std::ranges::any_of(now.before.claims,
                             [&](const Claim& claim) { return claim.is_confirmed() && is_for(claim, finding); });
}

void confirm_findings(const Case& now, Verdict& verdict) {
  std::vector<Claim>& claims = verdict.next.claims;
  claims.clear();
  std::vector<Claim> earlier = now.before.claims;
  PassedLeads& passed = verdict.next.passed;
  if (++passed.since_last > kIncidentGap) passed = {};
  count_recoveries(now, verdict.next);
  const OpenSilence silence = find_open_silence(now, verdict.symptom);
  const auto confirm = [&](Finding& finding) {
    // What the job lost before anything was named goes to what is named first.
    const Ratio unclaimed = claims.empty() && !is_standing(finding) ? now.before.unclaimed : 0;
    Claim& claim = claims.emplace_back(Claim{finding.culprit, finding.pieces, unclaimed, 0, 1, bare_slowness(finding)});
    claim.came_later = now.before.harm.holds || std::ranges::any_of(now.before.claims, &Claim::is_confirmed);
    for (const Claim& before : now.before.claims) {
      if (!is_for(before, finding)) continue;
      claim.came_later &= before.came_later;
      claim.lost = std::max(claim.lost, before.lost);
      claim.witnessed |= before.witnessed;
      claim.named = std::clamp(before.named + 1, claim.named, kLasting);
      if (claim.slowness > 0) claim.slowness = std::max(claim.slowness, before.slowness);
    }
    std::erase_if(earlier, [&](const Claim& before) { return is_for(before, finding); });
    if ((finding.has_shrunk() && is_only_scaled_down(verdict)) || is_change_of_pace(finding)) claim.lost = 0;
    const bool is_tested = !finding.certain && finding.culprit.kind != Trouble::silent_worker;
    const bool yields = (silence.halts && is_tested) ||
                        (&finding == verdict.findings.data() && is_out_of_the_way(now, finding, verdict.next));
    if (yields || a_missing_worker_may_explain(now, finding)) {
      claim.lost = std::min(claim.lost, kConfirmed - 1);
    } else if (!claim.is_confirmed()) {
      const bool inherits = (verdict.symptom.recovers && claim.came_later && !finding.certain) ||
                            only_follows_a_halt(verdict, finding, claim) || (silence.may_explain && is_tested);
      claim.lost = add_loss(claim.lost, inherits ? 0 : loss_under(now, verdict, finding));
      if (has_a_head_start(verdict.next, finding))
        std::tie(claim.lost, claim.named) = std::pair(std::min(claim.lost, kMostUnclaimed), 0);
      if (is_one_of_the_crowd(passed, claim)) claim.lost = std::min(claim.lost, kConfirmed - 1);
    }
    claim.pieces.resize(std::min(claim.pieces.size(), kPiecesInAClaim));
    claim.witnessed |= claim.is_confirmed() && !has_ceased(verdict.next, finding);
    finding.may_pass = may_pass(now, verdict, finding, claim);
    finding.confirmed = claim.is_confirmed() && !finding.guessed;
  };
  for (Finding& finding : verdict.findings) confirm(finding);
  if (verdict.second) confirm(*verdict.second);
  Finding& latest = verdict.next.incident.finding;
  latest.confirmed |=
      std::ranges::any_of(claims, [&](const Claim& c) { return c.is_confirmed() && is_for(c, latest); });
  // A fault that flaps, or that another hides for a moment, does not begin again.
  for (Claim& claim : earlier) {
    if (++claim.unnamed > kRateSteps * now.span) {
      note_if_passed(claim, passed);
    } else if (claims.size() < kClaimsKept) {
      claims.push_back(std::move(claim));
    }
  }
  const bool named = !verdict.findings.empty() && !is_standing(verdict.findings.front());
  verdict.next.unclaimed =
      named ? 0 : std::min(add_loss(now.before.unclaimed, verdict.symptom.harm.value_or(0)), kMostUnclaimed);
}

}  // namespace holdup::analysis
