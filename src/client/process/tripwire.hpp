// Lets peers know that SIGTERM has killed the process (wire/will.hpp), though no code runs after the signal.
//
// Only the signal's default action stops all threads at once. Under any handler the others run on, and may take the end
// of their input for success. So the kernel does the telling, in two steps:
//  1. A thread sleeps in `poll` on a signalfd for SIGTERM. When the process is killed, that call still writes its
//     result before the thread dies. The result is part of the last words. Polling takes no signal from the job.
//  2. The last words wait in a corked socket, which refers to their page and has no copy. The kernel closes the socket
//     after the last thread has died, and so sends them as they are then.
//
// A cork holds for 200 ms, so the shipper queues the words again in its rounds. If any of this fails, a stop reads as a
// crash, and nothing else changes.
#pragma once

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>
#include <utility>

#include "base/descriptor.hpp"
#include "client/delivery/courier.hpp"
#include "wire/runtime.hpp"
#include "wire/will.hpp"

namespace holdup::client {

class Tripwire {
 public:
  Tripwire(wire::Runtime& runtime, std::string job);
  Tripwire(const Tripwire&) = delete;
  ~Tripwire();

  // From any thread, with no lock or allocation. A worker's opening is noted before it can record.
  void note_opening(WorkerId worker);
  void note_vouch();
  void note_loss();
  // The process exits with the status of a stop, and the shipper may be unable to say so.
  void note_stop();
  // The process is about to send itself SIGTERM. The watcher cannot see a signal to another thread, and may miss one
  // that the caller has blocked, as it has in its own handler. A blocked signal is taken for a stop only if the job has
  // changed the signal's action, as it does in order to die. Otherwise the job means to take it, as with `sigwait`.
  void note_raise(bool is_blocked);
  // In a child of fork, which would otherwise keep the connections open after its parent's death.
  void leave_to_parent();

  // On the shipper's thread, with all signals blocked: in each round, and after the last.
  void renew(Courier& courier);
  void disarm();

 private:
  using Action = std::pair<sighandler_t, int>;  // with its flags
  static Action sigterm_action();
  static bool sigterm_has_default_action() { return sigterm_action().first == SIG_DFL; }

  // The connection to one peer that has the will.
  struct Line {
    Descriptor socket;
    wire::Address peer;
    wire::SourceId source = 0;
    bool dialling = false;
    int failures = 0;  // of the latest tries
    Nanos due = 0;     // the next renewal, or the next try at a peer
  };

  void renew(Line& line, Courier& courier);
  void leave_will(Line& line, Courier& courier);
  void arm(Line& line, Descriptor socket);
  void disarm(Line& line);
  bool queue_words(const Line& line);
  bool start_watcher();
  void watch(int signals);
  void forget_old_raises(Nanos now);

  wire::Runtime& runtime_;
  const std::string job_;
  Descriptor file_, dismissal_;       // the second ends the watcher
  wire::LastWords* words_ = nullptr;  // in the file, if there is one
  std::atomic<std::size_t> openings_{0};
  std::thread watcher_;
  std::array<Line, 2> lines_;  // so that a stop is told though one peer fails
  const Nanos began_;
  const pid_t process_ = getpid();  // a child may share the words
  const Action first_action_ = sigterm_action();
  std::atomic<bool> action_has_changed_{false}, job_takes_sigterm_{false};
  std::uint16_t raises_seen_ = 0;
  Nanos raise_seen_at_ = 0;
};

}  // namespace holdup::client
