#include "launcher/terminal_loan.hpp"

#include "base/standard_streams.hpp"

namespace holdup::launcher {

TerminalLoan::TerminalLoan(pid_t command)
    : command_(command), terminal_(above_standard_streams(open, "/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC)) {}

pid_t TerminalLoan::group() const { return getpgrp() == getpid() && getpgid(command_) == command_ ? command_ : 0; }

bool TerminalLoan::lend() {
  borrower_ = group();
  return borrower_ != 0 && hand_over(getpgrp(), borrower_);
}

bool TerminalLoan::take_back() { return borrower_ != 0 && hand_over(borrower_, getpgrp()); }

bool TerminalLoan::hand_over(pid_t from, pid_t to) const {
  return tcgetpgrp(terminal_.number()) == from && tcsetpgrp(terminal_.number(), to) == 0;
}

}  // namespace holdup::launcher
