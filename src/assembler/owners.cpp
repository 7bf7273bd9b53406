#include "assembler/owners.hpp"

#include <algorithm>
#include <bit>
#include <functional>

#include "segment/incarnation.hpp"

namespace holdup::assembler {
namespace {

using segment::same_process;

// A worker's lives in one process, in one window.
struct Stint {
  Incarnation incarnation = 0;  // of the first
  unsigned active = 0;          // a bit for each slice with events; the segments that precede a birth have none
  unsigned present = 0, ending = 0, continuing = 0;  // and for each with any segment, a final one, and another

  bool ended() const { return std::bit_width(continuing) < std::bit_width(present); }
  bool running() const { return std::bit_width(continuing) == kSlicesPerWindow; }  // as the window closes
};

Incarnation process_of(const Stint& stint) { return segment::process_of(stint.incarnation); }

// By worker, earliest first. A process has one place in this order for all its workers.
std::vector<std::vector<Stint>> list_stints(const Fenced& fenced, const cluster::JobRecord& job) {
  std::vector<std::vector<Stint>> stints(job.workers);
  std::set<segment::Key> born;
  for (WorkerId worker = 0; worker < job.owners.size(); ++worker) born.insert({worker, job.owners[worker]});
  for (WorkerId worker = 0; worker < job.runners.size(); ++worker) born.insert({worker, job.runners[worker]});
  std::map<Incarnation, int> first_active;
  for (int slice = 0; slice < kSlicesPerWindow; ++slice) {
    for (const auto& [key, entry] : fenced.slices[slice].entries()) {
      if (entry.events > 0) born.insert(key);
      // The segments that introduce a later life do not mean that its process runs the worker yet.
      const bool known = key.worker < job.runners.size() && job.runners[key.worker] != 0;
      if ((known || fenced.births.contains(key)) && !entry.final && !born.contains(key)) continue;
      std::vector<Stint>& own = stints.at(key.worker);
      auto stint = std::ranges::find(own, process_of({key.incarnation}), process_of);
      if (stint == own.end()) stint = own.insert(stint, {key.incarnation});
      stint->active |= static_cast<unsigned>(entry.events > 0) << slice;
      stint->present |= 1U << slice;
      (fenced.slices[slice].goes_on(key) ? stint->continuing : stint->ending) |= 1U << slice;
      if (entry.events > 0) first_active.try_emplace(process_of(*stint), slice);
    }
  }
  for (std::vector<Stint>& own : stints) {
    std::ranges::sort(own, {}, [&](const Stint& stint) {
      return std::pair(stint.active != 0 ? first_active.at(process_of(stint)) : kSlicesPerWindow, stint.incarnation);
    });
  }
  return stints;
}

// One may end and the next begin within a slice, and a worker may move many times in a window.
bool overlap(const std::vector<Stint>& stints) {
  unsigned active = 0, going_on = 0;
  return std::ranges::any_of(stints, [&](const Stint& stint) {
    const unsigned own = stint.active & stint.continuing;
    const bool side_by_side = (std::exchange(going_on, going_on | own) & own) != 0;
    return std::popcount(std::exchange(active, active | stint.active) & stint.active) > 1 && side_by_side;
  });
}

// What a window did to a job's owners.
struct Turnover {
  bool survived = false;            // some owner from before it is still running
  std::set<Incarnation> replaced;   // processes that fell silent, and of which another has a number
  std::set<Incarnation> newcomers;  // processes in which a worker has begun
  bool brief = false;               // some newcomer has already ended
  bool running = false;             // some owner, old or new
};

// Returns whether the worker ran twice at once.
bool follow_owner(Incarnation& owner, Incarnation& former, std::vector<Stint> stints, Turnover& turnover) {
  const auto owns = [&](const Stint& stint) { return same_process(stint.incarnation, owner); };
  const auto found = std::ranges::find_if(stints, owns);
  const Stint own = found == stints.end() ? Stint{} : *found;
  std::erase_if(stints, [&](const Stint& stint) { return stint.active == 0 || owns(stint); });
  if (own.running()) {
    turnover.survived = turnover.running = true;
    return own.ending == 0 ? !stints.empty() : std::ranges::any_of(stints, &Stint::running);
  }
  if (own.ended()) former = std::exchange(owner, 0);
  if (stints.empty()) return false;
  for (const Stint& stint : stints) turnover.newcomers.insert(process_of(stint));
  if (owner != 0) turnover.replaced.insert(segment::process_of(owner));
  const auto heir = std::ranges::find_if(stints, &Stint::running);
  if (heir == stints.end()) {
    const Stint& last = stints.back();
    turnover.brief |= last.ended();
    owner = last.ended() ? 0 : last.incarnation;
    former = last.ended() ? last.incarnation : 0;
    return false;
  }
  turnover.running = true;
  owner = heir->incarnation;
  former = 0;
  return std::any_of(heir + 1, stints.end(), std::mem_fn(&Stint::running));
}

}  // namespace

Handover follow_owners(cluster::JobRecord& job, const Fenced& fenced, const cluster::BitSet& shut_out,
                       bool unreachable) {
  Handover handover{.relaunched = std::exchange(job.relaunched, false)};
  const bool had_owners = !job.owners.empty();
  const bool all_ended = had_owners && std::ranges::count(job.owners, 0) == job.workers;
  const std::vector<std::vector<Stint>> stints = list_stints(fenced, job);
  Turnover turnover;
  job.owners.resize(job.workers);
  job.former_owners.resize(job.workers);
  const std::vector<Incarnation> ended_in = job.former_owners;
  const cluster::BitSet contested = std::exchange(job.contested, {});
  for (WorkerId worker = 0; worker < job.workers; ++worker) {
    Incarnation& owner = job.owners[worker];
    const bool doubled = follow_owner(owner, job.former_owners[worker], stints[worker], turnover);
    if (doubled || overlap(stints[worker])) handover.doubled.set(worker);
    const auto holds = [&](const Stint& stint) { return same_process(stint.incarnation, owner) && stint.running(); };
    const bool wanted = handover.doubled.has(worker) || shut_out.has(worker);
    if (wanted && std::ranges::any_of(stints[worker], holds)) job.contested.set(worker);
    if (unreachable && contested.has(worker) && owner != 0) job.contested.set(worker);
  }
  const bool born = !turnover.newcomers.empty();
  const bool returned = std::ranges::any_of(
      ended_in, [&](Incarnation life) { return life != 0 && turnover.newcomers.contains(segment::process_of(life)); });
  if (!had_owners && !born) job.owners.clear();
  if (std::ranges::count(job.former_owners, 0) == job.workers) job.former_owners.clear();

  // The window in which a launch died is its own, so that its generation's last report tells of that.
  const bool shared = std::exchange(job.owners_running, turnover.running);
  const bool all_replaced = !turnover.replaced.empty() && !turnover.survived;
  for (WorkerId worker = 0; all_replaced && worker < job.workers; ++worker) {
    if (ended_in[worker] != 0 && turnover.replaced.contains(segment::process_of(ended_in[worker])))
      handover.owed.set(worker);
  }
  if (all_replaced && shared) {
    job.relaunched = turnover.running && !turnover.brief;  // the next generation would never see a brief one end
  } else if (all_replaced || (all_ended && born && !returned)) {
    handover.relaunched = true;
  }
  return handover;
}

}  // namespace holdup::assembler
