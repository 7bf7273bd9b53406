// Chooses the launch and the sources that are analysed, and begins generations.
#include <algorithm>

#include "assembler/precedence.hpp"
#include "assembler/roll_call/roll_call.hpp"

namespace holdup::assembler::roll_call {
namespace {

// An elastic run forgets its lives.
bool has_run(const Run& run) { return run.launch.is_elastic() ? run.began != 0 : !run.lives.empty(); }

// Nothing for the note of a relay, which belongs to no life.
std::optional<Claim> claim_of(RollCall& call, segment::Key key, const Origin& origin) {
  const SourceId id = origin.source;
  Claim claim{.source = id, .began = kNever, .delivered = *origin.delivered};
  if (id == 0) return claim;
  claim.began = call.source(id).began;
  const Showing& showing = call.showings.at(id);
  if (!showing.closed) return call.has_opened(id, key.worker) ? std::optional(claim) : std::nullopt;
  const auto life = showing.lives.find(key.worker);
  if (life == showing.lives.end() || life->second.until < call.start) return std::nullopt;
  claim.latest = life->second;
  claim.delivered.slices |= showing.shed_of(key);
  return claim;
}

void set_aside(RollCall& call, segment::Key key, std::uint16_t slices) {
  call.result.set_aside[key] = slices;
  call.refused.insert(key.worker);  // even with no events, as the segment may tell of drops
  const SourceId id = call.origins.at(key).source;
  if (id != 0 && (slices & bit(kSlicesPerWindow - 1)) != 0) call.source(id).set_aside = true;
  for (int i = 0; i < kSlicesPerWindow; ++i) {
    const std::uint32_t events = call.fenced.segments.at(key).events[i];
    if ((slices & bit(i)) == 0 || events == 0) continue;
    call.refused_events[key.worker] += events;
  }
}

// Launches that give no run are told apart only by all their sources having been replaced. An elastic one may do that
// at any time.
bool is_relaunched(RollCall& call) {
  const auto remains = [&](const auto& entry) {
    return entry.second.member &&
           (call.showings.at(entry.first).is_heard() || !call.showings.at(entry.first).drops_out);
  };
  return call.current().launch.run.empty() && !call.current().launch.is_elastic() && call.any_analysed &&
         !call.before.current().lives.empty() && std::ranges::none_of(call.current().sources, remains) &&
         std::ranges::any_of(call.showings, [](const auto& entry) { return entry.second.analysed; });
}

void begin_generation(RollCall& call) {
  ++call.result.table.generation;
  call.result.table.reopened = false;
  Nanos began = call.end;
  for (auto& [id, showing] : call.showings) {
    call.source(id).member = false;
    if (showing.run == call.analysed_run && showing.is_heard()) began = std::min(began, call.source(id).began);
  }
  const auto broke_before = [&](const Run& run) { return run.broken_at != 0 && run.broken_at < began; };
  const bool crashed = broke_before(call.before.current()) || broke_before(call.runs().front());
  call.result.spec.handed_over = !crashed && has_run(call.before.current());
  // A launch that had finished starts afresh. If it had not, only those of its workers that had not are owed.
  const bool finished = call.analysed_run == 0 ? !crashed : !broke_before(call.current());
  if (!finished) return;
  std::erase_if(call.current().lives, [&](const auto& entry) {
    const LatestLife& life = entry.second;
    return (life.state == LifeState::ended || life.written_off) && life.until <= began &&
           !call.current().sources.contains(life.source);
  });
}

}  // namespace

void choose_run(RollCall& call) {
  std::vector<std::vector<WorkerId>> at_start(call.runs().size()), at_end(call.runs().size()), ever(call.runs().size());
  for (const auto& [key, origin] : call.origins) {
    const auto count_in = [worker = key.worker](std::vector<WorkerId>& workers) {
      if (workers.empty() || workers.back() != worker) workers.push_back(worker);
    };
    count_in(ever[origin.run]);
    if ((origin.delivered->slices & bit(call.result.spec.shed)) != 0) count_in(at_start[origin.run]);
    if ((origin.delivered->slices & bit(kSlicesPerWindow - 1)) != 0) count_in(at_end[origin.run]);
  }
  std::vector<Contender> contenders;
  for (std::size_t i = 0; i < call.runs().size(); ++i) {
    const Run& run = call.runs()[i];
    contenders.push_back(
        {run.launch, run.began, !run.sources.empty(), ever[i].size(), at_start[i].size(), at_end[i].size()});
  }
  call.analysed_run = choose_launch(contenders);
}

void set_segments_aside(RollCall& call) {
  for (const auto& [id, showing] : call.showings) call.source(id).set_aside = false;
  const auto is_analysable = [&](segment::Key key, const Origin& origin) {
    return origin.run == call.analysed_run && call.enrol(key.worker);
  };
  for (const auto& [key, origin] : call.origins) {
    const auto claim = is_analysable(key, origin) ? claim_of(call, key, origin) : std::nullopt;
    if (claim) call.overlaps.add(key, *claim);
  }
  for (const auto& [key, origin] : call.origins) {
    const std::uint16_t slices = origin.delivered->slices, contested = call.overlaps.contested(key);
    const std::uint16_t displaced = contested == 0 ? 0 : call.overlaps.displaced(key);
    const std::uint16_t aside = is_analysable(key, origin) ? displaced & slices : slices;
    if (aside != 0) set_aside(call, key, aside);
    if (aside == slices) continue;
    call.any_analysed = true;
    // A slice that is spared only for a clock's error must not make a second launch a member of the generation.
    if ((slices & ~contested) != 0 && origin.source != 0) call.showings.at(origin.source).analysed = true;
  }
}

void count_generation(RollCall& call) {
  for (Run& run : call.runs()) {
    for (const auto& [worker, life] : run.lives) {
      if (life.is_lost()) note_break(run, life.until);
    }
  }
  const bool reopens = call.before.reopened && (call.any_analysed || !has_run(call.before.current()));
  call.result.begins_generation = call.analysed_run != 0 || reopens || is_relaunched(call);
  if (call.result.begins_generation) begin_generation(call);
  const auto goes_on = [&](const auto& entry) {
    const Showing& showing = call.showings.at(entry.first);
    return entry.second.member && showing.closed && !showing.departs;
  };
  const bool admits = call.result.begins_generation || std::ranges::any_of(call.current().sources, goes_on);
  for (auto& [id, known] : call.current().sources) {
    const Showing& showing = call.showings.at(id);
    known.member |=
        admits && (showing.analysed || (call.result.begins_generation && !call.any_analysed && showing.spoke));
  }
}

// That of most workers, and of the newer process in a tie. A process with none has no say.
void name_version(RollCall& call) {
  std::map<std::string_view, std::pair<std::size_t, Nanos>> support;
  for (const auto& [id, known] : call.current().sources) {
    if (!known.member || known.version.empty()) continue;
    auto& [workers, began] = support[known.version];
    workers += known.workers.size();
    began = std::max(began, known.began);
  }
  const auto most = std::ranges::max_element(support, {}, [](const auto& entry) { return entry.second; });
  if (most != support.end()) call.result.spec.version = most->first;
}

}  // namespace holdup::assembler::roll_call
