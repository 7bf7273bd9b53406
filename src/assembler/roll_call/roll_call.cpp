#include "assembler/roll_call/roll_call.hpp"

#include <algorithm>

namespace holdup::assembler::roll_call {

Run& run_of(std::vector<Run>& runs, const wire::Launch& launch) {
  const auto found = std::ranges::find(runs, launch, &Run::launch);
  return found != runs.end() ? *found : runs.emplace_back(Run{.launch = launch});
}

void note_break(Run& run, Nanos time) { run.broken_at = run.broken_at == 0 ? time : std::min(run.broken_at, time); }

Run* RollCall::among_replaced(SourceId id) {
  std::vector<Run>& replaced = result.table.replaced;
  const auto found = std::ranges::find_if(replaced, [id](const Run& run) { return run.sources.contains(id); });
  return found == replaced.end() ? nullptr : &*found;
}

void RollCall::admit(const wire::Launch& launch, SourceId id, Source known) {
  Run& run = run_of(runs(), launch);
  if (run.sources.empty()) run.began = known.began;
  known.member = false;
  run.sources[id] = std::move(known);
  showings[id].run = static_cast<std::size_t>(&run - runs().data());
}

void RollCall::readmit(Run& replaced, SourceId id) {
  admit(replaced.launch, id, std::move(replaced.sources.extract(id).mapped()));
  showings.at(id).known_until = source(id).heard_until;
}

bool RollCall::enrol(WorkerId worker) {
  if (!current().launch.is_elastic()) return current().launch.may_have(worker);
  if (enrolled.size() < kMaxWorkers) enrolled.insert(worker);
  return enrolled.contains(worker);
}

const wire::Vouch* RollCall::dismissal_of(std::size_t run, cluster::Handle handle, WorkerId worker) const {
  const auto vouching = vouchings.find(run);
  return vouching == vouchings.end() ? nullptr : vouching->second.dismissal_of(handle, worker);
}

}  // namespace holdup::assembler::roll_call
