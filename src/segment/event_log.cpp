#include "segment/event_log.hpp"

#include "segment/bytes.hpp"

namespace holdup::segment {

// A page that this empties is the newest.
void EventLog::pop_back() {
  --size_;
  const std::uint32_t slot = slots_.data()[size_], place = place_of(tickets_.data()[size_]);
  next_[slot] = slot << kSlotShift | place;
  if (place % kPageEvents == 0) pages_.pop_back();
}

void EventLog::clear() {
  std::ranges::fill(next_, 0);
  pages_.clear();
  size_ = 0;
}

void EventLog::reserve(std::size_t events) {
  const std::size_t capacity = blocks_for(events + events / 4) * kBlockEvents;
  offsets_.grow(capacity);
  tickets_.grow(capacity);
  slots_.grow(capacity);
  capacity_ = capacity;
}

Detail* EventLog::make_room(std::size_t slot) {
  if (next_[slot] % kPageEvents != 0) return fields_.data();
  if (pages_.size() == page_capacity_) {
    const std::size_t pages = page_capacity_ + page_capacity_ / 4 + 4;
    require(pages * kPageEvents < 1U << kPlaceBits, "it has too many events");
    fields_.grow(pages * kPageEvents);
    page_capacity_ = pages;
  }
  const std::size_t place = pages_.size() * kPageEvents;
  pages_.push_back(static_cast<Slot>(slot));
  next_[slot] = slot << kSlotShift | place;
  return fields_.data();
}

}  // namespace holdup::segment
