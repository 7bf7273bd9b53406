#include "traces/perfetto_writer.hpp"

#include <fmt/compile.h>

#include <nlohmann/json.hpp>

#include "base/outline.hpp"
#include "segment/details.hpp"
#include "traces/export_notes.hpp"
#include "traces/text_writer.hpp"

namespace holdup::traces {
namespace {

using nlohmann::json;
using segment::Activity;
using segment::Kind;

struct Track {
  std::uint32_t pid = 0, tid = 0;
};
constexpr Track kVerdictTrack{1, 1}, kPathTrack{1, 2};

// A trace event's "args", after a comma; or nothing if there are none.
class Args {
 public:
  // The value is a number, or JSON.
  Args& add_if(bool wanted, std::string_view key, const auto& value) {
    if (wanted) text_ += fmt::format(FMT_COMPILE(R"({}"{}":{})"), text_.empty() ? R"(,"args":{)" : ",", key, value);
    return *this;
  }
  std::string text() const { return text_.empty() ? "" : text_ + '}'; }

 private:
  std::string text_;
};

std::string output_args(const segment::Event& event) {
  const auto [records, age] = segment::output_in(fields_of(event));
  return Args().add_if(records != 0, "records", records).add_if(age >= 0, "latency_ns", age).text();
}

std::string run_args(const segment::State& state) {
  const auto [partition, round] = segment::task_in(state.detail.value_or(segment::Detail()));
  return Args()
      .add_if(partition >= 0, "partition", partition)
      .add_if(state.value != 0, "records", state.value)
      .add_if(round >= 0, "round", round)
      .text();
}

std::string wait_args(const segment::State& state, const std::string& op) {
  const bool told = state.detail.has_value();
  const auto [ch, from, seq] = state.detail.value_or(segment::Detail());
  return Args()
      .add_if(told, "ch", ch)
      .add_if(told, "from", from)
      .add_if(true, "op", quoted_json(op))
      .add_if(told && seq != segment::kNextSeq, "seq", seq)
      .text();
}

bool is_shown(WorkerId worker, const std::set<WorkerId>& workers) {
  return workers.empty() || workers.contains(worker);
}

// The list of trace events.
class TraceEvents {
 public:
  TraceEvents(const ByteSink& sink, WindowId first) : out_(sink), origin_(window_start(first)) {
    out_.write(R"({"displayTimeUnit":"ns","otherData":{"start_unix_s":")", first, R"("},"traceEvents":[)");
  }

  void name_process(std::uint32_t pid, std::string_view name) {
    begin(R"({"ph":"M","name":"process_name","pid":)", pid, R"(,"args":{"name":)", quoted_json(name), "}}");
  }
  void name_thread(Track track, std::string_view name) {
    begin(R"({"ph":"M","name":"thread_name","pid":)", track.pid, R"(,"tid":)", track.tid, R"(,"args":{"name":)",
          quoted_json(name), "}}");
  }
  // `more` is further fields, each after a comma.
  void slice(Track track, std::string_view category, std::string_view name, Nanos from, Nanos to,
             std::string_view more = "") {
    begin(R"({"ph":"X","pid":)", track.pid, R"(,"tid":)", track.tid, R"(,"cat":")", category, R"(","name":)",
          quoted_json(name));
    write_micros(R"(,"ts":)", from - origin_);
    write_micros(R"(,"dur":)", to - from);
    out_.write(more, "}");
  }
  void finish() {
    out_.write("\n]}\n");
    out_.flush();
  }

 private:
  void begin(const auto&... parts) { out_.write(std::exchange(separator_, ",\n"), parts...); }
  void write_micros(std::string_view key, Nanos time) {
    const Nanos nanos = std::abs(time % kMicrosecond);
    out_.write(key, time / kMicrosecond, ".", nanos / 100, nanos / 10 % 10, nanos % 10);
  }

  TextWriter out_;
  Nanos origin_;
  std::string_view separator_ = "\n";
};

// Draws the two ends of each message, with an arrow if both are shown.
class Arrows {
 public:
  Arrows(TraceEvents& events, const std::set<WorkerId>& workers) : events_(events), workers_(workers) {}

  void add(Track track, Nanos time, WorkerId worker, const segment::Event& event) {
    const End end{track, time, event.kind == Kind::send};
    const Message message{end.is_send ? worker : event.peer, end.is_send ? event.peer : worker, event.label,
                          event.value};
    if (!is_shown(event.peer, workers_)) return draw(message, end, 0);
    const auto [other, is_first] = open_.try_emplace(message, end);
    if (is_first) return;
    const auto [send, recv] = end.is_send ? std::pair(end, other->second) : std::pair(other->second, end);
    if (send.is_send == recv.is_send || send.time > recv.time) {
      return draw(message, std::exchange(other->second, end), 0);
    }
    draw(message, send, ++arrows_);
    draw(message, recv, arrows_);
    open_.erase(other);
  }
  // Draws the ends whose other end has not come.
  void finish() {
    for (const auto& [message, end] : std::exchange(open_, {})) draw(message, end, 0);
  }

 private:
  using Message = std::tuple<WorkerId, WorkerId, std::uint32_t, std::uint64_t>;
  struct End {
    Track track;
    Nanos time = 0;
    bool is_send = false;
  };

  void draw(const Message& message, const End& end, std::uint64_t arrow) {
    const auto& [from, to, ch, seq] = message;
    std::string more = fmt::format(FMT_COMPILE(R"(,"args":{{"ch":{},"seq":{}}})"), ch, seq);
    if (arrow != 0) more += fmt::format(R"(,"bind_id":"{:#x}","flow_{}":true)", arrow, end.is_send ? "out" : "in");
    events_.slice(end.track, "message",
                  end.is_send ? "send to " + std::to_string(to) : "recv from " + std::to_string(from), end.time,
                  end.time, more);
  }

  TraceEvents& events_;
  const std::set<WorkerId>& workers_;
  std::map<Message, End> open_;
  std::uint64_t arrows_ = 0;
};

// Draws each incarnation's runs and waits on a track of its own.
class Timelines {
 public:
  Timelines(TraceEvents& events, const std::set<WorkerId>& workers) : events_(events), arrows_(events, workers) {}

  void add(const segment::Segment& segment) {
    const Nanos start = slice_start(segment.header.slice);
    const auto [found, is_new] = lines_.try_emplace(segment.header.key);
    Line& line = found->second;
    if (is_new) line.track = add_track(segment);
    if (line.known_until != start) {
      draw(line, line.known_until);
      line = {line.track, segment.opening, segment.ops[segment.opening.op], start};
    }
    segment::State state = segment.opening;
    for (const segment::Event& event : segment.events) {
      const Nanos time = start + event.offset_ns;
      const Activity before = state.activity;
      apply(state, time, event);
      if (state.activity != before || segment::names_op(event.kind) || event.kind == Kind::end) {
        draw(line, time);
        line = {line.track, event.kind == Kind::end ? segment::State() : state, segment.ops[state.op], time};
      }
      line.state.value = state.value;
      line.state.detail = state.detail;
      if (event.kind == Kind::output) events_.slice(line.track, "output", "output", time, time, output_args(event));
      if (is_message(event.kind)) {
        arrows_.add(line.track, time, segment.header.key.worker, event);
      }
    }
    line.known_until = start + kSliceLength;
  }

  // Ends a generation.
  void finish() {
    for (const auto& [key, line] : std::exchange(lines_, {})) draw(line, line.known_until);
    arrows_.finish();
  }

 private:
  struct Line {
    Track track;
    segment::State state;  // not yet drawn
    std::string op;
    Nanos since = 0, known_until = 0;
  };

  Track add_track(const segment::Segment& segment) {
    const auto& [name, process, host] = segment.names;
    const auto [pid, is_new] = processes_.try_emplace({process, host}, ++last_id_);
    if (is_new) {
      events_.name_process(pid->second, (process.empty() ? "workers" : process) + (host.empty() ? "" : " on " + host));
    }
    const Track track{pid->second, ++last_id_};
    events_.name_thread(track, fmt::format("worker {}{}{}", segment.header.key.worker, name.empty() ? "" : ": ", name));
    return track;
  }

  void draw(const Line& line, Nanos until) {
    if (until <= line.since) return;
    const segment::State& state = line.state;
    const auto wait = [&](const std::string& name) {
      events_.slice(line.track, "wait", name, line.since, until, wait_args(state, line.op));
    };
    switch (state.activity) {
      case Activity::unborn:
        return;
      case Activity::run:
        return events_.slice(line.track, "run", line.op.empty() ? "run" : line.op, line.since, until, run_args(state));
      case Activity::wait:
        return wait("wait");
      case Activity::wait_on:
        return wait(fmt::format("blocked by worker {}", state.peer));
      case Activity::wait_group:
        return wait(fmt::format("collective {}", state.peer));
      case Activity::lost:
        return events_.slice(line.track, "lost", "events lost", line.since, until);
    }
  }

  TraceEvents& events_;
  Arrows arrows_;
  std::map<segment::Key, Line> lines_;
  std::map<std::pair<std::string, std::string>, std::uint32_t> processes_;
  std::uint32_t last_id_ = kPathTrack.tid;
};

std::string step_name(const json& step) {
  const std::string kind = step.at("kind");
  if (kind == "run") return fmt::format("worker {}: {}", step.value("worker", 0U), step.value("op", "run"));
  if (kind == "message") return fmt::format("message {} to {}", step.value("from", 0U), step.value("to", 0U));
  return step.contains("worker") ? fmt::format("{} at worker {}", kind, step.value("worker", 0U)) : kind;
}

void draw_report(const BundledWindow& window, TraceEvents& events) try {
  const json report = json::parse(outline_of(window.report));
  const Nanos start = window_start(window.sealed.spec.window);
  const json& verdict = report.at("verdict");
  const json facts{{"text", verdict.at("text")}, {"advice", verdict.at("advice")}, {"complete", report.at("complete")}};
  events.slice(kVerdictTrack, "verdict", verdict.value("kind", "") + (report.at("complete") ? "" : " (partial)"), start,
               start + kWindowLength, R"(,"args":)" + facts.dump());
  for (const json& step : report.value("trace", json::array())) {
    const auto at = [&](const char* key) { return start + step.at(key).get<std::uint32_t>() * kMicrosecond; };
    events.slice(kPathTrack, "path", step_name(step), at("start_us"), at("end_us"));
  }
} catch (const json::exception&) {
  throw Error(fmt::format("the report of window {} is malformed", window.sealed.spec.window));
}

std::vector<std::string_view> shown_segments(const BundledWindow& window, const std::set<WorkerId>& workers) {
  std::vector<std::string_view> shown;
  for (const std::vector<Blob>& slice : window.sealed.slices) {
    for (const Blob& blob : slice) {
      if (is_shown(segment::peek(blob.view()).key.worker, workers)) shown.push_back(blob.view());
    }
  }
  return shown;
}

}  // namespace

void PerfettoLimit::count(const segment::Header& segment) {
  if (!is_shown(segment.key.worker, workers_)) return;
  by_slice_[segment.slice] += segment.events;
  events_ += segment.events;
  if (events_ > kMaxPerfettoEvents) {
    throw Error(fmt::format(
        "that is more than {} events, too many for Perfetto; choose fewer with --workers, or a shorter time",
        kMaxPerfettoEvents));
  }
}

void PerfettoLimit::count(BundleReader& bundle) {
  while (const std::optional<BundledWindow> window = bundle.next()) {
    for (const std::string_view bytes : shown_segments(*window, workers_)) count(segment::peek(bytes));
  }
}

void PerfettoLimit::forget_from(SliceId slice) {
  for (auto later = by_slice_.lower_bound(slice); later != by_slice_.end(); later = by_slice_.erase(later)) {
    events_ -= later->second;
  }
}

void write_perfetto(BundleReader& bundle, const std::set<WorkerId>& workers, const ByteSink& sink) {
  std::optional<BundledWindow> window = bundle.next();
  TraceEvents events(sink, window ? window->sealed.spec.window : 0);
  events.name_process(kPathTrack.pid, "holdup");
  events.name_thread(kVerdictTrack, "verdict");
  events.name_thread(kPathTrack, "critical path");
  Timelines timelines(events, workers);
  segment::Segment segment;
  for (std::uint32_t generation = 0; window; window = bundle.next()) {
    if (std::exchange(generation, window->sealed.spec.generation) != window->sealed.spec.generation) timelines.finish();
    draw_report(*window, events);
    for (const std::string_view bytes : shown_segments(*window, workers)) {
      segment::decode(bytes, segment);
      timelines.add(segment);
    }
  }
  timelines.finish();
  events.finish();
}

}  // namespace holdup::traces
