// Goes through a job's windows in order, and checks the rules of invariants.hpp in each.
#pragma once

#include <algorithm>
#include <ranges>

#include "sim/invariants.hpp"
#include "sim/vouch_invariants.hpp"

namespace holdup::sim::audit {

using Life = History::Life;
using Process = History::Process;
using Word = History::Word;
using WordKind = wire::Statement::Kind;

inline constexpr Nanos kLostIsListedFor = 5 * kSecond;  // after its dismissal
inline constexpr Nanos kMoment = 10 * kMillisecond;

inline Nanos close_of(WindowId window) { return window_start(window + 1); }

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
  bool began_alone = false;     // perhaps, while no member of its launch was heard
  WindowId joined_after = 0;    // the last window in which any of its launch had begun so, as it registered
  bool succeeded = false;       // as `moved`, but in its own launch
  bool outlasted = false;       // since it was last heard, its launch has surely gone on without it

  bool is_replaced() const { return registered && out > heard; }
};

class Audit {
 public:
  Audit(const std::string& job, const History& history, const Reports& reports, const Limits& limits);
  void run();

 private:
  template <class... Arguments>
  void demand(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    require(condition, job_, window_, format, std::forward<Arguments>(arguments)...);
  }

  bool given_up() const { return is_given_up(window_); }
  bool lists(WorkerId worker) const { return report_ != nullptr && report_->lists(worker); }
  const Standing& standing_of(const Process* process) const { return standings_.at(process); }

  template <class Test>
  bool has_filed(const Process& process, Test test) const {
    const auto counts = [&](const Word& word) { return word.filed == window_ && test(word); };
    return !given_up() && std::ranges::any_of(process.words, counts);
  }

  WindowId& relaunched(const wire::Launch& in) { return relaunches_[{in.run, in.workers}]; }

  // audit.cpp
  bool is_given_up(WindowId window) const;
  bool is_known(const Process& process, WindowId window) const;
  const wire::Launch* launch() const;
  bool is_whole(const History::SegmentId& id, const History::Segment& segment) const;
  void take_words();
  void drop_forgotten_workers(const Process& process, Standing& standing) const;
  bool has_delivered(const Process& process, WindowId window) const;
  std::optional<Nanos> stated_until(const Life& life) const;
  const std::vector<const Life*>& lives_of(WorkerId worker) const;

  // events.cpp
  void check_acknowledged() const;
  void check_counts() const;
  void check_shed() const;
  bool has_closed_without(const Process& process) const;
  void check_registered() const;
  void check_messages() const;
  void check_missed() const;
  bool may_have_missed(WorkerId worker) const;
  bool is_down(WorkerId worker, const wire::Launch& in) const;
  void check_declared() const;
  bool ran_throughout(WorkerId worker) const;

  // launches.cpp
  void note_relaunches();
  void note_outlasted();
  bool is_followed(const Process& process) const;
  bool may_coordinate(const Process& process) const;
  bool may_have_let_all_go(const wire::Launch& in) const;
  bool is_remembered(const History::Vouch& vouch) const;
  void check_overlaps() const;
  void check_takeover() const;
  void check_handover() const;

  // departures.cpp
  const Process& silent_process(wire::SourceId source) const;
  bool has_moved(const Process& process, WorkerId worker) const;
  bool has_successor(const Process& process, WorkerId worker) const;
  bool has_outlasted_its_lease(const Standing& standing) const;
  void check_replacements();
  void check_expiries();
  bool is_written_off(const Process& process, WorkerId worker, Nanos if_lost, bool or_released = false) const;
  void check_elastic();

  // causes.cpp
  void check_causes() const;
  bool lost_events(WorkerId worker) const;
  bool ran_unrecorded(WorkerId worker) const;
  bool may_be_silent(WorkerId worker) const;
  bool has_launch_returned(const Process& process) const;
  bool may_have_failed(WorkerId worker) const;
  bool may_be_owed(WorkerId worker) const;
  std::pair<WindowId, WindowId> first_heard(const Life& life) const;
  bool is_known_to_have_recovered(WorkerId worker) const;
  bool may_be_down(WorkerId worker) const;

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

}  // namespace holdup::sim::audit
