#pragma once

#include "client/delivery/courier.hpp"
#include "peer/node_fixture.hpp"
#include "segment/cutter.hpp"

namespace holdup::peer {

// Simulated peers, and a job that can be given a fault. In every slice each worker works, sends to all the others, and
// waits for theirs. Each has a process of its own, and its events depend on nothing but the fields here, which must be
// set before `launch`. Times are in seconds from the job's start.
class LockStepFixture : public NodeFixture {
 protected:
  static constexpr WorkerId kWorkers = 6;
  static constexpr double kNoTime = 1e6;

  struct Fate {
    double slow_from = kNoTime, slow_until = kNoTime;
    double finishes = kNoTime;   // and the others go on without it
    double freezes = kNoTime;    // and the others wait for it
    double late_from = kNoTime;  // its telemetry is held back from then on
    double late_by = 5;
  };

  void launch() {
    start_ = window_start(window_at(world.now()) + 1);
    at(0);
    for (WorkerId worker = 0; worker < kWorkers; ++worker) members_.emplace_back(*this, worker).tick();
  }
  enum class RunName : std::uint8_t { another, same };
  // The job begins again now, in new processes. Of the fates, only slowness applies to it.
  void relaunch(RunName run = RunName::another) {
    ++launches_;
    run_ += run == RunName::another ? 1 : 0;
    for (Fate& fate : fates) fate = {fate.slow_from, fate.slow_until};
    for (WorkerId worker = 0; worker < kWorkers; ++worker) members_.emplace_back(*this, worker).tick();
  }
  void kill_job() {
    for (Member& member : members_) member.loop.stop();
  }
  void at(double time) { world.run_for(time_of(time) - world.now()); }
  double now() const { return static_cast<double>(world.now() - start_) / kSecond; }
  WindowId first_window() const { return window_at(start_); }
  void cut_off(WorkerId worker) {
    for (const auto& [address, peer] : peers) fabric.cut(address_of(worker), address);
  }

  std::array<Fate, kWorkers> fates;
  std::uint32_t declared = kWorkers;

 private:
  class Member : public Process {
   public:
    Member(LockStepFixture& job, WorkerId id)
        : Process(job, job.address_of(id)),
          job_(job),
          id_(id),
          key_{id, id + 1 + (job.launches_ - 1) * kWorkers},
          slice_(slice_at(job.world.now())),
          courier_(loop, network, {"job", std::to_string(job.run_), job.declared, {"a", "b", "c"}}),
          cutter_(
              key_, {.process = job.address_of(id)}, slice_,
              [](segment::OpId op) -> std::string_view { return op == kWork ? "work" : ""; },
              [this](const Blob& segment) { tell([this, segment] { courier_.submit({segment}); }); }) {
      tell([this, began = slice_start(slice_)] { courier_.open(key_, began); });
    }

    void tick() {
      loop.after(slice_start(slice_ + 1) - job_.world.now(), [this] {
        if (has_come(fate().freezes, slice_)) return loop.stop();
        if (!is_stuck_) record();
        const bool is_last = has_come(fate().finishes, slice_ + 1);
        const Nanos end = slice_start(slice_ + 1);
        is_last ? cutter_.add(end - 1, segment::Kind::end, 0, 0, 0) : cutter_.advance(end);
        tell([this, is_last, end] { is_last ? courier_.close(end - 1) : courier_.cut_through(slice_at(end)); });
        ++slice_;
        if (!is_last) tick();
      });
    }

   private:
    static constexpr segment::OpId kWork = 1;
    static constexpr Nanos kHop = 100 * kMicrosecond;

    const Fate& fate() const { return job_.fates[id_]; }
    bool has_come(double time, SliceId slice) const { return slice_start(slice) >= job_.time_of(time); }
    void tell(std::function<void()> step) {
      loop.after(has_come(fate().late_from, slice_) ? job_.time_of(fate().late_by) - job_.start_ : 0, std::move(step));
    }

    Nanos work_ends(WorkerId worker) const {
      const bool is_slow =
          has_come(job_.fates[worker].slow_from, slice_) && !has_come(job_.fates[worker].slow_until, slice_);
      return slice_start(slice_) + (is_slow ? 60 : 15) * kMillisecond + worker * kMicrosecond;
    }

    void record() {
      using segment::Kind;
      std::map<Nanos, WorkerId> arrivals;
      cutter_.add(slice_start(slice_) + kMicrosecond, Kind::run, kWork, 0, 100);
      Nanos time = work_ends(id_);
      for (WorkerId other = 0; other < kWorkers; ++other) {
        if (other == id_ || has_come(job_.fates[other].finishes, slice_)) continue;
        cutter_.add(time, Kind::send, 0, other, slice_);
        const bool is_frozen = has_come(job_.fates[other].freezes, slice_);
        if (!is_frozen) arrivals[work_ends(other) + kHop] = other;
        is_stuck_ |= is_frozen;
      }
      for (const auto& [arrival, other] : arrivals) {
        if (arrival > time) cutter_.add(std::exchange(time, arrival), Kind::wait, kWork, 0, 0);
        cutter_.add(time, Kind::recv, 0, other, slice_);
      }
      if (!is_stuck_) cutter_.add(time, Kind::output, 0, 0, 0);
      cutter_.add(time, Kind::wait, kWork, 0, 0);
    }

    LockStepFixture& job_;
    WorkerId id_;
    segment::Key key_;
    SliceId slice_;
    client::Courier courier_;
    segment::Cutter cutter_;
    bool is_stuck_ = false;
  };

  wire::Address address_of(WorkerId worker) const {
    return "process" + std::to_string(worker + (launches_ - 1) * kWorkers);
  }
  Nanos time_of(double time) const { return start_ + std::llround(time * 1000) * kMillisecond; }

  Nanos start_ = 0;
  std::uint32_t launches_ = 1, run_ = 1;
  std::deque<Member> members_;
};

}  // namespace holdup::peer
