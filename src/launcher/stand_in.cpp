#include "launcher/stand_in.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <bit>
#include <csignal>
#include <cstdlib>

#include "client/process/account.hpp"
#include "launcher/process.hpp"

namespace holdup::launcher {
namespace {

// A service manager signals its processes one by one, within this.
constexpr std::chrono::milliseconds kSweepTakes{200};

// Has the signal's default action, though it is blocked and may be ignored.
void suffer(int signal) {
  const sighandler_t before = std::signal(signal, SIG_DFL);
  std::raise(signal);
  sigset_t only;
  sigemptyset(&only);
  sigaddset(&only, signal);
  sigprocmask(SIG_UNBLOCK, &only, nullptr);
  sigprocmask(SIG_BLOCK, &only, nullptr);
  std::signal(signal, before);
}

bool is_pending(int signal) {
  sigset_t pending;
  return sigpending(&pending) == 0 && sigismember(&pending, signal) == 1;
}

// As under nohup. The command began so, but may since have installed a handler.
bool is_ignored(int signal, pid_t command) {
  struct sigaction inherited {};
  sigaction(signal, nullptr, &inherited);
  return inherited.sa_handler == SIG_IGN && !Process(command).catches(signal);
}

bool has_been_killed(pid_t child) {
  siginfo_t end{};
  waitid(P_PID, child, &end, WEXITED | WNOHANG | WNOWAIT);
  return end.si_pid == child && end.si_code != CLD_EXITED;
}

// 0 if none has. It is still to be collected.
pid_t ended_child() {
  siginfo_t end{};
  waitid(P_ALL, 0, &end, WEXITED | WNOHANG | WNOWAIT);
  return end.si_pid;
}

bool wants_terminal(int signal) { return signal == SIGTTIN || signal == SIGTTOU; }

bool is_from_terminal(const signalfd_siginfo& signal) {
  return signal.ssi_code == SI_KERNEL && signal.ssi_signo != SIGALRM;
}

}  // namespace

StandIn::StandIn(pid_t command, const Descriptor& signals, const ExitReporter& reporter, Witness& witness)
    : command_(command), signals_(signals), reporter_(reporter), witness_(witness), terminal_(command) {}

int StandIn::await_exit() {
  for (;;) {
    std::array<pollfd, 2> both{{{signals_.number(), POLLIN}, {witness_.descriptor(), POLLIN}}};
    await_any(both, held_.empty() ? std::nullopt : std::optional(held_.front().at + kSweepTakes));
    take_signals();
    while (const pid_t ended = ended_child()) {
      take_signals();  // it may have died of its own sweep
      int status = 0;
      waitpid(ended, &status, 0);
      if (ended == command_) return status;
    }
    pass_on_what_is_due();
    if (held_.empty() && !is_pending(SIGCONT)) follow_suspension();
  }
}

void StandIn::take_signals() {
  for (signalfd_siginfo signal{}; read(signals_.number(), &signal, sizeof signal) > 0;) receive(signal);
  hear_witness(false);
}

void StandIn::receive(const signalfd_siginfo& signal) {
  const auto number = static_cast<int>(signal.ssi_signo);
  const auto sender = static_cast<pid_t>(signal.ssi_pid);
  if (number == SIGCHLD || (sender != 0 && (sender == getpid() || sender == witness_.process()))) return;
  if (wants_terminal(number) && is_from_terminal(signal) && terminal_.take_back()) {
    shares_terminal_ = true;
    kill(0, SIGCONT);
    return;
  }
  // A command that has left a script's group is out of the terminal's reach.
  if (is_from_terminal(signal) && getpgrp() != getpid() && getpgid(command_) != getpgrp()) return;
  if (number == SIGCONT) witness_.resume();
  if (number == SIGCONT && std::getenv("OMPI_COMM_WORLD_RANK") != nullptr) reporter_.note_mpiruns_sigcont(sender);
  note_if_stop(number, sender);
  held_.push_back({signal, Clock::now()});
}

void StandIn::hear_witness(bool to_the_present) {
  const Clock::time_point now = Clock::now(), oldest = held_.empty() ? now : held_.front().at;
  std::erase_if(sighted_, [&](const Arrival& each) { return each.at < oldest - kSweepTakes; });
  for (const auto [signal, sender] : witness_.take_sightings(to_the_present)) {
    if (signal != Witness::kApart) {
      if (getpgid(command_) != getpgrp()) note_if_stop(signal, sender);
      sighted_.push_back({{.ssi_signo = static_cast<std::uint32_t>(signal)}, now});
    } else if (!shares_terminal_ && suspending_signal() == 0 && terminal_.lend()) {
      killpg(command_, SIGCONT);  // one of its processes may have tried to read meanwhile
    }
  }
}

// Only a signal from outside the command is an order to stop. The end of one process may make a supervisor stop them
// all, and that is not what ended this one.
void StandIn::note_if_stop(int signal, pid_t sender) const {
  if (!client::means_stop(signal)) return;
  if (sender == command_ || std::ranges::count(ancestors(sender), command_) > 0) return reporter_.note_sweep();
  if (!is_ignored(signal, command_) && !has_been_killed(command_)) reporter_.note_stop_signal(signal);
}

void StandIn::pass_on_what_is_due() {
  const Clock::time_point due = Clock::now() - kSweepTakes;
  if (!held_.empty() && held_.front().at <= due) hear_witness(true);
  for (; !held_.empty(); held_.pop_front()) {
    const signalfd_siginfo& signal = held_.front().signal;
    const auto twin =
        std::ranges::find(sighted_, signal.ssi_signo, [](const Arrival& each) { return each.signal.ssi_signo; });
    if (twin != sighted_.end() && (signal.ssi_signo != SIGCONT || suspending_signal() == 0)) {
      sighted_.erase(twin);
    } else if (held_.front().at <= due) {
      pass_on(signal);
    } else {
      return;
    }
  }
}

void StandIn::pass_on(const signalfd_siginfo& signal) {
  const auto number = static_cast<int>(signal.ssi_signo);
  const bool is_for_job = is_from_terminal(signal) || number == SIGCONT || number == SIGTSTP;
  if (static_cast<pid_t>(signal.ssi_pid) == command_) {
    if (getppid() != 0) kill(getppid(), number);  // it was meant for the command's parent
  } else if (is_for_job && terminal_.group() != 0) {
    if (number == SIGCONT && !shares_terminal_) terminal_.lend();
    killpg(terminal_.group(), number);
  } else if (signal.ssi_code == SI_QUEUE) {
    sigqueue(command_, number, std::bit_cast<sigval>(signal.ssi_ptr));
  } else {
    kill(command_, number);
  }
}

// 0 unless the command is suspended.
int StandIn::suspending_signal() const {
  siginfo_t state{};
  waitid(P_PID, command_, &state, WSTOPPED | WNOHANG | WNOWAIT);
  return state.si_pid == command_ ? state.si_status : 0;
}

// A shell takes the terminal back when its own child is suspended.
void StandIn::follow_suspension() {
  const int signal = suspending_signal();
  if (signal == 0) return;
  if (wants_terminal(signal) && terminal_.lend()) return static_cast<void>(killpg(command_, SIGCONT));
  if (getpid() == 1 || (!witness_.expect_suspension() && signal == SIGSTOP)) return;
  if (signal == SIGTSTP && terminal_.take_back()) kill(0, signal);  // Ctrl-Z has missed the rest of a pipeline
  suffer(signal);
  // The kernel does not let a terminal suspend a group that has no shell to continue it.
  if (signal == SIGTSTP && !is_pending(SIGCONT) && terminal_.group() != 0) killpg(command_, SIGCONT);
}

// Shells and service managers tell a death by a signal from an exit. A container's first process cannot die of its own.
int end_like(int status) {
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  prctl(PR_SET_DUMPABLE, 0);
  suffer(WTERMSIG(status));
  return client::kSignalled + WTERMSIG(status);
}

}  // namespace holdup::launcher
