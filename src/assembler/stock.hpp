// Where a window's segments are, and getting enough copies of each.
#pragma once

#include "cluster/canvass.hpp"

namespace holdup::assembler {

// One slice's segments, by what peers listed.
class Stock {
 public:
  struct Entry {
    std::uint64_t checksum = 0;
    bool final = false;
    std::uint32_t events = 0;
    std::vector<wire::Address> peers;  // that have it
  };

  Stock() = default;
  Stock(SliceId slice, const cluster::Replies<cluster::ListSegments>& replies);

  const std::map<segment::Key, Entry>& entries() const { return entries_; }
  cluster::Checksums checksums() const;
  void keep_only(const std::vector<cluster::SegmentKey>& keys);
  // Forgets the segments that are on fewer disks.
  void drop_those_under(int disks);
  // Deals its segments to a stock for each shard, and puts them together again.
  std::vector<Stock> divide(wire::Shard shards, const std::function<wire::Shard(WorkerId)>& shard_of) &&;
  void merge(Stock part);

  struct Wanted {
    int copies = 0;                   // as cluster::Redundancy counts them
    std::set<wire::Address> leaving;  // whose copies do not count
    bool in_haste = false;            // no disk that is slow is waited for
  };
  enum class Copied {
    yes,
    no_room,      // no target could store them
    unfetchable,  // a peer that listed one no longer gives it
  };
  // Has `targets`, in their order, take copies until every segment has those that are wanted.
  wire::Task<Copied> copy(cluster::Context& context, StreamId stream, std::vector<wire::Address> targets,
                          Wanted wanted);

 private:
  SliceId slice_ = 0;
  std::map<segment::Key, Entry> entries_;
};

// Lists, without fencing, what each of the peers has of a window. Nothing if one of them did not answer.
wire::Task<std::optional<cluster::Replies<cluster::ListSegments>>> take_stock(cluster::Context& context,
                                                                              std::set<wire::Address> peers,
                                                                              StreamId stream, WindowId window);

}  // namespace holdup::assembler
