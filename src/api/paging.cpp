#include "api/paging.hpp"

#include <algorithm>

namespace holdup::api {
namespace {

// The seal knows how the job's processes ended, and the judge knows of workers that ended by a failure. A job with
// objectives is expected to run, so it is down even if it has only vanished.
Facts::Presence presence_of(const Summary& report) {
  using enum Facts::Presence;
  if (report.fate == Fate::down || (report.has_failed() && report.fate != Fate::excused)) return down;
  if (report.fate == Fate::vanished && report.against.has_objectives()) return down;
  return report.fate == Fate::none ? there : not_expected;
}

// A finding counts only where the report's health cannot say.
bool loses_time(const Summary& report) {
  const Health& health = report.health;
  if (health.loses_checkpoints || report.kind == "restarting") return true;
  if (health.may_be_routine || health.keeps_up) return false;
  return health.is_bad() || (health.state != "fine" && report.has_fault() && !report.is_lead);
}

// Objectives that are all measured say how slow is too slow. They excuse no crash, and a stop only if one of them says
// how long that may last.
bool is_left_to_objectives(const Summary& report) {
  const Standing& against = report.against;
  const auto can_tell = [](const ObjectiveState& each) { return each.is_measured || each.is_breached; };
  const bool has_crashed = report.kind == "restarting" || report.kind == "silent_worker";
  const bool has_stopped = report.is_stuck || (report.health.state == "stopped" && !against.meets("progress"));
  return against.has_objectives() && !against.lacks_some && std::ranges::all_of(against.objectives, can_tell) &&
         !has_crashed && !has_stopped;
}

Facts::Harm harm_of(const Summary& report) {
  using enum Facts::Harm;
  const Standing& against = report.against;
  if (loses_time(report) && !is_left_to_objectives(report)) return trouble;
  if (against.is_breached()) return breach;
  const bool can_tell = report.kind != "unknown" && !report.health.may_be_routine;
  return can_tell || report.health.state == "fine" || against.meets_all() || against.has_ended ? none : unsure;
}

}  // namespace

Facts facts_of(const Summary& report) { return {presence_of(report), harm_of(report), !report.is_unseen}; }

}  // namespace holdup::api
