#pragma once

#include <map>
#include <set>

#include "client/backlog.hpp"

namespace holdup::client {

// Which of a source's workers have ended and not begun again, and whether the cluster has been told. An end is said
// only in one segment, and without it the worker would be silent for the rest of the job.
class Endings {
 public:
  void begin(segment::Key key, segment::Names names);
  void submitted(const segment::Header& header);
  // The segment is on two disks, or there is no use in sending its like again.
  void accept(const segment::Header& header);
  // The clock has jumped.
  void move_by(SliceId slices);

  bool any() const { return !ended_.empty(); }
  bool has_ended(WorkerId worker) const { return ended_.contains(worker); }
  bool any_owed() const;
  // For each end that has got nowhere, a segment of this slice that holds nothing else. The `busy` still have
  // segments on their way.
  std::vector<Blob> repeat(SliceId slice, const std::set<WorkerId>& busy);
  // Those that have ended with nothing left to deliver, and that no call has yet returned for this slice.
  std::vector<WorkerId> vouch_for(SliceId before, const std::set<WorkerId>& busy);

 private:
  struct Life {
    Incarnation incarnation = 0;
    segment::Names names;
  };
  struct End {
    SliceId said_in = 0, vouched_before = 0;
    bool owed = true;
  };

  bool ends_latest_life(const segment::Header& header) const;

  std::map<WorkerId, Life> latest_;
  std::map<WorkerId, End> ended_;
};

}  // namespace holdup::client
