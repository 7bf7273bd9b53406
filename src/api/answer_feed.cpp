#include "api/answer_feed.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace holdup::api {
namespace {

constexpr std::size_t kMostQueuedAnswerBytes = 4 * kMiB;
constexpr WindowId kRememberJobWindows = 3600;

}  // namespace

void AnswerQueue::add(const std::string& job, WindowId window, std::string_view answer) {
  const std::scoped_lock lock(mutex_);
  WindowId& last = last_[job];
  if (window <= last || events_.size() > kMostQueuedAnswerBytes) return;
  last = window;
  if (events_.empty()) added_.notify_one();
  events_.append("data: ").append(answer).append("\n\n");
  if (window < forget_at_) return;
  forget_at_ = window + kRememberJobWindows;
  std::erase_if(last_, [&](const auto& each) { return each.second < window - kRememberJobWindows; });
}

std::string AnswerQueue::take(std::chrono::milliseconds patience) {
  std::unique_lock lock(mutex_);
  added_.wait_for(lock, patience, [this] { return !events_.empty(); });
  if (events_.size() > kMostQueuedAnswerBytes) throw Error("the reader has fallen behind");
  return std::exchange(events_, {});
}

std::shared_ptr<AnswerQueue> AnswerFeed::subscribe() {
  auto queue = std::make_shared<AnswerQueue>();
  const std::scoped_lock lock(mutex_);
  queues_.push_back(queue);
  return queue;
}

std::vector<std::shared_ptr<AnswerQueue>> AnswerFeed::readers() {
  std::vector<std::shared_ptr<AnswerQueue>> found;
  const std::scoped_lock lock(mutex_);
  queues_.remove_if([](const auto& queue) { return queue.expired(); });
  for (const auto& queue : queues_) {
    if (auto held = queue.lock()) found.push_back(std::move(held));
  }
  return found;
}

bool AnswerFeed::has_readers() { return !readers().empty(); }

void AnswerFeed::announce(const std::string& job, WindowId previous, const Summary& summary) {
  const std::vector<std::shared_ptr<AnswerQueue>> queues = readers();
  if (queues.empty()) return;
  const std::string answer = fmt::format(
      R"({{"job":{},"window":{},"previous":{},"generation":{},"workers":{},"events":{},"complete":{},"missing":{},)"
      R"("health":"{}","verdict":{}}})",
      Json(job).dump(-1, ' ', false, Json::error_handler_t::replace), summary.window, previous, summary.generation,
      summary.workers, summary.events, summary.complete, summary.missing,
      summary.health.state.empty() ? "unknown" : summary.health.state,
      summary.verdict.empty() ? fmt::format(R"({{"kind":"{}"}})", summary.kind) : summary.verdict);
  for (const auto& queue : queues) queue->add(job, summary.window, answer);
}

}  // namespace holdup::api
