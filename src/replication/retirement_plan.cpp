#include "replication/retirement_plan.hpp"

#include <algorithm>
#include <functional>
#include <unordered_map>
#include <unordered_set>

#include "base/median.hpp"

namespace holdup::replication {
namespace {

using Log = store::SegmentStore::LogSummary;
using Spares = std::function<bool(const Log::Part&)>;

constexpr std::uint64_t kSmallJobsInLargest = 4;
// Small jobs keep this part of the store beside a job that has nothing to give up.
constexpr std::uint64_t kPartForSmallJobs = 16;
// A peer with less than this part of the others' room is small.
constexpr double kSmallBelow = 0.8;

// A log that retiring some of its parts would free.
struct Candidate {
  const Log* log = nullptr;
  std::vector<Log::Part> retiring;
  WindowId last = 0;  // of those
  std::uint64_t freed_bytes = 0;
};

// Oldest first. Moving over half of a log costs more than it frees.
std::vector<Candidate> candidates(const std::vector<Log>& logs, const Spares& spares) {
  std::vector<Candidate> found;
  for (const Log& log : logs) {
    if (log.in_use || std::ranges::all_of(log.parts, &Log::Part::retired)) continue;
    Candidate candidate{.log = &log, .freed_bytes = log.bytes};
    for (const Log::Part& part : log.parts) {
      if (part.retired) continue;
      if (part.needed || spares(part)) {
        candidate.freed_bytes -= part.bytes;
      } else {
        candidate.retiring.push_back(part);
        candidate.last = std::max(candidate.last, part.last);
      }
    }
    if (candidate.freed_bytes >= (log.movable ? log.bytes / 2 : log.bytes)) found.push_back(std::move(candidate));
  }
  std::ranges::stable_sort(found, {}, &Candidate::last);
  return found;
}

RetirementPlan free_oldest(const Shortage& shortage, const Spares& spares, std::uint64_t wanted_bytes) {
  RetirementPlan plan;
  std::uint64_t freed_bytes = 0;
  for (const Candidate& candidate : candidates(shortage.logs, spares)) {
    if (freed_bytes >= wanted_bytes) break;
    freed_bytes += candidate.freed_bytes;
    if (candidate.retiring.empty()) plan.to_compact.push_back(candidate.log->number);
    for (const Log::Part& part : candidate.retiring)
      plan.floors[part.stream] = std::max(plan.floors[part.stream], part.last + 1);
  }
  return plan;
}

// Jobs that have ended are small only together, or enough of them would fill the store.
std::unordered_set<StreamId> streams_of_small_jobs(const Shortage& shortage) {
  struct Holding {
    std::uint64_t bytes = 0;
    bool running = false;
    std::unordered_set<StreamId> streams;
  };
  std::unordered_map<StreamId, std::uint64_t> streams;
  for (const Log& log : shortage.logs) {
    for (const Log::Part& part : log.parts) {
      if (!part.retired) streams[part.stream] += part.bytes;
    }
  }
  std::map<std::uint64_t, Holding> jobs;
  std::uint64_t most = 0;
  for (const auto& [stream, bytes] : streams) {
    const auto known = shortage.owners.find(stream);
    const Owner owner = known == shortage.owners.end() ? Owner{stream} : known->second;
    Holding& job = jobs[owner.job];
    job.running |= owner.running;
    job.streams.insert(stream);
    most = std::max(most, job.bytes += bytes);
  }
  const auto is_small = [&](std::uint64_t bytes) { return bytes * kSmallJobsInLargest < most; };
  std::uint64_t ended_bytes = 0;
  for (const auto& [id, job] : jobs) ended_bytes += !job.running && is_small(job.bytes) ? job.bytes : 0;
  std::unordered_set<StreamId> small;
  for (auto& [id, job] : jobs) {
    if (is_small(job.bytes) && (job.running || is_small(ended_bytes))) small.merge(job.streams);
  }
  return small;
}

std::uint64_t live_bytes_of(const Shortage& shortage, const Spares& matches) {
  std::uint64_t bytes = 0;
  for (const Log& log : shortage.logs) {
    for (const Log::Part& part : log.parts) bytes += !part.retired && matches(part) ? part.bytes : 0;
  }
  return bytes;
}

bool spares_nothing(const Log::Part& /*part*/) { return false; }

// A lease that the floor passes takes the windows between with it, so the floor first waits for the export to move on.
void wait_for_leases(RetirementPlan& plan, const store::Retired& retired) {
  for (const auto& [stream, lease] : retired.leases) {
    if (plan.floors.contains(stream) && lease.second >= retired.floor_of(stream))
      plan.floors[stream] = std::min(plan.floors[stream], lease.first);
  }
}

}  // namespace

bool may_raise_floors(std::uint64_t own_bytes, std::span<const Room> others, int copies) {
  const auto is_small_beside = [&](std::uint64_t bytes) {
    return static_cast<double>(own_bytes) < kSmallBelow * static_cast<double>(bytes);
  };
  const auto is_a_match = [&](const Room& room) {
    return static_cast<double>(room.bytes.value_or(UINT64_MAX)) >= kSmallBelow * static_cast<double>(own_bytes);
  };
  const bool is_needed = std::ranges::count_if(others, is_a_match) < copies;
  const auto seconds = [&](const Room& room) {
    return room.unheard_for == 0 && room.is_short && (is_needed || is_a_match(room));
  };
  const bool can_shed = std::ranges::any_of(
      others, [&](const Room& room) { return room.unheard_for == 0 && is_small_beside(room.bytes.value_or(0)); });
  std::vector<std::uint64_t> rooms;
  for (const Room& room : others) {
    if (can_shed || room.unheard_for < kRestartsWithin) rooms.push_back(room.bytes.value_or(UINT64_MAX));
  }
  return std::ranges::any_of(others, seconds) && !is_small_beside(lower_median(rooms));
}

RetirementPlan plan_retirement(const Shortage& shortage) {
  const std::unordered_set<StreamId> small = streams_of_small_jobs(shortage);
  const Spares is_small = [&](const Log::Part& part) { return small.contains(part.stream); };
  const Spares is_leased = [&](const Log::Part& part) {
    return shortage.retired.leases_any(part.stream, part.first, part.last);
  };
  const auto is_empty = [](const RetirementPlan& plan) { return plan.floors.empty() && plan.to_compact.empty(); };
  const std::uint64_t for_small_jobs = small.empty() ? 0 : shortage.room_bytes / kPartForSmallJobs;
  std::uint64_t history_bytes = 0;
  for (const Candidate& candidate : candidates(shortage.logs, spares_nothing)) history_bytes += candidate.freed_bytes;
  const std::uint64_t unspared_bytes = history_bytes - std::min(history_bytes, for_small_jobs);
  const auto large_jobs_first = [&](const Spares& spares) {
    const Spares or_small = [&](const Log::Part& part) { return spares(part) || is_small(part); };
    const RetirementPlan plan = free_oldest(shortage, or_small, shortage.excess_bytes);
    return is_empty(plan) ? free_oldest(shortage, spares, std::min(shortage.excess_bytes, unspared_bytes)) : plan;
  };

  RetirementPlan plan;
  if (!shortage.pressing || live_bytes_of(shortage, is_leased) <= shortage.room_bytes / 2)
    plan = large_jobs_first(is_leased);
  if (!shortage.pressing) {
    wait_for_leases(plan, shortage.retired);
  } else if (is_empty(plan)) {
    plan = large_jobs_first(spares_nothing);
    plan.cuts_leases = true;
  }
  plan.spared_bytes = std::min({history_bytes, live_bytes_of(shortage, is_small), for_small_jobs});
  return plan;
}

store::Floors plan_shedding(const Shortage& shortage) {
  return free_oldest(shortage, spares_nothing, shortage.excess_bytes).floors;
}

}  // namespace holdup::replication
