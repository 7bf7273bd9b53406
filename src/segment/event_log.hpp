// The events of a segment that is being made, held in the form that the encoder reads. Adding an event is the only pass
// that takes whole events, and sorts them into their groups as it goes.
//
// Three columns are in time order: each event's offset, its *slot*, which names its group, and its ticket. Its fields
// are at the ticket's *place*. Places are handed out a page at a time, and a page belongs to one slot, so no group's
// size need be known in advance. All of a slot's pages but its last are full, and none is empty.
#pragma once

#include <vector>

#include "segment/groups.hpp"
#include "segment/room.hpp"

namespace holdup::segment {

// A group's tag, and below that the low bits of its operator or channel. Outside waits have a spare tag here.
using Slot = std::uint8_t;
inline constexpr std::uint32_t kOutsideTag = 7;
// It never has a page.
inline constexpr Slot kNoSlot = kMaxGroups;

constexpr std::size_t slot_of(GroupKind kind, std::uint32_t label) {
  const std::size_t tag = kind.outside ? kOutsideTag : static_cast<std::size_t>(kind.tag());
  return tag * kGroupsPerKind + (kind.has_label() && !kind.has_halves() ? label % kGroupsPerKind : 0);
}
inline GroupKind kind_in(std::size_t slot) {
  static constexpr auto kByTag = [] {
    std::array<GroupKind, kMaxGroups / kGroupsPerKind> kinds;
    for (std::size_t code = 0; code < kinds.size(); ++code)
      kinds[slot_of(GroupKind::of(code), 0) / kGroupsPerKind] = GroupKind::of(code);
    return kinds;
  }();
  return kByTag[slot / kGroupsPerKind];
}

// From the top: an event's slot, but with Tag::run for an outside wait; whether it has a value; and its place.
using Ticket = std::uint32_t;
inline constexpr unsigned kTagShift = 28, kSlotShift = 24, kValueBit = 23, kPlaceBits = 23;
constexpr Ticket ticket_of(Tag tag) { return static_cast<Ticket>(tag) << kTagShift; }
constexpr Tag tag_of(Ticket ticket) { return static_cast<Tag>(ticket >> kTagShift); }
constexpr bool has_value(Ticket ticket) { return (ticket >> kValueBit & 1U) != 0; }
constexpr std::uint32_t residue_of(Ticket ticket) { return (ticket >> kSlotShift) % kGroupsPerKind; }
constexpr std::uint32_t place_of(Ticket ticket) { return ticket % (1U << kPlaceBits); }

class EventLog {
 public:
  static constexpr std::size_t kPageEvents = 64;

  // Room for some more events, with all that it takes to add them in registers.
  struct Appender {
    bool has_room(std::size_t slot) const { return next[slot] % kPageEvents != 0; }
    // The slot has room, or has just been given some. The caller sets the event's offset, and completes it.
    [[gnu::always_inline]] void put(std::size_t i, std::size_t slot, const Detail& fields) const {
      const Ticket ticket = next[slot];
      next[slot] = ticket + 1;
      places[place_of(ticket)] = fields;
      tickets[i] = ticket;
    }
    // `value_bits` are 0 only if its value is. Vectors can do this for many at once.
    [[gnu::always_inline]] void complete(std::size_t i, std::uint32_t value_bits) const {
      const Ticket ticket = tickets[i];
      tickets[i] = (ticket >> kTagShift == kOutsideTag ? ticket % (1U << kTagShift) : ticket) | std::min(value_bits, 1U)
                                                                                                    << kValueBit;
      slots[i] = ticket >> kSlotShift;
    }

    Ticket* next;
    Detail* places;
    Offset* offsets;
    Ticket* tickets;
    Slot* slots;
  };

  std::size_t size() const { return size_; }
  std::size_t capacity() const { return capacity_; }
  Event operator[](std::size_t i) const {
    const auto [label, peer, value] = fields_.data()[place_of(tickets_.data()[i])];
    return {offsets_.data()[i], kind_in(slots_.data()[i]).kind, label, peer, value};
  }

  // The event goes in the group of `label`, which is its own or else its operator's number in the segment. Throws
  // Error once the places run out, at several times a segment's limit.
  void push_back(const Event& event, std::uint32_t label);
  void pop_back();
  void clear();

  // An appender for up to `events`, of which `commit` then makes the first part of the log.
  Appender lend(std::size_t events) {
    if (size_ + events > capacity_) reserve(size_ + events);
    return {next_.data(), fields_.data(), offsets_.data() + size_, tickets_.data() + size_, slots_.data() + size_};
  }
  // Gives the slot room for the event that is put next, and returns where the places are now.
  Detail* make_room(std::size_t slot);
  // The first place that is in no page yet.
  std::size_t places_taken() const { return pages_.size() * kPageEvents; }
  void commit(std::size_t events) { size_ += events; }

 private:
  friend struct EventColumns;

  void reserve(std::size_t events);

  std::vector<Ticket> next_ = std::vector<Ticket>(kNoSlot + 1);  // by slot
  std::size_t size_ = 0, capacity_ = 0, page_capacity_ = 0;
  std::vector<Slot> pages_;
  Room<Detail> fields_;
  Room<Offset> offsets_;
  Room<Ticket> tickets_;
  Room<Slot> slots_;
};

[[gnu::always_inline]] inline void EventLog::push_back(const Event& event, std::uint32_t label) {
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

}  // namespace holdup::segment
