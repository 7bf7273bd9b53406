// `add_ordinary` is the shipper's loop over every event. Vectors work out a batch's times and *routes*, and a scalar
// loop that has nothing left to decide looks up each route's slot and copies the fields there. A route is a kind with
// its label's low bits, or with the job's whole number for its operator. All that is unusual has a route to kNoSlot.
#include "segment/open_segment.hpp"

#include "base/live_stamp.hpp"
#include "segment/vectors.hpp"

namespace holdup::segment {
namespace {

constexpr std::size_t kBatchEvents = 128;
constexpr std::uint32_t kKindsWithOps = 4, kFirstOpRoute = kGroupsPerKind << PackedEvent::kTagBits, kNoRoute = 0;
static_assert(names_op(Kind{kKindsWithOps - 1}) && !names_op(Kind{kKindsWithOps}));

// The room for events that this thread's last cut left behind. Cutters that are given a whole slice at a time all use
// the same, which so stays in the cache.
EventLog& spare_room() {
  thread_local EventLog events;
  return events;
}

// It may be past the end of what `base` points into.
template <int ForWriting>
void fetch(const void* base, std::size_t bytes) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(base) + bytes), ForWriting);
}

}  // namespace

struct OpenSegment::Batch {
  bool is_in_time(const PackedEvent& event) const { return (event.stamp - start) >> PackedEvent::kTagBits < length; }

  // Operators from `ops` on have no route yet.
  [[gnu::always_inline]] void find_routes(std::uint32_t ops, Offset* offsets) {
    // The compiler takes events apart with vectors only if all their parts are of one size.
    using Word = std::uint64_t __attribute__((may_alias));
    const Word* const words = reinterpret_cast<const Word*>(packed.data());  // NOLINT(modernize-use-auto)
    const std::uint64_t count = packed.size(), from = start;
    const std::uint32_t end = length;
    HOLDUP_INDEPENDENT_TURNS
    for (std::size_t i = 0; i < count; ++i) {
      const std::uint64_t stamp = words[3 * i] - from, halves = words[3 * i + 1], value = words[3 * i + 2];
      const auto low = static_cast<std::uint32_t>(stamp), label = static_cast<std::uint32_t>(halves);
      const std::uint32_t offset = low >> PackedEvent::kTagBits, tag = low % (1U << PackedEvent::kTagBits);
      const std::uint32_t system =
          static_cast<std::uint32_t>(halves >> 32U) & -std::uint32_t{tag == static_cast<std::uint32_t>(Kind::wait)};
      const std::uint32_t by_op = label < ops ? kFirstOpRoute + label * kKindsWithOps + tag : kNoRoute;
      const std::uint32_t route = tag < kKindsWithOps ? by_op : tag << 4U | (label & 15U);
      const std::uint32_t unusual = static_cast<std::uint32_t>(stamp >> 32U) | system | (end - 1 - offset) >> 31U;
      routes[i] = unusual == 0 ? route : kNoRoute;
      value_bits[i] = static_cast<std::uint32_t>(value | value >> 32U);
      offsets[i] = offset;
    }
  }

  std::span<const PackedEvent> packed;
  std::uint64_t start;   // of the slice, as a stamp
  std::uint32_t length;  // of its part in which times are ordinary
  Cutter::Reading reading;
  alignas(64) std::array<std::uint32_t, kBatchEvents> routes, value_bits;
};

OpenSegment::OpenSegment() : slots_(kFirstOpRoute, kNoSlot) {
  static_assert(kGroupsPerKind == 16);
  for (std::uint32_t route = kKindsWithOps * kGroupsPerKind; route < kKinds * kGroupsPerKind; ++route) {
    const GroupKind kind = GroupKind::of(route / kGroupsPerKind);
    if (!is_end(kind.kind)) slots_[route] = slot_of(kind, route);
  }
  list(0);
}

OpId OpenSegment::list(OpId op) {
  if (op >= local_ops_.size()) {
    slots_.resize(kFirstOpRoute + (op + 1) * kKindsWithOps, kNoSlot);
    local_ops_.resize(op + 1, kUnlisted);
  }
  job_ops_.push_back(op);
  const OpId local = local_ops_[op] = job_ops_.size() - 1;
  for (std::uint32_t kind = 0; kind < kKindsWithOps; ++kind)
    slots_[kFirstOpRoute + op * kKindsWithOps + kind] = slot_of(GroupKind::of(kind), local);
  return local;
}

void OpenSegment::clear() {
  for (const OpId op : job_ops().subspan(1)) {
    local_ops_[op] = kUnlisted;
    std::fill_n(&slots_[kFirstOpRoute + op * kKindsWithOps], kKindsWithOps, kNoSlot);
  }
  job_ops_.resize(1);
  latest_ = 0;
  events.clear();
  if (spare_room().capacity() < events.capacity()) std::swap(spare_room(), events);
}

void OpenSegment::take_spare_room() {
  if (spare_room().capacity() > events.capacity()) std::swap(spare_room(), events);
}

// The long way, which gives kNoSlot only for an event that is not ordinary.
std::size_t OpenSegment::find_slot(const Batch& batch, std::size_t i) {
  const PackedEvent& event = batch.packed[i];
  const auto kind = static_cast<Kind>(event.tag());
  const OpId system = names_system(kind) ? event.fields.peer : 0;
  if (!names_op(kind) || !batch.is_in_time(event) || std::max(event.fields.label, system) >= batch.reading.names)
    return kNoSlot;
  const OpId op = localize(event.fields.label);
  return slot_of({kind, localize(system) != 0}, op);
}

// Returns how many are ordinary. Meanwhile the next batch is fetched from the core that wrote it, and its room, which
// has left the cache if the shipper has slept.
[[gnu::noinline]] std::size_t OpenSegment::sort_into_groups(const Batch& batch) {
  constexpr std::size_t kTogether = 8, kLineBytes = 64;
  EventLog::Appender room = events.lend(0);
  const PackedEvent* const packed = batch.packed.data();
  const std::size_t count = batch.packed.size();
  const Detail* const free_places = room.places + events.places_taken();
  const auto put_until_stopped = [&](std::size_t i) {
    const Slot* const slots = slots_.data();
    const auto try_put = [&](std::size_t event) {
      const std::size_t slot = slots[batch.routes[event]];
      if (!room.has_room(slot)) [[unlikely]]
        return false;
      room.put(event, slot, packed[event].fields);
      return true;
    };
    for (; i + kTogether <= count; i += kTogether) {
      for (std::size_t byte = 0; byte < kTogether * sizeof *packed; byte += kLineBytes)
        fetch<0>(packed + i, kBatchEvents * sizeof *packed + byte);
      for (std::size_t byte = 0; byte < kTogether * sizeof(Detail); byte += kLineBytes)
        fetch<1>(free_places, i * sizeof(Detail) + byte);
      fetch<1>(room.offsets + i, kBatchEvents * sizeof(Offset));
      fetch<1>(room.tickets + i, kBatchEvents * sizeof(Ticket));
      fetch<1>(room.slots + i, kBatchEvents);
#pragma GCC unroll 8
      for (std::size_t k = 0; k < kTogether; ++k) {
        if (!try_put(i + k)) return i + k;
      }
    }
    while (i < count && try_put(i)) ++i;
    return i;
  };
  for (std::size_t i = put_until_stopped(0); i < count; i = put_until_stopped(i + 1)) {
    std::size_t slot = slots_[batch.routes[i]];
    if (slot == kNoSlot) slot = find_slot(batch, i);
    if (slot == kNoSlot) return i;
    room.places = events.make_room(slot);
    room.put(i, slot, packed[i].fields);
  }
  return count;
}

// Completes the first events' offsets and tickets, and returns how many are of the counted kinds.
[[gnu::always_inline]] inline std::size_t OpenSegment::finish(const Batch& batch, std::size_t count) {
  const EventLog::Appender room = events.lend(0);
  const std::span offsets(room.offsets, count);
  static_assert(live_stamp(kSliceLength) == kSliceLength);
  if (batch.reading.live)
    std::ranges::transform(offsets, offsets.begin(), [](Offset offset) { return live_stamp(offset); });
  offsets.front() = std::max(offsets.front(), latest_);
  Offset steps = 0;
  for (std::size_t i = 1; i < count; ++i) steps |= offsets[i] - offsets[i - 1];
  for (std::size_t i = 1; steps > INT32_MAX && i < count; ++i) offsets[i] = std::max(offsets[i], offsets[i - 1]);
  latest_ = offsets.back();

  constexpr std::uint32_t kCountedTags = [] {
    std::uint32_t tags = 0;
    for (std::size_t code = 0; code < kKinds; ++code)
      tags |= (is_counted(GroupKind::of(code).kind) ? 1U : 0U) << static_cast<unsigned>(GroupKind::of(code).tag());
    return tags;
  }();
  std::uint32_t counted = 0;
  HOLDUP_INDEPENDENT_TURNS
  for (std::size_t i = 0; i < count; ++i) room.complete(i, batch.value_bits[i]);
  for (const Ticket ticket : std::span(room.tickets, count)) counted += kCountedTags >> (ticket >> kTagShift) & 1U;
  return counted;
}

Cutter::Added OpenSegment::add_ordinary(std::span<const PackedEvent> packed, Nanos start,
                                        const Cutter::Reading& reading) {
  Batch batch;
  batch.start = PackedEvent::of(start - reading.origin, 0, {}).stamp;
  batch.length = std::clamp<Nanos>(reading.until - start, 0, kSliceLength);
  batch.reading = reading;
  if (packed.empty() || !batch.is_in_time(packed.front())) return {};
  if (events.size() == 0) take_spare_room();
  return with_best_instructions([&] {
    Cutter::Added added;
    for (std::size_t count = kBatchEvents; count == kBatchEvents && added.events < packed.size();
         added.events += count) {
      batch.packed = packed.subspan(added.events, std::min(kBatchEvents, packed.size() - added.events));
      batch.find_routes(local_ops_.size(), events.lend(batch.packed.size()).offsets);
      count = sort_into_groups(batch);
      if (count > 0) added.counted += finish(batch, count);
      events.commit(count);
    }
    return added;
  });
}

}  // namespace holdup::segment
