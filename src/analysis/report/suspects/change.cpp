#include "analysis/report/suspects/change.hpp"

#include "analysis/report/phrases.hpp"

namespace holdup::analysis {

std::string ProcessRows::label() const {
  if (!place.process.empty()) return analysis::place(place.process, place.host);
  return place.name.empty() ? "worker " + std::to_string(place.worker) : place.name;
}

std::map<std::string, ProcessRows> rows_by_process(const Case& now) {
  std::map<std::string, ProcessRows> processes;
  for (const WorkerId id : now.seen.ids()) {
    const Member& member = now.members[id];
    if (!member.is_live()) continue;
    const segment::Names& names = member.names;
    const WorkerId number = now.seen.number(id);
    ProcessRows& rows = processes[names.process.empty() ? std::to_string(number) : names.host + '\n' + names.process];
    rows.workers.push_back(id);
    if (rows.workers.size() == 1)
      rows.place = {.worker = number, .name = names.worker, .process = names.process, .host = names.host};
    if (rows.workers.size() == 2) rows.place = {.process = names.process, .host = names.host};
  }
  return processes;
}

}  // namespace holdup::analysis
