#pragma once

#include "client/delivery/backlog.hpp"
#include "client/delivery/caller.hpp"
#include "client/delivery/cluster_clock.hpp"

namespace holdup::client {

// Keeps asking peers for the cluster's time, the spans that the backlog needs, and how far the job is sealed. Its
// requests are also the probes of peers that are down.
class Locator {
 public:
  struct Hooks {
    std::function<Nanos()> own_clock;
    std::function<void()> on_clock_jump;                        // may be empty
    std::function<void(WindowId first, WindowId end)> on_hole;  // those windows will never have a span
    std::function<void(StreamId stream, SliceId open_from)> on_sealed;
    std::function<std::vector<wire::SourceId>()> sources;
    std::function<void(const std::map<wire::SourceId, std::int32_t>& pids)> on_suspects;  // once the time is known
    std::function<void()> on_homeless;  // a peer knows of no cell that has the job
    std::function<void()> on_placed;    // the job was refused, and another of its sources has since got it a place
  };

  Locator(Caller& caller, const Backlog& backlog, const std::string& job, wire::Whereabouts whereabouts, Hooks hooks)
      : caller_(caller),
        directory_(caller.directory()),
        backlog_(backlog),
        job_(job),
        whereabouts_(whereabouts),
        hooks_(std::move(hooks)) {}

  // Asks one of the seeds. Each costs a handshake, and thousands of sources may begin together only to be refused.
  void begin();
  // A job that waits for a place needs no spans, and one that has been refused asks as seldom as it says hello.
  void note_hello(const wire::Hello::Reply& reply);
  bool is_refused() const { return refused_interval_.has_value(); }
  // Makes the requests that are due.
  void tick();
  Nanos until_due() const;

  segment::Clock read_clock() { return clock_.read(hooks_.own_clock()); }
  // The best guess at cluster time, which unlike a reading may go back.
  Nanos present() const { return hooks_.own_clock() + clock_.aim(); }
  const ClusterClock& clock() const { return clock_; }

 private:
  void locate(const wire::Address& peer);
  // Asks a seed for the job's cell, whose peers may have been replaced.
  void ask_the_way();
  std::optional<WindowId> first_window_without_span() const;
  Nanos interval() const;

  Caller& caller_;
  Directory& directory_;
  const Backlog& backlog_;
  const std::string& job_;  // empty until it is settled
  wire::Whereabouts whereabouts_;
  Hooks hooks_;
  ClusterClock clock_;
  wire::LedgerMark mark_;
  Nanos located_at_ = 0, asked_the_way_at_ = 0;
  std::uint64_t turn_ = 0;
  bool waits_ = false;
  std::optional<Nanos> refused_interval_;  // from a refusal until some cell has the job
};

}  // namespace holdup::client
