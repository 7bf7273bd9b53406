#include "analysis/judge/harm.hpp"

#include "analysis/judge/confirmation.hpp"
#include "analysis/judge/doubts.hpp"
#include "analysis/judge/phases.hpp"
#include "analysis/judge/quiet_sources.hpp"
#include "analysis/judge/scale.hpp"
#include "analysis/judge/sequential_test.hpp"

namespace holdup::analysis {
namespace {

// The part of the job's time that is lost, beyond what a healthy job's measurements would show now and then.
Ratio harm_beyond_doubt(const Case& now, const Symptom& symptom) {
  if (!symptom.halted.empty()) return symptom.sure_harm;
  // Latency takes a while to show its range, and a job begins with empty queues.
  const auto latencies = now.before.job.series.find(symptom.told_latency ? "told latency" : "latency");
  if (symptom.latency && latencies->second.trusted < kTrustAfter - 2 && now.before.incident.began == 0) return 0;
  // A loss that a fault began is real for as long as it stays the same. Rates lag behind a recovery, but then they
  // rise.
  const Incident& last = now.before.incident;
  const bool stays = last.began != 0 && !last.standing && last.finding.confirmed && last.calm <= kRateSteps &&
                     now.span == 1 && !now.before.harm.swings() &&
                     symptom.throughput <= times(now.before.harm.throughput, kNotable);
  if (symptom.latency || symptom.counted || stays) return symptom.sure_harm;
  // A job with fewer outputs or messages may only have come to larger steps. Then it is as busy, and reads as much.
  const Ratio intake = intake_of_sources(now);
  return std::min(symptom.sure_harm,
                  std::max(beyond(now.totals.usual_busy, now.totals.busy), intake > 0 ? beyond(kOne, intake) : 0));
}

// The job has lost half of its speed, and no test has had the time to say so. That has to last, unless it is new.
// Without outputs, the job may only have gone on to other work.
bool is_grossly_slower(const Case& now, const Symptom& symptom) {
  const auto is_ending = [&](const WorkerFacts& worker) { return worker.ever(&WorkerSummary::ended); };
  const bool sudden = symptom.is_unheard_of() && symptom.throughput && *symptom.throughput <= kAlike;
  const bool lasts = symptom.sure_harm >= kAlike && now.before.job.slow_for > 1;
  return now.span == 1 && symptom.since_output && (sudden || lasts) &&
         std::ranges::none_of(now.seen.workers, is_ending);
}

// Nothing comes out of the job, and no worker does more than go on with a long run.
bool is_without_progress(const Case& now) {
  return now.seen.total(&WorkerSummary::outputs) == 0 && std::ranges::all_of(now.seen.ids(), [&](WorkerId id) {
           return now.members[id].busy < kCollapsed || now.seen.running_for(now.seen.workers[id]) >= now.overdue();
         });
}

// A fault may have begun while the job was out of sight. It takes some steps to show, and more to be named.
void follow_sight(const Case& now, Verdict& verdict) {
  StallPast& past = verdict.next.stall;
  if (now.has_past() && (now.seen.spec.shed > 0 || now.mostly_missing())) return lose_sight(verdict.next);
  if (past.unseen == 0) return;
  const Nanos step = std::max({now.step, now.before.usual_step, now.longest_running});
  const bool is_measured = ++past.seen >= std::min(past.unseen, windows_in(kRateSteps * step));
  const bool does_well = verdict.symptom.harm && !is_suspicious(verdict.symptom, verdict.next);
  if ((is_measured && does_well) || past.seen > kTrustAfter * windows_in(step)) past.unseen = past.seen = 0;
}

// An elastic job carries on without the workers that it has lost, but reports still list them.
bool has_lost_half(const Case& now, const Past& next) {
  const auto is_lost = [&](WorkerId id) {
    return next.members[id].written_off > 0 && !now.seen.is_among(now.seen.spec.terminated, id);
  };
  return 2 * std::ranges::count_if(now.seen.ids(), is_lost) >= std::ssize(now.members);
}

constexpr Ratio kLoss = percent(70);

// It does markedly less than usual, and not for want of input.
bool lacks_throughput(const Case& now, const Symptom& symptom) {
  const Flow& flow = symptom.flow;
  const bool is_given_less = flow.worked
                                 ? flow.short_of_input && times(*flow.worked, kNotable) >= now.totals.readers.records
                             : symptom.keeps_up ? !never_kept_up(now) || symptom.told_latency
                                                : symptom.shortfall < kAboutFifth;
  return symptom.throughput.value_or(kOne) < kLoss && !is_given_less;
}

// Its figures would speak against an all-clear, though they may be chance.
bool is_in_doubt(const Case& now, const Verdict& verdict) {
  const Symptom& symptom = verdict.symptom;
  if (std::ranges::none_of(now.members, &Member::is_alive)) return false;
  if (verdict.next.supply.has_fallen() || verdict.may_fall_behind || verdict.has_run_dry ||
      verdict.next.stall.unseen > 0)
    return true;
  if (has_lost_half(now, verdict.next)) return true;
  // Results take twice as long as usual, though no test has had the time to say why.
  if (symptom.told_latency && symptom.latency >= kOverdue && symptom.harm >= kAlike) return true;
  // With no past, a stop cannot be called a harm. While a run goes on, it may only be a step that is longer than so
  // far.
  if (symptom.stopped && !now.has_past() && now.longest_running < kPatience) return true;
  if (!now.has_past() && now.longest_running >= kLearning * kWindowLength && is_without_progress(now)) return true;
  // A harm is not known to be over until something comes out again.
  if (now.before.harmed && symptom.throughput == 0) return true;
  const auto is_half_proven = [](const Track& track) {
    return !track.accused && track.quiet == 0 && !is_standing(track.finding()) && track.borne_out > 1;
  };
  // In a new phase no speed can speak for the job, so it is enough that one worker's records are far dearer.
  const auto is_gross = [&](const Track& track) {
    return is_half_proven(track) && is_newly_gross(track.finding()) &&
           track.finding().evidence.measure == "ns_per_record";
  };
  if (symptom.unsettled && std::ranges::any_of(verdict.next.tracks, is_gross)) return true;
  if (lacks_throughput(now, symptom) && std::max(*symptom.throughput, verdict.next.harm.throughput) < kLoss)
    return true;
  // One good step does not end a harm that comes and goes within the job's cycle.
  const Incident& last = verdict.next.incident;
  const HarmPast& harm = verdict.next.harm;
  const bool was_open = last.began != 0 && !last.standing && !(last.finding.certain && now.is_rare(last.finding.op)) &&
                        last.calm <= std::max(kRateSteps, windows_in(verdict.next.job.cycle));
  if (was_open && (harm.swings() || verdict.next.job.cycle > 0) && harm.throughput < kLoss && !symptom.keeps_up)
    return true;
  if (symptom.counted && symptom.halted.empty() && symptom.sure_harm >= kAlike && now.before.job.slow_for > 0)
    return true;
  // Without outputs, the first such window may be the beginning of another phase.
  return symptom.in_doubt && (now.before.job.slow_for > 0 || symptom.since_output);
}

Verdict::Health health_of(const Case& now, const Verdict& verdict) {
  using enum Verdict::Health;
  const Symptom& symptom = verdict.symptom;
  const HarmPast& harm = verdict.next.harm;
  if (verdict.planned && verdict.findings.empty()) return now.is_blind() || harm.holds ? unknown : fine;
  if (verdict.findings.empty()) {
    if (now.is_blind() || verdict.next.climb.is_in_doubt()) return unknown;
    if ((harm.holds && symptom.is_slower()) || (is_grossly_slower(now, symptom) && !symptom.in_doubt))
      return symptom.stopped ? stopped : slower;
    return is_in_doubt(now, verdict) || find_doubt(now, verdict) ? unknown : fine;
  }
  const Finding& finding = verdict.findings.front();
  if (verdict.in_recess) return verdict.hides_a_fault() ? unknown : fine;
  if (may_be_other_work(finding)) return unknown;
  if (finding.certain && symptom.throughput.value_or(0) < kFlatOut &&
      std::ranges::none_of(now.members, [](const Member& m) { return m.is_live() && m.is_whole(); }))
    return stopped;
  if (symptom.stopped && (verdict.next.harmed || now.span == 1)) return stopped;
  if (finding.certain && symptom.throughput == 0) return stopped;
  if (is_only_scaled_down(verdict)) return unknown;
  if (verdict.falls_behind || is_grossly_slower(now, symptom)) return slower;
  if (!verdict.next.harmed) return is_in_doubt(now, verdict) ? unknown : fine;
  if (symptom.is_slower()) return slower;
  if (harm.swings() && times(harm.throughput, kMarked) <= kOne && finding.confirmed) return slower;
  if (verdict.fading) return fine;
  if (lasting_shortfall(now, verdict) > 0) return slower;
  if (finding.guessed &&
      (finding.culprit.kind == Trouble::slow_worker || finding.culprit.kind == Trouble::silent_worker))
    return unknown;
  if (finding.certain || finding.has_crept()) return slower;
  // One window that is as good as usual may be chance, but not in a flat-out job's throughput.
  if (symptom.throughput >= kOne && !symptom.latency && now.span == 1) return fine;
  if (finding.confirmed || harm.recent >= kFreeLoss) return slower;
  // Many workers have slowed down at once. The paths may be no longer, since they cut across queues.
  const auto is_gross = [](const Track& track) { return is_newly_gross(track.finding()); };
  if (std::ranges::count_if(verdict.next.tracks, is_gross) > 2 && symptom.latency && !symptom.told_latency)
    return unknown;
  return symptom.harm ? fine : symptom.unsettled ? unknown : slower;
}

// The limit that a job has always had is no answer to a doubt. A suspect that is under test soon has its own.
void yield_to_doubt(const Case& now, Verdict& verdict) {
  if (verdict.health != Verdict::Health::fine || verdict.findings.empty() || verdict.in_recess ||
      !verdict.findings.front().culprit.by_design)
    return;
  const std::optional<Doubt> doubt = find_doubt(now, verdict);
  if (!doubt || doubt->kind == Doubt::Kind::held) return;
  verdict.health = Verdict::Health::unknown;
  verdict.findings.clear();
  verdict.second.reset();
  verdict.cost = 0;
}

// Makes the figures that are published agree with the health, and with each other.
void settle_figures(const Case& now, Verdict& verdict) {
  Symptom& symptom = verdict.symptom;
  const HarmPast& harm = verdict.next.harm;
  // A stop that is its habit is no loss of speed.
  if (verdict.in_recess) {
    symptom.throughput = symptom.latency = symptom.harm = std::nullopt;
    return;
  }
  const bool is_fine = verdict.health == Verdict::Health::fine;
  const bool dips = is_fine && lacks_throughput(now, symptom);
  // A stop that is over is no part of an all-clear.
  const bool swings = harm.swings() && !symptom.of_records && !(is_fine && harm.throughput < kLoss);
  const bool is_steadied = symptom.throughput && verdict.health != Verdict::Health::stopped && (dips || swings);
  if (is_steadied) symptom.throughput = harm.throughput;
  if (is_steadied && !symptom.latency) symptom.harm = is_fine ? 0 : beyond(kOne, harm.throughput);
  if (verdict.findings.empty() || verdict.next.incident.standing) return;
  if (verdict.findings.front().has_crept()) {
    // The usual has crept along, so it is nothing to compare with.
    symptom.latency.reset();
    if (!now.keeps_up) symptom.throughput.reset();
    return;
  }
  if (is_steadied && !symptom.latency && !verdict.falls_behind) verdict.cost = std::min(verdict.cost, *symptom.harm);
  if (is_fine) verdict.cost = std::min(verdict.cost, symptom.harm.value_or(0));
}

// Its throughput has fallen, and not for want of input: it reads what it no longer puts out, or it is mostly at work
// and has never had its usual rate in this harm, as when a client gives it each batch only once the last is done.
bool is_held_to_less(const Case& now, const Verdict& verdict) {
  const Ratio at_best = times(verdict.symptom.throughput.value_or(kOne), kGross);
  const bool fell_with_the_harm = verdict.next.stall.kept_rate < kRateSteps && of_window(now.active) > kAlike;
  return at_best <= kOne && (fell_with_the_harm || at_best <= intake_of_sources(now));
}

// More input has filled a stage, for no longer than a burst lasts.
bool absorbs_a_burst(const Case& now, const Verdict& verdict) {
  const int overrun = std::max(verdict.next.flow.overrun, now.before.flow.overrun);
  return verdict.symptom.has_more_input && overrun > 0 && overrun <= kLearning;
}

// Its results are late only for a backlog that it is working off.
bool works_off_a_backlog(const Case& now, const Verdict& verdict) {
  const Incident& incident = verdict.next.incident;
  const Symptom& symptom = verdict.symptom;
  const Ratio throughput = symptom.throughput.value_or(0);
  // Where no backlog is told, it does more than usual after a named fault, and not for longer than that lasted.
  const bool after_a_fault = incident.unnamed > 0 && 2 * incident.unnamed <= incident.windows && throughput > kOne &&
                             std::max(throughput, verdict.next.harm.throughput) >= kNotable;
  return verdict.health == Verdict::Health::slower && symptom.halted.empty() && !verdict.falls_behind &&
         ((symptom.recovers && symptom.flow.drains) || after_a_fault || absorbs_a_burst(now, verdict));
}

// The job has lost time only as far as its throughput shows. What it loses beyond that is input left unread, or else
// makes its results late.
Verdict::Loss kind_of_loss(const Verdict& verdict) {
  using enum Verdict::Loss;
  const Symptom& symptom = verdict.symptom;
  const Finding* finding =
      verdict.findings.empty() || verdict.next.incident.standing ? nullptr : &verdict.findings.front();
  if (finding != nullptr &&
      (finding->evidence.measure == "backlog_growth" || finding->evidence.measure == "event_time_lost_ms"))
    return input;
  const Ratio lost = std::max(finding != nullptr ? verdict.cost : 0, symptom.harm.value_or(0));
  return lost > beyond(kOne, symptom.throughput.value_or(0)) + kFreeLoss ? latency : time;
}

}  // namespace

void test_harm(const Case& now, const Symptom& symptom, Past& next) {
  HarmPast& harm = next.harm;
  if (now.mostly_missing()) return;
  harm.recent += (symptom.strain - harm.recent) / (kLeastPast * now.span);
  const Ratio throughput = std::min(symptom.throughput.value_or(kOne), kOverdue);
  const auto [less, more] = std::minmax(harm.last, throughput);
  harm.swing += (beyond(more, less) - harm.swing) / kTrustAfter;
  harm.last = throughput;
  harm.throughput += (throughput - harm.throughput) / std::max(kRateSteps * now.span, harm.swings() ? kLearning : 0);
  if (const Nanos latency = now.seen.results().mean_latency; latency > 0) {
    const bool rose = latency >= std::exchange(harm.latency, latency) + kFlushWait;
    harm.rises = std::clamp(harm.rises + (rose ? 1 : -1), 0, 2 * kRateSteps);
  }
  const Ratio lost = harm_beyond_doubt(now, symptom);
  // A milder loss counts if the job has never been near it. It counts slowly, which leaves a suspect time to show.
  const Ratio mild_odds = symptom.below_worst >= kNotable ? std::min(ratio(lost, kAboutFifth), kMarked) : 0;
  const Ratio odds = std::max(ratio(lost, kHarmAllowance), mild_odds);
  step_test(now.step, std::clamp(log_of(odds), -kOne, kOne), now.span, symptom.is_slower() ? kClear : kClear / 2,
            harm.evidence, harm.doubt, harm.holds);
}

// It names the instance that is working off the largest backlog, if there is one.
Finding as_unexplained(const Past& next, const Symptom& symptom) {
  const Ratio harm = symptom.harm.value_or(0);
  Finding finding{.excess = harm, .fresh = harm, .since_start = std::max<Ratio>(harm, 1), .cost = symptom.sure_harm};
  for (const auto& [op, stage] : next.stages) {
    for (const auto& [id, instance] : stage.instances) {
      const Nanos behind = times(kWindowLength, instance.debt);
      if (!instance.swamped || of_window(instance.busy) < kFlatOut || behind / kMillisecond <= finding.evidence.value)
        continue;
      finding.witness = {id, kNobody};
      finding.evidence = {"behind_ms", behind / kMillisecond};
    }
  }
  return finding;
}

void lose_sight(Past& next) {
  next.stall.unseen = std::min(next.stall.unseen, kMostLessons) + 1;
  next.stall.seen = 0;
}

void assess_health(const Case& now, Verdict& verdict) {
  const Symptom& symptom = verdict.symptom;
  follow_sight(now, verdict);
  verdict.health = health_of(now, verdict);
  yield_to_doubt(now, verdict);
  settle_figures(now, verdict);
  const bool works_off = works_off_a_backlog(now, verdict);
  verdict.catches_up = works_off && (verdict.findings.empty() || (verdict.next.incident.unexplained &&
                                                                  verdict.findings.front().evidence.measure.empty()));
  verdict.loss = kind_of_loss(verdict);
  const bool takes_its_input = symptom.told_latency
                                   ? (symptom.keeps_up && now.span > 1) ||
                                         (verdict.next.harm.rises < kRateSteps && symptom.slowdown < kAllowance)
                                   : now.keeps_up && !never_kept_up(now);
  int& kept_rate = verdict.next.stall.kept_rate;
  kept_rate = verdict.next.harmed ? std::min(kept_rate + (symptom.throughput >= kFlatOut ? 1 : 0), kRateSteps) : 0;
  const bool has_root = !verdict.findings.empty() && verdict.findings.front().certain;
  verdict.keeps_up = verdict.health == Verdict::Health::slower && takes_its_input && !is_held_to_less(now, verdict) &&
                     !has_root && now.totals.overrun == 0 && symptom.halted.empty() && !verdict.falls_behind &&
                     !verdict.next.climb.is_rising();
  verdict.keeps_up |= works_off && !has_root;
  const bool does_less = verdict.health == Verdict::Health::slower || verdict.health == Verdict::Health::stopped;
  verdict.keeps_up |= does_less && only_lacks_input(now, verdict);
  if (symptom.throughput) verdict.symptom.throughput = times(*symptom.throughput, symptom.drift);
  if (symptom.latency) verdict.symptom.latency = times(*symptom.latency, symptom.latency_drift);
}

}  // namespace holdup::analysis
