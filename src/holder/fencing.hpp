// Lists a window's synced segments. With a fence, it first stops admission up to that window and waits for the syncs
// under way, so the list has every segment and statement that this boot has acknowledged, or ever will.
#pragma once

#include "holder/committer.hpp"
#include "holder/open_streams.hpp"

namespace holdup::holder {

class Fencing {
 public:
  // It lists nothing while the peer `is_ahead` of a restored ledger, whose windows must not be sealed again.
  Fencing(cluster::Context& context, store::SegmentStore& store, Committer& committer, OpenStreams& streams,
          std::function<bool()> is_ahead);

 private:
  wire::Task<cluster::ListSegments::Reply> list(cluster::ListSegments request);

  cluster::Context& context_;
  store::SegmentStore& store_;
  Committer& committer_;
  OpenStreams& streams_;
  const std::function<bool()> is_ahead_;
};

}  // namespace holdup::holder
