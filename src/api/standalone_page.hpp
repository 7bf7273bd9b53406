#pragma once

#include <map>
#include <string>

#include "api/incident_log.hpp"

namespace holdup::api {

// The page as one file that holds a job's reports and needs no peer. Not thread-safe.
class StandalonePage {
 public:
  // Past `max_report_bytes` it keeps the most telling reports, spread over the whole time. The timeline and the list
  // of incidents still cover all of them.
  explicit StandalonePage(std::size_t max_report_bytes = 24 * kMiB) : max_report_bytes_(max_report_bytes) {}

  void add(const std::string& report);  // in window order
  const IncidentLog& history() const { return history_; }
  // These throw Error if no report was added. The page opens at the most telling report.
  const std::string& most_telling() const { return opening()->second; }
  std::string html() const;

 private:
  using Reports = std::map<WindowId, std::string>;

  Reports::const_iterator opening() const;
  void thin();

  std::size_t max_report_bytes_, report_bytes_ = 0;
  IncidentLog history_;
  Windows range_;
  Reports reports_;
};

}  // namespace holdup::api
