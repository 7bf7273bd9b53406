// Decides how each recording process of a command has ended: by its own status if that tells, and else by the
// command's. It does no I/O, and statuses are as `wait` gives them.
#pragma once

#include "client/process/account.hpp"
#include "launcher/helper.hpp"

namespace holdup::launcher {

// What happens within this of the command's end is part of that end: the close of a job, and the exit of a process.
inline constexpr std::chrono::seconds kEndingTakes{30};

// A job handle, as the launcher knows it.
struct Recorder {
  client::Account account;
  bool is_command = false;
  // A process between it and the launcher handles SIGTERM, and so may stop it only to launch it again. torchrun does.
  bool is_supervised = false;
  std::optional<int> status;
  Clock::time_point gone_at;  // when its connection closed
  // Of the first other process of its launch to be stopped or to fail. The rest go because of that.
  std::optional<client::Exit> first_exit;
  Clock::time_point first_exit_at;
  std::optional<client::Exit> told;  // while the command went on
};

class Endings {
 public:
  // The command has been sent a signal that means a stop, from outside.
  void note_stop_signal(int signal, Clock::time_point now);
  // One of its own processes has sent such a signal to them all, as `timeout` and `trap 'kill 0' EXIT` do.
  void note_sweep(Clock::time_point now);
  // It says, as it ends, that it was sent one which the launcher did not see.
  void note_unseen_stop(Clock::time_point now);
  void note_commands_end(int status, Clock::time_point now);

  // Until then, the command may be killed together with whoever could tell of it, so its silence shows no failure.
  Clock::time_point released_until() const { return released_until_; }
  std::optional<client::Exit> commands_exit() const { return commands_exit_; }
  // For a handle whose connection has closed. Nothing while that is still to be seen, which `kEndingTakes` or the
  // command's end may change.
  std::optional<client::Exit> exit_of(const Recorder& recorder, Clock::time_point now) const;
  // For one that was told of: whether the command's end can still change that, and what it has changed it to.
  bool may_amend(const Recorder& recorder, Clock::time_point now) const;
  std::optional<client::Exit> amended_exit(const Recorder& recorder, Clock::time_point now) const;

 private:
  client::Exit own_exit(const Recorder& recorder, Clock::time_point now) const;

  client::Exit exit_under_failure(const Recorder& recorder) const;

  Clock::time_point stopping_until_, released_until_, sweeping_until_;
  bool died_of_sweep_ = false, had_unseen_stop_ = false;
  std::optional<client::Exit> commands_exit_;
};

// One process of a launch has ended so, and `other` has not yet.
void note_first_exit(const Recorder& ended, client::Exit exit, Clock::time_point now, Recorder& other);

// Whether the launcher should stay until the cluster has been told, as its exit may end the process that tells. But
// mpirun blames the rank that exits first, so it does not stay for nothing.
bool is_worth_awaiting(const client::Account& account, client::Exit exit, bool was_released);

}  // namespace holdup::launcher
