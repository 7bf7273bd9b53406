#include "analysis/judge/measures/throughput.hpp"

#include <numeric>

#include "analysis/judge/measures/series.hpp"
#include "analysis/judge/progress.hpp"
#include "analysis/judge/speeds.hpp"

namespace holdup::analysis {
namespace {

// Of a job in lock step, the stages whose records are followed.
constexpr std::size_t kStagesFollowed = 4;
// A few steps cover any shorter cycle. The gaps between outputs are counted in whole slices.
constexpr Nanos kLeastCycle = 2 * (kWindowLength - kSliceLength);
// Batches may be minutes apart, so each is counted as this many.
constexpr std::int64_t kPerBatch = 1000;
// A level is known no better than this.
constexpr Ratio kLeastDrift = percent(8);

// Appends the job's count in each slice. Workers whose events are lacking are taken to have kept their usual part. So
// are those that have ended, unless the count is `exact`.
void count_slices(const Case& now, auto count, Ratio Member::*usual, std::vector<std::int64_t>& counts,
                  bool exact = false) {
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
  for (const std::int64_t sum : sums)
    counts.push_back(present == all ? scale(sum, kOne, 1) : scale(scale(sum, kOne, 1), all, present));
}

// A worker's told results are taken to be spread over its slices as its outputs are.
std::int64_t results_in(const WorkerFacts& worker, const WorkerSummary& slice) {
  if (worker.results.counted == 0) return slice.outputs;
  return scale(std::min(worker.results.records, kMaxAmount / kOne), slice.outputs,
               worker.total(&WorkerSummary::outputs));
}

// What the job's rates are set beside.
struct Effort {
  Nanos horizon = 0, at_work = 0;  // the path's, in a window
  bool is_uneven = false;          // that horizon is of whole cycles
  Shift engaged, busy;             // the sources' time that is not spent in waits for input, and all workers' time
  Ratio records = 0;               // as `records_in_lock_step` gives them
};

// Of the latest slices; or -1 if there are too few.
std::int64_t recent_mean(const Case& now, const Effort& effort, std::vector<std::int64_t>& slices) {
  const std::int64_t wanted = effort.horizon / kSliceLength, mean = tapered_mean(slices, wanted);
  const std::int64_t enough =
      std::clamp(kRateSteps * now.step / kSliceLength, 2 * wanted / 3, wanted) - kSlicesPerWindow * now.span;
  const bool is_under_test = now.before.harmed || now.before.job.slow_for > 0;
  // Part of an uneven cycle says nothing of the whole.
  const bool is_short = effort.is_uneven && !now.before.harmed ? std::ssize(slices) < times(wanted, percent(75))
                                                               : std::ssize(slices) < enough && !is_under_test;
  return slices.empty() || is_short ? -1 : mean;
}

Nanos steps_of_a_rate(const Case& now) { return kRateSteps * std::min(now.step, now.span * kWindowLength); }

// A rate is taken over a few steps, or over a few of the job's outputs or collectives if those come less often. Where
// long runs fill much of that cycle, its parts differ, and only the rate over whole cycles is steady.
Nanos horizon_of(const Case& now, JobPast& past) {
  const Nanos steps = steps_of_a_rate(now), cycle = now.totals.cycle;
  if (!now.before.harmed) {
    const bool is_uneven =
        cycle <= kLearning * now.step && (past.cycle > 0 || past.slow_for == 0 || !now.totals.is_regular);
    past.since_cycle = is_uneven ? 0 : std::min(past.since_cycle, kMemory) + 1;
    const bool has_one = cycle >= (past.cycle > 0 ? kWindowLength : kLeastCycle) &&
                         (is_uneven || (past.since_cycle <= kMemory && past.cycle > 0));
    // A young job's rates were of parts of the cycle, and are no usual for the whole.
    const bool is_young = now.before.lessons * kWindowLength <= kRateSteps * cycle && !now.carries_a_fault();
    if (has_one && past.cycle == 0 && kRateSteps * cycle > 2 * steps && is_young)
      std::erase_if(past.series, [](const auto& series) { return !series.first.ends_with("latency"); });
    past.cycle = has_one ? std::max(cycle + kSliceLength / 2, now.step) : 0;
  }
  const Nanos by_steps =
      past.cycle > 0 && !now.before.harmed ? 0 : std::clamp(kRateSteps * cycle, steps, kLongestCycle * steps);
  // A tapered mean over two cycles has no ripple. Cycles that are single steps differ by chance, and need one more.
  const bool ripples = now.totals.goes_in_batches() || past.cycle > 2 * std::max(now.before.usual_step, kWindowLength);
  return std::max({kWindowLength, (ripples ? 2 : kRateSteps) * past.cycle, by_steps});
}

// A stream is held to its usual records, or to those that arrive if they are fewer.
void measure_stream(const Case& now, Nanos horizon, FlowPast& past, Symptom& symptom, Pace& pace) {
  const Flow& flow = symptom.flow;
  const std::int64_t usual = usual_of(now, "records") / kOne;
  past.worked.push_back(*flow.worked);
  past.spared.push_back(flow.short_of_input ? std::max<std::int64_t>(0, usual - now.totals.readers.records) : 0);
  // The more its windows differ, the more of them it takes to show a rate.
  const int in_steps = windows_in(now.span > 1 ? horizon : steps_of_a_rate(now));
  const int windows = std::max<int>(in_steps, std::min<Ratio>(1 + past.unrest / kAllowance, kManyRuns));
  std::int64_t rate = tapered_mean(past.worked, windows, kOne);
  const std::int64_t spared = tapered_mean(past.spared, windows, kOne);
  // A recovery counts as soon as the latest window shows it.
  if (now.before.harmed && now.span == 1 && past.unrest < kAllowance)
    rate = std::max(rate, std::min(*flow.worked, usual) * kOne);
  if (std::ssize(past.worked) < std::max(in_steps - now.span, 3 * in_steps / 4) && !(now.before.harmed && usual > 0))
    return;
  const std::optional<Shift> change = against_past(now, symptom, "records", rate);
  // To have nothing to do is never its usual.
  if (rate == 0) symptom.measures.erase("records");
  if (!change) return;
  // A trickle is too little to measure by.
  const std::int64_t due = std::max(change->usual - spared, times(change->usual, kExplains));
  const Ratio done = std::max(percent(1), kOne - ratio(std::max<std::int64_t>(0, change->usual - spared - rate), due));
  symptom.throughput = symptom.of_records = change->factor;
  symptom.shortfall = beyond(kOne, done);
  symptom.below_worst = ratio(change->least, std::max(rate, times(change->usual, done)) + 1);
  // The past's worst windows excuse others like them, but not a pace that stays as low.
  const bool is_chance = change->unusual == kOne && times(now.before.harm.throughput, kMarked) > kOne;
  pace.slower = is_chance ? kOne : std::max(kOne, ratio(kOne, done));
  pace.load = std::max(kOne, change->factor);
}

// Workers in lock step may come to larger batches, or more of them in a step. This is the part of its usual records
// that every stage still gets through; or 0, if most of the path is in work that counts none.
Ratio records_in_lock_step(const Case& now, Nanos horizon, Past& next, Symptom& symptom) {
  JobPast& past = next.job;
  const auto is_followed = [&](const std::string& op) { return !now.is_rare(op) && !now.fillers.contains(op); };
  std::erase_if(past.records, [&](const auto& stage) {
    if (!is_followed(stage.first)) past.series.erase("records of " + stage.first);
    return !is_followed(stage.first);
  });
  for (const auto& [op, stage] : now.totals.stages) {
    if (past.records.size() < kStagesFollowed && is_followed(op)) past.records.try_emplace(op);
  }
  const std::vector<Nanos> on_path = now.path.op_times(now.seen.ops.size());
  Nanos counted = 0;
  for (OpId op = 0; op < on_path.size(); ++op) {
    const auto stage = now.before.stages.find(now.seen.ops[op]);
    counted += stage != now.before.stages.end() && stage->second.counts_records ? on_path[op] : 0;
  }
  if (past.records.empty()) return 0;
  const auto usual = [&](const auto& stage) { return usual_of(now, "records of " + stage.first); };
  const auto largest = std::ranges::max_element(past.records, {}, usual);
  const auto stage = usual(*largest) > 0 ? next.stages.find(largest->first) : next.stages.end();
  const std::int64_t size = stage == next.stages.end() ? 0 : Like(stage->second).size.typical;
  // A stage that merges or logs has a few records in each step, however large the others' runs become.
  // The new size becomes the median before that stage's lower rate does, so it is held against the least as well.
  const Shift runs = size > 0 ? against_past(now, symptom, "run size", size).value_or(Shift()) : Shift();
  const bool has_larger_runs = runs.factor >= kMarked || (runs.least > 0 && size >= times(runs.least, kMarked));
  const std::int64_t few = has_larger_runs ? times(usual(*largest), kLeastActive) : 0;
  Ratio least = kOne;
  for (auto& [op, windows] : past.records) {
    const auto totals = now.totals.stages.find(op);
    windows.push_back(
        totals == now.totals.stages.end() ? 0 : times(totals->second.progress(now.span), symptom.results_counted));
    const std::int64_t rate = tapered_mean(windows, (horizon + kWindowLength / 2) / kWindowLength, kOne);
    const std::optional<Shift> change = against_past(now, symptom, "records of " + op, rate);
    if (!change || change->usual >= few) least = std::min(least, change ? change->factor : 0);
  }
  return 2 * counted > now.path.time_at_work() && now.totals.lacking == 0 ? least : 0;
}

// Fewer results are less input, unless each batch also takes longer. So a job that has worked off a
// backlog in large batches has lost nothing. Larger batches that leave time to spare are more input.
void allow_for_batches(const Case& now, Nanos at_work, const std::optional<std::pair<Shift, Shift>>& batches,
                       JobPast& past, Symptom& symptom, Pace& pace) {
  if (const Results results = now.seen.results(); results.counted > 0) past.batch = results.records / results.counted;
  const std::optional<Shift> size = against_past(now, symptom, "batch", past.batch);
  if (!size || size->usual <= 1) return;
  if (batches) {
    const Shift& longer = batches->second;
    pace.slower = std::min(pace.slower, std::max(kOne, longer.unusual));
    pace.rarer = std::min(pace.rarer, longer.unusual);
    symptom.shortfall = std::min(symptom.shortfall, beyond(longer.factor, kOne));
    symptom.below_worst = std::min(symptom.below_worst, longer.beyond_worst);
  }
  symptom.keeps_up = of_window(at_work) < percent(97);
  if (symptom.keeps_up) pace.load = std::max(pace.load, size->factor);
}

// Of outputs or messages. Returns its change, and that of the path's time for each.
std::optional<std::pair<Shift, Shift>> measure_rate(const Case& now, const Effort& effort, const std::string& name,
                                                    std::vector<std::int64_t>& slices, Symptom& symptom) {
  std::int64_t rate = recent_mean(now, effort, slices);
  // A recovery counts as soon as the latest step shows it.
  const std::int64_t step = std::max({kWindowLength, now.before.usual_step, now.before.job.cycle}) / kSliceLength;
  if ((now.before.harmed || (now.before.harm.holds && effort.is_uneven)) && std::ssize(slices) >= step) {
    const std::int64_t most = now.before.job.series.contains(name) ? usual_of(now, name) : kMaxAmount;
    rate = std::max(rate, std::min(most, std::reduce(slices.end() - step, slices.end()) / (step + 1)));
  }
  if (rate < 0 || (rate == 0 && !now.before.job.series.contains(name))) return std::nullopt;
  const auto change = against_past(now, symptom, name, rate);
  const auto pace = against_past(now, symptom, name + " pace", scale(effort.at_work, kOne * kOne, rate + 1));
  if (!change || !pace) return std::nullopt;
  // A job with fewer steps has lost only what its records have, unless those steps have all but ceased.
  const Ratio records = effort.records;
  const bool has_larger_steps = times(change->factor, records >= kFlatOut ? kNotable : kGross) <= records &&
                                change->factor >= times(records, kCollapsed) && records > 0;
  if (!has_larger_steps) return std::pair(*change, *pace);
  const Ratio unusual = records >= kFlatOut ? kOne : records;
  return std::pair(Shift{records, unusual}, Shift{ratio(kOne, unusual), ratio(kOne, unusual)});
}

// Less input leaves the sources idle, and the rest less busy.
void take_rate(const Case& now, const Effort& effort, const std::pair<Shift, Shift>& rate, Symptom& symptom,
               Pace& pace) {
  const auto& [change, time] = rate;
  symptom.throughput = std::min(symptom.throughput.value_or(kMaxAmount), change.factor);
  pace.load = std::max(pace.load, change.factor);
  pace.slower = std::max(pace.slower, kOne);
  if (now.keeps_up) return;
  const Shift engaged = now.span > 1 ? Shift() : effort.engaged;
  const Ratio slower = times(time.unusual, std::min(kOne, engaged.unusual));
  pace.slower = std::max(pace.slower, slower);
  symptom.shortfall = std::max(symptom.shortfall, beyond(times(time.factor, std::min(kOne, engaged.factor)), kOne));
  symptom.below_worst = std::max(symptom.below_worst, std::min(slower, time.beyond_worst));
}

// How many times more records the runs of any stage have than when it was young, or 1.
Ratio growth_of_runs(const Case& now) {
  Ratio most = kOne;
  for (const auto& [op, stage] : now.before.stages) {
    if (stage.counts_records && stage.first_run > 0 && stage.first_cost > 0)
      most = std::max(most, ratio(stage.usual_size, scale(stage.first_run, 1'000'000, stage.first_cost)));
  }
  return most;
}

// The usual follows a small or a slow fall, so it is set beside a level that does not. Steps may have grown or shrunk,
// and pace wanders, so a job has lost only what all its rates have in its better steps.
Ratio drift_of(const Case& now, const Symptom& symptom) {
  const bool is_at_capacity = now.is_flat_out() && (now.span > 1 || never_kept_up(now)) && !symptom.keeps_up;
  const bool followed_demand = symptom.flow.short_of_input || now.before.flow.basis == FlowPast::Basis::demand;
  if (!is_at_capacity || followed_demand || now.before.phase.longest > 0) return kOne;
  const auto is_progress = [&](const std::string& name) {
    if (symptom.flow.worked) return name == "records";
    return name == "results" || name == "outputs" || name == "batches" || name.starts_with("records of ") ||
           (name == "messages" && !symptom.of_outputs);
  };
  Ratio most = 0;
  for (const auto& [name, series] : now.before.job.series) {
    if (!is_progress(name) || !symptom.measures.contains(name)) continue;
    const Ratio rate = series.level > 0 ? ratio(quantile(series.values, percent(90)), series.level) : kOne;
    most = std::max(most, name == "outputs" || name == "messages" ? times(rate, growth_of_runs(now)) : rate);
  }
  return most > 0 && beyond(kOne, most) >= kLeastDrift ? most : kOne;
}

// A step is larger only as far as it is on most workers. One that alone has more to do gains the job nothing, as the
// others wait for it. This is the part of the window's results that counts.
Ratio part_that_counts(const Case& now, Symptom& symptom) {
  const JobTotals& totals = now.totals;
  if (totals.step_size == 0) return kOne;
  const std::int64_t usual = usual_of(now, "step size");
  const std::int64_t size =
      usual == 0 ? totals.step_size : std::min(totals.step_size, std::max(usual, totals.typical_step_size));
  return ratio(symptom.measures["step size"] = size, totals.step_size);
}

void add_slices(const Case& now, Ratio counted, JobPast& past) {
  if (now.seen.results().counted > 0 && !std::exchange(past.counts_results, true)) past.outputs.clear();
  const auto results = [&](const WorkerFacts& worker, const WorkerSummary& slice) {
    return times(results_in(worker, slice), counted);
  };
  count_slices(
      now, [](const auto&, const WorkerSummary& slice) { return slice.outputs * kPerBatch; }, &Member::usual_outputs,
      past.batches);
  if (!now.totals.goes_in_batches()) past.batches.clear();
  count_slices(now, results, &Member::usual_outputs, past.outputs,
               past.counts_results && std::ranges::any_of(now.members, &Member::is_alive));
  count_slices(
      now, [](const auto&, const WorkerSummary& slice) { return slice.sent + slice.entries; }, &Member::usual_sent,
      past.messages);
  count_slices(
      now, [](const auto&, const WorkerSummary& slice) { return slice.busy / kMicrosecond; }, &Member::usual_busy,
      past.busy);
  const Nanos at_work = now.has_gaps && !past.at_work.empty()
                            ? past.at_work.back()
                            : std::min(kWindowLength, now.seen.lanes[0].time_at_work());
  past.at_work.resize(past.at_work.size() + kSlicesPerWindow, at_work);
}

}  // namespace

// Outputs that come several times a second close epochs, and the job's other work may go in those too.
bool shows_rates(const Case& now) {
  const Nanos epoch = now.totals.output_interval();
  return now.shows_speed() && (epoch >= kWindowLength || now.seen.covers(kManyRuns * epoch));
}

Pace measure_throughput(const Case& now, Past& next, Symptom& symptom) {
  JobPast& past = next.job;
  const JobTotals& totals = now.totals;
  symptom.results_counted = part_that_counts(now, symptom);
  add_slices(now.job(), symptom.results_counted, past);
  Effort effort{horizon_of(now, past)};
  effort.is_uneven = past.cycle > 0 && 2 * past.cycle > steps_of_a_rate(now);
  const Nanos interval =
      std::min(totals.output_interval(), past.cycle > 0 && totals.is_regular ? past.cycle : kMaxAmount);
  Pace pace{.outputs_suffice = 2 * interval <= effort.horizon};
  // Workers in lock step give their outputs all at once, so the horizon may miss them, and then they have no rate.
  // What is left of a window after shedding may miss rare outputs too.
  const bool shows_outputs = now.seen.covers(kManyRuns * interval);
  if ((totals.in_lock_step && interval > effort.horizon) || !shows_outputs) past.outputs.clear();
  effort.at_work =
      std::max(tapered_mean(past.at_work, effort.horizon / kSliceLength), times(kWindowLength, kLeastActive));
  const Ratio engaged =
      totals.sources == 0 ? kOne : std::max(kCollapsed, kOne - of_window(totals.sources_idle / totals.sources));
  effort.engaged = against_past(now, symptom, "engaged", engaged).value_or(Shift());
  if (const std::int64_t busy = recent_mean(now, effort, past.busy); busy >= 0)
    effort.busy = against_past(now, symptom, "busy", busy).value_or(Shift());
  // With no outputs, messages stand in for progress, and a few of those come by chance.
  if ((totals.in_lock_step || totals.markers == 0) && !now.keeps_up)
    effort.records = records_in_lock_step(now, effort.horizon, next, symptom);

  if (const std::optional<Ratio> done = past.counts_results ? pace_of_a_long_query(now, next) : std::nullopt) {
    symptom.throughput = done;
    symptom.counted = true;
    symptom.shortfall = beyond(kOne, *done);
    pace.slower = *done >= kFlatOut ? kOne : ratio(kOne, *done + 1);
    return pace;
  }

  // These two are followed in any case, as they stand in while some of a stream's events are lacking.
  const auto messages = measure_rate(now, effort, "messages", past.messages, symptom);
  auto outputs = measure_rate(now, effort, past.counts_results ? "results" : "outputs", past.outputs, symptom);
  // Outputs that tell no count may stand for graphs of any size, so the tasks' own messages give the pace.
  if (messages && !past.counts_results && next.stall.since_task >= 0 && now.seen.spec.is_elastic()) outputs.reset();
  const auto batches = measure_rate(now, effort, "batches", past.batches, symptom);
  const bool tells_results = past.counts_results && pace.outputs_suffice && shows_outputs;
  symptom.counted = symptom.flow.worked || tells_results;
  symptom.keeps_up = now.keeps_up;
  if (outputs) symptom.of_outputs = outputs->first.factor;
  if (symptom.flow.worked) {
    measure_stream(now, effort.horizon, next.flow, symptom, pace);
  } else {
    next.flow.worked = next.flow.spared = {};
    if (messages && !tells_results) take_rate(now, effort, *messages, symptom, pace);
    if (outputs) take_rate(now, effort, *outputs, symptom, pace);
    if (outputs) pace.rarer = times(ratio(kOne, outputs->first.unusual + 1), std::min(kOne, effort.busy.factor));
    if (tells_results && totals.goes_in_batches() &&
        std::max(now.before.harm.latency, now.seen.results().mean_latency) > 0)
      allow_for_batches(now, effort.at_work, batches, past, symptom, pace);
  }
  symptom.drift = drift_of(now, symptom);
  symptom.has_more_input = symptom.throughput >= kNotable && effort.busy.factor <= times(*symptom.throughput, kNotable);
  return pace;
}

}  // namespace holdup::analysis
