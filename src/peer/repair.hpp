#pragma once

#include "cluster/context.hpp"

namespace holdup::peer {

// Whether a window that is not sealed yet has a holder that `matches`.
bool unsealed_seat(const cluster::Context& context, const std::function<bool(const wire::Seat&)>& matches);

// Restores two copies of sealed segments after a peer has died, restarted, found damage or begun to drain.
class Repair {
 public:
  Repair(cluster::Context& context, store::ReportStore& reports);

  // Whether this peer's earlier boots have stopped counting as a failure: the windows that they held are sealed, and
  // those that a report to come may need are on two disks.
  bool recovered() const { return recovered_; }
  // Whether some retained segments may be on one disk only.
  bool under_way() const;

 private:
  enum class Outcome { doubled, aged_out, failed };

  wire::Task<> recover();
  wire::Task<> watch();
  // Changes whenever a copy may have been lost.
  std::uint64_t fingerprint() const;
  bool peer_away() const;
  wire::Task<bool> double_needed(wire::Address leaving);
  wire::Task<bool> double_retained(wire::Address leaving);
  wire::Task<Outcome> double_window(cluster::Manifest manifest, wire::Address leaving, bool needed);

  cluster::Context& context_;
  store::ReportStore& reports_;
  bool recovered_ = false;
  wire::Scope scope_;
};

}  // namespace holdup::peer
