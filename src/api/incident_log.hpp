#pragma once

#include <deque>
#include <string>
#include <unordered_map>
#include <vector>

#include "api/harm.hpp"
#include "api/periods.hpp"
#include "api/windows.hpp"

namespace holdup::api {

// The findings that share an `incident` identifier. Before engine 4 there was none, and it is a run of findings of one
// kind with one culprit in one generation. It follows from the reports alone, so all peers agree on it.
struct Incident {
  // It counts as open for this many windows after a finding, and one without an identifier can then go on.
  static constexpr WindowId kMaxGapWindows = 5;

  std::string id;
  Windows windows;             // from its beginning to its last finding
  std::uint32_t findings = 0;  // reports
  bool standing = true;        // in all of them
  bool stopped = false;        // in any of them
  std::optional<std::int64_t> lost_ms;
  std::uint64_t window_events = 0;  // the most in any window of its onset, or just before
  // The worst report among those with the kind and culprit that it had longest, confirmed ones first. Its verdict is
  // this incident's finding.
  Summary peak;
  Summary last;  // the report of its last finding
};

// One job's reports, in about 60 bytes each. Not thread-safe.
class IncidentLog {
 public:
  explicit IncidentLog(const HarmClock& harm = {}) : harm_(harm) {}

  void add(const Summary& summary);  // in window order
  // Whether an incident has findings on both sides of the start of `window`. It goes on counting those that are
  // forgotten, where a log that is filled afresh would not.
  bool has_incident_across(WindowId window) const;
  void forget_before(WindowId window);
  // Forgets the oldest eighth. False if it has too few reports for that.
  bool shorten();
  WindowId whole_from() const { return whole_from_; }  // what `shorten` has left; 0 if it took nothing
  std::size_t memory_bytes() const;                    // roughly

  const Summary& latest() const { return latest_; }  // its window is 0 if nothing was added
  // The last window in which any worker was heard from; 0 if none.
  WindowId last_heard() const { return last_heard_; }
  // Whether it has the reports of that range, and none of them counts an event.
  bool has_no_events(Windows range) const;
  const HarmClock& harm() const { return harm_; }
  // The newest `limit` incidents that overlap `range`, newest first.
  std::vector<Incident> incidents(Windows range, std::size_t limit) const;
  // The first gap in the reports that overlaps `range`, and in which the job ran: the cluster was down or out of reach.
  std::optional<Windows> first_unreported(Windows range) const;
  // The first gap that overlaps `range`, in which the job was down after a failure.
  std::optional<Windows> first_downtime(Windows range) const;
  std::optional<Incident> first_incident_from(WindowId onset) const;

  // The bodies of the routes `timeline` and `incidents`. No incident is ongoing unless the job `is_live`.
  Json timeline_json(Windows range, std::int64_t max_buckets) const;
  // A line of JSON. It is written an incident at a time, as the tree of a long list takes many times its size.
  std::string incidents_text(const std::string& job, Windows range, std::size_t limit, bool is_live,
                             const std::optional<std::string>& aged_out = {}) const;
  Json incidents_json(const std::string& job, Windows range, std::size_t limit, bool is_live) const;

 private:
  using Serial = std::uint32_t;  // of an incident, from 1

  struct Row {
    WindowId window = 0;
    Serial incident = 0;  // of its verdict; 0 if that is no finding
    std::array<float, kPathKinds.size()> shares{};
    float share = 0, weight = 0, events = 0;
    std::uint8_t kind = 0;  // in kVerdictKinds
    bool complete = false, harmed = false;
    bool goes_on = false;                        // the job ran just before this window
    bool was_down = false;                       // or it was down until this window
    bool is_breached = false, meets_all = true;  // of its objectives
  };
  using Rows = std::deque<Row>;

  // One of the ways in which an incident was described.
  struct Description {
    std::uint32_t findings = 0;
    Summary peak;
  };
  struct Entry {
    Serial serial = 0;
    WindowId first_finding = 0;  // of those counted
    Incident incident;
    std::vector<Description> descriptions;
  };

  std::optional<Windows> first_gap(Windows range, bool Row::*before) const;
  Serial add_finding(const Summary& report);
  Entry& entry_for(const Summary& report);
  const Entry& entry(Serial serial) const;
  const Row& most_telling(Rows::const_iterator begin, Rows::const_iterator end) const;
  Json bucket_json(Rows::const_iterator begin, Rows::const_iterator end) const;

  Rows rows_;
  Periods periods_;
  WindowId whole_from_ = 0;
  std::deque<Entry> entries_;                     // by serial, and so by first window
  std::unordered_map<std::string, Serial> keys_;  // by identifier, or else by generation, kind and culprit
  Serial last_serial_ = 0;
  Summary latest_;
  WindowId last_heard_ = 0;
  HarmClock harm_;
};

}  // namespace holdup::api
