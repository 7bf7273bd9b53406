#include "analysis/judge/sequential_test.hpp"

#include <ranges>

#include "analysis/judge/cause.hpp"
#include "analysis/judge/measures/overtime.hpp"
#include "analysis/judge/tcp_trouble.hpp"
#include "analysis/judge/unprecedented.hpp"
#include "analysis/judge/visits.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kTracksKept = 12, kNamesKept = 3, kRunnersUp = 4;

// The workers of one process share their faults, and so do the links of one machine. So they share a test.
bool belongs(const Case& now, const Finding& suspect, const Track& track) {
  const Finding& tracked = track.finding();
  if (suspect.overlaps(tracked)) return true;
  if (suspect.culprit.in_network() && tracked.culprit.in_network()) {
    return now.share_a_machine({suspect.witness.first, kNobody}, {tracked.witness.first, kNobody}) ||
           now.share_a_machine({suspect.witness.second, kNobody}, {tracked.witness.second, kNobody});
  }
  const auto process = [&](const Finding& f) {
    return f.culprit.kind == Trouble::slow_worker ? now.members.at(f.witness.first).process : kNobody;
  };
  return process(suspect) != kNobody && process(suspect) == process(tracked);
}

// What went from other machines in a typical step, lately or over the whole past.
Ratio noise_for(const Case& now, const Past& next, const Finding& finding) {
  std::vector<Ratio> drops;
  for (const std::vector<RunnerUp>& window : next.noise) {
    Ratio& drop = drops.emplace_back();
    for (const RunnerUp& gone : window) {
      const bool unlike = gone.old_link && !finding.culprit.in_network() && !is_standing(finding);
      if (!unlike && !now.share_a_machine(gone.witness, finding.witness)) drop += gone.excess;
    }
  }
  const auto lately = drops.end() - std::min<std::ptrdiff_t>(std::ssize(drops), 2 * now.span + 1);
  return std::max(low_median({lately, drops.end()}), low_median(drops));
}

// One that is as slow as before, and only off the path, has not gone.
void note_noise(const Case& now, const std::vector<Finding>& suspects, Past& next) {
  std::vector<RunnerUp>& drops = next.noise.emplace_back();
  for (RunnerUp gone : next.runners_up) {
    Ratio left = 0;
    for (const Finding& suspect : suspects) {
      if (std::ranges::count(suspect.pieces, gone.witness) == 0) continue;
      const bool as_slow = (suspect.evidence.measure != "pause_us" || suspect.cause != Cause::unknown) &&
                           suspect.slowness >= times(gone.slowness, kAlike);
      left += as_slow ? gone.excess : suspect.excess;
    }
    gone.excess -= left;
    if (gone.excess > 0) drops.push_back(gone);
  }
  if (std::ssize(next.noise) > kMemory) next.noise.erase(next.noise.begin());
  forget_confirmed(now, next);
  next.runners_up.clear();
  for (const Finding& suspect : suspects) {
    if (suspect.culprit.is_accused() && next.runners_up.size() < kRunnersUp)
      next.runners_up.push_back(as_runner_up(now, suspect));
  }
}

// What strikes now and then has no usual length to be set beside, and a process's usual loss says little of one
// thread. Either is as old as the job if it was as bad then. TCP's trouble is always set beside a better past.
void discount_start(const Case& now, Track& track, Finding& finding) {
  if ((!finding.is_fitful() && !finding.by_signs) || is_measured_by_tcp(finding)) return;
  if (now.before.age <= kRateSteps * now.span && now.before.restarts == 0)
    track.first_excess = std::max(track.first_excess, finding.excess);
  if (times(track.first_excess, kMostCredit) >= finding.excess) finding.since_start = 0;
}

void vote(const Case& now, const std::vector<const Finding*>& findings, Track& track) {
  const auto is_as_slow = [&](const Finding* finding) {
    return finding->culprit.kind == track.finding().culprit.kind && 2 * finding->slowness >= track.finding().slowness;
  };
  track.milder = std::ranges::any_of(findings, is_as_slow) ? 0 : std::min(track.milder, kLasting - 1) + 1;
  for (auto& [votes, name] : track.names) votes -= times(votes, kOne - kNameFade) / now.span;
  for (const Finding* finding : findings) {
    auto name = std::ranges::find(track.names, finding->culprit, [](const auto& n) { return n.second.culprit; });
    // What spoke for one link spoke as much for a network whose other links had not been timed yet.
    const auto& [votes, first] = track.names.front();
    const bool widens = finding->culprit.in_network() && !finding->fitful && finding->members > first.members &&
                        first.culprit.kind == Trouble::slow_link && finding->witness == first.witness;
    if (name == track.names.end()) name = track.names.emplace(name, widens ? votes : 0, *finding);
    // The findings come in order of cost, and the first describes its culprit.
    const bool leads = *std::ranges::find(findings, finding->culprit, &Finding::culprit) == finding;
    // What is left of a fault that has ended may be a trifle in some other operator.
    const bool trifle = finding->op != name->second.op && finding->excess + finding->off_path < kAllowance;
    Finding latest = leads && !trifle ? *finding : name->second;
    if (leads && !trifle) follow_cause(now, name->second, latest);
    discount_start(now, track, latest);
    *name = {name->first + finding->excess + finding->off_path, std::move(latest)};
  }
  std::ranges::stable_sort(track.names, std::greater(), [](const auto& name) { return name.first; });
  if (track.names.size() > kNamesKept) track.names.resize(kNamesKept);
}

bool has_lost_its_signs(const Track& track) {
  return track.with_signs >= kRateSteps && track.without_signs >= kLeastPast + track.usual_quiet;
}

// A worker that is idle waits for no core, so such a window says nothing. One that is still slow some steps after its
// signs have gone has another fault.
void follow_signs(const Case& now, const std::vector<const Finding*>& findings, Track& track) {
  if (track.finding().culprit.kind != Trouble::slow_worker) return;
  const auto shows_a_sign = [&](const Finding* finding) {
    // Processes differ a little in any case, and more while they catch up.
    if (finding->slowness < log_of(kGross) && kManyRuns * finding->slowness < track.worst) return false;
    return finding->by_signs || (is_in_machine(finding->cause) && finding->cause_part >= kAllowance &&
                                 finding->excess + finding->off_path >= kAllowance / 2);
  };
  const auto is_at_work = [&](PieceId piece) { return now.members.at(piece.first).busy >= kAllowance; };
  if (const auto shown = std::ranges::find_if(findings, shows_a_sign); shown != findings.end()) {
    track.worst = std::max(track.worst, (*shown)->slowness);
    // One window's signs may be chance, so they take two to come back.
    const bool was_long_gone = has_lost_its_signs(track) && track.usual_quiet == 0 && track.without_signs > kLeastPast;
    track.without_signs = was_long_gone ? kLeastPast : 0;
    if (is_in_machine(track.finding().cause)) track.with_signs = std::min(track.with_signs, kLasting) + 1;
  } else if (std::ranges::any_of(track.finding().pieces, is_at_work)) {
    track.without_signs = std::min(track.without_signs, kMostLessons) + 1;
    if (track.without_signs > kLeastPast + track.usual_quiet + kRateSteps * now.span)
      track.worst = track.with_signs = 0;
  }
}

// Runs may be longer because they are larger, which records rule out.
bool is_clearly_dearer(const Finding& suspect) {
  const std::string& measure = suspect.evidence.measure;
  return measure.starts_with("ns_") && suspect.slowness >= log_of(measure == "ns_per_record" ? kMarked : kGross);
}

// Workers that have all become grossly slow share the path, so that none has much of it. Without names, the workers of
// one host are such. Returns what they cost together, if they are a quarter of the job or more.
Ratio cost_of_fellows(const Case& now, const std::vector<Finding>& suspects) {
  Ratio fresh = 0;
  int fellows = 0;
  for (const Finding& suspect : suspects | std::views::filter(is_newly_gross)) {
    fresh += suspect.fresh;
    ++fellows;
  }
  return fellows > 2 && 4 * fellows >= std::ranges::count_if(now.members, &Member::is_live) ? fresh : 0;
}

// What comes and goes in other machines limits the odds. A burst may cost as much as a fault does, and only ends
// sooner.
Ratio most_odds(const Case& now, const Finding& suspect, Ratio noise) {
  if (has_overtime(now, suspect)) return ratio(now.members[suspect.witness.first].overtime, now.usual_burst);
  const bool is_among_noise = suspect.culprit.is_accused() && noise > 0;
  return is_among_noise ? ratio(suspect.excess + suspect.off_path, times(noise, kNoise)) : kMaxAmount;
}

Ratio evidence_of(Ratio odds) { return std::clamp(log_of(odds), -kOne, kOne); }

// A head start names a suspect sooner, and must not confirm it sooner. So the suspect makes it up from the `ordinary`
// evidence of the windows after, or by lasting.
void follow_head_start(bool was_accused, Ratio spared, Ratio ordinary, Track& track) {
  const Ratio change =
      was_accused ? -std::max(ordinary, kOne / kManyRuns) : spared - std::max<Ratio>(0, track.evidence - kAlarm);
  track.head_start = std::clamp<Ratio>(track.head_start + change, 0, std::min(track.evidence, kAlarm));
}

// Its process stood still for most of the window. Such stops come seconds apart.
bool stops_for_long(const Finding& suspect) {
  return (suspect.cause == Cause::paused || suspect.cause == Cause::garbage_collection) &&
         suspect.cause_part >= kFlatOut;
}

// The most evidence that a window gives against a worker that has been slow from the start. It may be warming up, and
// is given the benefit while it or the job gets faster.
Ratio most_against_standing(const Case& now, const Symptom& symptom, const Finding& sum, const Track& track) {
  const bool is_young = now.before.age < kMemory && sum.evidence.measure != "pause_us";
  if (track.accused) return is_young && kManyRuns * sum.slowness < track.slowness ? -kOne : kOne;
  const bool job_gains = symptom.throughput >= kNotable && sum.cause != Cause::cpu_quota;
  const bool warms_up = job_gains || (is_young && times(sum.slowness, kNotable) < track.slowness);
  const Ratio most = warms_up ? 0 : now.before.age < kMemory && !now.has_past() ? kOne / 2 : kOne;
  // No symptom bears it out, so the window that accuses it must show a cost that matters.
  return sum.excess < kAboutFifth ? std::min(most, kAlarm - 1 - track.evidence) : most;
}

void weigh(const Case& now, const Symptom& symptom, const std::vector<const Finding*>& findings, Ratio noise,
           Ratio fellows, const Past& next, Track& track) {
  Finding sum = track.finding();
  sum.excess = sum.fresh = sum.off_path = sum.since_start = 0;
  if (!findings.empty())
    std::tie(sum.rival, sum.next_in_line) = std::tie(findings.front()->rival, findings.front()->next_in_line);
  // A job that has stopped did not stop for a little slowness.
  if (!symptom.halted.empty() && sum.culprit.is_accused() && sum.slowness < log_of(kGross) && !sum.is_fitful())
    sum.rival = kOne;
  for (const Finding* finding : findings) {
    for (const auto field : {&Finding::excess, &Finding::fresh, &Finding::since_start, &Finding::off_path})
      sum.*field += finding->*field;
  }
  // What a machine has always cost does not prolong the accusation of a new fault.
  if (const Incident& last = now.before.incident;
      track.accused && last.goes_on() && !last.standing && sum.culprit.kind == Trouble::slow_worker &&
      is_standing(sum) && now.span == 1 && sum.excess < kAllowanceByDesign && last.finding.overlaps(sum))
    sum.excess = std::max(sum.fresh, sum.since_start);
  // The symptom is needed to begin an accusation, and the suspect's own recovery ends it.
  track.cost =
      std::max(cost_of(sum, symptom),
               track.accused && (sum.culprit.is_accused() || sum.slowness >= log_of(kGross) || is_clearly_dearer(sum))
                   ? times(times(sum.fresh + sum.off_path, sum.own_part()), kGross)
                   : 0);
  if (is_newly_gross(sum))
    track.cost = std::max(track.cost, times(std::min(fellows, times(sum.fresh, kMostCredit)), kLeastCredit));
  if (is_newly_large_partition(sum)) track.cost = std::max(track.cost, times(sum.fresh, kLeastCredit));
  track.cost = std::min(track.cost, kOne);
  const Ratio odds = ratio(track.cost, sum.culprit.by_design && sum.members > 1 ? kAllowanceByDesign : kAllowance);
  const Ratio ordinary = evidence_of(std::min(odds, most_odds(now, sum, noise)));
  const bool unprecedented = is_unprecedented(now, sum, track, next);
  Ratio evidence = unprecedented ? evidence_of(odds) : ordinary;
  if (sum.culprit.kind == Trouble::slow_worker && is_standing(sum))
    evidence = std::min(evidence, most_against_standing(now, symptom, sum, track));
  // While a backlog is worked off, the harm is that of the fault that left it. All are flat out, and unevenly so.
  if (symptom.recovers && !track.accused &&
      (sum.culprit.kind == Trouble::skew ||
       (sum.culprit.kind == Trouble::slow_worker && sum.slowness < log_of(kGross))))
    evidence = std::min<Ratio>(evidence, 0);
  // A job that is flat out and faster than usual has lost nothing to threads that wait somewhat longer for a core.
  if (!track.accused && now.is_flat_out() && symptom.throughput >= kNotable && sum.cause == Cause::cpu_contention &&
      sum.slowness < log_of(kOverdue))
    evidence = std::min<Ratio>(evidence, 0);
  // The input is worked through, and no result comes out. A place with most of its time to spare is not why.
  if (!track.accused && symptom.of_outputs == 0 && symptom.of_records >= kFlatOut && sum.evidence.in_thousandths() &&
      now.members.at(sum.witness.first).busy < kExplains)
    evidence = std::min<Ratio>(evidence, 0);
  // In a new phase, runs that nothing counts may differ by design. Unless a vital sign says why, that has to last.
  // So it is in any phase for more work that leaves the job as fast as ever.
  const bool by_design = now.before.phase.longest > 0 && sum.cause == Cause::more_work && !symptom.is_slower();
  if ((symptom.unsettled || by_design) && !track.accused && sum.cause_part < kAllowance &&
      sum.evidence.measure != "ns_per_record")
    evidence = std::min(evidence, kOne / kRateSteps);
  // Losses strike only now and then, but the sender's count of them goes on.
  if (sum.cause == Cause::packet_loss && sum.culprit.in_network() &&
      now.seen.workers.at(sum.witness.first).vitals.retransmissions > 0 && track.quiet < kRateSteps)
    evidence = std::max<Ratio>(evidence, 0);
  // A gross pause speaks for more than its own window, and the gaps between pauses are no recovery.
  const bool fitful = sum.is_fitful() || sum.cause == Cause::paused || stops_for_long(sum);
  if (now.before.recess.habitual && !sum.culprit.is_accused()) track.usual_quiet = 0;
  if (evidence > 0) {
    track.borne_out = std::min(track.borne_out + 1, kLasting);
    if (track.evidence > 0 && fitful)
      track.usual_quiet = std::max(track.quiet, track.usual_quiet - (stops_for_long(sum) ? 0 : 1));
    // A section that one worker runs while the job stands, such as a save, mostly comes again.
    if (sum.culprit.kind == Trouble::slow_operator && sum.members == 1 && now.before.stopped &&
        !now.before.recess.habitual)
      track.usual_quiet = std::max(track.usual_quiet, kLeastPast);
    std::tie(track.last_cost, track.quiet) = std::pair(track.cost, 0);
  } else if (++track.quiet <= track.usual_quiet && track.accused) {
    evidence = 0;
  } else if (fitful && !track.accused && track.last_cost >= kAlike && findings.empty()) {
    evidence = std::max(evidence, -kOne / 4);
  }
  if (evidence > 0 && is_long_large_task(sum)) track.evidence = std::max(track.evidence, kAlarm);
  const Ratio lacking = unprecedented && is_sustained(now, symptom, sum, evidence)
                            ? std::max<Ratio>(0, kAlarm - track.evidence - evidence)
                            : 0;
  const Ratio spared = unprecedented ? lacking + std::max<Ratio>(0, evidence - ordinary) : 0;
  const bool was_accused = track.accused;
  track.evidence += lacking;
  track.slowness = sum.slowness;
  // A vital sign is measured anew in each window, however long the step.
  const bool by_signs = evidence > 0 && std::ranges::any_of(findings, &Finding::by_signs);
  // So is a link whose every message was late, once one has come in good time.
  const auto link = now.seen.links.find(sum.witness);
  const bool mended = sum.culprit.in_network() && !fitful && evidence == -kOne && link != now.seen.links.end() &&
                      link->second.woken > 0;
  // A worker's run that ends in good time is a whole step, however long its slow ones were.
  const bool recovers = track.accused && !fitful && findings.empty() && sum.culprit.kind == Trouble::slow_worker &&
                        2 * now.seen.workers.at(sum.witness.first).longest_run() >= now.step;
  const int span = mended || by_signs ? 1 : std::min(now.span, recovers ? 2 : now.span);
  // Steps that a suspect has drawn out do not draw out its test, once it has outlasted one of them.
  // A mild suspect did not draw them out if another culprit is already named.
  const Incident& named = now.before.incident;
  const bool draws_out = sum.slowness >= log_of(kGross) || !named.goes_on() || named.standing ||
                         !named.finding.culprit.is_accused() || named.finding.overlaps(sum);
  const bool outlasts = draws_out && sum.culprit.is_accused() && !is_standing(sum) && symptom.is_slower() &&
                        evidence > 0 && track.borne_out >= now.span && now.before.usual_step > 0;
  step_test(by_signs   ? 0
            : outlasts ? std::min(now.step, now.before.usual_step)
                       : now.step,
            evidence, span, sum.culprit.is_accused() || symptom.is_slower() ? kClear : kClear / 2, track.evidence,
            track.doubt, track.accused);
  follow_head_start(was_accused, spared, ordinary, track);
}

// A core that is a little slow for a while, with nothing in the vital signs to act on.
bool may_be_a_spell(const Finding& finding, Ratio below) {
  return finding.culprit.kind == Trouble::slow_worker && finding.evidence.in_thousandths() && !is_standing(finding) &&
         finding.slowness < log_of(below) && (finding.cause == Cause::unknown || finding.cause == Cause::slow_core);
}

void count_spells(Past& next) {
  next.since_spell = std::min(next.since_spell, kSpellGap) + 1;
  if (next.since_spell > kSpellGap) next.spells = 0;
  for (Track& track : next.tracks) {
    if (!track.accused && track.age > 0 && track.age < kLearning && may_be_a_spell(track.finding(), kGross)) {
      next.spells = std::min(next.spells + 1, kSpells);
      next.since_spell = 0;
    }
    track.age = track.accused ? std::min(track.age + 1, kLasting) : 0;
  }
}

// The part of a machine's new excess that counts while the job shows no harm. Throughput is too noisy to bear out a
// small one, so a link whose every message is far later than before is believed without it.
Ratio least_credit(const Finding& suspect, const Symptom& symptom) {
  if (suspect.culprit.in_network() && !suspect.fitful && suspect.slowness >= log_of(times(kLinkSpread, kOverdue)) &&
      suspect.evidence.value * kMicrosecond >= kScheduling / 2)
    return kMarked;
  // So is a worker whose like do its tasks for it. That is a loss even while the job gains as much by warming up.
  if (suspect.left_tasks) return kMarked;
  Ratio least = symptom.latency ? kLeastCredit : kLeastCredit / 2;
  // So is a long pause, as far as one window can give evidence.
  if (suspect.evidence.measure == "pause_us" && suspect.evidence.value * kMicrosecond >= kGrossPause)
    least = std::max(least, std::min(kOne, ratio(kExplains, suspect.fresh)));
  return least;
}

}  // namespace

bool is_newly_gross(const Finding& suspect) {
  return suspect.culprit.kind == Trouble::slow_worker && !suspect.is_fitful() && 2 * suspect.fresh > suspect.excess &&
         suspect.slowness >= log_of(kOverdue);
}

void step_test(Nanos length, Ratio weight, int span, Ratio clear, Ratio& evidence, Ratio& doubt, bool& passed) {
  const Nanos step = std::clamp(times(length, kGross), kWindowLength, 2 * span * kWindowLength);
  evidence = std::clamp<Ratio>(evidence + scale(weight, kWindowLength, step), 0, 2 * kAlarm);
  doubt = std::max<Ratio>(0, doubt - weight / span);
  if (!passed && evidence >= kAlarm) {
    passed = true;
    doubt = 0;
  } else if (passed && doubt >= clear) {
    passed = false;
    evidence = 0;
  }
}

Ratio cost_of(const Finding& suspect, const Symptom& symptom) {
  // The excess of these already leaves what would stay.
  const bool is_exact = suspect.culprit.in_network() || suspect.culprit.kind == Trouble::skew;
  const Ratio standing =
      times(times(suspect.excess - suspect.fresh, suspect.own_part()), is_exact ? kOne : kStandingCredit);
  const Ratio fresh = times(suspect.fresh, suspect.own_part());
  if (!symptom.harm) return std::min(kOne, standing + times(fresh, kStandingCredit));
  // A machine that stands out, or work that is clearly dearer, is a second measurement beside the harm.
  const bool dearer = is_clearly_dearer(suspect) || suspect.has_shrunk();
  const Ratio harm = dearer && suspect.evidence.measure == "ns_per_record" ? symptom.strain
                     : dearer || suspect.culprit.is_accused()              ? *symptom.harm
                                                                           : symptom.sure_harm;
  const Ratio own = suspect.fresh + suspect.off_path;
  const Ratio borne_out = std::min(scale(harm, own, std::max(own, suspect.rival)),
                                   times(own, suspect.own_part() < kAlike ? kGross : kMostCredit));
  return std::min(
      kOne,
      standing + std::max(borne_out, suspect.culprit.is_accused() ? times(fresh, least_credit(suspect, symptom)) : 0));
}

bool has_lapsed(const Case& now, const Track& track) {
  const Finding& finding = track.finding();
  const bool is_milder = finding.culprit.is_accused() && !finding.is_fitful() &&
                         track.milder >= std::max(kLeastPast, now.span) + track.usual_quiet;
  return is_milder || has_lost_its_signs(track);
}

bool is_usual_spell(const Track& track, const Symptom& symptom, const Past& next) {
  const Finding& finding = track.finding();
  const bool as_usual =
      !symptom.latency && symptom.throughput && !symptom.is_slower() && next.harm.recent < kFreeLoss / 2;
  return (as_usual && finding.culprit.worker != kNobody && track.borne_out < kLasting &&
          may_be_a_spell(finding, kSlowestCore)) ||
         (next.spells >= kSpells && track.age < kLearning && may_be_a_spell(finding, kGross));
}

void test_suspects(const Case& now, const Symptom& symptom, const std::vector<Finding>& suspects, Past& next) {
  note_noise(now, suspects, next);
  const Ratio fellows = symptom.latency && !symptom.told_latency ? cost_of_fellows(now, suspects) : 0;
  std::vector<Track>& tracks = next.tracks;
  std::vector<std::vector<const Finding*>> findings(tracks.size());
  for (const Finding& suspect : suspects) {
    const auto track = std::ranges::find_if(tracks, [&](const Track& t) { return belongs(now, suspect, t); });
    if (track != tracks.end()) {
      findings[track - tracks.begin()].push_back(&suspect);
    } else if (cost_of(suspect, symptom) > kAllowance || (is_newly_gross(suspect) && fellows > kAllowance) ||
               is_newly_large_partition(suspect)) {
      // What has just been a gross fault needs less evidence when it returns, and then the like gap is no recovery.
      const Incident& last = now.before.incident;
      const bool returns = last.began != 0 && last.finding.culprit == suspect.culprit &&
                           (suspect.culprit.kind == Trouble::slow_operator || stops_for_long(suspect)) &&
                           !last.standing && suspect.cause != Cause::more_work && last.finding.excess >= kOne / 3;
      tracks.push_back({{{0, suspect}}, returns ? kAlarm - kOne : 0});
      if (returns && last.calm <= kRateSteps) tracks.back().usual_quiet = last.calm + 1;
      findings.push_back({&suspect});
    }
  }
  for (std::size_t i = 0; i < tracks.size(); ++i) {
    vote(now, findings[i], tracks[i]);
    follow_signs(now, findings[i], tracks[i]);
    const Finding& finding = tracks[i].finding();
    // Pauses that others have too, at the same time, are noise before they have gone.
    Ratio pauses = 0;
    for (const Finding& other : suspects) {
      const bool alike = other.evidence.measure == "pause_us" && finding.evidence.measure == "pause_us" &&
                         2 * other.evidence.value > finding.evidence.value;
      const bool nobody_named = !now.before.harmed || (!now.before.incident.finding.culprit.is_accused() &&
                                                       finding.evidence.value * kMicrosecond < kRetransmission);
      if (alike && nobody_named && (finding.cause == Cause::unknown || finding.cause == Cause::slow_core) &&
          !now.share_a_machine(other.witness, finding.witness))
        pauses += other.excess + other.off_path;
    }
    weigh(now, symptom, findings[i], std::max(pauses, noise_for(now, next, finding)), fellows, next, tracks[i]);
    // A harm that has just proved real makes up for the little that its suspect still lacks.
    if (Track& track = tracks[i];
        next.harm.holds && !now.before.harm.holds && !track.accused && track.quiet == 0 && track.evidence > kOne)
      std::tie(track.accused, track.doubt) = std::pair(true, 0);
  }
  count_spells(next);
  std::erase_if(tracks, [](const Track& track) { return track.evidence == 0 && !track.accused; });
  std::ranges::stable_sort(tracks, std::greater(), [](const Track& t) { return std::pair(t.accused, t.evidence); });
  if (tracks.size() > kTracksKept) tracks.resize(kTracksKept);
}

}  // namespace holdup::analysis
