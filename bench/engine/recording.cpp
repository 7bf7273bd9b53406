#include "recording.hpp"

#include <fmt/format.h>

#include "base/live_stamp.hpp"
#include "segment/cutter.hpp"
#include "segment/details.hpp"
#include "synth/event_generator.hpp"
#include "synth/training.hpp"

namespace holdup {
namespace {

constexpr std::array kKinds{segment::Kind::run,    segment::Kind::wait,   segment::Kind::send,      segment::Kind::recv,
                            segment::Kind::output, segment::Kind::awaits, segment::Kind::wait_group};

void add_event(const synth::Event& event, segment::Cutter& cutter) {
  const segment::Kind kind = kKinds.at(static_cast<std::size_t>(event.kind));
  const auto [label, peer, value] =
      kind == segment::Kind::output
          ? segment::output_fields({event.peer, segment::age_of(static_cast<Nanos>(event.value), event.time)})
          : segment::Detail{event.label + (segment::names_op(kind) ? 1U : 0U), event.peer, event.value};
  cutter.add(live_stamp(event.time), kind, label, peer, value);
}

template <class Plan, class Player>
void record_island(const synth::Settings& settings, const synth::Scenario& scenario, WorkerId first, WindowId end,
                   Recording& into) {
  Plan plan(settings, scenario, first, std::min(scenario.island_size, settings.workers - first));
  std::vector<std::pair<Player, segment::Cutter>> workers;
  for (WorkerId worker = first; worker < first + plan.size(); ++worker) {
    const auto op_name = [](segment::OpId op) { return op == 0 ? "" : Plan::kOperators.at(op - 1); };
    const auto keep = [&](Blob bytes) { into[segment::peek(bytes.view()).slice].push_back(std::move(bytes)); };
    workers.emplace_back(Player(plan, worker), segment::Cutter({worker, 1}, {"", process_of(worker), host_of(worker)},
                                                               slice_at(scenario.start), op_name, keep));
  }
  std::vector<synth::Event> events;
  for (Nanos played = 0; played < window_start(end);) {
    plan.advance();
    played = std::numeric_limits<Nanos>::max();
    for (auto& [player, cutter] : workers) {
      events.clear();
      player.append_epoch(events);
      for (const synth::Event& event : events) add_event(event, cutter);
      cutter.advance(live_stamp(player.now()));
      played = std::min(played, player.now());
    }
  }
}

}  // namespace

std::string process_of(WorkerId worker) { return fmt::format("tm-{}", worker / 4); }

std::string host_of(WorkerId worker) { return fmt::format("host-{}", worker / 8); }

Recording record(const synth::Settings& settings, synth::Scenario scenario, WindowId end) {
  if (scenario.island_size == 0) scenario.island_size = settings.workers;
  const auto play = is_training(scenario.shape) ? record_island<synth::TrainingPlan, synth::TrainingRank>
                                                : record_island<synth::Timetable, synth::EventGenerator>;
  Recording recording;
  for (WorkerId first = 0; first < settings.workers; first += scenario.island_size)
    play(settings, scenario, first, end, recording);
  return recording;
}

std::vector<std::string> analyse(Recording& recording, analysis::WindowSpec spec, WindowId end,
                                 analysis::Matching matching, const std::function<void(std::string_view)>& after_step) {
  std::map<SliceId, analysis::Slice> slices;
  std::vector<std::string> reports;
  for (; spec.window < end; ++spec.window) {
    analysis::Inquiry inquiry(spec);
    while (!inquiry.questions().empty()) {
      std::vector<std::string> answers;
      for (const auto& [id, question] : inquiry.questions()) {
        answers.push_back(
            slices.try_emplace(id, id, spec.workers, recording[id], matching).first->second.answer(question));
        after_step(question);
      }
      inquiry.accept(answers);
      after_step(kAddingUp);
    }
    reports.push_back(inquiry.report(reports.empty() ? "" : reports.back()));
    after_step(kReporting);
    slices.erase(slices.begin(), slices.lower_bound(first_slice(spec.window)));
  }
  return reports;
}

}  // namespace holdup
