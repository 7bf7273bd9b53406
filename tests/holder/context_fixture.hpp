#pragma once

#include <gtest/gtest.h>

#include "cluster/context.hpp"
#include "sim/parts/ledger.hpp"

namespace holdup::holder {

// One peer's context on simulated parts, with nothing else running on it.
class ContextFixture : public testing::Test {
 protected:
  explicit ContextFixture(MemoryBudget memory = {}) : context("a", loop, network, router, ledger, memory) {}
  ~ContextFixture() override { loop.stop(); }

  sim::World world{1};
  sim::Fabric fabric{world};
  sim::LedgerServer server;
  sim::Loop loop{world};
  sim::Network network{fabric, loop, "a"};
  wire::Router router{network};
  sim::Ledger ledger{world, server, fabric, loop, "a"};
  cluster::Context context;
};

}  // namespace holdup::holder
