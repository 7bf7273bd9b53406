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

// The ways in which an absent source leaves the roster, apart from being heard again and saying goodbye.
class Absence {
 public:
  Absence(RollCall& call, const wire::Launch& launch, SourceId id, Source& known)
      : call_(call), run_(std::ranges::find(call.runs(), launch, &Run::launch) - call.runs().begin()), known_(known) {
    const bool is_remembered = run_ < call.runs().size();
    if (call.vouchings.contains(run_) && call.vouchings.at(run_).is_adopted(known.workers.front()))
      known.superseded = false;
    known.superseded |= is_remembered && has_successors(call, call.runs()[run_], id, known);
    is_doubled_ = is_remembered && is_taken_over(call.runs()[run_], id, known, [](const LatestLife&) { return true; });
    const auto stays = [&](SourceId other) { return !call.leaves(other); };
    is_relaunched_ = known.superseded || !is_remembered ||
                     (!is_analysed() && std::ranges::none_of(std::views::keys(call.runs()[run_].sources), stays));
  }

  std::size_t run() const { return run_; }
  bool has_exited() const { return known_.died_by != 0 && known_.died_by < call_.end; }
  // A new launch says nothing of whether the last has stopped, so that is listed for a while all the same.
  bool has_left() const {
    const auto has_come = [&](const wire::Vouch& vouch) { return vouch.has_left() && vouch.until < call_.end; };
    return has_exited() || is_ordered_out(call_, known_) || is_dismissed(call_, run_, known_, has_come) ||
           (is_relaunched_ && known_.is_long_silent());
  }
  bool is_relaunched() const { return is_relaunched_; }
  bool is_released() const { return is_dismissed(call_, run_, known_, std::mem_fn(&wire::Vouch::released)); }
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

}  // namespace

// If its launch has no name, or its coordinator has closed and let all its processes go, a job is launched anew when a
// process begins while none that is known is heard. Should one of those be heard after all, they were only cut off.
void note_relaunches(RollCall& call) {
  for (std::size_t i = 0; i < call.before.runs.size(); ++i) {
    Run& run = call.runs()[i];
    const auto is_dismissed = [](const auto& entry) { return entry.second.vouch.is_dismissed(); };
    const auto is_released = [](const auto& entry) { return entry.second.vouch.released; };
    const bool has_closed =
        std::ranges::any_of(run.vouches, is_released) ||
        (call.before.runs[i].sources.empty() && std::ranges::count(call.before.absent, run.launch, &Run::launch) == 0);
    const bool may_be_over = run.launch.run.empty() ||
                             (!run.vouches.empty() && has_closed && std::ranges::all_of(run.vouches, is_dismissed));
    bool any_new = false, any_known = false, any_back = false;
    for (const auto& [id, known] : run.sources) {
      if (!call.showings.at(id).is_heard()) continue;
      (call.showings.at(id).known_until == kNever ? any_new : any_known) = true;
      any_back |= known.superseded && call.showings.at(id).closed;
    }
    if (!any_back && (!any_new || any_known || !may_be_over)) continue;
    const auto absent = std::ranges::find(call.result.table.absent, run.launch, &Run::launch);
    for (auto& [id, known] : run.sources) known.superseded = !any_back && !call.showings.at(id).is_heard();
    for (auto& [first, vouched] : run.vouches) vouched.superseded = !any_back;
    if (!any_back) run.untracked.reset();
    if (absent == call.result.table.absent.end()) continue;
    for (auto& [id, known] : absent->sources) known.superseded = !any_back;
  }
}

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
      if (!call.showings.contains(id)) count_silence(call, known);
      by_silence.emplace_back(known.silent_windows, -known.heard_until, id, &absent);
    }
  }
  std::ranges::sort(by_silence);
  std::size_t workers = 0, long_absent = 0;
  for (const auto& [silence, age, id, absent] : by_silence) {
    Source& known = absent->sources.at(id);
    const Absence absence(call, absent->launch, id, known);
    if (absence.is_released()) known.silent_windows = kLeaseWindows;  // so it does not keep the job open
    for (const WorkerId worker : call.showings.contains(id) ? std::vector<WorkerId>() : known.workers)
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
    absent->sources.erase(id);
  }
  std::erase_if(call.result.table.absent, [](const Run& run) { return run.sources.empty(); });
  std::ranges::sort(call.result.expired);
  std::ranges::sort(call.result.replaced);
}

}  // namespace holdup::assembler::roll_call
