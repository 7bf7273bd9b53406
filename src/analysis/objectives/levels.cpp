#include "analysis/objectives/levels.hpp"

#include "analysis/judge/demand.hpp"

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
  bool is_partial = false;
  bool is_idle = false;  // it says that no input is waiting, or its sources wait for some, and nothing is at work
};

// Each worker has ended, was told to stop, or was lost from an elastic job that carried on without it.
bool is_over(const Case& now) {
  const WindowSpec& spec = now.seen.spec;
  const auto is_done = [&](WorkerId id) {
    const Member& member = now.members[id];
    return now.seen.is_among(spec.terminated, id) || member.written_off > 0 ||
           (!member.is_alive() && !now.seen.is_among(spec.silent, id));
  };
  return spec.unanalysed == Unanalysed::no && std::ranges::all_of(now.seen.ids(), is_done);
}

bool has_nothing_to_do(const Case& now) {
  const JobTotals& totals = now.totals;
  const bool none_waits = totals.input.count > 0
                              ? totals.input.backlog == 0
                              : totals.readers.count > 0 && totals.readers.resting == totals.readers.count;
  return is_at_rest(now) || (none_waits && totals.readers.records == 0 && totals.busiest < kCollapsed);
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
  if (basis > past.basis || (past.basis == input && totals.readers.count == 0 && !scene.is_partial)) {
    past.basis = basis;
    past.deliveries.clear();
    past.since_delivery = -1;
  }
  if (past.basis != results) return past.basis == input ? read : staged;
  past.staged = bounded(past.staged + staged);
  if (scene.now.seen.total(&WorkerSummary::outputs) == 0) return 0;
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

Reading read_throughput(const Scene& scene, std::int64_t records, LevelsPast& past) {
  if (past.since_delivery >= 0) ++past.since_delivery;
  // The first delivery only starts the clock.
  if (records > 0 && past.since_delivery > 0) past.deliveries.push_back({records, past.since_delivery});
  if (records > 0) past.since_delivery = 0;
  if (past.deliveries.size() > kDeliveriesKept) past.deliveries.erase(past.deliveries.begin());

  // Records that come in every window need no whole cycles, however seldom the outputs come.
  const bool has_gaps = std::ranges::any_of(past.deliveries, [](const Delivery& each) { return each.windows > 1; });
  const std::int64_t cycle = has_gaps ? (scene.now.totals.cycle + kWindowLength / 2) / kWindowLength : 0;
  const std::int64_t last = past.deliveries.empty() ? 0 : past.deliveries.back().windows;
  const std::int64_t horizon = std::max(kLeastRateWindows, kRateSteps * std::max(cycle, last));
  past.doubted_for = scene.is_partial ? horizon : std::max<std::int64_t>(past.doubted_for - 1, 0);
  const Note note = past.doubted_for > 0 ? Note::missing : is_at_rest(scene.now) ? Note::idle : Note::none;
  if (scene.now.mostly_missing()) return {.note = Note::missing};
  if (!past.deliveries.empty()) return {rate_over(past, horizon), note};
  if (note == Note::idle) return {0, note};
  if (past.basis == LevelsPast::Basis::none && past.has_begun) return {.note = Note::untold};
  return past.age < kLongestStart ? Reading{.note = Note::starting} : Reading{0, note};
}

Reading read_backlog(const Scene& scene, LevelsPast& past) {
  const BacklogTotals& input = scene.now.totals.input;
  if (!scene.is_partial) past.backlog_tellers = input.count;
  const bool lacks_some = input.count < past.backlog_tellers;
  if (input.count == 0) return {.note = lacks_some ? Note::missing : Note::untold};
  return {input.backlog * kOne, lacks_some ? Note::missing : Note::none};
}

// Where outputs tell no time of input: the length of the paths from the input to them, or the time that the input which
// is waiting will take, if that is longer.
std::optional<Nanos> latency_by_queues(const Scene& scene, const Reading& throughput, LevelsPast& past) {
  const Symptom& symptom = scene.verdict.symptom;
  const auto path = symptom.measures.find("latency");
  // Paths have no length in a window whose outputs all came straight from a timer, so the last length fades.
  const Nanos length = past.path = path == symptom.measures.end() ? past.path - past.path / kManyRuns : path->second;
  const JobTotals& totals = scene.now.totals;
  if (totals.in_lock_step || totals.lacking > 0) return std::nullopt;
  if (totals.readers.telling < std::max(totals.readers.count, 1) || throughput.value.value_or(0) == 0)
    return scene.now.keeps_up ? std::optional(length) : std::nullopt;
  const std::int64_t waiting = totals.input.least + std::max<std::int64_t>(scene.verdict.next.flow.queued, 0);
  return std::max(length, scale(waiting, kSecond * kOne, *throughput.value));
}

// That of the latest results stands until the next are overdue.
Reading read_latency(const Scene& scene, const Reading& throughput, LevelsPast& past) {
  const Case& now = scene.now;
  past.tells_latency |= scene.results.timed > 0;
  const bool has_progressed = past.has_begun && past.since_progress == 0;
  std::optional<Nanos> latest;
  if (scene.results.timed > 0) latest = std::max<Nanos>(scene.results.most_latency, 0);
  if (!past.tells_latency && has_progressed) latest = latency_by_queues(scene, throughput, past);
  past.since_latency = latest ? 0 : past.since_latency + 1;
  // A job's short queries do not excuse the long ones between them.
  ++past.latency_age;
  const bool is_outweighed =
      latest < past.latency && past.latency_age * kWindowLength < std::min(past.latency, now.totals.cycle);
  if (latest && !is_outweighed) std::tie(past.latency, past.latency_age) = std::pair(*latest, 0);

  const bool stands = past.since_latency * kWindowLength <= std::max(now.overdue(now.totals.cycle), kWindowLength);
  const bool is_in_sight = latest || !now.is_blind() || now.seen.spec.shed > 0;
  if (past.latency >= 0 && stands && is_in_sight) return {level_of(past.latency)};
  if (scene.is_partial) return {.note = Note::missing};
  if (scene.is_idle) return {0, Note::idle};
  // With no progress since the last results, the work in hand is at least that old.
  if (past.latency >= 0 && past.since_progress >= past.since_latency)
    return {level_of(std::max(past.latency, past.since_latency * kWindowLength))};
  return {.note = Note::untold};
}

// Progress is an output. In a job that marks none, it is a record or a message.
Reading read_progress(const Scene& scene, std::int64_t records, LevelsPast& past) {
  const Observation& seen = scene.now.seen;
  const bool has_outputs = seen.total(&WorkerSummary::outputs) > 0;
  past.marks_outputs |= has_outputs;
  const bool moves =
      past.marks_outputs ? has_outputs : records + scene.now.totals.sent + seen.total(&WorkerSummary::entries) > 0;
  past.has_begun |= moves;
  // Sources that merely wait may be stuck on input that is there, so only the job's own word stops the clock.
  const bool rests = scene.is_idle && scene.now.totals.input.count > 0;
  past.since_progress = moves || rests ? 0 : past.since_progress + 1;
  if (!moves && scene.now.is_blind() && seen.spec.shed == 0) return {.note = Note::missing};
  return {past.since_progress * kOne, rests && !moves ? Note::idle : Note::none};
}

}  // namespace

Readings read_levels(const Case& now, const Verdict& verdict, LevelsPast& past) {
  Readings readings;
  if (is_over(now)) {
    readings.fill({.note = Note::ended});
    return readings;
  }
  const WindowSpec& spec = now.seen.spec;
  const bool is_partial = now.totals.lacking > 0 || spec.shed > 0 || spec.unanalysed != Unanalysed::no ||
                          std::ranges::none_of(now.members, &Member::is_alive);
  const Scene scene{now, verdict, now.seen.results(), is_partial, !is_partial && has_nothing_to_do(now)};
  past.age = std::min(past.age + 1, kLongestStart);
  const std::int64_t records = count_records(scene, past);
  const Reading progress = read_progress(scene, records, past), throughput = read_throughput(scene, records, past);
  readings = {read_latency(scene, throughput, past), read_backlog(scene, past), throughput, progress};
  for (Reading& reading : readings) {
    if (!reading.value && !past.has_begun && past.age < kLongestStart) reading.note = Note::starting;
  }
  return readings;
}

}  // namespace holdup::analysis
