#include "api/bundles.hpp"

#include <fmt/format.h>

#include "api/words.hpp"

namespace holdup::api {
namespace {

store::Published first_from(Backend& backend, const std::string& job, WindowId window) {
  std::vector<store::Published> found = backend.reports().read(job, window, 1);
  if (found.empty()) throw Error(fmt::format("job '{}' has no report from {} on", job, utc(window)));
  if (found.front().previous >= window) throw Error(fmt::format("the report of {} has aged out", utc(window)));
  return std::move(found.front());
}

// A window that went unreported was empty.
std::vector<Blob> load(Backend& backend, const std::string& job, SliceId slice) {
  const store::Published report = first_from(backend, job, window_of(slice));
  return report.window == window_of(slice) ? backend.load(report, slice) : std::vector<Blob>{};
}

void try_loading(Backend& backend, const std::string& job, WindowId window) {
  for (SliceId slice = first_slice(window); slice < first_slice(window + 1); ++slice) load(backend, job, slice);
}

std::string report_before(Backend& backend, const store::Published& report) {
  return report.previous == 0 ? "" : first_from(backend, report.job, report.previous).report();
}

SliceId reach_of(Backend& backend, const std::string& job, Windows range) {
  SliceId reach = first_slice(range.from);
  for (const store::Published& report : backend.reports().read(job, range.from, analysis::kHorizonWindows)) {
    if (report.window <= range.to) reach = std::min(reach, report.reach);
  }
  return reach;
}

}  // namespace

void write_bundle(Backend& backend, const std::string& job, Windows range, Keep keep, traces::ByteSink sink) {
  store::Published report = first_from(backend, job, range.from);
  if (report.window > range.to) throw Error(fmt::format("job '{}' was not running then", job));
  const auto slices = [&](SliceId slice) { return load(backend, job, slice); };
  traces::BundleWriter writer(std::move(sink), report_before(backend, report), slices,
                              keep == Keep::asked_slices ? reach_of(backend, job, range) : 0);
  while (report.window <= range.to) {
    writer.add(backend.spec_of(report), slices, report.report());
    if (report.window == range.to) break;
    report = first_from(backend, job, report.window + 1);
  }
  writer.finish();
}

// Raw events age out oldest first, so it is enough to try the two ends of the horizon.
bool can_replay_from(Backend& backend, const std::string& job, WindowId window) {
  try {
    const store::Published report = first_from(backend, job, window);
    report_before(backend, report);
    try_loading(backend, job, report.window);
    const WindowId earliest = backend.spec_of(report).earliest;
    if (earliest < report.window)
      try_loading(backend, job, std::max(earliest, report.window - analysis::kHorizonWindows));
    return true;
  } catch (const Error&) {
    return false;
  }
}

// Each try that succeeds loads two windows, so this starts from this peer's own oldest events, and does not bisect.
std::optional<WindowId> first_replayable(Backend& backend, const std::string& job, Windows range) {
  // Events go on aging out while a bundle is being sent.
  constexpr WindowId kMarginWindows = 2;
  if (can_replay_from(backend, job, range.from)) return range.from;
  const peer::Status status = backend.status();
  const WindowId oldest = std::max(range.from, window_at(status.time - status.retained));
  for (WindowId step = 1;; step += (step + 1) / 2) {
    const WindowId window = std::min(oldest + step, range.to);
    if (can_replay_from(backend, job, window)) return std::min(window + kMarginWindows, range.to);
    if (window == range.to) return std::nullopt;
  }
}

}  // namespace holdup::api
