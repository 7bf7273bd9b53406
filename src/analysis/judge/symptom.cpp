#include "analysis/judge/symptom.hpp"

#include <numeric>

namespace holdup::analysis {
namespace {

// Appends the job's count in each slice. Workers whose events are lacking are taken to have kept their usual part.
void count_slices(const Case& now, auto count, Ratio Member::*usual, std::vector<std::int64_t>& counts) {
  Ratio all = 0, present = 0;
  std::array<std::int64_t, kSlicesPerWindow> sums{};
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const Member& member = now.members[id];
    if (member.bystander) continue;
    all += member.*usual;
    if (!member.is_whole() || !member.is_alive()) continue;
    present += member.*usual;
    for (int slice = 0; slice < kSlicesPerWindow; ++slice) sums[slice] += count(now.seen.workers[id].slices[slice]);
  }
  if (present < times(all, kAlike)) return counts.clear();
  for (const std::int64_t sum : sums) counts.push_back(present == all ? sum * kOne : scale(sum * kOne, all, present));
}

// The mean of the latest slices. Its ends are tapered, so that it hardly depends on where in a step they fall.
std::int64_t recent_mean(const Case& now, Nanos horizon, std::vector<std::int64_t>& slices) {
  const std::int64_t wanted = horizon / kSliceLength;
  if (std::ssize(slices) > wanted) slices.erase(slices.begin(), slices.end() - wanted);
  const std::int64_t size = std::ssize(slices);
  if ((size < std::min(wanted, kRateSteps * now.step / kSliceLength) - kSlicesPerWindow * now.span &&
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

struct Change {
  Ratio factor = kOne;   // times the usual
  Ratio unusual = kOne;  // the same, or 1 if the past's range covers it
  std::int64_t usual = 0;
};

std::optional<Change> against_past(const Case& now, Symptom& symptom, const std::string& name, std::int64_t value) {
  symptom.measures[name] = value;
  const auto series = now.before.job.series.find(name);
  if (series == now.before.job.series.end() || series->second.trusted < kLeastPast) return std::nullopt;
  std::vector<std::int64_t> past = series->second.values;
  past.resize(std::min<std::size_t>(past.size(), series->second.trusted));
  const Ratio factor = ratio(value, std::max<std::int64_t>(1, median(past)));
  const bool covered = value >= quantile(past, percent(10)) && value <= quantile(past, percent(90));
  return Change{factor, covered ? kOne : factor, median(past)};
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

void measure_speed(const Case& now, JobPast& past, Symptom& symptom) {
  count_slices(
      now, [](const WorkerSummary& slice) { return slice.outputs; }, &Member::usual_outputs, past.outputs);
  count_slices(
      now, [](const WorkerSummary& slice) { return slice.sent + slice.entries; }, &Member::usual_sent, past.messages);
  count_slices(
      now, [](const WorkerSummary& slice) { return slice.busy / kMicrosecond; }, &Member::usual_busy, past.busy);
  const PathFacts& path = now.seen.lanes[0];
  past.at_work.resize(past.at_work.size() + kSlicesPerWindow, std::min(kWindowLength, path.time_at_work()));
  const Nanos horizon = horizon_of(now);
  const Nanos at_work = std::max(recent_mean(now, horizon, past.at_work), times(kWindowLength, kLeastActive));
  const Change engaged = against_past(now, symptom, "engaged", engagement(now)).value_or(Change());
  const std::int64_t all_busy = recent_mean(now, horizon, past.busy);
  const Change busy = all_busy < 0 ? Change() : against_past(now, symptom, "busy", all_busy).value_or(Change());

  Ratio slower = 0, rarer = 0, load = kOne;
  for (const auto& [name, slices] : {std::pair("messages", &past.messages), {"outputs", &past.outputs}}) {
    std::int64_t rate = recent_mean(now, horizon, *slices);
    // A recovery counts as soon as the latest step shows it.
    if (const std::int64_t step = std::max(kWindowLength, now.before.usual_step) / kSliceLength;
        now.before.harmed && std::ssize(*slices) >= step) {
      rate = std::max(rate, std::reduce(slices->end() - step, slices->end()) / (step + 1));
    }
    if (rate < 0 || (rate == 0 && !now.before.job.series.contains(name))) continue;
    const auto change = against_past(now, symptom, name, rate);
    const auto pace = against_past(now, symptom, name + std::string(" pace"), scale(at_work, kOne * kOne, rate + 1));
    if (!change || !pace) continue;
    symptom.throughput = std::min(symptom.throughput.value_or(kMaxAmount), change->factor);
    load = std::max(load, change->factor);
    // Less input leaves the sources idle, and the rest less busy.
    const Ratio fewer = ratio(kOne, change->unusual + 1);
    const Ratio by_work = slices == &past.outputs ? times(fewer, std::min(kOne, busy.factor)) : 0;
    const Ratio by_pace =
        now.keeps_up ? 0 : times(pace->unusual, now.span > 1 ? kOne : std::min(kOne, engaged.unusual));
    slower = std::max({slower, kOne, by_pace});
    rarer = std::max(rarer, by_work);
  }
  // Where paths do not end, their length is only the window's.
  Ratio later = 0;
  if (now.span == 1 && path.votes > 0 && (path.length > 0 || !now.keeps_up)) {
    const Nanos length = scale(path.length, kMicrosecond, std::max(path.votes - path.carried, path.votes / 2));
    const Change ended = against_past(now, symptom, "ended", now.keeps_up ? kOne : 0).value_or(Change());
    const auto change = against_past(now, symptom, "latency", std::max(length, kMillisecond));
    if (change && ended.usual == kOne) {
      symptom.latency = change->factor;
      symptom.strain = beyond(change->unusual, kOne);
      later = now.keeps_up ? ratio(change->unusual, load) : change->unusual;
    }
  }
  if (slower + later == 0) return;
  symptom.harm = beyond(std::max({slower, rarer, later}), kOne);
  symptom.strain = std::max(symptom.strain, *symptom.harm);
  symptom.sure_harm =
      beyond(std::max(slower, ratio(std::max(later, ratio(rarer, kLatencyNoise)), kLatencyNoise)), kOne);
}

// How long a crew has gone without each sign of life.
struct Vigil {
  Nanos outputs = kMaxAmount, usual_outputs = kMaxAmount, heard = kMaxAmount, usual_heard = kMaxAmount;
  std::vector<Nanos> waits;
};

void find_halted(const Case& now, Symptom& symptom) {
  std::map<WorkerId, Vigil> crews;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const Member& member = now.members[id];
    if (!member.is_live() || !member.is_whole()) continue;
    Vigil& crew = crews[member.crew];
    crew.waits.push_back(now.seen.waiting_for(now.seen.workers[id]));
    for (const Rhythm& exchanges : {member.heard, member.entries}) {
      if (!exchanges.known) continue;
      crew.heard = std::min(crew.heard, exchanges.since());
      crew.usual_heard = std::min(crew.usual_heard, exchanges.usual());
    }
    if (!member.outputs.known) continue;
    crew.outputs = std::min(crew.outputs, member.outputs.since());
    crew.usual_outputs = std::min(crew.usual_outputs, member.outputs.usual());
    symptom.since_output = std::min(symptom.since_output.value_or(kMaxAmount), member.outputs.since());
  }
  const auto note = [&](WorkerId crew, Nanos gap, Nanos usual) {
    if (gap == kMaxAmount || gap < now.overdue(usual)) return;
    symptom.halted.insert(crew);
    symptom.halted_for = std::max(symptom.halted_for, gap);
  };
  for (const auto& [id, crew] : crews) {
    note(id, crew.outputs, crew.usual_outputs);
    note(id, crew.heard, crew.usual_heard);
    if (crew.outputs == kMaxAmount && now.before.lessons > 0)
      note(id, median(crew.waits), crew.heard == kMaxAmount ? 0 : crew.usual_heard);
  }
}

}  // namespace

Symptom measure_symptom(const Case& now, Past& next) {
  Symptom symptom;
  measure_speed(now, next.job, symptom);
  if (next.phase.is_unsettled()) symptom = {.unsettled = true, .measures = std::move(symptom.measures)};
  // A run may be a phase of its own.
  const bool at_work = std::ranges::any_of(now.members, [](const Member& member) { return member.busy >= kCollapsed; });
  if (!symptom.unsettled || !at_work || now.longest_running > next.phase.longest * kWindowLength)
    find_halted(now, symptom);
  if (!symptom.halted.empty() && now.has_past()) symptom.strain = symptom.sure_harm = *(symptom.harm = kOne);
  return symptom;
}

void learn_symptom(const Case& now, const Symptom& symptom, bool harmed, Past& next) {
  JobPast& job = next.job;
  const bool suspicious =
      symptom.is_slower() || std::ranges::any_of(next.tracks, [](const Track& t) { return !is_standing(t.finding()); });
  job.slow_for = suspicious && !harmed ? job.slow_for + 1 : 0;
  // The first windows of a job cannot show how long its steps are.
  if (!harmed && now.span > job.span && next.age <= 2 * kRateSteps * now.span) {
    job.series.clear();
    job.span = now.span;
  }
  for (auto& [name, series] : job.series) {
    if (harmed) series.values.resize(std::min<std::size_t>(series.values.size(), series.trusted));
  }
  if (harmed || next.lessons % now.span != 0) return;
  for (const auto& [name, value] : symptom.measures) {
    Series& series = job.series[name];
    series.values.push_back(value);
    if (!suspicious || (job.slow_for > kTrustAfter * now.span)) series.trusted = static_cast<int>(series.values.size());
    if (series.trusted <= kMemory) continue;
    series.values.erase(series.values.begin(), series.values.end() - kMemory);
    series.trusted = kMemory;
  }
}

}  // namespace holdup::analysis
