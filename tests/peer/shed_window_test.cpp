#include "assembler/shed_window.hpp"

#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

using SealedWindow = Lives;

TEST_F(SealedWindow, IsShedThoughOnlyAPeerThatIsNoHolderHasItsSegments) {
  launch({"run", 1}, {0});
  const auto manifest = std::make_shared<const cluster::Stored<cluster::Manifest>>(
      cluster::Stored<cluster::Manifest>{report(2).manifest});
  add_peer("d");
  sim::Loop loop(world);
  sim::Network network(stage.fabric, loop, "publisher");
  wire::Router router(network);
  sim::Ledger ledger(world, stage.ledger, stage.fabric, loop, "publisher");
  cluster::Context context("publisher", loop, network, router, ledger);
  world.run_for(kSecond);
  for (SliceId slice = first_slice(first + 2); slice < first_slice(first + 3); ++slice)
    EXPECT_TRUE(ask("d", cluster::Copy{{}, manifest->stream, slice, manifest->slice(slice).keys}).synced);
  for (const char* holder : {"a", "b", "c"}) peers.at(holder).kill();

  std::optional<analysis::WindowSpec> spec;
  const auto shed = [&]() -> wire::Task<> {
    spec = co_await assembler::shed_sealed(context, manifest, kSlicesPerWindow);
  };
  wire::Scope scope;
  scope.spawn(shed());
  world.run_for(kSecond);
  loop.stop();
  start_peers();
  ASSERT_TRUE(spec);
  EXPECT_EQ(spec->shed_workers.at(0).counted, report(2).events);
}

using CutSource = Lives;

// Each backlog is delivered at once, so nothing is short of capacity.
TEST_F(CutSource, ShedsNothingAfterShortCutsAndLongerOnes) {
  for (auto& [address, peer] : peers) peer.settings.least_shed_weight = 1;
  kill_peers();
  start_peers();
  at(5);
  const Source& source = launch({"run", 2}, {0});
  at(20);
  for (const double length : {1.0, 5.5, 1.0, 5.5, 2.0, 5.5, 5.5}) {
    cut_off(source);
    world.run_for(seconds(length));
    reconnect(source);
    world.run_for(kSliceLength / 2);
  }
  int shed = 0;
  for (int window = 20; window < 50; ++window) shed += report(window).shed;
  EXPECT_EQ(shed, 0);
}

}  // namespace
}  // namespace holdup::peer
