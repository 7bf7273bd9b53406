#pragma once

#include <map>
#include <mutex>

#include "peer/status.hpp"
#include "store/report_store.hpp"

namespace holdup::api {

// Where the workers ran that a job's next report waits for. Only its latest report says, and reading that takes many
// times its size, so one is read at a time and the answer is kept. Thread-safe.
class Places {
 public:
  // As "tm-1 on host-0, tm-2 on host-0 and 3 more", or empty.
  std::string of_awaited(store::ReportStore& reports, const peer::JobState& job);

 private:
  std::mutex mutex_;
  std::map<std::uint64_t, std::string> known_;  // by a hash of all that the answer depends on
};

}  // namespace holdup::api
