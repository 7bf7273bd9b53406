#pragma once

#include <map>
#include <memory>
#include <tuple>

#include "analysis/cost.hpp"
#include "analysis/engine.hpp"
#include "holder/layout.hpp"
#include "wire/backlog.hpp"

namespace holdup::holder {

// The slices that a holder has in memory, within a budget that also covers the work on them. A slice stays until its
// window is published and questions have stopped coming. Forgetting one earlier costs a second loading, so room is
// made that way only for a job's next report, and later windows wait instead.
class SliceCache {
 public:
  // With the manifest's digest and the number of workers, which a survey made before the seal can only guess.
  using Id = std::tuple<StreamId, SliceId, std::uint64_t, std::uint32_t>;
  struct Entry {
    std::shared_ptr<analysis::Slice> slice;      // null until it is loaded
    analysis::Load load;                         // of the segments that it has
    std::shared_ptr<const Layout> layout;        // unless it was loaded whole
    std::map<std::string, std::string> answers;  // by question, for a peer that steps in and asks again
    std::size_t peak_bytes = 0;                  // while it answers a question
    bool busy = false;                           // between `begin` and `end`
    bool small = false;
    std::size_t bytes = 0;      // that it counts for
    std::size_t allowance = 0;  // the part of that which the work under way may take
    Nanos used_at = 0;
  };
  struct Need {
    Id id;
    std::size_t peak_bytes = 0;  // a guess, until the slice is loaded
    WindowId turn = 0;           // of the window that asks
    Nanos waited = 0;
  };

  explicit SliceCache(cluster::Context& context) : context_(context), budget_bytes_(context.memory.slices) {}

  const Entry* find(const Id& id) const;
  // How many of its job's windows are to be published before this one. Negative once it has been, and nothing if
  // the ledger does not show the stream.
  std::optional<WindowId> turn(StreamId stream, WindowId window);
  // Only an early answer asks about a window with such a turn. Its report is too far off to keep its slices for.
  static bool is_past_backlog(WindowId turn) { return turn > wire::kBacklogWindows; }
  // Part of the budget is kept for these, so that they never wait for a large job.
  bool is_small(std::size_t peak_bytes) const { return peak_bytes <= std::min(budget_bytes_ / 16, 16 * kMiB); }

  // Sets memory aside for work on a slice, and keeps the slice until `end`. Null if the work has to wait.
  Entry* begin(const Need& need);
  void end(const Id& id);
  // Forgets the slices that are no longer needed.
  void sweep();

 private:
  // In the order in which slices are forgotten.
  enum class Worth { published, later_window, own_window, other_job };

  // The turn of the first window to come that is sure to ask about the slice; negative if there is none.
  WindowId turn_of(const Id& id);
  bool make_room(const Need& need, std::size_t more_bytes);
  // Those that are not busy, with their worth to work on that stream.
  std::vector<std::pair<Worth, Id>> victims(StreamId stream);
  void forget(Id id);

  cluster::Context& context_;
  const std::size_t budget_bytes_;
  std::size_t bytes_ = 0, busy_bytes_ = 0;
  int busy_small_ = 0, busy_large_ = 0;
  std::map<Id, Entry> entries_;
  std::map<StreamId, Nanos> looked_back_at_;  // when a slice was last asked about that no window was sure to need
  std::map<StreamId, std::string> names_;     // of the streams' jobs, as of the next
  ledger::Revision names_revision_ = 0;
};

}  // namespace holdup::holder
