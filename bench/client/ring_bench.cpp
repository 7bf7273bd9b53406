// What it costs the shipper to turn rings into segments, with no network. One thread fills every ring with a beat's
// events and then drains them all, so the more workers there are, the colder is the memory of each. A lone worker
// keeps to real time, so that other programs take the caches.
//
//   ring_bench [SHAPE]
#include <cstdio>
#include <ctime>
#include <list>
#include <thread>

#include "client/delivery/beat.hpp"
#include "client/recording/ring_reader.hpp"
#include "segment/honest_load.hpp"

namespace holdup::client {
namespace {

using segment::test::HonestLoad;
using segment::test::Timed;

constexpr Nanos kStart = 1'800'000'000 * kSecond, kLoadLength = 4 * kSliceLength;
constexpr int kRepeats = 9;

struct Shape {
  std::string_view name;
  std::uint32_t workers, slower_by, ring_events;  // than 150,000 events a second
};
constexpr std::array kShapes{Shape{"lone", 1, 1, kRoomyRingEvents}, Shape{"busy", 50, 1, kUsualRingEvents},
                             Shape{"small-rings", 50, 1, 16384}, Shape{"sparse", 500, 15, 16384},
                             Shape{"idle", 500, 150, 16384}};

Nanos thread_cpu() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

// Plays one stretch of load again and again.
struct Player {
  Player(Roster& roster, WorkerId id, const Shape& shape, std::vector<Blob>& outbox)
      : reader(*roster.open_worker(id, {"join 2/4", "taskmanager-17", "rack4-12"}), roster, outbox),
        load(HonestLoad(400, 0, 1, id).until(kLoadLength / shape.slower_by)) {
    reader.start(1, kStart);
    for (Timed& event : load) event.time = live_stamp(event.time * shape.slower_by);
    std::erase_if(load, [](const Timed& event) { return event.time >= kLoadLength; });
  }

  void record_until(Nanos end) {
    for (;; ++recorded) {
      const auto [offset, kind, label, peer, value] = load[recorded % load.size()];
      const Nanos time = kStart + static_cast<Nanos>(recorded / load.size()) * kLoadLength + offset;
      if (time >= end) return;
      reader.worker().record({time, value, label, peer, kind});
    }
  }

  RingReader reader;
  std::vector<Timed> load;
  std::size_t recorded = 0;
};

// Returns whether every event is in a segment.
bool measure(const Shape& shape) {
  Roster roster(shape.workers, shape.ring_events, kStart);
  for (segment::OpId op = 1; op <= HonestLoad::kOperators; ++op)
    roster.add_operator(std::string(HonestLoad::op_name(op)));
  std::vector<Blob> outbox;
  std::list<Player> players;
  for (WorkerId id = 0; id < shape.workers; ++id) players.emplace_back(roster, id, shape, outbox);
  std::vector<double> costs;
  std::size_t events = 0, bytes = 0;
  for (Nanos now = kStart; costs.size() < kRepeats;) {
    const std::size_t events_before = events;
    Nanos cpu = 0;
    for (const Nanos end = now + kLoadLength; now < end; outbox.clear()) {
      now += kBeat;
      for (Player& player : players) player.record_until(now);
      if (shape.workers == 1) std::this_thread::sleep_for(std::chrono::nanoseconds(kBeat));
      cpu -= thread_cpu();
      for (Player& player : players) player.reader.observe();
      for (Player& player : players) player.reader.drain({.limit = now}, now);
      cpu += thread_cpu();
      for (const Blob& segment : outbox) {
        events += segment::verify(segment.view()).events;
        bytes += segment.size();
      }
    }
    costs.push_back(1.0 * cpu / (events - events_before));
  }
  std::ranges::sort(costs);
  std::printf("%-12s %7u %9u %7u %6.2f %6.1f %6.1f\n", shape.name.data(), shape.workers, 150'000 / shape.slower_by,
              shape.ring_events, 1.0 * bytes / events, costs.front(), costs[kRepeats / 2]);
  for (const Player& player : players) events -= player.recorded;
  return events == 0;
}

}  // namespace
}  // namespace holdup::client

int main(int argc, char** argv) {
  std::puts("shape        workers  events/s    ring  bytes   best median, in ns an event");
  for (const holdup::client::Shape& shape : holdup::client::kShapes) {
    if ((argc > 1 && shape.name != argv[1]) || measure(shape)) continue;
    std::puts("Some events are in no segment.");
    return EXIT_FAILURE;
  }
}
