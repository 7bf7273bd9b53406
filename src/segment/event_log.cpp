#include "segment/event_log.hpp"

#include "segment/bytes.hpp"

namespace holdup::segment {

void EventLog::push_back(const Event& event, std::uint32_t label) {
  // Kinds come in no order that a branch could learn.
  static constexpr auto kSlots = [] {
    std::array<Slot, kMaxGroups> slots{};
    for (std::uint32_t i = 0; i < slots.size(); ++i) slots[i] = slot_of(GroupKind::of(i / kGroupsPerKind), i);
    return slots;
  }();
  const GroupKind kind{event.kind, (event.peer & -std::uint32_t{names_system(event.kind)}) != 0};
  const std::size_t slot = kSlots[kind.code() * kGroupsPerKind + label % kGroupsPerKind];
  Appender room = lend(1);
  if (!room.has_room(slot)) room.places = make_room(slot);
  room.put(0, slot, {event.label, event.peer, event.value});
  *room.offsets = event.offset_ns;
  room.complete(0, event.value != 0 ? 1 : 0);
  commit(1);
}

// A page that this empties is the newest.
void EventLog::pop_back() {
  --size_;
  const std::uint32_t slot = slots_.data()[size_], place = place_of(tickets_.data()[size_]);
  next_[slot] = slot << kSlotShift | place;
  if (place % kPageEvents == 0) pages_.pop_back();
}

void EventLog::clear() {
  next_.fill(0);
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
