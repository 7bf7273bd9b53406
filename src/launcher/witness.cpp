#include "launcher/witness.hpp"

#include <dlfcn.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <bit>
#include <csignal>
#include <filesystem>
#include <sstream>

#include "launcher/process.hpp"

namespace holdup::launcher {
namespace {

// Nothing announces that a process has changed its group, or that a parent is suspended.
constexpr std::chrono::milliseconds kFirstLook{5}, kLookEvery{250};
constexpr std::chrono::seconds kAnswerPatience{5};
constexpr const char *kName = "(witness)", *kIdsVariable = "HOLDUP_WITNESS_OF";
constexpr int kRollCall = -1, kSuspending = -2;  // from the launcher, and the first is also the answer

void say(const Descriptor& line, int word, pid_t process = 0) {
  const Witness::Sighting both{word, process};
  send(line.number(), &both, sizeof both, MSG_NOSIGNAL | MSG_DONTWAIT);
}

class Watch {
 public:
  Watch(Descriptor line, pid_t launcher, pid_t command)
      : line_(std::move(line)), launcher_(launcher), command_(command) {}

  void run() {
    sigset_t all;
    sigfillset(&all);
    const Descriptor signals(check_call(signalfd(-1, &all, SFD_NONBLOCK), "watch signals"));
    for (auto pause = kFirstLook;; pause = std::min(2 * pause, kLookEvery)) {
      std::array<pollfd, 2> both{{{line_.number(), POLLIN}, {signals.number(), POLLIN}}};
      await_any(both, Clock::now() + pause);
      const bool is_suspended = launcher_.is_suspended();  // before its word is read, which it sends first
      int word = 0;
      if (recv(line_.number(), &word, sizeof word, MSG_DONTWAIT) == 0) return;
      const bool was_beside = follow_group();
      for (signalfd_siginfo signal{}; read(signals.number(), &signal, sizeof signal) > 0;) {
        const auto sender = static_cast<pid_t>(signal.ssi_pid);
        if (was_beside && sender != launcher_.id()) say(line_, static_cast<int>(signal.ssi_signo), sender);
        if (signal.ssi_code == SI_KERNEL) share_with_pipeline(static_cast<int>(signal.ssi_signo));
      }
      if (word == kRollCall) say(line_, kRollCall);
      if (word == kSuspending) are_both_suspended_ = true;
      if (word != 0) continue;
      keep_in_step(is_suspended);
      if (group_ != launchers_group_ && !is_suspended) say(line_, Witness::kApart);
    }
  }

 private:
  // Returns whether it was in the right group already. It cannot follow into another session.
  bool follow_group() {
    const pid_t group = getpgid(command_.id());
    if (group < 0 || group == std::exchange(group_, group)) return true;
    if (setpgid(0, group) != 0) setpgid(0, 0);
    return false;
  }

  // While the terminal is lent, its keys miss the other processes of the shell's job.
  void share_with_pipeline(int signal) const {
    if ((signal == SIGINT || signal == SIGQUIT) && group_ != launchers_group_ && launchers_group_ == launcher_.id())
      killpg(launchers_group_, signal);
  }

  void keep_in_step(bool is_launcher_suspended) {
    if (!is_launcher_suspended) {
      are_both_suspended_ = false;
    } else if (!std::exchange(are_both_suspended_, true)) {
      kill(command_.id(), SIGSTOP);
      if (!launcher_.is_suspended()) kill(command_.id(), SIGCONT);
    } else if (!command_.is_suspended()) {
      kill(launcher_.id(), SIGCONT);
    }
  }

  const Descriptor line_;
  const Process launcher_, command_;
  const pid_t launchers_group_ = getpgrp();
  pid_t group_ = launchers_group_;  // the command's
  bool are_both_suspended_ = false;
};

void forget_pending_signals() {
  sigset_t all;
  sigfillset(&all);
  for (const timespec at_once{}; sigtimedwait(&all, nullptr, &at_once) > 0;) continue;
}

// So `pkill` finds the witness by the command's words, and not by the launcher's.
void rename_self(const std::vector<std::string>& arguments, std::size_t first) {
  std::size_t own_bytes = 0;
  for (const std::string& word : std::span(arguments).first(first)) own_bytes += word.size() + 1;
  prctl(PR_SET_NAME, kName);
  std::fill_n(program_invocation_name, own_bytes - 1, ' ');
}

// `pidof` and `killall PATH` pick processes by their executable, which is then the loader. Returns if that fails.
void run_again_through_loader(std::vector<std::string> arguments) {
  Dl_info loader{};
  std::error_code error;
  arguments.front() = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error || dladdr(std::bit_cast<void*>(getauxval(AT_BASE)), &loader) == 0) return;
  arguments.insert(arguments.begin(), kName);
  execv(loader.dli_fname, pointers_to(arguments).data());
}

}  // namespace

void Witness::serve_if_one(const std::vector<std::string>& arguments, std::size_t first) {
  const char* const ids = std::getenv(kIdsVariable);
  if (ids == nullptr) return;
  pid_t launcher = 0, command = 0;
  std::istringstream(ids) >> launcher >> command;
  rename_self(arguments, first);
  Watch(Descriptor(Helper::kLine), launcher, command).run();
  _exit(0);
}

pid_t Witness::start() try {
  if (!helper_.start()) return helper_.process;
  helper_.serve([this](Descriptor line, Descriptor /*none*/) {
    say(line, getpid());
    pid_t command = 0;
    if (recv(line.number(), &command, sizeof command, 0) <= 0) return;
    forget_pending_signals();  // the command may not have been there for them
    setenv(kIdsVariable, (std::to_string(launcher_) + ' ' + std::to_string(command)).c_str(), 1);
    run_again_through_loader(arguments_);
    rename_self(arguments_, first_);
    Watch(std::move(line), launcher_, command).run();
  });
} catch (const Error&) {
  return 0;  // then every signal is passed on
}

void Witness::await_start() {
  helper_.far_end = Descriptor();
  if (recv(descriptor(), &helper_.process, sizeof helper_.process, 0) <= 0) helper_.line = Descriptor();
}

void Witness::stand_beside(pid_t command) const { say(helper_.line, command); }

std::vector<Witness::Sighting> Witness::take_sightings(bool to_the_present) {
  to_the_present = to_the_present && !Process(helper_.process).is_suspended();
  const Clock::time_point until = Clock::now() + (to_the_present ? kAnswerPatience : Clock::duration{});
  if (to_the_present) say(helper_.line, kRollCall);
  std::vector<Sighting> sightings;
  for (pollfd line{descriptor(), POLLIN}; helper_.line && await_any({&line, 1}, until);) {
    Sighting sighting;
    if (recv(descriptor(), &sighting, sizeof sighting, 0) <= 0) {
      helper_.line = Descriptor();
    } else if (sighting.signal != kRollCall) {
      sightings.push_back(sighting);
    } else if (to_the_present) {
      break;
    }
  }
  return sightings;
}

bool Witness::expect_suspension() const {
  say(helper_.line, kSuspending);
  return helper_.line && Process(getpid()).is_visible();
}

void Witness::resume() const {
  if (helper_.line) kill(helper_.process, SIGCONT);
}

}  // namespace holdup::launcher
