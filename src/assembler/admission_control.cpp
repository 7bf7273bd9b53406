#include "assembler/admission_control.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <limits>

#include "wire/connection_limit.hpp"

namespace holdup::assembler {
namespace {

constexpr Nanos kMeasureEvery = kSecond, kSurveyEvery = 250 * kMillisecond, kCopyListEvery = kSecond;
// Room that is taken is not given back, so a quiet moment must not pass for room, and a rise must count at once.
constexpr std::size_t kFewReadings = 2, kManyReadings = 8;
constexpr Nanos kAdmitTimeout = 400 * kMillisecond, kAskDeciderAgainAfter = 3 * kSecond;
// A grant that the ledger does not show by then was not used.
constexpr Nanos kGrantLasts = 5 * kSecond;
// A job that has waited longer is refused, and no longer merely in line. Its backlog would then cost more than its
// first window's grace does anyway.
constexpr WindowId kShortWaitWindows = 6;
// One that began in an outage waits for the other jobs' backlogs, and then for their CPU to leave the readings.
constexpr Nanos kWaitAfterBacklogs = 20 * kSecond, kLongestWaitForBacklogs = 300 * kSecond;
// How often the waiting jobs of all cells together may ask in a second, which is more than the peers admit.
constexpr double kTurnsPerCore = 125, kFewestTurns = 100, kMostTurns = 500;
// A source connects to its holders and to a few other peers, so to at least as many as this if there are more.
constexpr double kPeersOfSource = 6;
// The rest is for the jobs that are starting, and for those that restart or grow.
constexpr double kMostConnected = 0.8;

// Every peer mirrors each job's records, and takes a connection from each of its sources.
std::size_t most_running_jobs(const MemoryBudget& memory) {
  return std::clamp<std::size_t>(memory.total / kMiB, 256, 16'384);
}

bool lacks_connections(const cluster::Context& context, std::size_t sources) {
  const auto stays = [](const auto& peer) { return peer.second->is_to_stay(); };
  const auto peers = static_cast<double>(std::ranges::count_if(context.ledger().peers, stays));
  const auto most = static_cast<double>(wire::part_for_jobs(wire::most_connections(context.memory)));
  return static_cast<double>(sources) * kPeersOfSource / std::max(peers, kPeersOfSource) >= kMostConnected * most;
}

// Of the newest so many.
CpuUse mean_use(const std::deque<CpuUse>& readings, std::size_t count) {
  CpuUse mean{.cores = readings.front().cores};
  count = std::min(count, readings.size());
  for (std::size_t i = 0; i < count; ++i) {
    for (const auto part :
         {&CpuUse::busy, &CpuUse::own, &CpuUse::loop, &CpuUse::reports, &CpuUse::withheld, &CpuUse::stolen})
      mean.*part += readings[i].*part / static_cast<double>(count);
  }
  return mean;
}

Supply supply_of(const cluster::Context& context) {
  const cluster::Redundancy redundancy(context.ledger());
  Supply supply;
  std::vector<wire::Address> staying;
  for (const auto& [peer, record] : context.ledger().peers) {
    if (!record->is_to_stay()) continue;
    staying.push_back(peer);
    const auto& health = context.roll.health(peer);
    if (!health) continue;
    supply.live[peer] = health->cpu;
    supply.events += health->events / redundancy.copies();
  }
  if (const auto& cells = context.ledger().cells) {
    const auto host = [](const wire::Address& peer) { return peer.substr(0, peer.rfind(':')); };
    const auto is_here = [&](const auto& cell) {
      return std::ranges::count(cell.second.peers, host(context.self.peer), host) > 0;
    };
    supply.cells = std::max<std::ptrdiff_t>(std::ranges::count_if(cells->all, is_here), 1);
  }
  int lost = redundancy.tolerate();
  for (const wire::Address& peer : staying) {
    if (redundancy.zones_bind()) lost = std::max(lost, redundancy.in_zone_of(peer, staying));
  }
  supply.lacks_peers = supply.live.size() < staying.size();
  supply.survivors = std::max<std::ptrdiff_t>(std::ssize(staying) - lost, 1);
  return supply;
}

}  // namespace

AdmissionControl::AdmissionControl(cluster::Context& context, Options options)
    : context_(context), options_(std::move(options)) {
  context.router.on<Admit>([this](Admit request) -> wire::Task<Admit::Reply> { co_return decide(request); });
  context.router.on<ListRefused>([this](ListRefused /*request*/) -> wire::Task<ListRefused::Reply> {
    co_return ListRefused::Reply{waiting_.copy()};
  });
  if (options_.measure) scope_.spawn(keep_measuring());
  scope_.spawn(keep_list());
}

wire::Task<> AdmissionControl::keep_measuring() {
  for (std::deque<CpuUse> readings;;) {
    const Nanos began = context_.loop.now();
    const cluster::Counters before = context_.counters;
    co_await wire::sleep(context_.loop, readings.empty() ? kSurveyEvery : kMeasureEvery);
    const auto rate = [&](std::uint64_t cluster::Counters::*count) {
      return static_cast<double>(context_.counters.*count - before.*count) * kSecond /
             static_cast<double>(context_.loop.now() - began);
    };
    context_.roll.own_health().events = rate(&cluster::Counters::events_stored);
    CpuUse latest = options_.measure();
    latest.reports = rate(&cluster::Counters::reports_published);
    if (latest.cores == 0) continue;
    readings.push_front(latest);
    if (readings.size() > kManyReadings) readings.pop_back();
    context_.roll.own_health().cpu =
        std::ranges::max(mean_use(readings, kFewReadings), mean_use(readings, kManyReadings), {}, &CpuUse::busy);
  }
}

wire::Task<> AdmissionControl::keep_list() {
  for (bool was_refusing = false;;) {
    co_await wire::sleep(context_.loop, kCopyListEvery);
    const wire::Address peer = decider();
    if (peer != context_.self.peer && context_.roll.health(peer)->refuses_jobs) {
      const auto reply = co_await wire::call(context_.network, peer, ListRefused{}, kCopyListEvery);
      if (reply) waiting_.merge(reply->jobs);
    }
    survey();  // any peer may have to decide next
    waiting_.prune(std::bind_front(&AdmissionControl::is_placed, this));
    context_.roll.own_health().refuses_jobs = !waiting_.jobs().empty();
    if (!std::exchange(was_refusing, !waiting_.jobs().empty()) && was_refusing)
      spdlog::warn("the cluster refuses new jobs, because {}", status().reason);
  }
}

wire::Address AdmissionControl::decider() const {
  for (const auto& [peer, record] : context_.ledger().peers) {
    if (context_.roll.responsive(peer) && context_.roll.health(peer)->following && !context_.roll.health(peer)->cut_off)
      return peer;
  }
  return context_.self.peer;
}

wire::Task<Admit::Reply> AdmissionControl::admit(Admit request) {
  request.now = context_.open_window();
  const wire::Address peer = decider();
  if (peer == context_.self.peer) co_return decide(request);
  if (waiting_.awaits_turn(request.job)) co_return keep_waiting(request);
  const auto reply = co_await wire::call(context_.network, peer, request, kAdmitTimeout);
  if (reply) co_return *reply;
  Admit::Reply later = request.put_off("the peer that admits jobs is slow to answer");
  if (waiting_.jobs().empty()) co_return later;
  later.waits = true;
  // With a turn, a source stays with this peer. Otherwise a crowd ends up at the one that decides, and is slow already.
  if (!obstacle().empty())
    later.turn_in = kAskDeciderAgainAfter + static_cast<Nanos>(context_.loop.random() % kAskDeciderAgainAfter);
  co_return later;
}

void AdmissionControl::survey() {
  const Nanos now = context_.loop.now();
  // A mirror that is still loading shows no jobs, and the next decision would go by that.
  if (!context_.mirror.fresh() || (surveyed_at_ && now < *surveyed_at_ + kSurveyEvery)) return;
  const Nanos elapsed = std::min(now - surveyed_at_.value_or(now - kSecond), kSecond);
  surveyed_at_ = now;
  const WindowId window = context_.open_window();
  std::erase_if(grants_, [&](const auto& each) {
    return now - each.second.at > kGrantLasts || has_place(context_.ledger().job(each.first), window);
  });
  demand_ = Demand::of(context_.ledger(), window);
  if (demand_.late > 0) late_at_ = now;
  demand_.jobs += grants_.size();
  demand_.running += grants_.size();
  for (const auto& [job, grant] : grants_) demand_.committed += grant.units;
  constexpr double kAny = std::numeric_limits<double>::infinity();
  capacity_ = options_.measure ? gauge_.read(supply_of(context_), demand_, now) : Capacity{kAny, kAny};
  allowance_ =
      std::min(allowance_ + capacity_.per_second * static_cast<double>(elapsed) / kSecond, capacity_.per_second);
}

std::string AdmissionControl::obstacle(double units) const {
  if (demand_.jobs < options_.assured_jobs) return "";
  if (const std::size_t most = most_running_jobs(context_.memory); demand_.running >= most)
    return fmt::format("the peers' memory is enough for only {} jobs", most);
  if (lacks_connections(context_, demand_.sources)) return "the peers' memory is enough for no more connections";
  if (capacity_.room < std::min(units, units_of(kUsualWorkers))) return capacity_.limit;
  return allowance_ > 0 ? "" : "many jobs are starting, and it admits them a few at a time";
}

bool AdmissionControl::began_in_outage(const Admit& request) const {
  return !request.was_refused && cluster::is_window(request.from) && context_.ledger().was_away_at(request.from);
}

Nanos AdmissionControl::end_of_wait(const WaitingList::Entry& job, const Admit& request) const {
  if (!began_in_outage(request)) return job.since + kShortWaitWindows * kWindowLength;
  return std::min(std::max(job.since, late_at_) + kWaitAfterBacklogs, job.since + kLongestWaitForBacklogs);
}

Admit::Reply AdmissionControl::decide(const Admit& request) {
  const Nanos now = context_.loop.now();
  const WindowId window = context_.open_window() != 0 ? context_.open_window() : request.now;
  if (!context_.mirror.fresh() || window == 0 || !cluster::is_window(window))
    return request.put_off("the cluster is not ready");
  survey();
  if (const auto grant = grants_.find(request.job); grant != grants_.end()) {
    grant->second.at = now;
    return {.admitted = true, .earliest = grant->second.earliest};
  }
  if (has_place(context_.ledger().job(request.job), window)) return {.reason = "the job is being opened"};
  const double units = units_of(request.workers == 0 ? kUsualWorkers : request.workers);
  if (waiting_.awaits_turn(request.job) || !obstacle(units).empty()) return keep_waiting(request);

  // A long backlog is taken only from time that no other job is waiting for. But one that the cluster caused takes its
  // turn among those of the jobs that were running.
  const WindowId backlog = began_in_outage(request) ? 0 : window - std::clamp<WindowId>(request.from, 0, window);
  const double with_backlog = units * std::max(static_cast<double>(backlog) / kShortWaitWindows, 1.0);
  const bool keeps_backlog =
      !request.was_refused &&
      (backlog <= kShortWaitWindows ||
       (waiting_.jobs().empty() && (demand_.jobs < options_.assured_jobs || with_backlog <= allowance_)));
  const Grant& grant = grants_[request.job] = {now, units, keeps_backlog ? 0 : window};
  waiting_.remove(request.job);
  if (demand_.jobs++ >= options_.assured_jobs) allowance_ -= keeps_backlog ? with_backlog : units;
  ++demand_.running;
  capacity_.room -= units;
  return {.admitted = true, .earliest = grant.earliest};
}

Admit::Reply AdmissionControl::keep_waiting(const Admit& request) {
  const auto& cells = context_.ledger().cells;
  const double turns = std::clamp(kTurnsPerCore * context_.roll.own_health().cpu.cores, kFewestTurns, kMostTurns);
  const WaitingList::Entry entry = waiting_.note(request, turns / (cells ? cells->count() : 1));
  context_.roll.own_health().refuses_jobs = true;
  const bool is_refused = request.was_refused || entry.turn > end_of_wait(entry, request);
  Admit::Reply reply =
      is_refused ? Admit::refusal() : Admit::Reply{.reason = "the job is waiting to be admitted", .waits = true};
  reply.turn_in = std::max<Nanos>(entry.turn - context_.loop.now(), 0);
  return reply;
}

bool AdmissionControl::is_placed(const std::string& job) const {
  const cluster::LedgerState& ledger = context_.ledger();
  const auto name = ledger.names.find(cluster::stem_of(job));
  const cluster::CellNumber cell = name == ledger.names.end() ? 0 : name->second->likely_owner();
  return has_place(ledger.job(job), context_.open_window()) || (cell != 0 && cell != ledger.cells->own);
}

std::size_t AdmissionControl::room() {
  survey();
  const auto left = [](std::size_t most, std::size_t taken) { return most - std::min(most, taken); };
  const auto by_memory = static_cast<double>(
      lacks_connections(context_, demand_.sources) ? 0 : left(most_running_jobs(context_.memory), demand_.running));
  const double jobs = std::clamp(std::floor(capacity_.room / units_of(kUsualWorkers)), 0.0, by_memory);
  return std::max(left(options_.assured_jobs, demand_.jobs), static_cast<std::size_t>(jobs));
}

cluster::Admission AdmissionControl::status() {
  survey();
  cluster::Admission status{.reason = obstacle()};
  if (options_.measure) status.room = room();
  if (status.reason.empty()) status.reason = "it admits new jobs only as fast as it finds room";
  const Nanos now = context_.loop.now();
  for (const auto& [job, refused] : waiting_.jobs()) {
    if (!is_placed(job)) status.refused[job] = now - refused.since;
  }
  return status;
}

}  // namespace holdup::assembler
