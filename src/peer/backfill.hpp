#pragma once

#include "peer/archive.hpp"

namespace holdup::peer {

// Compares this peer's reports with every live peer's, whenever the disks change, and fetches what it lacks and has
// room for. `Health::compared` says when it is done.
class Backfill {
 public:
  Backfill(cluster::Context& context, store::ReportStore& store, Archive& archive);

 private:
  wire::Task<> keep_comparing();
  wire::Task<bool> compare(std::set<wire::Address> peers);
  // Puts the source's earlier reports of the job before those held. False if it must be tried again.
  wire::Task<bool> reach_back(std::string job, cluster::Holding source);

  cluster::Context& context_;
  store::ReportStore& store_;
  Archive& archive_;
  wire::Scope scope_;
};

}  // namespace holdup::peer
