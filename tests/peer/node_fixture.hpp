#pragma once

#include <gtest/gtest.h>

#include "peer/node.hpp"
#include "sim/parts/disk.hpp"
#include "sim/parts/ledger.hpp"
#include "wire/rpc.hpp"

namespace holdup::peer {

// Whole peers named a, b and c on simulated parts, and a caller outside them.
class NodeFixture : public testing::Test {
 protected:
  struct Process {
    Process(NodeFixture& test, const wire::Address& address)
        : loop(test.world),
          network(test.fabric, loop, address),
          ledger(test.world, test.server, test.fabric, loop, address) {}

    sim::Loop loop;
    sim::Network network;
    sim::Ledger ledger;
  };

  // It starts with an empty disk.
  struct Peer : Process {
    Peer(NodeFixture& test, const wire::Address& address)
        : Process(test, address),
          disk(test.world.random),
          segments(disk, test.segment_bytes),
          node({address, test.memory, test.crash_file}, loop, network, router, ledger, segments, reports) {}
    ~Peer() { loop.stop(); }

    sim::Disk disk;
    store::SegmentStore segments;
    store::ReportStore reports{disk, {}};
    wire::Router router{network};
    Node node;
  };

  NodeFixture() {
    for (const char* address : {"a", "b", "c"}) start(address);
    world.run_for(3 * kSecond);
  }

  void start(const wire::Address& address) {
    peers.erase(address);
    peers.try_emplace(address, *this, address);
  }

  // Nothing unless the reply comes within that time.
  template <class Request>
  std::optional<typename Request::Reply> ask(const wire::Address& peer, Request request, Nanos time) {
    std::optional<typename Request::Reply> reply;
    caller.network.call(peer, wire::to_frame(Request::kType, std::move(request)), time, [&](wire::Frame frame) {
      reply = wire::outcome_of<typename Request::Reply>(std::move(frame));
    });
    world.run_for(time + kMillisecond);
    return reply;
  }

  MemoryBudget memory;                 // of the peers that are started from now on
  std::uint64_t segment_bytes = kGiB;  // likewise
  std::filesystem::path crash_file;    // likewise
  sim::World world{1};
  sim::Fabric fabric{world};
  sim::LedgerServer server;
  Process caller{*this, "caller"};
  std::map<wire::Address, Peer> peers;
};

}  // namespace holdup::peer
