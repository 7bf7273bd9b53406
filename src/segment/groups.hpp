// A segment's events are sorted into *groups* of one kind and, as far as possible, one operator or channel, since a
// group's peers and counts resemble each other far more than their neighbours' in time do.
#pragma once

#include <span>

#include "segment/stretch.hpp"

namespace holdup::segment {

inline constexpr std::size_t kKinds = static_cast<std::size_t>(Kind::awaits) + 1;
// In place of a group's kind: waits that name an outside system.
inline constexpr std::size_t kOutsideWaits = kKinds;
inline constexpr std::size_t kGroupsPerKind = 16;
inline constexpr std::size_t kMaxGroups = (kKinds + 1) * kGroupsPerKind;

// What the events of a group have in common.
struct GroupKind {
  static constexpr GroupKind of(std::size_t code) {
    return {code == kOutsideWaits ? Kind::wait : static_cast<Kind>(code), code == kOutsideWaits};
  }
  constexpr std::size_t code() const { return outside ? kOutsideWaits : static_cast<std::size_t>(kind); }
  constexpr Tag tag() const { return tag_of(kind, outside); }
  // Whether its label and peer are the halves of one number, and name nothing.
  constexpr bool has_halves() const { return kind == Kind::output || kind == Kind::task; }
  constexpr bool has_seq() const { return (kind >= Kind::wait_group && kind <= Kind::recv) || kind == Kind::awaits; }
  constexpr bool has_label() const { return names_op(kind) || has_seq() || has_halves(); }
  constexpr bool has_peer() const { return outside || kind == Kind::wait_on || has_seq() || has_halves(); }
  constexpr bool has_value() const {
    return has_seq() || has_halves() || kind == Kind::run || kind == Kind::records || kind == Kind::lost;
  }

  Kind kind = Kind::run;
  bool outside = false;
};

// The fields of some events.
struct Fields {
  std::span<std::uint32_t> labels, peers;
  std::span<std::uint64_t> values;

  // Room for `count`, which belongs to the thread and lasts until it next asks.
  static Fields scratch(std::size_t count);
  Fields part(std::size_t first, std::size_t count) const {
    return {labels.subspan(first, count), peers.subspan(first, count), values.subspan(first, count)};
  }
};

// Times are stored in units of at most 2^this ns.
inline constexpr unsigned kMaxShift = 26;

}  // namespace holdup::segment
