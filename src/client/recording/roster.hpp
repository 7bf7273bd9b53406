#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>

#include "client/delivery/backlog.hpp"
#include "client/recording/coordination.hpp"
#include "client/recording/recorder.hpp"
#include "client/recording/stopwatch.hpp"
#include "holdup/holdup.h"
#include "wire/statement.hpp"

namespace holdup::client {

// A job's operators, workers, relays and counters in this process: all that its threads share with the shipper, apart
// from the rings themselves. Thread-safe; its lock is never held for long, and recording never takes it.
class Roster {
 public:
  struct Arrivals {
    std::vector<Worker*> workers;
    std::vector<Relay*> relays;
  };

  // 0 chooses an elastic job, the default rings, and a job that is not paced.
  Roster(std::uint32_t workers, std::size_t ring_events, Nanos paced_from = 0);

  // 0 for the empty name, and once there are kMaxOperators.
  segment::OpId add_operator(std::string name);
  std::string_view operator_name(segment::OpId op) const;
  segment::OpId operator_count() const { return operator_count_; }  // with the empty name

  // These are valid until the shipper retires them. Throws Error if the worker is outside the job, already open, or one
  // too many.
  Worker* open_worker(WorkerId id, segment::Names names);
  Relay* open_relay();
  Arrivals take_arrivals();
  void retire(const Worker* worker);
  void retire(const Recorder* recorder, bool keep = false);
  // From now on none is freed before the roster is, since threads may record into one that the shipper has retired.
  void keep_recorders() { keeping_ = true; }
  // That holds too for a worker that is `cut_short`.
  bool has_kept() const { return !kept_.empty(); }

  // As Courier::insist.
  void insist() { insists_ = true; }
  bool insists() const { return insists_; }

  // Before the worker ends.
  void doubt(Worker& worker) { worker.in_doubt = any_in_doubt_ = true; }
  // Takes back the ends that are in doubt by now, and returns whether there were any.
  bool withdraw_ends() {
    withdrawn_at_ = clock_.now();
    return any_in_doubt_.exchange(false);
  }
  Nanos withdrawn_at() const { return withdrawn_at_; }

  Coordination& coordination() { return coordination_; }

  // Returns whether the worker is open, and so was told.
  bool tell(WorkerId id, Told told);
  std::vector<Told> take_told(Worker& worker);
  Stopwatch& runtime_pauses() { return runtime_pauses_; }

  void count(Fate fate, std::uint64_t events) { fates_[static_cast<std::size_t>(fate)].add(events); }  // by the shipper
  holdup_counters counters() const;
  void set_problem(const std::string& problem);
  std::string problem() const;
  bool has_problem() const { return has_problem_; }

  LocalClock& clock() { return clock_; }

 private:
  alignas(kCacheLineBytes) LocalClock clock_;
  const wire::Launch launch_;
  const std::size_t ring_events_;
  const Nanos start_;
  const bool paced_;
  alignas(kCacheLineBytes) std::array<Tally, 3> fates_;
  std::atomic<segment::OpId> operator_count_{1};
  Stopwatch runtime_pauses_;
  std::atomic<bool> any_in_doubt_{false};
  std::atomic<Nanos> withdrawn_at_{0};
  Coordination coordination_{clock_, launch_.is_elastic() && !paced_};
  std::atomic<int> roomy_left_;  // every worker takes one, so it may be negative

  mutable std::mutex mutex_;
  std::deque<std::string> operators_{""};
  std::map<std::string_view, segment::OpId> operator_ids_{{"", 0}};
  std::map<const Recorder*, std::shared_ptr<Recorder>> recorders_;
  std::map<WorkerId, Worker*> latest_;  // until it is retired
  std::atomic<bool> keeping_{false}, insists_{false};
  std::vector<std::shared_ptr<Recorder>> kept_;
  std::optional<RelayLosses> relay_losses_;  // from the first relay on
  Arrivals arrivals_;
  holdup_counters retired_{};
  std::string problem_;
  std::atomic<bool> has_problem_{false};
};

}  // namespace holdup::client
