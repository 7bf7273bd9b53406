#pragma once

#include <deque>

#include "wire/loop.hpp"
#include "wire/task.hpp"

namespace holdup::assembler {

// Lets a few windows into analysis at a time, in the order in which they came. Hundreds at once would fill the loop
// with their questions, the peer would seem dead, and the others would do its turns as well.
class Gate {
 public:
  // A place, until it is set or a second has passed: windows that are large or stuck must not hold up other jobs.
  using Pass = wire::Promise<bool>;

  explicit Gate(wire::Loop& loop) : loop_(loop) {}

  wire::Task<Pass> enter();

 private:
  wire::Task<> hold(Pass pass);

  wire::Loop& loop_;
  int inside_ = 0;
  std::deque<wire::Promise<bool>> line_;
  wire::Scope scope_;
};

}  // namespace holdup::assembler
