// How a job leaves its wills with peers that have no room for them.
#include "client/process/tripwire.hpp"

#include "client/courier_scene.hpp"
#include "client/local_peers.hpp"

namespace holdup::client::test {
namespace {

// Each of its two lines pauses for 0.5, 1 and 2 s, so the seventh try takes 3.5 s. A busy machine only adds to that.
TEST(Wills, ThatAreRefusedAreTriedLessAndLessOften) {
  using wire::test::Process;
  Scene scene;  // whose courier knows the real peers' addresses
  scene.cluster.peers.clear();
  std::list<Process> peers;
  while (peers.size() < 3) {
    const wire::Address address = wire::test::free_address();
    peers.emplace_back(scene.cluster.handler(address), std::nullopt, address,
                       MemoryBudget{.connections = 9 * 24 * kKiB});
    scene.cluster.peers.push_back(address);
    scene.start_peer(address);
  }
  scene.start_source(scene.cluster.peers);
  scene.run(10);

  const auto began = std::chrono::steady_clock::now();
  std::optional<Tripwire> tripwire;
  Process job;
  job.on_loop([&](wire::Runtime& runtime) { tripwire.emplace(runtime, "job"); });
  EXPECT_TRUE(eventually([&] {
    job.on_loop([&](wire::Runtime&) { tripwire->renew(*scene.courier); });
    std::uint64_t refused = 0;
    for (Process& peer : peers)
      refused += peer.on_loop([](wire::Runtime& runtime) { return runtime.refusals().requests; });
    return refused >= 7;
  }));
  EXPECT_GT(std::chrono::steady_clock::now() - began, std::chrono::seconds(3));
  job.on_loop([&](wire::Runtime&) { tripwire->disarm(); });
}

}  // namespace
}  // namespace holdup::client::test
