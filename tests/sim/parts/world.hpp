// Simulated time. Everything in a World runs on the calling thread, and follows from its seed alone.
#pragma once

#include <memory>
#include <random>
#include <vector>

#include "wire/loop.hpp"

namespace holdup::sim {

// The standard distributions differ between libraries, so a seed would too.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t next() { return engine_(); }
  std::uint64_t below(std::uint64_t bound) { return next() % bound; }
  std::int64_t between(std::int64_t least, std::int64_t most) {
    return least + static_cast<std::int64_t>(below(most - least + 1));
  }
  bool one_in(std::uint64_t odds) { return odds != 0 && below(odds) == 0; }  // never, for 0
  template <class Range>
  auto& pick(Range& range) {
    return *std::next(range.begin(), below(range.size()));
  }
  // Mostly near `usual`, with a tail up to fifty times as long.
  Nanos delay(Nanos usual) { return between(usual / 2, usual * (one_in(32) ? 50 : 2)); }

 private:
  std::mt19937_64 engine_;
};

class World {
 public:
  using Callback = wire::Loop::Callback;
  static constexpr Nanos kStart = 1'800'000'000 * kSecond;

  explicit World(std::uint64_t seed) : random(seed) {}

  Nanos now() const { return now_; }
  // Callbacks due at the same time run in the order given.
  void after(Nanos delay, Callback callback) { schedule(delay, nullptr, std::move(callback)); }
  void run_for(Nanos duration);

  Random random;

 private:
  friend class Loop;
  // Whether one process's callbacks may run.
  struct Gate {
    enum class State { open, paused, stopped } state = State::open;
    std::vector<Callback> held;
  };
  struct Due {
    Nanos time = 0;
    std::uint64_t order = 0;
    std::size_t slot = 0;
    bool operator<(const Due& other) const { return std::pair(other.time, other.order) < std::pair(time, order); }
  };

  void schedule(Nanos delay, Gate* gate, Callback callback);

  Nanos now_ = kStart;
  std::uint64_t scheduled_ = 0;
  std::vector<std::unique_ptr<Gate>> gates_;
  std::vector<Due> heap_;
  std::vector<std::pair<Gate*, Callback>> slots_;
  std::vector<std::size_t> free_slots_;
};

// One life of one process. Offloaded work takes effect at one instant, some time after it is handed over.
class Loop final : public wire::Loop {
 public:
  explicit Loop(World& world);
  ~Loop() override { stop(); }

  Nanos now() const override { return world_.now() - origin_; }
  Nanos wall() const override { return world_.now() + clock_error; }
  std::uint64_t random() override { return world_.random.next(); }
  void post(Callback callback) override { after(0, std::move(callback)); }
  void after(Nanos delay, Callback callback) override { world_.schedule(delay, gate_, std::move(callback)); }
  void offload(wire::Lane lane, StreamId stream, Callback work, Callback done) override;

  void hang_disk_for(Nanos duration) { disk_hangs_until_ = now() + duration; }
  void pause();
  void resume();
  void stop();  // for good; may be called from one of its own callbacks
  // For how long the commit lane has work.
  Nanos commit_backlog() const { return commit_lane_free_at_ - now(); }
  bool paused() const { return gate_->state == World::Gate::State::paused; }
  bool stopped() const { return gate_->state == World::Gate::State::stopped; }

  Nanos clock_error = 0;
  Nanos disk_delay = kMillisecond;
  Nanos read_delay = 0;  // is added to that for all but commits
  Nanos analysis_delay = kMillisecond;
  Nanos survey_time = 0;      // if set, surveys take about this long each, one after another
  StreamId light_stream = 0;  // whose surveys are spared that
  std::uint64_t surveys = 0;
  Nanos analysis_time = 0;  // if set, the analysis lane's steps take about this long each, one after another
  Nanos analysed_for = 0;   // the sum of those

 private:
  World& world_;
  World::Gate* gate_;
  Nanos origin_;
  Nanos disk_hangs_until_ = 0, commit_lane_free_at_ = 0, survey_lane_free_at_ = 0, analysis_lane_free_at_ = 0;
};

}  // namespace holdup::sim
