#pragma once

#include <map>
#include <set>

#include "segment/segment.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::client {

// The segments that a source has given up and the cluster could not miss by itself, until a holder has heard of them.
class Losses {
 public:
  // Of a sealed window. Only each worker's newest is kept.
  void add_late(const segment::Header& header);
  // The cluster expects nothing of a worker that has ended, so it would not miss a later life.
  void note_reopened(WorkerId worker) { reopened_.insert(worker); }
  // Of a window that may still be open. It is kept only for a worker that was reopened.
  void add_unsealed(const segment::Header& header);
  // Likewise, for any worker: it may have ended in another process.
  void add_refused(const segment::Header& header);

  bool empty() const { return untold_.empty(); }
  void add_workers_to(std::set<WorkerId>& workers) const;

  struct News {
    WindowId window = 0;  // 0 for the sealed ones
    std::vector<wire::Late> segments;
  };
  // The oldest, which are all of one window.
  News next(std::size_t most) const;
  void heard(const News& news);

 private:
  std::set<WorkerId> reopened_;
  std::map<std::pair<WindowId, WorkerId>, wire::Late> untold_;
};

}  // namespace holdup::client
