#include "analysis/objectives/levels.hpp"

#include "analysis/judge/demand.hpp"
#include "analysis/judge/measures/throughput.hpp"
#include "analysis/judge/progress.hpp"
#include "analysis/objectives/unfinished.hpp"

namespace holdup::analysis {
namespace {

using Note = Reading::Note;

// A job may compile or restore for so long before its first progress. After that it is held to its objectives.
constexpr std::int64_t kLongestStart = 300;
constexpr std::int64_t kLeastRateWindows = 5;
constexpr std::size_t kDeliveriesKept = 32;

// One window, as the objectives see it.
struct Scene {
  const Case& now;
  const Verdict& verdict;
  Results results;
  Unfinished unfinished;
  bool has_outputs = false, has_driver = false;
  bool is_partial = false;  // it lacks some of the job's events
  bool is_shed = false;
  bool is_fair = true;   // what was kept of it stands for the whole
  bool is_idle = false;  // it says that no input is waiting, or its sources wait for some, and nothing is at work

  // Why a figure may be only a part of the true one.
  Note lack() const { return is_shed ? Note::unobserved : is_partial ? Note::missing : Note::none; }
};

// holdup has seen nothing of the job that it can go by, through no fault of the job's.
bool is_own_gap(const Case& now) {
  if (now.seen.spec.shed > 0 && now.mostly_missing()) return true;  // an overload also makes events late
  return now.seen.spec.unanalysed != Unanalysed::no || now.seen.spec.fate == Fate::excused ||
         now.lacks_through_cluster();
}

// The seal says so, or each worker has ended, was told to stop, or was lost from an elastic job that carried on.
bool is_over(const Case& now) {
  const WindowSpec& spec = now.seen.spec;
  if (spec.fate != Fate::none) return is_meant(spec.fate);
  const auto is_done = [&](WorkerId id) {
    const Member& member = now.members[id];
    return now.seen.is_among(spec.terminated, id) || member.written_off > 0 ||
           (!member.is_alive() && !now.seen.is_among(spec.silent, id));
  };
  return spec.unanalysed == Unanalysed::no && std::ranges::all_of(now.seen.ids(), is_done);
}

// A stream is at rest between its batches, and is still expected to run.
bool is_idle_cluster(const Scene& scene) { return is_at_rest(scene.now) && scene.unfinished.lag < 0; }

bool has_nothing_to_do(const Case& now, const Unfinished& unfinished) {
  const JobTotals& totals = now.totals;
  const bool none_waits = totals.input.count > 0
                              ? !unfinished.input_waits && !unfinished.hides_input
                              : totals.readers.count > 0 && totals.readers.resting == totals.readers.count;
  if (is_at_rest(now)) return unfinished.lag <= 0;
  return none_waits && totals.readers.records == 0 && totals.busiest < kCollapsed && unfinished.age < kPatience;
}

// A stream's input, or else the results that the job tells of, or else the records of the stage that has most. Those
// also stand in for an output that tells no count, as Spark's does not for a query on cached data.
std::int64_t count_records(const Scene& scene, LevelsPast& past) {
  using enum LevelsPast::Basis;
  const JobTotals& totals = scene.now.totals;
  const std::int64_t read = scene.verdict.symptom.flow.worked.value_or(totals.readers.records);
  std::int64_t staged = 0;
  for (const auto& [op, stage] : totals.stages) staged = std::max(staged, stage.records);
  const auto basis = read > 0 ? input : scene.results.counted > 0 ? results : staged > 0 ? stages : none;
  // Any worker may pass for a reader until its first message.
  if (basis > past.basis || (past.basis == input && totals.readers.count == 0 && scene.lack() == Note::none)) {
    past.basis = basis;
    past.deliveries.clear();
    past.since_delivery = -1;
  }
  if (past.basis != results) return past.basis == input ? read : staged;
  past.staged = bounded(past.staged + staged);
  if (!scene.has_outputs) return 0;
  const std::int64_t since_output = std::exchange(past.staged, 0);
  return scene.results.counted > 0 ? scene.results.records : since_output;
}

// Over the latest deliveries that come nearest to `horizon` windows. It ends at the last, so it is of whole steps. One
// that is late is taken to come just now, until it is so late that the job has stopped.
Level rate_over(const LevelsPast& past, std::int64_t horizon) {
  if (past.since_delivery >= horizon) return 0;
  const std::int64_t longest = std::ranges::max(past.deliveries, {}, &Delivery::windows).windows;
  const bool is_late = past.since_delivery >= std::min(longest, horizon / kRateSteps);
  Delivery sum = is_late ? Delivery{past.deliveries.back().records, past.since_delivery + 1} : Delivery();
  for (auto each = past.deliveries.rbegin(); each != past.deliveries.rend(); ++each) {
    if (sum.windows > 0 && 2 * sum.windows + each->windows > 2 * horizon) break;
    sum = {sum.records + each->records, sum.windows + each->windows};
  }
  return ratio(sum.records, sum.windows);
}

// No rate spans one of holdup's own gaps.
void forget_rate(LevelsPast& past) {
  past.deliveries.clear();
  past.since_delivery = -1;
  past.since_gap = 0;
}

Reading read_throughput(const Scene& scene, std::int64_t records, LevelsPast& past) {
  if (!scene.is_fair) {
    forget_rate(past);
    return {.note = Note::unobserved};
  }
  // What is read while a whole stage is stuck only fills the buffers before it.
  if (scene.unfinished.stuck_for > 0 && !scene.unfinished.delivers && !scene.has_outputs) records = 0;
  if (past.since_delivery >= 0) ++past.since_delivery;
  // The first delivery only starts the clock.
  if (records > 0 && past.since_delivery > 0) past.deliveries.push_back({records, past.since_delivery});
  if (records > 0) past.since_delivery = 0;
  if (past.deliveries.size() > kDeliveriesKept) past.deliveries.erase(past.deliveries.begin());

  // Records that come in every window need no whole cycles, however seldom the outputs come.
  const bool has_gaps = std::ranges::any_of(past.deliveries, [](const Delivery& each) { return each.windows > 1; });
  const std::int64_t whole_cycle = (scene.now.totals.cycle + kWindowLength / 2) / kWindowLength,
                     cycle = has_gaps ? whole_cycle : 0;
  const std::int64_t last = past.deliveries.empty() ? 0 : past.deliveries.back().windows;
  const std::int64_t horizon = std::max(kLeastRateWindows, kRateSteps * std::max(cycle, last));
  past.doubted_for = scene.lack() == Note::missing ? horizon : std::max<std::int64_t>(past.doubted_for - 1, 0);
  past.since_gap = scene.is_shed ? 0 : std::min(past.since_gap + 1, kMaxAmount);
  const Note note =
      past.doubted_for > 0 ? Note::missing
      : past.since_gap < (past.deliveries.empty() ? std::max(horizon, kRateSteps * whole_cycle) : kLeastRateWindows)
          ? Note::unobserved
      : is_idle_cluster(scene) ? Note::idle
                               : Note::none;
  if (scene.now.mostly_missing()) return {.note = Note::missing};
  if (note == Note::unobserved && past.deliveries.empty()) return {.note = note};
  if (!past.deliveries.empty()) return {rate_over(past, horizon), note};
  if (note == Note::idle) return {0, note};
  if (past.basis == LevelsPast::Basis::none && past.has_begun) return {.note = Note::untold};
  return past.age < kLongestStart && past.since_gap == kMaxAmount ? Reading{.note = Note::starting} : Reading{0, note};
}

// Input may also wait where no backlog counts it: before a source that tells none, behind a stage that is stuck, or
// before a stream whose driver counts only its tasks.
Reading read_backlog(const Scene& scene, LevelsPast& past) {
  const BacklogTotals& input = scene.now.totals.input;
  if (scene.lack() == Note::none) past.backlog_tellers = input.count;
  const bool lacks_some = input.count < past.backlog_tellers;
  if (input.count == 0) return {.note = lacks_some ? scene.lack() : Note::untold};
  const Unfinished& unfinished = scene.unfinished;
  const bool waits_elsewhere = unfinished.hides_input || unfinished.stuck_for > 0 ||
                               unfinished.lag > times(std::max<Nanos>(past.latency, 0), kMarked) + kPatience;
  return {input.backlog * kOne, lacks_some ? scene.lack() : waits_elsewhere ? Note::unseen : Note::none};
}

// Where outputs tell no time of input, that of finished work is the length of the paths from the input to them.
std::optional<Nanos> length_of_paths(const Scene& scene, LevelsPast& past) {
  const Symptom& symptom = scene.verdict.symptom;
  const auto path = symptom.measures.find("latency");
  // Paths have no length in a window whose outputs all came straight from a timer, so the last length fades.
  past.path = path == symptom.measures.end() ? past.path - past.path / kManyRuns : path->second;
  const JobTotals& totals = scene.now.totals;
  const bool has_caught_up = totals.readers.resting == totals.readers.count && past.since_begun > 0;
  const bool has_input = totals.input.count > 0 || scene.now.keeps_up ||
                         (totals.readers.count > 0 && (past.latency >= 0 || has_caught_up));
  return has_input && !totals.in_lock_step ? std::optional(past.path) : std::nullopt;
}

// That of the latest results stands until the next are overdue.
std::optional<Nanos> latency_of_results(const Scene& scene, LevelsPast& past) {
  const Case& now = scene.now;
  std::optional<Nanos> latest;
  if (scene.results.timed > 0) latest = std::max<Nanos>(scene.results.most_latency, 0);
  if (!past.tells_latency && past.has_begun && past.since_progress == 0) latest = length_of_paths(scene, past);
  if (scene.has_outputs || latest) past.has_untimed_outputs = !latest;
  past.since_latency = latest ? 0 : past.since_latency + 1;
  // A job's short queries do not excuse the long ones between them.
  ++past.latency_age;
  const bool is_outweighed =
      latest < past.latency && past.latency_age * kWindowLength < std::min(past.latency, now.totals.cycle);
  if (latest && !is_outweighed) std::tie(past.latency, past.latency_age) = std::pair(*latest, 0);
  const bool stands = past.since_latency * kWindowLength <= std::max(now.overdue(now.totals.cycle), kWindowLength);
  return past.latency >= 0 && stands ? std::optional(past.latency) : std::nullopt;
}

// The greater of the latest results' latency and the age of the oldest work that is unfinished.
Reading read_latency(const Scene& scene, LevelsPast& past) {
  const Case& now = scene.now;
  const std::optional<Nanos> finished = latency_of_results(scene, past);
  if (scene.is_partial && !scene.is_shed && now.is_blind() && scene.results.timed == 0) return {.note = Note::missing};
  // Its workers may have passed for a stream's until their first collective.
  if (now.totals.in_lock_step && !past.tells_latency) return {.note = past.latency < 0 ? Note::untold : Note::unseen};
  if (!finished && scene.is_idle) return {0, Note::idle};
  const bool is_unobserved = !scene.is_fair || (!finished && past.unobserved > 0);
  if (!finished && (past.latency < 0 || past.has_untimed_outputs))
    return {.note = is_unobserved ? Note::unobserved : scene.is_partial ? Note::missing : Note::untold};
  // With no progress since the last results, the work in hand is at least that old. A driver's ends only in a result.
  const WindowId awaited = scene.has_driver ? past.since_output : past.since_progress;
  const Nanos overdue = std::max(awaited * kWindowLength, awaited >= past.since_latency ? past.latency : 0);
  const bool is_unseen = scene.is_partial || (scene.unfinished.hides_input && !past.tells_latency);
  // What was unfinished a window ago is so still, or has been as late as that.
  const Nanos age = std::max(scene.unfinished.age, past.tells_latency ? 0 : scene.unfinished.last_age);
  return {level_of(std::max(finished.value_or(overdue), age)), is_unobserved ? Note::unobserved
                                                               : is_unseen   ? Note::unseen
                                                                             : Note::none};
}

// Progress is an output, while those are due. Otherwise it is a task that a driver has no more to wait for, or input
// that is worked through and does not pile up behind the oldest work.
bool makes_progress(const Scene& scene, std::int64_t records, LevelsPast& past) {
  const JobTotals& totals = scene.now.totals;
  const Unfinished& unfinished = scene.unfinished;
  if (scene.has_outputs) {
    if (totals.is_regular) past.has_steady_outputs = std::ranges::any_of(scene.now.job().members, has_due_outputs);
    return true;
  }
  const bool works =
      records + (past.marks_outputs ? 0 : totals.sent + scene.now.seen.total(&WorkerSummary::entries)) > 0;
  if (scene.has_driver) return scene.verdict.next.stall.since_task == 0 || (works && !past.marks_outputs);
  const bool is_due = past.has_steady_outputs || totals.readers.count == 0 ||
                      (totals.is_regular && past.since_output * kWindowLength > rarely_overdue(totals.cycle));
  if (past.marks_outputs && is_due) return false;
  return works && (unfinished.delivers || unfinished.stood_for < kRateSteps);
}

// Progress may have come in a gap, so the time since then is known only to lie between two bounds.
void allow_for_gap(WindowId windows, LevelsPast& past) {
  past.unobserved = bounded(past.unobserved + std::exchange(past.since_progress, 0) + windows);
  past.since_output = 0;
}

Reading read_progress(const Scene& scene, std::int64_t records, LevelsPast& past) {
  const Observation& seen = scene.now.job().seen;
  const bool moves = makes_progress(scene, records, past);
  if (scene.has_outputs && !std::exchange(past.marks_outputs, true) && scene.has_driver) past.since_begun = 0;
  past.has_begun |= moves;
  // Sources that merely wait may be stuck on input that is there, so only the job's own word stops the clock.
  const bool rests = scene.is_idle && scene.now.totals.input.count > 0;
  const auto recorded = [](const ShedWorker& worker) { return worker.counted + worker.dropped > 0; };
  if (moves || rests) {
    past.since_progress = past.unobserved = 0;
  } else if (scene.is_shed &&
             (seen.spec.shed_workers.empty() || std::ranges::any_of(seen.spec.shed_workers, recorded))) {
    allow_for_gap(1, past);
  } else {
    ++past.since_progress;
  }
  past.since_output = scene.has_outputs || rests || (scene.is_shed && past.unobserved > 0) ? 0 : past.since_output + 1;
  if (!moves && !scene.is_shed && scene.now.is_blind()) return {.note = Note::missing};
  // No input gets through a stage or a query that is stuck, whatever the job's other branches put out.
  const Level stuck = level_of(std::max(scene.unfinished.stuck_for, scene.unfinished.told_stuck_for)) / kOne * kOne,
              least = std::max(past.since_progress * kOne, stuck);
  if (past.unobserved > 0)
    return {least, Note::unobserved, std::max((past.since_progress + past.unobserved) * kOne, stuck)};
  return {least, rests && !moves ? Note::idle : Note::none};
}

void pass_over(WindowId windows, LevelsPast& past) {
  allow_for_gap(windows, past);
  forget_rate(past);
  past.since_begun = past.has_begun ? bounded(past.since_begun + windows) : 0;
}

}  // namespace

Readings read_levels(const Case& now, const Verdict& verdict, WindowId skipped, LevelsPast& past) {
  if (skipped > 0) pass_over(skipped, past);
  Readings readings;
  if (is_over(now)) {
    readings.fill({.note = Note::ended});
    return readings;
  }
  if (is_own_gap(now)) {
    pass_over(1, past);
    readings.fill({.note = Note::unobserved});
    return readings;
  }
  past.age = std::min(past.age + 1, kLongestStart);
  past.since_begun += past.has_begun ? 1 : 0;
  const Results results = now.seen.results();
  past.tells_latency |= results.timed > 0;
  Scene scene{.now = now,
              .verdict = verdict,
              .results = results,
              .unfinished = measure_unfinished(now, verdict, past),
              .has_outputs = now.seen.total(&WorkerSummary::outputs) > 0,
              .has_driver = has_driver(now) || now.totals.goes_in_batches(),
              .is_partial = now.totals.lacking > 0 || std::ranges::none_of(now.members, &Member::is_alive),
              .is_shed = now.seen.spec.shed > 0,
              .is_fair = shows_rates(now)};
  scene.is_idle = scene.lack() == Note::none && has_nothing_to_do(now, scene.unfinished);
  const std::int64_t records = count_records(scene, past);
  const Reading progress = read_progress(scene, records, past), throughput = read_throughput(scene, records, past);
  readings = {read_latency(scene, past), read_backlog(scene, past), throughput, progress};
  for (Reading& reading : readings) {
    if (!reading.value && !past.has_begun && past.age < kLongestStart) reading.note = Note::starting;
  }
  return readings;
}

}  // namespace holdup::analysis
