#include "launcher/launch.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <iostream>

#include "base/standard_streams.hpp"
#include "client/process/notices.hpp"
#include "launcher/stand_in.hpp"

namespace holdup::launcher {
namespace {

constexpr std::chrono::seconds kReportPatience{2};
constexpr int kCannotExecute = 126, kNotFound = 127;  // as in a shell

[[noreturn]] void execute(std::vector<std::string> words) {
  execvp(words.front().c_str(), pointers_to(words).data());
  const int error = errno;
  std::cerr << "holdup: cannot run '" << words.front() << "': " << std::generic_category().message(error) << '\n';
  _exit(error == ENOENT ? kNotFound : kCannotExecute);
}

void complain(const std::string& problem) {
  if (!problem.empty()) client::Notices("the cluster may not learn how the job ended", false).tell("", problem);
}

// A shell goes on with its loop after Ctrl-C, unless the command that it was waiting for died of that.
bool is_interrupted(const Descriptor& signals) {
  for (signalfd_siginfo signal{}; read(signals.number(), &signal, sizeof signal) > 0;) {
    if (signal.ssi_signo == SIGINT) return true;
  }
  return false;
}

int watch(pid_t command, const Descriptor& signals, const ExitReporter& reporter, Witness& witness) {
  reporter.note_start(command);
  witness.stand_beside(command);
  const int status = StandIn(command, signals, reporter, witness).await_exit();
  witness.take_sightings(true);  // it may still have a Ctrl-C to share
  is_interrupted(signals);       // those were the command's to handle
  complain(reporter.report(status, kReportPatience));
  return end_like(WIFEXITED(status) && is_interrupted(signals) ? W_EXITCODE(0, SIGINT) : status);
}

}  // namespace

int launch(const std::vector<std::string>& arguments, std::size_t first) {
  if (arguments.at(first) == "--") ++first;
  const std::vector<std::string> words(arguments.begin() + static_cast<std::ptrdiff_t>(first), arguments.end());
  if (client::switched_on("HOLDUP_DISABLE")) execute(words);
  Witness::serve_if_one(arguments, first);
  sigset_t all, mask_before;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, &mask_before);
  const sighandler_t on_child_before = std::signal(SIGCHLD, SIG_DFL);
  try {
    const Descriptor signals(
        check_call(above_standard_streams(signalfd, -1, &all, SFD_NONBLOCK | SFD_CLOEXEC), "watch signals"));
    Witness witness(arguments, first);
    const ExitReporter reporter(witness);
    witness.await_start();
    const pid_t launcher = getpid(), command = check_call(fork(), "start a process");
    if (command != 0) return watch(command, signals, reporter, witness);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != launcher) std::raise(SIGKILL);
    reporter.introduce();
  } catch (const Error& error) {  // the job matters more than the word of its end
    complain(error.what());
  }
  std::signal(SIGCHLD, on_child_before);
  sigprocmask(SIG_SETMASK, &mask_before, nullptr);
  execute(words);
}

}  // namespace holdup::launcher
