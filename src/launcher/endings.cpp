#include "launcher/endings.hpp"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>

namespace holdup::launcher {
namespace {

using client::Exit;

constexpr std::chrono::minutes kStopTakes{5};
// torchrun kills its ranks 30 s after it has passed a signal on. A program may also take SIGHUP as an order to reload.
constexpr std::chrono::minutes kSupervisorWaits{1};

bool is_fault(int signal) { return signal == SIGSEGV || signal == SIGBUS || signal == SIGILL || signal == SIGFPE; }

// A shell passes a death on as an exit.
Exit exit_by(int status, bool is_stopping) {
  const int as_in_shell = WIFSIGNALED(status) ? client::kSignalled + WTERMSIG(status) : WEXITSTATUS(status);
  return is_stopping && !is_fault(as_in_shell - client::kSignalled) ? Exit::termination
                                                                    : client::exit_with(as_in_shell);
}

}  // namespace

void Endings::note_stop_signal(int signal, Clock::time_point now) {
  if (signal == SIGHUP) {
    stopping_until_ = std::max(stopping_until_, now + kSupervisorWaits);
  } else {
    stopping_until_ = released_until_ = now + kStopTakes;
  }
}

void Endings::note_commands_end(int status, Clock::time_point now) {
  if (WIFEXITED(status)) exited_at_ = now;
  commands_exit_ = exit_by(status, now < stopping_until_);
}

Exit Endings::own_exit(const Recorder& recorder, Clock::time_point now) const {
  const bool follows = now < recorder.first_exit_at + kSupervisorWaits;
  const bool is_stopping = now < stopping_until_ || commands_exit_ == Exit::termination ||
                           (follows && recorder.first_exit == Exit::termination);
  const Exit exit = exit_by(recorder.status.value_or(0), is_stopping);
  if (is_stopping) return exit;
  if (exit == Exit::termination && follows && recorder.first_exit == Exit::failure) return Exit::failure;
  return exit == Exit::success && recorder.account.must_close ? Exit::failure : exit;
}

std::optional<Exit> Endings::exit_of(const Recorder& recorder, Clock::time_point now) const {
  if (recorder.is_command)
    return commands_exit_ == Exit::success && recorder.account.must_close ? Exit::failure : commands_exit_;
  if (!recorder.status) {
    // A shell may succeed though a program that it ran has crashed.
    return commands_exit_ == Exit::success && !recorder.account.is_closed ? Exit::none : commands_exit_;
  }
  const Exit own = own_exit(recorder, now);
  // A parent that crashes may stop its workers on its way out.
  if (commands_exit_ == Exit::failure && !(recorder.is_supervised && recorder.gone_at <= exited_at_))
    return Exit::failure;
  // An elastic job's coordinator knows better why a process was stopped: Dask does that for its memory.
  const bool is_rank = recorder.is_supervised && !recorder.account.identity.launch.is_elastic();
  const bool stands = own == Exit::failure || is_rank || commands_exit_ || now < stopping_until_ ||
                      now >= recorder.gone_at + kEndingTakes;
  return stands ? std::optional(own) : std::nullopt;
}

void note_first_exit(const Recorder& ended, Exit exit, Clock::time_point now, Recorder& other) {
  const wire::Launch& launch = ended.account.identity.launch;
  const bool is_fellow =
      !launch.is_elastic() && other.account.job == ended.account.job && other.account.identity.launch == launch;
  const bool has_one = now < other.first_exit_at + kSupervisorWaits && other.first_exit;
  if (!is_fellow || has_one || (exit != Exit::failure && exit != Exit::termination)) return;
  other.first_exit = exit;
  other.first_exit_at = now;
}

// The silence of a process that should be running pages by itself, and the next launch of a declared job replaces it.
bool is_worth_awaiting(const client::Account& account, Exit exit, bool was_released) {
  const auto has_ended = [](const wire::Life& life) { return life.state == wire::LifeState::ended; };
  return !account.is_unanswered && (exit != Exit::failure || was_released || account.identity.launch.is_elastic() ||
                                    std::ranges::any_of(account.lives, has_ended));
}

}  // namespace holdup::launcher
