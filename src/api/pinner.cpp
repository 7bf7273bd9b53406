#include "api/pinner.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "api/bundles.hpp"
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
constexpr std::uint64_t kBytesPerSecond = 100 * kMiB;
// A fault begins a few windows before its verdict.
constexpr WindowId kWindowsBefore = 5, kWindowsAfter = 2;
constexpr std::uint64_t kBundlesPerQuota = 16;  // which a bundle's width aims at
constexpr std::uint64_t kBytesPerEvent = 4, kBytesPerWorkerWindow = 2 * kKiB;

}  // namespace

bool is_keeper(const peer::Status& status, const std::string& job, WindowId onset) {
  const auto rank = [&](const std::string& address) { return hash(address, hash(job, onset)); };
  return kCopies > std::ranges::count_if(status.peers, [&](const peer::PeerState& peer) {
           return peer.live && peer.ready && !peer.draining && rank(peer.address) > rank(status.self);
         });
}

Pinner::Pinner(Backend& backend, Index& index, PinStore& store)
    : backend_(backend), index_(index), store_(store), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Pinner::run(const std::stop_token& stop) {
  setpriority(PRIO_PROCESS, gettid(), kLowestPriority);
  std::map<std::string, Progress> progress;
  while (!stop.stop_requested() && store_.usage().budget_bytes > 0) {
    std::map<std::string, Progress> still_held;
    for (const store::ReportStore::Range& job : backend_.reports().jobs()) {
      visit(job, still_held[job.job] = progress[job.job], stop);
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
  std::optional<Incident> incident;
  index_.read(job.job, job.first, 0ms,
              [&](const History& history) { incident = history.first_incident_from(progress.next); });
  if (!incident) return;

  const WindowId onset = incident->windows.from;
  Plan planned = plan(*incident, progress.tries >= kMaxTries / 2);
  const bool running =
      std::ranges::any_of(status.jobs, [&](const auto& state) { return state.job == job.job && state.running; });
  if (job.last < planned.windows.to && running && is_fresh(job.last, status.time)) return;
  planned.windows = {std::max(planned.windows.from, job.first), std::min(planned.windows.to, job.last)};

  const bool pinned = std::ranges::any_of(store_.list(job.job), [&](Windows held) {
    return held.covers({onset, onset});
  });
  try {
    if (!pinned && is_keeper(status, job.job, onset)) pin(job.job, planned, stop);
  } catch (const std::exception& error) {
    if (++progress.tries < kMaxTries || stop.stop_requested()) return;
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

void Pinner::pin(const std::string& job, const Plan& plan, const std::stop_token& stop) {
  const Clock::time_point start = Clock::now();
  std::uint64_t written_bytes = 0;
  Clock::time_point due = start;
  store_.add(job, plan.windows, [&](const traces::ByteSink& sink) {
    write_bundle(backend_, job, plan.windows, plan.keep, [&](std::string_view bytes) {
      if (stop.stop_requested()) throw Error("the peer is stopping");
      due = std::max(due, Clock::now() - 100ms) + std::chrono::nanoseconds(bytes.size() * kSecond / kBytesPerSecond);
      if (due > Clock::now()) sleep_until(due + 10ms, stop);
      sink(bytes);
      written_bytes += bytes.size();
    });
  });
  spdlog::info("pinned job {:?} {}: {} bytes in {} ms", job, describe(plan.windows), written_bytes,
               (Clock::now() - start) / 1ms);
}

void Pinner::sleep_until(Clock::time_point time, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  stopped_.wait_until(lock, stop, time, [] { return false; });
}

}  // namespace holdup::api
