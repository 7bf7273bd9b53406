#include "analysis/judge/measures/latency.hpp"

#include "analysis/judge/measures/series.hpp"

namespace holdup::analysis {
namespace {

// The mean time from input to output, as the job tells it. It stands until the next outputs are overdue, and for as
// long as a harmed job has a worker with no time to spare.
Nanos told_latency(const Case& now) {
  const Results results = now.seen.results();
  const auto is_due = [&](const Member& m) {
    return m.is_whole() && m.outputs.known && m.outputs.since() < now.overdue(m.outputs.usual());
  };
  if (results.timed > 0) return std::max(results.mean_latency, kMillisecond);
  const bool stands = now.seen.total(&WorkerSummary::outputs) == 0 && std::ranges::any_of(now.members, is_due);
  return stands || (now.before.harmed && now.totals.overrun > 0) ? now.before.harm.latency : 0;
}

// A path may outlast its window only because results take that long, while most sources read their input as it comes.
bool is_usually_caught_up(const Case& now, Symptom& symptom) {
  const BacklogTotals& input = now.totals.input;
  if (input.count == 0) return false;
  const bool is_caught_up =
      input.read > 0 && kManyRuns * input.backlog <= input.read && 2 * input.resting > input.count;
  const std::optional<Shift> past = against_past(now, symptom, "caught up", is_caught_up ? kOne : 0);
  return past ? past->usual == kOne : is_caught_up;
}

// Latency is compared only in a job that has kept up, or that tells it for each batch. In any other it says where the
// queues are.
std::optional<Shift> latency_against_past(const Case& now, bool may_be_told, Symptom& symptom) {
  const PathFacts& path = now.seen.lanes[0];
  std::optional<Shift> change;
  // Where paths do not end, their length is only the window's.
  if (now.span == 1 && now.shows_speed() && !now.has_gaps && path.votes > 0 && (path.length > 0 || !now.keeps_up)) {
    const Nanos length = scale(path.length, kMicrosecond, std::max(path.votes - path.carried, path.votes / 2));
    const Shift ended = against_past(now, symptom, "ended", now.keeps_up ? kOne : 0).value_or(Shift());
    change = against_past(now, symptom, "latency", std::max(length, kMillisecond));
    if (ended.usual != kOne) change.reset();
  }
  const Nanos told = may_be_told ? told_latency(now) : 0;
  const bool counts =
      told > 0 && (!never_kept_up(now) || symptom.measures.contains("batch") || is_usually_caught_up(now, symptom));
  const std::optional<Shift> as_told = counts ? against_past(now, symptom, "told latency", told) : std::nullopt;
  symptom.told_latency = as_told.has_value();
  return as_told ? as_told : change;
}

// A path goes back through whole busy periods. Those grow as 1 / (1 - u)^2 with their worker's utilisation u, so this
// is how many times longer paths get by `load` alone.
Ratio queueing_by_load(const Case& now, Ratio load) {
  const Ratio usual = std::min(kFlatOut, now.totals.usually_busiest);
  const Ratio busy = now.totals.busiest, expected = times(usual, load);
  // Messages that timers send make `load` too low, so a worker that still has time to spare may be somewhat busier.
  const Ratio loaded = busy < kFlatOut ? std::clamp(busy, expected, times(expected, load)) : expected;
  const Ratio factor = ratio(kOne - usual, kOne - std::min(kFlatOut, loaded));
  return times(factor, factor);
}

// The usual follows a slow rise, so even its better steps are set beside the job's first.
Ratio drift_of_latency(const JobPast& past) {
  const auto growth = [&](const char* name, Ratio rank) {
    const auto series = past.series.find(name);
    return series == past.series.end() ? 0 : ratio(quantile(series->second.values, rank), series->second.first);
  };
  const Ratio load = std::max({growth("records", kAlike), growth("results", kAlike), growth("outputs", kAlike)});
  const Ratio drift = growth("told latency", percent(10));
  return drift >= kGross && load < kNotable ? drift : kOne;
}

}  // namespace

Delay measure_latency(const Case& now, const Pace& pace, JobPast& past, Symptom& symptom) {
  const Ratio load = pace.load, lasting_load = std::min(load, std::exchange(past.load, load));
  const std::optional<Shift> change = latency_against_past(now, pace.outputs_suffice, symptom);
  if (!change) return {};
  symptom.latency = change->factor;
  if (symptom.told_latency) symptom.latency_drift = drift_of_latency(now.before.job);
  const Ratio later = symptom.keeps_up ? ratio(change->unusual, load) : change->unusual;
  symptom.strain = beyond(change->unusual, kOne);
  symptom.shortfall = std::max(symptom.shortfall, beyond(change->factor, kOne));
  const Ratio noise = now.keeps_up && !symptom.told_latency
                          ? std::max(kLatencyNoise, queueing_by_load(now, lasting_load))
                          : kLatencyNoise;
  // A result's place in its batch follows the phase of the timer that flushes it, and nobody works more for that.
  const Nanos phase = now.keeps_up && now.totals.busier == 0 ? std::min(now.totals.output_interval(), kFlushWait) : 0;
  // Told latency is exact, so it is noise only as far as the past's worst.
  const Ratio beyond_worst =
      symptom.told_latency ? std::min(later, ratio(change->beyond_worst, symptom.keeps_up ? load : kOne)) : 0;
  const Ratio surely_later = scale(std::max(ratio(later, noise), beyond_worst), change->usual, change->usual + phase);
  // Paths leave out the input's wait for its batch, so slow wake-ups may double them and hardly delay a result.
  const Nanos growth = times(change->usual, change->factor) - change->usual;
  symptom.within_a_wake_up = now.keeps_up && !symptom.told_latency && symptom.throughput >= kFlatOut &&
                             growth < std::min(now.totals.output_interval(), kScheduling) &&
                             now.before.work.slow_wake_ups < kLasting;
  return {later, symptom.within_a_wake_up ? 0 : surely_later};
}

}  // namespace holdup::analysis
