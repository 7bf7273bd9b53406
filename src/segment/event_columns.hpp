// A segment's events as the codec keeps them: sorted into groups of one kind, with an array for each field. A reader
// that goes through them once is spared making an Event of each.
#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "segment/event.hpp"

namespace holdup::segment {

inline constexpr std::size_t kKinds = static_cast<std::size_t>(Kind::end) + 1;
inline constexpr std::size_t kGroupsPerKind = 16;
inline constexpr std::size_t kMaxGroups = kKinds * kGroupsPerKind;

// The fields of some events. A gap is the time to the next event of the segment.
struct Fields {
  std::span<std::uint32_t> gaps, labels, peers;
  std::span<std::uint64_t> values;

  Fields part(std::size_t first, std::size_t count) const {
    return {gaps.subspan(first, count), labels.subspan(first, count), peers.subspan(first, count),
            values.subspan(first, count)};
  }
};

// A view of memory that belongs to the thread. It lasts until the thread next groups, encodes or decodes events.
struct EventColumns {
  struct Group {
    Kind kind = Kind::run;
    std::uint32_t first = 0, size = 0;  // its part of `fields`
  };

  // Room for `events`, in no groups yet.
  explicit EventColumns(std::size_t events = 0);
  // `events` are in time order.
  explicit EventColumns(std::span<const Event> events);

  // There must be fewer than kMaxGroups.
  void add_group(Group group);
  std::size_t size() const { return order.size(); }
  std::size_t count(bool (*wanted)(Kind)) const;

  // Calls `visit(event)` for each, in time order. Once that is inlined, only the fields that it reads are loaded.
  template <class Visit>
  [[gnu::always_inline]] void for_each(Visit visit) const {
    std::array<Group, kMaxGroups> rest;
    std::ranges::copy(groups, rest.begin());
    const Fields from = fields;
    const std::uint32_t unit_ns = 1U << shift;
    std::uint32_t offset_ns = first_time * unit_ns;
    for (const std::uint32_t number : order) {
      const std::size_t place = rest[number].first++;
      const std::uint32_t now_ns = std::exchange(offset_ns, offset_ns + from.gaps[place] * unit_ns);
      visit(Event{now_ns, rest[number].kind, from.labels[place], from.peers[place], from.values[place]});
    }
  }

  unsigned shift = 0;  // times count units of 2^shift ns
  std::uint32_t first_time = 0;
  std::span<Group> groups;
  std::span<std::uint32_t> order;  // each event's group, in time order
  Fields fields;
};

// No shift is greater.
inline constexpr unsigned kMaxShift = 26;

}  // namespace holdup::segment
