#pragma once

#include "client/delivery/courier.hpp"
#include "segment/cutter.hpp"
#include "sim/oracle.hpp"
#include "sim/wiretap.hpp"

namespace holdup::sim {

// One process of a job: a few workers, and the real courier. It writes all that it does into the job's history, and
// dies when it is destroyed.
//
// The workers form a ring, or pairs if the job is elastic, and each message is received in the slice after it was sent,
// so every window's analysis has to look into the one before.
class Source {
 public:
  Source(Stage& stage, History& history, const wire::Address& address, client::Courier::Options options,
         const std::vector<WorkerId>& workers, Nanos lateness = 0);
  ~Source() { process_.stopped = stage_.world.now(); }

  // Begins a life of the worker, unless it has one. One that is `idle` records no events.
  void open(WorkerId worker, bool idle = false);
  // The worker ends as its open slice does.
  void end(WorkerId worker) { ending_.insert(worker); }
  void end_now(WorkerId worker);
  // The worker stops at once, with no end.
  void abandon(WorkerId worker);
  // Its last life, if that has ended, turns out to have failed.
  void take_back(WorkerId worker);
  // As the calls of a coordinator. A process that finishes stops all that it still vouches for.
  void coordinate();
  void vouch(WorkerId first, std::uint32_t count = 1, bool adopted = false);
  void dismiss(WorkerId first, wire::Dismissal dismissal);
  // All end, and the process exits once it has delivered them.
  void finish() {
    catch_up();
    finishing_ = true;
  }

  std::vector<WorkerId> running() const;
  bool done() const { return closed_ && courier_.idle(); }
  const std::string& problem() const { return courier_.problem(); }
  const wire::Address& address() const { return process_.address; }
  const History::Process& process() const { return process_; }

  Loop loop;
  Nanos lateness;  // for how long it keeps everything from its courier

 private:
  struct Running {
    History::Life& life;
    segment::Cutter cutter;
    bool idle = false;
  };

  // The present, or the end of the open slice if the process has been too slow to cut that.
  Nanos now() const { return std::min(loop.wall(), slice_start(slice_ + 1) - 1); }
  void tick();
  void catch_up();
  void cut_slice();
  // The events of the open slice. Returns the time of the last.
  Nanos record(Running& running, Nanos until);
  // It ends at that time, or else with its last event.
  void stop(WorkerId worker, std::optional<Nanos> time);
  void submit();
  // Steps keep their order when the lateness changes.
  void hold_back(std::function<void()> step);

  Stage& stage_;
  History& history_;
  History::Process& process_;
  Wiretap network_;
  client::Courier courier_;
  Incarnation first_incarnation_;
  std::map<WorkerId, Running> running_;
  std::map<WorkerId, std::vector<History::Life*>> lives_;
  std::set<WorkerId> ending_;
  std::map<WorkerId, History::Vouch*> vouches_;  // that stand
  std::vector<Blob> cut_;
  SliceId slice_;  // the open one
  std::deque<std::function<void()>> held_;
  Nanos held_until_ = 0;
  bool finishing_ = false, closed_ = false;
};

}  // namespace holdup::sim
