#pragma once

#include <condition_variable>
#include <mutex>

#include "base/blob.hpp"
#include "store/report_store.hpp"

namespace holdup::api {

// Bounds the memory of reports on their way to readers, however many there are and however slowly they read. Small
// reports never wait. Thread-safe, and it must outlive what it returns.
class ReaderMemory {
 public:
  explicit ReaderMemory(std::size_t capacity) : capacity_(capacity) {}

  // The report between `before` and `after`, which counts until the result is gone. Throws Refusal if no room comes.
  Blob text_of(const store::Published& report, std::string_view before, std::string_view after);

 private:
  std::shared_ptr<void> reserve(std::size_t bytes);

  const std::size_t capacity_;
  std::mutex mutex_;
  std::condition_variable freed_;
  std::size_t used_ = 0;
};

}  // namespace holdup::api
