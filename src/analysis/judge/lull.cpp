#include "analysis/judge/lull.hpp"

#include "analysis/window/fetches.hpp"

namespace holdup::analysis {

std::optional<LowInput> find_low_input(const Case& now) {
  if (!now.has_past() || now.span > 1 || now.is_blind()) return std::nullopt;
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
  if (given >= usual / 3) return std::nullopt;
  // Sources that also receive may give less because they are not answered, or be a driver between two rounds.
  is_lull &= has_pure_sources || (given > 0 && now.keeps_up && !now.withholds);
  return LowInput{ratio(given, usual), is_lull};
}

}  // namespace holdup::analysis
