// An event as the job's thread stores it, on the local clock.
#pragma once

#include <algorithm>

#include "segment/packed_event.hpp"

namespace holdup::client {

struct alignas(32) Record {
  enum class Note : std::uint8_t {
    none,
    overflow,  // the ring filled up here
    clock,     // its `value` is the offset, and its `label` and `peer` are the uncertainty's halves
    backlog,   // its `value` is the records
  };

  Nanos time = 0;
  std::uint64_t value = 0;
  std::uint32_t label = 0;
  std::uint32_t peer = 0;
  segment::Kind kind = segment::Kind::lost;
  Note note = Note::none;
  WorkerId sender = 0;  // in a relay's ring
};

// A worker's record in its ring. The tags after the kinds are the notes.
using PackedRecord = segment::PackedEvent;
inline constexpr unsigned kLastKindTag = static_cast<unsigned>(segment::Kind::awaits);

constexpr Nanos origin_for(Nanos start) { return start - PackedRecord::kLongest / 2; }
// The nearest time that can be packed, which is any within 18 years of the start.
constexpr Nanos packable(Nanos time, Nanos origin) { return std::clamp(time, origin, origin + PackedRecord::kLongest); }

[[gnu::always_inline]] inline PackedRecord pack_record(Nanos since_origin, const Record& record) {
  const unsigned tag = record.note == Record::Note::none ? static_cast<unsigned>(record.kind)
                                                         : kLastKindTag + static_cast<unsigned>(record.note);
  return PackedRecord::of(since_origin, tag, {record.label, record.peer, record.value});
}

inline Record unpack_record(const PackedRecord& packed, Nanos origin) {
  Record record{packed.time(origin), packed.fields.value, packed.fields.label, packed.fields.peer};
  if (packed.tag() <= kLastKindTag) {
    record.kind = static_cast<segment::Kind>(packed.tag());
  } else {
    record.note = static_cast<Record::Note>(packed.tag() - kLastKindTag);
  }
  return record;
}

}  // namespace holdup::client
