#include "assembler/owners.hpp"

#include <algorithm>
#include <bit>

namespace holdup::assembler {
namespace {

// One incarnation in one window.
struct Stint {
  Incarnation incarnation = 0;
  unsigned active = 0;  // a bit for each slice with events; the segments that precede a birth have none
  bool ended = false;
  bool running = false;  // as the window closes
};

// By worker, earliest first. A process's workers share an incarnation, and so a place in this order.
std::vector<std::vector<Stint>> list_stints(const Fenced& fenced, std::uint32_t workers) {
  std::vector<std::vector<Stint>> stints(workers);
  std::map<Incarnation, int> first_active;
  for (int slice = 0; slice < kSlicesPerWindow; ++slice) {
    for (const auto& [key, entry] : fenced.slices[slice].entries()) {
      std::vector<Stint>& own = stints.at(key.worker);
      auto stint = std::ranges::find(own, key.incarnation, &Stint::incarnation);
      if (stint == own.end()) stint = own.insert(stint, {key.incarnation});
      stint->active |= static_cast<unsigned>(entry.events > 0) << slice;
      stint->ended = entry.final;
      stint->running = !entry.final && slice == kSlicesPerWindow - 1;
      if (entry.events > 0) first_active.try_emplace(key.incarnation, slice);
    }
  }
  for (std::vector<Stint>& own : stints) {
    std::ranges::sort(own, {}, [&](const Stint& stint) {
      return std::pair(stint.active != 0 ? first_active.at(stint.incarnation) : kSlicesPerWindow, stint.incarnation);
    });
  }
  return stints;
}

// One may end and the next begin within a slice.
bool overlap(const std::vector<Stint>& stints) {
  unsigned seen = 0;
  return std::ranges::any_of(stints, [&](const Stint& stint) {
    return std::popcount(std::exchange(seen, seen | stint.active) & stint.active) > 1;
  });
}

// What a window did to a job's owners.
struct Turnover {
  bool survived = false;  // some owner from before it is still running
  bool replaced = false;  // some owner fell silent, and another has its number
  bool born = false;
  bool brief = false;    // some newcomer has already ended
  bool running = false;  // some owner, old or new
};

// Returns whether the worker ran twice at once.
bool follow_owner(Incarnation& owner, std::vector<Stint> stints, Turnover& turnover) {
  const auto found = std::ranges::find(stints, owner, &Stint::incarnation);
  const Stint own = found == stints.end() ? Stint{} : *found;
  std::erase_if(stints, [&](const Stint& stint) { return stint.active == 0 || stint.incarnation == owner; });
  if (own.running) {
    turnover.survived = turnover.running = true;
    return !stints.empty();
  }
  if (own.ended) owner = 0;
  if (stints.empty()) return false;
  turnover.born = true;
  turnover.replaced |= owner != 0;
  const auto heir = std::ranges::find_if(stints, &Stint::running);
  if (heir == stints.end()) {
    turnover.brief |= stints.back().ended;
    owner = stints.back().ended ? 0 : stints.back().incarnation;
    return false;
  }
  turnover.running = true;
  owner = heir->incarnation;
  return heir + 1 != stints.end();
}

}  // namespace

Handover follow_owners(cluster::JobRecord& job, const Fenced& fenced, const cluster::BitSet& shut_out,
                       bool unreachable) {
  Handover handover{.relaunched = std::exchange(job.relaunched, false)};
  const bool had_owners = !job.owners.empty();
  const bool all_ended = had_owners && std::ranges::count(job.owners, 0) == job.workers;
  const std::vector<std::vector<Stint>> stints = list_stints(fenced, job.workers);
  Turnover turnover;
  job.owners.resize(job.workers);
  const cluster::BitSet contested = std::exchange(job.contested, {});
  for (WorkerId worker = 0; worker < job.workers; ++worker) {
    Incarnation& owner = job.owners[worker];
    if (follow_owner(owner, stints[worker], turnover) || overlap(stints[worker])) handover.doubled.set(worker);
    const auto holds = [&](const Stint& stint) { return stint.incarnation == owner && stint.running; };
    const bool wanted = handover.doubled.has(worker) || shut_out.has(worker);
    if (wanted && std::ranges::any_of(stints[worker], holds)) job.contested.set(worker);
    if (unreachable && contested.has(worker) && owner != 0) job.contested.set(worker);
  }
  if (!had_owners && !turnover.born) job.owners.clear();

  // The window in which a launch died is its own, so that its generation's last report tells of that.
  const bool shared = std::exchange(job.owners_running, turnover.running);
  if (turnover.replaced && !turnover.survived && shared) {
    job.relaunched = turnover.running && !turnover.brief;  // the next generation would never see a brief one end
  } else if ((turnover.replaced && !turnover.survived) || (all_ended && turnover.born)) {
    handover.relaunched = true;
  }
  return handover;
}

}  // namespace holdup::assembler
