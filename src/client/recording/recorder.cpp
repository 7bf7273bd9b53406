#include "client/recording/recorder.hpp"

namespace holdup::client {

void Worker::note_thread() { thread.become_caller(); }

void Worker::end_lapsed_wait() {
  lapse.check(
      [this](const Lapse::Run& run) { store(run.since, {.label = run.op, .kind = segment::Kind::run}, false); });
}

// The wait's start is read back from the ring, whose places only this thread overwrites, so that other calls need not
// keep it. A wait that has been restated too often to find its start is taken to be older than the result.
void Worker::take(Nanos time, WorkerId producer, Nanos made) {
  using segment::Kind;
  constexpr std::uint64_t kMostRecordsRead = 256;
  if (made < last_made_) return;
  const std::uint64_t head = ring.head(), oldest = head - std::min({head, kMostRecordsRead, ring.capacity()});
  std::optional<segment::OpId> op;
  bool made_in_wait = false;
  for (std::uint64_t number = head; number > oldest && !made_in_wait;) {
    const Record earlier = unpack_record(ring[--number], origin);
    if (earlier.note != Record::Note::none && earlier.note != Record::Note::overflow) continue;
    if (earlier.kind == Kind::run || earlier.kind == Kind::recv || earlier.kind == Kind::lost) return;
    if (!segment::is_wait(earlier.kind)) continue;
    op = op.value_or(earlier.label);
    made_in_wait = earlier.time <= made;
  }
  if (!op || (!made_in_wait && oldest == 0)) return;
  last_made_ = made;
  record({time, 0, *op, producer, Kind::wait_on});
}

void Worker::drop(Nanos time, segment::Kind kind, std::uint64_t value) {
  const bool counted = segment::is_counted(kind);
  if (counted) dropped.add(1);
  if (!counted && kind != segment::Kind::lost) return;
  const std::uint64_t events = counted ? 1 : value;
  if (ring.head() == head_after_note_) {
    unreported += events;
    return;
  }
  // The note carries its own first loss, since an earlier gap may take all of `unreported`.
  ring.push(pack_record(time - origin, {.value = events, .note = Record::Note::overflow}));
  head_after_note_ = ring.head();
}

void Relay::drop(Nanos time, WorkerId sender) {
  dropped.add(1);
  losses->add(time, sender);
}

}  // namespace holdup::client
