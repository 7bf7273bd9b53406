#include "analysis/objectives/unfinished.hpp"

#include "analysis/judge/measures/throughput.hpp"
#include "analysis/judge/progress.hpp"
#include "analysis/window/fetches.hpp"
#include "base/hash.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kLinesKept = 32, kStageEdgesKept = 128;
// One look at each window's end says little of shorter waits, which the paths' length has.
constexpr Nanos kLeastAge = 2 * kSliceLength;

using StageId = std::uint32_t;

// The greatest sum of ages on a way that ends at this stage. A way does not go round a cycle.
Nanos age_through(StageId stage, const std::map<StageId, Nanos>& ages, const UnfinishedPast::Edges& edges,
                  std::map<StageId, Nanos>& sums) {
  if (const auto [known, is_new] = sums.try_emplace(stage, 0); !is_new) return known->second;
  Nanos before = 0;
  for (auto edge = edges.lower_bound({stage, 0}); edge != edges.end() && edge->first == stage; ++edge)
    before = std::max(before, age_through(edge->second, ages, edges, sums));
  return sums[stage] = bounded(before + (ages.contains(stage) ? ages.at(stage) : 0));
}

// The lines that are followed from one window to the next.
class OldestLines {
 public:
  explicit OldestLines(std::map<WorkerId, WaitingLine>& kept) : kept_(kept) {}

  WaitingLine of(WorkerId id, const Member& member) const {
    const auto found = kept_.find(id);
    return found == kept_.end() || member.reborn ? WaitingLine() : found->second;
  }

  // If there are too many, one that is young but would take long to work off is kept too.
  void offer(WorkerId id, WaitingLine line, std::int64_t taken) {
    const Nanos weight = std::max(line.age(), scale(line.size(), kWindowLength, std::max<std::int64_t>(taken, 1)));
    if (line.size() > 0) offered_.push_back({weight, id, std::move(line)});
  }

  void keep() {
    keep_first(offered_, kLinesKept,
               [](const Offer& a, const Offer& b) { return std::tie(b.weight, a.id) < std::tie(a.weight, b.id); });
    kept_.clear();
    for (Offer& offer : offered_) kept_.emplace(offer.id, std::move(offer.line));
  }

 private:
  struct Offer {
    Nanos weight = 0;
    WorkerId id = 0;
    WaitingLine line;
  };

  std::map<WorkerId, WaitingLine>& kept_;
  std::vector<Offer> offered_;
};

class Stocktaking {
 public:
  Stocktaking(const Case& now, const Verdict& verdict, LevelsPast& levels)
      : now_(now.job()),
        seen_(now_.seen),
        verdict_(verdict),
        levels_(levels),
        past_(levels.unfinished),
        counts_hold_(shows_rates(now)),
        has_driver_(has_driver(now) || now.totals.goes_in_batches()),
        backlogs_(past_.backlogs),
        messages_(past_.messages) {
    const auto tells = [&](segment::Sign segment::Vitals::*sign) {
      return std::ranges::any_of(seen_.workers,
                                 [&](const WorkerFacts& each) { return (each.vitals.*sign).has_value(); });
    };
    for (const auto& [key, use] : seen_.planned) {
      if (use.is_open) in_planned_work_.insert(use.worker);
    }
    has_buffers_ = tells(&segment::Vitals::records_out);
    tells_held_ = tells(&segment::Vitals::held_ns);
    for (const std::string& op : seen_.ops) stages_.push_back(low_half(hash(split_op(op).op)));
  }

  Unfinished take() {
    const std::vector<Nanos> on_links = ages_on_links();
    const std::optional<Nanos> by_timestamps = lag_by_timestamps();
    for (const WorkerId id : seen_.ids()) {
      if (!now_.members[id].is_live()) continue;
      const WorkerFacts& worker = seen_.workers[id];
      if (worker.vitals.backlog || past_.backlogs.contains(id)) {
        add_age(id, age_of_backlog(id));
      } else if (is_reader(now_.members[id], worker) && has_no_rest(worker)) {
        found_.hides_input |= !by_timestamps;
        add_age(id, by_timestamps.value_or(0));
      } else {
        add_age(id, leads_to_results(id) ? std::max(on_links[id], age_of_messages(id)) : 0);
      }
      found_.delivers |= !now_.members[id].heard.known && records_read(worker) > 0;
    }
    backlogs_.keep();
    messages_.keep();
    found_.stuck_for = longest_stuck();
    const Nanos in_flight = age_of_records_in_flight();
    found_.age = std::max(age_of_stages(), in_flight > 0 ? bounded(oldest_input_ + in_flight) : 0);
    found_.last_age = std::exchange(past_.age, found_.age);
    past_.lately_oldest = std::max(found_.age, past_.lately_oldest - past_.lately_oldest / kLearning);
    follow_the_oldest();
    return found_;
  }

 private:
  // Whether its counts stand for the whole window.
  bool is_counted(WorkerId id) const {
    const WorkerFacts& worker = seen_.workers[id];
    return now_.members[id].is_whole() &&
           (!worker.shed || counts_hold_ || worker.slices[seen_.spec.shed - 1].events == 0);
  }

  bool has_no_rest(const WorkerFacts& worker) const {
    return worker.last().activity != segment::Activity::wait && !has_rested(seen_, worker, percent(1));
  }

  bool is_outside(OpId op) const { return !split_op(seen_.ops.at(op)).system.empty(); }

  // One that has no part in the job's outputs is on a side branch. But an engine that buffers its records may mark only
  // watermarks, which need not reach every sink.
  bool leads_to_results(WorkerId id) const {
    const Member& member = now_.members[id];
    return !levels_.marks_outputs || (has_buffers_ && !levels_.tells_latency) || member.heard.known ||
           member.outputs.known;
  }

  // Until a backlog is told again, what has not been taken from it is still there.
  Nanos age_of_backlog(WorkerId id) {
    const WorkerFacts& worker = seen_.workers[id];
    const Member& member = now_.members[id];
    const std::int64_t taken = std::max(records_read(worker), worker.total(&WorkerSummary::received));
    WaitingLine line = backlogs_.of(id, member);
    const bool keeps_its_rest = has_no_rest(worker) || (taken == 0 && member.receives);
    const std::int64_t backlog =
        worker.vitals.backlog.value_or(keeps_its_rest ? std::max<std::int64_t>(line.size() - taken, 0) : 0);
    const bool asks_in_vain = worker.last().activity == segment::Activity::wait || is_outside(worker.last().op);
    const bool is_only_markers = !member.receives && asks_in_vain && taken == 0 && worker.least_backlog == backlog &&
                                 backlog <= std::min(line.size(), BacklogTotals::kMostMarkers);
    const bool sends_uncounted = taken == 0 && member.usual_records == 0 && worker.total(&WorkerSummary::sent) > 0;
    found_.input_waits |= backlog > 0 && !is_only_markers;
    found_.hides_input |= sends_uncounted && worker.least_backlog > 0 && has_no_rest(worker);
    // A source that is stuck with a record tells nothing of the input that has come since.
    found_.hides_input |=
        !member.receives && !is_watched(worker) && std::max(time_in_hand(id), time_held_back(id)) >= now_.overdue();
    if (worker.least_backlog == 0 || is_only_markers || sends_uncounted) {
      line = {backlog, false};
    } else if (taken > 0 && levels_.since_begun <= kLeastPast && !member.receives) {
      line = {backlog, true};
    } else {
      line.follow(is_counted(id) ? kWindowLength : 0, is_counted(id) ? taken : 0, backlog);
    }
    const Nanos age = line.likely_age(std::max<std::int64_t>(times(taken, kCollapsed), 1));
    backlogs_.offer(id, std::move(line), taken);
    oldest_input_ = std::max(oldest_input_, age);
    return age;
  }

  // A worker that waits for any message has none, whatever the counts say, as some are never taken.
  Nanos age_of_messages(WorkerId id) {
    const WorkerFacts& worker = seen_.workers[id];
    const std::int64_t received = worker.total(&WorkerSummary::received);
    if (!is_counted(id) || (levels_.tells_latency && received > 0) || now_.totals.in_lock_step) return 0;
    WaitingLine line = messages_.of(id, now_.members[id]);
    for (const WorkerSummary& slice : worker.slices) {
      // A buffer may take a minute to work through, in many runs, so it stays in the line until the next is taken.
      const bool has_buffer = has_buffers_ && line.size() == 0 && slice.received > 0;
      const std::int64_t size = line.size() + slice.addressed - slice.received + (has_buffer ? 1 : 0);
      if (size <= 0 || slice.activity == segment::Activity::wait || (slice.longest_wait > 0 && slice.blocked == 0)) {
        line = {};
      } else {
        line.follow(line.size() > 0 ? kSliceLength : 0, slice.received, size);
      }
    }
    const Nanos age = line.age();
    messages_.offer(id, std::move(line), received);
    return age;
  }

  // By receiver. Results that tell their latency show the delays of the messages that came.
  std::vector<Nanos> ages_on_links() const {
    std::vector<Nanos> ages(seen_.workers.size());
    for (const auto& [ends, delays] : seen_.links)
      ages.at(ends.second) = levels_.tells_latency ? 0 : std::max(ages.at(ends.second), delays.woken_most);
    for (const Undelivered& message : now_.arrears.messages) {
      if (!message.unwanted && !message.passed_over && (message.awaited || message.piles_up))
        ages.at(message.to) = std::max(ages.at(message.to), message.age);
    }
    return ages;
  }

  // How much further the readers' event time is behind the clock than when they last all had time to spare.
  std::optional<Nanos> lag_by_timestamps() {
    const ReaderTotals& readers = now_.totals.readers;
    if (readers.event_time_ms == kMaxAmount || verdict_.next.event_time.paced < kRateSteps) return std::nullopt;
    const std::int64_t behind_ms = seen_.end() / kMillisecond - readers.event_time_ms;
    if (readers.resting == readers.count) past_.usually_behind_ms = behind_ms;
    if (!past_.usually_behind_ms) return std::nullopt;
    return scale(std::max<std::int64_t>(behind_ms - *past_.usually_behind_ms, 0), kMillisecond, 1);
  }

  // An engine may keep records in buffers that are no messages yet. Unless it tells their age, its counts show them.
  Nanos age_of_records_in_flight() {
    const std::optional<std::int64_t> worked = verdict_.symptom.flow.worked;
    if (!worked || verdict_.next.flow.queued <= 0 || levels_.tells_latency || tells_held_ || !has_buffers_) {
      past_.in_flight = {};
      return 0;
    }
    past_.in_flight.follow(kWindowLength, *worked, verdict_.next.flow.queued);
    // Input that is still unread has waited for as long already.
    return std::min(past_.in_flight.age(), std::max<Nanos>(past_.age + kWindowLength - oldest_input_, 0));
  }

  // It takes no records, and only feeds results which tell their own latency.
  bool is_aside(WorkerId id) const {
    const Member& member = now_.members[id];
    return levels_.tells_latency && !member.receives && !member.outputs.known && member.usual_records == 0 &&
           seen_.workers[id].last().records == 0;
  }

  // A source's fetch, a filler and planned work hold no record. Nor does a run that is older than all progress, which
  // serves the job for as long as that lasts. A run that goes on putting out has let go of what it held.
  Nanos time_in_hand(WorkerId id) const {
    const WorkerFacts& worker = seen_.workers[id];
    const Nanos running = seen_.running_for(worker);
    if (running < kLeastAge || !now_.members[id].is_whole() || !leads_to_results(id)) return 0;
    const OpId op = worker.last().op;
    const Member& member = now_.members[id];
    const bool lets_go = worker.total(&WorkerSummary::outputs) > 0 && running > kWindowLength;
    const bool holds_none = is_aside(id) || lets_go ||
                            (!member.receives && now_.before.input_waits.is_fetch(worker, seen_.ops[op])) ||
                            now_.fillers.contains(seen_.ops[op]) ||
                            running > (levels_.since_begun + 1) * kWindowLength || in_planned_work_.contains(id);
    return holds_none ? 0 : running;
  }

  // A worker that another holds back cannot pass on what it has. An engine that watches its workers tells that itself.
  Nanos time_held_back(WorkerId id) const {
    const WorkerFacts& worker = seen_.workers[id];
    const WorkerSummary& last = worker.last();
    const bool is_held_back = last.activity == segment::Activity::wait_on && !last.expected.is_told() &&
                              !is_watched(worker) && !now_.totals.in_lock_step && !has_driver_;
    const Nanos waiting = is_held_back ? seen_.waiting_for(worker) : 0;
    const bool counts = waiting >= kLeastAge && waiting <= (levels_.since_begun + 1) * kWindowLength &&
                        now_.members[id].is_whole() && leads_to_results(id) && !is_aside(id);
    return counts ? waiting : 0;
  }

  void add_age(WorkerId id, Nanos waited) {
    const WorkerFacts& worker = seen_.workers[id];
    const segment::Vitals& vitals = worker.vitals;
    waited = std::max(waited, time_held_back(id));
    const Nanos in_hand = time_in_hand(id), held = vitals.held_ns.value_or(0);
    const bool is_driver = has_driver_ && vitals.backlog;
    found_.told_stuck_for = std::max(found_.told_stuck_for, vitals.stuck_ns.value_or(0));
    if (is_driver && vitals.held_ns) found_.lag = std::max(found_.lag, held);
    const Nanos replies = std::max(vitals.reply_ns.value_or(0), vitals.unanswered_ns.value_or(0));
    const Nanos age =
        is_driver ? std::max({waited, in_hand, held}) : bounded(std::max(waited, in_hand) + replies + held);
    const OpUse* use = worker.main_use();
    const OpId op = use != nullptr ? use->op : worker.last().op;
    if (age >= kLeastAge) ages_[stages_.at(op)] = std::max(ages_[stages_.at(op)], age);
    oldest_ = std::max({oldest_, waited, in_hand, replies, held});
    if (in_hand > 0 && !has_driver_) note_run(worker.last().op, in_hand);
  }

  void note_run(OpId op, Nanos running) {
    const auto stage = now_.before.stages.find(std::string(split_op(seen_.ops[op]).op));
    if (stage == now_.before.stages.end() || stage->second.usual_workers == 0) return;
    const auto own = now_.before.stages.find(seen_.ops[op]);
    if (running >= now_.overdue((own == now_.before.stages.end() ? stage : own)->second.usual_longest))
      overdue_[stage->first].push_back(running);
  }

  Nanos longest_stuck() const {
    const std::vector<int> instances = overdue_.empty() ? std::vector<int>() : seen_.instances();
    Nanos longest = 0;
    for (const auto& [name, runs] : overdue_) {
      int workers = now_.before.stages.at(name).usual_workers;
      for (OpId op = 0; op < instances.size(); ++op)
        workers = std::max(workers, split_op(seen_.ops[op]).op == name ? instances[op] : 0);
      if (std::ssize(runs) >= workers) longest = std::max(longest, std::ranges::min(runs));
    }
    return longest;
  }

  // Ages that workers tell are some time old, so only an input that is newer than all before it shows a move.
  void follow_the_oldest() {
    const std::int64_t input_ms = (seen_.end() - found_.age) / kMillisecond;
    const Nanos moved = scale(input_ms - past_.oldest_input_ms, kMillisecond, 1);
    const bool stands = found_.age >= kPatience && moved < kSliceLength && moved > -kRateSteps * kWindowLength;
    past_.stood = stands ? bounded(past_.stood + 1) : 0;
    if (!stands) past_.oldest_input_ms = input_ms;
    found_.stood_for = past_.stood;
  }

  // Queues that are held up by one another have waited at the same time, so their sum grows no faster than the clock.
  // A driver's work is the same as its workers'.
  Nanos age_of_stages() {
    UnfinishedPast::Edges& edges = past_.edges;
    for (const auto& [ends, messages] : seen_.edges) {
      if (edges.size() < kStageEdgesKept) edges.emplace(stages_.at(ends.second), stages_.at(ends.first));
    }
    std::map<StageId, Nanos> sums;
    Nanos sum = 0;
    for (const auto& [stage, age] : ages_)
      sum = std::max(sum, has_driver_ ? age : age_through(stage, ages_, edges, sums));
    if (sum < kPatience) edges.clear();
    return std::min(sum, std::max(past_.lately_oldest + kWindowLength, oldest_));
  }

  const Case& now_;
  const Observation& seen_;
  const Verdict& verdict_;
  const LevelsPast& levels_;
  UnfinishedPast& past_;
  const bool counts_hold_, has_driver_;
  OldestLines backlogs_, messages_;
  std::vector<StageId> stages_;  // by operator

  std::set<WorkerId> in_planned_work_;
  std::map<StageId, Nanos> ages_;
  std::map<std::string, std::vector<Nanos>> overdue_;  // runs, by stage
  Nanos oldest_ = 0, oldest_input_ = 0;                // in any one place, and in any backlog
  bool has_buffers_ = false, tells_held_ = false;
  Unfinished found_;
};

}  // namespace

Unfinished measure_unfinished(const Case& now, const Verdict& verdict, LevelsPast& past) {
  return Stocktaking(now, verdict, past).take();
}

}  // namespace holdup::analysis
