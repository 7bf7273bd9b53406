// Takes silent sources out of their runs, and lists them until they expire.
#include <algorithm>
#include <ranges>

#include "assembler/roll_call/roll_call.hpp"

namespace holdup::assembler::roll_call {
namespace {

// Of all the sources that are replaced. Past it, the oldest expire, and the others keep the reports partial.
constexpr std::size_t kReplacedWorkersKept = kMaxWorkers;

const wire::Vouch* sure_dismissal_of(const RollCall& call, std::size_t run, cluster::Handle handle, WorkerId worker) {
  const wire::Vouch* dismissed = call.dismissal_of(run, handle, worker);
  return dismissed != nullptr && !call.vouchings.at(run).is_doubted(handle, worker) ? dismissed : nullptr;
}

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

// Whether later windows have to list a source that is out of its run. A coordinator that closes the job releases its
// processes without knowing that they have stopped, so that counts only once all the others have left.
bool is_owed(const RollCall& call, std::size_t run, SourceId id, const Source& known) {
  const auto is_dismissed = [&](WorkerId worker) {
    const wire::Vouch* dismissed = sure_dismissal_of(call, run, {id, known.began}, worker);
    return dismissed != nullptr && dismissed->until < call.end && (call.all_leave || !dismissed->released);
  };
  const bool is_dead = known.died_by != 0 && known.died_by < call.end;
  return known.silent_windows < call.fenced.lease && !is_dead && !std::ranges::all_of(known.workers, is_dismissed);
}

void announce_expiry(RollCall& call, SourceId id, const Source& known) {
  call.result.expired.push_back(id);
  call.expired.insert(known.workers.begin(), known.workers.end());
}

}  // namespace

void expire(RollCall& call) {
  for (auto& [id, showing] : call.showings) {
    Source& known = call.source(id);
    const bool outlived = call.fenced.window < known.resumes_with;
    if (!outlived) known.resumes_with = 0;
    known.silent_windows =
        showing.is_heard() || outlived ? 0 : known.silent_windows + (call.fenced.adds_to(known.silent_windows) ? 1 : 0);
    if (showing.spoke || outlived) continue;
    const auto is_written_off = [&, &id = id, &showing = showing](WorkerId worker) {
      const wire::Vouch* dismissed = sure_dismissal_of(call, showing.run, {id, known.began}, worker);
      return dismissed != nullptr && listed_until(*dismissed) < call.end;
    };
    const bool written_off =
        (call.fenced.deliverable || known.silent_windows > 0) && std::ranges::all_of(known.workers, is_written_off);
    showing.drops_out = written_off || known.silent_windows >= std::min(lease_of(call, id), call.fenced.lease);
  }
  call.all_leave = std::ranges::all_of(std::views::keys(call.showings), [&](SourceId id) { return call.leaves(id); });
  for (const auto& [id, showing] : call.showings) {
    if (!showing.drops_out) continue;
    const Source& known = call.source(id);
    if (is_owed(call, showing.run, id, known)) {
      run_of(call.result.table.replaced, call.runs()[showing.run].launch).sources[id] = known;
      call.result.replaced.push_back(id);
    } else {
      announce_expiry(call, id, known);
    }
  }
}

// Rule 5. Rule 1 has listed the sources that are replaced in this window.
void list_replaced(RollCall& call) {
  std::vector<std::tuple<std::uint32_t, SourceId, Run*>> by_silence;
  for (Run& replaced : call.result.table.replaced) {
    for (auto& [id, known] : replaced.sources) {
      if (!call.showings.contains(id)) {
        call.replaced.insert(known.workers.begin(), known.workers.end());
        known.silent_windows += call.fenced.adds_to(known.silent_windows) ? 1 : 0;
      }
      by_silence.emplace_back(known.silent_windows, id, &replaced);
    }
  }
  std::ranges::sort(by_silence);
  std::size_t workers = 0;
  for (const auto& [silence, id, replaced] : by_silence) {
    const Source& known = replaced->sources.at(id);
    const auto run = std::ranges::find(call.runs(), replaced->launch, &Run::launch) - call.runs().begin();
    if (workers < kReplacedWorkersKept && is_owed(call, static_cast<std::size_t>(run), id, known)) {
      workers += known.workers.size();
      continue;
    }
    announce_expiry(call, id, known);
    replaced->sources.erase(id);
  }
  std::erase_if(call.result.table.replaced, [](const Run& run) { return run.sources.empty(); });
  std::ranges::sort(call.result.expired);
}

}  // namespace holdup::assembler::roll_call
