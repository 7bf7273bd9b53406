// What early answers say of the jobs whose reports have a backlog, so that those can page meanwhile. A peer knows it
// only of the jobs whose early answers it makes.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "api/incident_log.hpp"

namespace holdup::api {

// Thread-safe.
class Present {
 public:
  // One that is not later than the job's last is passed over. Throws if it is not an early answer.
  void add(const std::string& job, const std::string& answer);
  // Calls `reader`, under a lock, with each job whose last answer is fresh at that cluster time.
  void read(Nanos now, const std::function<void(const std::string& job, const IncidentLog&)>& reader);

 private:
  std::mutex mutex_;
  std::map<std::string, IncidentLog> jobs_;
  WindowId forget_at_ = 0;
};

}  // namespace holdup::api
