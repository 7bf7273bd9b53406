// Processes whose events have ceased.
#include <fmt/format.h>

#include "analysis/report/phrases.hpp"
#include "analysis/report/suspects/change.hpp"

namespace holdup::analysis {
namespace {

// What a process sent just before it stopped arrives this much later.
constexpr Nanos kStillArriving = 2 * kSliceLength;

// A worker that is only late with its events still asks for the time.
Nanos silence_of(const Case& now, WorkerId id) {
  const WindowSpec& spec = now.seen.spec;
  const bool is_late = now.seen.is_among(spec.late, id) && !now.seen.is_among(spec.quiet, id);
  return is_late ? 0 : now.members[id].silent_slices * kSliceLength;
}

}  // namespace

// A process that the job does without, or that others still receive from, may only have lost its telemetry. It is
// listed, but behind anything that is known to cost time.
void add_silences(const Case& now, const std::map<std::string, ProcessRows>& processes, PlaceChanges& changes) {
  if (now.seen.spec.vanished || now.is_silenced_by_cluster()) return;
  for (const auto& [name, rows] : processes) {
    Nanos silence = kMaxAmount, unheard = kMaxAmount;
    for (const WorkerId id : rows.workers) {
      silence = std::min(silence, silence_of(now, id));
      if (const Rhythm& heard = now.members[id].heard; heard.known) unheard = std::min(unheard, heard.since());
    }
    if (silence <= kStillArriving) continue;
    const bool is_heard = unheard + kStillArriving < std::min(silence, kWindowLength);
    // By then the judge has named it, if the job misses it.
    const bool is_old = silence > now.overdue() + kRateSteps * kWindowLength;
    changes.push_back({.level = PlaceChange::Level::machine,
                       .place = rows.place,
                       .excess = is_heard || is_old ? 2 * kLeastChange : std::min(kOne, of_window(silence)),
                       .text =
                           [&rows, silence, is_heard] {
                             return fmt::format("No events have come from {} for {}{}.", rows.label(),
                                                duration(silence),
                                                is_heard ? ", though its messages still arrive" : "");
                           },
                       .silent = !is_heard});
  }
}

}  // namespace holdup::analysis
