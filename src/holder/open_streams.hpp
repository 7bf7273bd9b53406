// What a holder keeps in memory of each job that is to have more reports. It follows the ledger, and tells the store
// which slices those reports need.
//
// Invariant: a stream's `fenced_before` never falls, and is forgotten only once the ledger shows that the job has
// closed since the fence, so that no seal can still rest on it.
#pragma once

#include <map>
#include <unordered_map>

#include "cluster/context.hpp"
#include "holder/admitted.hpp"
#include "holder/grace_clock.hpp"
#include "store/segment_store.hpp"

namespace holdup::holder {

// Those that may open while a window waits out its grace.
inline constexpr WindowId kHindsightWindows = cluster::kGrace / kWindowLength + 1;

struct OpenSlice {
  std::uint64_t syncing = 0;  // segments
  bool whole = false;
};

// The statements of one window that are synced, and what a poll tells of them.
struct Filed {
  std::map<segment::Key, Blob> envelopes;
  std::vector<Blob> notices;  // those of them that are no watermarks
  std::set<wire::SourceId> greeted, closed, finished;
  std::vector<std::pair<wire::Launch, cluster::BitSet>> steady;
  std::vector<cluster::Turnout> elastic;
  std::map<wire::SourceId, std::size_t> lives;  // the most that each source of those has been admitted with
  std::size_t admitted_bytes = 0, admitted_lives = 0;
  Nanos arrival_at = 0;

  void add(WindowId window, const Blob& envelope, const wire::Statement& statement);
};

struct OpenWindow {
  std::optional<Nanos> grace_from;  // on the grace clock
  Nanos grace_withheld = 0;         // of the time since then, for lack of room
  Admitted admitted;
  std::array<OpenSlice, kSlicesPerWindow> slices;
  Filed filed;
  bool is_recalled = false;  // `filed` has the statements of earlier boots too
};

struct OpenStream {
  cluster::Ref<cluster::JobRecord> record;  // null until the mirror shows it, and once it needs no more reports
  cluster::Ref<cluster::SourceTable> table;
  std::string name;
  SliceId fenced_before = 0;
  ledger::Revision fenced_at = 0;
  GraceClock grace;
  WindowId first = 0, grace_begun_before = 0;
  std::map<WindowId, OpenWindow> windows;  // those not yet decided
  std::unordered_map<WorkerId, Nanos> heard_until;
  std::uint64_t senders = 0;  // about how many workers are sending

  void follow(const cluster::Job& job);
  void count_senders(Nanos now);
  // About how much the holder has yet to take of the undecided windows before this one, which is in that span.
  std::uint64_t bytes_due_before(WindowId window, const wire::Span& span, const wire::Seat& holder) const;
  // It may hold the statements of later windows, and none of this one.
  std::vector<cluster::Turnout> turnouts(WindowId window) const;
};

class OpenStreams {
 public:
  OpenStreams(cluster::Context& context, store::SegmentStore& store);

  // Null unless the mirror shows the stream's job, and that is to have more reports.
  OpenStream* find(StreamId id);
  // A fence, or a sync that has just ended, may concern a stream that the mirror does not show.
  OpenStream& operator[](StreamId id) { return streams_[id]; }
  auto begin() { return streams_.begin(); }
  auto end() { return streams_.end(); }
  // Whether a stream that it cannot find is closed or forgotten, rather than not yet read.
  bool is_gone(StreamId id) const;
  void follow_ledger();
  // All that the store has of the window.
  wire::Task<std::vector<Blob>> envelopes_of(StreamId id, WindowId window);
  // Files the statements that earlier boots took under those windows, unless it has done so.
  wire::Task<> recall(StreamId id, WindowId first, WindowId last);

 private:
  // False if the job's stream is not one that was being followed, or has come to its end.
  bool follow_progress(const std::string& name);

  cluster::Context& context_;
  store::SegmentStore& store_;
  std::map<StreamId, OpenStream> streams_;
};

}  // namespace holdup::holder
