#include "analysis/judge/symptom.hpp"

#include <numeric>
#include <ranges>

#include "analysis/judge/batch_size.hpp"
#include "analysis/judge/lull.hpp"
#include "analysis/judge/phases.hpp"
#include "analysis/window/fetches.hpp"

namespace holdup::analysis {
namespace {

// Appends the job's count in each slice. Workers whose events are lacking are taken to have kept their usual part. So
// are those that have ended, unless the count is `exact`.
void count_slices(const Case& now, auto count, Ratio Member::*usual, std::vector<std::int64_t>& counts,
                  Ratio weight = kOne, bool exact = false) {
  Ratio all = 0, present = 0;
  std::array<std::int64_t, kSlicesPerWindow> sums{};
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const Member& member = now.members[id];
    if (member.bystander) continue;
    all += member.*usual;
    if (!member.is_whole() || (!member.is_alive() && !exact)) continue;
    present += member.*usual;
    for (int slice = 0; slice < kSlicesPerWindow; ++slice)
      sums[slice] += count(now.seen.workers[id], now.seen.workers[id].slices[slice]);
  }
  if (present < times(all, kAlike)) return counts.clear();
  for (const std::int64_t sum : sums) {
    const Ratio weighted = scale(sum, weight, 1);
    counts.push_back(present == all ? weighted : scale(weighted, all, present));
  }
}

// The mean of the latest slices. Its ends are tapered, so that it hardly depends on where in a step they fall.
std::int64_t recent_mean(const Case& now, Nanos horizon, std::vector<std::int64_t>& slices) {
  const std::int64_t wanted = horizon / kSliceLength;
  if (std::ssize(slices) > wanted) slices.erase(slices.begin(), slices.end() - wanted);
  const std::int64_t size = std::ssize(slices);
  if ((size < std::clamp(kRateSteps * now.step / kSliceLength, 2 * wanted / 3, wanted) - kSlicesPerWindow * now.span &&
       !now.before.harmed && now.before.job.slow_for == 0) ||
      size == 0)
    return -1;
  std::int64_t sum = 0, weights = 0;
  for (std::int64_t i = 0; i < size; ++i) {
    const std::int64_t weight = std::min(2 * i + 1, 2 * (size - i) - 1);
    sum += scale(slices[i], weight, size);
    weights += weight;
  }
  return scale(sum, size, weights);
}

struct Shift {
  Ratio factor = kOne;   // times the usual
  Ratio unusual = kOne;  // the same, or 1 if the past's range covers it
  std::int64_t usual = 0;
  Ratio beyond_worst = 0;  // times the highest of a past that has shown its range
};

std::optional<Shift> against_past(const Case& now, Symptom& symptom, const std::string& name, std::int64_t value) {
  symptom.measures[name] = value;
  const auto series = now.before.job.series.find(name);
  if (series == now.before.job.series.end() || series->second.trusted < kLeastPast) return std::nullopt;
  std::vector<std::int64_t> past = series->second.values;
  past.resize(std::min<std::size_t>(past.size(), series->second.trusted));
  const Ratio factor = ratio(value, std::max<std::int64_t>(1, median(past)));
  const bool covered = value >= quantile(past, percent(10)) && value <= quantile(past, percent(90));
  return Shift{factor, covered ? kOne : factor, median(past),
               std::ssize(past) >= kTrustAfter ? ratio(value, std::ranges::max(past)) : 0};
}

// The part of their time in which the job's sources were not waiting for input.
Ratio engagement(const Case& now) {
  Nanos idle = 0, all = 0;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    if (!now.members[id].source || !now.members[id].is_live() || !now.members[id].is_whole()) continue;
    idle += now.seen.workers[id].total(&WorkerSummary::idle);
    all += kWindowLength;
  }
  return all == 0 ? kOne : std::max(kCollapsed, kOne - ratio(idle, all));
}

// A rate is taken over a few steps, or over a few of the job's outputs or collectives if those come less often.
Nanos horizon_of(const Case& now) {
  std::vector<Nanos> outputs, entries;
  for (const Member& member : now.members) {
    if (member.outputs.known) outputs.push_back(member.outputs.usual());
    if (member.entries.known) entries.push_back(member.entries.usual());
  }
  const Nanos step = std::min(now.step, now.span * kWindowLength);
  const Nanos cycle = std::max(quantile(outputs, 0), median(entries));
  return std::max(kWindowLength, kRateSteps * std::clamp(cycle, step, kLongestCycle * step));
}

// The mean time between the outputs of the worker that has most.
Nanos output_interval(const Case& now) {
  return scale(kWindowLength, kOne, std::ranges::max(now.members, {}, &Member::usual_outputs).usual_outputs);
}

bool is_as_busy_as_usual(const Case& now) {
  return std::ranges::all_of(now.members, [](const Member& member) {
    return member.busy <= std::max(member.usual_busy + kLeastActive, times(member.usual_busy, kNotable));
  });
}

// A worker's told results are taken to be spread over its slices as its outputs are.
std::int64_t results_in(const WorkerFacts& worker, const WorkerSummary& slice) {
  if (worker.results.counted == 0) return slice.outputs;
  return scale(std::min(worker.results.records, kMaxAmount / kOne), slice.outputs,
               worker.total(&WorkerSummary::outputs));
}

// The mean time from input to output, as the job tells it. It stands until the next outputs are overdue.
Nanos told_latency(const Case& now) {
  const Results results = now.seen.results();
  const auto is_due = [&](const Member& m) {
    return m.is_whole() && m.outputs.known && m.outputs.since() < now.overdue(m.outputs.usual());
  };
  if (results.timed > 0) return std::max(results.mean_latency, kMillisecond);
  return now.seen.total(&WorkerSummary::outputs) == 0 && std::ranges::any_of(now.members, is_due)
             ? now.before.harm.latency
             : 0;
}

// Latency is compared only in a job that has kept up. In any other it says where the queues are.
std::optional<Shift> measure_latency(const Case& now, bool may_be_told, Symptom& symptom) {
  const PathFacts& path = now.seen.lanes[0];
  std::optional<Shift> change;
  // Where paths do not end, their length is only the window's.
  if (now.span == 1 && !now.has_gaps && path.votes > 0 && (path.length > 0 || !now.keeps_up)) {
    const Nanos length = scale(path.length, kMicrosecond, std::max(path.votes - path.carried, path.votes / 2));
    const Shift ended = against_past(now, symptom, "ended", now.keeps_up ? kOne : 0).value_or(Shift());
    change = against_past(now, symptom, "latency", std::max(length, kMillisecond));
    if (ended.usual != kOne) change.reset();
  }
  const Nanos told = may_be_told && !never_kept_up(now) ? told_latency(now) : 0;
  const std::optional<Shift> as_told = told > 0 ? against_past(now, symptom, "told latency", told) : std::nullopt;
  symptom.told_latency = as_told.has_value();
  return as_told ? as_told : change;
}

// A path goes back through whole busy periods. Those grow as 1 / (1 - u)^2 with their worker's utilisation u, so this
// is how many times longer paths get by `load` alone.
Ratio queueing_by_load(const Case& now, Ratio load) {
  const Ratio usual = std::min(kFlatOut, std::ranges::max(now.members, {}, &Member::usual_busy).usual_busy);
  const Ratio busy = std::ranges::max(now.members, {}, &Member::busy).busy, expected = times(usual, load);
  // Messages that timers send make `load` too low, so a worker that still has time to spare may be somewhat busier.
  const Ratio loaded = busy < kFlatOut ? std::clamp(busy, expected, times(expected, load)) : expected;
  const Ratio factor = ratio(kOne - usual, kOne - std::min(kFlatOut, loaded));
  return times(factor, factor);
}

void measure_speed(const Case& now, Past& next, Symptom& symptom) {
  JobPast& past = next.job;
  if (now.seen.results().counted > 0 && !std::exchange(past.counts_results, true)) past.outputs.clear();
  const bool in_lock_step = std::ranges::any_of(now.members, [](const Member& one) { return !one.groups.empty(); });
  const bool counts_steps = in_lock_step && !now.keeps_up && !past.counts_results;
  const Ratio weight = counts_steps ? weight_of_a_step(now) : kOne;
  const Ratio records = counts_steps ? records_against_usual(now, next.stages) : 0;
  count_slices(now, results_in, &Member::usual_outputs, past.outputs, weight,
               past.counts_results && std::ranges::any_of(now.members, &Member::is_alive));
  count_slices(
      now, [](const auto&, const WorkerSummary& slice) { return slice.sent + slice.entries; }, &Member::usual_sent,
      past.messages, weight);
  count_slices(
      now, [](const auto&, const WorkerSummary& slice) { return slice.busy / kMicrosecond; }, &Member::usual_busy,
      past.busy);
  const PathFacts& path = now.seen.lanes[0];
  past.at_work.resize(past.at_work.size() + kSlicesPerWindow, now.has_gaps && !past.at_work.empty()
                                                                  ? past.at_work.back()
                                                                  : std::min(kWindowLength, path.time_at_work()));
  const Nanos horizon = horizon_of(now);
  // Outputs that come seldom say too little by themselves.
  const bool outputs_suffice = 2 * output_interval(now) <= horizon;
  // Workers in lock step give theirs all at once, so the horizon may miss them, and then they have no rate at all.
  if (in_lock_step && output_interval(now) > horizon) past.outputs.clear();
  symptom.told_results = past.counts_results && outputs_suffice;
  const Nanos at_work = std::max(recent_mean(now, horizon, past.at_work), times(kWindowLength, kLeastActive));
  const Shift engaged = against_past(now, symptom, "engaged", engagement(now)).value_or(Shift());
  const std::int64_t all_busy = recent_mean(now, horizon, past.busy);
  const Shift busy = all_busy < 0 ? Shift() : against_past(now, symptom, "busy", all_busy).value_or(Shift());

  const Ratio intake = intake_of_sources(now);
  // A worker that has no time to spare can be no busier, whatever befalls it.
  const bool same_work = intake >= kFlatOut && busy.factor >= kFlatOut && is_as_busy_as_usual(now) &&
                         std::ranges::max(now.members, {}, &Member::busy).busy < kFlatOut;

  // Smaller batches may keep the workers nearly as busy. Sources that mostly wait, as ever, have read all there was.
  const bool reads_all =
      now.keeps_up && engagement(now) < kExplains && engaged.factor <= kNotable && is_as_busy_as_usual(now);
  const std::optional<LowInput> low = find_low_input(now);
  const Ratio given = reads_all && intake > 0 ? intake : low && low->is_lull ? low->part : kOne;
  const Ratio offered = symptom.told_results ? given : kOne;
  Ratio slower = 0, rarer = 0, load = kOne;
  for (const auto& [name, slices] : {std::pair<std::string, std::vector<std::int64_t>*>("messages", &past.messages),
                                     {past.counts_results ? "results" : "outputs", &past.outputs}}) {
    std::int64_t rate = recent_mean(now, horizon, *slices);
    // A recovery counts as soon as the latest step shows it.
    if (const std::int64_t step = std::max(kWindowLength, now.before.usual_step) / kSliceLength;
        now.before.harmed && std::ssize(*slices) >= step) {
      const auto usual = now.before.job.series.find(name);
      const std::int64_t most = usual == now.before.job.series.end() ? kMaxAmount : median(usual->second.values);
      rate = std::max(rate, std::min(most, std::reduce(slices->end() - step, slices->end()) / (step + 1)));
    }
    // Larger batches may be cheaper for each record, which the job is not held to once they shrink again.
    if (const auto usual = now.before.job.series.find(name); weight > kOne && usual != now.before.job.series.end())
      rate = std::min(rate, std::max(ratio(rate, weight), median(usual->second.values)));
    if (rate < 0 || (rate == 0 && !now.before.job.series.contains(name))) continue;
    auto change = against_past(now, symptom, name, rate);
    auto pace = against_past(now, symptom, name + " pace", scale(at_work, kOne * kOne, rate + 1));
    if (!change || !pace || (symptom.told_results && slices == &past.messages)) continue;
    // Watermarks and buffers merge or not with the phase of their timers, though the same records go through.
    if (same_work && !symptom.told_results && change->factor < kFlatOut && change->factor >= kCollapsed)
      change = pace = Shift{.factor = std::min(intake, kOne)};
    // Steps that have all but ceased are no larger batches, whatever the workers get through.
    if (records >= kFlatOut && times(change->factor, kNotable) <= records && change->factor >= kCollapsed)
      change = pace = Shift{.factor = records};
    // A job that is slower too has lost only what its records have.
    if (records < kFlatOut && times(change->factor, kGross) <= records &&
        change->factor >= times(records, kCollapsed) && records > 0) {
      change = Shift{records, records};
      pace = Shift{ratio(kOne, records), ratio(kOne, records)};
    }
    symptom.throughput = std::min(symptom.throughput.value_or(kMaxAmount), change->factor);
    load = std::max(load, change->factor);
    // Less input leaves the sources idle, and the rest less busy.
    const Ratio fewer = ratio(kOne, change->unusual + 1);
    const Ratio by_work = slices == &past.outputs ? times(fewer, std::min({kOne, busy.factor, offered})) : 0;
    const Ratio by_pace =
        now.keeps_up ? 0 : times(pace->unusual, now.span > 1 ? kOne : std::min(kOne, engaged.unusual));
    slower = std::max({slower, kOne, by_pace});
    rarer = std::max(rarer, by_work);
    if (!now.keeps_up)
      symptom.shortfall = std::max(
          symptom.shortfall, beyond(times(pace->factor, now.span > 1 ? kOne : std::min(kOne, engaged.factor)), kOne));
    symptom.below_worst = std::max(symptom.below_worst, std::min(by_pace, pace->beyond_worst));
  }
  const Ratio lasting_load = std::min(load, std::exchange(past.load, load));
  Ratio later = 0, surely_later = 0;
  if (const std::optional<Shift> change = measure_latency(now, outputs_suffice, symptom)) {
    symptom.latency = change->factor;
    symptom.strain = beyond(change->unusual, kOne);
    symptom.shortfall = std::max(symptom.shortfall, beyond(change->factor, kOne));
    later = now.keeps_up ? ratio(change->unusual, load) : change->unusual;
    const Ratio noise = now.keeps_up && !symptom.told_latency
                            ? std::max(kLatencyNoise, queueing_by_load(now, lasting_load))
                            : kLatencyNoise;
    // A result's place in its batch follows the phase of the timer that flushes it, and nobody works more for that.
    const Nanos phase = now.keeps_up && is_as_busy_as_usual(now) ? std::min(output_interval(now), kFlushWait) : 0;
    // Told latency is exact, so it is noise only as far as the past's worst.
    const Ratio beyond_worst =
        symptom.told_latency ? std::min(later, ratio(change->beyond_worst, now.keeps_up ? load : kOne)) : 0;
    surely_later = scale(std::max(ratio(later, noise), beyond_worst), change->usual, change->usual + phase);
    // Paths leave out the input's wait for its batch, so slow wake-ups may double them and hardly delay a result.
    const Nanos growth = times(change->usual, change->factor) - change->usual;
    symptom.within_a_wake_up = now.keeps_up && !symptom.told_latency && symptom.throughput >= kFlatOut &&
                               growth < std::min(output_interval(now), kScheduling) &&
                               now.before.work.slow_wake_ups < kLasting;
    if (symptom.within_a_wake_up) surely_later = 0;
  }
  if (slower + later == 0) return;
  symptom.harm = beyond(std::max({slower, rarer, later}), kOne);
  symptom.strain = std::max(symptom.strain, *symptom.harm);
  symptom.sure_harm = beyond(std::max({slower, surely_later, ratio(rarer, times(kLatencyNoise, kLatencyNoise))}), kOne);
  symptom.slowdown = beyond(slower, kOne);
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
};

std::map<WorkerId, Vigil> keep_vigil(const Case& now) {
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
      {overdue(crew.since_output, crew.outputs.is_known() ? crew.outputs.usual : kMaxAmount),
       goes_on ? 0 : overdue(crew.exchanges.since, usual),
       crew.outputs.is_known() || now.before.lessons == 0 ? 0 : overdue(weighted_quantile(crew.waits, kAlike), usual)});
}

// Returns the part of the workers that have halted.
Ratio find_halted(const Case& now, Symptom& symptom) {
  const std::map<WorkerId, Vigil> crews = keep_vigil(now);
  const bool some_go_on = std::ranges::any_of(crews, [&](const auto& crew) { return halt_of(now, crew.second) == 0; });
  std::int64_t halted = 0, all = 0;
  for (const auto& [id, crew] : crews) {
    all += std::ssize(crew.waits);
    if (crew.since_output != kMaxAmount)
      symptom.since_output = std::min(symptom.since_output.value_or(kMaxAmount), crew.since_output);
    // A part of the job that has read all of its input is only idle.
    const Nanos halt = some_go_on && !crew.has_input ? 0 : halt_of(now, crew);
    if (halt == 0) continue;
    symptom.halted.insert(id);
    symptom.halted_for = std::max(symptom.halted_for, halt);
    halted += std::ssize(crew.waits);
  }
  symptom.stopped = 2 * halted > all;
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
    const bool is_rate = name == "messages" || name == "outputs" || name == "results";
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
  now.shows_speed() ? measure_speed(now, next, symptom) : next.job.forget_slices();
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
  if (const Ratio halted = find_halted(now, symptom); halted > 0 && now.has_past()) {
    // Even a small part that has halted is beyond doubt.
    const Ratio harm = std::max({halted, kAlike, symptom.harm.value_or(0)});
    symptom.strain = symptom.sure_harm = *(symptom.harm = harm);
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
  }
}

}  // namespace holdup::analysis
