// The copies of one stream's window.
#pragma once

#include "cluster/keepers.hpp"
#include "store/segment_store.hpp"

namespace holdup::replication {

// Copying so many events is mostly waiting for round trips and syncs, which are shared by what goes side by side.
inline constexpr std::uint64_t kSmallWindowEvents = 1'000'000;

enum class Replicated {
  fully,   // or it has been retired
  thinly,  // too few peers can take it for now, and those have it
  failed,
};

struct Terms {
  wire::Address leaver;  // a peer that is giving its copies up, if any; no draining peer's then count
  // Only the leaver's segments matter. Its store is filling, so no peer or disk that is slow is waited for.
  bool shedding = false;
  cluster::Ref<cluster::Manifest> needed;  // by a report to come, so each of its segments must be found
  std::uint64_t* most_events = nullptr;    // is raised to the window's, if that is more
};

// Sees that each of the window's segments that any live peer has is on enough that stay and do not shed it.
wire::Task<Replicated> replicate(cluster::Context& context, store::StreamWindow window, Terms terms);

// The list, with a summary of each window that is not large.
struct SummariseWindows : cluster::ListWindows {
  struct Summary {
    std::array<std::uint64_t, kSlicesPerWindow> digests{};  // of its segments in each slice; 0 if it has none
    bool sheds = false;                                     // as in ListSegments
    MSGPACK_DEFINE(digests, sheds)
  };
  struct Reply : cluster::ListWindows::Reply {
    std::vector<std::optional<Summary>> summaries;
    MSGPACK_DEFINE(windows, summaries)
  };
};

// A stretch of the windows that any live peer has and that are not retired.
struct WindowsPage {
  std::vector<store::StreamWindow> doubtful;    // latest first; the others are known to have enough copies
  std::optional<store::StreamWindow> earliest;  // of them all; nothing if there are no more
};
// A window has enough copies if, whatever any peer has of a slice, enough of the `counted` peers have just the same.
WindowsPage page_of(const cluster::Replies<SummariseWindows>& replies, const std::set<wire::Address>& counted,
                    const cluster::Redundancy& redundancy);
// The stretch before that window. Nothing if a live peer, or the leaver, does not answer.
wire::Task<std::optional<WindowsPage>> list_windows(cluster::Context& context, store::StreamWindow before,
                                                    wire::Address leaver);
// Answers other peers' `list_windows`. The store must outlive the router.
void serve_windows(cluster::Context& context, const store::SegmentStore& store);

}  // namespace holdup::replication
