// Lives whose state the process's exit may yet revise. A process first unwinds, and may end or abandon its workers and
// close its job as it does. Only then is its status known. A failure takes back the ends that were in doubt, and a
// termination shows that the lives which had just failed were told to stop.
//
// A doubt is about one life. The job's thread raises it as the life ends, and the shipper names the life a little
// later, since only it knows the life's times in the cluster.
#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "wire/statement.hpp"

namespace holdup::client {

struct Worker;

struct Doubt {
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::nanoseconds kLasts{wire::kExitTakes};
  struct Named {
    wire::Life life;
    std::atomic<bool> known{false};  // set once, after `life`
  };

  // Whether an exit that is known now, and gives lives that state, concerns this one and may have been under way then.
  bool is_revised_to(wire::LifeState state) const {
    const wire::LifeState next = has_failed ? wire::LifeState::terminated : wire::LifeState::failed;
    return state == next && Clock::now() - since <= kLasts;
  }

  bool has_failed = false;
  Clock::time_point since = Clock::now();
  std::shared_ptr<Named> named = std::make_shared<Named>();  // it may outlast the handle whose shipper fills it in
};

// Those of one job handle. Thread-safe.
class Doubts {
 public:
  using ByWorker = std::map<WorkerId, Doubt>;

  // Before the worker ends.
  void raise(const Worker& worker);
  // The worker is open again, and that life speaks for it.
  void forget(WorkerId worker);
  // They stand as if they had been raised now.
  void renew();
  // To pass them from a handle that closes to one that is opened for their sake.
  ByWorker take();
  void adopt(ByWorker doubts);
  // The process is exiting, and gives its lives this state. Returns whether that revises any.
  bool revise(wire::LifeState state);

  // The shipper's side. It names a life that is done, if that `awaits_name`, and states the revised that have a name.
  bool awaits_name(const Worker& worker) const;
  void name(const Worker& worker, const wire::Life& life);
  void note_failure(const wire::Life& life);
  std::vector<wire::Life> take_revised();
  bool any_revised() const;

 private:
  void make_room();

  mutable std::mutex mutex_;
  ByWorker raised_;
  std::map<const Worker*, std::shared_ptr<Doubt::Named>> unnamed_;
  std::vector<std::pair<std::shared_ptr<Doubt::Named>, wire::LifeState>> revised_;
};

}  // namespace holdup::client
