// Sources that return after an outage send their backlogs as fast as a holder takes them. Each turn of its loop would
// then last for hundreds of Puts, and every other call would wait as long. So such Puts queue here, and take no more of
// a turn than all other work does.
#pragma once

#include <deque>

#include "wire/loop.hpp"
#include "wire/task.hpp"

namespace holdup::holder {

class BacklogLine {
 public:
  explicit BacklogLine(wire::Loop& loop) : loop_(loop) {}

  // The caller's work up to its next wait is timed.
  wire::Promise<bool> await_turn();

 private:
  wire::Task<> serve();

  wire::Loop& loop_;
  std::deque<wire::Promise<bool>> waiting_;
  bool serving_ = false;
  wire::Scope scope_;
};

}  // namespace holdup::holder
