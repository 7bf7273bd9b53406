// Three fake peers on loopback, for tests that go through the C interface.
#pragma once

#include <gtest/gtest.h>

#include <list>

#include "client/fake_cluster.hpp"
#include "holdup/holdup.hpp"
#include "wire/harness.hpp"

namespace holdup::client::test {

inline constexpr std::uint32_t kPatientMs = 20'000;

inline Nanos wall_clock() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}
inline void pause(int milliseconds) { std::this_thread::sleep_for(std::chrono::milliseconds(milliseconds)); }

template <class Condition>
bool eventually(Condition condition) {
  for (std::uint32_t waited = 0; waited < kPatientMs && !condition(); ++waited) pause(1);
  return condition();
}

class LocalPeers : public testing::Test {
 protected:
  LocalPeers() {
    const std::array<wire::test::RawSocket, 3> distinct_ports;
    for (const auto& socket : distinct_ports) cluster.peers.push_back(socket.listen());
    cluster.time = wall_clock;
    options.job = "job";
    options.workers = 8;
    options.cluster = cluster.peers.front().c_str();
  }

  void start_peers() {
    for (const wire::Address& address : cluster.peers)
      peers.emplace_back(cluster.handler(address), std::nullopt, address);
  }

  // Waits until nothing is buffered, and then closes the job and stops the peers, so that `cluster` may be read.
  holdup_counters finish(v1::Job& job) {
    EXPECT_TRUE(eventually([&] { return job.counters().buffered == 0; }));
    const holdup_counters counters = job.close(kPatientMs);
    peers.clear();
    EXPECT_EQ(cluster.rewritten, 0);
    return counters;
  }

  struct Timed : segment::Event {
    Nanos time = 0;
    std::string op;
  };
  std::vector<Timed> events_of(WorkerId worker) const {
    std::vector<Timed> events;
    for (const segment::Segment& segment : cluster.durable(worker)) {
      for (const segment::Event& event : segment.events) {
        events.push_back({event, slice_start(segment.header.slice) + event.offset_ns,
                          segment::names_op(event.kind) ? segment.ops[event.label] : ""});
      }
    }
    return events;
  }

  FakeCluster cluster;
  std::list<wire::test::Process> peers;
  holdup_options options{};
};

}  // namespace holdup::client::test
