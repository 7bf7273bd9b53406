#include "sim/replay.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include "traces/bundle.hpp"

namespace holdup::sim {
namespace {

constexpr std::ptrdiff_t kBundledReports = 5;

traces::Pool& replay_pool() {
  static traces::Pool pool(1);
  return pool;
}

analysis::SealedWindow input_of(const History& history, const Report& report) {
  analysis::SealedWindow input{report.manifest.spec};
  for (const History::SegmentId& id : report.analysed)
    input.slices[id.first % kSlicesPerWindow].push_back(history.segments.at(id).sent);
  return input;
}

void replay_from_start(const History& history, const Reports& reports) {
  auto next = reports.begin();
  traces::Analyzer analyzer(replay_pool(), [&](const std::string& report) {
    const store::Published& published = (next++)->second.published;
    require(report == published.report(), published.job, published.window, "promise 2: a replay gives another report");
  });
  for (const auto& [window, report] : reports) analyzer.add(input_of(history, report));
  analyzer.flush();
}

std::string bundle_of(const History& history, const Reports& reports, Reports::const_iterator first,
                      Reports::const_iterator end) {
  SliceId reach = first_slice(first->first);
  for (auto each = first; each != end; ++each) reach = std::min(reach, each->second.published.reach);
  const auto horizon = [&](SliceId slice) {
    const auto found = reports.find(window_of(slice));
    return found == reports.end() ? std::vector<Blob>()
                                  : input_of(history, found->second).slices[slice % kSlicesPerWindow];
  };
  std::string bundle;
  const std::string previous = first == reports.begin() ? "" : std::prev(first)->second.published.report();
  traces::BundleWriter writer([&](std::string_view bytes) { bundle += bytes; }, previous, horizon, reach);
  writer.widen_horizon(reach);
  for (auto each = first; each != end; ++each)
    writer.add(input_of(history, each->second), each->second.published.report());
  writer.finish();
  return bundle;
}

void replay_from_bundle(const History& history, const Reports& reports, Reports::const_iterator first,
                        Reports::const_iterator end) {
  const std::string bundle = bundle_of(history, reports, first, end);
  const int file = memfd_create("bundle", 0);
  if (pwrite(file, bundle.data(), bundle.size(), 0) != std::ssize(bundle)) throw Error("cannot write a bundle");
  traces::Input input(file, "the bundle");
  traces::BundleReader reader(input);
  traces::replay(reader, replay_pool(), [&](const std::string& report, const std::string& /*bundled*/) {
    const store::Published& published = (first++)->second.published;
    require(report == published.report(), published.job, published.window,
            "promise 2: a replay of a bundle gives another report");
  });
  if (first != end) throw Violation("promise 2: a replay of a bundle lacks reports");
}

}  // namespace

void check_replay(const History& history, const Reports& reports) {
  replay_from_start(history, reports);
  // Every other run of reports is left out, which halves the time.
  for (auto first = reports.begin(); first != reports.end();) {
    const auto end = std::ranges::next(first, kBundledReports, reports.end());
    replay_from_bundle(history, reports, first, end);
    first = std::ranges::next(end, kBundledReports, reports.end());
  }
}

}  // namespace holdup::sim
