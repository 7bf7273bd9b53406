#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <iostream>

#include "cli/command.hpp"
#include "cli/exit_reporter.hpp"
#include "cli/terminal.hpp"
#include "client/process/launcher_link.hpp"
#include "client/process/notices.hpp"

namespace holdup::cli::run_command {
namespace {

constexpr std::chrono::seconds kReportPatience{2};
constexpr int kCannotExecute = 126, kNotFound = 127;  // as in a shell

[[noreturn]] void execute(std::vector<std::string> words) {
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  execvp(arguments.front(), arguments.data());
  const int error = errno;
  std::cerr << "holdup: cannot run '" << printable(words.front()) << "': " << std::generic_category().message(error)
            << '\n';
  _exit(error == ENOENT ? kNotFound : kCannotExecute);
}

// Job control is left to the shell, which signals the whole process group.
sigset_t signals_to_pass_on() {
  sigset_t signals;
  sigfillset(&signals);
  for (const int signal : {SIGTSTP, SIGTTIN, SIGTTOU, SIGCONT}) sigdelset(&signals, signal);
  return signals;
}

// As under nohup.
bool is_ignored(int signal) {
  struct sigaction action {};
  sigaction(signal, nullptr, &action);
  return action.sa_handler == SIG_IGN;
}

// A terminal signals its whole foreground group, but tells only the session's leader that it has hung up.
bool has_reached(pid_t child, const siginfo_t& signal) {
  const bool is_hang_up = signal.si_signo == SIGHUP && getsid(0) == getpid();
  return signal.si_code == SI_KERNEL && signal.si_signo != SIGALRM && !is_hang_up && getpgid(child) == getpgrp();
}

// The end of one process may make a supervisor stop them all, and that is not what ended this one.
bool has_been_killed(pid_t child) {
  siginfo_t end{};
  waitid(P_PID, child, &end, WEXITED | WNOHANG | WNOWAIT);
  return end.si_pid == child && end.si_code != CLD_EXITED;
}

// As a container's first process, this also collects the orphans.
int await_exit(pid_t child, const sigset_t& signals, const ExitReporter& reporter) {
  for (siginfo_t signal{};;) {
    const int number = sigwaitinfo(&signals, &signal);
    if ((number == SIGHUP || number == SIGINT || number == SIGTERM) && !is_ignored(number) && !has_been_killed(child))
      reporter.note_stop_signal(number);
    if (number > 0 && number != SIGCHLD && !has_reached(child, signal)) kill(child, number);
    int status = 0;
    for (pid_t ended = 0; number == SIGCHLD && (ended = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (ended == child) return status;
    }
  }
}

// Shells and service managers tell a death by a signal from an exit. A container's first process cannot die of its own.
int end_like(int status) {
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  const int number = WTERMSIG(status);
  prctl(PR_SET_DUMPABLE, 0);
  std::signal(number, SIG_DFL);
  std::raise(number);
  sigset_t only;
  sigemptyset(&only);
  sigaddset(&only, number);
  sigprocmask(SIG_UNBLOCK, &only, nullptr);
  return client::kSignalled + number;
}

void complain(const std::string& problem) {
  if (!problem.empty()) client::Notices("the cluster may not learn how the job ended", false).tell("", problem);
}

int run(const std::vector<std::string>& words) {
  if (client::switched_on("HOLDUP_DISABLE")) execute(words);
  const sigset_t signals = signals_to_pass_on();
  sigset_t mask_before;
  sigprocmask(SIG_BLOCK, &signals, &mask_before);
  const sighandler_t on_child_before = std::signal(SIGCHLD, SIG_DFL);
  const auto become_command = [&] {
    std::signal(SIGCHLD, on_child_before);
    sigprocmask(SIG_SETMASK, &mask_before, nullptr);
    execute(words);
  };
  try {
    const ExitReporter reporter;
    const pid_t launcher = getpid(), child = check_call(fork(), "start a process");
    if (child == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      if (getppid() != launcher) std::raise(SIGKILL);
      setenv(client::kLauncherVariable, reporter.name().c_str(), 1);
      become_command();
    }
    const int status = await_exit(child, signals, reporter);
    complain(reporter.report(child, status, kReportPatience));
    return end_like(status);
  } catch (const Error& error) {  // the job matters more than the word of its end
    complain(error.what());
    become_command();
    return kExitError;
  }
}

Command::Action setup(CLI::App& app) {
  app.add_option("COMMAND", "The program and its arguments, after --")->required()->expected(1, -1)->allow_extra_args();
  app.positionals_at_end();
  app.footer(
      R"(It passes signals on, tells the cluster how the command ended, and ends as the command did. It speaks for every
process of the command on this machine that records, and needs no settings of its own.

A stop by SIGHUP, SIGINT or SIGTERM then pages nobody, while a crash, a failing exit or the loss of the machine does.
If the cluster does not answer, it waits for 2 s.

Examples:
  holdup run -- python train.py
  mpirun -n 8 holdup run -- lmp -in in.melt)");
  // CLI11 would take a word in brackets for a list.
  return [] {
    const auto first = Command::arguments.begin() + (Command::arguments.at(2) == "--" ? 3 : 2);
    return run({first, Command::arguments.end()});
  };
}

const Command command("run", "Run a job's process, and tell the cluster how it ends", setup);

}  // namespace
}  // namespace holdup::cli::run_command
