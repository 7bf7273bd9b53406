#include "sim/invariants.hpp"

#include <algorithm>
#include <ranges>

#include "sim/vouch_invariants.hpp"

namespace holdup::sim {
namespace {

using Life = History::Life;
using Process = History::Process;
using Word = History::Word;
using WordKind = wire::Statement::Kind;

constexpr Nanos kLostIsListedFor = 5 * kSecond;  // after its dismissal
constexpr Nanos kMoment = 10 * kMillisecond;

Nanos close_of(WindowId window) { return window_start(window + 1); }

// What the cluster has acknowledged and announced of one process, up to the window that is being checked.
struct Standing {
  bool registered = false;  // it has a statement acknowledged since it last expired, and has not departed
  bool departed = false;
  std::set<WorkerId> named;             // by those statements
  std::optional<WindowId> heard;        // the last window with an acknowledged statement
  std::optional<WindowId> closed;       // the last window with an acknowledged watermark or goodbye
  std::optional<WindowId> expired;      // the last that announced its expiry
  std::optional<WindowId> out;          // the last in which it expired or was replaced
  std::uint32_t closed_generation = 0;  // that of `closed`

  bool moved = false;           // since it was last heard, others have run all its workers
  bool was_relaunched = false;  // as it expired

  bool is_replaced() const { return registered && out > heard; }
};

class Audit {
 public:
  Audit(const std::string& job, const History& history, const Reports& reports, const Limits& limits)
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
        require(
            launches_.try_emplace(report.manifest.spec.generation, process.launch).first->second == process.launch &&
                process.launch.workers == report.manifest.spec.workers,
            job, window, "promise 3: a generation sums two launches");
      }
    }
  }

  void run() {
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
      check_acknowledged();
      if (report_ == nullptr && limits_.is_hole(window_)) continue;
      check_registered();
      check_missed();
      if (report_ != nullptr) {
        check_counts();
        check_shed();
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

 private:
  template <class... Arguments>
  void demand(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    require(condition, job_, window_, format, std::forward<Arguments>(arguments)...);
  }

  bool given_up() const { return is_given_up(window_); }
  bool lists(WorkerId worker) const { return report_ != nullptr && report_->lists(worker); }
  const Standing& standing_of(const Process* process) const { return standings_.at(process); }

  bool is_given_up(WindowId window) const {
    const auto report = reports_.find(window);
    return report != reports_.end() && report->second.manifest.spec.given_up;
  }

  // Whether the cluster can tell whose the process's segments in that window are. After an expiry it cannot.
  bool is_known(const Process& process, WindowId window) const {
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
  const wire::Launch* launch() const {
    const auto found = launches_.find(report_->manifest.spec.generation);
    return found == launches_.end() ? nullptr : &found->second;
  }

  template <class Test>
  bool has_filed(const Process& process, Test test) const {
    const auto counts = [&](const Word& word) { return word.filed == window_ && test(word); };
    return !given_up() && std::ranges::any_of(process.words, counts);
  }

  // Whether the window's report has the segment as it was recorded, with all its events.
  bool is_whole(const History::SegmentId& id, const History::Segment& segment) const {
    const auto report = reports_.find(window_of(id.first));
    return report != reports_.end() && report->second.counted.contains(id) &&
           segment::peek(segment.sent.view()).checksum == segment.recorded.checksum;
  }

  // A launch has been followed by a new one if another has the job. So has one with no name, or that has let all its
  // processes go, or whose coordinator has spoken since, if a process may have joined it while no member was heard.
  void note_relaunches() {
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
      if ((begins_alone && (process.launch.run.empty() || may_have_let_all_go(process.launch))) ||
          launch() == nullptr || *launch() != process.launch)
        last = window_;
      if (may_speak && may_coordinate(process)) last = std::max(last, alone);
    }
  }

  bool may_coordinate(const Process& process) const {
    return process.coordinated_from <= report_->seal.at ||
           std::ranges::count(history_.vouches, &process, &History::Vouch::coordinator) > 0;
  }

  // Whether its coordinators have dismissed or released every process that the cluster surely knows of, and some.
  bool may_have_let_all_go(const wire::Launch& in) const {
    std::map<WorkerId, bool> let_go;
    for (const History::Vouch& vouch : history_.vouches) {
      const bool is_dismissed = vouch.is_dismissed() && vouch.until <= report_->seal.at;
      if (vouch.coordinator->launch == in && (is_dismissed || is_remembered(vouch)))
        let_go[vouch.first] |= is_dismissed;
    }
    return !let_go.empty() && std::ranges::all_of(std::views::values(let_go), std::identity());
  }

  bool is_remembered(const History::Vouch& vouch) const {
    const auto last = relaunches_.find({vouch.coordinator->launch.run, vouch.coordinator->launch.workers});
    return was_told(vouch, vouch.began, reports_, window_ - 1) &&
           (last == relaunches_.end() || last->second < last_closed(*vouch.coordinator, reports_, window_ - 1));
  }

  WindowId& relaunched(const wire::Launch& in) { return relaunches_[{in.run, in.workers}]; }

  void take_words() {
    for (const Process& process : history_.processes) {
      Standing& standing = standings_[&process];
      for (const Word& word : process.words) {
        if (word.filed != window_ || given_up()) continue;
        if (standing.departed) continue;
        standing.registered = true;
        standing.heard = window_;
        standing.moved = false;
        standing.named.insert(word.workers.begin(), word.workers.end());
        if (word.kind == WordKind::hello) continue;
        standing.closed = window_;
        standing.closed_generation = report_ != nullptr ? report_->manifest.spec.generation : 0;
      }
      if (process.launch.is_elastic()) drop_forgotten_workers(process, standing);
    }
  }

  // An elastic process may stop naming a worker, but not one that runs.
  void drop_forgotten_workers(const Process& process, Standing& standing) const {
    for (const Word& word : process.words) {
      if (word.kind == WordKind::hello || word.from != window_) continue;
      std::erase_if(standing.named, [&](WorkerId worker) { return !word.workers.contains(worker); });
      for (const auto& [id, segment] : history_.segments_of(window_)) {
        demand(segment.life->process != &process || word.workers.contains(id.second.worker),
               "promise 3: {} does not name its worker {}", process.address, id.second.worker);
      }
    }
  }

  // Invariant 1.
  void check_acknowledged() const {
    for (const auto& [id, segment] : history_.segments_of(window_)) {
      if (!segment.acknowledged) continue;
      demand(report_ != nullptr, "promise 1: acknowledged events have no report");
      demand(report_->counted.contains(id) || given_up(),
             "promise 1: the report lacks worker {}'s acknowledged slice {}", id.second.worker,
             id.first % kSlicesPerWindow);
    }
  }

  void check_counts() const {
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
           "promise 1: the report counts {} events, {} of them refused, and its segments have {} and {}",
           report_->events, report_->refused_events, all, refused);
    demand(report_->complete == (report_->missing.empty() && !given_up()), "promise 3: `complete` is wrong");
  }

  // Nobody has read what was shed, so its workers are listed. No event is said to be both counted and dropped.
  void check_shed() const {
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
  bool has_closed_without(const Process& process) const {
    const Standing& standing = standing_of(&process);
    if (report_ == nullptr || !standing.is_replaced()) return standing.is_replaced();
    const auto& expired = report_->manifest.expired_sources;
    return std::ranges::find_first_of(expired, process.sources) != expired.end() && !was_awaited_;
  }

  // Invariant 2. A report can name only the workers that it has been told of; `missed` follows for the others.
  void check_registered() const {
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
      const auto may_have_left = [&](const Word& word) {
        return word.kind == WordKind::goodbye && word.from < window_;
      };
      if (!standing.registered || has_closed_without(process) || std::ranges::any_of(process.words, may_close) ||
          std::ranges::any_of(process.words, may_have_left)) {
        continue;
      }
      for (const WorkerId worker : standing.named) {
        demand(lists(worker), "promise 3: {} is registered and silent, and its worker {} is not listed",
               process.address, worker);
      }
    }
  }

  // Invariant 3.
  void check_missed() const {
    for (const auto& [id, segment] : history_.segments_of(window_)) {
      const WorkerId worker = id.second.worker;
      if (is_whole(id, segment) || lists(worker) || given_up()) continue;
      std::optional<WindowId> admitted;
      for (const Word& word : segment.life->process->words) {
        const bool knows_of_it =
            word.workers.contains(worker) || (word.kind != WordKind::hello && word.from >= window_);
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

  bool may_have_missed(WorkerId worker) const {
    return std::ranges::any_of(lives_of(worker), [&](const Life* life) {
      const WindowId from = std::max(report_->missed_from, window_at(life->process->began - kClockSlack));
      if (life->opened >= window_start(window_)) return false;
      for (WindowId window = from; window < window_; ++window) {
        if (!has_delivered(*life->process, window)) return true;
      }
      return false;
    });
  }

  bool has_delivered(const Process& process, WindowId window) const {
    if (is_given_up(window)) return false;
    for (const auto& [id, segment] : history_.segments_of(window)) {
      if (segment.life->process == &process && !(segment.acknowledged && is_whole(id, segment))) return false;
    }
    return std::ranges::any_of(process.words,
                               [&](const Word& word) { return word.kind != WordKind::hello && word.filed == window; });
  }

  // Where two sources overlap on a worker, the older is analysed, and the rest is listed as refused.
  void check_overlaps() const {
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
        return overlaps(other) && other->life->process->began < process.began - kClockSlack &&
               !segment.recorded.final &&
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
  void check_takeover() const {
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
  void check_handover() const {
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

  const Process& silent_process(wire::SourceId source) const {
    const auto process =
        std::ranges::find_if(history_.processes, [&](const Process& each) { return each.sources.contains(source); });
    demand(process != history_.processes.end(), "promise 3: a source is given up that never was");
    const Standing& standing = standing_of(&*process);
    demand(standing.heard != window_ && !standing.departed, "promise 3: {} is given up, and is not silent",
           process->address);
    return *process;
  }

  // Whether the launch has lost the job, or another of its processes has run the worker since this one last said so.
  bool has_moved(const Process& process, WorkerId worker) const {
    if (launch() == nullptr || process.launch != *launch()) return true;
    Nanos own = 0;
    for (const Life* life : lives_of(worker)) {
      if (life->process == &process) own = std::max(own, stated_until(*life).value_or(0));
    }
    return std::ranges::any_of(lives_of(worker), [&](const Life* life) {
      return life->process != &process && life->process->launch == process.launch &&
             life->opened < close_of(window_) + kClockSlack &&
             std::min(life->closed, life->process->stopped) >= own - kClockSlack;
    });
  }

  bool has_outlasted_its_lease(const Standing& standing) const {
    return !standing.heard || window_ - *standing.heard >= limits_.lease;
  }

  // Being absent ends the wait for a process, and excuses nothing else.
  void check_replacements() {
    for (auto& [process, standing] : standings_) {
      const auto is_taken = [&, process = process](WorkerId worker) { return has_moved(*process, worker); };
      standing.moved |= standing.heard < window_ && std::ranges::all_of(standing.named, is_taken);
    }
    for (const wire::SourceId source : report_->manifest.replaced_sources) {
      const Process& process = silent_process(source);
      const Standing& standing = standing_of(&process);
      for (const WorkerId worker : standing.named) {
        demand(
            has_moved(process, worker) || is_written_off(process, worker, 0, true) || has_outlasted_its_lease(standing),
            "promise 3: {} is no longer waited for, and still has {}", process.address, worker);
      }
      standings_.at(&process).out = window_;
    }
  }

  // A silent source leaves the roster only if it is dead, dismissed or launched anew. Unless it was dismissed, or is
  // both of the others, it is first listed for a minute.
  void check_expiries() {
    for (const wire::SourceId source : report_->manifest.expired_sources) {
      const Process& process = silent_process(source);
      Standing& standing = standings_.at(&process);
      const bool is_dead = process.stopped < close_of(window_) + kClockSlack;
      const bool is_relaunched = standing.moved || relaunched(process.launch) > standing.heard;
      const bool is_ordered_out = std::ranges::any_of(history_.lives, [&](const Life& life) {
        return life.process == &process && history_.was_dismissed(life.key.worker, report_->seal.at);
      });
      for (const WorkerId worker : standing.named) {
        demand(report_->expired.contains(worker), "promise 3: the expiry of worker {} is not announced", worker);
        const bool is_let_go = has_outlasted_its_lease(standing) || is_written_off(process, worker, 0, true);
        demand((is_dead && is_relaunched) || ((is_dead || is_relaunched) && is_let_go) || is_ordered_out ||
                   is_written_off(process, worker, is_relaunched || standing.is_replaced() ? 0 : kLostIsListedFor),
               "promise 3: {} leaves the roster with no right to, with worker {}", process.address, worker);
      }
      standing.registered = false;
      standing.was_relaunched = is_relaunched;
      standing.named.clear();
      standing.expired = standing.out = window_;
    }
  }

  bool is_written_off(const Process& process, WorkerId worker, Nanos if_lost, bool or_released = false) const {
    return std::ranges::any_of(history_.vouches, [&](const History::Vouch& vouch) {
      const Nanos listed_for = vouch.dismissal == wire::Dismissal::lost ? if_lost : 0;
      return vouch.coordinator->launch == process.launch && vouch.covers(worker) &&
             (vouch.has_left() || (or_released && vouch.released)) && vouch.until + listed_for < close_of(window_);
    });
  }

  // In an elastic launch, a life that failed is listed until a report announces otherwise, which takes a minute or a
  // dismissal.
  void check_elastic() {
    check_vouches(history_, reports_, *report_, launch(), [this](const wire::Launch& in) { return relaunched(in); });
    if (launch() != nullptr && launch()->is_elastic()) {
      for (const auto& [worker, lives] : lives_of_) {
        const Life& last = *lives.back();
        const Standing& standing = standing_of(last.process);
        const auto is_elsewhere = [&](const Life* life) { return life->process != last.process; };
        if (last.process->launch != *launch() || !standing.closed || last.failed >= close_of(*standing.closed) ||
            std::ranges::any_of(lives, is_elsewhere))
          continue;
        const auto as_it_failed = reports_.find(window_at(last.closed));
        if (as_it_failed == reports_.end() ||
            as_it_failed->second.manifest.spec.generation != report_->manifest.spec.generation)
          continue;
        demand(lists(worker) || announced_[worker] >= as_it_failed->first,
               "promise 3: worker {} was cut short, and is not listed", worker);
        demand(lists(worker) || is_written_off(*last.process, worker, kLostIsListedFor, true) || standing.out ||
                   history_.was_dismissed(worker, report_->seal.at) ||
                   window_ - window_at(last.closed) >= limits_.lease,
               "promise 3: worker {} is written off early", worker);
      }
    }
    for (const WorkerId worker : report_->expired) announced_[worker] = window_;
  }

  // The latest time until which the life has certainly been stated to run, if it has been stated at all.
  std::optional<Nanos> stated_until(const Life& life) const {
    const Standing& standing = standing_of(life.process);
    if (!standing.closed || life.opened + kClockSlack >= close_of(*standing.closed)) return std::nullopt;
    return std::min(life.closed, close_of(*standing.closed));
  }

  // Whether no life of the worker in that launch has begun, or the latest is known to have been cut short.
  bool is_down(WorkerId worker, const wire::Launch& in) const {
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
  void check_declared() const {
    const std::uint32_t workers = report_->manifest.spec.workers;
    for (WorkerId worker = 0; worker < workers; ++worker) {
      const auto explains = [&](const Process& process) {
        const bool fits = launch() != nullptr ? process.launch == *launch() : process.launch.workers == workers;
        return fits && !is_down(worker, process.launch);
      };
      demand(lists(worker) || std::ranges::any_of(history_.processes, explains) ||
                 history_.was_dismissed(worker, report_->seal.at),
             "promise 3: worker {} has not started or was cut short, and is not listed", worker);
      demand(ran_throughout(worker) || !report_->seal.had_holders ||
                 report_->seal.at + kClockSlack >= close_of(window_) + kPromisedGrace,
             "promise 3: worker {} could still join, and the window was sealed {} ms after its close", worker,
             (report_->seal.at - close_of(window_)) / kMillisecond);
    }
  }

  bool ran_throughout(WorkerId worker) const {
    std::set<SliceId> slices;
    for (const auto& [id, segment] : history_.segments_of(window_)) {
      if (id.second.worker == worker) slices.insert(id.first);
    }
    return slices.size() == kSlicesPerWindow;
  }

  // Invariant 4.
  void check_causes() const {
    for (const auto& [worker, reason] : report_->missing) {
      demand(given_up() || lost_events(worker) || may_be_silent(worker) || may_be_down(worker) || may_be_owed(worker) ||
                 ran_unrecorded(worker),
             "promise 3: worker {} is listed as {} for no cause", worker, reason);
    }
  }

  bool lost_events(WorkerId worker) const {
    const auto window = history_.segments_of(window_);
    return std::any_of(window.begin(), window.end(), [&](const auto& each) {
      const auto& [id, segment] = each;
      const bool shed = id.first % kSlicesPerWindow < report_->shed;
      return id.second.worker == worker && (shed || !is_whole(id, segment) || !report_->analysed.contains(id));
    });
  }

  // Whether it has lately sent messages that no report has the sends of. The others' receives may then list it.
  bool ran_unrecorded(WorkerId worker) const {
    const auto runs_on = [&](const History::SegmentId& id) {
      return id.second.worker == worker && id.first + 1 == first_slice(window_ + 1) &&
             !history_.segments.at(id).recorded.final;
    };
    if (!report_->heard.contains(worker) || std::ranges::any_of(report_->analysed, runs_on)) return false;
    const auto is_unrecorded = [&](const auto& each) {
      const auto report = reports_.find(window_of(each.first.first));
      return each.first.second.worker == worker &&
             (!is_whole(each.first, each.second) || !report->second.analysed.contains(each.first));
    };
    const WindowId from = window_ - limits_.lease - 1;
    const auto unborn = history_.heard_unborn.lower_bound({worker, from});
    if (unborn != history_.heard_unborn.end() && *unborn <= std::pair(worker, window_)) return true;
    return std::any_of(history_.segments_of(from).begin(), history_.segments_of(window_).end(), is_unrecorded);
  }

  // Whether a process that has had the worker may be in the cluster's table, and has not closed the window.
  bool may_be_silent(WorkerId worker) const {
    return std::ranges::any_of(lives_of(worker), [&](const Life* life) {
      const Standing& standing = standing_of(life->process);
      if (standing.departed || standing.closed == window_ || life->opened > report_->seal.at) return false;
      const bool has_left = standing.expired && standing.expired < window_ && !has_launch_returned(*life->process);
      const WindowId since = has_left ? *standing.expired + 1 : 0;
      return std::ranges::any_of(life->process->words, [&](const Word& word) {
        return word.sent <= report_->seal.at && word.from <= window_ && word.to >= since;
      });
    });
  }

  // Whether the process left by a new launch, and another of its own launch may have been heard again after that began.
  bool has_launch_returned(const Process& process) const {
    const Standing& standing = standing_of(&process);
    return standing.was_relaunched && std::ranges::any_of(history_.processes, [&](const Process& other) {
             const auto closes_later = [&](const Word& word) {
               return word.kind != WordKind::hello && word.sent <= report_->seal.at && word.from <= window_ &&
                      word.from > *standing.expired;
             };
             return &other != &process && other.launch == process.launch && standing_of(&other).out &&
                    std::ranges::any_of(other.words, closes_later);
           });
  }

  bool may_have_failed(WorkerId worker) const {
    return std::ranges::any_of(lives_of(worker), [&](const Life* life) {
      return life->failed <= report_->seal.at && life->closed < close_of(window_) + kClockSlack;
    });
  }

  // Whether the worker is the first of a block that is vouched for, and no process is known to have answered for that.
  bool may_be_owed(WorkerId worker) const {
    return std::ranges::any_of(history_.vouches, [&](const History::Vouch& vouch) {
      if (vouch.first != worker || vouch.began >= close_of(window_)) return false;
      if (vouch.has_left() && vouch.until + kLostIsListedFor < window_start(window_) &&
          was_told(vouch, vouch.until, reports_, window_ - 1))
        return false;
      return is_reused(history_, vouch) ||
             std::ranges::none_of(tenants_of(history_, vouch), [&](const Process* tenant) {
               const Standing& standing = standing_of(tenant);
               const auto is_there = [&](const Word& word) {
                 return word.kind != WordKind::hello && word.filed == standing.closed &&
                        std::ranges::any_of(word.workers, [&](WorkerId each) { return vouch.covers(each); });
               };
               return std::ranges::any_of(tenant->words, is_there) && standing.closed &&
                      (standing.closed == window_ ||
                       (was_told(vouch, vouch.began, reports_, *standing.closed) &&
                        relaunches_.at({tenant->launch.run, tenant->launch.workers}) < standing.closed));
             });
    });
  }

  // The windows under which a process's statements may first have told of the life, and had surely done so.
  std::pair<WindowId, WindowId> first_heard(const Life& life) const {
    std::pair<WindowId, WindowId> windows{window_ + 1, window_ + 1};
    for (const Word& word : life.process->words) {
      if (word.sent < life.opened || !word.workers.contains(life.key.worker)) continue;
      const bool closes = word.kind != WordKind::hello && word.filed >= window_at(life.opened + kClockSlack);
      if (closes && !is_given_up(*word.filed)) windows.second = std::min(windows.second, *word.filed);
      windows.first = std::min(windows.first, std::max(word.from, window_at(life.opened - kClockSlack)));
    }
    return windows;
  }

  // The cluster trusts no clock to order two processes' lives. A life that is over mends another process's failure only
  // if the cluster heard of it in a window in which it ran, and had heard of the other life in an earlier one.
  bool is_known_to_have_recovered(WorkerId worker) const {
    const auto is_counted = [&](const Life* life) {
      return life->process->launch == *launch() && life->opened < close_of(window_);
    };
    return std::ranges::any_of(lives_of(worker), [&](const Life* good) {
      if (!is_counted(good) || good->failed != kNever ||
          standing_of(good->process).out > standing_of(good->process).closed)
        return false;
      if (good->closed >= close_of(window_) + kClockSlack) return standing_of(good->process).closed == window_;
      const auto [earliest, surely] = first_heard(*good);
      return surely <= window_at(good->closed - kClockSlack) &&
             std::ranges::none_of(lives_of(worker), [&, earliest = earliest](const Life* other) {
               return other != good && is_counted(other) &&
                      (other->process == good->process
                           ? other->opened > good->opened
                           : first_heard(*other).second >= earliest || standing_of(other->process).out >= earliest);
             });
    });
  }

  // Whether the worker is declared, and may be thought never to have started, or to have failed or expired last.
  bool may_be_down(WorkerId worker) const {
    if (report_->manifest.spec.is_elastic()) return may_have_failed(worker);
    if (worker >= report_->manifest.spec.workers) return false;
    if (launch() == nullptr) return true;
    std::optional<Nanos> good_until, bad_until;
    for (const Life* life : lives_of(worker)) {
      if (life->process->launch != *launch() || life->opened >= close_of(window_) + kClockSlack) continue;
      const Standing& standing = standing_of(life->process);
      const bool end_stated = standing.closed && life->closed < close_of(*standing.closed);
      const bool expired = standing.out && !end_stated && standing.closed < standing.out;
      if (expired || (life->failed <= report_->seal.at && life->closed < close_of(window_) + kClockSlack)) {
        bad_until =
            std::max(bad_until.value_or(0), std::min({life->closed, life->process->stopped, close_of(window_)}));
      } else if (standing.closed_generation == report_->manifest.spec.generation) {
        good_until = std::max(good_until, stated_until(*life));
      }
    }
    return !good_until ||
           (bad_until && (*bad_until + kClockSlack >= *good_until || !is_known_to_have_recovered(worker)));
  }

  const std::vector<const Life*>& lives_of(WorkerId worker) const {
    static const std::vector<const Life*> kNone;
    const auto found = lives_of_.find(worker);
    return found == lives_of_.end() ? kNone : found->second;
  }

  const std::string& job_;
  const History& history_;
  const Reports& reports_;
  const Limits& limits_;
  std::multimap<wire::SourceId, WindowId> expiries_;
  std::map<WorkerId, std::vector<const Life*>> lives_of_;
  std::map<std::uint32_t, wire::Launch> launches_;  // by generation
  std::map<const Process*, Standing> standings_;
  std::map<std::pair<std::string, std::uint32_t>, WindowId> relaunches_, began_alone_;
  std::map<WorkerId, WindowId> announced_;  // the last report that had each under `expired`
  bool was_awaited_ = false;                // any process, as the window began
  WindowId window_ = 0;
  const Report* report_ = nullptr;  // its own, if it has one
};

}  // namespace

void check_invariants(const std::string& job, const History& history, const Reports& reports, const Limits& limits) {
  Audit(job, history, reports, limits).run();
}

}  // namespace holdup::sim
