// A rank's timeline. Every blocking call ends in one run, whether or not it had to wait, so that ranks which do the
// same have the same number of runs, and their times can be compared. Which tests succeed depends on who is ahead, so
// they divide a rank's work as little as they can.
#pragma once

#include <pthread.h>

#include "call_sites.hpp"
#include "client/recording/recorder.hpp"
#include "communicator.hpp"
#include "hidden_work.hpp"
#include "lead_thread.hpp"
#include "open_mpi.hpp"
#include "polling.hpp"

namespace holdup::mpi {

// What a rank waits for.
struct Cause {
  enum class Kind : std::uint8_t { anything, worker, group };
  bool operator==(const Cause&) const = default;

  Kind kind = Kind::anything;
  std::uint32_t peer = 0;  // a worker or a group
  std::uint64_t seq = 0;   // the group's round; or the worker's message, if that is known
  std::uint32_t ch = 0;    // of that message
};

// What a wait for either of two is for.
inline Cause either(const Cause& a, const Cause& b) {
  if (a == b) return a;
  const bool one_worker = a.kind == Cause::Kind::worker && b.kind == a.kind && b.peer == a.peer;
  return one_worker ? Cause{a.kind, a.peer} : Cause{};
}

// Not thread-safe. Where they may be concurrent, calls of other threads than the lead add messages, but no waits or
// runs.
class Activity {
 public:
  // `alone` is a communicator of this rank only.
  Activity(holdup_job* job, holdup_worker* worker, std::shared_ptr<Communicator> alone, bool polls_yield)
      : job_(job), worker_(worker), sites_(job), alone_(std::move(alone)), polling_(polls_yield) {}

  Nanos now() const { return holdup_now(job_); }
  bool follows_thread(pthread_t thread = pthread_self()) const { return !is_concurrent() || lead_.is(thread); }
  bool waiting() const { return waiting_ && follows_thread(); }
  bool polling() const { return polling_.active(); }
  Nanos waiting_since() const { return waiting_since_; }
  // Only differences mean anything: how long the rank was not waiting between two times.
  Nanos worked(Nanos time) const { return (waiting_ ? waiting_since_ : time) - waited_; }

  // Before and after all else that a call does here, so that the wait of a polling loop ends if that gives up.
  void take_back_worker() {
    if (lapse().take_back()) note_lapse();
  }
  void lend_worker() {
    if (waiting_ && polling_.active()) lend_until_work();
  }
  // For every call, where they may be concurrent.
  void note_call();
  void send(Nanos time, const Message& message);
  // Ends a wait, as the message that woke the rank.
  void take(Nanos time, const Message& message);
  void block(Nanos time, Site site, const Cause& cause);
  // The same for the thread that is followed, from any thread. By default the wait begins now.
  void block_followed(std::optional<Nanos> since, Site site, const Cause& cause);
  void run(Nanos time, Site site);
  Site running_site() const { return running_site_; }
  // Whether a test has completed a request that the program keeps here, since this run began. If another does, the
  // program has gone round its loop with no call that blocks.
  bool has_tested(const void* place) const;
  void note_tested(const void* place);
  // The rank entered the collective at `time` and was not held there, so other members may depend on it but it
  // depends on none of them. That is said by a wait of no length in a collective of its own. A run follows.
  void pass(Nanos time, Site site, const Cause& collective);

  void poll_failed(Nanos entered, Site site, const Cause& cause, const Sought& sought);
  // For every call but a failed poll. If the rank was polling until now, its wait stays open.
  void stop_polling(Nanos entered, const Sought& sought = {});
  // For a call that does not block.
  void proceed(Nanos entered);

 private:
  client::Lapse& lapse() { return reinterpret_cast<client::Worker*>(worker_)->lapse; }
  Nanos waited(Nanos time) const { return time - worked(time); }
  void lend_until_work();
  void note_lapse();
  void wake(Nanos time);
  void apply(const std::optional<Polling::Stretch>& stretch);

  holdup_job* job_;
  holdup_worker* worker_;
  CallSites sites_;
  std::shared_ptr<Communicator> alone_;
  LeadThread lead_;
  HiddenWork hidden_work_;

  bool waiting_ = false;
  Nanos waiting_since_ = 0, waited_ = 0;
  Cause cause_;
  Site running_site_ = nullptr;
  std::vector<const void*> tested_;  // in this run
  Polling polling_;
  Site poll_site_ = nullptr, wait_site_ = nullptr;
  Cause poll_cause_;
};

}  // namespace holdup::mpi
