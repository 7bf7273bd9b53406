#pragma once

#include <deque>

#include "wire/loop.hpp"
#include "wire/task.hpp"

namespace holdup::assembler {

// Lets a few pieces of work begin at a time, in the order in which they came. Hundreds at once would fill the loops
// with their calls, which would time out and be made again. The peers would seem dead, and do each other's turns too.
class Turnstile {
 public:
  // A place, until it is set or its time is up: work that is large or stuck must not hold up other jobs.
  using Pass = wire::Promise<bool>;

  Turnstile(wire::Loop& loop, int places) : loop_(loop), free_places_(places) {}

  wire::Task<Pass> enter();
  bool has_line() const { return !line_.empty(); }
  // A place is held for a second at most, or longer while every call takes long.
  void note_trip(Nanos usual_trip) { usual_trip_ = usual_trip; }

 private:
  wire::Task<> hold(Pass pass);

  wire::Loop& loop_;
  int free_places_;
  Nanos usual_trip_ = 0;
  std::deque<wire::Promise<bool>> line_;
  wire::Scope scope_;
};

}  // namespace holdup::assembler
