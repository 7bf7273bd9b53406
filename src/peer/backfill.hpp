#pragma once

#include "peer/archive.hpp"

namespace holdup::peer {

// Compares this peer's reports with every live peer's, whenever the disks change, and fetches what it lacks and has
// room for. `Health::compared` says when it is done. In a fleet that is also how a group's history moves to this peer
// (cluster/keeping.hpp), and it deletes that of the groups which have moved away.
class Backfill {
 public:
  Backfill(cluster::Context& context, store::ReportStore& store, Archive& archive);

 private:
  wire::Task<> keep_comparing();
  wire::Task<bool> compare(std::set<wire::Address> peers);
  // Whether it lacks some of those reports, and has room for them.
  bool wants(const std::string& job, const cluster::Holding& file) const;
  // For a job of a group that this peer does not serve yet: whether it has a recent report to reach back from.
  wire::Task<bool> begin_at_the_end(std::string job, cluster::Holding source);
  // Those that it is wanted in, and all of whose servers it could compare its reports with.
  std::vector<std::size_t> groups_to_join(const std::set<wire::Address>& live) const;
  wire::Task<> join(std::vector<std::size_t> groups, cluster::Ref<cluster::Keeping> compared_under);
  wire::Task<> discard_others();
  // These three return false if they must be tried again.
  wire::Task<bool> append_last(std::string job, cluster::Holding source);
  // Fetches what the sources have before each run that this peer holds of the job.
  wire::Task<bool> fill(std::string job, std::vector<cluster::Holding> sources);
  // Puts the source's reports between windows `after` and `before` in front of the run that begins at the latter.
  wire::Task<bool> reach_back(std::string job, cluster::Holding source, WindowId after, WindowId before);

  cluster::Context& context_;
  store::ReportStore& store_;
  Archive& archive_;
  Nanos discard_at_ = 0;
  wire::Scope scope_;
};

}  // namespace holdup::peer
