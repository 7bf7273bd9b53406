// The ground truth of one job: what its processes really did, and what the cluster told them.
//
// Only the simulated processes write it. It holds nothing that a peer or the library has concluded, so the oracle can
// judge both by it. Times are the world's.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "segment/segment.hpp"
#include "sim/stage.hpp"
#include "wire/statement.hpp"

namespace holdup::sim {

struct History {
  struct Process;

  // One opening of a worker.
  struct Life {
    Process* process = nullptr;
    segment::Key key;
    Nanos opened = 0;
    Nanos closed = kNever;  // when it ended or was abandoned; never, if its process died first
    Nanos failed = kNever;  // when it was abandoned, or its end was taken back
  };

  // A hello, watermark or goodbye that has left its process.
  struct Word {
    wire::Statement::Kind kind = wire::Statement::Kind::hello;
    WindowId from = 0, to = 0;  // the windows that it may be filed under
    std::set<WorkerId> workers;
    Nanos sent = 0;                 // first
    std::optional<WindowId> filed;  // the window under which it was acknowledged
    Nanos filed_at = 0;
  };

  struct Process {
    wire::Address address;
    wire::Launch launch;
    Nanos began = 0, stopped = kNever;
    std::set<wire::SourceId> sources;
    std::deque<Word> words;
    Nanos coordinated_from = kNever;
  };

  // A coordinator's call, and its dismissal if it has made one.
  struct Vouch : wire::Vouch {
    const Process* coordinator = nullptr;
  };

  struct Segment {
    const Life* life = nullptr;
    segment::Header recorded;  // blank if its life was abandoned before it was cut
    Blob sent;                 // what last left under its key, which may be a note that it was dropped
    bool acknowledged = false;
    Nanos refused = kNever;
  };
  using SegmentId = std::pair<SliceId, segment::Key>;

  // The segments that were recorded in a window, by slice and key.
  auto segments_of(WindowId window) const {
    struct Range {
      std::map<SegmentId, Segment>::const_iterator from, to;
      auto begin() const { return from; }
      auto end() const { return to; }
    };
    return Range{segments.lower_bound({first_slice(window), {}}), segments.lower_bound({first_slice(window + 1), {}})};
  }

  bool was_dismissed(WorkerId worker, Nanos by) const {
    return dismissed.contains(worker) && dismissed.at(worker) <= by;
  }

  std::deque<Process> processes;
  std::deque<Life> lives;
  std::deque<Vouch> vouches;
  std::map<WorkerId, Nanos> dismissed;  // by an operator, and when first
  std::map<SegmentId, Segment> segments;
  std::set<std::pair<WorkerId, WindowId>> heard_unborn;  // messages came from it before any process had opened it
  // The messages that nobody has received, by the run and size of their launch, their sender, and their slice.
  std::map<std::tuple<std::string, std::uint32_t, WorkerId, SliceId>, const Life*> in_flight;
  std::map<SegmentId, const Life*> senders;  // of the message that each segment received, if any
};

}  // namespace holdup::sim
