#include "analysis/judge/lull.hpp"

#include "analysis/window/fetches.hpp"

namespace holdup::analysis {
namespace {

struct Input {
  Ratio given = 0, usual = 0;
  bool is_unhindered = false;
};

Input measure_input(const Case& now) {
  const bool has_pure_sources =
      std::ranges::any_of(now.members, [](const Member& m) { return m.source && !m.receives; });
  bool is_lull = of_window(now.active) < kAlike;
  Ratio given = 0, usual = 0;
  for (const WorkerId id : now.seen.ids()) {
    const Member& member = now.members[id];
    const WorkerFacts& worker = now.seen.workers[id];
    if (!member.source || (member.receives && has_pure_sources) || !member.is_live()) continue;
    const Ratio occupied = member.busy + of_window(worker.total(&WorkerSummary::blocked));
    const bool has_more = worker.vitals.backlog && !has_caught_up(worker, now.before.usual_read);
    is_lull &= member.is_whole() && !has_more && occupied <= member.usual_busy + kLeastActive;
    // Watermarks go on without input, so where no records are counted its time at work says more than its messages.
    given += member.usual_records > 0 ? times(records_read(worker), kOne * kOne) : member.busy;
    usual += member.usual_records > 0 ? member.usual_records : member.usual_busy;
  }
  // Sources that also receive may give less because they are not answered, or be a driver between two rounds.
  is_lull &= has_pure_sources || (given > 0 && now.keeps_up && !now.withholds);
  return {given, usual, is_lull};
}

}  // namespace

std::optional<LowInput> find_low_input(const Case& now) {
  if (!now.has_past() || now.span > 1 || now.is_blind()) return std::nullopt;
  const auto [given, usual, is_unhindered] = measure_input(now);
  if (given >= usual / 3) return std::nullopt;
  return LowInput{ratio(given, usual), is_unhindered, usual};
}

bool is_still_in_first_lull(const Case& now) {
  const Recess& lull = now.before.lull;
  if (lull.so_far == 0 || lull.length > 0 || now.is_blind()) return false;
  const Input input = measure_input(now);
  return input.is_unhindered && input.given < times(lull.usual_input, kCollapsed);
}

}  // namespace holdup::analysis
