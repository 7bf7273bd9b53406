#include "assembler/roll_call/roll_call.hpp"

#include <algorithm>

namespace holdup::assembler::roll_call {

Run& run_of(std::vector<Run>& runs, const wire::Launch& launch) {
  const auto found = std::ranges::find(runs, launch, &Run::launch);
  return found != runs.end() ? *found : runs.emplace_back(Run{.launch = launch});
}

void note_break(Run& run, Nanos time) { run.broken_at = run.broken_at == 0 ? time : std::min(run.broken_at, time); }

Run* RollCall::among_absent(SourceId id) {
  std::vector<Run>& absent = result.table.absent;
  const auto found = std::ranges::find_if(absent, [id](const Run& run) { return run.sources.contains(id); });
  return found == absent.end() ? nullptr : &*found;
}

void RollCall::admit(const wire::Launch& launch, SourceId id, Source known, bool comes_back) {
  Run& run = run_of(runs(), launch);
  // One that comes back does not make its launch any younger.
  if (run.sources.empty() && (run.began == 0 || !comes_back)) run.began = known.began;
  known.member = known.has_left = false;
  run.sources[id] = std::move(known);
  showings[id].run = static_cast<std::size_t>(&run - runs().data());
}

void RollCall::readmit(Run& absent, SourceId id) {
  admit(absent.launch, id, std::move(absent.sources.extract(id).mapped()), true);
  showings.at(id).known_until = source(id).heard_until;
  showings.at(id).lives_heard = source(id).lives_heard;
  // The job may have had no reports meanwhile, so its workers are `missed` like a new source's.
  if (Source& known = source(id); known.is_long_silent())
    known.unstated.insert(known.workers.begin(), known.workers.end());
}

bool RollCall::enrol(WorkerId worker) {
  if (!current().launch.is_elastic()) return current().launch.may_have(worker);
  if (enrolled.size() < kMaxWorkers) enrolled.insert(worker);
  return enrolled.contains(worker);
}

const wire::Vouch* RollCall::dismissal_of(std::size_t run, WorkerId worker) const {
  const auto vouching = vouchings.find(run);
  return vouching == vouchings.end() ? nullptr : vouching->second.dismissal_of(worker);
}

void RollCall::note_exit(std::size_t run, const Source& known) {
  if (!vouchings.contains(run)) return;
  for (const WorkerId worker : known.workers) vouchings.at(run).note_exit(worker);
}

}  // namespace holdup::assembler::roll_call
