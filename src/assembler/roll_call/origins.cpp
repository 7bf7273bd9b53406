// Finds whose each segment is, and enters what only segments tell.
#include <algorithm>
#include <bit>

#include "assembler/roll_call/roll_call.hpp"
#include "segment/incarnation.hpp"

namespace holdup::assembler::roll_call {
namespace {

// Two sources may have drawn the same number for their process. The worker is listed, whichever is chosen.
Origin guess_origin(RollCall& call, segment::Key key, const std::multimap<Incarnation, SourceId>& by_process) {
  const auto [first, last] = by_process.equal_range(segment::process_of(key.incarnation));
  if (first == last) return {};
  const auto likelihood = [&](const auto& entry) {
    const SourceId id = entry.second;
    return std::tuple(call.has_opened(id, key.worker), !call.showings.at(id).closed, call.source(id).heard_until);
  };
  const SourceId id = std::ranges::max_element(first, last, {}, likelihood)->second;
  return {id, call.showings.at(id).run};
}

// Segments tell of a life that began after its source's last statement.
void note_unstated_life(RollCall& call, const Origin& origin, WorkerId worker, const Delivered& delivered) {
  const int first = std::countr_zero(delivered.slices), last = std::bit_width(delivered.slices) - 1;
  if (first >= last && std::ranges::max(delivered.events) == 0) return;  // it may be the note of a relay
  Source& known = call.source(origin.source);
  if (!call.has_opened(origin.source, worker)) {
    known.workers.insert(std::ranges::lower_bound(known.workers, worker), worker);
    known.unstated.insert(worker);
  }
  Run& run = call.runs()[origin.run];
  if (!run.launch.may_have(worker)) return;
  const LatestLife life{origin.source, delivered.ends != 0 ? LifeState::ended : LifeState::running,
                        call.start + first * kSliceLength, call.start + last * kSliceLength};
  LatestLife& latest = run.lives.try_emplace(worker, life).first->second;
  const bool is_stated = latest.source == origin.source && latest.state == LifeState::running;
  if (!is_stated && life.until > latest.until) replace_life(latest, life);
  // A segment with no end outlasts an end in its own slice.
  const bool has_ended = latest.source == origin.source && latest.state == LifeState::ended;
  if (has_ended && life.state == LifeState::running && latest.until < life.until + kSliceLength)
    latest = {origin.source, LifeState::running, latest.until, latest.until};
}

void readmit_by_segments(RollCall& call, std::multimap<Incarnation, SourceId>& by_process) {
  if (call.result.table.absent.empty()) return;
  std::set<Incarnation> unnamed;
  for (const auto& [key, origin] : call.origins) {
    if (!origin.named) unnamed.insert(segment::process_of(key.incarnation));
  }
  for (Run& absent : call.result.table.absent) {
    for (auto each = absent.sources.begin(); each != absent.sources.end();) {
      const SourceId id = each->first;
      const Incarnation process = (each++)->second.process;
      if (!unnamed.contains(process)) continue;
      call.readmit(absent, id);
      by_process.emplace(process, id);
    }
  }
}

// A life from before an upgrade has no source, so only its segments can tell whether it ended.
void note_legacy_life(RollCall& call, WorkerId worker, const Delivered& delivered) {
  const auto known = call.current().lives.find(worker);
  if (known == call.current().lives.end() || known->second.source != 0) return;
  LatestLife& life = known->second;
  const Nanos until = call.start + std::bit_width(delivered.slices) * kSliceLength - 1;
  if (until < life.until || (until == life.until && delivered.ends != 0)) return;
  life.until = until;
  life.state = delivered.ends != 0 ? LifeState::ended : LifeState::expired;
}

}  // namespace

void trace_segments(RollCall& call) {
  std::multimap<Incarnation, SourceId> by_process;
  call.origins.reserve(call.fenced.segments.size());
  for (const auto& [key, delivered] : call.fenced.segments)
    call.origins.emplace_hint(call.origins.end(), key, Origin{.delivered = &delivered});
  for (const auto& [id, showing] : call.showings) {
    by_process.emplace(call.source(id).process, id);
    for (const auto& [key, slices] : showing.named) {
      if (const auto found = call.origins.find(key); found != call.origins.end())
        found->second = {id, showing.run, slices, found->second.delivered};
    }
  }
  readmit_by_segments(call, by_process);
  for (auto& [key, origin] : call.origins) {
    const Delivered& delivered = *origin.delivered;
    if (!origin.named) (origin = guess_origin(call, key, by_process)).delivered = &delivered;
    if (origin.source == 0) {
      note_legacy_life(call, key.worker, delivered);
      continue;
    }
    Showing& showing = call.showings.at(origin.source);
    showing.has_segments = true;
    Nanos& heard_until = call.source(origin.source).heard_until;
    heard_until = std::max(heard_until, call.start + std::bit_width(delivered.slices) * kSliceLength);
    if (!showing.closed) note_unstated_life(call, origin, key.worker, delivered);
  }
}

}  // namespace holdup::assembler::roll_call
