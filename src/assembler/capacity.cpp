#include "assembler/capacity.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

namespace holdup::assembler {
namespace {

// A job keeps its place for as long as it had run, within these bounds.
constexpr WindowId kLeastPlaceWindows = 60, kMostPlaceWindows = 300;
// One that stopped sooner than this seldom returns, and then for as short a time, so its place counts only in part.
constexpr double kShortRunWindows = 10;
// The peers' figures are a few seconds old, so a job's cost is in them once it has had so many reports.
constexpr WindowId kMeasuredAfterWindows = 3, kSendingAfterWindows = 2;
// No window waits this long for its sources, and a sealed one is normally analysed before the next is sealed.
constexpr WindowId kLateAfterWindows = 10;
constexpr std::ptrdiff_t kLateWithQueued = 3;

// Above this part of its cores a peer's reports begin to queue, as all jobs' windows close at once.
constexpr double kMostBusy = 0.8;
// The event loop's reports queue sooner, as it also waits for a core, and a wide incident's pins take a tenth of it
// (journal/a-crowd-at-one-address.md).
constexpr double kMostLoopBusy = 0.6;
// Other programs that leave no core idle do not stop the scheduler from giving the peers this part of one machine,
// unless control groups weigh against them.
constexpr double kSureShare = 0.25;
// The count of a second's reports is off by this much, as they come in bursts.
constexpr double kLeastFlow = 0.9;
// Of a peer's CPU, its event loop takes at least the first part, and usually the second.
constexpr double kLeastLoopPart = 0.25, kUsualLoopPart = 0.37;
// So many events a second cost as much as a worker does.
constexpr double kEventsInUnit = 2'500;
// Until many jobs have been measured, a unit's cost leans on what it is known to be on a usual machine.
constexpr double kUsualUnitCores = 0.0004;
// That may be too little by this part, and room that has been given cannot be taken back.
constexpr double kUsualCostDoubt = 0.5;
// A job's first window waits out the grace, and about this many are then analysed at once.
constexpr double kFirstBurstWindows = 7;
// A backlog's work stays in the peers' figures for the first time. After the second, trouble has become the usual.
constexpr Nanos kReadingsLast = 10 * kSecond, kFitLasts = 300 * kSecond;

double part_held(const cluster::JobRecord& record) {
  if (record.last == cluster::JobRecord::kOpen) return 1;
  // Its `last` comes seconds after its last events.
  const double part = std::clamp(static_cast<double>(record.sealed + 1 - record.first) / kShortRunWindows, 0.0, 1.0);
  return part * part * part;
}

// Of a job that has just begun. The peers' figures are of the last two seconds, and its backlog came at once.
double seconds_arriving(const cluster::JobRecord& record, WindowId now) {
  const auto age = static_cast<double>(now - record.opened),
             backlog = static_cast<double>(record.opened - record.first);
  if (age > kSendingAfterWindows) return 1;
  return age <= 0 ? 0 : (age + (backlog <= kFirstBurstWindows ? backlog : 0)) / kSendingAfterWindows;
}

double sum(const Supply& supply, double CpuUse::*figure) {
  double total = 0;
  for (const auto& [peer, use] : supply.live) total += use.*figure;
  return total;
}

bool has_measured(const Supply& supply) {
  return !supply.live.empty() &&
         std::ranges::all_of(supply.live, [](const auto& peer) { return peer.second.cores > 0; });
}

// That the peers together can count on, whatever other programs do.
double sure_cores(const Supply& supply) {
  std::optional<double> least;
  for (const auto& [peer, use] : supply.live) {
    const double sure = std::min(kSureShare * use.cores, use.cores - use.withheld);
    least = std::min(least.value_or(sure), sure);
  }
  return least.value_or(0);
}

// Of the reports that are due. Late jobs count, or their lateness would excuse the others' stall.
double stalled_part(const Supply& supply, const Demand& demand) {
  const double reports = sum(supply, &CpuUse::reports), due = static_cast<double>(demand.measured_jobs + demand.late);
  return reports < kLeastFlow * due ? 1 - reports / due : 0;
}

// The peers' figures hold the cost of as many jobs as had reports meanwhile. Peers whose reports have stalled are idle,
// which does not make their jobs cheap, and new jobs' first reports do not make the others dear.
Demand as_reported(Demand demand, const Supply& supply) {
  if (const double stalled = stalled_part(supply, demand); stalled > 0) {
    demand.committed += stalled * demand.measured;
    demand.measured *= 1 - stalled;
    demand.measured_events *= 1 - stalled;
  } else if (demand.late == 0 && demand.newest.jobs > 0) {
    const double more = kLeastFlow * sum(supply, &CpuUse::reports) - static_cast<double>(demand.measured_jobs);
    const double times = std::max(more, 0.0) / demand.newest.jobs;
    demand.committed = std::max(demand.committed - times * demand.newest.units, 0.0);
    demand.measured += times * demand.newest.units;
    demand.measured_events += times * demand.newest.events;
  }
  return demand;
}

}  // namespace

bool has_place(const cluster::Job* job, WindowId now) {
  if (job == nullptr) return false;
  const cluster::JobRecord& record = *job->record;
  return !record.is_closed() ||
         now <= record.last + std::clamp(record.last - record.first, kLeastPlaceWindows, kMostPlaceWindows);
}

Demand Demand::of(const cluster::LedgerState& ledger, WindowId now) {
  Demand demand;
  double places = 0;
  for (const auto& [name, job] : ledger.jobs) {
    if (!has_place(&job, now)) continue;
    const bool runs = job.record->last == cluster::JobRecord::kOpen;
    const bool is_new = job.record->opened + kLateAfterWindows >= now;
    const bool has_queue = std::distance(job.manifests.upper_bound(job.head), job.manifests.end()) >= kLateWithQueued;
    const bool is_late = runs && !is_new && (job.record->next + kLateAfterWindows < now || has_queue);
    const cluster::Manifest* latest = job.manifests.empty() ? nullptr : job.manifests.rbegin()->second.get();
    const bool is_measured = runs && !is_late && !has_queue && job.head >= job.record->opened + kMeasuredAfterWindows &&
                             latest != nullptr && !latest->keys.empty();
    const std::uint32_t workers = job.table->current().workers();
    const double part = part_held(*job.record), units = part * units_of(workers == 0 ? kUsualWorkers : workers);
    (is_measured ? demand.measured : demand.committed) += units;
    if (latest != nullptr) demand.events += part * static_cast<double>(latest->events);
    demand.measured_jobs += is_measured ? 1 : 0;
    if (is_measured) demand.measured_events += static_cast<double>(latest->events);
    if (!is_measured && !is_late && runs) demand.sending += units * seconds_arriving(*job.record, now);
    if (runs && is_new && latest != nullptr && job.head >= job.record->first) {
      ++demand.newest.jobs;
      demand.newest.units += units;
      demand.newest.events += static_cast<double>(latest->events);
    }
    places += part;
    demand.running += runs ? 1 : 0;
    demand.sources += runs ? job.table->current().sources.size() : 0;
    demand.late += is_late ? 1 : 0;
  }
  demand.jobs = static_cast<std::size_t>(std::lround(places));
  return demand;
}

namespace {

Capacity measured_capacity(const Supply& supply, Demand demand, std::size_t many_jobs) {
  constexpr double kUnbounded = std::numeric_limits<double>::infinity();
  if (!has_measured(supply)) return {.limit = "a peer has just started, and has yet to measure its CPU"};
  if (demand.late > 0 && 3 * demand.late >= std::max(demand.measured_jobs, many_jobs))
    return {.limit = fmt::format("the reports of {} of its {} jobs are late", demand.late, demand.running)};

  const double many = static_cast<double>(many_jobs) * units_of(kUsualWorkers);
  const double own = sum(supply, &CpuUse::own);
  // The next jobs are taken to have as many events as those that have just begun, or else as all the others.
  const double usual_events = demand.measured_events / (demand.measured + many);
  const double events =
      (std::max(supply.events - demand.measured_events, 0.0) + usual_events * many) / (demand.sending + many);
  demand = as_reported(demand, supply);
  const double bare_unit =
      (own + kUsualUnitCores * many) / (demand.measured + demand.measured_events / kEventsInUnit + many);
  const double doubt = kUsualCostDoubt * many / (demand.measured + many);
  const double unit = bare_unit * (1 + events / kEventsInUnit) * (1 + doubt);
  const auto live = static_cast<double>(supply.live.size());
  const auto cells = static_cast<double>(supply.cells);
  const double surviving = std::min(static_cast<double>(supply.survivors) / live, 1.0);
  const double target = kMostBusy * surviving, loop_target = kMostLoopBusy * surviving;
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
  const Capacity assured = within(sure_cores(supply) / kSureShare / cells, own, kSureShare, live, 1, "the peers");
  Capacity least{.room = kUnbounded};
  for (const auto& [peer, use] : supply.live) {
    const Capacity cores = within(use.cores, use.busy, target, 1, cells, fmt::format("the cores of peer {}", peer));
    const Capacity loop =
        within(1, use.loop, loop_target, kLeastLoopPart, 1, fmt::format("the event loop of peer {}", peer));
    const Capacity either{std::max(cores.room, assured.room),
                          cores.room < assured.room ? assured.per_second * kSureShare : cores.per_second, cores.limit};
    least = std::min({least, either, loop}, [](const auto& a, const auto& b) { return a.room < b.room; });
  }
  // The jobs double in a second at most, so the first of a crowd show what the others will bring.
  least.per_second = std::min(least.per_second, std::max(demand.measured + demand.committed, many));
  return least;
}

Capacity with_sure_room(Capacity measured, const Supply& supply, const Demand& demand, std::size_t many_jobs) {
  const double by_loops = kMostLoopBusy / 2 * static_cast<double>(supply.survivors) / kUsualLoopPart;
  const double cores = std::min(sure_cores(supply) / static_cast<double>(supply.cells), by_loops);
  const double room = cores / kUsualUnitCores / (1 + kUsualCostDoubt) - demand.measured - demand.committed -
                      demand.events / kEventsInUnit;
  if (room <= std::max(measured.room, 0.0)) return measured;
  return {room, std::min(room, static_cast<double>(many_jobs) * units_of(kUsualWorkers)), measured.limit};
}

}  // namespace

Capacity capacity_of(const Supply& supply, const Demand& demand, std::size_t many_jobs) {
  return with_sure_room(measured_capacity(supply, demand, many_jobs), supply, demand, many_jobs);
}

Capacity Gauge::read(const Supply& supply, const Demand& demand, Nanos now) {
  Capacity measured = measured_capacity(supply, demand, many_jobs_);
  const double units = demand.measured + demand.committed, cores = sum(supply, &CpuUse::cores);
  const bool is_troubled = demand.late > 0 || supply.lacks_peers;
  if (is_troubled) troubled_at_ = now;
  if ((!troubled_at_ || now - *troubled_at_ > kReadingsLast) && has_measured(supply) &&
      stalled_part(supply, demand) == 0) {
    fit_ = {units + measured.room, cores, now, measured.limit};
    return measured;
  }
  if (fit_ && has_measured(supply) && (cores > fit_->cores || now - fit_->at > kFitLasts)) fit_.reset();
  Capacity capacity = with_sure_room(measured, supply, demand, many_jobs_);
  if (!fit_ || capacity.room <= fit_->units - units) return capacity;
  if (!is_troubled && measured.room > fit_->units - units) return measured;
  return {fit_->units - units, capacity.per_second, fit_->limit};
}

}  // namespace holdup::assembler
