#pragma once

#include <deque>
#include <map>

#include "cluster/context.hpp"
#include "holder/committer.hpp"
#include "wire/memory_pool.hpp"

namespace holdup::holder {

// Moves segments between peers: serves this one's, gathers a slice from wherever it is, and takes copies.
class Exchange {
 public:
  Exchange(cluster::Context& context, store::SegmentStore& store, Committer& committer);

  // Exactly the manifest's segments, from this disk or from other peers'. Throws Error if any cannot be had.
  // The digest is of a whole slice, so the segments of a part of one are checked only by their keys and checksums.
  wire::Task<std::vector<Blob>> load(cluster::SliceManifest manifest, bool is_part = false);
  // What this disk has of a slice.
  cluster::SliceManifest held(StreamId stream, SliceId slice) const;
  // Whether loading it would need little fetching.
  bool holds_most(const cluster::SliceManifest& manifest) const;
  // About how many events it has, going by what this disk holds of it.
  std::uint64_t likely_events(const cluster::SliceManifest& manifest) const;

 private:
  using Found = std::map<segment::Key, Blob>;

  template <class Work>
  wire::Task<std::invoke_result_t<Work>> on_disk(Work work, StreamId stream);
  wire::Task<cluster::ListSlice::Reply> list(cluster::ListSlice request);
  wire::Task<cluster::Fetch::Reply> serve(cluster::Fetch request);
  wire::Task<cluster::Copy::Reply> copy_in_turn(cluster::Copy request);
  wire::Task<cluster::Copy::Reply> copy(cluster::Copy request);
  // Adds to `found` what other peers have of the wanted segments that it lacks. Returns whether it stopped early,
  // having added `enough_bytes`.
  wire::Task<bool> fetch(cluster::Fetch wanted, Found& found, std::size_t enough_bytes = SIZE_MAX);
  // Likewise for all of them, from the holders of several shards side by side.
  wire::Task<> fetch_by_shard(cluster::Fetch wanted, Found& found);
  // All live peers, beginning with the holders of the first segment.
  std::vector<wire::Address> likely_sources(const cluster::Fetch& wanted) const;

  cluster::Context& context_;
  store::SegmentStore& store_;
  Committer& committer_;
  // Shared with the copies under way, which the router cancels after this is gone.
  std::shared_ptr<wire::MemoryPool> memory_ = std::make_shared<wire::MemoryPool>(context_.loop, context_.memory.copies);
  std::map<std::pair<StreamId, SliceId>, std::deque<wire::Promise<bool>>> copies_;  // the first is under way
};

}  // namespace holdup::holder
