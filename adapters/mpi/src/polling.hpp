// Tells a loop that only polls, which is waiting, from one that polls between pieces of work.
#pragma once

#include <cstdint>
#include <ctime>
#include <optional>

namespace holdup::mpi {

using Nanos = std::int64_t;

// A streak of failed polls on one thread. It is judged a stretch at a time, in retrospect.
class Polling {
 public:
  struct Stretch {
    Nanos since = 0;
    bool idle = false;
  };

  // Where polls give up the core, losing it is part of waiting.
  explicit Polling(bool polls_yield) : polls_yield_(polls_yield) {}

  bool active() const { return polls_ > 0; }
  // Both return the stretch that ends here, if it is long enough to judge.
  std::optional<Stretch> failed(Nanos entered, Nanos left);
  std::optional<Stretch> end(Nanos entered);
  // Ends it unjudged, for another thread.
  void drop() { polls_ = 0; }

  // Of the last poll. If its thread's CPU time gets that far before the next, the loop is no longer waiting.
  Nanos last_left() const { return last_left_; }
  clockid_t cpu_clock() const { return cpu_clock_; }
  Nanos cpu_when_given_up() const;

 private:
  struct Usage {
    Nanos cpu = 0;
    std::int64_t sleeps = 0;
  };

  static Usage usage();
  std::optional<Stretch> judge(Nanos now);

  // Of this stretch:
  std::int64_t polls_ = 0;
  Nanos since_ = 0, between_polls_ = 0;
  std::optional<Usage> before_;

  clockid_t cpu_clock_{};
  Nanos last_left_ = 0, judged_cpu_ = 0;
  Nanos spare_ = 0;  // CPU time that this streak's sleeps were allowed, and did not take
  bool expect_gaps_ = false;
  bool polls_yield_;
};

}  // namespace holdup::mpi
