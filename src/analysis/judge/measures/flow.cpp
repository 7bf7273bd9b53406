#include "analysis/judge/measures/flow.hpp"

#include "analysis/judge/symptom.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kYieldsKept = 8;

// A stage whose records come in bursts, as after a window, says nothing of how much input has been worked through. One
// that has hardly ever had time to spare sets the job's pace, however uneven that is.
bool follows_input(const Yield& yield) {
  return yield.windows < kTrustAfter ? yield.last > 0 : yield.unrest < kExplains;
}

// Input may wait before a stage that has no time to spare, or anywhere while messages are not taken.
bool may_have_a_queue(const JobTotals& totals, const StageTotals& stage) {
  return stage.busiest >= kFlatOut || times(totals.received, kNotable) < totals.sent || totals.received == 0;
}

// A stage is taken to have one record for each that is read, until it is seen to have markedly more or fewer.
std::int64_t as_input(std::int64_t records, const Yield& yield) {
  const auto [less, more] = std::minmax(yield.read, yield.records);
  const bool differs = yield.windows >= kLeastPast && less > 0 && more > times(less, kNotable);
  return differs ? scale(records, yield.read, yield.records) : records;
}

// The input that the slowest stage with a queue has worked through, if there is one.
std::optional<std::int64_t> through_the_queues(const JobTotals& totals, const FlowPast& past) {
  std::optional<std::int64_t> least;
  for (const auto& [op, yield] : past.yields) {
    const auto found = totals.stages.find(op);
    const StageTotals stage = found == totals.stages.end() ? StageTotals() : found->second;
    if (follows_input(yield) && may_have_a_queue(totals, stage))
      least = std::min(least.value_or(kMaxAmount), as_input(stage.records, yield));
  }
  return least;
}

// Buffers may hold half a minute of input, so a stage's records are set beside it only while the stage has no queue.
void learn_yields(const JobTotals& totals, std::int64_t worked, FlowPast& past) {
  std::erase_if(past.yields,
                [](const auto& yield) { return yield.second.records < kMemory && yield.second.last == 0; });
  for (const auto& [op, stage] : totals.stages) {
    if (past.yields.size() < kYieldsKept) past.yields.try_emplace(op, Yield{.last = stage.records});
  }
  for (auto& [op, yield] : past.yields) {
    const auto found = totals.stages.find(op);
    const StageTotals stage = found == totals.stages.end() ? StageTotals() : found->second;
    const std::int64_t last = std::exchange(yield.last, stage.records);
    if (may_have_a_queue(totals, stage)) continue;
    const Ratio change =
        stage.records == 0 ? kOne : beyond(std::max(last, stage.records), std::min(last, stage.records));
    yield.windows = std::min(yield.windows + 1, kMemory);
    yield.unrest += (change - yield.unrest) / yield.windows;
    yield.records = bounded(yield.records - yield.records / kMemory + stage.records);
    yield.read = bounded(yield.read - yield.read / kMemory + worked);
  }
}

// Readers that tell no backlog show one by going through event time faster than the clock does.
void measure_backlog(const JobTotals& totals, FlowPast& past, Flow& flow) {
  const ReaderTotals& readers = totals.readers;
  const std::int64_t before = std::exchange(past.backlog, readers.telling == readers.count ? totals.input.backlog : -1);
  const std::int64_t earlier = std::exchange(past.event_time_ms, readers.event_time_ms);
  const bool all_rest = readers.resting == readers.count;
  flow.short_of_input = all_rest && totals.busiest < kFlatOut;
  if (past.backlog >= 0) {
    const std::int64_t in_hand = readers.records / kManyRuns;
    flow.backlog = past.backlog;
    flow.short_of_input = all_rest && totals.input.least <= in_hand;
    flow.caught_up = past.backlog <= in_hand;
    flow.on_backlog = !flow.caught_up || before > in_hand;
    if (before >= 0) flow.demand = std::max<std::int64_t>(0, readers.records + past.backlog - before);
  } else if (earlier > 0 && std::max(earlier, readers.event_time_ms) < kMaxAmount) {
    const Ratio speed = ratio(readers.event_time_ms - earlier, kWindowLength / kMillisecond);
    flow.on_backlog = speed >= kOverdue;
    flow.caught_up = !flow.on_backlog && flow.short_of_input;
    if (flow.on_backlog) flow.demand = ratio(readers.records, speed);
  }
}

// A stage cannot work through more than has been read. If it has more records, they have multiplied on their way.
void measure_work(const Case& now, FlowPast& past, Flow& flow) {
  const JobTotals& totals = now.totals;
  const std::int64_t read = totals.readers.records;
  const std::optional<std::int64_t> through = through_the_queues(totals, past);
  flow.drains = through > times(read, kNotable) && totals.readers.held == 0 && (past.queued > 0 || past.recovering > 0);
  // Readers that are already held back have filled the buffers unseen, and read in fits and starts.
  const bool were_filled = totals.readers.held > 0 && now.before.age >= kTrustAfter;
  if (past.queued < 0) past.queued = were_filled ? kLeastPast * through.value_or(0) : 0;
  flow.worked = through ? std::min(*through, read + past.queued) : read;
  past.last_worked = *flow.worked;
  past.queued = through ? bounded(past.queued + read - *flow.worked) : -1;
}

bool shows_no_backlog(const Case& now, const Flow& flow) {
  return !flow.backlog && now.totals.readers.event_time_ms == kMaxAmount;
}

}  // namespace

Flow measure_flow(const Case& now, FlowPast& past) {
  const JobTotals& totals = now.totals;
  const std::int64_t read = totals.readers.records;
  past.overrun = totals.overrun > 0 ? std::min(past.overrun, kMostLessons) + 1 : 0;
  Flow flow;
  if (totals.readers.count == 0 || totals.lacking > 0 || now.seen.spec.shed > 0) {
    past.backlog = past.queued = -1;
    past.event_time_ms = 0;
    return flow;
  }
  measure_backlog(totals, past, flow);
  if (read == 0 && !now.before.job.series.contains("records")) return flow;
  measure_work(now, past, flow);
  flow.drains |= flow.on_backlog && flow.demand && times(*flow.demand, kNotable) < read;
  if (flow.worked > 0) learn_yields(totals, *flow.worked, past);
  return flow;
}

bool changes_basis(const Case& now, const Flow& flow, bool recovers, FlowPast& past) {
  using enum FlowPast::Basis;
  past.recovering = recovers ? std::min(past.recovering, kMostLessons) + 1 : 0;
  if (flow.worked.value_or(0) == 0) return false;
  // Readers that have never had time to spare may be on a backlog that they do not tell. The usual follows their demand
  // only by degrees.
  if (shows_no_backlog(now, flow)) {
    const bool is_first = past.basis == nothing && never_kept_up(now) && now.totals.readers.resting == 0;
    if (is_first) past.basis = backlog;
    if (flow.short_of_input && !never_kept_up(now) && intake_of_sources(now) >= kAlike) past.basis = nothing;
    return false;
  }
  if (flow.on_backlog && (past.basis == nothing || now.before.lessons < kLeastPast)) past.basis = backlog;
  // Readers that take their input in batches are on a backlog whenever they read, and their mean rate is the demand.
  if (flow.caught_up && !flow.on_backlog) return std::exchange(past.basis, demand) == backlog;
  // A backfill that goes on for long is held to its capacity.
  return past.recovering > 2 * kMemory && std::exchange(past.basis, backlog) == demand;
}

bool has_its_input(const Case& now, const Flow& flow) {
  const FlowPast& past = now.before.flow;
  const std::int64_t read = now.totals.readers.records;
  if (past.basis == FlowPast::Basis::backlog && (flow.caught_up || shows_no_backlog(now, flow))) return read > 0;
  return past.lasting_input > 0 && read >= times(past.lasting_input, kAlike);
}

void learn_flow(const Case& now, const Flow& flow, FlowPast& past) {
  if (!flow.worked) return;
  const auto [less, more] = std::minmax(now.before.flow.last_worked, *flow.worked);
  if (now.before.flow.last_worked > 0) past.unrest = now.learn(past.unrest, beyond(more, less), now.before.lessons);
  const bool rises = *flow.worked > past.lasting_input && now.before.lessons >= kLearning * now.span;
  past.lasting_input = rises ? past.lasting_input + (*flow.worked - past.lasting_input) / kSupplyMemory
                             : now.learn(past.lasting_input, *flow.worked, now.before.lessons);
}

}  // namespace holdup::analysis
