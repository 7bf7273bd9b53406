// Lends the terminal to a command that has made a process group of its own, as `timeout` does.
//
// A shell's job leads its group already, so without the launcher that call would have changed nothing, and the command
// would have stayed in the foreground.
#pragma once

#include <sys/types.h>

#include "base/descriptor.hpp"

namespace holdup::launcher {

// SIGTTOU must be blocked.
class TerminalLoan {
 public:
  explicit TerminalLoan(pid_t command);
  TerminalLoan(const TerminalLoan&) = delete;
  ~TerminalLoan() { take_back(); }

  // The command's own group, if it stands for the launcher's, or else 0.
  pid_t group() const;
  // Each returns whether the terminal has changed hands.
  bool lend();
  bool take_back();

 private:
  bool hand_over(pid_t from, pid_t to) const;

  const pid_t command_;
  const Descriptor terminal_;
  pid_t borrower_ = 0;
};

}  // namespace holdup::launcher
