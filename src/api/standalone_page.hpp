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
  // Throws Error if no report was added.
  std::string html() const;

 private:
  void thin();

  std::size_t max_report_bytes_, report_bytes_ = 0;
  IncidentLog history_;
  Windows range_;
  std::map<WindowId, std::string> reports_;
};

}  // namespace holdup::api
