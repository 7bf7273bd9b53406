#include "api/pinner.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "api/bundles.hpp"
#include "api/remote_pins.hpp"
#include "api/words.hpp"
#include "base/hash.hpp"

namespace holdup::api {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int kMaxTries = 4;
constexpr int kLowestPriority = 19;
constexpr auto kPinPeriod = 500ms;
// A restart is usually over by then, with its disk intact.
constexpr auto kCopyAfterLoss = 10s;
constexpr auto kListPeriod = 60s;
constexpr auto kCopyTurn = 2s;  // after which new onsets come first again
constexpr std::uint64_t kBytesPerSecond = 100 * kMiB;
// A fault begins a few windows before its verdict.
constexpr WindowId kWindowsBefore = 5, kWindowsAfter = 2;
constexpr std::uint64_t kBundlesPerQuota = 16;  // which a bundle's width aims at
constexpr std::uint64_t kBytesPerEvent = 4, kBytesPerWorkerWindow = 2 * kKiB;

bool may_keep(const peer::PeerState& peer) { return peer.live && peer.ready && !peer.draining; }

}  // namespace

bool is_keeper(const peer::Status& status, const std::string& job, WindowId onset) {
  const auto rank = [&](const std::string& address) { return hash(address, hash(job, onset)); };
  return kPinCopies > std::ranges::count_if(status.peers, [&](const peer::PeerState& peer) {
           return may_keep(peer) && rank(peer.address) > rank(status.self);
         });
}

Pinner::Pinner(Backend& backend, Index& index, PinStore& store, std::optional<wire::Credentials> credentials)
    : backend_(backend),
      index_(index),
      store_(store),
      credentials_(std::move(credentials)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Pinner::run(const std::stop_token& stop) {
  setpriority(PRIO_PROCESS, gettid(), kLowestPriority);
  std::map<std::string, Progress> progress;
  std::uint64_t lineup = 0;
  Clock::time_point list_at = Clock::now(), all_there_at = Clock::now();
  while (!stop.stop_requested()) {
    std::map<std::string, Progress> still_held;
    for (const store::ReportStore::Range& job : backend_.reports().jobs()) {
      if (store_.usage().budget_bytes > 0) visit(job, still_held[job.job] = progress[job.job], stop);
    }
    progress = std::move(still_held);

    const peer::Status status = backend_.status();
    const bool all_there = std::ranges::all_of(status.peers, &peer::PeerState::live);
    if (all_there) all_there_at = Clock::now();
    if (std::exchange(lineup, status.lineup) != status.lineup) list_at = Clock::now();
    if (Clock::now() >= list_at) {
      const bool may_copy = all_there || Clock::now() >= all_there_at + kCopyAfterLoss;
      const bool doubled = copy_missing(status, may_copy, stop);
      if (doubled) {
        backend_.note_pins_doubled(lineup);
        list_at = Clock::now() + kListPeriod;
      } else if (Clock::now() > list_at + kCopyAfterLoss) {  // before that, a keeper may just be writing its copy
        backend_.note_pins_doubled(0);
      }
    }
    sleep_until(Clock::now() + kPinPeriod, stop);
  }
}

// Deals with one onset at most, so that jobs take turns.
void Pinner::visit(const store::ReportStore::Range& job, Progress& progress, const std::stop_token& stop) {
  const peer::Status status = backend_.status();
  if (!status.current || stop.stop_requested()) return;
  if (progress.next == 0) {  // after a restart, older onsets are past saving
    progress.next = std::max(job.first, window_at(status.time - status.retained) - analysis::kHorizonWindows);
  }
  const std::optional<Incident> incident = first_incident(job, progress.next);
  if (!incident) return;

  const WindowId onset = incident->windows.from;
  Plan planned = plan(*incident, progress.tries >= kMaxTries / 2);
  const bool running =
      std::ranges::any_of(status.jobs, [&](const auto& state) { return state.job == job.job && state.running; });
  if (job.last < planned.windows.to && running && is_fresh(job.last, status.time)) return;
  planned.windows = {std::max(planned.windows.from, job.first), std::min(planned.windows.to, job.last)};

  const auto write = [&](const traces::ByteSink& sink) {
    write_bundle(backend_, job.job, planned.windows, planned.keep, sink);
  };
  try {
    if (!holds(job.job, {onset, onset}) && is_keeper(status, job.job, onset))
      spdlog::info("pinned job {:?} {}", job.job, pin(PinId::of(job.job, planned.windows), write, stop));
  } catch (const std::exception& error) {
    copy_missing(status, true, stop);
    if (++progress.tries < kMaxTries || holds(job.job, {onset, onset}) || stop.stop_requested()) return;
    ++failures_;
    spdlog::warn("cannot pin the incident of job {:?} at {}: {}", job.job, utc(onset), error.what());
  }
  progress = {.next = planned.windows.to + 1};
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

std::optional<Incident> Pinner::first_incident(const store::ReportStore::Range& job, WindowId from) {
  std::optional<Incident> incident;
  index_.read(job.job, job.first, 0ms,
              [&](const IncidentLog& history) { incident = history.first_incident_from(from); });
  return incident;
}

bool Pinner::holds(const std::string& job, Windows windows) const {
  return store_.shelf().covers(PinId::of(job, windows));
}

bool Pinner::copy_missing(const peer::Status& status, bool may_copy, const std::stop_token& stop) try {
  std::vector<PeerShelf> shelves{{status.self, store_.shelf()}};
  for (const peer::PeerState& peer : status.peers) {
    if (peer.address == status.self) {
      shelves.front().staying = !peer.draining;
    } else if (peer.live && !stop.stop_requested()) {
      if (auto shelf = list_shelf({peer.address, credentials_}))
        shelves.push_back({peer.address, std::move(*shelf), !peer.draining});
    }
  }
  const std::vector<PinCopy> plan = plan_pin_copies(shelves);
  const Clock::time_point deadline = Clock::now() + kCopyTurn;
  for (const PinCopy& copy : plan) {
    if (!may_copy || copy.target != status.self || Clock::now() > deadline || !store_.shelf().would_keep(copy.pin))
      continue;
    const auto read = [&](const traces::ByteSink& sink) { read_pin({copy.source, credentials_}, copy.pin.id, sink); };
    spdlog::info("copied from {} a pin {}", copy.source, pin(copy.pin.id, read, stop));
  }
  return plan.empty() && !stop.stop_requested();
} catch (const std::exception& error) {
  if (std::exchange(last_copy_failure_, error.what()) != error.what())
    spdlog::warn("cannot copy pins: {}", error.what());
  return false;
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
