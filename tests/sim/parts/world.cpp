#include "sim/parts/world.hpp"

#include <algorithm>

namespace holdup::sim {

void World::schedule(Nanos delay, Gate* gate, Callback callback) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::size_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = {gate, std::move(callback)};
  heap_.push_back({now_ + std::max<Nanos>(delay, 0), scheduled_++, slot});
  std::push_heap(heap_.begin(), heap_.end());
}

void World::run_for(Nanos duration) {
  const Nanos end = now_ + duration;
  while (!heap_.empty() && heap_.front().time <= end) {
    std::pop_heap(heap_.begin(), heap_.end());
    const Due due = heap_.back();
    heap_.pop_back();
    now_ = due.time;
    auto [gate, callback] = std::exchange(slots_[due.slot], {});
    free_slots_.push_back(due.slot);
    if (gate == nullptr || gate->state == Gate::State::open) {
      callback();
    } else if (gate->state == Gate::State::paused) {
      gate->held.push_back(std::move(callback));
    }
  }
  now_ = end;
}

Loop::Loop(World& world)
    : world_(world),
      gate_(world.gates_.emplace_back(std::make_unique<World::Gate>()).get()),
      origin_(world.now() - world.random.between(kSecond, 100'000 * kSecond)) {}

void Loop::offload(wire::Lane lane, StreamId stream, Callback work, Callback done) {
  Nanos delay = world_.random.delay(lane >= wire::Lane::survey ? analysis_delay : disk_delay);
  if (lane < wire::Lane::survey) delay += std::max<Nanos>(disk_hangs_until_ - now(), 0);
  if (lane == wire::Lane::disk) delay += read_delay;
  const auto queue_on = [&](Nanos& free_at, Nanos length) {
    free_at = std::max(free_at, now()) + length;
    delay = free_at - now();
  };
  if (lane == wire::Lane::commit) queue_on(commit_lane_free_at_, delay);
  if (lane == wire::Lane::survey) {
    ++surveys;
    if (survey_time > 0 && (light_stream == 0 || stream != light_stream))
      queue_on(survey_lane_free_at_, world_.random.between(survey_time / 2, survey_time * 3 / 2));
  }
  if (lane == wire::Lane::analysis && analysis_time > 0) {
    const Nanos length = world_.random.between(analysis_time / 2, analysis_time * 3 / 2);
    queue_on(analysis_lane_free_at_, length);
    after(delay, [this, length] { analysed_for += length; });
  }
  after(delay, [this, work = std::move(work), done = std::move(done)]() mutable {
    work();
    after(world_.random.delay(20 * kMicrosecond), std::move(done));
  });
}

void Loop::pause() {
  if (!stopped()) gate_->state = World::Gate::State::paused;
}

void Loop::resume() {
  if (!paused()) return;
  gate_->state = World::Gate::State::open;
  for (Callback& callback : std::exchange(gate_->held, {})) post(std::move(callback));
}

void Loop::stop() {
  gate_->state = World::Gate::State::stopped;
  gate_->held.clear();
}

}  // namespace holdup::sim
