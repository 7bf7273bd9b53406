// The launcher has the process id by which others know the command, so it stands in for the command.
//
// A signal that the command has not had too is passed on, after a moment in which the witness may see it. The launcher
// is suspended while the command is, and ends as the command did.
#pragma once

#include <sys/signalfd.h>

#include <deque>

#include "launcher/exit_reporter.hpp"
#include "launcher/terminal_loan.hpp"
#include "launcher/witness.hpp"

namespace holdup::launcher {

class StandIn {
 public:
  // All signals are blocked, and `signals` is their signalfd, which does not wait.
  StandIn(pid_t command, const Descriptor& signals, const ExitReporter& reporter, Witness& witness);

  // Returns the command's status, as `wait` gives it. As a container's first process, it also collects the orphans.
  int await_exit();

 private:
  struct Arrival {
    signalfd_siginfo signal;
    Clock::time_point at;
  };

  void take_signals();
  void receive(const signalfd_siginfo& signal);
  void hear_witness(bool to_the_present);
  void note_if_stop(int signal, pid_t sender) const;
  void pass_on_what_is_due();
  void pass_on(const signalfd_siginfo& signal);
  int suspending_signal() const;
  void follow_suspension();

  const pid_t command_;
  const Descriptor& signals_;
  const ExitReporter& reporter_;
  Witness& witness_;
  TerminalLoan terminal_;
  std::deque<Arrival> held_, sighted_;  // oldest first
  bool shares_terminal_ = false;        // with another process of a pipeline
};

// Dies by the signal that killed the command, or returns the status to exit with.
int end_like(int status);

}  // namespace holdup::launcher
