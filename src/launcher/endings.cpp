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
// torchrun tries for ten minutes to launch again the ranks that it has stopped.
constexpr std::chrono::minutes kRelaunchTakes{15};

bool is_fault(int signal) { return signal == SIGSEGV || signal == SIGBUS || signal == SIGILL || signal == SIGFPE; }

// A shell passes a death on as an exit.
Exit exit_by(int status, bool is_stopping) {
  const int as_in_shell = WIFSIGNALED(status) ? client::kSignalled + WTERMSIG(status) : WEXITSTATUS(status);
  return is_stopping && !is_fault(as_in_shell - client::kSignalled) ? Exit::termination
                                                                    : client::exit_with(as_in_shell);
}

bool has_ended(const wire::Life& life) { return life.state == wire::LifeState::ended; }

}  // namespace

void Endings::note_stop_signal(int signal, Clock::time_point now) {
  if (signal == SIGHUP) {
    stopping_until_ = std::max(stopping_until_, now + kSupervisorWaits);
  } else {
    stopping_until_ = released_until_ = now + kStopTakes;
  }
}

void Endings::note_sweep(Clock::time_point now) { sweeping_until_ = now + kSupervisorWaits; }

void Endings::note_unseen_stop(Clock::time_point now) {
  if (now < std::max(stopping_until_, sweeping_until_)) return;  // the launcher did see it
  had_unseen_stop_ = true;
  stopping_until_ = now + kSupervisorWaits;
}

void Endings::note_commands_end(int status, Clock::time_point now) {
  const Exit exit = exit_by(status, now < stopping_until_);
  died_of_sweep_ = exit == Exit::termination && now >= stopping_until_ && now < sweeping_until_;
  commands_exit_ = died_of_sweep_ ? Exit::failure : exit;
}

// A parent that fails may stop its workers on its way out. One that dies of that has lost its status, and has failed
// only those that had not finished.
Exit Endings::exit_under_failure(const Recorder& recorder) const {
  const client::Account& account = recorder.account;
  const Exit own = recorder.status ? exit_by(*recorder.status, false) : Exit::none;
  const bool has_finished = account.is_closed ? own != Exit::failure && std::ranges::all_of(account.lives, has_ended)
                                              : own == Exit::success && !account.must_close;
  return died_of_sweep_ && has_finished ? Exit::success : Exit::failure;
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
  if (commands_exit_ == Exit::failure) return exit_under_failure(recorder);
  if (recorder.is_command)
    return commands_exit_ == Exit::success && recorder.account.must_close ? Exit::failure : commands_exit_;
  if (!recorder.status) {
    // A shell may succeed though a program that it ran has crashed.
    return commands_exit_ == Exit::success && !recorder.account.is_closed ? Exit::none : commands_exit_;
  }
  const Exit own = own_exit(recorder, now);
  // An elastic job's coordinator knows better why a process was stopped: Dask does that for its memory.
  const bool is_rank = recorder.is_supervised && !recorder.account.identity.launch.is_elastic();
  const bool stands = own == Exit::failure || is_rank || commands_exit_ || now < stopping_until_ ||
                      now >= recorder.gone_at + kEndingTakes;
  return stands ? std::optional(own) : std::nullopt;
}

bool Endings::may_amend(const Recorder& recorder, Clock::time_point now) const {
  if (recorder.gone_at < stopping_until_ && !had_unseen_stop_) return false;
  return now <= recorder.gone_at + (recorder.told == Exit::termination ? kRelaunchTakes : kEndingTakes);
}

std::optional<Exit> Endings::amended_exit(const Recorder& recorder, Clock::time_point now) const {
  if (!may_amend(recorder, now)) return std::nullopt;
  if (recorder.told == Exit::failure) {
    const bool was_stopped = had_unseen_stop_ && own_exit(recorder, now) == Exit::termination;
    return was_stopped ? std::optional(Exit::termination) : std::nullopt;
  }
  const bool has_failed = commands_exit_ == Exit::failure && exit_under_failure(recorder) == Exit::failure;
  return has_failed ? std::optional(Exit::failure) : std::nullopt;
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
  return !account.is_unanswered &&
         (exit != Exit::failure || was_released || account.was_told || account.identity.launch.is_elastic() ||
          std::ranges::any_of(account.lives, has_ended));
}

}  // namespace holdup::launcher
