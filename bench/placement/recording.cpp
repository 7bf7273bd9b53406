#include "recording.hpp"

#include "segment/cutter.hpp"
#include "synth/timeline.hpp"

namespace holdup::placement {
namespace {

constexpr WindowId kWindow = 1'800'000'001;
constexpr Nanos kGrain = 64;
constexpr std::array kOps{"", "source", "enrich", "join", "score", "sink", "exchange", "audit"};
constexpr std::array kKinds{segment::Kind::run, segment::Kind::wait, segment::Kind::send, segment::Kind::recv,
                            segment::Kind::output};

}  // namespace

Recording record(WorkerId workers, std::uint64_t seed, bool with_straggler) {
  synth::Settings settings{.workers = workers, .rate = 150'000};
  if (with_straggler) settings.faults.all.push_back({.worker = 7, .factor = 3});
  const synth::Scenario scenario{.start = window_start(kWindow - 1), .seed = seed};
  synth::Timetable timetable(settings, scenario, 0, workers);

  Recording recording;
  const auto keep = [&](Blob bytes) {
    const segment::Header header = segment::peek(bytes.view());
    const SliceId number = header.slice - first_slice(kWindow);
    if (number < 0 || number >= kSlicesPerWindow) return;
    recording[number].resize(workers);
    recording[number][header.key.worker] = std::move(bytes);
  };
  const auto name = [](segment::OpId op) { return kOps.at(op); };
  std::vector<std::pair<synth::Timeline, segment::Cutter>> players;
  for (WorkerId worker = 0; worker < workers; ++worker) {
    players.emplace_back(synth::Timeline(timetable, worker),
                         segment::Cutter({worker, 1}, {}, slice_at(scenario.start), name, keep));
  }
  std::vector<synth::Event> events;
  while (timetable.input_end() <= window_start(kWindow + 1) + kSliceLength) {
    timetable.advance();
    for (auto& [timeline, cutter] : players) {
      timeline.play_epoch(events);
      for (const synth::Event& event : events) {
        const segment::Kind kind = kKinds.at(static_cast<std::size_t>(event.kind));
        cutter.add(event.time & -kGrain, kind, event.label + segment::names_op(kind), event.peer, event.value);
      }
      cutter.advance(timeline.now() & -kGrain);
    }
  }
  return recording;
}

}  // namespace holdup::placement
