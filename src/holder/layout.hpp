// Where the segments of a split slice are. A manifest has only one digest for all of a slice, so the slice's walker
// first has the holders list their segments. Once those lists match the digest, it can check any subset that it asks
// about or fetches.
#pragma once

#include <map>
#include <memory>

#include "cluster/context.hpp"

namespace holdup::holder {

struct Layout {
  std::vector<segment::Header> segments;  // exactly the manifest's, in order
  // Those divided by the peer that is to answer for them. All of a shard is in one part.
  std::vector<std::vector<segment::Header>> parts;
  std::vector<wire::Address> peers;  // of the parts

  // In order.
  std::vector<WorkerId> workers() const;
  // The workers are in order.
  std::vector<segment::Header> segments_of(std::span<const WorkerId> workers) const;
};

class Layouts {
 public:
  explicit Layouts(cluster::Context& context) : context_(context) {}

  // Null if the slice is empty, or the holders that answer do not have all of it. It must then be gathered.
  wire::Task<std::shared_ptr<const Layout>> find(const cluster::SliceManifest& manifest);
  // Forgets the older ones, since peers come and go.
  void sweep();

 private:
  cluster::Context& context_;
  std::map<std::tuple<StreamId, SliceId, std::uint64_t>, std::pair<std::shared_ptr<const Layout>, Nanos>> known_;
};

}  // namespace holdup::holder
