#include "assembler/job_settings.hpp"

#include "segment/names.hpp"

namespace holdup::assembler {

void follow_settings(const FencedWindow& fenced, Attendance& attendance) {
  auto& settings = attendance.table.settings;
  const auto& sources = attendance.table.current().sources;
  const auto is_member = [&](wire::SourceId id) { return sources.contains(id) && sources.at(id).member; };
  // A process that has ended has left the roster by now, and its last window is still under its settings.
  const auto speaks = [&](const wire::Statement& statement) {
    return statement.is_own() && statement.launch == attendance.table.current().launch &&
           (is_member(statement.source) || (statement.kind == wire::Statement::Kind::goodbye && sources.empty()));
  };
  // A job that is down keeps its settings, so that its alerts reach its owners.
  if (attendance.begins_generation || std::ranges::any_of(fenced.statements, speaks))
    std::erase_if(settings, [&](const auto& setting) { return !is_member(setting.second.source); });
  for (const wire::Statement& statement : fenced.statements) {
    // A job that has never run has only its manager to give them.
    const bool stands_in = statement.kind == wire::Statement::Kind::status && sources.empty();
    if (!speaks(statement) && !stands_in) continue;
    for (const char* name : {kObjectivesSetting, kLabelsSetting}) {
      const auto given = statement.settings.find(name);
      if (given == statement.settings.end()) continue;
      cluster::Setting& setting = settings[name];
      setting = std::max(setting, {statement.began, statement.source, segment::clean_name(given->second)});
    }
  }
  for (const auto& [name, setting] : settings) attendance.spec.settings[name] = setting.text;
}

}  // namespace holdup::assembler
