// Where the time went in one peer's work on one window, so that a late report can be explained from the logs.
//
// The work is a sequence of named steps, which may repeat. It is logged as one line, and only if it ends late or is
// stuck. A job that stays late, or thousands that are late at once, would flood the log, so lines are rationed.
// At the level `debug`, every window has its lines.
#pragma once

#include "assembler/arrivals.hpp"

namespace holdup::assembler {

// In words; empty if nobody is awaited.
std::string describe(const Awaited& awaited);

class StepLog {
 public:
  static constexpr Nanos kLateAfter = kSecond;        // from the window's close
  static constexpr Nanos kStuckAfter = 10 * kSecond;  // of this work, since its last line

  StepLog(cluster::Context& context, std::string job, WindowId window);

  // Ends the step before it. `step` must be a literal.
  void begin(std::string_view step);
  // Names who held up the step under way.
  void waited_for(std::string who) { awaited_ = std::move(who); }
  // `outcome` follows "was", as "sealed" does.
  void end(std::string_view outcome);

 private:
  struct Step {
    std::string_view name;
    Nanos first_at = 0, took = 0;
    int times = 0;
  };

  void end_step();
  void write(std::string_view state);
  bool take_ration();

  cluster::Context& context_;
  std::string job_;
  WindowId window_;
  Nanos since_, told_at_;  // of the step under way, and of the last line
  Nanos stalled_before_;
  std::vector<Step> steps_;  // in the order in which they first began
  std::size_t current_ = 0;
  std::string awaited_;
  std::map<std::string, Nanos> waits_;
};

}  // namespace holdup::assembler
