// Traces for the tests: recorded ones, text, and copies with other stamps.
#pragma once

#include <algorithm>
#include <functional>
#include <string>

#include "traces/jsonl_reader.hpp"
#include "traces/playback.hpp"

namespace holdup::traces {

inline constexpr Nanos kOrigin = 1'800'000'000 * kSecond;

// An input called "sample" that holds these bytes.
inline Input input_of(std::string_view bytes) {
  ScratchFile file;
  file.append(bytes);
  return {file.duplicate(), "sample"};
}

inline Trace trace_of(std::string_view text, unsigned threads = 1) {
  Input input = input_of(text);
  Pool pool(threads);
  return read_jsonl(input, pool);
}

inline std::string data_file(const std::string& path) {
  Input input(HOLDUP_TEST_DATA "/" + path);
  std::string text(8 * kMiB, '\0');
  text.resize(input.read(text.data(), text.size()));
  return text;
}

inline std::string recorded_text(const std::string& name) { return data_file("traces/" + name + "/trace.jsonl.gz"); }

inline std::vector<Event> events_of(const Life& life) {
  std::vector<Event> events;
  for (Spool::Reader reader(life.events); !reader.done(); reader.next()) events.push_back(reader.event());
  return events;
}

inline std::vector<std::string> reports_of(std::string_view text, unsigned threads = 1) {
  Trace trace = trace_of(text, threads);
  Pool pool(threads);
  std::vector<std::string> reports;
  analyze(trace, "job", pool, [&](const std::string& report) { reports.push_back(report); });
  return reports;
}

inline std::string bundle_of(std::string_view text) {
  Trace trace = trace_of(text);
  Pool pool(1);
  std::string bytes;
  write_bundle(trace, "job", pool, [&](std::string_view part) { bytes += part; });
  return bytes;
}

// How far ahead a life's clock is, at a time counted from kOrigin.
using ClockError = std::function<Nanos(const Life&, Nanos)>;

// The trace as those clocks would have stamped it. After a step back, stamps stand still.
inline Trace restamped(const Trace& truth, const ClockError& error) {
  Trace trace;
  for (segment::OpId op = 0; op < truth.ops(); ++op) trace.op(truth.op_name(op));
  for (const Life& life : truth.lives()) {
    trace.name(life.key.worker, life.names);
    Nanos last = 0;
    for (Event event : events_of(life)) {
      event.time = last = std::max(last, event.time + error(life, event.time - kOrigin));
      trace.add(event);
    }
  }
  trace.close();
  return trace;
}

}  // namespace holdup::traces
