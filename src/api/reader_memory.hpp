#pragma once

#include <condition_variable>
#include <mutex>

#include "api/http.hpp"
#include "base/blob.hpp"
#include "store/report_store.hpp"

namespace holdup::api {

// Bounds the memory of reports on their way to readers, however many there are and however slowly they read. Small
// reports never wait. Thread-safe, and it must outlive what it returns.
class ReaderMemory {
 public:
  explicit ReaderMemory(std::size_t capacity) : capacity_(capacity) {}

  // The report between `before` and `after`, which counts until the result is gone. While it waits for room it lets go
  // of the report, and then reads it again. Throws Refusal if no room comes.
  Blob text_of(store::ReportStore& reports, store::Published report, std::string_view before, std::string_view after);
  Blob outline_of(const store::Published& report, std::string_view before, std::string_view after);
  // What every connection may hold without waiting for room.
  std::size_t small_bytes() const;
  // The bytes count while the result lives. Throws Refusal if no room comes.
  std::shared_ptr<void> reserve(std::size_t bytes);

 private:
  std::optional<std::shared_ptr<void>> try_reserve(std::size_t bytes, std::chrono::seconds patience);

  const std::size_t capacity_;
  std::mutex mutex_;
  std::condition_variable freed_;
  std::size_t used_ = 0;
};

// Bounds the memory of one route's answers, which are made whole and take many times their size to make. Thread-safe,
// and it must outlive what it returns.
class AnswerMemory {
 public:
  explicit AnswerMemory(std::size_t capacity) : unsent_(capacity) {}

  // Calls `make` in its turn. The body counts until it has been sent. Throws Refusal if no turn or room comes.
  Response answer(const std::function<Response()>& make);

 private:
  std::mutex mutex_;
  std::condition_variable turn_ended_;
  int making_ = 0;
  ReaderMemory unsent_;
};

}  // namespace holdup::api
