#pragma once

#include "base/memory_budget.hpp"
#include "cluster/crash_record.hpp"
#include "cluster/hearing.hpp"
#include "cluster/mirror.hpp"
#include "cluster/overload.hpp"
#include "cluster/redundancy.hpp"
#include "cluster/roll.hpp"
#include "wire/rpc.hpp"

namespace holdup::cluster {

struct Counters {
  std::uint64_t segments_stored = 0, events_stored = 0, bytes_stored = 0;
  std::uint64_t segments_late = 0, segments_invalid = 0, segments_deferred = 0;
  std::uint64_t segments_copied = 0, segments_fetched = 0, pulls = 0;
  std::uint64_t windows_sealed = 0, reports_published = 0, questions_hedged = 0;
  std::uint64_t windows_unanalysed = 0, slices_shed = 0, deletions_failed = 0;
  std::uint64_t slices_loaded = 0, windows_analysed = 0, windows_analysed_early = 0;
};

// What every part of a peer works with. All of it belongs to the loop's thread.
struct Context {
  Context(wire::Address address, wire::Loop& loop, wire::Network& network, wire::Router& router, ledger::Ledger& ledger,
          const MemoryBudget& memory = {}, const std::filesystem::path& crash_file = {})
      : self{std::move(address), loop.random() | 1U},
        memory(memory),
        crashes(crash_file),
        loop(loop),
        network(network),
        router(router),
        mirror(loop, ledger),
        roll(self, loop, network, router, mirror) {}

  // A reference into this does not survive a co_await.
  const LedgerState& ledger() const { return mirror.state(); }
  // The window that cluster time is in, or 0 while that is unknown.
  WindowId open_window() const {
    const auto time = roll.time();
    return time ? window_at(time->now) : 0;
  }
  // How long work that can wait must rest after so long a step. It gets a tenth of the time while sealed windows queue
  // for analysis, and not none, since they may be waiting for that very work.
  Nanos rest_after(Nanos worked) const;

  const wire::Seat self;
  const MemoryBudget memory;
  std::map<std::string, Nanos> log_rations;  // of assembler::StepLog, by job
  CrashRecord crashes;                       // the one part that lanes' threads use
  wire::Loop& loop;
  wire::Network& network;
  wire::Router& router;
  Mirror mirror;
  Roll roll;
  Hearing hearing;
  std::uint64_t least_shed_weight = kLeastShedWeight;
  std::set<StreamId> overloading;  // the large jobs that are falling behind, or have lately shed
  std::map<StreamId, WindowId>
      overdue_through;  // of large jobs, the last window that has waited too long since its seal
  DeliveryTimes delivery_times;
  Counters counters;
};

}  // namespace holdup::cluster
