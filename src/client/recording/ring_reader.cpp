#include "client/recording/ring_reader.hpp"

#include <cstring>
#include <ranges>

#include "base/limits.hpp"

namespace holdup::client {
namespace {

using segment::Kind;

// While the clock is being corrected, every round stamps its own records, so that the steps stay small.
constexpr Nanos kMostLeftCorrection = 100 * kMicrosecond;
// Only a paced worker that has stopped advancing, or one near the limit of a segment, has more.
constexpr std::size_t kMostSpilled = kMaxSegmentEvents / 4;

}  // namespace

RingReader::RingReader(Worker& worker, Roster& roster, std::vector<Blob>& outbox)
    : worker_(worker), roster_(roster), outbox_(outbox) {}

void RingReader::start(Incarnation incarnation, Nanos time) {
  const bool again = started();
  const std::uint64_t lost = uncut_;
  count_dropped(lost);
  cutter_dropped_ = 0;
  cut_to_ = 0;
  incarnation_ = incarnation;
  open_slice_ = slice_at(time);
  has_cut_ = has_cut_events_ = false;
  cutter_.emplace(
      key(), worker_.names, slice_at(time), [this](segment::OpId op) { return roster_.operator_name(op); },
      [this](Blob segment) {
        const segment::Header header = segment::peek(segment.view());
        uncut_ -= header.events;
        open_slice_ = header.slice + 1;
        has_cut_ = true;
        has_cut_events_ |= header.events > 0;
        outbox_.push_back(std::move(segment));
      });
  if (again) cutter_->add(0, Kind::lost, 0, 0, lost);
}

void RingReader::move_by(SliceId slices) {
  cutter_->move_by(slices);
  open_slice_ += slices;
  cut_to_ = 0;
}

void RingReader::count_dropped(std::uint64_t events) {
  uncut_ -= events;
  roster_.count(Fate::dropped, events);
}

std::size_t RingReader::observe() {
  worker_.end_lapsed_wait();
  life_ = worker_.life.load(std::memory_order_acquire);
  advanced_to_ = worker_.advanced_to.load(std::memory_order_acquire);
  head_ = worker_.ring.head();
  operators_ = roster_.operator_count();
  // With many workers, `drain` would miss the cache for each of these in turn.
  for (const void* wanted :
       std::initializer_list<const void*>{&worker_.ring[head_ - 1], &worker_.was_told, &worker_.keys, &worker_.paced})
    __builtin_prefetch(wanted);
  return head_ - head_at_drain_;
}

std::optional<Nanos> RingReader::first_time() const {
  if (head_ > 0) return time_of(0);
  if (!relayed_.empty()) return relayed_.front().time;
  return life_ == Worker::Life::ended ? std::optional(worker_.left_at.load()) : std::nullopt;
}

void RingReader::relay(const Record& record) {
  if (relayed_.size() < kMaxSegmentEvents) return relayed_.push_back(record);
  // Only a paced worker that has stopped advancing gets here.
  Record& gap = relayed_.back();
  const auto weight = [&](const Record& lost) {
    roster_.count(Fate::dropped, lost.kind == Kind::send);
    return lost.kind == Kind::send ? 1 : lost.value;
  };
  gap = {.time = gap.time, .value = weight(gap) + weight(record)};
}

bool RingReader::drain(const Stamping& stamping, Nanos complete_to) {
  if (!started()) return !leaving();
  if (overflowing_) report_overflow();
  for (const Told& told : roster_.take_told(worker_)) add_vitals(stamping(told.time), told.vitals);
  if (leaving() || worker_.keys.is_due(open_slice_)) take_keys();
  complete_to = std::max(complete_to, advanced_to_);
  // Or it would seem to have run on to the slice's end, beside its next life.
  if (life_ == Worker::Life::abandoned && !worker_.paced) complete_to = std::min(complete_to, worker_.left_at.load());
  if (may_leave_open_slice(stamping)) {
    take_ended_slices(stamping, complete_to);
    if (needs_room()) spill();
  } else {
    take_until(head_, stamping, complete_to);
  }
  head_at_drain_ = head_;
  if (life_ == Worker::Life::abandoned) tell_of_abandoned_life(stamping);
  if (leaving()) count_dropped(uncut_);
  return !leaving();
}

void RingReader::take_keys() {
  const auto name = [this](segment::OpId op) { return roster_.operator_name(op < roster_.operator_count() ? op : 0); };
  add_vitals(0, {.samples{.keys = worker_.keys.take(open_slice_, name)}});
}

// The open slice is dropped, as in a crash, unless it has the only events or names of the life.
void RingReader::tell_of_abandoned_life(const Stamping& stamping) {
  if (has_cut_events_ || (uncut_ == 0 && (has_cut_ || worker_.paced))) return;
  cutter_->add(worker_.paced ? 0 : stamping(worker_.left_at), Kind::lost, 0, 0, 0);
  cutter_->advance(slice_start(open_slice_ + 1));
}

// A full ring ends in a note of its gap, which is not to wait.
bool RingReader::may_leave_open_slice(const Stamping& stamping) const {
  const std::size_t capacity = worker_.ring.capacity();
  return !leaving() && head_ - worker_.ring.tail() < capacity && relayed_.size() <= capacity / 3 &&
         spilled_ < kMostSpilled && std::abs(stamping.offset - taken_offset_) <= kMostLeftCorrection;
}

// A slice at 150,000 events a second takes a quarter of the usual ring. A smaller ring needs all its room, unless its
// worker is paced, and so can wait for some.
bool RingReader::needs_room() const {
  const std::size_t capacity = worker_.ring.capacity();
  return head_ - worker_.ring.tail() > (capacity >= kUsualRingEvents || worker_.paced ? capacity / 3 : 0);
}

void RingReader::spill() {
  spill_room_.grow(std::bit_ceil(spilled_ + head_ - worker_.ring.tail()));
  worker_.ring.drain(head_, [this](std::span<const PackedRecord> records) {
    std::memcpy(spill_room_.data() + spilled_, records.data(), records.size_bytes());
    spilled_ += records.size();
  });
}

void RingReader::take_ended_slices(const Stamping& stamping, Nanos complete_to) {
  const auto& ring = worker_.ring;
  const auto waiting = std::views::iota(ring.tail(), head_);
  const SliceId open = slice_at(stamping(waiting.empty() ? complete_to : std::max(complete_to, time_of(head_ - 1))));
  if (open <= cut_to_) return;
  cut_to_ = open;
  // The cutter, the search's first probes and the first records to be taken miss the cache together, and not in turn.
  cutter_->prefetch();
  constexpr std::uint64_t kProbes = 16, kFirstRecords = 64;
  const std::uint64_t count = waiting.size();
  for (std::uint64_t probe = 1; probe < kProbes; ++probe)
    __builtin_prefetch(&ring[ring.tail() + count * probe / kProbes]);
  for (std::uint64_t i = 0; i < std::min(count, kFirstRecords); i += 2) __builtin_prefetch(&ring[ring.tail() + i]);
  // Records that are out of order cannot mislead the search, as all that follow a later one are moved forward anyway.
  const Nanos boundary = slice_start(open) - stamping.offset;
  const auto first_left = std::ranges::partition_point(
      waiting, [&](std::uint64_t number) { return time_of(number) < boundary || time_of(number) > stamping.limit; });
  take_until(ring.tail() + (first_left - waiting.begin()), stamping, boundary);
}

void RingReader::take_until(std::uint64_t head, const Stamping& stamping, Nanos complete_to) {
  if (!std::ranges::is_sorted(relayed_, {}, &Record::time)) std::ranges::stable_sort(relayed_, {}, &Record::time);
  taken_offset_ = stamping.offset;
  take_own({spill_room_.data(), std::exchange(spilled_, 0)}, stamping);
  worker_.ring.drain(head, [&](std::span<const PackedRecord> records) { take_own(records, stamping); });
  take_merged({}, leaving() ? std::numeric_limits<Nanos>::max() : complete_to, stamping);
  relayed_.erase(relayed_.begin(), relayed_.begin() + static_cast<std::ptrdiff_t>(std::exchange(next_relayed_, 0)));

  if (life_ == Worker::Life::ended) {
    cutter_->add(stamping(worker_.left_at), Kind::end, 0, 0, 0);
  } else {
    cutter_->advance(stamping(complete_to));
  }
  count_dropped(cutter_->dropped() - cutter_dropped_);
  cutter_dropped_ = cutter_->dropped();
}

void RingReader::take_own(std::span<const PackedRecord> records, const Stamping& stamping) {
  if (records.empty()) return;
  take_merged(records, std::numeric_limits<Nanos>::min(), stamping);
  overflowing_ = unpack_record(records.back(), worker_.origin).note == Record::Note::overflow;
}

void RingReader::take_merged(std::span<const PackedRecord> records, Nanos until, const Stamping& stamping) {
  constexpr std::size_t kTogether = 512;
  const Nanos origin = worker_.origin;
  for (std::size_t count = kTogether; count == kTogether && next_relayed_ < relayed_.size();) {
    thread_local segment::Room<PackedRecord> room;
    const std::span merged = room.take(kTogether);
    for (count = 0; count < kTogether && next_relayed_ < relayed_.size(); ++count) {
      const Record& relayed = relayed_[next_relayed_];
      if (relayed.time < (records.empty() ? until : records.front().time(origin))) {
        merged[count] = pack_record(packable(relayed.time, origin) - origin, relayed);
        ++next_relayed_;
      } else if (records.empty()) {
        break;
      } else {
        merged[count] = records.front();
        records = records.subspan(1);
      }
    }
    take_all(merged.first(count), stamping);
  }
  take_all(records, stamping);
}

void RingReader::take_all(std::span<const PackedRecord> records, const Stamping& stamping) {
  const segment::Cutter::Reading reading{worker_.origin + stamping.offset, stamping.limit + stamping.offset, operators_,
                                         stamping.live};
  for (; !records.empty(); records = records.subspan(1)) {
    const auto [events, counted] = cutter_->add_ordinary(records, reading);
    uncut_ += counted;
    records = records.subspan(events);
    if (records.empty()) return;
    take(unpack_record(records.front(), worker_.origin), stamping);
  }
}

inline void RingReader::take(const Record& record, const Stamping& stamping) {
  if (record.note != Record::Note::none) [[unlikely]] {
    return take_note(record, stamping);
  }
  const bool unknown_op = segment::names_op(record.kind) & (record.label >= operators_);
  const bool unknown_system = segment::names_system(record.kind) && record.peer >= operators_;
  uncut_ += segment::is_counted(record.kind);
  cutter_->add(stamping(record.time), record.kind, unknown_op ? 0 : record.label, unknown_system ? 0 : record.peer,
               record.value);
}

void RingReader::take_note(const Record& record, const Stamping& stamping) {
  if (record.note == Record::Note::overflow) {
    return cutter_->add(stamping(record.time), Kind::lost, 0, 0, record.value + worker_.unreported.exchange(0));
  }
  if (record.note == Record::Note::backlog) {
    return add_vitals(stamping(record.time), segment::one_sign(HOLDUP_BACKLOG, record.value));
  }
  cutter_->advance(stamping(record.time));
  const auto uncertainty = static_cast<Nanos>(std::uint64_t{record.label} << 32U | record.peer);
  cutter_->set_clock({static_cast<Nanos>(record.value), uncertainty});
}

// Adds to the open gap what the ring dropped after its note was taken.
void RingReader::report_overflow() {
  if (const std::uint64_t events = worker_.unreported.exchange(0)) cutter_->add(0, Kind::lost, 0, 0, events);
}

}  // namespace holdup::client
