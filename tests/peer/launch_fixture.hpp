#pragma once

#include <nlohmann/json.hpp>

#include "cluster/manifest.hpp"
#include "cluster/records.hpp"
#include "peer/node_fixture.hpp"
#include "segment/cutter.hpp"

namespace holdup::peer {

// One job on a simulated cluster, whose sources' calls the test makes itself.
class Launches : public NodeFixture {
 protected:
  static constexpr Nanos kMoment = 30 * kMillisecond;

  Launches() {
    server.observer = [this](const std::vector<ledger::Write>& writes) {
      for (const ledger::Write& write : writes) {
        if (write.value && write.key.starts_with("report/")) {
          const auto published = unpack<store::Published>(*write.value);
          reports[published.window] = nlohmann::json::parse(published.report());
        }
        if (!write.value || !write.key.starts_with("manifest/")) continue;
        const auto manifest = unpack<cluster::Manifest>(*write.value);
        manifests[manifest.spec.window] = manifest;
      }
    };
    run_to(0);
  }

  // Times are from the start of the job's first window.
  void run_to(Nanos time) { world.run_for(window_start(first) + time - world.now()); }

  template <class Request>
  void tell(const wire::Address& peer, Request request) {
    caller.network.call(peer, wire::to_frame(Request::kType, std::move(request)), kSecond, [](const wire::Frame&) {});
  }

  // Only once, as a source asks again too late for a window that is about to close.
  void join(const wire::Address& peer, const std::string& run, std::uint32_t workers, WorkerId hosted) {
    const WindowId now = window_at(world.now());
    tell(peer, wire::Join{"job", run, workers, now, 0, world.now() + joins_++, now, {hosted}});
  }

  cluster::JobRecord record() const {
    return unpack<cluster::JobRecord>(*server.contents().at(cluster::keys::job("job")).value);
  }

  // Gives every peer the segments of the slices from `from` to `to`, inclusive, counted from the first window.
  void deliver(segment::Key key, int from, int to, bool ends = false) {
    wire::Put request{record().stream};
    for (int slice = from; slice <= to; ++slice) {
      const auto op_names = [](segment::OpId) -> std::string_view { return ""; };
      const SliceId id = first_slice(first) + slice;
      segment::Cutter cutter(key, {}, id, op_names, [&](Blob cut) { request.blobs.push_back(std::move(cut)); });
      if (born_.try_emplace(key, slice).first->second < slice) {
        cutter.resume(
            {.activity = segment::Activity::wait, .since = slice_start(id - 1), .period_since = slice_start(id - 1)});
      }
      cutter.add(slice_start(id), segment::Kind::wait, 0, 0, 0);
      if (ends && slice == to) {
        cutter.add(slice_start(id), segment::Kind::end, 0, 0, 0);
      } else {
        cutter.advance(slice_start(id + 1));
      }
    }
    for (const auto& [address, peer] : peers) tell(address, request);
  }

  void open_job() {
    join("a", "1", 1, 0);
    run_to(500 * kMillisecond);
  }

  // Two launches with no run, of which the second is refused from the second window on.
  void launch_twice() {
    join("a", "", 1, 0);
    run_to(500 * kMillisecond);
    deliver({0, 1}, 0, 9);
    deliver({0, 2}, 1, 9);
    run_to(kSecond + 500 * kMillisecond);
    ASSERT_TRUE(record().shuts_out(0, 2));
  }

  void pause_all_until(Nanos time) {
    for (auto& [address, peer] : peers) peer.loop.pause();
    run_to(time);
    for (auto& [address, peer] : peers) peer.loop.resume();
  }

  void restart_all() {
    for (const char* address : {"a", "b", "c"}) start(address);
  }

  const WindowId first = window_at(world.now()) + 1;
  std::map<WindowId, cluster::Manifest> manifests;
  std::map<WindowId, nlohmann::json> reports;

 private:
  Nanos joins_ = 0;
  std::map<segment::Key, int> born_;  // the first slice that was delivered
};

}  // namespace holdup::peer
