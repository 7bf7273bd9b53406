// A slice's workers under one numbering. A worker's timeline is opened when it is first wanted, so a question costs
// little for the workers that it does not reach.
//
// A worker is *elsewhere* if it has segments that this machine lacks. Nothing can be read of it, so an answer that
// does not throw Lacking is the same as that of the whole slice.
#pragma once

#include <memory>
#include <optional>

#include "analysis/slice/timeline.hpp"

namespace holdup::analysis {

// What a machine has of a slice.
struct Holdings {
  std::vector<Blob> segments;       // each worker's are adjacent
  std::vector<WorkerId> owners;     // the number of each one's worker
  std::vector<WorkerId> elsewhere;  // numbers, in order
};

// Not thread-safe.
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
  // Fills `front()`. The result is not kept.
  Timeline open(WorkerId worker) { return {slice_, worker, segments(worker), peers(), front_}; }
  const Front& front() const { return front_; }
  const Timeline& keep(Timeline line);

  // Throws Lacking with all of these that are elsewhere, if any is.
  void require(std::span<const WorkerId> workers) const;

  std::size_t memory_bytes() const { return rows_.size() * sizeof(Row) + line_bytes_; }

 private:
  struct Row {
    std::uint32_t first = 0, count = 0;  // of its segments
    bool elsewhere = false;
    std::unique_ptr<Timeline> line;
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
  std::size_t line_bytes_ = 0;
  Front front_;
};

}  // namespace holdup::analysis
