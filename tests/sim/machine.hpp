#pragma once

#include "peer/node.hpp"
#include "sim/parts/disk.hpp"
#include "sim/stage.hpp"

namespace holdup::sim {

// A peer's machine: a disk, and the real peer on it, through any number of boots.
class Machine {
 public:
  struct Settings {
    std::uint64_t segment_bytes = kGiB;
    // Small enough for a long run to fill several chunks, and large enough to keep every report.
    store::ReportStore::Retention reports{.bytes = 4 * kMiB};
    MemoryBudget memory;
    std::size_t fleet_above = peer::Node::kFleetAbove;
    std::optional<std::uint64_t> least_shed_weight;
    store::SegmentStore::Memory segment_memory;
    std::size_t assured_jobs = peer::Node::kFleetAbove;
    double cores = 0;         // if set, the peer measures its CPU, all of which the analysis takes while it has work
    Nanos analysis_time = 0;  // as in Loop
  };

  // What it keeps through all its boots.
  struct Place {
    std::string zone;
    int tolerate = 1;
    assembler::SplitRule split;
    LedgerServer* ledger = nullptr;  // of its cell, if that is not the stage's
    cluster::CellNumber cell = 0;
    std::vector<wire::Address> cell_seeds;
  };

  struct Boot {
    Boot(Stage& stage, Machine& machine);
    ~Boot() { loop.stop(); }

    Loop loop;
    store::SegmentStore segments;
    store::ReportStore reports;
    Network network;
    wire::Router router;
    Ledger ledger;
    peer::Node node;
    wire::Scope orders;
    Nanos began;
  };

  Machine(Stage& stage, wire::Address address, const Settings& settings);

  // Does nothing if it is running. A peer may fail to start, as on a failed sync.
  void start();
  void kill();
  void cut_power();
  // It dies in the midst of its next few writes and syncs, if it makes them before the next `start`.
  void crash_in_disk_call(bool power_too);
  void set_conditions(Nanos clock_error, Nanos disk_delay);
  // An operator's order, which may be refused or lost.
  void order(peer::Order order, const wire::Address& about);

  // Null while it is down.
  Boot* boot() const { return boot_ && !boot_->loop.stopped() ? boot_.get() : nullptr; }
  // Nothing while it is down or paused.
  std::optional<peer::Status> status() const;
  bool ready() const;
  bool has_room_for_reports() const;  // the longest runs fill it
  Nanos clock_error() const { return clock_error_; }
  Nanos disk_delay() const { return disk_delay_; }

  const wire::Address address;
  Disk disk;
  Settings settings;  // of its next boot
  Place place;
  double others_busy = 0;  // the part of its cores that other programs seem to take
  bool draining = false;   // an upkeep run has had the ledger say so, and its zone may no longer count
  bool retired = false;    // it is never started again

 private:
  Stage& stage_;
  Nanos clock_error_ = 0, disk_delay_ = kMillisecond;
  std::unique_ptr<Boot> boot_;
};

}  // namespace holdup::sim
