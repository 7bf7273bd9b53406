// Takes silent sources out of their runs, so that nothing waits for them, and lists them until they leave the roster.
#include <algorithm>
#include <ranges>

#include "assembler/roll_call/roll_call.hpp"

namespace holdup::assembler::roll_call {
namespace {

// Of the absent sources: the workers of all, and the sources of elastic launches whose leases have run out. Past
// either, the longest silent are no longer listed one by one.
constexpr std::size_t kAbsentWorkersKept = kMaxWorkers, kLongAbsentKept = 1024;

// After how many windows with nothing of it a source is out of its run. At 0, it need only have stated nothing in
// this one.
std::uint32_t lease_of(RollCall& call, SourceId id) {
  const Source& silent = call.source(id);
  const Run& run = call.runs()[call.showings.at(id).run];
  if (&run != &call.current()) {
    const bool is_successor =
        call.current().launch.run != run.launch.run ||
        (!call.current().launch.is_elastic() && call.current().lives.size() == call.current().launch.workers);
    return is_successor && call.current().began > run.began ? 1 : kSpareLeaseWindows;
  }
  std::uint32_t lease = 0;
  for (const WorkerId worker : silent.workers) {
    const auto life = run.lives.find(worker);
    if (life == run.lives.end() || life->second.source == id) return kLeaseWindows;
    const bool younger = run.sources.contains(life->second.source)
                             ? call.source(life->second.source).began > silent.began
                             : life->second.began > silent.began;
    const bool succeeded = life->second.began >= silent.heard_until;
    lease = std::max(lease, !younger ? kSpareLeaseWindows : succeeded ? 0 : 1);
  }
  return lease;
}

// Whether its coordinator's word on each of its workers passes the test.
bool is_dismissed(const RollCall& call, std::size_t run, const Source& known, auto test) {
  return std::ranges::all_of(known.workers, [&](WorkerId worker) {
    const wire::Vouch* dismissed = call.dismissal_of(run, worker);
    return dismissed != nullptr && test(*dismissed);
  });
}

bool is_ordered_out(const RollCall& call, const Source& known) {
  return std::ranges::any_of(known.workers, [&](WorkerId worker) { return call.before.ordered_out.contains(worker); });
}

// Whether other processes have the latest lives of all its workers, and those pass the test.
bool is_taken_over(const Run& run, SourceId id, const Source& known, auto test) {
  return std::ranges::all_of(known.workers, [&](WorkerId worker) {
    const auto life = run.lives.find(worker);
    return life != run.lives.end() && life->second.source != id && test(life->second);
  });
}

// Only a life that began after it did is a successor. An elastic run forgets the lives that are over, so an old one may
// come back as the latest.
bool has_successors(const RollCall& call, const Run& run, SourceId id, const Source& known) {
  return is_taken_over(run, id, known, [&](const LatestLife& life) {
    return life.began > known.began &&
           (!run.launch.is_elastic() || life.state == LifeState::running || life.until >= call.start);
  });
}

// Whether a launch that began later has the job, or is still heard.
bool is_followed(RollCall& call, const Run& run) {
  return std::ranges::any_of(call.runs(), [&](const Run& other) {
    return other.launched_at() > run.launched_at() && (&other == &call.current() || !other.sources.empty());
  });
}

// The ways in which an absent source leaves the roster, apart from being heard again and saying goodbye.
class Absence {
 public:
  Absence(RollCall& call, const wire::Launch& launch, SourceId id, Source& known)
      : call_(call), run_(std::ranges::find(call.runs(), launch, &Run::launch) - call.runs().begin()), known_(known) {
    const bool is_remembered = run_ < call.runs().size();
    known.superseded |= is_remembered && has_successors(call, call.runs()[run_], id, known);
    is_doubled_ = is_remembered && is_taken_over(call.runs()[run_], id, known, [](const LatestLife&) { return true; });
    const auto stays = [&](SourceId other) { return !call.leaves(other); };
    is_relaunched_ = known.superseded || !is_remembered ||
                     (!is_analysed() && std::ranges::none_of(std::views::keys(call.runs()[run_].sources), stays) &&
                      is_followed(call, call.runs()[run_]));
  }

  std::size_t run() const { return run_; }
  bool has_exited() const { return known_.died_by != 0 && known_.died_by < call_.end; }
  bool is_known_to_have_left() const {
    const auto has_come = [&](const wire::Vouch& vouch) { return vouch.has_left() && vouch.until < call_.end; };
    return has_exited() || is_ordered_out(call_, known_) || is_dismissed(call_, run_, known_, has_come);
  }
  // A new launch says nothing of whether the last has stopped, so that is listed for a while all the same.
  bool has_left() const { return is_known_to_have_left() || (is_relaunched_ && known_.is_long_silent()); }
  bool leaves_with_its_launch() const {
    return !is_known_to_have_left() && (known_.outlived_in != 0 || !is_analysed());
  }
  bool is_relaunched() const { return is_relaunched_; }
  bool is_released() const { return is_dismissed(call_, run_, known_, std::mem_fn(&wire::Vouch::released)); }
  // A release may be known in hindsight, before its time has come.
  bool is_let_go() const {
    return is_dismissed(call_, run_, known_,
                        [&](const wire::Vouch& each) { return each.released && each.until < call_.end; });
  }
  bool may_be_accused() const { return is_analysed() && !is_relaunched_ && !is_doubled_ && !is_released(); }

 private:
  bool is_analysed() const { return run_ == call_.analysed_run; }

  RollCall& call_;
  std::size_t run_;
  const Source& known_;
  bool is_relaunched_ = false, is_doubled_ = false;
};

void count_silence(const RollCall& call, Source& known) {
  known.silent_windows += call.fenced.adds_to(known.silent_windows) ? 1 : 0;
  if (known.silent_windows >= call.fenced.lease) known.silent_windows = kLeaseWindows;
}

// Keeps the sources of the last few launches that have left, in the room that the roster's own leave.
void bound_former(RollCall& call, std::size_t workers) {
  std::vector<std::tuple<Nanos, SourceId, Run*>> latest_first;
  for (Run& absent : call.result.table.absent) {
    for (const auto& [id, known] : absent.sources) {
      if (known.has_left) latest_first.emplace_back(-known.heard_until, id, &absent);
    }
  }
  std::ranges::sort(latest_first);
  std::set<std::pair<const Run*, WindowId>> launches;
  std::size_t kept = 0;
  for (const auto& [age, id, absent] : latest_first) {
    const Source& known = absent->sources.at(id);
    if (launches.size() < kRunsRemembered) launches.emplace(absent, known.outlived_in);
    const bool has_room = kept < kLongAbsentKept && workers + known.workers.size() <= kAbsentWorkersKept;
    if (has_room && known.died_by == 0 && launches.contains({absent, known.outlived_in})) {
      ++kept;
      workers += known.workers.size();
    } else {
      absent->sources.erase(id);
    }
  }
}

}  // namespace

void stop_waiting(RollCall& call) {
  for (auto& [id, showing] : call.showings) {
    Source& known = call.source(id);
    const bool outlived = call.fenced.window < known.resumes_with;
    if (!outlived) known.resumes_with = 0;
    showing.is_heard() || outlived ? void(known.silent_windows = 0) : count_silence(call, known);
    known.superseded &= !showing.closed;
    if (showing.spoke || outlived) continue;
    const auto is_written_off = [&](const wire::Vouch& vouch) { return listed_until(vouch) < call.end; };
    const bool written_off = (call.fenced.deliverable || known.silent_windows > 0) &&
                             (is_dismissed(call, showing.run, known, is_written_off) || is_ordered_out(call, known));
    showing.drops_out = written_off || known.silent_windows >= lease_of(call, id);
    if (!showing.drops_out) continue;
    run_of(call.result.table.absent, call.runs()[showing.run].launch).sources[id] = known;
  }
}

// Those that become absent in this window are listed already, as they have no watermark.
void list_absent(RollCall& call) {
  std::vector<std::tuple<std::uint32_t, Nanos, SourceId, Run*>> by_silence;
  for (Run& absent : call.result.table.absent) {
    for (auto& [id, known] : absent.sources) {
      if (known.has_left) continue;
      if (!call.showings.contains(id)) count_silence(call, known);
      by_silence.emplace_back(known.silent_windows, -known.heard_until, id, &absent);
    }
  }
  std::ranges::sort(by_silence);
  const bool had_closed = !call.before.has_sources();
  std::size_t workers = 0, long_absent = 0;
  for (const auto& [silence, age, id, absent] : by_silence) {
    Source& known = absent->sources.at(id);
    const Absence absence(call, absent->launch, id, known);
    if (absence.is_let_go()) known.silent_windows = kLeaseWindows;  // so it does not keep the job open
    // A launch that opens a closed job owes nothing for the one before it.
    const bool is_listed = !call.showings.contains(id) && !(had_closed && absence.is_relaunched());
    for (const WorkerId worker : is_listed ? known.workers : std::vector<WorkerId>())
      absence.may_be_accused() ? list_silent(call, worker) : void(call.replaced.insert(worker));
    const bool counts = absent->launch.is_elastic() && known.is_long_silent();
    if (!absence.has_left()) {
      if (workers < kAbsentWorkersKept && (!counts || long_absent++ < kLongAbsentKept)) {
        workers += known.workers.size();
        if (call.showings.contains(id)) call.result.replaced.push_back(id);
        continue;
      }
      if (!absence.is_relaunched()) call.runs()[absence.run()].lose_track(known.workers.front());
    }
    if (is_ordered_out(call, known)) call.result.table.ordered_out.insert(known.workers.begin(), known.workers.end());
    if (absence.has_exited()) call.note_exit(absence.run(), known);
    call.result.expired.push_back(id);
    call.expired.insert(known.workers.begin(), known.workers.end());
    if (absence.has_left() && absence.leaves_with_its_launch()) {
      known.has_left = known.superseded = true;
    } else {
      absent->sources.erase(id);
    }
  }
  bound_former(call, workers);
  std::erase_if(call.result.table.absent, [](const Run& run) { return run.sources.empty(); });
  std::ranges::sort(call.result.expired);
  std::ranges::sort(call.result.replaced);
}

}  // namespace holdup::assembler::roll_call
