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

constexpr int kCopies = 2;
constexpr int kMaxTries = 4;
constexpr int kLowestPriority = 19;
constexpr auto kPinPeriod = 500ms;
// A restart is usually over before the first of these, with its disk intact.
constexpr auto kCopyAfterChange = 10s, kCopyPeriod = 60s;
constexpr std::uint64_t kBytesPerSecond = 100 * kMiB;
// A fault begins a few windows before its verdict.
constexpr WindowId kWindowsBefore = 5, kWindowsAfter = 2;
constexpr std::uint64_t kBundlesPerQuota = 16;  // which a bundle's width aims at
constexpr std::uint64_t kBytesPerEvent = 4, kBytesPerWorkerWindow = 2 * kKiB;

bool may_keep(const peer::PeerState& peer) { return peer.live && peer.ready && !peer.draining; }

std::vector<std::string> possible_keepers(const peer::Status& status) {
  std::vector<std::string> addresses;
  for (const peer::PeerState& peer : status.peers) {
    if (may_keep(peer)) addresses.push_back(peer.address);
  }
  return addresses;
}

}  // namespace

bool is_keeper(const peer::Status& status, const std::string& job, WindowId onset) {
  const auto rank = [&](const std::string& address) { return hash(address, hash(job, onset)); };
  return kCopies > std::ranges::count_if(status.peers, [&](const peer::PeerState& peer) {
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
  std::vector<std::string> keepers;
  Clock::time_point copy_at = Clock::now() + kCopyAfterChange;
  while (!stop.stop_requested() && store_.usage().budget_bytes > 0) {
    if (auto now = possible_keepers(backend_.status()); now != keepers) {
      keepers = std::move(now);
      copy_at = std::min(copy_at, Clock::now() + kCopyAfterChange);
    }
    const bool copying = Clock::now() >= copy_at;
    if (copying) copy_at = Clock::now() + kCopyPeriod;
    std::map<std::string, Progress> still_held;
    for (const store::ReportStore::Range& job : backend_.reports().jobs()) {
      visit(job, still_held[job.job] = progress[job.job], stop);
      if (copying && !copy_missing(job, stop)) copy_at = Clock::now() + kCopyAfterChange;
    }
    progress = std::move(still_held);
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
      pin(job.job, planned.windows, write, stop);
  } catch (const std::exception& error) {
    copy_missing(job, stop);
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
      incident.peak.events * kBytesPerEvent + incident.peak.workers * kBytesPerWorkerWindow;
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
  return std::ranges::any_of(store_.list(job),
                             [&](const PinStore::Bundle& held) { return held.windows.covers(windows); });
}

bool Pinner::copy_missing(const store::ReportStore::Range& job, const std::stop_token& stop) {
  const peer::Status status = backend_.status();
  if (!status.current) return false;
  if (!first_incident(job, 0)) return true;
  bool all_read = true;
  for (const peer::PeerState& peer : status.peers) {
    if (!peer.live || peer.address == status.self || stop.stop_requested()) continue;
    try {
      copy_from(peer.address, job, stop);
    } catch (const std::exception& error) {
      spdlog::debug("cannot copy the pins of job {:?} from {}: {}", job.job, peer.address, error.what());
      all_read = false;
    }
  }
  return all_read;
}

// Newest first, since older ones may then not fit.
void Pinner::copy_from(const std::string& address, const store::ReportStore::Range& job, const std::stop_token& stop) {
  const Client peer(address, credentials_);
  const std::vector<PinStore::Bundle> theirs = list_pins(peer, job.job);
  for (auto bundle = theirs.rbegin(); bundle != theirs.rend(); ++bundle) {
    const Windows windows = bundle->windows;
    const std::optional<Incident> incident = first_incident(job, windows.from);
    const WindowId onset = incident && incident->windows.from <= windows.to ? incident->windows.from : windows.from;
    if (holds(job.job, windows) || !is_keeper(backend_.status(), job.job, onset) ||
        !store_.would_keep(job.job, *bundle))
      continue;
    pin(
        job.job, windows, [&](const traces::ByteSink& sink) { read_pin(peer, job.job, windows, sink); }, stop);
  }
}

void Pinner::pin(const std::string& job, Windows windows, const std::function<void(const traces::ByteSink&)>& write,
                 const std::stop_token& stop) {
  const Clock::time_point start = Clock::now();
  std::uint64_t written_bytes = 0;
  Clock::time_point due = start;
  store_.add(job, windows, [&](const traces::ByteSink& sink) {
    write([&](std::string_view bytes) {
      if (stop.stop_requested()) throw Error("the peer is stopping");
      due = std::max(due, Clock::now() - 100ms) + std::chrono::nanoseconds(bytes.size() * kSecond / kBytesPerSecond);
      if (due > Clock::now()) sleep_until(due + 10ms, stop);
      sink(bytes);
      written_bytes += bytes.size();
    });
  });
  spdlog::info("pinned job {:?} {}: {} bytes in {} ms", job, describe(windows), written_bytes,
               (Clock::now() - start) / 1ms);
}

void Pinner::sleep_until(Clock::time_point time, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  stopped_.wait_until(lock, stop, time, [] { return false; });
}

}  // namespace holdup::api
