#include "analysis/judge/lag.hpp"

#include "analysis/judge/cause.hpp"
#include "analysis/judge/checkpoints.hpp"
#include "analysis/judge/replies.hpp"
#include "analysis/slice/outside.hpp"
#include "analysis/window/fetches.hpp"

namespace holdup::analysis {
namespace {

// Stands for the system that a source reads, where its waits do not name one.
constexpr std::string_view kInput = "input";

// Troughs that rise by less than this part of what is read meanwhile are level.
constexpr Ratio kLeastGrowth = percent(1) / 2;

bool is_outside(std::string_view op) { return !split_op(op).system.empty(); }

using Intake = BacklogTotals;

// Returns whether the backlog goes on climbing, by more than a job that keeps up leaves unread. Where records are not
// counted, only time can show that, and sooner if the sources never rest.
bool climbs(const Case& now, const Intake& intake, Climb& climb) {
  const int sources = intake.count;
  const bool taken = climb.unread && climb.peaks > 0 && intake.backlog < climb.peak &&
                     (intake.read > 0 || intake.backlog <= climb.start + (climb.peak - climb.start) / climb.peaks);
  if (taken) {
    climb.batch = climb.peak - climb.start;
  } else if (intake.read > 0) {
    climb.batch -= climb.batch / kLearning;
  }
  climb.unread &= intake.read == 0;
  const bool worked_off = climb.peaks > 0 && intake.least <= climb.start + (climb.peak - climb.start) / kLearning;
  if (intake.backlog > climb.peak && sources == climb.sources && !worked_off) {
    climb.peak = intake.backlog;
    climb.peaks = std::min(climb.peaks, kMostLessons) + 1;
    climb.since_peak = 0;
  } else if (++climb.since_peak > kRateSteps * now.span || intake.backlog <= climb.start || sources != climb.sources ||
             taken || worked_off) {
    climb = {.start = intake.backlog, .peak = intake.backlog, .sources = sources, .batch = climb.batch};
  }
  if (climb.is_next_batch()) return false;
  const bool beyond_doubt = intake.read > 0
                                ? climb.peak - climb.start >= scale(intake.read, now.overdue(), kWindowLength)
                                : climb.peaks >= (intake.resting > 0 ? 2 * kTrustAfter : kRateSteps) * now.span ||
                                      (now.before.stopped && now.before.harmed);
  return beyond_doubt && climb.peaks >= kRateSteps && climb.since_peak <= now.span;
}

// A lull that is far shorter than the others is only a ripple, and one that is far longer makes ripples of them.
void end_lull(Waves& waves) {
  if (waves.since_peak == 0 || 2 * waves.since_peak < waves.lull) return;
  const std::int64_t growth = waves.low - waves.trough;
  const bool rose = waves.since_peak <= 2 * waves.lull && growth > times(waves.read, kLeastGrowth);
  waves.rises = rose ? std::min(waves.rises, kMostLessons) + 1 : 0;
  if (!rose) waves.first = waves.low;
  waves.trough = waves.low;
  waves.growth = growth / std::max(waves.windows, 1);
  waves.lull = std::max(waves.lull, waves.since_peak);
  waves.length = std::exchange(waves.windows, 0);
  waves.read = 0;
}

// Its capacity is far above that at which the backlog grew, and above its demand. A job whose capacity comes in waves
// has that in each of them.
bool has_regained_capacity(const Flow& flow, const Waves& waves) {
  return flow.drains && waves.windows > 2 * waves.length && flow.worked >= times(waves.read / waves.windows, kGross);
}

// Input that wavers leaves a job time to gain on it, so only the troughs of its backlog tell whether it keeps up.
void follow_waves(const Intake& intake, Waves& waves) {
  const int sources = intake.count;
  if (intake.least <= waves.start || sources != waves.sources || waves.since_peak * kWindowLength > kLongestPhase) {
    waves = {.start = intake.least, .peak = intake.least, .low = intake.least, .sources = sources};
    return;
  }
  waves.windows = std::min(waves.windows, kMostLessons) + 1;
  waves.read = bounded(waves.read + intake.read);
  waves.low = std::min(waves.low, intake.least);
  if (intake.least <= waves.peak) {
    ++waves.since_peak;
    return;
  }
  end_lull(waves);
  waves.peak = waves.low = intake.least;
  waves.since_peak = 0;
}

// A batch ends with the first window in which nothing is read. Returns whether the batches leave ever more, beyond what
// depends on where in a window they fall. Sources that have left their rhythm are judged by their backlog alone.
bool leaves_more(const Intake& intake, Leftover& left) {
  const int sources = intake.count;
  left.since_batch = std::min(left.since_batch, kMostLessons) + 1;
  left.reading = bounded(left.reading + intake.read);
  if (intake.read == 0 && left.reading > 0) {
    if (intake.backlog > left.peak && sources == left.sources) {
      left.peak = intake.backlog;
      left.peaks = std::min(left.peaks, kMostLessons) + 1;
      left.since_peak = 0;
    } else if (++left.since_peak > 1 || intake.backlog <= left.start || sources != left.sources) {
      left = {intake.backlog, intake.backlog, 0, 0, sources, 0, left.reading, 0, left.since_batch};
    }
    left.batch = std::exchange(left.reading, 0);
    left.cycle = std::exchange(left.since_batch, 0);
  }
  return left.peaks >= kRateSteps && left.since_batch <= times(left.cycle, kOverdue) && sources == left.sources &&
         intake.backlog > left.start && left.peak - left.start >= scale(left.batch, 2, std::min(left.cycle, 4));
}

// What it waits for, as an outside wait's operator, if it does so most of the time though there is input.
std::optional<std::string> slow_fetch_of(const Case& now, WorkerId source) {
  const WorkerFacts& worker = now.seen.workers[source];
  if (now.members[source].receives) return std::nullopt;
  const auto mostly = [&](Nanos time) { return of_window(time - time_stopped(worker, true).value_or(0)) >= kAlike; };
  if (const OpUse* use = worker.main_use(); use != nullptr && is_outside(now.seen.ops[use->op]) && mostly(use->busy))
    return now.seen.ops[use->op];
  if (!has_rested(now.seen, worker, kMaxAmount) && !mostly(worker.total(&WorkerSummary::idle))) return std::nullopt;
  return join_op(split_op(now.seen.ops.at(worker.last().op)).op, kInput);
}

// The source whose fetches are slow, or else the stage that has most of the path.
std::optional<Finding> explain_backlog(const Case& now, const Intake& intake,
                                       const std::optional<std::string>& slow_fetch) {
  const WorkerId worst = intake.fullest;
  Finding finding{.witness{worst, kNobody}, .members = intake.count};
  if (slow_fetch && split_op(*slow_fetch).system == kInput && records_read(now.seen.workers[worst]) == 0 &&
      now.before.usual_read > 0) {
    finding.culprit = {Trouble::starved, static_cast<int>(worst)};
    finding.pieces = {finding.witness};
    return finding;
  }
  if (slow_fetch) {
    const WorkerFacts& source = now.seen.workers[worst];
    finding.op = *slow_fetch;
    finding.pieces = {finding.witness};
    const bool alone = finding.members > 1 && *source.vitals.backlog > times(intake.backlog, kFlatOut);
    finding.culprit = alone ? Culprit{Trouble::slow_dependency, static_cast<int>(worst)}
                            : Culprit{.kind = Trouble::slow_dependency, .op = finding.op};
    finding.cause = Cause::blocked;
    return finding;
  }
  const std::vector<Nanos> times = now.path.op_times(now.seen.ops.size());
  const auto op = std::ranges::max_element(times);
  if (op == times.end() || of_window(*op) < kAlike) return std::nullopt;
  finding.op = now.seen.ops[op - times.begin()];
  const std::vector<Ratio> shares = now.path.worker_shares(now.members.size());
  finding.witness.first = static_cast<int>(std::ranges::max_element(shares) - shares.begin());
  finding.members = now.seen.instances()[op - times.begin()];
  const bool outside = is_outside(finding.op);
  finding.culprit = {.kind = outside ? Trouble::slow_dependency : Trouble::slow_operator, .op = finding.op};
  finding.cause = outside ? Cause::blocked : Cause::more_work;
  return finding;
}

// A source that gets less input leaves the others with more than their share, and harms nothing.
void excuse_less_input(const Case& now, const Intake& intake, Verdict& verdict) {
  const Symptom& symptom = verdict.symptom;
  const bool caught_up =
      intake.count > 0 && intake.backlog <= std::max(intake.read, now.before.usual_read * intake.count) / kManyRuns;
  if (verdict.findings.empty() || verdict.findings.front().culprit.kind != Trouble::skew || !caught_up ||
      !now.keeps_up || symptom.is_slower() ||
      (times(symptom.throughput.value_or(kOne), kNotable) > kOne && !now.before.input_fell))
    return;
  verdict.next.input_fell = true;
  verdict.findings.clear();
  verdict.second.reset();
  verdict.cost = 0;
}

void name_as_lag(Finding finding, Ratio cost, Verdict& verdict) {
  finding.excess = finding.fresh = finding.since_start = verdict.cost = cost;
  verdict.findings = {finding};
  verdict.second.reset();
  verdict.fading = false;
}

// Whether a slow fetch would bring it about.
bool gives_way_to_a_fetch(const Finding& named) {
  return named.cause == Cause::more_work || named.culprit.kind == Trouble::starved;
}

// It does not say why the job falls behind.
bool says_little(const Finding& named) { return named.culprit.by_design || named.culprit.kind == Trouble::unexplained; }

// How far in event time each source has come, the furthest behind first. Without any watermark,
// that is the timestamp of the last record, for the sources that have read any.
std::vector<std::pair<std::int64_t, WorkerId>> event_times(const Case& now) {
  std::vector<std::pair<std::int64_t, WorkerId>> marks, inputs;
  for (const WorkerId id : now.seen.ids()) {
    const WorkerFacts& source = now.seen.workers[id];
    if (!now.members[id].source || now.members[id].receives || !now.members[id].is_live()) continue;
    if (source.vitals.watermark_ms) marks.emplace_back(*source.vitals.watermark_ms, id);
    if (source.vitals.input_ms && records_read(source) > 0) inputs.emplace_back(*source.vitals.input_ms, id);
  }
  if (std::ranges::all_of(marks, [](const auto& mark) { return mark.first == 0; }) && !inputs.empty()) marks = inputs;
  std::ranges::sort(marks);
  return marks;
}

// With less input the records are still fresh, and with a slow fetch they get ever older. A watermark that all but
// stands may only be waiting for a quiet partition.
void take_event_time(const Case& now, Verdict& verdict) {
  const std::vector<std::pair<std::int64_t, WorkerId>> marks = event_times(now);
  if (marks.empty()) return;
  const auto [mark_ms, worst] = marks.front();
  constexpr std::int64_t kWindowMs = kWindowLength / kMillisecond;
  EventTime& time = verdict.next.event_time;
  const std::int64_t advance = mark_ms - std::exchange(time.mark_ms, mark_ms);
  const bool slow = advance < scale(kWindowMs, kOne, kNotable);
  const std::optional<std::string> fetch = slow_fetch_of(now, worst);
  // A source that has read all there is fetches in good time, so it is the input itself that comes late.
  const bool comes_late = has_caught_up(now.seen.workers[worst], now.before.usual_read);
  const bool slips = slow && advance >= times(kWindowMs, kCollapsed) && time.paced >= kRateSteps &&
                     (now.seen.workers[worst].vitals.backlog ? comes_late : fetch.has_value());
  if (!slow && advance <= times(kWindowMs, kGross)) time.paced = std::min(time.paced + 1, kRateSteps);
  time.slipping = slips ? std::min(time.slipping + 1, kMostLessons) : 0;
  time.lost_ms = slips ? bounded(time.lost_ms + kWindowMs - advance) : 0;
  verdict.may_fall_behind |= time.slipping >= kRateSteps;
  if (time.slipping < kTrustAfter || verdict.falls_behind) return;
  if (!verdict.findings.empty() && !gives_way_to_a_fetch(verdict.findings.front()) &&
      !says_little(verdict.findings.front()))
    return;
  const bool alone = marks.size() > 1 && 2 * (marks[1].first - mark_ms) > time.lost_ms;
  Finding finding{.culprit{Trouble::slow_dependency, static_cast<int>(worst)},
                  .witness{worst, kNobody},
                  .op = comes_late ? "" : *fetch,
                  .evidence{"event_time_lost_ms", time.lost_ms, 0},
                  .members = static_cast<int>(marks.size()),
                  .cause = Cause::blocked};
  if (!alone) finding.culprit = {.kind = Trouble::slow_dependency, .op = finding.op};
  if (comes_late) std::tie(finding.culprit.kind, finding.cause) = std::pair(Trouble::starved, Cause::unknown);
  finding.pieces = {finding.witness};
  verdict.falls_behind = true;
  name_as_lag(finding, beyond(kWindowMs, advance), verdict);
}

// A fall by a third is in doubt too, however long it takes. Input that comes back from one goes in waves, and
// is held only to their troughs.
void follow_level(int horizon, Supply& supply) {
  const Ratio third = beyond(kGross, kOne);
  if (supply.has_slid) supply.trough = std::min(supply.usual, supply.trough > 0 ? supply.trough : kMaxAmount);
  if (supply.has_slid && beyond(supply.level, supply.recent) >= third / 2) return;
  const bool starts_afresh =
      supply.has_slid || supply.windows <= 2 * kLearning * horizon || supply.usual > supply.level;
  const Ratio floor = supply.trough > 0 ? std::min(supply.trough, supply.level) : supply.level;
  supply.level =
      starts_afresh ? supply.usual : supply.level + (std::max(supply.usual, floor) - supply.level) / kSupplyMemory;
  supply.has_slid = beyond(supply.level, supply.usual) >= third;
}

// Readers that are held back give what the job takes. That says nothing of the other sources, unless those bring too
// little for their fall to count.
bool sets_its_own_input(const Case& now, const std::vector<WorkerId>& sources) {
  if (now.totals.readers.held == 0) return false;
  bool all_are_held = true;
  Ratio from_others = 0;
  for (const WorkerId id : sources) {
    if (is_held_back(now.seen.workers[id])) continue;
    const Member& member = now.members[id];
    all_are_held = false;
    from_others = bounded(from_others + (member.usual_records > 0 ? member.usual_records : member.usual_sent));
  }
  const Ratio read = times(now.totals.readers.records, kOne * kOne);
  return all_are_held || (!now.before.supply.has_fallen() && from_others < times(read, kAboutFifth));
}

// With no backlog and no timestamps, a slow fetch and less input record the same events. So a fall by a third is in
// doubt until it ends, or is accepted. Where the input has been steady, a fall by a sixth is.
void follow_supply(const Case& now, Verdict& verdict) {
  Supply& supply = verdict.next.supply;
  const std::vector<WorkerId> sources = sources_without_backlog(now);
  const Symptom& symptom = verdict.symptom;
  if (sources.empty() || verdict.next.event_time.paced >= kRateSteps || symptom.told_latency ||
      now.since_end <= kSlicesPerWindow) {
    supply = {};
    return;
  }
  const bool is_explained = !verdict.findings.empty() && !is_standing(verdict.findings.front());
  const auto is_whole = [&](WorkerId id) { return now.members[id].is_whole(); };
  if (sets_its_own_input(now, sources)) {
    supply.low_for = 0;
    return;
  }
  if (is_explained || !now.has_past() || !std::ranges::all_of(sources, is_whole)) return;
  Ratio given = 0;
  Nanos gap = now.step;
  for (const WorkerId id : sources) {
    const WorkerFacts& source = now.seen.workers[id];
    const std::int64_t count =
        now.members[id].usual_records > 0 ? records_read(source) : source.total(&WorkerSummary::sent);
    given = bounded(given + times(count, kOne * kOne));
    gap = std::max(gap, now.members[id].heard.usual());
  }
  // Sources that never had to wait have caught up. If their pace was more than a first burst, they may be slow to
  // fetch.
  const Ratio intake = intake_of_sources(now);
  if (supply.windows < kRateSteps && intake > 0 && intake < kCollapsed && never_kept_up(now)) {
    const bool has_lasted = now.before.lessons >= kLasting;
    supply = {given, has_lasted ? ratio(given, intake) : given, has_lasted ? kSupplyMemory : kRateSteps};
  }
  // Input that comes in batches is taken over several of them.
  const int horizon = gap < kWindowLength / 2 ? 1 : kTrustAfter * windows_in(gap);
  supply.windows = std::min(supply.windows + 1, kSupplyMemory);
  supply.recent += (given - supply.recent) / std::min(supply.windows, horizon);
  const Ratio fall = beyond(supply.usual, supply.recent);
  const Ratio chance = supply.windows > kManyRuns * horizon ? times(supply.unrest, kMostCredit) : kOne;
  const Ratio bound = std::clamp(chance, kAboutFifth, beyond(kGross, kOne));
  const bool is_low = supply.usual == 0 ? supply.recent == 0 : fall >= (supply.low_for > 1 ? 3 * bound / 4 : bound);
  supply.low_for = is_low && supply.windows > kRateSteps * horizon ? std::min(supply.low_for + 1, kLasting) : 0;
  const int memory = supply.recent < supply.usual ? kLearning : kSupplyMemory;
  const Ratio lesson = supply.usual > 0 ? std::min(supply.recent, times(supply.usual, kOverdue)) : supply.recent;
  if (supply.low_for > 0) return;
  // The last window may have held the beginning of a fall, so it counts only now.
  const auto [less, more] = std::minmax(now.before.supply.recent, supply.usual);
  supply.unrest = std::max(beyond(more, less), supply.unrest - supply.unrest / kSupplyMemory);
  supply.usual += (lesson - supply.usual) / std::min(supply.windows, memory);
  follow_level(horizon, supply);
}

// The waits between batches say nothing of why those are too small.
void take_leftover(Verdict& verdict) {
  verdict.falls_behind = true;
  if (!verdict.findings.empty() && !gives_way_to_a_fetch(verdict.findings.front()) &&
      !says_little(verdict.findings.front()))
    return;
  const Leftover& left = verdict.next.leftover;
  const std::int64_t growth = (left.peak - left.start) / left.peaks;
  name_as_lag({.evidence{"backlog_growth", (growth + left.cycle - 1) / left.cycle, left.batch / left.cycle}},
              beyond(left.batch + growth, left.batch), verdict);
}

// A climb outlasts its last peak by a step, so that a finding does not flicker. But none begins as the backlog drains.
bool has_turned(const Case& now, const Flow& flow, const Climb& climb) {
  const Incident& incident = now.before.incident;
  return flow.drains && climb.since_peak > 0 &&
         !(incident.goes_on() && incident.finding.evidence.measure == "backlog_growth");
}

void take_backlog(const Case& now, Verdict& verdict) {
  const Intake intake = now.totals.input;
  Climb& climb = verdict.next.climb;
  verdict.next.input_fell = false;
  if (verdict.findings.empty() && intake.read > 0)
    verdict.next.usual_read = now.learn(now.before.usual_read, intake.read / intake.count, now.before.lessons);
  Waves& waves = verdict.next.waves;
  follow_waves(intake, waves);
  const std::int64_t in_hand = scale(intake.read, now.overdue(), kWindowLength);
  const bool is_steep = climbs(now, intake, climb) && !has_turned(now, verdict.symptom.flow, climb);
  const bool swells = waves.keeps_rising() && intake.read > 0;
  verdict.falls_behind = is_steep || (swells && waves.rises > 1 && waves.trough - waves.first >= in_hand);
  verdict.may_fall_behind = (climb.is_rising() && !climb.is_next_batch() && kRateSteps * intake.backlog >= in_hand) ||
                            (swells && waves.low - waves.start >= in_hand);
  if (has_regained_capacity(verdict.symptom.flow, waves)) verdict.falls_behind = verdict.may_fall_behind = false;
  if (leaves_more(intake, verdict.next.leftover)) return take_leftover(verdict);
  if (!verdict.falls_behind) return excuse_less_input(now, intake, verdict);
  const std::optional<std::string> slow_fetch = slow_fetch_of(now, intake.fullest);
  if (!verdict.findings.empty()) {
    const Finding& named = verdict.findings.front();
    const bool follows = slow_fetch && gives_way_to_a_fetch(named);
    // A fetch is first timed when its source falls behind, for whatever reason.
    const bool new_fetch = is_outside(named.op) && named.evidence.measure == "work_percent" &&
                           named.evidence.past == 0 && named.witness.first != kNobody &&
                           now.seen.workers[named.witness.first].vitals.backlog;
    if (!follows && !new_fetch && !says_little(named)) return;
  }
  Finding finding = explain_backlog(now, intake, slow_fetch).value_or(Finding());
  const std::int64_t growth = is_steep ? (climb.peak - climb.start) / climb.peaks : waves.growth;
  finding.evidence = {"backlog_growth", growth, intake.read};
  name_as_lag(finding, intake.read > 0 ? beyond(intake.read + growth, intake.read) : 0, verdict);
}

void take_replies(const Case& now, Verdict& verdict) {
  std::optional<Finding> late = find_late_replies(now, verdict.next.work);
  const std::vector<Finding>& named = verdict.findings;
  if (!late || verdict.falls_behind || (!named.empty() && !is_standing(named.front()) && !says_little(named.front())))
    return;
  add_late_replies(*late, verdict.symptom);
  late->cost = verdict.symptom.sure_harm;
  name_as_lag(*late, late->cost, verdict);
}

}  // namespace

std::vector<WorkerId> sources_without_backlog(const Case& now) {
  std::vector<WorkerId> sources;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const Member& member = now.members[id];
    if (member.source && !member.receives && member.is_live() && !now.seen.workers[id].vitals.backlog)
      sources.push_back(id);
  }
  return sources;
}

void take_lags(const Case& now, Verdict& verdict) {
  if (now.mostly_missing()) return;
  take_backlog(now, verdict);
  take_event_time(now, verdict);
  take_replies(now, verdict);
  take_checkpoints(now, verdict);
  follow_supply(now, verdict);
}

}  // namespace holdup::analysis
