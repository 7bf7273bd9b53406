#include "analysis/judge/symptom.hpp"

#include "analysis/judge/measures/latency.hpp"
#include "analysis/judge/phases.hpp"
#include "analysis/judge/progress.hpp"
#include "analysis/window/fetches.hpp"

namespace holdup::analysis {
namespace {

// The job's health comes from these measures alone.
void measure_speed(const Case& now, Past& next, Symptom& symptom) {
  if (!shows_rates(now)) next.job.forget_slices();
  // What outputs tell of their latency is true in any part of a window. Only its size says how long a batch may take.
  const Pace pace = shows_rates(now) ? measure_throughput(now, next, symptom)
                                     : Pace{.outputs_suffice = !now.totals.goes_in_batches()};
  const Delay delay = measure_latency(now, pace, next.job, symptom);
  if (pace.slower + delay.later == 0) return;
  symptom.harm = beyond(std::max({pace.slower, pace.rarer, delay.later}), kOne);
  symptom.strain = std::max(symptom.strain, *symptom.harm);
  const Ratio surely_rarer = ratio(pace.rarer, times(kLatencyNoise, kLatencyNoise));
  symptom.sure_harm = beyond(std::max({pace.slower, delay.surely_later, surely_rarer}), kOne);
  symptom.slowdown = beyond(pace.slower, kOne);
}

bool runs_nothing_new(const Case& now) {
  return std::ranges::all_of(now.seen.workers, [&](const WorkerFacts& worker) {
    const OpUse* use = worker.main_use();
    if (use == nullptr) return true;
    const auto stage = now.before.stages.find(now.seen.ops[use->op]);
    return stage != now.before.stages.end() && stage->second.lessons >= kRateSteps;
  });
}

// How long the workers of a crew have all gone without something, and how long is usual.
struct Lapse {
  Nanos since = kMaxAmount, usual = kMaxAmount;

  void add(const Rhythm& rhythm) { *this = {std::min(since, rhythm.since()), std::min(usual, rhythm.usual())}; }
  bool is_known() const { return since != kMaxAmount; }
};

struct Vigil {
  Lapse outputs, exchanges;
  Nanos since_output = kMaxAmount;             // regular or not
  std::vector<std::pair<Nanos, Ratio>> waits;  // each with the work that its worker usually does
  int working = 0;                             // workers that are mostly busy, and finish their runs
  bool has_input = false;                      // as far as is known
  bool gets_on = false;                        // with work that need not have had a result yet
};

std::map<WorkerId, Vigil> keep_vigil(const Case& now, const StallPast& stall) {
  std::map<WorkerId, Vigil> crews;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const Member& member = now.members[id];
    const WorkerFacts& worker = now.seen.workers[id];
    if (!member.is_live() || !member.is_whole()) continue;
    Vigil& crew = crews[member.crew];
    crew.waits.emplace_back(now.seen.waiting_for(worker), member.usual_busy);
    crew.working += member.busy >= kFlatOut && now.seen.running_for(worker) < kPatience ? 1 : 0;
    crew.has_input |= member.receives ? worker.deficit() > 0 || now.seen.waiting_for(worker) < kPatience
                                      : worker.vitals.backlog != 0 || member.busy >= kCollapsed;
    for (const Rhythm& exchanges : {member.heard, member.entries}) {
      if (exchanges.known) crew.exchanges.add(exchanges);
    }
    if (member.outputs.windows > 1) crew.outputs.add(member.outputs);
    if (member.outputs.known) crew.since_output = std::min(crew.since_output, member.outputs.since());
    crew.gets_on |= member.outputs.known && worker.vitals.backlog && finishes_tasks(now, stall);
  }
  for (const WorkerId id : find_sifting_crews(now)) {
    Vigil& crew = crews[id];
    crew.gets_on |= crew.outputs.is_known() && crew.since_output < rarely_overdue(crew.outputs.usual);
  }
  return crews;
}

// For how long the crew has made no progress, or 0.
Nanos halt_of(const Case& now, const Vigil& crew) {
  const auto overdue = [&](Nanos gap, Nanos usual) { return gap != kMaxAmount && gap >= now.overdue(usual) ? gap : 0; };
  const Nanos usual = crew.exchanges.is_known() ? crew.exchanges.usual : 0;
  // Workers need no messages if they put out results without them, or all have work.
  const bool goes_on =
      crew.since_output + now.overdue(usual) < crew.exchanges.since || crew.working == std::ssize(crew.waits);
  return std::max(
      {overdue(crew.since_output, crew.outputs.is_known() && !crew.gets_on ? crew.outputs.usual : kMaxAmount),
       goes_on ? 0 : overdue(crew.exchanges.since, usual),
       crew.outputs.is_known() || now.before.lessons == 0 ? 0 : overdue(weighted_quantile(crew.waits, kAlike), usual)});
}

// Returns the part of the workers that have halted.
Ratio find_halted(const Case& now, const StallPast& stall, Symptom& symptom) {
  const std::map<WorkerId, Vigil> crews = keep_vigil(now, stall);
  const bool some_go_on = std::ranges::any_of(crews, [&](const auto& crew) { return halt_of(now, crew.second) == 0; });
  std::int64_t halted = 0, all = 0;
  for (const auto& [id, crew] : crews) {
    all += std::ssize(crew.waits);
    if (crew.since_output != kMaxAmount)
      symptom.since_output = std::min(symptom.since_output.value_or(kMaxAmount), crew.since_output);
    // A part of the job that has read all of its input is only idle.
    const bool is_idle = some_go_on && !crew.has_input;
    if (is_idle || crew.gets_on) symptom.at_ease.insert(id);
    const Nanos halt = is_idle ? 0 : halt_of(now, crew);
    if (halt == 0) continue;
    symptom.halted.insert(id);
    symptom.halted_for = std::max(symptom.halted_for, halt);
    halted += std::ssize(crew.waits);
  }
  symptom.stopped = 2 * halted > all;
  // Input that leads to no result has not been worked through.
  if (halted > 0 && symptom.of_records && symptom.of_outputs)
    symptom.throughput = std::min(symptom.of_records, symptom.of_outputs);
  // Reports round it to hundredths.
  if (symptom.stopped && symptom.throughput >= kFlatOut - percent(1) / 2) {
    symptom.halted.clear();
    symptom.stopped = false;
    return 0;
  }
  return symptom.stopped ? kOne : ratio(halted, all);
}

// Whether the job has too little past to be set beside, and is doing as well as in what it has.
bool is_young_and_no_slower(const JobPast& job, const Symptom& symptom) {
  bool has_rate = false;
  for (const auto& [name, value] : symptom.measures) {
    const bool is_rate = name == "messages" || name == "outputs" || name == "results" || name == "records";
    has_rate |= is_rate;
    const auto series = job.series.find(name);
    if (series == job.series.end() || series->second.trusted == 0) continue;
    const std::int64_t first = series->second.values.front();
    if (is_rate && (series->second.trusted >= kRateSteps || times(value, kNotable) < first)) return false;
    if (name.ends_with("latency") && value > times(first, kNotable)) return false;
  }
  return has_rate;
}

}  // namespace

Symptom measure_symptom(const Case& now, Past& next) {
  Symptom symptom;
  if (now.has_lost_sight()) {
    next.job.forget_slices();
    return symptom;
  }
  follow_tasks(now, next.stall);
  symptom.flow = measure_flow(now, next.flow);
  measure_speed(now, next, symptom);
  const bool drains = symptom.flow.drains && next.flow.basis == FlowPast::Basis::demand && now.span == 1 &&
                      times(symptom.throughput.value_or(kOne), kNotable) >= kOne;
  const Results results = now.seen.results();
  // More records than usual are a flood, and no recovery, while their results come ever later.
  symptom.recovers = drains || (!symptom.flow.demand && results.mean_latency <= now.before.harm.latency &&
                                next.flow.queued <= now.before.flow.queued && now.before.harmed &&
                                symptom.throughput >= kGross && symptom.is_slower());
  // Where shedding hides the rates, results that come ever sooner show that a backlog is being worked off.
  symptom.recovers |= !shows_rates(now) && now.before.harmed && symptom.is_slower() && results.timed > 0 &&
                      results.mean_latency + kFlushWait <= now.before.harm.latency;
  // Only records, or calls to an outside system, show that a job which sends less is still at the same work.
  const auto is_measured = [](const auto& stage) {
    return (stage.second.counts_records || !split_op(stage.first).system.empty()) &&
           stage.second.lessons >= kTrustAfter;
  };
  if (next.phase.is_unsettled() && std::ranges::none_of(next.stages, is_measured)) {
    symptom = {.unsettled = true,
               .in_doubt = symptom.is_slower() && symptom.throughput.value_or(kOne) <= kAlike && runs_nothing_new(now),
               .measures = std::move(symptom.measures)};
    symptom.runs_are_phases = !symptom.in_doubt;
    symptom.in_doubt |= now.longest_running > next.phase.longest * kWindowLength;
  }
  // A run may be a phase of its own.
  const bool at_work = std::ranges::any_of(now.members, [](const Member& member) { return member.busy >= kCollapsed; });
  const auto may_be_a_phase = [&](WorkerId id) {
    return now.seen.running_for(now.seen.workers[id]) <= longest_phase(now, next.phase, id);
  };
  if (symptom.unsettled && at_work && std::ranges::all_of(now.seen.ids(), may_be_a_phase)) return symptom;
  if (const Ratio halted = find_halted(now, next.stall, symptom); halted > 0 && now.has_past()) {
    // Even a small part that has halted is beyond doubt.
    const Ratio harm = std::max({halted, kAlike, symptom.harm.value_or(0)});
    symptom.strain = symptom.sure_harm = *(symptom.harm = harm);
  }
  if (const std::optional<WorkerId> id = find_unserved(now);
      id && now.seen.running_for(now.seen.workers[*id]) >= kLongestPhase) {
    symptom.halted.insert(now.members[*id].crew);
    symptom.halted_for = now.seen.running_for(now.seen.workers[*id]);
    symptom.stopped = true;
    symptom.throughput = 0;
    symptom.strain = symptom.sure_harm = *(symptom.harm = kOne);
  }
  return symptom;
}

Ratio intake_of_sources(const Case& now) {
  Ratio read = 0, usual = 0;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const Member& member = now.members[id];
    if (member.receives || !member.is_live() || !member.is_whole()) continue;
    read += times(records_read(now.seen.workers[id]), kOne * kOne);
    usual += member.usual_records;
  }
  return usual == 0 ? 0 : ratio(read, usual);
}

bool never_kept_up(const Case& now) {
  const auto ended = now.before.job.series.find("ended");
  return ended != now.before.job.series.end() && ended->second.trusted >= kLeastPast &&
         median(ended->second.values) == 0;
}

bool knows_its_outputs(const JobPast& job) {
  return std::ranges::any_of(job.series, [](const auto& series) {
    return (series.first == "outputs" || series.first == "results") && series.second.trusted >= kMemory / 2;
  });
}

bool is_suspicious(const Symptom& symptom, const Past& next) {
  return symptom.is_slower() || symptom.in_doubt || next.harm.evidence > 0 ||
         std::ranges::any_of(next.tracks, [](const Track& track) { return !is_standing(track.finding()); });
}

bool has_begun_nothing(const Case& now, const Past& next) {
  const Ratio due = scale(kAlarm, next.job.slow_for, kMemory * now.span);
  const auto on_its_way = [&](const Track& track) {
    return track.quiet == 0 && !track.accused && !is_standing(track.finding()) && track.evidence >= due;
  };
  return next.job.slow_for > kTrustAfter * now.span && std::ranges::none_of(next.tracks, on_its_way) &&
         (next.harm.holds || next.harm.evidence < due);
}

void learn_symptom(const Case& now, const Symptom& symptom, bool harmed, Past& next) {
  JobPast& job = next.job;
  const bool suspicious = is_suspicious(symptom, next);
  job.slow_for = suspicious && !harmed ? job.slow_for + 1 : 0;
  // The first windows of a job cannot show how long its steps are. Later, a suspect may have made them longer.
  const bool lengthened = std::ranges::any_of(next.tracks, [](const Track& track) {
    const Finding& finding = track.finding();
    return !is_standing(finding) && finding.slowness >= log_of(kMarked) && finding.cause != Cause::more_work;
  });
  // Nor does a later launch's start-up say more of that than an earlier launch's outputs did.
  if (!next.harmed && !harmed && !lengthened && !now.carries_a_fault() && !knows_its_outputs(job) &&
      now.span > job.span && next.age <= 2 * kRateSteps * now.span) {
    job.series.clear();
    job.span = now.span;
  }
  for (auto& [name, series] : job.series) {
    if (harmed) series.values.resize(std::min<std::size_t>(series.values.size(), series.trusted));
  }
  // Among noisy machines there may be a lead from the first seconds on.
  const bool founds = (next.harmed ? next.incident.faded : suspicious) && symptom.halted.empty() &&
                      !now.mostly_missing() && is_young_and_no_slower(job, symptom);
  if ((harmed && !founds) || (founds || next.harmed ? next.age : next.lessons) % now.span != 0) return;
  for (const auto& [name, value] : symptom.measures) {
    Series& series = job.series[name];
    series.values.push_back(value);
    if (founds || !suspicious || (has_begun_nothing(now, next) && !symptom.in_doubt && !next.harmed))
      series.trusted = static_cast<int>(series.values.size());
    if (series.trusted <= kMemory) continue;
    series.values.erase(series.values.begin(), series.values.end() - kMemory);
    series.trusted = kMemory;
    const std::int64_t usual = median(series.values);
    if (series.first == 0) series.first = usual;
    series.level += std::max<std::int64_t>(0, usual - series.level) / (series.level == 0 ? 1 : kSupplyMemory);
  }
}

}  // namespace holdup::analysis
