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

}  // namespace
}  // namespace holdup::peer
