#include "machine.hpp"

#include <fmt/core.h>

namespace holdup::noisy {
namespace {

// The logarithm of a machine's usual theft, at quantiles of 400 rented machines.
constexpr std::array<std::pair<double, double>, 11> kUsualThefts = {{{0, -3.8},
                                                                     {0.1, -3.12},
                                                                     {0.25, -2.72},
                                                                     {0.5, -2.24},
                                                                     {0.75, -1.67},
                                                                     {0.9, -1.08},
                                                                     {0.95, -0.55},
                                                                     {0.98, -0.02},
                                                                     {0.99, 0.16},
                                                                     {0.9975, 0.35},
                                                                     {1, 0.4}}};
// That logarithm wanders in two ways. Each has a deviation, and a part that is left after one step.
constexpr Nanos kMoodStep = 100 * kMillisecond;
constexpr double kSlowMood = 0.27, kSlowMemory = 0.98, kQuickMood = 0.5, kQuickMemory = 0.75;
constexpr Nanos kTurn = 4 * kMillisecond;
constexpr double kGapScatter = 1;
constexpr double kQueued = 0.04;  // of its CPU time, for the network's tunnel and the library
constexpr Nanos kClockError = 200 * kMicrosecond, kClockUncertainty = kMillisecond;
constexpr int kKeyStride = 16, kSlicesPerSample = 5;

double draw_usual_theft(synth::Random& random) {
  const double rank = unit(random);
  const auto* above = std::ranges::lower_bound(kUsualThefts, rank, {}, &std::pair<double, double>::first);
  const auto* below = above - 1;
  return std::exp(std::lerp(below->second, above->second, (rank - below->first) / (above->first - below->first)));
}

double wander(double mood, double memory, synth::Random& random) {
  return memory * mood + std::sqrt(1 - memory * memory) * normal(random);
}

std::string address_of(WorkerId id) { return fmt::format("10.0.{}.{}", id / 250, id % 250 + 1); }

}  // namespace

Machine::Machine(const Plan& plan, WorkerId id, Windows& windows)
    : plan_(plan),
      id_(id),
      moods_(synth::mix(synth::mix(plan.seed, 1), id)),
      gaps_(moods_()),
      usual_theft_(plan.noise * draw_usual_theft(moods_)),
      clock_error_(synth::between(moods_(), 0, 2 * kClockError)),
      slow_mood_(normal(moods_)),
      cutter_(
          {id, 1}, {"", fmt::format("process-{}", id), fmt::format("machine-{}", id)}, first_slice(kFirstWindow),
          [](segment::OpId op) { return op == 0 ? "" : synth::kOpNames.at(op - 1); },
          [&windows](Blob bytes) {
            const SliceId slice = segment::peek(bytes.view()).slice;
            windows[window_of(slice)].slices.at(slice % kSlicesPerWindow).push_back(std::move(bytes));
          }) {
  cutter_.set_clock({0, kClockUncertainty});
}

double Machine::theft(Nanos time) {
  for (; mood_until_ <= time; mood_until_ += kMoodStep) {
    slow_mood_ = wander(slow_mood_, kSlowMemory, moods_);
    quick_mood_ = wander(quick_mood_, kQuickMemory, moods_);
    theft_ = usual_theft_ * std::exp(kSlowMood * slow_mood_ + kQuickMood * quick_mood_);
  }
  return theft_;
}

Nanos Machine::compute(Nanos time, double cpu) {
  for (auto left = static_cast<Nanos>(cpu); left > 0;) {
    if (turn_left_ == 0) {
      turn_left_ = static_cast<Nanos>(kTurn * synth::between(gaps_(), 0.5, 1.5));
      const Blow* rival = plan_.blow(Blow::Kind::rival, id_, time);
      const double rivals = rival == nullptr ? 0 : std::round(rival->strength);
      time = spend(&Usage::queued, time, static_cast<Nanos>((kQueued + rivals) * kTurn * 2 * unit(gaps_)));
      const double stolen = theft(time) * (1 + rivals) * kTurn * lognormal(gaps_, kGapScatter);
      time = spend(&Usage::stolen, time, static_cast<Nanos>(stolen));
      if (const Blow* frozen = plan_.blow(Blow::Kind::frozen, id_, time))
        time = spend(&Usage::stopped, time, frozen->until - time);
    }
    const Nanos turn = std::min(left, turn_left_);
    time = spend(&Usage::cpu, time, turn);
    left -= turn;
    turn_left_ -= turn;
  }
  return time;
}

Machine::Usage& Machine::usage(Nanos time) {
  const std::size_t place = std::max<SliceId>(0, slice_at(time) - open_);
  if (usage_.size() <= place) usage_.resize(place + 1);
  return usage_[place];
}

Nanos Machine::spend(Nanos Usage::*on, Nanos time, Nanos length) {
  const Nanos end = time + length;
  for (Nanos until = 0; time < end; time = until) {
    until = std::min(end, slice_start(slice_at(time) + 1));
    usage(time).*on += until - time;
  }
  return end;
}

void Machine::record(Nanos time, segment::Kind kind, std::uint32_t label, std::uint32_t peer, std::uint64_t value) {
  const Nanos stamp = (time + clock_error_) / kMicrosecond * kMicrosecond;
  advance(stamp);
  cutter_.add(kStart + stamp, kind, label, peer, value);
}

void Machine::tell_backlog(Nanos time, double records) {
  cutter_.add_vitals(kStart + time, {.backlog = std::llround(records)});
}

void Machine::count_keys(Nanos time, double records, double hot) {
  usage(time).keys += records / kKeyStride;
  usage(time).hot_keys += hot / kKeyStride;
}

void Machine::count_frame(WorkerId to, const segment::TcpFigures& figures) { sent_[to].add(figures); }

void Machine::advance(Nanos time) {
  for (; open_ < slice_at(time); ++open_) {
    cutter_.add_vitals(kStart + slice_start(open_), read_vitals());
    cutter_.advance(kStart + slice_start(open_ + 1));
  }
}

// Those of the open slice, as the library gives them.
segment::Vitals Machine::read_vitals() {
  const Usage used = usage(slice_start(open_));
  usage_.pop_front();
  for (const auto field : {&Usage::cpu, &Usage::queued, &Usage::stolen, &Usage::stopped}) untold_.*field += used.*field;
  stolen_ += used.stolen;
  segment::Vitals vitals;
  if (const std::int64_t keys = std::llround(used.keys); keys > 0) {
    const std::int64_t heaviest = std::max<std::int64_t>({std::llround(used.hot_keys), keys / 100, 1});
    vitals.samples.keys = {{"enrich", keys, {{"", heaviest}}}};
  }
  if ((open_ + 1) % kSlicesPerSample != 0) return vitals;
  vitals.sampled_ns = kSlicesPerSample * kSliceLength;
  vitals.process_cpu_ns = vitals.cpu_ns = std::exchange(untold_.cpu, 0);
  vitals.run_queue_ns = std::exchange(untold_.queued, 0);
  vitals.stopped_ns = std::exchange(untold_.stopped, 0);
  vitals.major_faults = vitals.throttled_ns = vitals.steal_ns = 0;
  if ((open_ + 1) % kSlicesPerWindow != 0) return vitals;
  vitals.steal_ns = std::exchange(untold_.stolen, 0);
  segment::TcpFigures all;
  for (const auto& [to, figures] : std::exchange(sent_, {})) {
    all.add(figures);
    vitals.transfers.push_back({address_of(id_), address_of(to), figures});
  }
  segment::keep_worst(vitals.transfers);
  vitals.tcp_segments = 2 * all.segments;
  vitals.retransmissions = all.retransmissions;
  return vitals;
}

}  // namespace holdup::noisy
