#include "trial.hpp"

#include <algorithm>
#include <numeric>

namespace holdup::accuracy {
namespace {

constexpr double kOwedThroughputRatio = 1 / 0.8, kOwedLatencyRatio = 1.2;
constexpr int kBisections = 5;

WindowId whole_windows(double nanoseconds) { return static_cast<WindowId>(std::ceil(nanoseconds / kWindowLength)); }

WindowId window_after(Nanos time) { return window_at(time + kWindowLength - 1); }

double throughput_ratio(const Performance& with, const Performance& without) {
  return without.throughput / with.throughput;
}
double latency_ratio(const Performance& with, const Performance& without) {
  return without.latency > 0 ? with.latency / without.latency : 1;
}

// A slow stage is a finding only once it limits the job; any other fault may hurt either way.
double impact_of(const Injection& injection, const Performance& with, const Performance& without) {
  const double cut = throughput_ratio(with, without);
  const bool only_throughput = injection.right.front().at("kind") == "slow_operator";
  const double hurt = only_throughput ? 1 : latency_ratio(with, without);
  return std::max(cut < kOwedThroughputRatio ? std::min(cut, std::nextafter(kOwedLatencyRatio, 0)) : cut, hurt);
}

class Experiment {
 public:
  explicit Experiment(const Case& chosen)
      : case_(chosen), random_(chosen.seed, ~1U), job_(chosen.shape->build(chosen.size)) {
    if (case_.condition->prepare != nullptr) case_.condition->prepare(job_);
    slack_ = case_.condition->clock_error > kSliceLength ? whole_windows(case_.condition->clock_error) : 0;
    early_ = span(5, 6);
    hold_ = span(case_.timing == Timing::lasting ? 30 : 11, 24) + 2 * slack_ * kWindowLength;
    onset_ = case_.timing == Timing::always ? 0 : span(4, 4) + slack_ * kWindowLength + random_.below(kWindowLength);
    const Nanos length =
        onset_ + (case_.timing == Timing::moving ? 2 : 1) * hold_ + span(5, 8) + 2 * slack_ * kWindowLength;
    length_ = window_start(window_at(case_.fault != nullptr ? length : span(window_at(kHealthyLength), 24)));
    for (std::size_t left = job_.suspects.size(); left > 1; --left) {
      std::swap(job_.suspects[left - 1], job_.suspects[random_.below(left)]);
    }
  }

  std::optional<Trial> run() {
    healthy_ = World::simulate(job_, {}, case_.seed, length_, case_.fault == nullptr);
    if (case_.fault == nullptr) return finish(std::move(healthy_.trace));
    if (!add(*case_.fault, job_.suspects.front(), onset_)) return std::nullopt;
    if (case_.timing == Timing::moving) add(*case_.fault, second_victim(), onset_ + hold_);
    if (case_.timing == Timing::paired) add(fault_kind("straggler"), second_victim(), onset_);

    std::vector<Fault> faults;
    faults.reserve(truths_.size());
    for (const Truth& truth : truths_) faults.push_back(truth.injection.fault);
    History history = World::simulate(job_, faults, case_.seed, length_, true);
    for (std::size_t index = 0; index < truths_.size(); ++index) {
      truths_[index].over = window_after(history.felt_until[index]) + slack_;
      if (faults.size() == 1) {
        measure(truths_[index], history);
      } else {
        measure(truths_[index], World::simulate(job_, {faults[index]}, case_.seed, length_, false));
      }
    }
    return finish(std::move(history.trace));
  }

 private:
  Nanos span(WindowId windows, int steps) const { return std::max(windows * kWindowLength, steps * job_.step); }

  // On another host if possible, since two slow workers in one place are fairly blamed on the place.
  WorkerId second_victim() const {
    const WorkerSet taken = job_.layout.host_of(job_.suspects.front());
    const auto apart = std::ranges::find_if(job_.suspects, [&taken](WorkerId id) { return !taken[id]; });
    return apart != job_.suspects.end() ? *apart : job_.suspects[1];
  }

  // Adds a fault, if it has a place at `victim` and shares no worker with an earlier one.
  bool add(const FaultKind& kind, WorkerId victim, Nanos from) {
    std::optional<Injection> injection =
        kind.inject({job_, healthy_, case_.named, victim, feeder_of(victim, job_.layout, healthy_, random_)});
    if (!injection) return false;
    Fault& fault = injection->fault;
    for (const Truth& earlier : truths_) {
      const Fault& other = earlier.injection.fault;
      if (other.receivers.none() && (other.workers & fault.workers).any()) return false;
    }
    fault.size = size_for(*injection);
    fault.from = from;
    if (!kind.for_good && case_.timing != Timing::always) fault.until = from + hold_;
    if (case_.condition->clock_error > 0) {
      if (injection->mirrored) injection->right.push_back(*injection->mirrored);
      if (injection->needs_true_clocks) injection->evident = false;
    }
    if (case_.condition->hides_faults) injection->evident = false;
    if (fault.effect == Effect::skew && !case_.records && job_.in_steps) {
      injection->right.push_back(injection->right.front());
      injection->right.back()["kind"] = "slow_worker";
    }
    truths_.push_back({std::move(*injection)});
    return true;
  }

  // A result is there when its last part is, so the worker that does worst counts.
  Performance performance(const History& history, Nanos from, Nanos until) const {
    const SliceId first = slice_at(from), end = slice_at(until);
    const auto sum = [](const auto& bins, SliceId a, SliceId b) {
      return std::accumulate(&bins[a], &bins[b], History::Bin());
    };
    double completed = job_.in_steps ? HUGE_VAL : 0, latency = 0;
    for (WorkerId id = 0; id < job_.layout.workers(); ++id) {
      const History::Bin usual = sum(healthy_.bins[id], 0, slice_at(length_)), seen = sum(history.bins[id], first, end);
      if (usual.completed > 0)
        completed = job_.in_steps ? std::min(completed, seen.completed) : completed + seen.completed;
      const bool still_coming = sum(history.bins[id], (first + end) / 2, end).results > 0;
      if (usual.results > 0) latency = std::max(latency, still_coming ? seen.latency_sum / seen.results : HUGE_VAL);
    }
    return {completed * kSlicesPerWindow / static_cast<double>(end - first), latency};
  }

  double early_impact(const Injection& injection, const History& history, Nanos from) const {
    return impact_of(injection, performance(history, from, from + early_), performance(healthy_, from, from + early_));
  }

  // The least size that reaches the level's impact, by bisection.
  double size_for(const Injection& injection) const {
    double low = injection.least, high = injection.most;
    Fault fault = injection.fault;
    fault.from = onset_;
    for (int round = 0; round < kBisections && case_.level.impact > 0; ++round) {
      fault.size = std::sqrt(low * high);
      const History history = World::simulate(job_, {fault}, case_.seed, onset_ + early_, false);
      (early_impact(injection, history, onset_) >= case_.level.impact ? high : low) = fault.size;
    }
    return high;
  }

  // A backlog hurts more as it grows, so a fault is credited with no more than it did in its first few windows.
  void measure(Truth& truth, const History& alone) const {
    Injection& injection = truth.injection;
    const Nanos from = injection.fault.from + (case_.fault->for_good ? span(1, 2) : 0);
    const Nanos until = std::min(injection.fault.until, length_);
    truth.with = performance(alone, from, until);
    truth.without = performance(healthy_, from, until);
    truth.impact = std::min(impact_of(injection, truth.with, truth.without), early_impact(injection, alone, from));
    // While some workers go on without a link or a pair, the job is not stalled, though its outputs may stop.
    if (injection.right.front().at("kind") == "stalled" && alone.last_completion > from) injection.evident = false;
    place_windows(truth);
    if (truth.impact >= kOwedLatencyRatio) truth.allowed.end += windows_to_recover(truth, alone);
  }

  // A backlog harms the job after its fault is over.
  WindowId windows_to_recover(const Truth& truth, const History& alone) const {
    const auto harmed = [&](Nanos from) {
      const Nanos until = from + span(1, 2);
      return until <= length_ && impact_of(truth.injection, performance(alone, from, until),
                                           performance(healthy_, from, until)) >= kOwedLatencyRatio;
    };
    WindowId window = truth.over;
    while (window < window_at(length_) && harmed(window_start(window))) ++window;
    return window - truth.over;
  }

  void place_windows(Truth& truth) const {
    const Injection& injection = truth.injection;
    const Fault& fault = injection.fault;
    const double slowdown = case_.fault->for_good ? 1 : std::max(1.0, throughput_ratio(truth.with, truth.without));
    const double step = std::min(static_cast<double>(job_.step) * slowdown, static_cast<double>(length_));
    const WindowId least_lag = fault.effect == Effect::freeze ? 2 : truth.impact >= 2 ? 3 : 5;
    const WindowId lag = std::max(least_lag, whole_windows(3 * step));
    const WindowId release = std::max<WindowId>(2, window_after(2 * job_.step));

    truth.whole = {window_after(fault.from) + slack_, window_at(std::min(fault.until, length_)) - slack_};
    truth.allowed = {window_at(fault.from) - slack_, truth.over + release};
    if (injection.evident && truth.impact >= kOwedLatencyRatio) {
      truth.owed = {truth.whole.first + lag - 1, truth.whole.end};
    }
  }

  Trial finish(Trace trace) {
    Trial trial{job_.layout, case_.named, trace, std::move(trace), std::move(truths_), window_at(length_), slack_};
    if (!case_.outputs) drop_outputs(trial.recorded);
    if (!case_.records) drop_records(trial.recorded);
    if (case_.condition->distort != nullptr) {
      const auto moment = static_cast<Nanos>(random_.between(0.15, 0.6) * static_cast<double>(length_));
      case_.condition->distort(trial.recorded, {job_.layout, bystander(trial.truths), moment, random_});
    }
    return trial;
  }

  // The last suspect that is neither the victim nor the sender on a faulty link.
  WorkerId bystander(const std::vector<Truth>& truths) const {
    const WorkerId last = job_.suspects.back();
    return truths.empty() || !truths[0].injection.fault.workers[last] ? last : job_.suspects.end()[-2];
  }

  const Case& case_;
  Random random_;
  Job job_;  // its suspects are shuffled, and the first is the victim
  WindowId slack_ = 0;
  Nanos early_ = 0, hold_ = 0, onset_ = 0, length_ = 0;
  History healthy_;
  std::vector<Truth> truths_;
};

}  // namespace

std::optional<Trial> run_trial(const Case& chosen) { return Experiment(chosen).run(); }

}  // namespace holdup::accuracy
