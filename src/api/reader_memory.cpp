#include "api/reader_memory.hpp"

#include "api/reader_turn.hpp"
#include "store/outline.hpp"

namespace holdup::api {
namespace {

// Every connection may hold a report of this part of the capacity, beside the large ones.
constexpr std::size_t kSmallReportPart = 512;
constexpr std::chrono::seconds kRoomPatience{5};
constexpr int kAnswersMadeAtOnce = 2;

Refusal no_room() {
  return {Code::too_many_requests, "this peer is sending as many large answers as its memory allows"};
}

}  // namespace

std::size_t ReaderMemory::small_bytes() const { return capacity_ / kSmallReportPart; }

std::optional<std::shared_ptr<void>> ReaderMemory::try_reserve(std::size_t bytes, std::chrono::seconds patience) {
  if (bytes <= small_bytes()) return nullptr;
  std::unique_lock lock(mutex_);
  if (!freed_.wait_for(lock, patience, [&] { return used_ == 0 || used_ + bytes <= capacity_; })) return std::nullopt;
  used_ += bytes;
  return std::shared_ptr<void>(nullptr, [this, bytes](void*) {
    const std::scoped_lock freeing(mutex_);
    used_ -= bytes;
    freed_.notify_all();
  });
}

std::shared_ptr<void> ReaderMemory::reserve(std::size_t bytes) {
  std::optional<std::shared_ptr<void>> room = try_reserve(bytes, kRoomPatience);
  if (!room) throw no_room();
  return std::move(*room);
}

Blob ReaderMemory::text_of(store::ReportStore& reports, store::Published report, std::string_view before,
                           std::string_view after) {
  const std::size_t bytes = before.size() + report.report_bytes() + after.size();
  std::optional<std::shared_ptr<void>> room = try_reserve(bytes, {});
  if (!room) {
    std::string().swap(report.compressed_report);
    std::string().swap(report.manifest);
    room = reserve(bytes);
    std::vector<store::Published> again = reports.read(report.job, report.window, 1);
    if (again.empty() || again.front().window != report.window) {
      throw Refusal(Code::unavailable, "the report was dropped while it waited to be sent");
    }
    report = std::move(again.front());
  }
  const auto held = std::make_shared<std::pair<std::shared_ptr<void>, std::string>>(std::move(*room), "");
  std::string& text = held->second;
  const auto turn = reader_turn();
  text.reserve(bytes);
  text.append(before).append(report.report()).append(after);
  return {held, text};
}

Blob ReaderMemory::outline_of(const store::Published& report, std::string_view before, std::string_view after) {
  const auto make = [&] {
    const auto turn = reader_turn();
    return std::string(before).append(store::read_outline(report)).append(after);
  };
  const auto held =
      std::make_shared<std::pair<std::optional<std::shared_ptr<void>>, std::string>>(std::nullopt, make());
  auto& [room, text] = *held;
  const std::size_t bytes = text.size();
  room = try_reserve(bytes, {});
  if (!room) {
    std::string().swap(text);
    room = reserve(bytes);
    text = make();
  }
  return {held, text};
}

Response AnswerMemory::answer(const std::function<Response()>& make) {
  std::unique_lock lock(mutex_);
  if (!turn_ended_.wait_for(lock, kRoomPatience, [&] { return making_ < kAnswersMadeAtOnce; })) throw no_room();
  ++making_;
  lock.unlock();
  const std::shared_ptr<void> turn(nullptr, [this](void*) {
    const std::scoped_lock ending(mutex_);
    --making_;
    turn_ended_.notify_all();
  });
  Response response = make();
  response.body.shrink_to_fit();
  response.room = unsent_.reserve(response.body.size());
  return response;
}

}  // namespace holdup::api
