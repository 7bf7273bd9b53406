// A model of synth::Worker and its exchanges. It has their order of work, their credits and their watermarks, but it
// counts records in place of moving them, and its runs and messages are about a hundred times larger.
#pragma once

#include "network.hpp"

namespace holdup::noisy {

class Worker {
 public:
  struct Output {
    Nanos due = 0, latency = 0;
  };

  // The arguments must outlive it.
  Worker(const Plan& plan, WorkerId id, Machine& machine, Network& network);

  // Every frame that arrives before `time` must have been sent.
  void run_until(Nanos time);
  std::vector<Output> take_outputs() { return std::exchange(outputs_, {}); }

 private:
  struct Link {
    WorkerId peer = 0;
    double share = 0;  // of the records
    Records unsent;
    std::uint32_t credits = 0, owed = 0, heard = 0;
    std::uint64_t seq = 0;
  };
  struct Ends {
    std::vector<Link> links;
    std::deque<Frame> outbox, inbox;
    std::uint32_t sending = 0, closed = 0;
  };

  bool step();
  void record_wait();
  Nanos source_due() const;
  void read_input();
  void hold();
  std::uint32_t enriched() const;
  void enrich();
  void join();
  void sink();
  void run(synth::Op op, double cpu, double records = 0);
  void work(synth::Op op, double records, double share);

  Ends& ends(Exchange exchange) { return ends_[static_cast<std::size_t>(exchange)]; }
  const Ends& ends(Exchange exchange) const { return ends_[static_cast<std::size_t>(exchange)]; }
  bool is_blocked(Exchange exchange) const { return !ends(exchange).outbox.empty(); }
  bool carries(Exchange exchange, WorkerId from, WorkerId to) const;
  Link& link(Exchange exchange, WorkerId peer);
  void deliver(const Frame& frame);
  Frame take(Exchange exchange);
  void spread(Exchange exchange, double records);
  void enqueue(Exchange exchange, Link& link, std::uint32_t watermark);
  void close(Exchange exchange, std::uint32_t watermark);
  bool flush(Exchange exchange);

  const Plan& plan_;
  const synth::Pace pace_;
  const WorkerId id_;
  Machine& machine_;
  Network& network_;
  synth::Random random_;
  std::array<Ends, synth::Frame::kChannels> ends_;
  Nanos now_ = 0, next_input_ = 0, pauses_served_ = 0;
  std::optional<Nanos> waits_until_;
  std::map<std::uint32_t, Records> held_;   // by epoch
  std::map<std::uint32_t, double> scored_;  // likewise
  std::uint32_t put_out_ = 0;
  std::vector<Output> outputs_;
};

}  // namespace holdup::noisy
