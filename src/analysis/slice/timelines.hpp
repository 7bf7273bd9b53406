// A slice's workers under one numbering. A worker's timeline is opened when it is first wanted, so a question costs
// little for the workers that it does not reach.
//
// A worker is *elsewhere* if it has segments that this machine lacks. Nothing can be read of it, so an answer that
// does not throw Lacking is the same as that of the whole slice.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "analysis/side_by_side.hpp"
#include "analysis/slice/timeline.hpp"

namespace holdup::analysis {

// What a machine has of a slice.
struct Holdings {
  std::vector<Blob> segments;       // each worker's are adjacent
  std::vector<WorkerId> owners;     // the number of each one's worker
  std::vector<WorkerId> elsewhere;  // numbers, in order
  bool needs_much_scratch = false;  // to decode some worker, so no thread that lives on may do that
};

// Several threads may read it at once, if each keeps to workers of its own.
class Timelines {
 public:
  // `declared` is as in WindowSpec. The holdings must outlive it. Segments of workers with no index are left out.
  Timelines(SliceId slice, std::uint32_t declared, Numbering numbering, const Holdings& holdings);
  Timelines(const Timelines&) = delete;

  // After workers that were elsewhere have been added to the holdings.
  void place_segments();

  std::size_t size() const { return rows_.size(); }
  Nanos start() const { return slice_start(slice_); }
  const Numbering& numbering() const { return numbering_; }
  // Null if every declared worker has a row.
  PeerIndex* peers() { return peers_ ? &*peers_ : nullptr; }

  // These throw Error for a worker outside the job.
  bool is_elsewhere(WorkerId worker) const { return row(worker).elsewhere; }
  // And these throw Lacking for one that is elsewhere.
  std::span<const Blob> segments(WorkerId worker) const;
  const Timeline& at(WorkerId worker) { return row(worker).line ? *rows_[worker].line : keep(open(worker)); }
  // One that has met no damage yet, so that what it then meets does not depend on earlier questions.
  const Timeline& unspoilt(WorkerId worker) {
    return at(worker).events.seen_damage() ? keep(open(worker)) : at(worker);
  }
  // These results are not kept.
  Timeline open(WorkerId worker, Front& front) { return {slice_, worker, segments(worker), peers(), front}; }
  Timeline open(WorkerId worker) {
    Front front;
    return open(worker, front);
  }
  const Timeline& keep(Timeline line);
  // Calls `read` with the timeline, which it keeps no longer than that if it has to open it.
  void borrow(WorkerId worker, auto read) { row(worker).line ? read(*row(worker).line) : read(open(worker)); }

  // In place of some timelines that are not kept: the receivers of all their sends, one worker's after another's.
  struct Addressees {
    std::vector<std::uint16_t> all;
    std::vector<std::pair<WorkerId, std::size_t>> ends;  // of each worker's
  };
  // For one thread at a time.
  void note(Addressees addressees);
  // False only if the worker has no segment, or none of its noted addressees is `wanted`.
  bool may_send_to(WorkerId worker, auto wanted) const {
    const auto& noted = row(worker).addressees;
    return !segments(worker).empty() && (!noted || std::ranges::any_of(*noted, wanted));
  }

  // The workers that have segments, in order.
  std::vector<WorkerId> present() const;
  // Those, divided among the cores. There is at least one part.
  std::vector<std::vector<WorkerId>> divide() const;
  // Calls `turn` with the number of each part, side by side.
  void for_each_part(std::size_t parts, const std::function<void(std::size_t)>& turn) const;

  // Throws Lacking with all of these that are elsewhere, if any is.
  void require(std::span<const WorkerId> workers) const;

  std::size_t memory_bytes() const { return rows_.size() * sizeof(Row) + line_bytes_; }

 private:
  struct Row {
    std::uint32_t first = 0, count = 0;  // of its segments
    bool elsewhere = false;
    std::unique_ptr<Timeline> line;
    std::optional<std::span<const std::uint16_t>> addressees;
  };

  const Row& row(WorkerId worker) const {
    if (worker >= rows_.size()) throw Error("a question names a worker outside the job");
    return rows_[worker];
  }

  SliceId slice_;
  Numbering numbering_;
  const Holdings& holdings_;
  std::optional<PeerIndex> peers_;
  std::vector<Row> rows_;
  std::vector<std::vector<std::uint16_t>> addressees_;
  std::atomic<std::size_t> line_bytes_ = 0;
};

}  // namespace holdup::analysis
