// Where a job's input comes from, and how it is spread over workers.
#pragma once

#include "../world.hpp"

namespace holdup::accuracy::grammar {

// Batches or requests for one source, at a pace that Effect::input changes.
class Input {
 public:
  // `gap` is the nominal time between two. They come evenly if `smooth`, and otherwise at random.
  Input(Worker& worker, double gap, bool smooth);

  // When the next may come. It is an input's own time, and falls behind the clock under a backlog.
  Nanos next() const { return next_; }
  // Moves past `next`, and returns the records that came then, if any did.
  std::optional<std::uint32_t> take();
  double level_at(Nanos time) const;
  void note_backlog() const;

 private:
  Worker& worker_;
  Random random_;  // a stream of its own, so that a fault does not change the input
  double gap_, unread_ = 0;
  bool smooth_;
  Nanos next_ = 0;
};
inline constexpr double kUsualRecords = 64;  // in a batch

// Spreads work over the instances of a role.
class Router {
 public:
  Router(Worker& worker, bool smooth) : worker_(worker), smooth_(smooth), turn_(worker.random().unit()) {}

  // Hot keys count only if `keyed`.
  WorkerId pick(Op op, WorkerId first, WorkerId width, bool keyed);

 private:
  Worker& worker_;
  bool smooth_;
  double turn_;
  std::vector<double> shares_;
};

}  // namespace holdup::accuracy::grammar
