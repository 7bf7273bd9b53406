#pragma once

#include "client/delivery/backlog.hpp"
#include "client/delivery/caller.hpp"

namespace holdup::client {

// Gets each lot of a backlog onto a quorum of its holders, or settles it as refused.
//
// It keeps a quorum storing a lot or about to, and prefers holders that have been quick. A parcel is acknowledged when
// a quorum has stored it, and refused when a quorum never will, or when its window is known to be sealed.
//
// Lots go oldest first. Behind a backlog those of the present go ahead, if the backlog is delivered so quickly that it
// will still shrink, and after the lead-in never more bytes of them than of the backlog. They are extra, so
// they are left out of what is known of each peer's queue. Only reports free a holder's room, so nothing goes ahead for
// a while after a refusal.
class Dispatcher {
 public:
  struct Hooks {
    std::function<void(const std::string& problem)> on_problem;
    std::function<void(const std::string& reason)> on_invalid;  // a quorum has found a parcel so
    std::function<void(const std::string& notice)> on_notice;   // of each reply, and usually empty
    std::function<void()> on_closed;                            // a holder has found the job so
  };

  Dispatcher(Caller& caller, Backlog& backlog, std::uint32_t workers, Hooks hooks);

  // From a hello's reply. Nothing is sent until there is a stream.
  void address(StreamId stream, wire::SourceId source);
  void hear_open_from(SliceId open_from) { open_from_ = std::max(open_from_, open_from); }
  // Holds a grouped job's newest slices back for half a window at most, if the backlog is within so many bytes.
  void gather(std::size_t room_bytes);
  // `open` is the present window. Returns the first of those that go ahead of the backlog, if any do.
  std::optional<WindowId> follow_present(WindowId open);
  // Sends what is due of the windows before this one.
  void dispatch_all(WindowId before);
  // Whether every lot is held back or with a quorum, and cannot be overdue before the next cut.
  bool calm() const;
  // Until a lot that is held back is to be sent.
  Nanos until_due() const;
  bool any_in_flight() const;

  StreamId stream() const { return stream_; }
  WindowId open_from() const { return window_of(open_from_); }  // earlier windows are sealed

 private:
  struct Shipment;
  struct Consignment;
  using Consignments = std::vector<Consignment>;

  // The windows that go ahead of a backlog.
  struct Present {
    WindowId from = 0;
    WindowId lead_in_before = 0;
    std::int64_t credit_bytes = 0;  // sent of the backlog, less those of the present since its lead-in
  };

  // How quickly the link has delivered since the first slice of a backlog.
  struct Progress {
    Nanos since = 0;
    SliceId slices = 0, last = 0, last_ahead = 0;  // that have been acknowledged in order, with those of the present
  };

  void dispatch_range(WindowId from, WindowId before, bool goes_ahead);
  void dispatch(Backlog::Lots::iterator lot, const wire::Span& span, bool goes_ahead, Consignments& unsent);
  Consignment consign(Backlog::Lots::iterator lot, int holder, const wire::Address& peer, int quorum, bool goes_ahead);
  static void join(Consignment one, Consignments& unsent);
  void send(Consignment consignment);
  void on_put(const Shipment& shipment, const std::optional<wire::Put::Reply>& reply);
  void record(const Shipment& shipment, Lot& lot, const wire::Put::Reply& reply);

  Caller& caller_;
  wire::Loop& loop_;
  Directory& directory_;
  Backlog& backlog_;
  std::uint32_t workers_;
  Hooks hooks_;
  StreamId stream_ = 0;
  wire::SourceId source_ = 0;
  SliceId open_from_ = 0;
  bool catches_up_ = false;  // it has had a backlog, and is still behind
  std::optional<Progress> progress_;
  std::optional<Present> present_;
  Nanos in_order_until_ = 0, in_order_for_ = 0;
};

}  // namespace holdup::client
