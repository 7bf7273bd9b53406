#include "synth/training.hpp"

#include <algorithm>

namespace holdup::synth {
namespace {

// The parts of a healthy step.
constexpr Nanos kLoadTime = 20 * kMillisecond, kLayersTime = 1800 * kMillisecond;
constexpr Nanos kGradientTime = 130 * kMillisecond, kOptimizerTime = 50 * kMillisecond;
constexpr Nanos kUsualStep = kLoadTime + kLayersTime + kGradientTime + kOptimizerTime;
constexpr double kTensorShare = 0.1;  // of a layer, after the group's last rank has entered

constexpr Nanos kTrainingEpoch = 50 * kMillisecond;
constexpr std::uint32_t kHostRanks = 8;
constexpr std::uint32_t kKernels = 7;  // runs in a layer
constexpr double kUsualTokens = 4096;

template <class Measure>
auto largest_in_group(std::uint32_t group, std::uint32_t group_ranks, std::uint32_t ranks, Measure measure) {
  const std::uint32_t first = group * group_ranks;
  auto largest = measure(first);
  for (std::uint32_t rank = first + 1; rank < std::min(first + group_ranks, ranks); ++rank) {
    largest = std::max(largest, measure(rank));
  }
  return largest;
}

}  // namespace

TrainingPlan::TrainingPlan(const Settings& settings, const Scenario& scenario, WorkerId first, std::uint32_t size)
    : settings_(settings),
      scenario_(scenario),
      first_(first),
      size_(size),
      group_ranks_(scenario.shape == Shape::sharded ? size : kHostRanks),
      groups_((size + group_ranks_ - 1) / group_ranks_),
      layers_(settings.rate * kUsualStep / kSecond / (kKernels + 1)),
      step_(scenario.age / kUsualStep),
      last_begin_(scenario.start),
      step_begin_(scenario.start),
      step_end_(scenario.start),
      horizon_(scenario.start) {}

void TrainingPlan::advance() {
  if (horizon_ == step_end_) plan_step();
  horizon_ = std::min(horizon_ + kTrainingEpoch, step_end_);
}

void TrainingPlan::plan_step() {
  ++step_;
  last_begin_ = step_begin_;
  step_begin_ = step_end_;
  Nanos slowest = 0;
  for (std::uint32_t group = 0; group < groups_.size(); ++group) {
    groups_[group] = {Nanos(longest_work(group) + kTensorShare * kLayersTime / layers_), longest_pause(group)};
    slowest = std::max(slowest, layers_ * groups_[group].layer + groups_[group].pause);
  }
  gradients_synced_ = step_begin_ + kLoadTime + slowest + kGradientTime;
  step_end_ = gradients_synced_ + kOptimizerTime;
}

double TrainingPlan::layer_work(std::uint32_t rank) const {
  const Nanos time = step_begin_ - scenario_.start;
  const WorkerId worker = first_ + rank;
  const double luck = between(mix(mix(scenario_.seed, step_), worker), 0.97, 1);
  return (1 - kTensorShare) * kLayersTime / layers_ * luck * settings_.faults.slowdown(worker, time) *
         settings_.faults.heat(worker, time);
}

double TrainingPlan::longest_work(std::uint32_t group) const {
  return largest_in_group(group, group_ranks_, size_, [&](std::uint32_t rank) { return layer_work(rank); });
}

// A pause strikes in the first layer of the step after the one in which it falls due.
Nanos TrainingPlan::pause(std::uint32_t rank) const {
  return settings_.faults.pauses(first_ + rank, last_begin_ - scenario_.start, step_begin_ - scenario_.start);
}

Nanos TrainingPlan::longest_pause(std::uint32_t group) const {
  return largest_in_group(group, group_ranks_, size_, [&](std::uint32_t rank) { return pause(rank); });
}

TrainingRank::TrainingRank(const TrainingPlan& plan, WorkerId worker)
    : plan_(plan),
      rank_(worker - plan.first()),
      group_(rank_ / plan.group_ranks_),
      random_(mix(plan.scenario_.seed, worker)),
      now_(plan.input_end()) {}

std::optional<Nanos> TrainingRank::append_epoch(std::vector<Event>& events) {
  if (step_ != plan_.step_) begin_step(events);
  while (now_ < plan_.horizon_ && layer_ < plan_.layers_) play_layer(events);
  if (now_ >= plan_.horizon_) return std::nullopt;
  end_step(events);
  return plan_.step_end_ - plan_.step_begin_;
}

void TrainingRank::begin_step(std::vector<Event>& events) {
  step_ = plan_.step_;
  layer_ = 0;
  layer_length_ = plan_.groups_[group_].layer;
  longest_pause_ = plan_.groups_[group_].pause;
  layer_work_ = plan_.layer_work(rank_);
  tokens_ = kUsualTokens * plan_.settings_.faults.heat(plan_.first() + rank_, now_ - plan_.scenario_.start);
  events.push_back({now_, Event::Kind::run, TrainingPlan::load, 0, tokens_});
  now_ += kLoadTime;
}

void TrainingRank::play_layer(std::vector<Event>& events) {
  const auto phase = layer_ < plan_.layers_ / 3 ? TrainingPlan::forward : TrainingPlan::backward;
  const bool may_pause = layer_ == 0;
  Nanos time = now_;
  for (std::uint32_t kernel = 0; kernel < kKernels; ++kernel) {
    events.push_back({time, Event::Kind::run, phase, 0, tokens_});
    time += Nanos(layer_work_ / kKernels * between(random_(), 0.85, 1));
  }
  meet_group(events, time + (may_pause ? plan_.pause(rank_) : 0));
  now_ += layer_length_ + (may_pause ? longest_pause_ : 0);
  ++layer_;
}

// Groups are numbered after their first ranks: tensor groups evenly, and those that share gradients oddly.
void TrainingRank::meet_group(std::vector<Event>& events, Nanos time) {
  const std::uint32_t number = 2 * (plan_.first() + group_ * plan_.group_ranks_);
  const std::uint64_t round = step_ * (plan_.layers_ + 1) + layer_;
  events.push_back({time, Event::Kind::wait_group, TrainingPlan::tensor_sync, number, round});
}

void TrainingRank::end_step(std::vector<Event>& events) {
  const std::uint32_t place = plan_.shape() == Shape::sharded ? 0 : rank_ % kHostRanks;
  const std::uint32_t number = 2 * (plan_.first() + place) + 1;
  events.push_back({now_, Event::Kind::run, TrainingPlan::backward, 0, 0});
  events.push_back({now_ + 10 * kMicrosecond, Event::Kind::wait_group, TrainingPlan::gradient_sync, number, step_});
  events.push_back({plan_.gradients_synced_, Event::Kind::run, TrainingPlan::optimizer, 0, 0});
  meet_group(events, plan_.gradients_synced_ + Nanos(kOptimizerTime * between(random_(), 0.8, 0.9)));
  now_ = plan_.step_end_;
  events.push_back({now_ - kMillisecond, Event::Kind::run, TrainingPlan::optimizer, 0, 0});
  events.push_back({now_, Event::Kind::output, 0, tokens_, 0});
  tokens_trained_ += tokens_;
}

}  // namespace holdup::synth
