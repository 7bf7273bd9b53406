// The account that one source keeps of itself, from which it makes its statements (wire/statement.hpp).
//
// It is told of every life, every segment that was cut, and the fate of each. It files these by slice, and closes
// windows in order: closing one folds its slices into the table of lives, and yields its watermark. It has no clock and
// does no I/O.
//
// Invariants:
//  1. A window is closed once, so no two watermarks of one window name different segments.
//  2. A watermark names a segment for every slice in which a life ran, whether or not that was cut. So events that a
//     life takes with it as it fails are missed, even if the worker is opened again at once.
//  3. No life ends before a time at which a statement had it running, so its end always outranks that statement.
//  4. A window that lacks a segment stays in `unacknowledged_from` until a statement that covers it is acknowledged.
//  5. An elastic source forgets no life that runs, and never its last, so it always has a worker to be listed by.
//  6. If a window lacks both events and its watermark, a hello is filed under it or before it, unless it is sealed.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "client/delivery/vouches.hpp"
#include "segment/segment.hpp"
#include "wire/statement.hpp"

namespace holdup::client {

class Source {
 public:
  // `identity` has what all its statements share.
  Source(wire::Statement identity, WindowId first, Vouches& vouches, wire::Deaths& deaths);

  void open(segment::Key key, Nanos began);
  // A final segment ends its life.
  void add(const Blob& segment);
  // The life stops with no end. Does nothing unless it is running.
  void fail(segment::Key key, Nanos at);
  // States a life that is over again, as failed or else as `terminated`, from that time's window on. Does nothing if
  // the worker has had a later one here.
  void take_back(wire::Life life, Nanos at);
  // No life will begin before this slice. One that is still to cut earlier slices is stalled, and is not waited for.
  void cut_through(SliceId before) { cut_before_ = std::max(cut_before_, before); }
  // Fails the running lives. The goodbye is for that time's window, or for the last in which anything happened.
  void close(Nanos at);
  // A segment will never be sent, as the cluster has asked. It is settled afterwards, like any other.
  void shed(const segment::Header& header);
  // Of any segment or watermark. It passes over those of other sources.
  void settle(const segment::Header& header, bool acknowledged);

  // Whether the next window is over. Its watermark must also wait until its segments are settled.
  bool may_close_window() const { return next_ < last_.value_or(window_of(cut_before_)); }
  WindowId next_window() const { return next_; }
  // Closes the next window. The first returns its watermark in an envelope, and the second gives that up.
  Blob close_window();
  void skip_window();
  // The provisional watermark of one more window that has long been over, if there is one.
  std::optional<Blob> preview_window();
  // Likewise of one more window from that one on, whose segments have gone ahead of a backlog and are settled.
  std::optional<Blob> preview_present(WindowId from);
  // The oldest from `from` on that has a segment on its way.
  std::optional<WindowId> oldest_unsettled(WindowId from) const;

  // The hello or goodbye that a peer has to file now, if any. Windows before `open_from` are sealed.
  bool has_news(WindowId open_from) const;
  wire::Statement news(WindowId open_from, WindowId present);
  void note_filed(const wire::Statement& statement, WindowId window);
  // The cluster may have forgotten the source.
  void greet_again() { forgotten_ = true; }

  // The clock has jumped by so many slices. Watermarks may have been sent for the windows before `sent_before`.
  void move_by(SliceId slices, WindowId sent_before);
  // After that, for each segment that is still on its way, under its new time.
  void recount(const segment::Header& header);
  void set_began(Nanos began) { identity_.began = began; }
  void set_should_run(bool should) { identity_.should_run = should; }

  const wire::Statement& identity() const { return identity_; }
  std::optional<wire::Life> life(segment::Key key) const;  // if it is its worker's latest
  bool any_running() const { return !running_.empty(); }
  bool registered() const { return resumed_with_.has_value(); }
  bool closed() const { return last_.has_value(); }
  bool departed() const { return departed_; }

 private:
  struct Life {
    wire::Life stated;
    std::uint64_t serial = 0;     // rises with each opening
    Incarnation incarnation = 0;  // 0 if another source ran it
    SliceId cut_to = 0;           // its first slice with no segment
    SliceId changed_in = 0;
    Nanos over_at = 0;  // by the clock, where `stated.until` may have been held in a later window

    Nanos surely_ran_at() const { return std::max(stated.began, slice_start(cut_to - 1)); }
  };
  using Lives = std::map<WorkerId, Life>;
  struct Slice {
    std::vector<segment::Key> segments;
    std::vector<std::pair<segment::Key, std::uint32_t>> shed;  // of those, with their events
    Lives changes;
  };

  static void keep_later(Lives& lives, const Life& life);
  std::function<SliceId(SliceId)> mover(SliceId slices) const;
  void reach_back(WindowId window);
  void change(const Life& life, SliceId slice);
  void finish(segment::Key key, wire::LifeState state, Nanos at);
  void forget_lives(WindowId changed_before);
  static void limit(Lives& lives);
  void fold_next_window();
  wire::Statement fold_into_watermark();
  bool may_preview(WindowId window) const;
  Blob preview(WindowId window) const;
  void give_up(WindowId window);
  bool goodbye_is_due(WindowId open_from) const;
  wire::Statement statement(wire::Statement::Kind kind, WindowId window) const;
  std::vector<wire::Recorded> recorded_in(WindowId window) const;

  wire::Statement identity_;
  Vouches* vouches_;
  wire::Deaths* deaths_;  // each is stated until a watermark of its own window, or of a later one, is acknowledged
  std::map<segment::Key, Life> running_;
  Lives latest_, folded_;            // as of now, and as of the last closed window
  std::map<SliceId, Slice> slices_;  // of the windows that are not closed
  std::uint64_t openings_ = 0;
  WindowId next_;  // to close
  WindowId previewed_before_ = 0, present_previewed_before_ = 0;
  bool any_closed_ = false;
  SliceId cut_before_ = 0;
  std::optional<WindowId> last_;  // the goodbye's

  std::map<WindowId, std::size_t> unsettled_;    // how many segments are on their way
  std::map<WindowId, segment::Key> watermarks_;  // that are on their way
  std::set<WindowId> lossy_;
  WindowId given_up_ = -1;                // the latest window whose watermark was
  std::optional<WindowId> untold_from_;   // the first of those that lacks events, since the last hello
  std::optional<WindowId> resumed_with_;  // a hello is needed for no earlier window
  bool forgotten_ = false;
  WindowId deadline_ = 0;
  bool departed_ = false;
};

}  // namespace holdup::client
