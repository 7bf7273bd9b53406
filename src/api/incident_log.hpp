#pragma once

#include <deque>
#include <string>
#include <vector>

#include "api/summary.hpp"
#include "api/windows.hpp"

namespace holdup::api {

// A run of findings of one kind with one culprit. It follows from the reports alone, so all peers agree on it.
struct Incident {
  // A finding that comes back within this many windows continues its incident.
  static constexpr WindowId kMaxGapWindows = 5;

  Windows windows;             // of its first and last finding
  std::uint32_t findings = 0;  // reports
  Summary peak;                // the report in which the culprit's share was highest
};

// One job's reports, in about 60 bytes each. Not thread-safe.
class IncidentLog {
 public:
  void add(const Summary& summary);  // in window order
  void forget_before(WindowId window);

  const Summary& latest() const { return latest_; }  // its window is 0 if nothing was added
  // The newest `limit` incidents that overlap `range`, newest first.
  std::vector<Incident> incidents(Windows range, std::size_t limit) const;
  std::optional<Incident> first_incident_from(WindowId onset) const;

  // The bodies of the routes `timeline` and `incidents`. `now` is cluster time.
  Json timeline_json(Windows range, std::int64_t max_buckets) const;
  Json incidents_json(const std::string& job, Windows range, std::size_t limit, Nanos now) const;

 private:
  struct Row {
    WindowId window = 0;
    WindowId incident = 0;  // its first window; 0 if this is no finding
    std::array<float, kPathKinds.size()> shares{};
    float share = 0, events = 0;
    std::uint8_t kind = 0;  // in kVerdictKinds
    bool complete = false;
  };
  using Rows = std::deque<Row>;

  Incident& incident_for(const Summary& finding);
  static const Row& most_telling(Rows::const_iterator begin, Rows::const_iterator end);
  static Json bucket_json(Rows::const_iterator begin, Rows::const_iterator end);

  Rows rows_;
  std::deque<Incident> incidents_;  // by first window
  std::vector<WindowId> recent_;    // the first windows of those that a finding may yet continue
  Summary latest_;
};

}  // namespace holdup::api
