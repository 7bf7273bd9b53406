// Holds the bounds of analysis/cost.hpp against the memory that the engine really takes, for input of awkward shapes.
// Each shape has a process of its own, since the engine keeps pages for the next slice. A slice is asked about every
// topic.
#include "analysis/cost.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include <fstream>
#include <random>
#include <thread>

#include "analysis/allowance.hpp"
#include "analysis/messages.hpp"
#include "analysis/slice/arena.hpp"
#include "base/hash.hpp"
#include "base/limits.hpp"
#include "segment/segment.hpp"

namespace holdup::analysis {
namespace {

using segment::Kind;

constexpr WindowId kWindow = 1'800'000'000;

struct Shape {
  const char* name;
  std::uint32_t declared, running, incarnations = 1;
  std::uint32_t events = 0;  // in a segment
  std::vector<Kind> kinds{Kind::run, Kind::send, Kind::wait, Kind::recv};
  std::uint32_t operators = 1, name_bytes = 8;
  int wide_every = 0;  // one event in so many has the widest numbers
  bool whole_window = false;
  bool own_names = false;  // each worker has operators and collectives of its own
};

void PrintTo(const Shape& shape, std::ostream* out) { *out << shape.name; }

Blob make_segment(const Shape& shape, SliceId slice, segment::Key key) {
  std::mt19937_64 random(key.worker);
  const auto name = [&](std::uint32_t number) {
    return fmt::format("{:0{}}", number + (shape.own_names ? key.worker * shape.operators : 0), shape.name_bytes);
  };
  segment::Segment made{.header = {slice, key}, .names = {name(key.worker), name(key.worker), name(key.worker)}};
  for (std::uint32_t op = 0; op < shape.operators; ++op) made.ops.push_back(name(op));
  for (std::uint32_t i = 0; i < shape.events; ++i) {
    const Kind kind = shape.kinds[i % shape.kinds.size()];
    const std::uint32_t round = i / shape.kinds.size(), hop = 1 + round % shape.running;
    segment::Event event{static_cast<std::uint32_t>(kSliceLength / shape.events * i), kind};
    if (segment::names_op(kind)) event.label = 1 + round % shape.operators;
    if (kind == Kind::wait && shape.own_names) event.peer = 1 + round / shape.operators % shape.operators;
    if (kind == Kind::wait_on) event.peer = (key.worker + hop) % shape.running;
    if (kind == Kind::lost || kind == Kind::records) event.value = 1;
    if (kind == Kind::task || (kind == Kind::output && shape.wide_every != 0)) {
      event.peer = 1 + round;
      event.value = 1 + round + slice % kSlicesPerWindow * shape.events;
    }
    if (segment::is_message(kind) || kind == Kind::wait_group || kind == Kind::awaits) {
      event.peer = (key.worker + (kind == Kind::send ? hop : shape.running - hop)) % shape.running;
      event.value = round;
      if (kind == Kind::wait_group && shape.own_names) event.peer = key.worker;
      if (kind != Kind::wait_group && shape.own_names) event.label = round;
      if (shape.wide_every != 0 && round % shape.wide_every == 0) event.value = random();
      if (shape.wide_every != 0 && round % shape.wide_every == 0 && kind != Kind::wait_group) event.label = random();
    }
    made.events.push_back(event);
  }
  return segment::encode(made);
}

std::vector<Blob> make_slice(const Shape& shape, SliceId slice) {
  std::vector<Blob> segments;
  for (WorkerId worker = 0; worker < shape.running; ++worker) {
    for (Incarnation life = 0; life < shape.incarnations; ++life) {
      segments.push_back(make_segment(shape, slice, {worker, life}));
    }
  }
  return segments;
}

std::size_t status_bytes(const std::string& field) {
  std::ifstream status("/proc/self/status");
  std::size_t kib = 0;
  for (std::string word; status >> word && word != field;) {
  }
  status >> kib;
  return kib * kKiB;
}

// How far the process grows while a new thread does the work.
std::size_t peak_of(const std::function<void()>& work) {
  malloc_trim(0);
  std::ofstream("/proc/self/clear_refs") << "5";
  const std::size_t before = status_bytes("RssAnon:"), code = status_bytes("RssFile:");
  std::thread(work).join();
  const std::size_t other = before + std::max(code, status_bytes("RssFile:"));
  return std::max(status_bytes("VmHWM:"), other) - other;  // the kernel's counts lag by a few pages
}

bool within(const char* what, std::size_t taken, std::size_t bound) {
  fmt::print("{} took {} MiB of {}\n", what, taken / kMiB, bound / kMiB);
  std::fflush(stdout);
  return taken <= bound;
}

// The most that an inquiry can ask of a slice after its survey.
std::vector<std::string> later_questions(const Shape& shape, const Survey& survey) {
  LookUp look_up;
  Audit audit;
  WalkOrder walk{.lanes = std::vector<Lane>(2), .outline = survey.outline, .sampled = survey.sampled};
  for (const std::string& op : survey.ops) walk.ops.push_back(hash(op));
  for (WorkerId worker = 0; worker < shape.running; ++worker) {
    for (std::uint64_t seq = 0; seq < std::min(100U, 3200 / shape.running); ++seq) {
      look_up.earlier.push_back({worker, 0, seq});
      look_up.later.push_back({worker, 0, seq});
    }
    if (worker < 2048) audit.receivers.push_back(worker);
    for (Lane& lane : walk.lanes) lane.starts.push_back({kSliceEnd, worker, kByTime, 1});
  }
  walk.lanes[0].starts.insert(walk.lanes[0].starts.end(), survey.outputs.begin(), survey.outputs.end());
  for (const Arrival& late : survey.late) walk.lanes[1].starts.push_back({late.offset, late.message.to, late.phase, 1});
  return {ask(Topic::look_up, look_up), ask(Topic::audit, audit), ask(Topic::walk, walk), census_question()};
}

bool slice_fits(const Shape& shape) {
  const std::vector<Blob> segments = make_slice(shape, first_slice(kWindow));
  const Load load = load_of(segments);
  const std::size_t taken = peak_of([&] {
    Slice slice(first_slice(kWindow), shape.declared, segments);
    std::vector<std::string> questions;
    if (const std::string survey = slice.answer(first_question()); survey.size() <= kMaxFrameBytes / 2) {
      questions = later_questions(shape, unpack<Survey>(survey));
    }
    for (const std::string& question : questions) {
      malloc_trim(0);  // as a peer does that is short of memory
      Arena::free_spare_pages();
      slice.answer(question);
    }
  });
  return within("a slice", load.bytes + taken, slice_peak_bytes(shape.declared, load));
}

// As a holder reckons, which counts capacity too. Work that outgrows the peak is done again, slice after slice.
bool slice_is_not_stopped(const Shape& shape) {
  const std::vector<Blob> segments = make_slice(shape, first_slice(kWindow));
  const std::size_t peak = slice_peak_bytes(shape.declared, load_of(segments));
  Slice slice(first_slice(kWindow), shape.declared, segments);
  const auto answer = [&](const std::string& question) {
    return Allowance(peak - slice.memory_bytes()).spend([&] { return slice.answer(question); });
  };
  const std::string survey = answer(first_question());
  if (survey.size() > kMaxFrameBytes / 2) return true;
  for (const std::string& question : later_questions(shape, unpack<Survey>(survey))) answer(question);
  return true;
}

// The answers are worked out first, so that only the inquiry is measured.
bool window_fits(const Shape& shape) {
  const WindowSpec spec{"job", 1, shape.declared, kWindow, kWindow};
  std::map<SliceId, Slice> slices;
  for (SliceId id = first_slice(kWindow); id < first_slice(kWindow + 1); ++id) {
    slices.try_emplace(id, id, shape.declared, make_slice(shape, id));
  }
  std::vector<std::vector<std::string>> rounds;
  std::string previous;
  {
    Inquiry inquiry(spec);
    while (!inquiry.questions().empty()) {
      std::vector<std::string>& answers = rounds.emplace_back();
      for (const Question& question : inquiry.questions())
        answers.push_back(slices.at(question.slice).answer(question.bytes));
      inquiry.accept(answers);
    }
    previous = inquiry.report("");
  }
  std::size_t answer_bytes = 0;
  for (const std::vector<std::string>& answers : rounds) {
    std::size_t bytes = 0;
    for (const std::string& answer : answers) bytes += unpacked_bytes(answer);
    answer_bytes = std::max(answer_bytes, bytes);
  }
  const std::size_t taken = peak_of([&] {
    Inquiry inquiry(spec);
    for (const std::vector<std::string>& answers : rounds) inquiry.accept(std::vector(answers));
    inquiry.report(previous);
  });
  return within("a window", taken, window_peak_bytes(shape.declared, answer_bytes));
}

const std::vector<Shape> kShapes{
    {"usual", 100, 100, 1, 15'000},
    {"mostly_absent", 16'384, 2, 1, 100},
    {"many_small", 16'384, 16'384, 1, 8},
    {"one_huge", 1, 1, 1, 1U << 20U},
    {"one_huge_sender", 1, 1, 1, 1U << 20U, {Kind::send}},
    {"only_waking", 100, 100, 1, 15'000, {Kind::wait, Kind::recv}},
    {"only_waking_wide", 100, 100, 1, 15'000, {Kind::wait, Kind::recv}, 1, 8, 100},
    {"only_sends_wide", 100, 100, 1, 15'000, {Kind::send}, 1, 8, 100},
    {"only_receives", 2000, 2000, 1, 1000, {Kind::recv}},
    {"only_collectives", 100, 100, 1, 15'000, {Kind::wait_group}, 1, 8, 100},
    {"own_collectives", 100, 100, 1, 15'000, {Kind::wait_group}, 1, 8, 0, false, true},
    {"own_collectives_wide", 100, 100, 1, 15'000, {Kind::wait_group}, 1, 8, 100, false, true},
    {"collectives_and_runs", 100, 100, 1, 15'000, {Kind::wait_group, Kind::run}, 1, 8, 100, false, true},
    {"collectives_woken_wide", 100, 100, 1, 15'000, {Kind::wait_group, Kind::recv}, 1, 8, 100},
    {"one_huge_collective", 1, 1, 1, 1U << 20U, {Kind::wait_group, Kind::run}},
    {"waits_and_outputs", 100, 100, 1, 15'000, {Kind::wait, Kind::wait_on, Kind::wait_group, Kind::output}},
    {"waits_on_workers", 100, 100, 1, 15'000, {Kind::wait_on, Kind::run, Kind::output}},
    {"many_waits_on_workers", 4000, 4000, 1, 300, {Kind::wait_on, Kind::run, Kind::output}},
    {"only_outputs", 100, 100, 1, 15'000, {Kind::output}},
    {"gaps_and_records", 100, 100, 1, 15'000, {Kind::lost, Kind::wait, Kind::output, Kind::records}},
    {"told_outputs", 100, 100, 1, 15'000, {Kind::output}, 1, 8, 1},
    {"named_waits", 100, 100, 1, 15'000, {Kind::wait, Kind::awaits}, 1, 8, 100},
    {"one_huge_in_tasks", 1, 1, 1, 1U << 20U, {Kind::run, Kind::task}},
    {"many_in_tasks", 512, 512, 1, 130, {Kind::run, Kind::task}},
    {"window_in_tasks", 512, 512, 1, 130, {Kind::run, Kind::task}, 1, 8, 0, true},
    {"own_channels", 100, 100, 1, 15'000, {Kind::send, Kind::recv}, 1, 8, 0, false, true},
    {"own_channels_waking", 100, 100, 1, 15'000, {Kind::send, Kind::wait, Kind::recv}, 1, 8, 0, false, true},
    {"long_outside_systems", 120, 120, 1, 64, {Kind::wait}, 8, 1024, 0, false, true},
    {"own_operators", 100, 100, 1, 4096, {Kind::run}, 4096, 8, 0, false, true},
    {"own_long_operators", 4, 4, 1, 4000, {Kind::run}, 4000, 1024, 0, false, true},
    {"many_operators", 100, 100, 1, 4096, {Kind::run}, 4096},
    {"many_workers_and_operators", 400, 400, 1, 2500, {Kind::run}, 2500},
    {"long_operators", 16, 16, 1, 4096, {Kind::run}, 4096, 1024},
    {"many_incarnations", 1, 1, 1000, 1000},
    {"window_mostly_absent", 16'384, 2, 1, 100, {Kind::run, Kind::send, Kind::wait, Kind::recv}, 1, 8, 0, true},
    {"window_many_small", 4000, 4000, 1, 32, {Kind::run, Kind::send, Kind::wait, Kind::recv}, 8, 20, 0, true},
    {"window_own_channels", 100, 100, 1, 3000, {Kind::send, Kind::send, Kind::wait, Kind::recv}, 1, 8, 0, true, true},
    {"window_own_collectives", 1000, 1000, 1, 300, {Kind::wait_group, Kind::run, Kind::output}, 1, 8, 0, true, true},
    {"window_waits_on_workers", 1000, 1000, 1, 300, {Kind::wait_on, Kind::run, Kind::output}, 8, 8, 0, true},
    {"window_long_names", 1000, 1000, 1, 4, {Kind::run}, 1, 1024, 0, true},
    {"window_long_operators", 2, 2, 1, 4096, {Kind::run}, 4096, 1024, 0, true},
    {"window_many_operators", 16, 16, 1, 4096, {Kind::run}, 4096, 8, 0, true},
};

// Its names are several times too many for an answer.
bool is_stopped_within_its_bound() {
  const Shape shape{"", 1000, 1000, 1, 64, {Kind::wait}, 8, 1024, 0, false, true};
  const std::vector<Blob> segments = make_slice(shape, first_slice(kWindow));
  const std::size_t bound = slice_peak_bytes(shape.declared, load_of(segments));
  Slice slice(first_slice(kWindow), shape.declared, segments);
  bool stopped = false;
  const std::size_t taken = peak_of([&] {
    try {
      Allowance(bound).spend([&] { return slice.answer(first_question()); });
    } catch (const Outgrown&) {
      stopped = true;
    }
  });
  return within("a slice", taken, bound + Allowance::kSlackBytes) && stopped;
}

class Measured : public testing::Test {
  void SetUp() override {
#ifdef HOLDUP_SANITIZED
    GTEST_SKIP() << "a sanitizer's own memory would be measured";
#endif
    if (!std::ofstream("/proc/self/clear_refs")) GTEST_SKIP() << "this kernel cannot reset a process's peak";
  }
};

TEST_F(Measured, WorkThatOutgrowsItsBoundIsStopped) {
  EXPECT_EXIT(std::_Exit(is_stopped_within_its_bound() ? 0 : 1), testing::ExitedWithCode(0), "");
}

// Each try gets further, on a thread whose scratch memory the last one left half grown.
bool answers_alike_after_being_stopped(const Shape& shape) {
  const std::vector<Blob> segments = make_slice(shape, first_slice(kWindow));
  Slice slice(first_slice(kWindow), shape.declared, segments), twin(first_slice(kWindow), shape.declared, segments);
  int stops = 0;
  const auto answer = [&](const std::string& question) {
    for (std::size_t bytes = 0;; bytes += bytes / 4 + 64 * kKiB) {
      try {
        return Allowance(0).spend([&] {
          Allowance::take(Allowance::kSlackBytes);
          Allowance::give_back(bytes);
          return slice.answer(question);
        });
      } catch (const Outgrown&) {
        ++stops;
      }
    }
  };
  const std::string survey = answer(first_question());
  bool alike = survey == twin.answer(first_question());
  for (const std::string& question : later_questions(shape, unpack<Survey>(survey))) {
    const std::string given = answer(question);
    alike = alike && given == twin.answer(question);
  }
  return alike && stops > 0;
}

TEST(Allowance, LeavesASliceAbleToAnswer) {
  const std::vector kinds{Kind::run, Kind::send, Kind::wait_group, Kind::recv, Kind::output, Kind::wait, Kind::recv};
  for (const Shape& shape : {Shape{"", 20, 20, 1, 20'000, kinds}, Shape{"", 2, 2, 1, 100'000, kinds}}) {
    EXPECT_EXIT(std::_Exit(answers_alike_after_being_stopped(shape) ? 0 : 1), testing::ExitedWithCode(0), "");
  }
}

TEST_F(Measured, NoWorkIsStoppedForItsOperators) {
  for (const Shape& shape : kShapes) {
    if (shape.operators < 1000 || shape.name_bytes > 8) continue;
    EXPECT_EXIT(std::_Exit(slice_is_not_stopped(shape) ? 0 : 1), testing::ExitedWithCode(0), "") << shape.name;
  }
}

TEST_F(Measured, AWalkThatIsStoppedLeavesItsSliceDecoded) {
  const Shape shape{"", 100, 100, 1, 15'000};
  Slice slice(first_slice(kWindow), shape.declared, make_slice(shape, first_slice(kWindow)));
  const std::string walk = later_questions(shape, unpack<Survey>(slice.answer(first_question())))[2];
  const std::size_t decoded = slice.memory_bytes();
  std::thread([&] { EXPECT_THROW(Allowance(0).spend([&] { return slice.answer(walk); }), Outgrown); }).join();
  EXPECT_EQ(slice.memory_bytes(), decoded);
}

// An open bug: every stage has a row for each declared worker, so a job that runs few falls behind as if all
// ran.
TEST(Survey, GrowsOnlyWithTheWorkersThatRun) {
  const auto bytes = [](std::uint32_t declared) {
    const std::vector<Blob> segments = make_slice({"", declared, 2, 1, 100}, first_slice(kWindow));
    return Slice(first_slice(kWindow), declared, segments).answer(first_question()).size();
  };
  EXPECT_LT(bytes(kMaxWorkers), 2 * bytes(2));
}

class Costs : public Measured, public testing::WithParamInterface<Shape> {};

TEST_P(Costs, AreUpperBounds) {
  const Shape& shape = GetParam();
  EXPECT_EXIT(std::_Exit((shape.whole_window ? window_fits(shape) : slice_fits(shape)) ? 0 : 1),
              testing::ExitedWithCode(0), "");
}

INSTANTIATE_TEST_SUITE_P(Shapes, Costs, testing::ValuesIn(kShapes), [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace holdup::analysis
