// Events on their way to a report. The engine may not even refuse them: they have been acknowledged by then, and a
// window that cannot be analysed would hold up all of its job's later reports.
#include <array>
#include <cstdlib>

#include "base/raw.hpp"
#include "fuzz/targets.hpp"
#include "segment/cutter.hpp"
#include "segment/groups.hpp"
#include "traces/bundle.hpp"
#include "traces/samples.hpp"

namespace holdup::fuzz {
namespace {

using segment::Kind;

constexpr std::uint32_t kWorkers = 6;
constexpr WindowId kFirstWindow = window_of(slice_at(traces::kOrigin));
constexpr WindowId kWindows = 5;
constexpr std::uint8_t kVitalStep = 240;  // a step of this kind or above gives a vital sign

void demand_judgement(const std::string& report) {
  if (report.find("holdup could not judge this window") != std::string::npos) std::abort();
}

void analyse(const std::vector<Blob>& segments, WindowId first, WindowId count) {
  traces::Pool pool(1);
  traces::Analyzer analyzer(pool, demand_judgement);
  for (WindowId window = first; window < first + count; ++window) {
    analysis::SealedWindow sealed{{.job = "job", .workers = kWorkers, .window = window, .earliest = first}};
    for (const Blob& bytes : segments) {
      const SliceId slice = segment::peek(bytes.view()).slice;
      if (window_of(slice) == window) sealed.slices.at(slice - first_slice(window)).push_back(bytes);
    }
    analyzer.add(std::move(sealed));
  }
  analyzer.flush();
}

// One call to the client library, in a form in which most changes give another job that makes some sense.
struct Step {
  std::uint8_t worker, kind, pause, label, peer, value;

  // Small numbers are themselves, and the rest spread over the whole range.
  static std::uint64_t spread(std::uint8_t code) { return code < 192 ? code : ~std::uint64_t{0} >> (255 - code); }
};

std::vector<Blob> play(std::string_view steps) {
  static constexpr std::array<std::string_view, 4> kOps{"", "map", "join", "sink"};
  constexpr Nanos kEnd = window_start(kFirstWindow + kWindows);
  std::vector<Blob> segments;
  std::map<segment::Key, std::optional<segment::Cutter>> lives;
  Nanos time = traces::kOrigin;
  for (; steps.size() >= sizeof(Step) && time < kEnd; steps.remove_prefix(sizeof(Step))) {
    const auto step = from_raw<Step>(steps);
    const segment::Key key{step.worker % kWorkers, step.worker / 240U};
    const auto [life, is_new] = lives.try_emplace(key);
    if (is_new) {
      const std::string place = std::to_string(key.worker / 2);
      life->second.emplace(
          key, segment::Names{"", "process " + place, "host " + place}, slice_at(time),
          [](segment::OpId op) { return kOps.at(op); }, [&](Blob bytes) { segments.push_back(std::move(bytes)); });
    }
    time += Nanos{step.pause} * step.pause * step.pause * 50;
    if (!life->second) continue;
    if (step.kind >= kVitalStep) {
      segment::Vitals vitals = segment::one_sign(step.label % segment::kSigns.size(), Step::spread(step.value));
      vitals.frame = kOps.at(step.peer % kOps.size());
      const std::array<std::string_view, 2> frames{vitals.frame, kOps.at(step.label % kOps.size())};
      const std::int64_t records = step.value;
      vitals.samples = {{segment::Stack::of(frames, step.peer, frames[1])},
                        {{vitals.frame, records, {{std::string(frames[1]), records / 2}}}}};
      life->second->add_vitals(time, vitals);
      continue;
    }
    const auto system = static_cast<std::uint32_t>(step.peer % kOps.size());
    const auto kind = static_cast<Kind>(step.kind % segment::kKinds);
    const bool tells = is_detail(kind) || (kind == Kind::output && step.value != 0);
    const bool has_peer = tells || is_message(kind) || kind == Kind::wait_on || kind == Kind::wait_group;
    const bool has_value =
        tells || (kind != Kind::wait && kind != Kind::wait_on && kind != Kind::output && kind != Kind::end);
    const Nanos clock_error = Nanos{step.label / 128} * 20 * kMillisecond;
    life->second->add(time - clock_error, kind, tells || kind <= Kind::recv ? step.label % kOps.size() : 0,
                      has_peer             ? Step::spread(step.peer)
                      : names_system(kind) ? system
                                           : 0,
                      has_value ? Step::spread(step.value) : 0);
    if (kind == Kind::end) life->second.reset();
  }
  for (auto& [key, cutter] : lives) {
    if (cutter && key.incarnation == 0) cutter->advance(time + kSliceLength);
  }
  return segments;
}

// A token goes round a ring, in which worker 2 is slow, and then all meet at a barrier.
std::string ring(std::uint8_t pause, std::uint8_t rounds) {
  std::string steps;
  const auto add = [&](unsigned worker, Kind kind, unsigned delay, unsigned peer, std::uint8_t value) {
    const auto byte = [](auto number) { return static_cast<std::uint8_t>(number); };
    steps += raw_bytes(Step{byte(worker), byte(kind), byte(delay), 1, byte(peer % kWorkers), value});
  };
  for (std::uint8_t round = 0; round < rounds; ++round) {
    for (unsigned worker = 0; worker < kWorkers; ++worker) {
      add(worker, Kind::recv, pause / 4, worker + kWorkers - 1, round + (worker == 0 ? 0 : 1));
      add(worker, Kind::run, 0, 0, 10);
      if (round % 2 == 1) add(worker, Kind::task, 0, worker, round);
      add(worker, Kind::send, worker == 2 ? 2 * pause : pause, worker + 1, round + 1);
      add(worker, round % 4 == 3 ? Kind::wait_group : Kind::wait, 0, 0, round);
      if (round % 2 == 1) add(worker, Kind::awaits, 0, worker + kWorkers - 1, round + 1);
    }
    add(0, Kind::output, 0, 0, round % 2 * 200);
  }
  return steps;
}

// What only segments of version 2 hold: vital signs, and waits for an outside system.
std::string signs_and_systems() {
  std::string steps;
  for (std::size_t index = 0; index < segment::kSigns.size(); ++index) {
    const auto sign = static_cast<std::uint8_t>(index);
    const auto worker = static_cast<std::uint8_t>(sign % kWorkers);
    steps += raw_bytes(Step{worker, kVitalStep, 0, sign, sign, 218});
    steps += raw_bytes(Step{worker, static_cast<std::uint8_t>(Kind::wait), 20, 1, 3, 0});
  }
  return steps;
}

void run_segment(std::string_view input) {
  segment::Header header;
  try {
    header = segment::verify(input);
  } catch (const Error&) {
    return;
  }
  if (header.key.worker >= kWorkers) return;
  // A holder acknowledges what passes `verify`, whether or not it decodes.
  static const std::vector<Blob> kOthers = play(ring(30, 4));
  std::vector<Blob> segments{Blob(std::string(input))};
  std::ranges::copy_if(kOthers, std::back_inserter(segments), [&](const Blob& other) {
    return segment::peek(other.view()).key != header.key || segment::peek(other.view()).slice != header.slice;
  });
  analyse(segments, kFirstWindow, 1);

  segment::Segment decoded, again;
  try {
    segment::decode(input, decoded);
  } catch (const Error&) {
    return;
  }
  segment::decode(segment::encode(decoded).view(), again);
  if (again != decoded) throw std::logic_error("a segment changes when it is encoded again");
}

std::vector<std::string> segment_seeds() {
  std::vector<std::string> seeds;
  for (const std::uint8_t pause : {5, 30}) {
    for (const Blob& bytes : play(signs_and_systems() + ring(pause, 40))) {
      seeds.emplace_back(bytes.view());
    }
  }
  return seeds;
}

void run_bundle(std::string_view input) try {
  traces::Input file = traces::input_of(input);
  traces::BundleReader reader(file);
  traces::Pool pool(1);
  replay(reader, pool, [](const std::string&, const std::string&) {});
} catch (const Error&) {
  return;
}

void run_trace(std::string_view input) {
  std::optional<traces::Trace> trace;
  try {
    trace = traces::trace_of(input);
    // Every second gets a report, so a long trace takes long by design.
    if (trace->length() > 30 * kSecond) return;
    traces::Pool pool(1);
    analyze(*trace, "job", pool, demand_judgement);
  } catch (const Error&) {
    return;
  }
}

std::vector<std::string> trace_seeds() {
  const std::string recorded = traces::recorded_text("lammps-healthy");
  return {traces::data_file("examples/long-flight.jsonl"), traces::data_file("examples/lost-send.jsonl"),
          traces::data_file("formats/version-1-export.jsonl"), recorded.substr(0, recorded.find('\n', 4000))};
}

// The last has a report before its first window, which the engine reads too.
std::vector<std::string> bundle_seeds() {
  std::vector<std::string> seeds;
  for (const std::string& text : trace_seeds()) seeds.push_back(traces::bundle_of(text));
  const std::string previous = traces::reports_of(trace_seeds().back()).back();
  traces::Input file = traces::input_of(seeds.back());
  analysis::SealedWindow window = traces::BundleReader(file).next().value().sealed;
  window.spec.earliest = ++window.spec.window;
  window.slices = {};
  traces::BundleWriter writer([&bytes = seeds.emplace_back()](std::string_view part) { bytes += part; }, previous, {});
  writer.add(window, previous);
  writer.finish();
  return seeds;
}

}  // namespace

const Target kSegment{run_segment, segment_seeds};
const Target kEngine{
    [](std::string_view input) { analyse(play(input), kFirstWindow, kWindows); },
    [] {
      return std::vector{ring(20, 8), ring(60, 30), ring(100, 8), ring(60, 10) + signs_and_systems() + ring(60, 10)};
    }};
const Target kBundle{run_bundle, bundle_seeds};
const Target kTrace{run_trace, trace_seeds};

}  // namespace holdup::fuzz
