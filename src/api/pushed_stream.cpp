#include "api/pushed_stream.hpp"

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/units.hpp"

namespace holdup::api {
namespace {

class Pipe {
 public:
  Pipe(std::function<void(const traces::ByteSink&)> write, std::size_t part_bytes)
      : part_bytes_(part_bytes), thread_([this, write = std::move(write)](const std::stop_token& stop) {
          std::exception_ptr failure;
          try {
            write([&](std::string_view bytes) { push(bytes, stop); });
          } catch (...) {
            failure = std::current_exception();
          }
          const std::scoped_lock lock(mutex_);
          failure_ = failure;
          ended_ = true;
          changed_.notify_all();
        }) {}

  std::optional<Blob> pull() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return ended_ || !buffer_.empty(); });
    if (failure_) std::rethrow_exception(failure_);
    if (buffer_.empty()) return std::nullopt;
    changed_.notify_all();
    return Blob(std::exchange(buffer_, {}));
  }

 private:
  void push(std::string_view bytes, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, stop, [&] { return buffer_.size() < part_bytes_; });
    if (stop.stop_requested()) throw Error("the client has gone");
    buffer_ += bytes;
    changed_.notify_all();
  }

  const std::size_t part_bytes_;  // one part is being sent while the next is written
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::string buffer_;
  bool ended_ = false;
  std::exception_ptr failure_;
  std::jthread thread_;
};

}  // namespace

Response::Stream pushed_stream(std::function<void(const traces::ByteSink&)> write, std::size_t ahead_bytes) {
  return
      [pipe = std::make_shared<Pipe>(std::move(write), std::min(ahead_bytes / 2 + 1, kMiB))] { return pipe->pull(); };
}

}  // namespace holdup::api
