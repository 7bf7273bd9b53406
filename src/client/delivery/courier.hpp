// A job handle's side of wire/source_protocol.hpp. It is told of lives and segments, and gets the segments, and its
// statements about them, onto two disks or says why not. Its parts:
//
//   Sources     what the handle has recorded, and the statements that say so
//   Backlog     the segments and watermarks that await acknowledgement, within a budget
//   Dispatcher  puts those to their holders
//   Registrar   has peers file hellos and goodbyes
//   Naming      settles a default name
//   Locator     follows the cluster's time and its spans
//   Caller      makes the requests of those four
//
// It belongs to the loop's thread, uses nothing but the loop and the network, and may be destroyed at any time outside
// its own callbacks. Times are the cluster's.
#pragma once

#include "client/delivery/beat.hpp"
#include "client/delivery/dispatcher.hpp"
#include "client/delivery/naming.hpp"
#include "client/delivery/registrar.hpp"

namespace holdup::client {

class Courier {
 public:
  struct Options {
    std::string job, run;
    std::uint32_t workers = 0;
    std::vector<wire::Address> seeds;  // any one live peer will do
    std::size_t budget_bytes = 64 * kMiB;
    Backlog::OnSettled on_settled;  // of segments. It must not call the courier
    // The clock that `read_clock` corrects; by default the loop's wall clock.
    std::function<Nanos()> own_clock;
    // For a source that stamps by `read_clock`: that has jumped, so it must call `restamp`.
    std::function<void()> on_clock_jump;
    // Events are refused or set aside, for a reason that the job's user has to mend. It must not call the courier.
    std::function<void(const std::string& reason)> on_refusal;
    std::string version;  // of the job's code
    wire::Whereabouts whereabouts;
    std::function<bool(std::int32_t pid)> has_exited;        // of another process there, if the machine is known
    std::string program;                                     // as in holdup_options
    std::function<void(const std::string& job)> on_renamed;  // in one process of the launch
    Settings settings;
  };

  Courier(wire::Loop& loop, wire::Network& network, Options options);
  Courier(const Courier&) = delete;

  // Begins a life, which has a segment for every slice from that time's on. One that begins in a window before that of
  // the last `cut_through` needs a new source, and so an incarnation of a new process (segment/incarnation.hpp).
  void open(segment::Key key, Nanos began);
  // Segments of one slice that are submitted together travel together. A final one ends its life.
  void submit(std::vector<Blob> segments);
  // The life has stopped with no end, and all its segments are submitted. If it has ended, that is taken back.
  void fail(segment::Key key, Nanos at);
  // Takes back the end of a life, which may have been another courier's. It may be given as `terminated`.
  void fail(const wire::Life& ended, Nanos at);
  // All segments of the slices before this one are submitted, so their windows get watermarks. Call it for every
  // slice, even with no worker open.
  void cut_through(SliceId before);
  // Fails the lives that still run, and says goodbye once all segments are settled.
  void close(Nanos at);
  // Moves what has been submitted, and `more`, to so many slices later. If some may have reached the cluster under
  // their old times, it drops all and returns false; the running lives must then fail, and new ones begin.
  bool restamp(SliceId slices, std::vector<Blob> more);
  // A vouch must be told to this before `cut_through` passes its time.
  Vouches& vouches() { return sources_.vouches(); }
  void set_budget(std::size_t bytes) { options_.budget_bytes = bytes; }
  // For a source that can wait: it sends even what its job sheds, until a window is sealed without its events.
  void insist() { insists_ = true; }

  // As it is stated, if it is its worker's latest.
  std::optional<wire::Life> life(segment::Key key) const { return sources_.life(key); }
  wire::SourceId source_id() const { return sources_.newest(); }  // 0 before the first life
  StreamId stream() const { return dispatcher_.stream(); }        // 0 until a hello is filed

  const std::string& job() const { return naming_.job(); }  // empty until the cluster has settled a default name
  const Sources& sources() const { return sources_; }
  Sources& sources() { return sources_; }
  segment::Clock read_clock() { return locator_.read_clock(); }
  bool knows_clock() const { return locator_.clock().known(); }
  bool correcting_clock() const { return locator_.clock().correcting(); }
  // Whether nothing is left to say to the cluster. After `close`, that includes the goodbye.
  bool idle() const;
  std::size_t buffered_bytes() const { return backlog_.bytes(); }
  bool half_full() const { return backlog_.bytes() > options_.budget_bytes / 2; }
  bool answering() const { return caller_.answering(); }
  const std::map<wire::Address, PeerHealth>& peers() const { return caller_.directory().peers(); }
  // Whether the cluster has taken nothing for seconds, and is not working on anything either.
  bool stuck() const;
  // Why segments are not getting through or are set aside, in words; empty again once they are not.
  const std::string& problem() const { return problem_.empty() ? notice_ : problem_; }

 private:
  Locator::Hooks locator_hooks();
  Dispatcher::Hooks dispatcher_hooks();
  void take(std::vector<Blob> segments);
  void begin_work();
  void tick();
  void pump();
  void on_settled(const segment::Header& header, Fate fate);
  void on_name(const wire::ClaimName::Reply& reply);
  void on_hello(const wire::Hello::Reply& reply, WindowId stated);
  void note_refusal(const std::string& reason);

  wire::Loop& loop_;
  Options options_;
  Sources sources_;
  Backlog backlog_;
  Caller caller_;
  Naming naming_;
  Locator locator_;
  Dispatcher dispatcher_;
  Registrar registrar_;

  bool turned_away_ = false;  // for good
  bool insists_ = false, any_refused_ = false;
  Nanos progress_at_ = loop_.now();
  std::string problem_, notice_;
  Alarm first_tick_, next_tick_{loop_, [this] { tick(); }};
};

}  // namespace holdup::client
