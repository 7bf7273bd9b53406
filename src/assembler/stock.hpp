// Where a window's segments are, and getting enough copies of each.
#pragma once

#include "cluster/canvass.hpp"

namespace holdup::assembler {

// One slice's segments, by what peers listed. Most are on the same few sets of peers, so copies are counted by set.
class Stock {
 public:
  struct Entry {
    std::uint64_t checksum = 0;
    std::uint32_t events = 0;
    std::uint16_t holders = 0;  // a place in `holders_`
    bool final = false;
  };

  Stock() = default;
  Stock(SliceId slice, const cluster::Replies<cluster::ListSegments>& replies);

  const FlatMap<segment::Key, Entry>& entries() const { return entries_; }
  cluster::Checksums checksums() const;
  // The keys are in order.
  void keep_only(const std::vector<cluster::SegmentKey>& keys);
  // Forgets the segments that are on fewer disks.
  void drop_those_under(int disks);
  // Takes out the segments that count as fewer copies, by shard.
  std::map<wire::Shard, Stock> take_those_under(int copies, const cluster::Redundancy& redundancy,
                                                const std::function<wire::Shard(WorkerId)>& shard_of);
  void put_back(const Stock& part);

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
  using Peers = std::vector<wire::Address>;

  std::uint16_t place_of(const Peers& holders);
  // For each of `holders_`, whether it `matches`.
  std::vector<bool> which_holders(const std::function<bool(const Peers&)>& matches) const;

  SliceId slice_ = 0;
  FlatMap<segment::Key, Entry> entries_;
  std::vector<Peers> holders_;  // each set of peers that has, or had, some segment
};

// Lists, without fencing, what each of the peers has of a window. Nothing if one of them did not answer.
wire::Task<std::optional<cluster::Replies<cluster::ListSegments>>> take_stock(cluster::Context& context,
                                                                              std::set<wire::Address> peers,
                                                                              StreamId stream, WindowId window);

}  // namespace holdup::assembler
