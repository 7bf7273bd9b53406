// How many more jobs a cluster has room for, from what its present jobs are measured to cost.
//
// Room is counted in *units*, of which a job takes one for each worker and eight for itself. The cost of a unit, with
// its events, follows from the CPU of all peers and the jobs that are getting reports. A job that has yet to get any,
// or that has stopped and keeps its place, costs little now. It is *committed*, and counts as if it had its full cost
// already. How many events it has is known sooner, from those that the peers take.
//
// Dearer jobs, more of them, other programs, late reports and a lost peer can each only lower the room.
#pragma once

#include <optional>
#include <string>

#include "base/cpu_use.hpp"
#include "cluster/mirror.hpp"

namespace holdup::assembler {

constexpr double units_of(std::uint32_t workers) { return 8.0 + workers; }
// The job that room is told in, and that an elastic one is taken for until it has workers.
inline constexpr std::uint32_t kUsualWorkers = 8;

// Whether the job runs, or has stopped so lately that it may be restarting. It is then never refused.
bool has_place(const cluster::Job* job, WindowId now);

// The jobs that have a place.
struct Demand {
  std::size_t jobs = 0, running = 0, measured_jobs = 0;
  std::size_t sources = 0;                 // of those that run
  std::size_t late = 0;                    // whose reports are behind
  double measured = 0, committed = 0;      // units
  double sending = 0;                      // the seconds of committed units' events that arrive in a second
  double measured_events = 0, events = 0;  // in a window, of the measured jobs and of all
  // The jobs that have lately had their first reports, which come several at once.
  struct {
    double jobs = 0, units = 0, events = 0;
  } newest;

  static Demand of(const cluster::LedgerState& ledger, WindowId now);
};

// The peers that take jobs.
struct Supply {
  std::map<wire::Address, CpuUse> live;
  double events = 0;          // that they take in a second, not counting copies
  std::size_t cells = 1;      // that run on these peers' hosts, and see the same spare cores
  std::size_t survivors = 0;  // how many would be left after the worst loss that the cluster is to survive
  bool lacks_peers = false;   // some that are to stay are not live
};

struct Capacity {
  double room = 0;        // units; negative if the cluster has more than it would admit
  double per_second = 0;  // the units that may begin in a second, without delaying the others' reports
  std::string limit;      // what bounds the room, in words that follow "because"
};

// The measured cost counts as much as the usual one once `many_jobs` have been measured. Peers that work off a backlog
// are busy and late however few their jobs are, so the room is at least what a little CPU carries at the usual cost.
Capacity capacity_of(const Supply& supply, const Demand& demand, std::size_t many_jobs);

// Follows the capacity over time. What was last measured while all was well bounds that guess from the usual cost, and
// while reports are late or a peer is lost it bounds the measurements too.
class Gauge {
 public:
  explicit Gauge(std::size_t many_jobs) : many_jobs_(many_jobs) {}

  Capacity read(const Supply& supply, const Demand& demand, Nanos now);

 private:
  struct Fit {
    double units = 0, cores = 0;  // of all jobs, and of all peers
    Nanos at = 0;
    std::string limit;
  };

  std::size_t many_jobs_;
  std::optional<Fit> fit_;
  std::optional<Nanos> troubled_at_;
};

}  // namespace holdup::assembler
