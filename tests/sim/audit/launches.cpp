// One launch is analysed at a time, and one source of each worker.
#include "sim/audit/audit.hpp"

namespace holdup::sim::audit {

// A launch has been followed by a new one if another has the job. So has one with no name, or that has let all its
// processes go, or in which a new coordinator has spoken since, if a process may have joined it while no member was
// heard.
void Audit::note_relaunches() {
  if (report_ == nullptr) return;
  for (const Process& process : history_.processes) {
    const auto may_be_filed = [&](const Word& word) {
      return word.from <= window_ && window_ <= word.to && word.sent <= report_->seal.at;
    };
    const auto is_heard = [&](const Process& other) {
      const auto outlasts_start = [&](const Life& life) {
        return life.process == &other && life.closed > process.began + 2 * kClockSlack;
      };
      const auto is_goodbye = [](const Word& word) { return word.kind == WordKind::goodbye; };
      return other.launch == process.launch && standings_[&other].registered &&
             has_filed(other, [](const Word&) { return true; }) &&
             (std::ranges::none_of(other.words,
                                   [&](const Word& word) { return is_goodbye(word) && may_be_filed(word); }) ||
              (has_filed(other, is_goodbye) && std::ranges::any_of(history_.lives, outlasts_start)));
    };
    const bool may_speak = std::ranges::any_of(process.words, may_be_filed);
    const bool begins_alone =
        !standings_[&process].registered && may_speak && std::ranges::none_of(history_.processes, is_heard);
    WindowId& last = relaunched(process.launch);
    WindowId& alone = began_alone_[{process.launch.run, process.launch.workers}];
    if (begins_alone) alone = window_;
    Standing& standing = standings_[&process];
    standing.began_alone |= begins_alone;
    if (!standing.registered) standing.joined_after = alone;
    if ((begins_alone && (process.launch.run.empty() || may_have_let_all_go(process.launch))) || launch() == nullptr ||
        *launch() != process.launch)
      last = window_;
    if (may_coordinate(process)) last = std::max(last, standing.joined_after);
  }
}

// Another of its launch has closed two windows in a row, of which nothing of it can have reached the cluster.
void Audit::note_outlasted() {
  const auto previous = reports_.find(window_ - 1);
  if (report_ == nullptr || previous == reports_.end() || !report_->seal.had_holders ||
      !previous->second.seal.had_holders || given_up() || is_given_up(window_ - 1))
    return;
  for (auto& [process, standing] : standings_) {
    const auto may_be_there = [&](const Word& word) {
      return word.from <= window_ && word.to >= window_ - 1 && word.sent <= report_->seal.at;
    };
    const auto is_its_own = [&, process = process](const History::SegmentId& id) {
      return history_.segments.at(id).life->process == process;
    };
    const auto goes_on = [&, process = process](const Process& other) {
      return other.launch == process->launch && standings_.at(&other).closed == window_;
    };
    if (std::ranges::any_of(process->words, may_be_there) || std::ranges::any_of(report_->counted, is_its_own) ||
        std::ranges::any_of(previous->second.counted, is_its_own)) {
      standing.outlasted = false;
    } else if (standing.registered && began_alone_[{process->launch.run, process->launch.workers}] <= standing.heard) {
      standing.outlasted |= std::ranges::any_of(history_.processes, goes_on);
    }
  }
}

// Whether the launch that takes the process off the roster may have begun after its own. Unless a coordinator says so,
// a launch with no name is not begun anew for one that it had gone on without.
bool Audit::is_followed(const Process& process) const {
  Nanos began = process.began;
  for (const Process& other : history_.processes) {
    if (other.launch == process.launch) began = std::min(began, other.began);
  }
  const Standing& standing = standing_of(&process);
  return std::ranges::any_of(history_.processes, [&](const Process& other) {
    if (&other == &process || other.began > report_->seal.at) return false;
    if (other.launch != process.launch) return other.began + kClockSlack > began && standing_of(&other).began_alone;
    return began_alone_.at({other.launch.run, other.launch.workers}) >= standing.heard &&
           (!standing.outlasted || other.coordinated_from <= report_->seal.at ||
            std::ranges::count(history_.vouches, &other, &History::Vouch::coordinator) > 0);
  });
}

// Whether the window may have a watermark or goodbye in which it speaks as a coordinator.
bool Audit::may_coordinate(const Process& process) const {
  Nanos from = process.coordinated_from;
  for (const History::Vouch& vouch : history_.vouches) {
    if (vouch.coordinator == &process) from = std::min(from, vouch.began);
  }
  return std::ranges::any_of(process.words, [&](const Word& word) {
    return word.kind != WordKind::hello && word.from <= window_ && window_ <= word.to &&
           word.sent <= report_->seal.at && from <= report_->seal.at;
  });
}

// Whether its coordinators have dismissed or released every process that the cluster surely knows of, and some.
bool Audit::may_have_let_all_go(const wire::Launch& in) const {
  std::map<WorkerId, bool> let_go;
  for (const History::Vouch& vouch : history_.vouches) {
    const bool is_dismissed = vouch.is_dismissed() && vouch.until <= report_->seal.at;
    if (vouch.coordinator->launch == in && (is_dismissed || is_remembered(vouch))) let_go[vouch.first] |= is_dismissed;
  }
  return !let_go.empty() && std::ranges::all_of(std::views::values(let_go), std::identity());
}

bool Audit::is_remembered(const History::Vouch& vouch) const {
  const auto last = relaunches_.find({vouch.coordinator->launch.run, vouch.coordinator->launch.workers});
  return was_told(vouch, vouch.began, reports_, window_ - 1) &&
         (last == relaunches_.end() || last->second < last_closed(*vouch.coordinator, reports_, window_ - 1));
}

// Where two sources overlap on a worker, the older is analysed, and the rest is listed as refused.
void Audit::check_overlaps() const {
  std::map<std::pair<SliceId, WorkerId>, std::vector<const History::Segment*>> running;  // through the slice's end
  for (const History::SegmentId& id : report_->counted) {
    const History::Segment& segment = history_.segments.at(id);
    if (!segment.recorded.final) running[{id.first, id.second.worker}].push_back(&segment);
  }
  auto may_displace = running;  // so does a segment that its source has shed
  for (const auto& [id, segment] : history_.segments_of(window_)) {
    if (id.first % kSlicesPerWindow < report_->shed) may_displace[{id.first, id.second.worker}].push_back(&segment);
  }
  for (const History::SegmentId& id : report_->counted) {
    const History::Segment& segment = history_.segments.at(id);
    const Process& process = *segment.life->process;
    const std::vector<const History::Segment*>& beside = running[{id.first, id.second.worker}];
    const Life& life = *segment.life;
    const auto overlaps = [&](const History::Segment* other) {
      return other->life->process != &process && other->life->process->launch == process.launch &&
             other->life->process->began < process.began + kClockSlack && other->life->opened < life.closed;
    };
    // A worker that moves may be in both processes for a moment.
    const auto displaces = [&](const History::Segment* other) {
      return overlaps(other) && other->life->process->began < process.began - kClockSlack && !segment.recorded.final &&
             std::max(life.opened, other->life->opened) < slice_start(id.first + 1) - kMoment;
    };
    const WorkerId worker = id.second.worker;
    const auto is_stranger = [&](const History::Segment* each) { return !is_known(*each->life->process, window_); };
    const bool ranked = !is_stranger(&segment) && std::ranges::none_of(beside, is_stranger) && !given_up();
    if (report_->analysed.contains(id)) {
      demand(std::ranges::none_of(beside, displaces) || (!ranked && lists(worker)),
             "promise 3: two sources of worker {} are summed", worker);
      continue;
    }
    demand(lists(worker), "promise 3: worker {} is set aside and not listed", worker);
    demand(!ranked || launch() == nullptr || process.launch != *launch() ||
               std::ranges::any_of(may_displace[{id.first, worker}], overlaps),
           "promise 3: worker {}'s slice {} is set aside for no cause", worker, id.first % kSlicesPerWindow);
  }
  demand(report_->analysed.empty() == report_->counted.empty(), "promise 3: all is set aside, and nothing analysed");
  if (launch() != nullptr) check_takeover();
}

// A newer run that runs all its workers is never set aside for an older one.
void Audit::check_takeover() const {
  std::map<std::pair<std::string, std::uint32_t>, std::set<std::pair<SliceId, WorkerId>>> present;
  bool any_stranger = false;
  for (const History::SegmentId& id : report_->counted) {
    const wire::Launch& its = history_.segments.at(id).life->process->launch;
    present[{its.run, its.workers}].emplace(id.first, id.second.worker);
    any_stranger |= !is_known(*history_.segments.at(id).life->process, window_);
  }
  const auto in_slice = [this](const auto& slices, int slice) {
    return std::ranges::count(slices, first_slice(window_) + slice, &std::pair<SliceId, WorkerId>::first);
  };
  for (const auto& [name, slices] : present) {
    const wire::Launch other{name.first, name.second};
    if (other.run.empty() || launch()->run.empty() || other.run == launch()->run) continue;
    if (slices.size() < std::size_t{other.workers} * kSlicesPerWindow) continue;
    // An elastic one has to begin the window with the most. It begins after whatever its sources shed.
    const auto has_more = [&, &own = slices](const auto& each) {
      return std::ranges::any_of(std::views::iota(0, report_->shed + 1),
                                 [&](int slice) { return in_slice(each.second, slice) > in_slice(own, slice); });
    };
    if (other.is_elastic() && (std::ranges::any_of(present, has_more) || any_stranger)) continue;
    Nanos other_began = kNever, analysed_began = 0;
    for (const Process& process : history_.processes) {
      if (process.launch == other) other_began = std::min(other_began, process.began);
      if (process.launch == *launch() && process.began < close_of(window_))
        analysed_began = std::max(analysed_began, process.began);
    }
    demand(other_began < analysed_began + kClockSlack, "promise 3: the newer run '{}' runs whole, and is set aside",
           other.run);
  }
}

// A launch that takes over is a restart if the last one had broken down before it began, and otherwise a handover.
void Audit::check_handover() const {
  const auto previous = reports_.find(report_->manifest.previous);
  if (previous == reports_.end() || launch() == nullptr) return;
  const auto old = launches_.find(previous->second.manifest.spec.generation);
  if (old == launches_.end() || old->second == *launch()) return;
  Nanos began = kNever;
  for (const Process& process : history_.processes) {
    if (process.launch == *launch()) began = std::min(began, process.began);
  }
  bool died = false, troubled = false;
  for (const Life& life : history_.lives) {
    const Process& process = *life.process;
    if (process.launch != old->second || life.opened > report_->seal.at) continue;
    const Standing& standing = standing_of(&process);
    died |= standing.registered && !standing.is_replaced() &&
            process.stopped < std::min(began, window_start(window_)) - kClockSlack &&
            std::ranges::count(process.words, WordKind::goodbye, &Word::kind) == 0;
    troubled |= life.failed != kNever || standing.out;
    for (WindowId window = previous->first; window <= window_; ++window)
      troubled |= !has_delivered(process, window) && !(standing.departed && standing.closed < window);
  }
  demand(!died || !report_->manifest.spec.handed_over, "promise 3: a crash is called a handover");
  demand(troubled || report_->manifest.spec.handed_over, "promise 3: a handover is called a crash");
}

}  // namespace holdup::sim::audit
