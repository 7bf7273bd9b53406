#pragma once

#include "client/delivery/courier.hpp"
#include "peer/node_fixture.hpp"
#include "segment/cutter.hpp"
#include "segment/envelope.hpp"

namespace holdup::peer {

// Simulated peers, and a job whose workers pass a message round in every slice.
class RingFixture : public NodeFixture, wire::Network {
 protected:
  static constexpr std::uint32_t kWorkers = 4;

  explicit RingFixture(std::uint32_t workers = kWorkers) : running(workers) {}

  void start_job() {
    for (auto& [address, peer] : peers) peer.loop.survey_time = survey_time;
    const auto op_names = [](segment::OpId) -> std::string_view { return ""; };
    const auto sink = [this](Blob segment) { cut_.push_back(std::move(segment)); };
    slice_ = slice_at(world.now());
    for (WorkerId worker = 0; worker < running; ++worker) {
      cutters_.try_emplace(worker, segment::Key{worker, 1}, segment::Names{}, slice_, op_names, sink);
      courier_.open({worker, 1}, world.now());
    }
    tick();
    world.run_for(10 * kSecond);
  }

  std::uint64_t total(std::string_view name) {
    std::uint64_t sum = 0;
    for (auto& [address, peer] : peers) {
      for (const Counter& counter : peer.node.status().counters) sum += counter.name == name ? counter.value : 0;
    }
    return sum;
  }

  Nanos lag() { return world.now() - window_start(peers.at("c").node.status().jobs.at(0).published + 1); }

  Nanos worst_lag_over(Nanos duration) {
    Nanos worst = 0;
    for (const Nanos end = world.now() + duration; world.now() < end; worst = std::max(worst, lag()))
      world.run_for(100 * kMillisecond);
    return worst;
  }

  Nanos survey_time = 0;
  std::uint32_t running;  // the others never start
  bool ending = false;
  std::uint64_t sent = 0;  // segments

 private:
  // The courier's network.
  void call(const wire::Address& to, wire::Frame request, Nanos timeout, Respond respond) override {
    const auto is_segment = [](const Blob& blob) { return !segment::is_envelope(segment::peek(blob.view()).key); };
    if (request.type == wire::Put::kType) sent += std::ranges::count_if(request.blobs, is_segment);
    caller.network.call(to, std::move(request), timeout, std::move(respond));
  }
  void serve(Handler handler) override { caller.network.serve(std::move(handler)); }

  void tick() {
    for (; slice_ < slice_at(world.now()) && !cutters_.empty(); ++slice_) {
      for (auto& [worker, cutter] : cutters_) {
        cutter.add(slice_start(slice_) + kMillisecond, segment::Kind::recv, 0, (worker + 1) % running, slice_ - 1);
        const Nanos sent = slice_start(slice_) + 2 * kMillisecond;
        cutter.add(sent, segment::Kind::send, 0, (worker + running - 1) % running, slice_);
        cutter.add(sent, ending ? segment::Kind::end : segment::Kind::wait, 0, 0, 0);
        if (!ending) cutter.advance(slice_start(slice_ + 1));
      }
      if (ending) cutters_.clear();
      courier_.submit(std::exchange(cut_, {}));
    }
    cutters_.empty() ? courier_.close(slice_start(slice_) - 1) : courier_.cut_through(slice_);
    caller.loop.after(slice_start(slice_at(world.now()) + 1) - world.now(), [this] { tick(); });
  }

  client::Courier courier_{caller.loop, *this, {"job", "", running, {"a", "b", "c"}}};
  std::map<WorkerId, segment::Cutter> cutters_;
  std::vector<Blob> cut_;
  SliceId slice_ = 0;
};

}  // namespace holdup::peer
