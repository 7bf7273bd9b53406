#include "api/bundles.hpp"

#include <fmt/format.h>

#include <chrono>
#include <numeric>
#include <random>

#include "api/http.hpp"
#include "api/words.hpp"
#include "base/limits.hpp"
#include "base/parse.hpp"

namespace holdup::api {
namespace {

store::Published first_from(Backend& backend, const std::string& job, WindowId window) {
  std::vector<store::Published> found = backend.reports().read(job, window, 1);
  if (found.empty()) throw Error(fmt::format("job '{}' has no report from {} on", job, utc(window)));
  if (found.front().previous >= window) throw Error(fmt::format("the report of {} has aged out", utc(window)));
  return std::move(found.front());
}

std::uint64_t new_lease_id() { return std::uint64_t{std::random_device()()} << 32U | std::random_device()(); }

// Loads a bundle's slices in order, under a lease on those that are still to come.
class LeasedSlices {
 public:
  LeasedSlices(Backend& backend, const std::string& job, WindowId last, peer::Purpose purpose,
               std::set<WorkerId> workers = {})
      : backend_(backend), purpose_(purpose), workers_(std::move(workers)) {
    lease_ = {new_lease_id(), job, 0, last, kLeaseTime};
  }

  // A window that went unreported was empty.
  std::vector<Blob> load(SliceId slice) {
    if (!report_ || report_->window < window_of(slice)) report_ = first_from(backend_, lease_.job, window_of(slice));
    lease_.first = window_of(slice);
    if (const auto now = std::chrono::steady_clock::now(); now >= renew_at_) {
      renew_at_ = now + kRenewEvery;
      backend_.lease(lease_, *report_);
    }
    try {
      if (report_->window != window_of(slice)) return {};
      return workers_.empty() ? backend_.load(*report_, slice, purpose_)
                              : backend_.load_part(*report_, slice, workers_);
    } catch (const Error&) {
      backend_.holes.note(report_->window);
      throw;
    }
  }
  void release_after(Nanos time) {
    lease_.time = time;
    if (report_) backend_.lease(lease_, *report_);
  }

 private:
  // Long enough for an export whose peer has died to go on at another.
  static constexpr Nanos kLeaseTime = 30 * kSecond;
  static constexpr std::chrono::milliseconds kRenewEvery{500};

  Backend& backend_;
  const peer::Purpose purpose_;
  const std::set<WorkerId> workers_;  // none for all
  peer::Lease lease_;
  std::optional<store::Published> report_;  // of the slice last loaded
  std::chrono::steady_clock::time_point renew_at_;
};

std::string report_before(Backend& backend, const store::Published& report) {
  const WindowId previous = backend.precedent_of(report);
  return previous == 0 ? "" : first_from(backend, report.job, previous).report();
}

SliceId reach_of(Backend& backend, const std::string& job, Windows range, Keep keep) {
  if (keep == Keep::whole_horizon) return 0;
  SliceId reach = first_slice(range.from);
  if (keep == Keep::no_horizon) return reach;
  for (const store::Published& report : backend.reports().read(job, range.from, analysis::kHorizonWindows)) {
    if (report.window <= range.to) reach = std::min(reach, report.reach);
  }
  return reach;
}

// The first slice that a bundle needs. A window that was not analysed, or went on without given-up peers, looks back at
// nothing, but those after it may.
SliceId horizon_of(Backend& backend, const store::Published& first, WindowId last) {
  const auto own_horizon = [&](const store::Published& report) {
    return first_slice(std::max(backend.spec_of(report).earliest, report.window - analysis::kHorizonWindows));
  };
  SliceId from = own_horizon(first);
  if (from == first_slice(first.window - analysis::kHorizonWindows)) return from;
  for (const store::Published& report : backend.reports().read(first.job, first.window, analysis::kHorizonWindows)) {
    if (report.window <= last) from = std::min(from, std::max(report.reach, own_horizon(report)));
  }
  return from;
}

void write_leased(Backend& backend, const std::string& job, Windows range, Keep keep, LeasedSlices& leased,
                  traces::BundleMark from, traces::ByteSink sink) {
  store::Published report = first_from(backend, job, std::max(range.from, window_of(from.slice)));
  if (report.window > range.to) throw Error(fmt::format("job '{}' was not running then", job));
  const auto slices = [&](SliceId slice) { return leased.load(slice); };
  traces::BundleWriter writer = from.offset > 0 ? traces::BundleWriter(std::move(sink), from, slices)
                                                : traces::BundleWriter(std::move(sink), report_before(backend, report),
                                                                       slices, reach_of(backend, job, range, keep));
  writer.widen_horizon(horizon_of(backend, report, range.to));
  while (report.window <= range.to) {
    writer.add(backend.spec_of(report), slices, report.report());
    if (report.window == range.to) break;
    report = first_from(backend, job, report.window + 1);
  }
  leased.release_after(0);
  writer.finish();
}

void write_from(Backend& backend, const std::string& job, Windows range, Keep keep, LeasedSlices leased,
                traces::BundleMark from, traces::ByteSink sink) {
  try {
    write_leased(backend, job, range, keep, leased, from, std::move(sink));
  } catch (...) {
    leased.release_after(kResumeWithin);
    throw;
  }
}

}  // namespace

void write_bundle(Backend& backend, const std::string& job, Windows range, Keep keep, traces::ByteSink sink) {
  write_from(backend, job, range, keep, {backend, job, range.to, peer::Purpose::pin}, {}, std::move(sink));
}

std::shared_ptr<void> lease_for_bundle(Backend& backend, const std::string& job, Windows range, Nanos time) {
  const store::Published report = first_from(
      backend, job, std::min(range.to, backend.reports().range(job).value_or(store::ReportStore::Range{}).last));
  peer::Lease lease{new_lease_id(), job, range.from - analysis::kHorizonWindows, range.to, time};
  backend.lease(lease, report);
  lease.time = 0;
  return {&backend, [&backend, lease, report](void* /*backend*/) { backend.lease(lease, report); }};
}

Shown shown_by(const Request& request) try {
  const auto shown = request.query.find("show");
  if (shown == request.query.end()) return std::nullopt;
  if (shown->second == "all") return std::set<WorkerId>();
  const std::vector<WorkerId> workers = parse_workers(shown->second, kWorkerNumbers, kMaxWorkers);
  return std::set(workers.begin(), workers.end());
} catch (const Error& error) {
  throw Refusal(Code::bad_request, fmt::format("'show' must be 'all' or a list of workers: {}", error.what()));
}

void export_bundle(Backend& backend, const std::string& job, Windows range, traces::BundleMark from,
                   traces::ByteSink sink, const Shown& shown) {
  LeasedSlices leased(backend, job, range.to, peer::Purpose::user, shown.value_or(std::set<WorkerId>()));
  write_from(backend, job, range, shown ? Keep::no_horizon : Keep::whole_horizon, std::move(leased), from,
             std::move(sink));
}

peer::Coverage known_coverage(Backend& backend, const store::Published& report, SliceId from) {
  peer::Coverage found = backend.coverage(report, from);
  if (!found.whole && found.out_of_reach)
    throw Refusal(Code::unavailable, "this peer cannot reach those that may have the events");
  return found;
}

// Each generation's events are retired oldest first, but for those that are leased. So it is enough to try the two ends
// of the horizon, the windows that were retired last, and the known holes.
bool can_export(Backend& backend, const std::string& job, Windows range, SliceId slice) {
  try {
    const store::Published first = first_from(backend, job, std::max(range.from, window_of(slice)));
    if (slice == 0) report_before(backend, first);
    const SliceId horizon = std::max(horizon_of(backend, first, range.to), slice);
    const WindowId oldest = window_of(horizon);
    const peer::Coverage of_oldest = known_coverage(backend, first_from(backend, job, oldest), horizon);
    std::set<WindowId> others{first.window};
    // An empty beginning is whole, however much has been retired since.
    for (const WindowId window : of_oldest.last_retired) others.insert(std::min(window, range.to));
    for (const WindowId window : backend.holes.windows()) others.insert(window);
    const std::vector<store::ReportStore::Range> runs = backend.reports().runs(job);
    for (std::size_t i = 0; i + 1 < runs.size(); ++i) others.insert(runs[i].last + 1);
    return of_oldest.whole && std::ranges::all_of(others, [&](WindowId window) {
             if (window <= oldest || window > range.to) return true;
             const store::Published report = first_from(backend, job, window);
             return report.window > range.to || known_coverage(backend, report, 0).whole;
           });
  } catch (const Refusal&) {
    throw;
  } catch (const Error&) {
    return false;
  }
}

namespace {

// A hole in the events, as between the copies of a restore, is taken to end or begin within so many windows.
constexpr int kHoleSearchWindows = 300;

// Such a hole has whole windows within it. An export that had to run into each of the others would never end.
void note_end_of_hole(Backend& backend, const std::string& job, Windows range) {
  WindowId hole = 0;
  for (const WindowId window : backend.holes.windows()) {
    if (window >= range.from - analysis::kHorizonWindows && window <= range.to) hole = std::max(hole, window);
  }
  for (WindowId window = hole + 1; hole != 0 && window <= std::min(hole + kHoleSearchWindows, range.to); ++window) {
    const std::vector<store::Published> next = backend.reports().read(job, window, 1);
    if (next.empty()) break;
    window = next.front().window;
    if (!known_coverage(backend, next.front(), 0).whole) hole = window;
  }
  if (hole != 0) backend.holes.note(hole);
}

// Nearly the earliest window in `range` from which the rest of it can be exported.
std::optional<WindowId> first_replayable(Backend& backend, const std::string& job, Windows range) {
  // Events go on aging out while a bundle is being sent.
  constexpr WindowId kMarginWindows = 2;
  const auto has_aged_out = [&](WindowId window) { return !can_export(backend, job, {window, range.to}); };
  if (!has_aged_out(range.from)) return range.from;
  WindowId gone = range.from, kept = range.to + 1;
  while (kept - gone > 1) {
    const WindowId middle = std::midpoint(gone, kept);
    (has_aged_out(middle) ? gone : kept) = middle;
  }
  return kept > range.to ? std::nullopt : std::optional(std::min(kept + kMarginWindows, range.to));
}

}  // namespace

std::optional<Windows> latest_replayable(Backend& backend, const std::string& job, Windows range) {
  const WindowId earliest_end = std::max(range.from, range.to - kHoleSearchWindows);
  while (!can_export(backend, job, {range.to, range.to})) {
    if (--range.to < earliest_end) return std::nullopt;
  }
  note_end_of_hole(backend, job, range);
  const std::optional<WindowId> first = first_replayable(backend, job, range);
  return first ? std::optional(Windows{*first, range.to}) : std::nullopt;
}

}  // namespace holdup::api
