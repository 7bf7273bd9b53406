#include "api/reader_memory.hpp"

#include "api/http.hpp"

namespace holdup::api {
namespace {

// Every connection may hold a report of this part of the capacity, beside the large ones.
constexpr std::size_t kSmallReportPart = 512;
constexpr std::chrono::seconds kRoomPatience{5};

}  // namespace

std::shared_ptr<void> ReaderMemory::reserve(std::size_t bytes) {
  if (bytes <= capacity_ / kSmallReportPart) return nullptr;
  std::unique_lock lock(mutex_);
  if (!freed_.wait_for(lock, kRoomPatience, [&] { return used_ == 0 || used_ + bytes <= capacity_; })) {
    throw Refusal(Code::too_many_requests, "this peer is sending as many large reports as its memory allows");
  }
  used_ += bytes;
  return {nullptr, [this, bytes](void*) {
            const std::scoped_lock freeing(mutex_);
            used_ -= bytes;
            freed_.notify_all();
          }};
}

Blob ReaderMemory::text_of(const store::Published& report, std::string_view before, std::string_view after) {
  const std::size_t bytes = before.size() + report.report_bytes() + after.size();
  const auto held = std::make_shared<std::pair<std::shared_ptr<void>, std::string>>(reserve(bytes), "");
  std::string& text = held->second;
  text.reserve(bytes);
  text.append(before).append(report.report()).append(after);
  return {held, text};
}

}  // namespace holdup::api
