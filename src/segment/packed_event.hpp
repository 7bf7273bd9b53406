#pragma once

#include "segment/event.hpp"

namespace holdup::segment {

// An event in 24 bytes, as a worker's ring holds it and as a cutter takes it in bulk. Its time counts from an origin,
// which leaves four bits for its kind. Higher tags than the kinds' are the ring's own.
struct PackedEvent {
  static constexpr unsigned kTagBits = 4;
  static constexpr Nanos kLongest = UINT64_MAX >> kTagBits;

  static constexpr PackedEvent of(Nanos since_origin, unsigned tag, Detail fields) {
    return {static_cast<std::uint64_t>(since_origin) << kTagBits | tag, fields};
  }
  constexpr Nanos time(Nanos origin) const { return origin + static_cast<Nanos>(stamp >> kTagBits); }
  constexpr unsigned tag() const { return stamp % (1U << kTagBits); }

  std::uint64_t stamp = 0;
  Detail fields;
};
static_assert(sizeof(PackedEvent) == 24);

}  // namespace holdup::segment
