#pragma once

#include <deque>
#include <map>
#include <vector>

#include "cluster/context.hpp"
#include "store/segment_store.hpp"

namespace holdup::holder {

// Group commit: while one batch of segments is being synced, and for a moment after, the next gathers. Sources' batches
// take turns with those of copies, so an acknowledgement waits for one of those at most, however many are queued. A
// stream with little queued joins the next batch, and so does not wait for another stream's backlog.
//
// It also decides what the store keeps in memory: the slices that this peer will be asked about, until their report.
class Committer {
 public:
  using Item = store::SegmentStore::Item;
  using Appended = store::SegmentStore::Appended;
  using Origin = store::SegmentStore::Origin;

  Committer(cluster::Context& context, store::SegmentStore& store);

  // Queues the items at once. The result comes when they are synced, or could not be.
  wire::Promise<Appended> append(std::vector<Item> items, Origin origin);
  // Waits for every item now queued of the stream's slices before `end`.
  wire::Task<> settle(StreamId stream, SliceId end);
  // What would be left of the stream's share of the store if its sources added so much. Nothing if that does not fit,
  // or it has none of the queue.
  std::optional<std::uint64_t> room_after(StreamId stream, std::size_t bytes, Claim claim);
  // How long the write under way has taken, or a source's oldest item has waited.
  Nanos delay() const;
  // Whether the write under way has taken far longer than any disk that works needs.
  bool is_hung() const;
  // A read of the same disk counts as under way while this is held.
  std::shared_ptr<const Nanos> begin_read();
  // How long the oldest such read has taken so far.
  Nanos read_delay();

 private:
  struct Batch {
    std::vector<Item> items;
    std::vector<wire::Promise<Appended>> waiters;
    std::size_t bytes = 0;
    std::map<StreamId, std::size_t> bytes_of;
    Nanos opened_at = 0;
    Origin origin = Origin::source;
    bool closed = false;           // its write has begun
    wire::Promise<bool> gathered;  // waiting for more would gain little, or delay a seal
  };
  Batch& batch_for(const std::vector<Item>& items, Origin origin);
  std::size_t queued_bytes_of(StreamId stream) const;
  void mark_awaited(std::vector<Item>& items) const;
  void follow_reports();
  wire::Task<> drain();
  wire::Task<> watch_disk();

  cluster::Context& context_;
  store::SegmentStore& store_;
  std::deque<std::shared_ptr<Batch>> batches_;  // the first is being written, or is about to be
  std::map<StreamId, SliceId> unpublished_from_;
  Nanos written_since_ = 0;
  std::map<StreamId, Nanos> no_room_at_;          // when its sources were last turned away
  std::deque<std::weak_ptr<const Nanos>> reads_;  // when each began
  wire::Scope scope_;
};

}  // namespace holdup::holder
