#pragma once

#include <deque>

#include "wire/loop.hpp"
#include "wire/task.hpp"

namespace holdup::assembler {

// Lets a few pieces of work begin at a time, in the order in which they came. Hundreds at once would fill the loops
// with their calls, which would time out and be made again. The peers would seem dead, and do each other's turns too.
//
// The backlog of a job that looks harmed goes first. Its steps follow one another, so a place at the front gains it
// little while the others fill every queue. They therefore keep to a few places for as long as it advances.
class Turnstile {
 public:
  // A place, until it is set or its time is up: work that is large or stuck must not hold up other jobs.
  using Pass = wire::Promise<bool>;
  enum class Work { prompt, backlog, harmed_backlog };

  Turnstile(wire::Loop& loop, int places) : loop_(loop), free_places_(places) {}

  wire::Task<Pass> enter(Work work = Work::prompt);
  bool has_line() const;
  // A place is held for a second at most, or longer while every call takes long.
  void note_trip(Nanos usual_trip) { usual_trip_ = usual_trip; }
  // The backlogs of jobs that do not look harmed keep to a few places for the next moment.
  void hold_backlogs();

 private:
  struct Waiter {
    std::uint64_t arrival = 0;
    wire::Promise<bool> turn;
  };

  std::deque<Waiter>& line(Work work) { return lines_[static_cast<std::size_t>(work)]; }
  bool has_place_for(Work work) const;
  void take_place(Work work);
  std::optional<Work> next_in_line();
  wire::Task<> hold(Pass pass, Work work);

  wire::Loop& loop_;
  int free_places_;
  int backlog_places_ = 0;  // that are taken
  Nanos usual_trip_ = 0, yields_until_ = 0;
  std::uint64_t arrivals_ = 0;
  std::array<std::deque<Waiter>, 3> lines_;
  wire::Scope scope_;
};

}  // namespace holdup::assembler
