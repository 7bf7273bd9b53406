#pragma once

#include <optional>

#include "base/live_stamp.hpp"
#include "client/recording/roster.hpp"
#include "segment/cutter.hpp"
#include "segment/room.hpp"

namespace holdup::client {

// How a round of draining turns local times into those of segments.
struct Stamping {
  Nanos offset = 0;
  bool live = false;  // so that times are rounded
  Nanos limit = 0;    // later times are mistakes, and become this one

  Nanos operator()(Nanos local) const {
    const Nanos time = std::clamp<Nanos>(local, 0, limit) + offset;
    return live ? live_stamp(time) : time;
  }
};

// The shipper's side of one worker: merges its ring with the sends that relays made for it, and cuts the segments.
//
// A round calls `observe` on every timeline, then drains the relays, and then calls `drain`. So whatever a relay
// recorded before one of the observed events is at hand when that event is taken.
//
// Records are taken when their slice has ended, so that they pass once through the cache on their way to the encoder.
// Until then they stay in the ring, or are *spilled* as they are if the ring needs their room.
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
  bool needs_room() const;
  void spill();
  void take_ended_slices(const Stamping& stamping, Nanos complete_to);
  // Takes the ring's records before `head` and the relayed ones before `complete_to`, and cuts up to there.
  void take_until(std::uint64_t head, const Stamping& stamping, Nanos complete_to);
  void take_own(std::span<const PackedRecord> records, const Stamping& stamping);
  // With the relayed records that come before any of these, or before `until`.
  void take_merged(std::span<const PackedRecord> records, Nanos until, const Stamping& stamping);
  void take_all(std::span<const PackedRecord> records, const Stamping& stamping);
  void take(const Record& record, const Stamping& stamping);
  void take_note(const Record& record, const Stamping& stamping);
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

  segment::Room<PackedRecord> spill_room_;
  std::size_t spilled_ = 0;  // they come before all that are in the ring
  std::vector<Record> relayed_;
  std::size_t next_relayed_ = 0;
};

}  // namespace holdup::client
