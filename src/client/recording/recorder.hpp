// What the job's threads write and the shipper reads.
#pragma once

#include "client/recording/key_sketch.hpp"
#include "client/recording/lapse.hpp"
#include "client/recording/local_clock.hpp"
#include "client/recording/record.hpp"
#include "client/recording/recording_thread.hpp"
#include "client/recording/relay_losses.hpp"
#include "client/recording/ring.hpp"
#include "segment/segment.hpp"

namespace holdup::client {

// The default rings. Either takes a burst of over 2M events a second: the usual one for a beat, and the roomy one for a
// slice.
inline constexpr std::uint32_t kUsualRingEvents = 1U << 16U, kRoomyRingEvents = 1U << 18U;

// Vital signs that an adapter has given, on the local clock.
struct Told {
  Nanos time = 0;
  segment::Vitals vitals;
};

// What workers and relays have in common. An event is counted as recorded before anything else can happen to it.
struct Recorder {
  const LocalClock& clock;
  Tally recorded, dropped;
};

struct Worker : Recorder {
  enum class Life : std::uint8_t { open, ended, abandoned };
  Worker(const LocalClock& local_clock, std::size_t ring_events, Nanos start)
      : Recorder{local_clock}, origin(origin_for(start)), ring(ring_events) {}

  [[gnu::always_inline]] void record(const Record& record) { store(packable(record.time, origin), record); }
  [[gnu::always_inline]] void record_now(const Record& untimed) { store(clock.now(), untimed); }
  // Makes the current wait one on the producer, if its result was made during that wait and after any taken before.
  void take(Nanos time, WorkerId producer, Nanos made);
  std::size_t room() { return held_back ? 0 : std::max<std::size_t>(ring.room(), 1) - 1; }
  // For the shipper.
  void end_lapsed_wait();
  // The producer's last act.
  void leave(Life how, Nanos time) {
    left_at.store(time, std::memory_order_relaxed);
    life.store(how, std::memory_order_release);
  }

  RecordingThread thread;
  const Nanos origin;  // of the ring's times
  Ring<PackedRecord> ring;
  bool roomy = false;  // the ring need not be visited before its slice ends
  bool paced = false;
  WorkerId id = 0;
  segment::Names names;
  Nanos opened_at = 0;
  std::atomic<Nanos> left_at{0};
  std::atomic<Life> life{Life::open};
  std::atomic<bool> was_stopped{false};  // on purpose, if it is abandoned
  std::atomic<bool> in_doubt{false};     // if it ends, a failure takes that back
  std::atomic<bool> cut_short{false};    // by a close or an exit, so its thread may still record
  std::atomic<bool> must_end{false};     // or even an exit with 0 abandons it
  std::atomic<Nanos> advanced_to{0};
  std::atomic<std::uint64_t> unreported{0};  // events lost since the shipper last wrote a gap
  std::vector<Told> told;                    // under the roster's lock
  std::atomic<bool> was_told{false};
  std::atomic<bool> held_back{false};  // it has run so far ahead that the buffer is filling
  std::atomic<pid_t> named_thread{0};  // is sampled in place of the recording thread; if negative, none is
  Lapse lapse;
  KeySketch keys;

 private:
  // The ring's last place is kept for the note that it has filled up, which gives the gap its true start.
  [[gnu::always_inline]] void store(Nanos time, const Record& record, bool own = true) {
    if (segment::is_counted(record.kind)) recorded.add(1);
    if (!ring.push(pack_record(time - origin, record), 1)) [[unlikely]] {
      return drop(time, record.kind, record.value);
    }
    if (own && !thread.is_caller()) [[unlikely]] {
      note_thread();
    }
  }
  [[gnu::cold]] void note_thread();
  [[gnu::cold]] void drop(Nanos time, segment::Kind kind, std::uint64_t value);

  std::uint64_t head_after_note_ = 0;
  Nanos last_made_ = 0;  // of the results that it has waited for
};

struct Relay : Recorder {
  Relay(const LocalClock& local_clock, std::size_t ring_events) : Recorder{local_clock}, ring(ring_events) {}

  [[gnu::always_inline]] void record(const Record& record) {
    recorded.add(1);
    if (ring.push(record)) [[likely]] {
      return;
    }
    drop(record.time, record.sender);
  }

  Ring<Record> ring;
  RelayLosses* losses = nullptr;  // shared by the job's relays
  std::atomic<bool> closed{false};

 private:
  [[gnu::cold]] void drop(Nanos time, WorkerId sender);
};

}  // namespace holdup::client
