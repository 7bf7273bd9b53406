// Answers a Put. A segment or statement is `stored` only if it was synced before any fence of its window, by the boot
// that holds its seat (cluster/seats.hpp), in a window that the job's record has yet to decide.
//
// Segments must fit in the job's share of the store. Statements are small, and are what lets a report say that segments
// found no room, so they are taken beyond that share.
#pragma once

#include "holder/committer.hpp"
#include "holder/open_streams.hpp"

namespace holdup::holder {

class Admission {
 public:
  // Told once of each slice for which this peer has synced a segment from every worker that is still sending.
  using OnWhole = std::function<void(const std::string& name, SliceId slice)>;

  Admission(cluster::Context& context, store::SegmentStore& store, Committer& committer, OpenStreams& streams,
            OnWhole on_whole);

 private:
  // Why one segment could be taken, which holds for the rest of its Put in that slice and shard. It does not survive a
  // co_await.
  struct Clearance {
    OpenStream* stream = nullptr;
    cluster::Ref<wire::Span> span;
    SliceId slice = 0;
    wire::Shard shard = 0;
    std::uint64_t bytes = 0;  // that the batch may grow to
    Nanos heard_until = 0;
  };
  // What one Put has had admitted, of either kind.
  struct Batch {
    std::vector<Committer::Item> items;
    std::vector<std::size_t> places;          // in the request
    std::vector<wire::Statement> statements;  // if they are envelopes
    std::uint64_t bytes = 0;
    std::optional<Clearance> cleared;
  };

  wire::Task<wire::Put::Reply> put(wire::Put request);
  // `stored` if this boot may take something of the slice now, room permitting.
  wire::PutStatus status_of(StreamId id, SliceId slice, WorkerId worker);
  // These add to the batch, and throw Error for what is `invalid`.
  wire::PutStatus admit_segment(const wire::Put& request, const Committer::Item& item, Batch& batch);
  wire::PutStatus admit_statement(const Committer::Item& item, Batch& batch);
  // What would be left for the stream, or nothing if the bytes do not fit.
  std::optional<std::uint64_t> room_after(OpenStream& stream, WindowId window, std::uint64_t bytes);
  bool lacks_room_for(StreamId id, const wire::Put::Offer& offer);
  void note_segments_synced(StreamId id, const Batch& batch);
  void note_statements_synced(StreamId id, const Batch& batch);
  std::uint64_t bytes_kept_waiting(const wire::Put& request);
  void time_delivery(const wire::Put& request, std::uint64_t bytes);
  void count(wire::PutStatus status);

  cluster::Context& context_;
  store::SegmentStore& store_;
  Committer& committer_;
  OpenStreams& streams_;
  OnWhole on_whole_;
};

}  // namespace holdup::holder
