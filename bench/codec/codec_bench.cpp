// Bytes and nanoseconds an event for the segment codec, on one core. Every decoded event is checked.
#include <chrono>
#include <cstdio>
#include <cstdlib>

#include "segment/cutter.hpp"
#include "segment/honest_load.hpp"

namespace holdup::segment {
namespace {

using test::HonestLoad;
using test::Timed;

constexpr Nanos kStart = 1'800'000'000 * kSecond;
constexpr int kSampledWorkers = 5, kRepeats = 21;

// The best, the median and the worst of several runs, in nanoseconds an event.
template <class Work>
void report_time(std::size_t events, Work work) {
  std::vector<double> times;
  for (int repeat = 0; repeat < kRepeats; ++repeat) {
    const auto began = std::chrono::steady_clock::now();
    work();
    times.push_back(std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - began).count() /
                    events);
  }
  std::ranges::sort(times);
  std::printf("   %4.1f %4.1f %4.1f", times.front(), times[kRepeats / 2], times.back());
}

std::vector<Blob> cut(const std::vector<std::vector<Timed>>& workers) {
  std::vector<Blob> segments;
  for (const std::vector<Timed>& events : workers) {
    Cutter cutter({}, {"join 2/4", "taskmanager-17", "rack4-12"}, slice_at(kStart), HonestLoad::op_name,
                  [&](Blob segment) { segments.push_back(std::move(segment)); });
    for (const Timed& event : events) cutter.add(event.time, event.kind, event.label, event.peer, event.value);
    cutter.advance(events.back().time + kSliceLength);
  }
  return segments;
}

bool same(const std::vector<std::vector<Timed>>& workers, const std::vector<Blob>& segments) {
  std::vector<Timed> expected;
  for (const std::vector<Timed>& events : workers) expected.insert(expected.end(), events.begin(), events.end());
  auto next = expected.begin();
  Segment segment;
  for (const Blob& bytes : segments) {
    decode(bytes.view(), segment);
    for (const Event& event : segment.events) {
      if (next == expected.end()) return false;
      const Timed& given = *next++;
      const bool labelled = names_op(event.kind) ? segment.ops[event.label] == HonestLoad::op_name(given.label)
                                                 : event.label == given.label;
      if (!labelled || slice_start(segment.header.slice) + event.offset_ns != given.time || event.kind != given.kind ||
          event.peer != given.peer || event.value != given.value) {
        return false;
      }
    }
  }
  return next == expected.end();
}

bool measure(std::uint32_t job_size, Nanos grain) {
  std::vector<std::vector<Timed>> workers;
  std::size_t events = 0, messages = 0, bytes = 0;
  for (int seed = 0; seed < kSampledWorkers; ++seed) {
    events += workers.emplace_back(HonestLoad(job_size, kStart, grain, seed).until(kStart + kSecond)).size();
    messages += std::ranges::count_if(workers.back(), is_message, &Timed::kind);
  }
  std::vector<Blob> segments = cut(workers);
  for (const Blob& segment : segments) bytes += segment.size();
  std::printf("%7u %5lld ns %9zu %8.0f%% %6.2f", job_size, static_cast<long long>(grain), events / kSampledWorkers,
              100.0 * messages / events, 1.0 * bytes / events);
  report_time(events, [&] { segments = cut(workers); });
  report_time(events, [&] {
    for (const Blob& segment : segments) verify(segment.view());
  });
  Segment decoded;
  report_time(events, [&] {
    for (const Blob& segment : segments) decode(segment.view(), decoded);
  });
  std::printf("\n");
  return same(workers, segments);
}

}  // namespace
}  // namespace holdup::segment

int main() {
  std::printf(
      "Each event's cost. Times are in ns: the best, median and worst of 21 runs.\n"
      "workers    grain  events/s  messages  bytes     cut + encode           verify           decode\n");
  for (const std::uint32_t workers : {400, 1000}) {
    for (const holdup::Nanos grain : {1000, 1}) {
      if (holdup::segment::measure(workers, grain)) continue;
      std::printf("The decoded events differ from those recorded.\n");
      return EXIT_FAILURE;
    }
  }
}
