#include "client/delivery/backlog.hpp"

#include <numeric>

#include "segment/blocks.hpp"
#include "segment/summary.hpp"

namespace holdup::client {
namespace {

constexpr std::size_t kFullLotBytes = 2 * kMiB;
constexpr std::size_t kParcelOverheadBytes = 384;  // with the allocator's, and its lot's if it travels alone
constexpr std::size_t kLotEntriesBytes = 256;      // its entries among the shrinkable, and in its source's account

std::size_t cost(const Parcel& parcel) { return parcel.bytes.size() + kParcelOverheadBytes; }

std::uint64_t lost_in(const segment::Blocks& blocks) {
  std::uint64_t events = 0;
  for (const segment::Blocks::Group& group : blocks.groups()) {
    if (group.kind != segment::Kind::lost) continue;
    const segment::Fields gaps = segment::Fields::scratch(group.size);
    segment::Blocks::read_fields(group, gaps);
    events = std::reduce(gaps.values.begin(), gaps.values.end(), events);
  }
  return events;
}

// A segment that says only how many events `original` held, and whether the worker ended. The events are not decoded,
// as they would take twenty times their bytes, just when the budget is used up.
Blob gap_note(const Blob& original) {
  segment::Segment note;
  segment::Summary summary;
  const segment::Blocks blocks = segment::decode_front(original.view(), note, summary);
  note.events = {{.kind = segment::Kind::lost, .value = note.header.events + lost_in(blocks)}};
  if (note.header.final) {
    segment::Event& end = note.events.emplace_back(0, segment::Kind::end);
    blocks.for_each(blocks.size() - 1, [&](std::size_t, std::size_t, segment::Offset at) { end.offset_ns = at; });
  }
  const Nanos start = slice_start(note.header.slice);
  note.opening = {.activity = segment::Activity::lost, .since = start, .period_since = start};
  note.ops.resize(1);
  return segment::encode(note);
}

}  // namespace

void Backlog::add(Blob bytes, Nanos ready_at) {
  const segment::Header header = segment::peek(bytes.view());
  auto last = lots_.lower_bound({header.slice + 1, 0});
  const bool joins = last != lots_.begin() && (--last)->first.first == header.slice &&
                     shrinkable_.contains(last->first) && last->second.bytes < kFullLotBytes;
  // A paced job may run ahead, and its wait for the present is no slow delivery.
  if (ready_at != 0) ready_at = std::max(ready_at, slice_start(header.slice + 1));
  if (!joins) last = lots_.emplace(LotId(header.slice, next_serial_++), Lot{.ready_at = ready_at}).first;
  const std::size_t added = cost(last->second.parcels.emplace_back(std::move(bytes), header));
  last->second.divided_for = 0;
  last->second.bytes += added;
  bytes_ += added;
  shrinkable_bytes_ += added;
  shrinkable_.insert(last->first);
}

void Backlog::trim(std::size_t budget_bytes) {
  while (bytes_ + lots_.size() * kLotEntriesBytes > budget_bytes) {
    // Were those on their way the first to go, a small budget and a slow cluster would get nothing acknowledged.
    if (shrinkable_bytes_ > (lots_.begin()->second.in_flight() ? 0 : bytes_ / 2)) {
      const auto lot = lots_.find(*shrinkable_.begin());
      pin(lot);
      shrink(lot->second);
    } else {
      remove(lots_.begin(), Fate::dropped);
    }
  }
}

void Backlog::shed(int slices, const OnShrunk& announce) {
  for (auto id = shrinkable_.begin(); slices > 0 && id != shrinkable_.end();) {
    const auto lot = lots_.find(*id++);
    if (lot->first.first % kSlicesPerWindow >= slices) continue;
    for (Parcel& parcel : lot->second.parcels) {
      if (parcel.header.final) continue;
      announce(parcel.header);
      shrinkable_bytes_ -= cost(parcel);
      settle(lot->second, parcel, Fate::dropped);
    }
    std::erase_if(lot->second.parcels, [](const Parcel& parcel) { return parcel.settled; });
    if (lot->second.parcels.empty()) remove(lot, Fate::dropped);
  }
}

void Backlog::shrink(Lot& lot) {
  bytes_ -= std::exchange(lot.bytes, 0);
  for (Parcel& parcel : lot.parcels) {
    if (parcel.header.events > 0) {
      on_shrunk_(parcel.header);
      parcel.bytes = gap_note(parcel.bytes);
      parcel.header = segment::peek(parcel.bytes.view());
    }
    lot.bytes += cost(parcel);
  }
  bytes_ += lot.bytes;
}

void Backlog::pin(Lots::iterator lot) {
  if (shrinkable_.erase(lot->first) > 0) shrinkable_bytes_ -= lot->second.bytes;
}

Backlog::Lots::iterator Backlog::divide(Lots::iterator lot, const wire::Span& span, StreamId stream) {
  if (std::exchange(lot->second.divided_for, stream) == stream || span.shards(stream) == 1) return lot;
  std::vector<Parcel>& parcels = lot->second.parcels;
  const auto shard_of = [&](const Parcel& parcel) { return span.shard_of(stream, parcel.header.key.worker); };
  if (std::ranges::adjacent_find(parcels, std::not_equal_to(), shard_of) == parcels.end()) return lot;

  const bool shrinkable = shrinkable_.erase(lot->first) > 0;
  for (Parcel& parcel : parcels) {
    if (parcel.settled) continue;
    const LotId id{lot->first.first, next_serial_ + shard_of(parcel)};
    if (shrinkable) shrinkable_.insert(id);
    Lot& part = lots_[id];
    part.divided_for = stream;
    part.ready_at = lot->second.ready_at;
    part.held_until = lot->second.held_until;
    part.bytes += cost(part.parcels.emplace_back(std::move(parcel.bytes), parcel.header));
  }
  next_serial_ += span.shards(stream);
  return lots_.erase(lot);
}

void Backlog::address(Lots::iterator lot, StreamId stream) {
  if (lot->second.stream == stream) return;
  pin(lot);
  lot->second.stream = stream;
  lot->second.attempts = {};
  for (Parcel& parcel : lot->second.parcels) parcel.stored = parcel.never = 0;
}

void Backlog::settle(Lot& lot, Parcel& parcel, Fate fate) {
  lot.bytes -= cost(parcel);
  bytes_ -= cost(parcel);
  parcel.bytes = {};
  parcel.settled = true;
  on_settled_(parcel.header, fate);
}

Backlog::Lots::iterator Backlog::remove(Lots::iterator lot, Fate fate) {
  pin(lot);
  for (Parcel& parcel : lot->second.parcels) {
    if (!parcel.settled) settle(lot->second, parcel, fate);
  }
  return lots_.erase(lot);
}

void Backlog::clear(Fate fate) {
  while (!empty()) remove(lots_.begin(), fate);
}

void Backlog::move_by(SliceId slices, Nanos uncertainty) {
  shrinkable_.clear();
  bytes_ = shrinkable_bytes_ = 0;
  segment::Segment moved;
  for (Lots stale = std::exchange(lots_, {}); !stale.empty(); stale.erase(stale.begin())) {
    for (const Parcel& parcel : stale.begin()->second.parcels) {
      segment::decode(parcel.bytes.view(), moved);
      segment::move_by(moved, slices);
      moved.clock.uncertainty = uncertainty;
      add(segment::encode(moved));
    }
  }
}

bool Backlog::refuse(SliceId first, SliceId end) {
  const std::size_t before = lots_.size();
  for (auto lot = lots_.lower_bound({first, 0}); lot != lots_.end() && lot->first.first < end;) {
    lot = remove(lot, Fate::refused);
  }
  return lots_.size() != before;
}

std::optional<WindowId> Backlog::oldest_window() const {
  return empty() ? std::nullopt : std::optional(window_of(lots_.begin()->first.first));
}

}  // namespace holdup::client
