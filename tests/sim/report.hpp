// A published report, read as a user would read it, beside the list of its segments.
#pragma once

#include <fmt/format.h>

#include "cluster/manifest.hpp"
#include "sim/history.hpp"
#include "sim/stage.hpp"
#include "store/report_store.hpp"

namespace holdup::sim {

struct Seal {
  Nanos at = 0;
  bool had_holders = true;  // or else so many had restarted or been given up that nothing more could be delivered
};

struct Report {
  Report(store::Published published, Seal seal, Nanos published_at);

  bool lists(WorkerId worker) const { return missing.contains(worker); }
  std::string describe() const;

  store::Published published;
  cluster::Manifest manifest;
  Seal seal;
  Nanos published_at = 0;
  std::set<History::SegmentId> counted, analysed;

  // From its text.
  bool complete = false;
  std::map<WorkerId, std::string> missing;  // with the reason
  std::set<WorkerId> missed, expired, terminated, heard;
  WindowId missed_from = 0;
  std::uint64_t events = 0, refused_events = 0;
  std::map<WorkerId, std::uint64_t> events_by_worker, dropped_by_worker;
  int shed = 0;            // slices
  std::string unanalysed;  // why, if it is
};
using Reports = std::map<WindowId, Report>;

template <class... Arguments>
void require(bool condition, const std::string& job, WindowId window, fmt::format_string<Arguments...> format,
             Arguments&&... arguments) {
  if (condition) return;
  throw Violation(fmt::format("{} ({} window {})", fmt::format(format, std::forward<Arguments>(arguments)...), job,
                              Stage::since_start(window)));
}

}  // namespace holdup::sim
