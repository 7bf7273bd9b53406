#include "assembler/capacity.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <ranges>

namespace holdup::assembler {
namespace {

// A job keeps its place for as long as it had run, within these bounds, so short jobs do not fill the cluster.
constexpr WindowId kLeastPlaceWindows = 60, kMostPlaceWindows = 300;
// The peers' figures are a few seconds old, so a job's cost is in them once it has had so many reports.
constexpr WindowId kMeasuredAfterWindows = 3, kSendingAfterWindows = 2;
// No window waits this long for its sources, and a sealed one is normally analysed before the next is sealed.
constexpr WindowId kLateAfterWindows = 10;
constexpr std::ptrdiff_t kLateWithQueued = 3;

// Above this part of its cores a peer's reports begin to queue, as all jobs' windows close at once.
constexpr double kMostBusy = 0.8;
// Other programs that leave no core idle do not stop the scheduler from giving the peers this part of one machine.
constexpr double kSureShare = 0.25;
// The count of a second's reports is off by this much, as they come in bursts.
constexpr double kLeastFlow = 0.9;
// Of a peer's CPU, its event loop takes about this part or more.
constexpr double kLeastLoopPart = 0.25;
// So many events a second cost as much as a worker does.
constexpr double kEventsInUnit = 2'500;
// Until many jobs have been measured, a unit's cost leans on what it is known to be on a usual machine.
constexpr double kUsualUnitCores = 0.0004;
// That may be too little by this part, and room that has been given cannot be taken back.
constexpr double kUsualCostDoubt = 0.5;
// A job's first window waits out the grace, and about this many are then analysed at once.
constexpr double kFirstBurstWindows = 7;

}  // namespace

bool has_place(const cluster::Job* job, WindowId now) {
  if (job == nullptr) return false;
  const cluster::JobRecord& record = *job->record;
  return !record.is_closed() ||
         now <= record.last + std::clamp(record.last - record.first, kLeastPlaceWindows, kMostPlaceWindows);
}

Demand Demand::of(const cluster::LedgerState& ledger, WindowId now) {
  Demand demand;
  for (const auto& [name, job] : ledger.jobs) {
    if (!has_place(&job, now)) continue;
    const bool runs = job.record->last == cluster::JobRecord::kOpen;
    const bool is_late =
        runs && (std::max(job.record->next, job.record->opened) + kLateAfterWindows < now ||
                 std::distance(job.manifests.upper_bound(job.head), job.manifests.end()) >= kLateWithQueued);
    const cluster::Manifest* latest = job.manifests.empty() ? nullptr : job.manifests.rbegin()->second.get();
    const bool is_measured = runs && !is_late && job.head >= job.record->opened + kMeasuredAfterWindows &&
                             latest != nullptr && !latest->keys.empty();
    const std::uint32_t workers = job.table->current().workers();
    const double units = units_of(workers == 0 ? kUsualWorkers : workers);
    (is_measured ? demand.measured : demand.committed) += units;
    if (latest != nullptr) demand.events += static_cast<double>(latest->events);
    demand.measured_jobs += is_measured ? 1 : 0;
    if (is_measured) demand.measured_events += static_cast<double>(latest->events);
    if (!is_measured && runs && now >= job.record->opened + kSendingAfterWindows) demand.sending += units;
    ++demand.jobs;
    demand.running += runs ? 1 : 0;
    demand.late += is_late ? 1 : 0;
  }
  return demand;
}

namespace {

Capacity measured_capacity(const Supply& supply, Demand demand, std::size_t many_jobs) {
  constexpr double kUnbounded = std::numeric_limits<double>::infinity();
  if (supply.live.empty() || std::ranges::any_of(supply.live, [](const auto& peer) { return peer.second.cores == 0; }))
    return {.limit = "a peer has just started, and has yet to measure its CPU"};
  if (4 * demand.late > demand.running)
    return {.limit = fmt::format("the reports of {} of its {} jobs are late", demand.late, demand.running)};

  const double many = static_cast<double>(many_jobs) * units_of(kUsualWorkers);
  double own = 0, reports = 0, fewest_cores = kUnbounded;
  for (const auto& [peer, use] : supply.live) {
    own += use.own;
    reports += use.reports;
    fewest_cores = std::min(fewest_cores, use.cores);
  }
  // Peers whose reports have stalled are idle, which does not make their jobs cheap.
  if (const auto due = static_cast<double>(demand.measured_jobs); reports < kLeastFlow * due) {
    const double stalled = 1 - reports / due;
    demand.committed += stalled * demand.measured;
    demand.sending += stalled * demand.measured;
    demand.measured *= 1 - stalled;
    demand.measured_events *= 1 - stalled;
  }
  const double bare_unit =
      (own + kUsualUnitCores * many) / (demand.measured + demand.measured_events / kEventsInUnit + many);
  // The next jobs are taken to have as many events as those that have just begun, or else as all the others.
  const double usual_events = demand.measured_events / (demand.measured + many);
  const double events =
      (std::max(supply.events - demand.measured_events, 0.0) + usual_events * many) / (demand.sending + many);
  const double doubt = kUsualCostDoubt * many / (demand.measured + many);
  const double unit = bare_unit * (1 + events / kEventsInUnit) * (1 + doubt);
  const auto live = static_cast<double>(supply.live.size());
  const auto cells = static_cast<double>(supply.cells);
  const double target = kMostBusy * std::min(static_cast<double>(supply.survivors) / live, 1.0);
  // Cores that all peers share bear the whole of a new unit's cost, and those of one machine among several a part.
  const auto within = [&](double size, double busy, double most, double least_part, double sharers,
                          std::string_view what) {
    const double cost = unit * std::clamp(busy / std::max(own, unit), least_part / live, 1.0);
    const double expected = busy + cost * demand.committed;
    return Capacity{.room = ((most * size - busy) / sharers + busy - expected) / cost,
                    .per_second = std::max((size - busy) / sharers + busy - expected, 0.0) / cost / kFirstBurstWindows,
                    .limit = fmt::format("its jobs leave {} {:.0f}% busy, and it admits none beyond {:.0f}%", what,
                                         100 * std::min(expected / size, 1.0), 100 * most)};
  };
  const Capacity assured = within(fewest_cores / cells, own, kSureShare, live, 1, "the peers");
  Capacity least{.room = kUnbounded};
  for (const auto& [peer, use] : supply.live) {
    const Capacity cores = within(use.cores, use.busy, target, 1, cells, fmt::format("the cores of peer {}", peer));
    const Capacity loop =
        within(1, use.loop, target, kLeastLoopPart, 1, fmt::format("the event loop of peer {}", peer));
    const Capacity either{std::max(cores.room, assured.room),
                          cores.room < assured.room ? assured.per_second * kSureShare : cores.per_second, cores.limit};
    least = std::min({least, either, loop}, [](const auto& a, const auto& b) { return a.room < b.room; });
  }
  // The jobs double in a second at most, so the first of a crowd show what the others will bring.
  least.per_second = std::min(least.per_second, std::max(demand.measured + demand.committed, many));
  return least;
}

}  // namespace

// Peers that work off a backlog are busy and late however few their jobs are, which says nothing of the room.
Capacity capacity_of(const Supply& supply, const Demand& demand, std::size_t many_jobs) {
  Capacity measured = measured_capacity(supply, demand, many_jobs);
  if (demand.late == 0 || supply.live.empty()) return measured;
  const double cores = std::ranges::min(supply.live | std::views::values, {}, &CpuUse::cores).cores;
  const double surely_fit =
      kSureShare * cores / static_cast<double>(supply.cells) / kUsualUnitCores / (1 + kUsualCostDoubt);
  const double room = surely_fit - demand.measured - demand.committed - demand.events / kEventsInUnit;
  if (room <= std::max(measured.room, 0.0)) return measured;
  return {room, std::min(room, static_cast<double>(many_jobs) * units_of(kUsualWorkers)), measured.limit};
}

}  // namespace holdup::assembler
