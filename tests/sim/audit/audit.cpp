#include "sim/audit/audit.hpp"

namespace holdup::sim::audit {

Audit::Audit(const std::string& job, const History& history, const Reports& reports, const Limits& limits)
    : job_(job), history_(history), reports_(reports), limits_(limits) {
  for (const Life& life : history.lives) lives_of_[life.key.worker].push_back(&life);
  for (const auto& [window, report] : reports) {
    for (const wire::SourceId source : report.manifest.expired_sources) expiries_.emplace(source, window);
    for (const History::SegmentId& id : report.counted) {
      const auto found = history.segments.find(id);
      require(found != history.segments.end() && found->second.sent.size() > 0, job, window,
              "promise 1: a segment was never sent");
      const Process& process = *found->second.life->process;
      if (!report.analysed.contains(id) || !is_known(process, window)) continue;
      require(launches_.try_emplace(report.manifest.spec.generation, process.launch).first->second == process.launch &&
                  process.launch.workers == report.manifest.spec.workers,
              job, window, "promise 3: a generation sums two launches");
    }
  }
}

void Audit::run() {
  if (history_.processes.empty()) return;
  WindowId last = reports_.empty() ? 0 : reports_.rbegin()->first;
  for (const auto& [id, segment] : history_.segments) {
    if (segment.acknowledged) last = std::max(last, window_of(id.first));
  }
  window_ = window_at(history_.processes.front().began);
  if (!reports_.empty()) window_ = std::min(window_, reports_.begin()->first);
  for (; window_ <= last; ++window_) {
    const auto found = reports_.find(window_);
    report_ = found == reports_.end() ? nullptr : &found->second;
    was_awaited_ = std::ranges::any_of(std::views::values(standings_),
                                       [](const Standing& each) { return each.registered && !each.is_replaced(); });
    note_relaunches();
    take_words();
    note_outlasted();
    check_acknowledged();
    if (report_ == nullptr && limits_.is_hole(window_)) continue;
    check_registered();
    check_missed();
    if (report_ != nullptr) {
      check_counts();
      check_shed();
      check_messages();
      check_overlaps();
      check_handover();
      check_replacements();
      check_expiries();
      check_declared();
      check_causes();
      check_elastic();
    }
    for (auto& [process, standing] : standings_) {
      if (!has_filed(*process, [](const Word& word) { return word.kind == WordKind::goodbye; })) continue;
      standing.registered = false;
      standing.departed = true;
    }
  }
}

bool Audit::is_given_up(WindowId window) const {
  const auto report = reports_.find(window);
  return report != reports_.end() && report->second.manifest.spec.given_up;
}

// Whether the cluster can tell whose the process's segments in that window are. After an expiry it cannot.
bool Audit::is_known(const Process& process, WindowId window) const {
  WindowId since = 0;
  for (const wire::SourceId source : process.sources) {
    for (auto [each, end] = expiries_.equal_range(source); each != end && each->second < window; ++each)
      since = std::max(since, each->second + 1);
  }
  return std::ranges::any_of(process.words, [&](const Word& word) {
    return word.filed >= since && word.filed <= window && !is_given_up(*word.filed);
  });
}

// The launch that the report is about, unless its generation never had a segment.
const wire::Launch* Audit::launch() const {
  const auto found = launches_.find(report_->manifest.spec.generation);
  return found == launches_.end() ? nullptr : &found->second;
}

// Whether the window's report has the segment as it was recorded, with all its events.
bool Audit::is_whole(const History::SegmentId& id, const History::Segment& segment) const {
  const auto report = reports_.find(window_of(id.first));
  return report != reports_.end() && report->second.counted.contains(id) &&
         segment::peek(segment.sent.view()).checksum == segment.recorded.checksum;
}

void Audit::take_words() {
  for (const Process& process : history_.processes) {
    Standing& standing = standings_[&process];
    for (const Word& word : process.words) {
      if (word.filed != window_ || given_up()) continue;
      if (standing.departed) continue;
      standing.registered = true;
      standing.heard = window_;
      standing.moved = standing.succeeded = standing.outlasted = false;
      standing.named.insert(word.workers.begin(), word.workers.end());
      if (word.kind == WordKind::hello) continue;
      standing.closed = window_;
      standing.closed_generation = report_ != nullptr ? report_->manifest.spec.generation : 0;
    }
    if (process.launch.is_elastic()) drop_forgotten_workers(process, standing);
  }
}

// An elastic process may stop naming a worker, but not one that runs.
void Audit::drop_forgotten_workers(const Process& process, Standing& standing) const {
  for (const Word& word : process.words) {
    if (word.kind == WordKind::hello || word.from != window_) continue;
    std::erase_if(standing.named, [&](WorkerId worker) { return !word.workers.contains(worker); });
    for (const auto& [id, segment] : history_.segments_of(window_)) {
      demand(segment.life->process != &process || word.workers.contains(id.second.worker),
             "promise 3: {} does not name its worker {}", process.address, id.second.worker);
    }
  }
}

bool Audit::has_delivered(const Process& process, WindowId window) const {
  if (is_given_up(window)) return false;
  for (const auto& [id, segment] : history_.segments_of(window)) {
    if (segment.life->process == &process && !(segment.acknowledged && is_whole(id, segment))) return false;
  }
  return std::ranges::any_of(process.words,
                             [&](const Word& word) { return word.kind != WordKind::hello && word.filed == window; });
}

// The latest time until which the life has certainly been stated to run, if it has been stated at all.
std::optional<Nanos> Audit::stated_until(const Life& life) const {
  const Standing& standing = standing_of(life.process);
  if (!standing.closed || life.opened + kClockSlack >= close_of(*standing.closed)) return std::nullopt;
  return std::min(life.closed, close_of(*standing.closed));
}

const std::vector<const Life*>& Audit::lives_of(WorkerId worker) const {
  static const std::vector<const Life*> kNone;
  const auto found = lives_of_.find(worker);
  return found == lives_of_.end() ? kNone : found->second;
}

}  // namespace holdup::sim::audit
