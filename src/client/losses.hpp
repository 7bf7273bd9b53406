#pragma once

#include <map>
#include <set>

#include "segment/segment.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::client {

// The segments that a source has given up and the cluster could not miss by itself. Holders keep that news in memory
// until they seal a window with it, so it is kept here for as long.
class Losses {
 public:
  // Of a sealed window.
  void add_late(const segment::Header& header);
  // The cluster expects nothing of a worker that has ended, so it misses only the segments of a life that it knows.
  void note_acknowledged(const segment::Header& header);
  bool is_of_known_life(const segment::Header& header) const;
  // Of a window that may still be open. It is kept unless its life is known.
  void add_unsealed(const segment::Header& header);
  // Likewise, for any life. Even a known one is not missed where another process runs its worker too.
  void add_refused(const segment::Header& header);
  // Its holders have noted it as another launch's, so it is told only if they may have forgotten.
  void add_shut_out(const segment::Header& header);
  // The slice from which the segment's life has been refused as that, or else its own.
  SliceId shut_out_since(const segment::Header& header) const;

  // The clock has jumped before anything was sent.
  void move_by(SliceId slices);

  bool all_told() const { return untold_.empty(); }
  void add_workers_to(std::set<WorkerId>& workers) const;

  struct News {
    WindowId window = 0;  // long past for the sealed ones
    std::vector<wire::Late> segments;
  };
  // The oldest that are untold, which are all of one window.
  News next(std::size_t most) const;
  // Enough holders have the news, and will pass it on by the seal of the window `due`.
  void heard(const News& news, WindowId due);
  // Holders may have restarted before they passed the news on. That shows in the spans that are planned afterwards, so
  // call this with each new span, after `tell_again` if its seats have changed.
  void forget_sealed(WindowId open_window, WindowId now, const wire::Span& span);
  // Those who heard may have forgotten.
  void tell_again();

 private:
  using Place = std::pair<WindowId, WorkerId>;
  void add(Place place, const wire::Late& late);

  std::map<WorkerId, std::pair<Incarnation, SliceId>> known_;     // each worker's latest life that is, and since when
  std::map<WorkerId, std::pair<Incarnation, SliceId>> shut_out_;  // likewise
  std::map<Place, wire::Late> untold_;
  std::multimap<WindowId, std::pair<Place, wire::Late>> told_;  // by the window that is due
  WindowId sealed_before_ = 0, planned_by_then_ = 0;
};

}  // namespace holdup::client
