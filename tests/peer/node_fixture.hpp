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
    Process(NodeFixture& test, const wire::Address& address, sim::LedgerServer* other = nullptr)
        : loop(test.world),
          network(test.fabric, loop, address),
          ledger(test.world, other != nullptr ? *other : test.server, test.fabric, loop, address) {}

    sim::Loop loop;
    sim::Network network;
    sim::Ledger ledger;
  };

  // It starts with an empty disk.
  struct Peer : Process {
    Peer(NodeFixture& test, const wire::Address& address, sim::LedgerServer* other)
        : Process(test, address, other),
          disk(test.world.random),
          segments(test.with_kept_files(disk), test.segment_bytes, test.segment_memory),
          reports(disk, test.retention),
          node({.address = address,
                .memory = test.memory,
                .crash_file = test.crash_file,
                .disk_passes_probe = [this] { return passes_probe; },
                .tolerate = test.tolerate,
                .split = test.split,
                .early_answers = test.early_answers,
                .fleet_above = test.fleet_above,
                .measure_cpu = test.measure_cpu,
                .loop_time = test.loop_time},
               loop, network, router, ledger, segments, reports) {}
    ~Peer() { loop.stop(); }

    sim::Disk disk;
    bool passes_probe = true;
    store::SegmentStore segments;
    store::ReportStore reports;
    wire::Router router{network};
    Node node;
  };

  NodeFixture() {
    for (const char* address : {"a", "b", "c"}) start(address);
    world.run_for(3 * kSecond);
  }

  // With `other`, it is a peer of that ledger.
  void start(const wire::Address& address, sim::LedgerServer* other = nullptr) {
    peers.erase(address);
    peers.try_emplace(address, *this, address, other);
  }

  void restart_with_its_disk(const wire::Address& address) {
    kept_files = peers.at(address).disk.image();
    start(address);
  }
  sim::Disk& with_kept_files(sim::Disk& disk) {
    if (!kept_files.empty()) disk.restore(std::exchange(kept_files, {}));
    disk.unreadable_files = std::exchange(unreadable_files, {});
    return disk;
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

  void drain(const wire::Address& peer) {
    const auto order = [&]() -> wire::Task<> { co_await peers.at(peer).node.administer(Order::drain, peer); };
    wire::Scope scope;
    scope.spawn(order());
    world.run_for(kSecond / 10);
  }

  bool drained(const wire::Address& peer) {
    const std::vector<PeerState> states = peers.at(peer).node.status().peers;
    return std::ranges::find(states, peer, &PeerState::address)->drained;
  }

  // Returns whether the condition came to hold within that time.
  bool run_until(const std::function<bool()>& condition, Nanos time) {
    for (const Nanos end = world.now() + time; !condition() && world.now() < end;) world.run_for(10 * kMillisecond);
    return condition();
  }

  MemoryBudget memory;                          // of the peers that are started from now on
  std::uint64_t segment_bytes = kGiB;           // likewise
  store::SegmentStore::Memory segment_memory;   // likewise
  std::filesystem::path crash_file;             // likewise
  store::ReportStore::Retention retention;      // likewise
  int tolerate = 1;                             // likewise
  assembler::SplitRule split;                   // likewise
  bool early_answers = true;                    // likewise
  std::size_t fleet_above = Node::kFleetAbove;  // likewise
  std::function<CpuUse()> measure_cpu;          // likewise
  std::function<Nanos()> loop_time;             // likewise
  sim::World world{1};
  sim::Fabric fabric{world};
  sim::LedgerServer server, other_server;
  Process caller{*this, "caller"};
  sim::Disk::Image kept_files;                // for the next peer to start
  std::vector<std::string> unreadable_files;  // of those
  std::map<wire::Address, Peer> peers;
};

}  // namespace holdup::peer
