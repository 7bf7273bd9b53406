// How a peer divides its memory. Each part is enforced by the code that uses it, and none borrows from another, so
// work that holds one part while it waits for another cannot deadlock. journal/memory-budget.md has the reasons.
#pragma once

#include <algorithm>

#include "base/limits.hpp"

namespace holdup {

struct MemoryBudget {
  static constexpr std::size_t kLeast = 256 * kMiB;

  // Of the peer and its ledger member together. The default is for tests.
  std::size_t total = 16 * kGiB;

  constexpr std::size_t percent(std::size_t part, std::size_t most = SIZE_MAX) const {
    return std::min(total / 100 * part, most);
  }

  // Queues and caches have a ceiling, past which more gains nothing. What bounds the size of a job has none.
  std::size_t source_requests = percent(6, 256 * kMiB);  // from their arrival until they are synced
  std::size_t peer_requests = percent(2, 256 * kMiB);
  std::size_t connections = percent(3);                  // their buffers, and replies that have not been read
  std::size_t recent_segments = percent(6, 320 * kMiB);  // so that analysis need not read the disk
  std::size_t segment_index = percent(4);
  std::size_t copies = percent(3, 256 * kMiB);  // segments on their way to another peer's disk
  std::size_t slices = percent(35);             // being loaded, decoded, or kept for the next question
  std::size_t windows = percent(15);            // being sealed, analysed or written up
  std::size_t readers = percent(4);             // reports on their way out over HTTP
  std::size_t timelines = percent(4);           // and incidents, of all the reports that are kept
  std::size_t ledger = percent(11);             // etcd
  // The rest is for code, stacks, the ledger's mirror, and what the allocator wastes.

  constexpr std::size_t allotted() const {
    return source_requests + peer_requests + connections + recent_segments + segment_index + copies + slices + windows +
           readers + timelines + ledger;
  }
};
static_assert(MemoryBudget{kGiB}.allotted() <= MemoryBudget{kGiB}.percent(93));

}  // namespace holdup
