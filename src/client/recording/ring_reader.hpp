#pragma once

#include <optional>

#include "client/recording/roster.hpp"
#include "segment/cutter.hpp"

namespace holdup::client {

// How a round of draining turns local times into those of segments.
struct Stamping {
  // Live stamps keep no finer detail than this, which is below what a clock reading resolves and saves 6 bits an event.
  static constexpr Nanos kLiveGrain = 64;

  Nanos offset = 0;
  Nanos grain = 1;  // a power of two
  Nanos limit = 0;  // later times are mistakes, and become this one

  Nanos bound(Nanos local) const { return std::clamp<Nanos>(local, 0, limit); }
  bool in_bounds(Nanos local) const { return static_cast<std::uint64_t>(local) <= static_cast<std::uint64_t>(limit); }
  Nanos shift(Nanos bounded) const { return (bounded + offset) & -grain; }
  Nanos operator()(Nanos local) const { return shift(bound(local)); }
};

// The shipper's side of one worker: merges its ring with the sends that relays made for it, and cuts the segments.
//
// A round calls `observe` on every timeline, then drains the relays, and then calls `drain`. So whatever a relay
// recorded before one of the observed events is at hand when that event is taken.
//
// Records stay in the ring until their slice has ended, if there is room. They then pass once through the cache, on
// their way to the encoder, instead of being copied to memory that has left it by the time of the cut.
class RingReader {
 public:
  RingReader(Worker& worker, Roster& roster, std::vector<Blob>& outbox);
  RingReader(const RingReader&) = delete;

  // Begins an incarnation. If there was one before, the events that it had not cut are dropped.
  void start(Incarnation incarnation, Nanos time);
  // The clock has jumped since it was started.
  void move_by(SliceId slices);
  bool started() const { return cutter_.has_value(); }
  segment::Key key() const { return {worker_.id, incarnation_}; }
  SliceId open_slice() const { return open_slice_; }
  void set_clock(segment::Clock clock) { cutter_->set_clock(clock); }

  void add_vitals(Nanos time, const segment::Vitals& vitals) { cutter_->add_vitals(time, vitals); }

  // Returns how many records have arrived since the last `drain`.
  std::size_t observe();
  // The local time of the first thing observed, while nothing has been drained.
  std::optional<Nanos> first_time() const;
  Nanos advanced_to() const { return advanced_to_; }
  // Takes a relay's send, or the `lost` that stands for some.
  void relay(const Record& record);
  // Cuts the slices that end by the local time `complete_to`, that a paced worker has advanced past, or that an
  // observed record has. Returns false if the worker has left, and the timeline is done.
  bool drain(const Stamping& stamping, Nanos complete_to);

  Worker& worker() const { return worker_; }
  bool leaving() const { return life_ != Worker::Life::open; }

 private:
  Nanos time_of(std::uint64_t number) const { return worker_.ring[number].time(worker_.origin); }
  bool may_leave_open_slice(const Stamping& stamping) const;
  void take_ended_slices(const Stamping& stamping, Nanos complete_to);
  // Takes the ring's records before `head` and the relayed ones before `complete_to`, and cuts up to there.
  void take_until(std::uint64_t head, const Stamping& stamping, Nanos complete_to);
  // Returns the records that are left.
  std::span<const PackedRecord> take_ordinary(std::span<const PackedRecord> records, Stamping stamping);
  void take(const Record& record, const Stamping& stamping);
  void take_note(const Record& record, const Stamping& stamping);
  void take_relayed(Nanos until, const Stamping& stamping);
  void take_keys();
  void report_overflow();
  void tell_of_abandoned_life(const Stamping& stamping);
  void count_dropped(std::uint64_t events);

  Worker& worker_;
  Roster& roster_;
  std::vector<Blob>& outbox_;
  std::optional<segment::Cutter> cutter_;
  std::uint64_t uncut_ = 0;           // counted events that the cutter has, less those that it has dropped
  std::uint64_t cutter_dropped_ = 0;  // that the roster has been told of

  Incarnation incarnation_ = 0;
  SliceId open_slice_ = 0;
  bool has_cut_ = false, has_cut_events_ = false;

  Worker::Life life_ = Worker::Life::open;
  Nanos advanced_to_ = 0;
  std::uint64_t head_ = 0, head_at_drain_ = 0;
  SliceId cut_to_ = 0;      // `take_ended_slices` has nothing to do before this one ends
  Nanos taken_offset_ = 0;  // that the last records were stamped with
  segment::OpId operators_ = 0;
  bool overflowing_ = false;  // the last record taken was the ring's note that it is full

  std::vector<Record> relayed_;
  std::size_t next_relayed_ = 0;
};

}  // namespace holdup::client
