#pragma once

#include <memory>
#include <optional>

#include "client/backlog.hpp"
#include "client/beat.hpp"
#include "client/cluster_clock.hpp"
#include "client/directory.hpp"
#include "client/endings.hpp"
#include "client/losses.hpp"
#include "wire/loop.hpp"

namespace holdup::client {

// A source's side of wire/source_protocol.hpp: joins the job, follows the spans and the cluster's time, and gets each
// segment onto two disks or says why not. It belongs to the loop's thread, uses nothing but the loop and the network,
// and may be destroyed at any time outside its own callbacks.
class Courier {
 public:
  struct Options {
    std::string job, run;
    std::uint32_t workers = 0;
    std::vector<wire::Address> seeds;  // any one live peer will do
    std::size_t budget_bytes = 64 * kMiB;
    Backlog::OnSettled on_settled;  // must not call the courier
    // The clock that `read_clock` corrects; by default the loop's wall clock.
    std::function<Nanos()> own_clock;
    // For a source that stamps by `read_clock`: that has jumped, so it must call `restamp`.
    std::function<void()> on_clock_jump;
    // Events are being refused for a reason that the job's user has to mend. It must not call the courier.
    std::function<void(const std::string& reason)> on_refusal;
  };

  Courier(wire::Loop& loop, wire::Network& network, Options options);
  Courier(const Courier&) = delete;

  // Segments of one slice that are submitted together travel together.
  void submit(std::vector<Blob> segments);
  // Begins a life: says that it had not begun before `first`, in the stream's slices that are still open, back to
  // `since`. That is the first slice in which the worker's last life here has no segment.
  void introduce(segment::Key key, segment::Names names, SliceId first, SliceId since = 0);
  // From a source that keeps up with the clock: it has submitted all that it will have of the slices before this one.
  // Ends that were lost are then repeated, and holders are told that the ended workers have not come back.
  void cut_through(SliceId before);
  // Moves what has been submitted, and `more`, to so many slices later. If some may have reached the cluster under
  // their old times, it drops all and returns false; new incarnations must then begin.
  bool restamp(SliceId slices, std::vector<Blob> more);
  void set_budget(std::size_t bytes) { options_.budget_bytes = bytes; }

  segment::Clock read_clock() { return clock_.read(options_.own_clock()); }
  bool knows_clock() const { return clock_.known(); }
  bool correcting_clock() const { return clock_.correcting(); }
  // Whether nothing is left to say to the cluster.
  bool idle() const;
  std::size_t buffered_bytes() const { return backlog_.bytes(); }
  bool half_full() const { return backlog_.bytes() > options_.budget_bytes / 2; }
  // False once every known peer has failed, or none has answered for a while.
  bool answering() const;
  // Whether the cluster has taken nothing for seconds, and is not working on anything either.
  bool stuck();
  // Why segments are not getting through, in words; empty again once one is acknowledged.
  const std::string& problem() const { return problem_; }
  StreamId stream() const { return stream_; }  // 0 while it has not joined

 private:
  struct Introduction {
    segment::Key key;
    segment::Names names;
    SliceId first = 0, since = 0;
  };
  struct Shipment;

  // Calls `done` with the reply or with nothing, unless the courier is gone by then.
  template <class Request, class Done>
  void ask(const wire::Address& peer, Request request, Nanos timeout, Done done);
  void take(std::vector<Blob> segments);
  void tick();
  void pump();
  void dispatch_all();
  bool calm();

  std::vector<wire::Address> advisers();
  WindowId current_window() const;
  std::optional<WindowId> first_window_without_span();
  void locate(const wire::Address& peer);
  void on_located(WindowId from, const std::vector<wire::Span>& spans);
  void host(segment::Key key);
  void join();
  void on_joined(const wire::Join::Reply& reply, SliceId asked_before);
  void make_introductions();
  void note_refusal(const std::string& reason);

  Backlog::Lots::iterator give_up_as_late(Backlog::Lots::iterator lot);
  void tell_late();
  void tell_ended(const std::set<WorkerId>& busy);
  // Sends a Put with no segments to a slice's holders, and calls `done` for each that answers.
  void tell(SliceId slice, const wire::Put& request, const std::function<void()>& done);
  void hear_open_from(SliceId open_from);

  void dispatch(Backlog::Lots::iterator lot, const wire::Span& span);
  void put(Backlog::Lots::iterator lot, int holder, const wire::Address& peer);
  void on_put(const Shipment& shipment, const std::optional<wire::Put::Reply>& reply);
  void record(const Shipment& shipment, Lot& lot, const wire::Put::Reply& reply);

  wire::Loop& loop_;
  wire::Network& network_;
  Options options_;
  Backlog backlog_;
  Directory directory_;
  ClusterClock clock_;
  std::vector<Introduction> introductions_;
  std::set<WorkerId> hosted_;
  Incarnation process_ = 0;
  Endings endings_;
  Losses losses_;
  wire::Span latest_span_;

  StreamId stream_ = 0, closed_stream_ = 0;
  SliceId open_from_ = 0, cut_before_ = 0;
  SliceId first_events_ = std::numeric_limits<SliceId>::max();
  std::optional<Nanos> shut_since_;  // every answer since has said that the stream is not open
  bool submitted_ = false;           // anything, ever
  bool turned_away_ = false;         // for good
  Nanos created_at_ = loop_.now();
  Nanos join_at_ = 0, locate_at_ = 0, progress_at_ = created_at_, tell_late_at_ = 0;
  std::uint64_t first_adviser_, joins_ = 0, locates_ = 0;
  std::optional<Nanos> unanswered_since_;
  std::optional<Nanos> queued_since_;  // behind a generation that has the job, or is being closed
  std::string problem_;
  Alarm next_tick_{loop_, [this] { tick(); }};
  std::shared_ptr<Courier*> self_ = std::make_shared<Courier*>(this);  // callbacks hold it weakly
};

}  // namespace holdup::client
