#include "traces/jsonl_writer.hpp"

#include <fmt/compile.h>

#include <set>

#include "segment/details.hpp"
#include "traces/export_notes.hpp"
#include "traces/sample_fields.hpp"

namespace holdup::traces {
namespace {

using segment::Kind;

constexpr std::string_view kLineEnd = "}\n";

// Whether a detail can go on the line of the event before it.
bool shares_line(const segment::Event& before, const segment::Event& detail) {
  if (before.offset_ns != detail.offset_ns) return false;
  if (detail.kind == Kind::task) return before.kind == Kind::run && segment::task_in(fields_of(detail)).is_told();
  return detail.kind == Kind::awaits && (before.kind == Kind::wait || before.kind == Kind::wait_on);
}

// The fields of an output, a task or an awaited message, each after a comma.
void write_told(fmt::appender out, Nanos time, const segment::Event& event) {
  if (event.kind == Kind::output) {
    const auto [records, age] = segment::output_in(fields_of(event));
    if (records != 0) fmt::format_to(out, FMT_COMPILE(R"(,"records":{})"), records);
    if (age >= 0) fmt::format_to(out, FMT_COMPILE(R"(,"input_t":{})"), time - age);
  } else if (event.kind == Kind::task) {
    const auto [partition, round] = segment::task_in(fields_of(event));
    if (partition >= 0) fmt::format_to(out, FMT_COMPILE(R"(,"partition":{})"), partition);
    if (round >= 0) fmt::format_to(out, FMT_COMPILE(R"(,"round":{})"), round);
  } else {
    fmt::format_to(out, FMT_COMPILE(R"(,"from":{},"ch":{})"), event.peer, event.label);
    if (event.value != segment::kNextSeq) fmt::format_to(out, FMT_COMPILE(R"(,"seq":{})"), event.value);
  }
}

// Writes one generation's segments.
// A time in the slice, and the fields of its line.
using TimedFields = std::pair<std::uint32_t, std::string>;

class SegmentWriter {
 public:
  explicit SegmentWriter(const ByteSink& sink) : sink_(sink) {}

  void add(std::vector<Blob> segments) {
    // Incarnations are random, so the earlier life of a worker is told by having been seen, or by ending.
    std::ranges::sort(segments, {}, [&](const Blob& blob) {
      const segment::Header header = segment::peek(blob.view());
      return std::tuple(header.key.worker, !runs_.contains(header.key), !header.final, header.key.incarnation);
    });
    for (const Blob& blob : segments) {
      segment::decode(blob.view(), segment_);
      write_segment();
      sink_(std::exchange(text_, {}));
    }
  }

  void finish() {
    for (auto& [key, run] : runs_) cease(key.worker, run);
    sink_(std::exchange(text_, {}));
    runs_.clear();
    workers_.clear();
  }

 private:
  // An incarnation's latest unbroken run of segments, and what a reader knows at its end.
  struct Run {
    Incarnation number = 0;
    bool is_open = false;
    SliceId next = 0;
    segment::State state;  // its names are in `op` and `system`
    std::string op, system;
    bool has_backlog = false, is_in_planned_work = false;  // which a reader would repeat
    segment::Names names;
    segment::Clock clock;
  };
  struct Worker {
    Incarnation numbered = 0, selected = 0;
  };

  void write_segment() {
    const WorkerId worker = segment_.header.key.worker;
    const Nanos start = slice_start(segment_.header.slice);
    Run& run = runs_[segment_.header.key];
    if (run.number == 0) run.number = ++workers_[worker].numbered;
    run.state.op = segment_.opening.op;
    if (names_system(run.state.activity)) run.state.peer = segment_.opening.peer;
    const std::vector<segment::PlannedMark>& marks = segment_.vitals.planned;
    if (run.is_open && run.next == segment_.header.slice && run.state == segment_.opening &&
        run.op == segment_.ops[run.state.op] && run.system == system_of(run.state) && run.names == segment_.names &&
        (!run.has_backlog || segment_.vitals.backlog) &&
        (!run.is_in_planned_work || (!marks.empty() && marks.front().offset_ns == 0))) {
      select(worker, run);
    } else {
      cease(worker, run);
      text_ += begin_note(segment_, workers_[worker].selected = run.number);
      run = {.number = run.number, .state = segment_.opening, .names = segment_.names};
    }
    if (run.clock != segment_.clock) text_ += clock_note(worker, start, run.clock = segment_.clock);
    write_vitals(start, worker);
    ops_.clear();
    for (const std::string& op : segment_.ops) ops_.push_back(quoted_json(op));
    const std::vector<TimedFields> timed = timed_fields();
    std::span<const TimedFields> left = timed;
    for (const segment::Event& event : segment_.events) {
      write_timed_before(event.offset_ns, left);
      const bool shares = &event != segment_.events.data() && shares_line(*(&event - 1), event);
      shares ? extend_line(start + event.offset_ns, event) : write_event(start + event.offset_ns, worker, event);
      apply(run.state, start + event.offset_ns, event);
    }
    write_timed_before(kSliceLength, left);
    run.op = segment_.ops[run.state.op];
    run.system = system_of(run.state);
    run.has_backlog = segment_.vitals.backlog.has_value();
    run.is_in_planned_work = !carried_over(marks).empty();
    run.next = segment_.header.slice + 1;
    run.is_open = !segment_.header.final;
  }

  const std::string& system_of(const segment::State& state) const {
    return segment_.ops[names_system(state.activity) ? state.peer : 0];
  }

  void write_vitals(Nanos time, WorkerId worker) {
    const segment::Vitals& vitals = segment_.vitals;
    if (vitals.empty()) return;
    const auto out = std::back_inserter(text_);
    fmt::format_to(out, R"({{"t":{},"worker":{},"ev":"vitals")", time, worker);
    for (const auto& [name, member, is_level] : segment::kSigns) {
      if (const segment::Sign& sign = vitals.*member) fmt::format_to(out, R"(,"{}":{})", name, *sign);
    }
    if (!vitals.frame.empty()) fmt::format_to(out, R"(,"frame":{})", quoted_json(vitals.frame));
    if (!vitals.transfers.empty()) text_ += transfer_fields(vitals.transfers);
    text_ += "}\n";
    for (const segment::KeyCounts& counts : vitals.samples.keys) write_sample(0, key_fields(counts));
  }

  // A stack has its place among the events, since that gives it its operator. So has a mark of planned work.
  std::vector<TimedFields> timed_fields() const {
    std::vector<TimedFields> timed;
    timed.reserve(segment_.vitals.samples.stacks.size() + segment_.vitals.planned.size());
    for (const segment::Stack& stack : segment_.vitals.samples.stacks)
      timed.emplace_back(stack.offset_ns, stack_fields(stack));
    for (const segment::PlannedMark& mark : segment_.vitals.planned)
      timed.emplace_back(mark.offset_ns, mark_fields(mark));
    std::ranges::stable_sort(timed, {}, &TimedFields::first);
    return timed;
  }

  void write_timed_before(std::uint32_t offset_ns, std::span<const TimedFields>& left) {
    for (; !left.empty() && left.front().first < offset_ns; left = left.subspan(1))
      write_sample(left.front().first, left.front().second);
  }

  void write_sample(std::uint32_t offset_ns, std::string_view fields) {
    const segment::Header& header = segment_.header;
    text_ += fmt::format(R"({{"t":{},"worker":{},"ev":"vitals"{}{})", slice_start(header.slice) + offset_ns,
                         header.key.worker, fields, kLineEnd);
  }

  void select(WorkerId worker, const Run& run) {
    if (std::exchange(workers_[worker].selected, run.number) != run.number)
      text_ += incarnation_note({worker, run.number});
  }

  void cease(WorkerId worker, Run& run) {
    if (!std::exchange(run.is_open, false)) return;
    select(worker, run);
    text_ += cease_note(worker, slice_start(run.next));
  }

  void extend_line(Nanos time, const segment::Event& detail) {
    fmt::memory_buffer fields;
    write_told(fmt::appender(fields), time, detail);
    text_.insert(text_.size() - kLineEnd.size(), fields.data(), fields.size());
  }

  void write_event(Nanos time, WorkerId worker, const segment::Event& event) {
    fmt::memory_buffer line;
    const fmt::appender out(line);
    fmt::format_to(out, FMT_COMPILE(R"({{"t":{},"worker":{},"ev":)"), time, worker);
    switch (event.kind) {
      case Kind::run:
        fmt::format_to(out, FMT_COMPILE(R"("run","op":{})"), ops_[event.label]);
        if (event.value != 0) fmt::format_to(out, FMT_COMPILE(R"(,"records":{})"), event.value);
        break;
      case Kind::wait:
      case Kind::wait_on:
      case Kind::wait_group:
        fmt::format_to(out, FMT_COMPILE(R"("wait")"));
        if (event.label != 0) fmt::format_to(out, FMT_COMPILE(R"(,"op":{})"), ops_[event.label]);
        if (event.kind == Kind::wait && event.peer != 0)
          fmt::format_to(out, FMT_COMPILE(R"(,"for":{})"), ops_[event.peer]);
        if (event.kind == Kind::wait_on) fmt::format_to(out, FMT_COMPILE(R"(,"on":{})"), event.peer);
        if (event.kind == Kind::wait_group) fmt::format_to(out, R"(,"group":{},"seq":{})", event.peer, event.value);
        break;
      case Kind::send:
      case Kind::recv:
        fmt::format_to(out, FMT_COMPILE(R"({}:{},"ch":{},"seq":{})"),
                       event.kind == Kind::send ? R"("send","to")" : R"("recv","from")", event.peer, event.label,
                       event.value);
        break;
      case Kind::records:
        fmt::format_to(out, FMT_COMPILE(R"("records","records":{})"), event.value);
        break;
      case Kind::lost:
        fmt::format_to(out, R"("lost","events":{})", event.value);
        break;
      case Kind::output:
      case Kind::task:
      case Kind::awaits:
        fmt::format_to(out, R"("{}")",
                       event.kind == Kind::output ? "output"
                       : event.kind == Kind::task ? "task"
                                                  : "awaits");
        write_told(out, time, event);
        break;
      case Kind::end:
        fmt::format_to(out, R"("end")");
        break;
    }
    text_.append(line.data(), line.size()).append(kLineEnd);
  }

  const ByteSink& sink_;
  std::map<segment::Key, Run> runs_;
  std::map<WorkerId, Worker> workers_;
  segment::Segment segment_;
  std::vector<std::string> ops_;  // the segment's, quoted
  std::string text_;
};

}  // namespace

void write_jsonl(BundleReader& bundle, const ByteSink& sink) {
  std::optional<BundledWindow> window = bundle.next();
  if (window && window->sealed.spec.is_elastic()) sink(kElasticLine);
  sink(first_note(bundle.previous()));
  SegmentWriter writer(sink);
  std::set<SliceId> horizon_written;
  for (std::uint32_t generation = 0; window; window = bundle.next()) {
    if (std::exchange(generation, window->sealed.spec.generation) != window->sealed.spec.generation) writer.finish();
    sink(window_note(window->sealed.spec));
    for (const SliceId slice : bundle.horizon()) {
      if (horizon_written.insert(slice).second) writer.add(bundle.load_horizon(slice));
    }
    for (const std::vector<Blob>& segments : window->sealed.slices) writer.add(segments);
  }
  writer.finish();
  sink(last_note());
}

}  // namespace holdup::traces
