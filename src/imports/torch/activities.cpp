#include "imports/torch/activities.hpp"

#include <algorithm>
#include <optional>

namespace holdup::imports::torch {
namespace {

using Operator = Activities::Operator;

// Shorter gaps are the cost of going from one operator to the next.
constexpr Nanos kLeastGap = 20 * kMicrosecond;

template <class T>
void sort_by_start(std::vector<T>& spans) {
  std::ranges::stable_sort(spans, {}, [](const Span& span) { return std::pair(span.from, -span.to); });
}

// The last of the sorted spans that starts no later than `time`.
template <class T>
const T* last_started(const std::vector<T>& spans, Nanos time) {
  const auto after = std::ranges::upper_bound(spans, time, {}, &Span::from);
  return after == spans.begin() ? nullptr : &*std::prev(after);
}

std::vector<Span> host_gaps(const std::vector<Operator>& operators, Span extent) {
  std::vector<Span> gaps;
  std::vector<const Operator*> open;
  Nanos since = extent.from;
  bool has_launched = false;
  const auto pass = [&](Nanos time) {
    const bool computes = !open.empty() && open.back()->kind == Operator::Kind::computes && !has_launched;
    if (time - since >= kLeastGap && !computes) gaps.push_back({since, time});
    since = std::max(since, time);
  };
  const auto close_until = [&](Nanos time) {
    for (; !open.empty() && open.back()->to <= time; open.pop_back()) {
      pass(open.back()->to);
      has_launched = open.back()->kind == Operator::Kind::launches;
    }
    pass(time);
    has_launched = false;
  };
  for (const Operator& next : operators) {
    close_until(next.from);
    open.push_back(&next);
  }
  close_until(extent.to);
  return gaps;
}

std::vector<Span> device_gaps(const std::vector<Activities::Kernel>& kernels, Span extent) {
  std::vector<Span> gaps;
  Nanos since = extent.from;
  for (const Span& kernel : kernels) {
    if (kernel.from - since >= kLeastGap) gaps.push_back({since, kernel.from});
    since = std::max(since, kernel.to);
  }
  gaps.push_back({since, extent.to});
  return gaps;
}

// A little work between two longer gaps does not part them, as when an earlier bucket of gradients is copied back.
Span longest_gap_in(const Span& call, const std::vector<Span>& gaps) {
  Span longest{call.from, call.from}, latest = longest;
  for (auto gap = std::ranges::upper_bound(gaps, call.from, {}, &Span::to); gap != gaps.end() && gap->from < call.to;
       ++gap) {
    const Span overlap{std::max(gap->from, call.from), std::min(gap->to, call.to)};
    if (const Nanos work = overlap.from - latest.to; 2 * work >= latest.length()) {
      latest = overlap;
    } else if (2 * work < overlap.length()) {
      latest.to = overlap.to;
    }
    if (latest.length() > longest.length()) longest = latest;
  }
  return longest;
}

// Makes the phases reach `until`.
void extend(std::vector<PhaseSpan>& phases, Nanos start, Nanos until, Phase phase) {
  const Nanos from = phases.empty() ? start : phases.back().to;
  if (until <= from) return;
  if (phases.empty() || phases.back().phase != phase) phases.push_back({{from, until}, phase});
  phases.back().to = until;
}

// Most programs do not mark their forward pass, so it is whatever leads up to a backward pass.
std::vector<PhaseSpan> host_phases(const Activities& activities, Span extent) {
  const bool shows_passes = std::ranges::any_of(activities.phases, [](const PhaseSpan& span) {
    return span.phase == Phase::forward || span.phase == Phase::backward;
  });
  const Phase unmarked = shows_passes ? Phase::other : Phase::compute;
  std::vector<PhaseSpan> phases;
  for (const PhaseSpan& next : activities.phases) {
    Phase between = next.phase == Phase::backward ? Phase::forward : unmarked;
    if (!phases.empty() && phases.back().phase == next.phase && next.phase != Phase::loader) {
      const Operator* latest = last_started(activities.operators, next.from - 1);
      if (next.phase == Phase::forward || latest == nullptr || latest->from < phases.back().to) between = next.phase;
    }
    extend(phases, extent.from, next.from, between);
    extend(phases, extent.from, next.to, next.phase);
  }
  extend(phases, extent.from, extent.to, unmarked);
  return phases;
}

class Device {
 public:
  explicit Device(const Activities& activities) : launches_(activities.launches) {
    for (const Activities::Kernel& kernel : activities.kernels) {
      if (const std::optional<Nanos> time = launch_time(kernel.launch)) queue_.push_back({*time, kernel.to});
    }
    sort_by_start(queue_);
    for (std::size_t i = 1; i < queue_.size(); ++i) queue_[i].to = std::max(queue_[i].to, queue_[i - 1].to);
  }

  std::optional<Nanos> launch_time(std::int64_t id) const {
    const auto found = std::ranges::lower_bound(launches_, id, {}, &Activities::Launch::id);
    return found != launches_.end() && found->id == id ? std::optional(found->time) : std::nullopt;
  }
  // When it had done all that the host had asked for by `time`.
  Nanos reaches(Nanos time) const {
    const Span* last = last_started(queue_, time);
    return last == nullptr ? time : std::max(time, last->to);
  }

 private:
  const std::vector<Activities::Launch>& launches_;
  std::vector<Span> queue_;  // from each launch to the end of all kernels so far
};

int step_at(const std::vector<Step>& steps, Nanos time) {
  const Step* step = last_started(steps, time);
  return step == nullptr ? kUnknown : step->number;
}

std::vector<Call> device_calls(const Activities& activities, const Device& device) {
  std::vector<Call> calls;
  for (auto [call, launch] : activities.device_calls) {
    const std::optional<Nanos> time = device.launch_time(launch);
    const Call* request = time ? last_started(activities.requests, *time) : nullptr;
    if (request != nullptr && request->to >= *time && call.group == kUnknown)
      std::tie(call.kind, call.name) = std::tie(request->kind, request->name);
    if (time) call.step = step_at(activities.steps, *time);
    if (activities.launches.empty()) call.step = step_at(activities.device_steps, call.to);
    calls.push_back(call);
  }
  return calls;
}

std::vector<Call> host_calls(const Activities& activities) {
  std::vector<Call> calls = activities.host_calls;
  for (Call& call : calls) {
    const Call* request = last_started(activities.requests, call.from);
    if (request != nullptr && request->to >= call.from && request->kind == call.kind) call.peer = request->peer;
    call.step = step_at(activities.steps, call.from);
  }
  return calls;
}

}  // namespace

void make_timeline(Activities activities, Span extent, Profile& profile) {
  sort_by_start(activities.operators);
  sort_by_start(activities.phases);
  sort_by_start(activities.steps);
  sort_by_start(activities.device_steps);
  sort_by_start(activities.requests);
  sort_by_start(activities.kernels);
  std::ranges::stable_sort(activities.launches, {}, &Activities::Launch::id);

  profile.on_device =
      !activities.device_calls.empty() || (activities.host_calls.empty() && !activities.kernels.empty());
  if (!profile.on_device) activities.kernels.clear();
  const Device device(activities);
  profile.calls = profile.on_device ? device_calls(activities, device) : host_calls(activities);
  sort_by_start(profile.calls);
  const std::vector<Span> gaps =
      profile.on_device ? device_gaps(activities.kernels, extent) : host_gaps(activities.operators, extent);
  for (Call& call : profile.calls) call.idle = longest_gap_in(call, gaps);
  if (!activities.kernels.empty()) {
    std::vector<Activities::Kernel> all = activities.kernels;
    for (const Call& call : profile.calls) all.push_back({{call.from, call.to}});
    sort_by_start(all);
    profile.device_idle = device_gaps(all, extent);
  }

  profile.whole = extent;
  for (const PhaseSpan& span : host_phases(activities, extent))
    extend(profile.phases, extent.from, device.reaches(span.to), span.phase);
  // A profiler that is stopped right after `step()` leaves the stub of another step.
  std::vector<Step>& steps = activities.steps;
  if (steps.size() > 1 && steps.back().length() < steps.front().length() / 20) steps.pop_back();
  if (steps.empty()) steps.push_back({extent});
  Nanos from = extent.from;
  for (const Step& step : steps) {
    const Nanos to = &step == &steps.back() ? extent.to : std::max(from, device.reaches(step.to));
    profile.steps.push_back({{from, to}, step.number});
    from = to;
  }
}

}  // namespace holdup::imports::torch
