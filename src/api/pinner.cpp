#include "api/pinner.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/bundles.hpp"
#include "api/words.hpp"
#include "base/hash.hpp"
#include "peer/hazards.hpp"

namespace holdup::api {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxTries = 4;
constexpr auto kPinPeriod = 500ms;
// A restart is usually over by then, with its disk intact.
constexpr auto kCopyAfterLoss = 10s;
constexpr auto kListPeriod = 60s;
// While an onset that others were to pin is on no shelf, or another peer awaits this one.
constexpr auto kAwaitedListPeriod = 5s;
// The next two peers step in after the first of these. One that is older than the second has had its chances.
constexpr auto kStepInAfter = 40s;
constexpr WindowId kAwaitedWindows = 300;
constexpr auto kOutlastOutage = 1h;
constexpr int kReexaminingPart = 100;  // of the time, at most
constexpr std::size_t kLongQueue = 8;  // of onsets
constexpr auto kLeasePeriod = 2s;
constexpr Nanos kLongestQueueing = 600 * kSecond;
constexpr std::uint64_t kBytesPerSecond = 100 * kMiB;
// A fault begins a few windows before its verdict.
constexpr WindowId kWindowsBefore = 5, kWindowsAfter = 2;
constexpr std::uint64_t kBundlesPerQuota = 16;  // which a bundle's width aims at
constexpr std::uint64_t kBytesPerEvent = 4, kBytesPerWorkerWindow = 2 * kKiB;

// Events may be out of reach only for the time being.
bool disturbed(const peer::Status& status) {
  return !status.ready || !std::ranges::all_of(status.peers, &peer::PeerState::live);
}

bool may_keep(const peer::PeerState& peer) { return peer.live && peer.ready && !peer.draining; }

}  // namespace

bool is_keeper(const peer::Status& status, const std::string& job, WindowId onset, int teams) {
  std::vector<std::string> line{status.self};
  for (const peer::PeerState& peer : status.peers) {
    if (may_keep(peer) && peer.address != status.self && status.keeping->serves(peer.address, job))
      line.push_back(peer.address);
  }
  std::ranges::sort(line, std::greater(), [&](const std::string& address) { return hash(address, hash(job, onset)); });
  for (; teams > 0; --teams) {
    std::vector<std::string> team;
    for (const std::string& address : std::exchange(line, {}))
      (!status.redundancy.enough(team) && status.redundancy.adds(team, address) ? team : line).push_back(address);
  }
  return std::ranges::count(line, status.self) == 0;
}

Pinner::Pinner(Backend& backend, Index& index, PinStore& store, std::optional<wire::Credentials> credentials)
    : backend_(backend),
      index_(index),
      store_(store),
      credentials_(std::move(credentials)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Pinner::run(const std::stop_token& stop) {
  std::map<std::string, Progress> progress;
  const bool has_quota = store_.usage().budget_bytes > 0;
  std::uint64_t lineup = 0;
  PinStore::Usage usage;
  Clock::time_point listed_at, reexamine_at;
  Clock::time_point all_there_at = Clock::now(), unlisted_since = Clock::time_point::max();
  may_lack_copies_ = true;
  while (!stop.stop_requested()) {
    peer::Status status = backend_.status();
    if (started_in_ == 0) started_in_ = window_at(status.time);
    std::erase_if(progress, [&](const auto& each) {
      return !status.serves(each.first) || !backend_.reports().range(each.first);
    });
    for (const store::ReportStore::Range& job : backend_.reports().jobs()) {
      if (!has_quota || !status.serves(job.job)) continue;
      if (status.current && Clock::now() >= leased_at_ + kLeasePeriod) lease_waiting(progress, status);
      visit(job, progress[job.job], status, stop);
    }

    const PinStore::Usage before = std::exchange(usage, store_.usage());
    may_lack_copies_ |= usage.damaged != before.damaged;
    if (const Clock::time_point began = Clock::now(); began >= reexamine_at) {
      may_lack_copies_ |= store_.reexamine();
      reexamine_at = Clock::now() + std::max<Clock::duration>(1s, (Clock::now() - began) * kReexaminingPart);
    }

    status = backend_.status();
    const bool all_there = std::ranges::all_of(status.peers, has_shelf);
    if (all_there) all_there_at = Clock::now();
    const bool is_awaited = !awaited_.empty() || std::ranges::any_of(status.peers, &peer::PeerState::awaits_pins);
    may_lack_copies_ |= std::exchange(lineup, status.lineup) != status.lineup;
    if (std::exchange(may_lack_copies_, false) ||
        Clock::now() >= listed_at + (is_awaited ? kAwaitedListPeriod : kListPeriod)) {
      listed_at = Clock::now();
      const Copying after_loss = Clock::now() >= all_there_at + kCopyAfterLoss ? Copying::all : Copying::nothing;
      const Tended found = tend(status, all_there ? Copying::all_but_the_latest : after_loss, stop);
      if (stop.stop_requested()) return;
      // A busy peer may miss one listing.
      unlisted_since = found.listed ? Clock::time_point::max() : std::min(unlisted_since, listed_at);
      if (found.listed || Clock::now() - unlisted_since > kCopyAfterLoss)
        backend_.note_pins({found.copied ? lineup : 0, found.trouble, found.awaits_others});
      may_lack_copies_ = !found.settled;
      for (Awaited& onset : std::exchange(awaited_, {})) {
        if (!settle(onset, status, stop)) awaited_.push_back(std::move(onset));
      }
    }
    sleep_until(Clock::now() + kPinPeriod, stop);
  }
}

void Pinner::lease_waiting(std::map<std::string, Progress>& progress, const peer::Status& status) try {
  leased_at_ = Clock::now();
  const peer::Status among_keepers = with_quotas(status);
  std::map<std::string, Windows> waiting;
  for (const store::ReportStore::Range& job : backend_.reports().jobs()) {
    if (!status.serves(job.job)) continue;
    const std::optional<Incident> incident = next_incident(job, progress[job.job], status);
    if (incident && is_keeper(among_keepers, job.job, incident->windows.from) &&
        !holds(job.job, {incident->windows.from, incident->windows.from}))
      waiting[job.job] = plan(*incident, false).windows;
  }
  if (waiting.size() < kLongQueue) return;
  for (const auto& [job, windows] : waiting) {
    if (!progress[job].lease) progress[job].lease = lease_for_bundle(backend_, job, windows, kLongestQueueing);
  }
} catch (const Error& error) {
  spdlog::warn("cannot lease the events of incidents: {}", error.what());
}

// Deals with one onset at most, so that jobs take turns.
void Pinner::visit(const store::ReportStore::Range& job, Progress& progress, peer::Status& status,
                   const std::stop_token& stop) {
  if (!status.current || stop.stop_requested()) return;
  const std::optional<Incident> incident = next_incident(job, progress, status);
  if (!incident) return;

  const WindowId onset = incident->windows.from;
  Plan planned = plan(*incident, progress.tries >= kMaxTries / 2);
  const bool running = status.job(job.job) != nullptr && status.job(job.job)->running;
  if (job.last < planned.windows.to && running && is_fresh(job.last, status.time)) return;
  status = backend_.status();  // earlier jobs' pins may have taken long
  planned.windows = {std::max(planned.windows.from, job.first), std::min(planned.windows.to, job.last)};
  planned.revisited = onset <= progress.revisits_through;

  try {
    if (!holds(job.job, {onset, onset})) {
      const bool is_late = planned.revisited || report_age(planned.windows.to, status.time) > kKeepersTake;
      if (is_late && Clock::now() > shelves_at_ + kPinPeriod) list_shelves(status, stop);
      const Need need = is_late ? need_of(job.job, onset, planned, status) : Need::pin;
      if (need == Need::none) {
        may_lack_copies_ = true;
      } else if (need == Need::pin && is_keeper(with_quotas(status), job.job, onset)) {
        write_pin(job.job, onset, planned, stop);
      } else if (need == Need::unknown || onset + kAwaitedWindows > job.last) {
        awaited_.push_back({job.job, onset, planned, Clock::now()});
      }
    }
  } catch (const std::exception& error) {
    tend(status, Copying::all, stop);
    may_lack_copies_ = true;
    if (++progress.tries < kMaxTries || holds(job.job, {onset, onset}) || stop.stop_requested()) return;
    if (disturbed(backend_.status())) {
      awaited_.push_back({job.job, onset, planned, Clock::now()});
    } else {
      give_up(job.job, onset, error);
    }
  }
  progress.next = planned.windows.to + 1;
  progress.tries = 0;
  progress.lease.reset();
}

Pinner::Need Pinner::need_of(const std::string& job, WindowId onset, const Plan& planned,
                             const peer::Status& status) const {
  const PinId wanted = PinId::of(job, {onset, onset});
  std::vector<std::string> may_have_it = peer::addresses_of(status, [&](const peer::PeerState& peer) {
    return std::ranges::count(shelves_, peer.address, &PeerShelf::peer) == 0;
  });
  const std::size_t unlisted = may_have_it.size();
  std::uint64_t largest_bytes = 0;
  bool has_had_its_turn = false;  // and so has made way for later ones
  bool was_evicted = false;
  for (const PeerShelf& each : shelves_) {
    was_evicted |= covers(each.leaving, wanted) || covers(each.gone, wanted);
    if (each.shelf.covers(wanted)) may_have_it.push_back(each.peer);
    for (const auto& [id, bytes] : each.shelf.pins()) {
      largest_bytes = std::max(largest_bytes, bytes);
      has_had_its_turn |= id.from > onset + (id.job_hash == wanted.job_hash ? 0 : kAwaitedWindows);
    }
  }
  if (was_evicted) return Need::none;
  const bool has_room = store_.shelf().has_room_for(largest_bytes);
  const bool may_have_copies = status.redundancy.enough(may_have_it);
  if (may_have_it.size() > unlisted) return has_room && !may_have_copies ? Need::pin : Need::none;
  if (!planned.revisited) return Need::pin;
  if (has_had_its_turn && !has_room) return Need::none;
  const bool waits = !has_room || Clock::now() < started_at_ + kCopyAfterLoss;
  return waits && may_have_copies ? Need::unknown : Need::pin;
}

peer::Status Pinner::with_quotas(peer::Status status) const {
  for (const PeerShelf& each : shelves_) {
    if (each.shelf.budget_bytes() == 0)
      std::erase_if(status.peers, [&](const peer::PeerState& peer) { return peer.address == each.peer; });
  }
  return status;
}

// No release replays reports of two engines.
Windows Pinner::of_one_engine(const std::string& job, Windows windows, WindowId onset) {
  std::map<WindowId, int> engines;
  for (const store::Published& report : backend_.reports().read(job, windows.from, windows.to - windows.from + 1))
    engines[report.window] = Json::parse(report.report()).value("engine", 0);
  for (const auto& [window, engine] : engines) {
    if (!engines.contains(onset) || engine == engines.at(onset)) continue;
    if (window < onset) windows.from = engines.upper_bound(window)->first;
    if (window > onset) windows.to = std::min(windows.to, std::prev(engines.find(window))->first);
  }
  return windows;
}

void Pinner::write_pin(const std::string& job, WindowId onset, Plan planned, const std::stop_token& stop) {
  planned.windows = of_one_engine(job, planned.windows, onset);
  const auto write = [&](const traces::ByteSink& sink) {
    write_bundle(backend_, job, planned.windows, planned.keep, sink);
  };
  spdlog::info("pinned job {:?} {}", job, pin(PinId::of(job, planned.windows), write, stop));
  may_lack_copies_ = true;
}

bool Pinner::settle(Awaited& awaited, const peer::Status& status, const std::stop_token& stop) try {
  const PinId onset = PinId::of(awaited.job, {awaited.onset, awaited.onset});
  if (std::ranges::any_of(shelves_, [&](const PeerShelf& each) { return each.shelf.covers(onset); })) return true;
  const Need need = need_of(awaited.job, awaited.onset, awaited.plan, status);
  if (need == Need::none || !status.serves(awaited.job)) return true;
  if (need == Need::unknown || !status.ready) return false;
  const bool overdue = Clock::now() > awaited.since + kStepInAfter;
  if (!is_keeper(with_quotas(status), awaited.job, awaited.onset, overdue ? 2 : 1)) return overdue;
  write_pin(awaited.job, awaited.onset, awaited.plan, stop);
  return true;
} catch (const std::exception& error) {
  const bool excused = disturbed(backend_.status()) && Clock::now() < awaited.since + kOutlastOutage;
  if (excused || ++awaited.tries < kMaxTries) return false;
  give_up(awaited.job, awaited.onset, error);
  return true;
}

void Pinner::give_up(const std::string& job, WindowId onset, const std::exception& error) {
  ++failures_;
  spdlog::warn("cannot pin the incident of job {:?} at {}: {}", job, utc(onset), error.what());
}

// A small job's bundle shows the time before the fault, and has its whole horizon. A large one's has less.
Pinner::Plan Pinner::plan(const Incident& incident, bool smallest) const {
  const WindowId onset = incident.windows.from;
  const std::uint64_t window_bytes =
      incident.window_events * kBytesPerEvent + incident.peak.workers * kBytesPerWorkerWindow;
  const auto affordable = static_cast<WindowId>(store_.usage().budget_bytes / kBundlesPerQuota / (window_bytes + 1));
  if (!smallest && affordable > analysis::kHorizonWindows + kWindowsBefore + kWindowsAfter) {
    return {{onset - kWindowsBefore, onset + kWindowsAfter}, Keep::whole_horizon};
  }
  const WindowId before = smallest ? 0 : std::clamp<WindowId>(affordable - 2, 0, kWindowsBefore);
  return {{onset - before, onset}, Keep::asked_slices};
}

std::optional<Incident> Pinner::next_incident(const store::ReportStore::Range& job, Progress& progress,
                                              const peer::Status& status) {
  if (progress.next == 0) {  // after a restart, older onsets are past saving
    progress.next = std::max(job.first, window_at(status.time - status.retained) - analysis::kHorizonWindows);
    progress.revisits_through = job.last;
  }
  std::optional<Incident> incident;
  index_.read(job.job, job.first, 0ms,
              [&](const IncidentLog& history) { incident = history.first_incident_from(progress.next); });
  return incident;
}

bool Pinner::holds(const std::string& job, Windows windows) const {
  return store_.shelf().covers(PinId::of(job, windows));
}

std::string Pinner::pin(PinId id, const std::function<void(const traces::ByteSink&)>& write,
                        const std::stop_token& stop) {
  const Clock::time_point start = Clock::now();
  std::uint64_t written_bytes = 0;
  Clock::time_point due = start;
  store_.add(id, [&](const traces::ByteSink& sink) {
    write([&](std::string_view bytes) {
      if (stop.stop_requested()) throw Error("the peer is stopping");
      due = std::max(due, Clock::now() - 100ms) + std::chrono::nanoseconds(bytes.size() * kSecond / kBytesPerSecond);
      if (due > Clock::now()) sleep_until(due + 10ms, stop);
      sink(bytes);
      written_bytes += bytes.size();
    });
  });
  return fmt::format("{}: {} bytes in {} ms", describe(id.windows()), written_bytes, (Clock::now() - start) / 1ms);
}

void Pinner::sleep_until(Clock::time_point time, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  stopped_.wait_until(lock, stop, time, [] { return false; });
}

}  // namespace holdup::api
