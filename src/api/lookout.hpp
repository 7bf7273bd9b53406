// What a job's next window waits for. Only the few peers whose turn it is know, so the others ask them when they are
// asked themselves.
#pragma once

#include <chrono>
#include <future>
#include <mutex>

#include "peer/status.hpp"
#include "wire/credentials.hpp"

namespace holdup::api {

// Thread-safe. However many callers there are, it asks each peer once a second at most.
class Lookout {
 public:
  explicit Lookout(std::optional<wire::Credentials> credentials) : credentials_(std::move(credentials)) {}

  // `job`, with whom it waits for as far as any peer says within a moment.
  peer::JobState complete(peer::JobState job, const peer::Status& status);

 private:
  using Jobs = std::vector<peer::JobState>;

  const std::optional<wire::Credentials> credentials_;
  std::mutex mutex_;
  std::chrono::steady_clock::time_point asked_at_;
  std::vector<std::shared_future<Jobs>> answers_;  // one for each peer
};

}  // namespace holdup::api
