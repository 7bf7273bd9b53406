// The gist of every job's reports as they are published, for readers that follow many jobs in one stream.
#pragma once

#include <chrono>
#include <condition_variable>
#include <list>
#include <mutex>
#include <unordered_map>

#include "api/summary.hpp"

namespace holdup::api {

// One reader's answers that are yet to be sent, as server-sent events. Thread-safe.
class AnswerQueue {
 public:
  // Several peers tell of each report, so one that is not later than the job's last is passed over.
  void add(const std::string& job, WindowId window, std::string_view answer);
  // All that there are, which may be none after so long. Throws Error once the reader has fallen too far behind.
  std::string take(std::chrono::milliseconds patience);

 private:
  std::mutex mutex_;
  std::condition_variable added_;
  std::unordered_map<std::string, WindowId> last_;
  WindowId forget_at_ = 0;
  std::string events_;
};

// Thread-safe.
class AnswerFeed {
 public:
  // It gets this peer's answers from now on, while it lives.
  std::shared_ptr<AnswerQueue> subscribe();
  // `previous` is the window of the job's report before this one, or 0.
  void announce(const std::string& job, WindowId previous, const Summary& summary);
  bool has_readers();

 private:
  std::vector<std::shared_ptr<AnswerQueue>> readers();

  std::mutex mutex_;
  std::list<std::weak_ptr<AnswerQueue>> queues_;
};

}  // namespace holdup::api
