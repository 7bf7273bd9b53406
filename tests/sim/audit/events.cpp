// Every event is counted, or its worker is listed or missed.
#include "sim/audit/audit.hpp"

namespace holdup::sim::audit {

// Invariant 1.
void Audit::check_acknowledged() const {
  for (const auto& [id, segment] : history_.segments_of(window_)) {
    if (!segment.acknowledged) continue;
    demand(report_ != nullptr, "promise 1: acknowledged events have no report");
    demand(report_->counted.contains(id) || given_up(), "promise 1: the report lacks worker {}'s acknowledged slice {}",
           id.second.worker, id.first % kSlicesPerWindow);
  }
}

void Audit::check_counts() const {
  std::map<WorkerId, std::uint64_t> by_worker;
  for (WorkerId worker = 0; worker < report_->manifest.spec.workers; ++worker) by_worker[worker] = 0;
  if (report_->manifest.spec.is_elastic()) {
    for (const auto& [worker, events] : report_->events_by_worker) by_worker[worker] = 0;
    for (const History::SegmentId& id : report_->analysed) by_worker[id.second.worker] = 0;
  }
  std::uint64_t all = 0, refused = 0;
  for (const History::SegmentId& id : report_->counted) {
    const std::uint32_t events = segment::peek(history_.segments.at(id).sent.view()).events;
    all += by_worker.contains(id.second.worker) ? events : 0;
    refused += report_->analysed.contains(id) ? 0 : events;
    if (by_worker.contains(id.second.worker)) by_worker[id.second.worker] += events;
  }
  demand(report_->events == all && report_->refused_events == refused && report_->events_by_worker == by_worker,
         "promise 1: the report counts {} events, {} of them refused, and its segments have {} and {}", report_->events,
         report_->refused_events, all, refused);
  demand(report_->complete == (report_->missing.empty() && !given_up()), "promise 3: `complete` is wrong");
}

// Nobody has read what was shed, so its workers are listed. No event is said to be both counted and dropped.
void Audit::check_shed() const {
  demand(report_->shed == report_->manifest.spec.shed, "promise 3: the report does not say what was shed");
  std::map<WorkerId, std::uint64_t> lacking;
  for (const auto& [id, segment] : history_.segments_of(window_)) {
    const WorkerId worker = id.second.worker;
    lacking[worker] += is_whole(id, segment) ? 0 : segment.recorded.events;
    demand(id.first % kSlicesPerWindow >= report_->shed || !report_->counted.contains(id) || lists(worker),
           "promise 3: worker {} has a slice that was shed, and is not listed", worker);
  }
  for (const auto& [worker, events] : report_->dropped_by_worker)
    demand(events <= lacking[worker], "promise 3: worker {} lacks fewer events than it is said to", worker);
}

// A job of which nothing is heard gets no reports, once it no longer waits for anybody. The launch that then opens it
// only announces that the process has left.
bool Audit::has_closed_without(const Process& process) const {
  const Standing& standing = standing_of(&process);
  if (report_ == nullptr || !standing.is_replaced()) return standing.is_replaced();
  const auto& expired = report_->manifest.expired_sources;
  return std::ranges::find_first_of(expired, process.sources) != expired.end() && !was_awaited_;
}

// Invariant 2. A report can name only the workers that it has been told of; `missed` follows for the others.
void Audit::check_registered() const {
  for (const auto& [id, segment] : history_.segments_of(window_)) {
    const Standing& standing = standing_of(segment.life->process);
    if (!standing.registered || is_whole(id, segment) || has_closed_without(*segment.life->process)) continue;
    const WorkerId worker = id.second.worker;
    demand(report_ != nullptr, "promise 3: {} is registered and lost events, and there is no report",
           segment.life->process->address);
    demand(standing.named.contains(worker) ? lists(worker) : !report_->complete,
           "promise 3: {} is registered, and its worker {} lacks slice {} and is not listed",
           segment.life->process->address, worker, id.first % kSlicesPerWindow);
  }
  for (const Process& process : history_.processes) {
    const Standing& standing = standing_of(&process);
    const auto may_close = [&](const Word& word) {
      return word.kind != WordKind::hello && word.from <= window_ && window_ <= word.to;
    };
    const auto may_have_left = [&](const Word& word) { return word.kind == WordKind::goodbye && word.from < window_; };
    if (!standing.registered || has_closed_without(process) || std::ranges::any_of(process.words, may_close) ||
        std::ranges::any_of(process.words, may_have_left)) {
      continue;
    }
    for (const WorkerId worker : standing.named) {
      demand(lists(worker), "promise 3: {} is registered and silent, and its worker {} is not listed", process.address,
             worker);
    }
  }
}

// The messages of a life that no report has show that it ran. Only those that its worker sent in its last seconds with
// events, and that nobody is known to have received, can be taken for them.
void Audit::check_messages() const {
  constexpr WindowId kLastWindows = 8;
  constexpr std::int64_t kMostOnTheirWay = 2;
  if (!report_->complete) return;
  const auto is_analysed = [this](const History::SegmentId& id) {
    const auto report = reports_.find(window_of(id.first));
    return report != reports_.end() && report->second.analysed.contains(id) && is_whole(id, history_.segments.at(id));
  };
  std::map<WorkerId, std::int64_t> unrecorded;
  for (const History::SegmentId& id : report_->analysed) {
    const auto sender = history_.senders.find(id);
    if (sender != history_.senders.end() && !is_analysed({id.first - 1, sender->second->key}))
      ++unrecorded[sender->second->key.worker];
  }
  for (auto [worker, messages] : unrecorded) {
    WindowId last = 0;
    std::int64_t unreceived = 0;
    for (auto each = history_.segments.begin(); each != history_.segments_of(window_).end(); ++each) {
      if (each->first.second.worker == worker && is_analysed(each->first)) last = window_of(each->first.first);
    }
    for (auto each = history_.segments_of(last - kLastWindows).begin(); each != history_.segments_of(last).end();
         ++each)
      unreceived += each->first.second.worker == worker && is_analysed(each->first) ? 1 : 0;
    for (auto each = history_.segments_of(last - kLastWindows).begin(); each != history_.segments_of(window_ - 1).end();
         ++each) {
      const auto sender = history_.senders.find(each->first);
      if (sender != history_.senders.end() && sender->second->key.worker == worker && is_analysed(each->first))
        --unreceived;
    }
    demand(last == window_ || messages <= kMostOnTheirWay + std::max<std::int64_t>(unreceived, 0),
           "promise 3: worker {}'s messages show that it ran, and the report is complete", worker);
  }
}

// Invariant 3.
void Audit::check_missed() const {
  for (const auto& [id, segment] : history_.segments_of(window_)) {
    const WorkerId worker = id.second.worker;
    if (is_whole(id, segment) || lists(worker) || given_up()) continue;
    std::optional<WindowId> admitted;
    for (const Word& word : segment.life->process->words) {
      const bool knows_of_it = word.workers.contains(worker) || (word.kind != WordKind::hello && word.from >= window_);
      if (word.filed > window_ && knows_of_it && (!admitted || word.filed < admitted)) admitted = word.filed;
    }
    const auto due = admitted ? reports_.lower_bound(*admitted) : reports_.end();
    if (due == reports_.end()) continue;
    const auto tells = [&](const auto& later) {
      const Report& report = later.second;
      return (report.missed.contains(worker) && report.missed_from <= window_) || report.manifest.spec.given_up;
    };
    demand(std::any_of(reports_.upper_bound(window_), std::next(due), tells),
           "promise 3: no report tells that {}'s worker {} was missed", segment.life->process->address, worker);
  }
  for (const WorkerId worker : report_ != nullptr ? report_->missed : std::set<WorkerId>())
    demand(may_have_missed(worker), "promise 3: worker {} is missed for no cause", worker);
}

bool Audit::may_have_missed(WorkerId worker) const {
  return std::ranges::any_of(lives_of(worker), [&](const Life* life) {
    const WindowId from = std::max(report_->missed_from, window_at(life->process->began - kClockSlack));
    if (life->opened >= window_start(window_)) return false;
    for (WindowId window = from; window < window_; ++window) {
      if (!has_delivered(*life->process, window)) return true;
    }
    return false;
  });
}

// Whether no life of the worker in that launch has begun, or the latest is known to have been cut short.
bool Audit::is_down(WorkerId worker, const wire::Launch& in) const {
  Nanos good_until = 0, bad_until = 0;  // of lives that run or have ended, and of the others
  for (const Life* life : lives_of(worker)) {
    if (life->opened >= close_of(window_) + kClockSlack || life->process->launch != in) continue;
    const Standing& standing = standing_of(life->process);
    const bool failed = standing.closed && life->failed < close_of(*standing.closed) - kClockSlack;
    const bool died = life->closed == kNever && life->process->stopped < window_start(window_);
    if (failed || died) {
      bad_until = std::max(bad_until, stated_until(*life).value_or(0));
    } else {
      good_until = std::max(good_until, std::min(life->closed, close_of(window_)));
    }
  }
  return good_until == 0 || good_until + kClockSlack < bad_until;
}

// Every declared worker has started and has not failed, or it is listed. One that could still join is waited for.
void Audit::check_declared() const {
  const std::uint32_t workers = report_->manifest.spec.workers;
  for (WorkerId worker = 0; worker < workers; ++worker) {
    const auto explains = [&](const Process& process) {
      const bool fits = launch() != nullptr ? process.launch == *launch() : process.launch.workers == workers;
      return fits && !is_down(worker, process.launch);
    };
    demand(lists(worker) || std::ranges::any_of(history_.processes, explains) ||
               history_.was_dismissed(worker, close_of(window_) + kClockSlack),
           "promise 3: worker {} has not started or was cut short, and is not listed", worker);
    demand(ran_throughout(worker) || !report_->seal.had_holders ||
               report_->seal.at + kClockSlack >= close_of(window_) + kPromisedGrace,
           "promise 3: worker {} could still join, and the window was sealed {} ms after its close", worker,
           (report_->seal.at - close_of(window_)) / kMillisecond);
  }
}

bool Audit::ran_throughout(WorkerId worker) const {
  std::set<SliceId> slices;
  for (const auto& [id, segment] : history_.segments_of(window_)) {
    if (id.second.worker == worker) slices.insert(id.first);
  }
  return slices.size() == kSlicesPerWindow;
}

}  // namespace holdup::sim::audit
