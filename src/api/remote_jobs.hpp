// In a fleet: the entries of /api/v1/jobs for the groups that this peer does not serve.
#pragma once

#include <chrono>
#include <mutex>

#include "api/http.hpp"
#include "api/served.hpp"
#include "peer/status.hpp"

namespace holdup::api {

// Thread-safe. However many callers there are, it asks about each group once a second at most.
class RemoteJobs {
 public:
  // By job. A group none of whose peers answered has none, and nor has a job of which they all have less than was
  // listed.
  using Entries = std::map<std::string, Json>;

  explicit RemoteJobs(std::optional<wire::Credentials> credentials) : credentials_(std::move(credentials)) {}

  std::shared_ptr<const Entries> get(const peer::Status& status);
  bool has_listed_after(const std::string& job, WindowId last) { return last < listed_.newest(job); }

 private:
  Entries gather(const peer::Status& status);

  const std::optional<wire::Credentials> credentials_;
  Served listed_;
  std::mutex mutex_;
  std::chrono::steady_clock::time_point gathered_at_;
  std::shared_ptr<const cluster::Keeping> keeping_;  // as it was then
  std::shared_ptr<const Entries> entries_;
};

}  // namespace holdup::api
