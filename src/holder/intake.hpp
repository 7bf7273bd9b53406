// Acknowledges segments and statements, and fences windows: the holder's half of promise 1.
//
// A segment is taken only if this very boot holds a seat for its slice, and the slice is not fenced (admission.hpp). A
// fence first stops that, then waits for the syncs under way, and only then lists (fencing.hpp), so its list has all
// that this boot will ever acknowledge. Fences live in memory alone, because a restart fails every seal that rests
// on one (cluster/seats.hpp). Until the fence, the holder counts how long sources have had to deliver (grace.hpp).
#pragma once

#include "holder/admission.hpp"
#include "holder/fencing.hpp"
#include "holder/grace.hpp"

namespace holdup::holder {

class Intake {
 public:
  Intake(cluster::Context& context, store::SegmentStore& store, Committer& committer, Admission::OnWhole on_whole,
         std::function<bool()> is_ahead)
      : streams_(context, store),
        admission_(context, store, committer, streams_, std::move(on_whole)),
        fencing_(context, store, committer, streams_, std::move(is_ahead)),
        grace_(context, store, committer, streams_) {}

 private:
  OpenStreams streams_;
  Admission admission_;
  Fencing fencing_;
  Grace grace_;
};

}  // namespace holdup::holder
