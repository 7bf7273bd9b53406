// The copies of one stream's window.
#pragma once

#include "cluster/keepers.hpp"
#include "store/segment_store.hpp"

namespace holdup::replication {

enum class Replicated {
  fully,   // or it has been retired
  thinly,  // too few peers can take it for now, and those have it
  failed,
};

struct Terms {
  bool staying_only = false;  // a draining peer's copy does not count
  // Only this peer's segments matter. Its store is filling, so no peer or disk that is slow is waited for.
  bool shedding = false;
  cluster::Ref<cluster::Manifest> needed;  // by a report to come, so each of its segments must be found
};

// Sees that each of the window's segments that any live peer has is on enough that stay and do not shed it.
wire::Task<Replicated> replicate(cluster::Context& context, store::StreamWindow window, Terms terms);

// The latest of the windows before that one which any live peer has and that are not retired, latest first. None if
// there are no more, and nothing if a peer does not answer.
wire::Task<std::optional<std::vector<store::StreamWindow>>> list_windows(cluster::Context& context,
                                                                         store::StreamWindow before);
// Answers other peers' `list_windows`. The store must outlive the router.
void serve_windows(cluster::Context& context, const store::SegmentStore& store);

}  // namespace holdup::replication
