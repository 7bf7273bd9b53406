#include "segment/event_columns.hpp"

#include <bit>

#include "segment/room.hpp"

namespace holdup::segment {
namespace {

// Events that came a few at a time have left the cache when they are cut, and so have the columns after a pause.
constexpr std::size_t kReadAheadBytes = 2048, kWriteAheadBytes = 64;

// The groups' columns are more streams than the processor follows by itself.
template <class Number>
void store_downward(Number& place, Number number) {
  place = number;
  __builtin_prefetch(reinterpret_cast<const char*>(&place) - kWriteAheadBytes, 1);
}

std::size_t slot_of(const Event& event) {
  return static_cast<std::size_t>(event.kind) * kGroupsPerKind + event.label % kGroupsPerKind;
}

std::span<EventColumns::Group> room_for_groups(std::size_t count) {
  thread_local std::array<EventColumns::Group, kMaxGroups> groups;
  return std::span(groups).first(count);
}

}  // namespace

EventColumns::EventColumns(std::size_t events) : groups(room_for_groups(0)) {
  thread_local std::array<Room<>, 4> narrow;
  thread_local Room<std::uint64_t> wide;
  fields = {narrow[0].take(events), narrow[1].take(events), narrow[2].take(events), wide.take(events)};
  order = narrow[3].take(events);
}

EventColumns::EventColumns(std::span<const Event> events) : EventColumns(events.size()) {
  if (events.empty()) return;
  std::array<std::uint32_t, kMaxGroups> sizes{};
  std::uint32_t offset_bits = 1U << kMaxShift;
#pragma GCC unroll 4
  for (std::size_t i = 0; i < events.size(); ++i) {
    __builtin_prefetch(reinterpret_cast<const char*>(&events[i]) + kReadAheadBytes);
    offset_bits |= events[i].offset_ns;
    ++sizes[order[i] = slot_of(events[i])];
  }
  const unsigned common_shift = shift = std::countr_zero(offset_bits);
  first_time = events.front().offset_ns >> shift;

  // Numbering the largest groups first lets the column of groups give the rare ones more bits.
  std::array<std::uint32_t, kMaxGroups> slots, numbers, next;
  std::size_t used = 0;
  for (std::size_t slot = 0; slot < kMaxGroups; ++slot) {
    if (sizes[slot] > 0) slots[used++] = slot;
  }
  std::sort(slots.begin(), slots.begin() + used,
            [&](int a, int b) { return std::pair(sizes[b], a) < std::pair(sizes[a], b); });
  for (std::uint32_t end = 0; const std::uint32_t slot : std::span(slots).first(used)) {
    numbers[slot] = groups.size();
    add_group({static_cast<Kind>(slot / kGroupsPerKind), end, sizes[slot]});
    next[slot] = end += sizes[slot];
  }
  std::uint32_t following = events.back().offset_ns;
  const Fields to = fields;
  for (std::size_t i = events.size(); i-- > 0;) {
    const Event& event = events[i];
    const std::size_t slot = order[i], place = --next[slot];
    order[i] = numbers[slot];
    store_downward(to.gaps[place], (std::exchange(following, event.offset_ns) - event.offset_ns) >> common_shift);
    store_downward(to.labels[place], event.label);
    store_downward(to.peers[place], event.peer);
    store_downward(to.values[place], event.value);
  }
}

void EventColumns::add_group(Group group) {
  groups = room_for_groups(groups.size() + 1);
  groups.back() = group;
}

std::size_t EventColumns::count(bool (*wanted)(Kind)) const {
  std::size_t events = 0;
  for (const Group& group : groups) events += wanted(group.kind) ? group.size : 0;
  return events;
}

}  // namespace holdup::segment
