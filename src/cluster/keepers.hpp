// Asking the peers about reports that the ledger no longer has.
#pragma once

#include "cluster/canvass.hpp"

namespace holdup::cluster {

inline constexpr std::uint32_t kRecallReports = 256;
inline constexpr std::uint32_t kListedJobs = 512;
// Work on a small job is mostly waiting for round trips and syncs.
inline constexpr std::size_t kJobsAtOnce = 16;
inline constexpr Nanos kRecallTimeout = 3 * kSecond;

// The peers that may have reports, this one included: all but those that were removed, or given up and not seen since.
std::set<wire::Address> keepers(const Context& context);

// Whether all copies of one of the job's reports could be on peers other than those.
bool could_be_elsewhere(const Context& context, const std::string& job, const std::set<wire::Address>& witnesses);

// How far the peers have synced reports, by what they last said.
class Archived {
 public:
  explicit Archived(const Context& context);

  // The job's reports that were committed by this revision are on the disk of each peer that follows it and is keeping
  // up, and of enough that stay.
  ledger::Revision of(const std::string& job) const {
    return revisions_[keeping_->is_fleet() ? keeping_->number_of(job) : 0];
  }

 private:
  Ref<Keeping> keeping_;
  std::vector<ledger::Revision> revisions_;  // by group
};

// A peer of another ledger does not answer these. The second is a `canvass`.
wire::Task<std::optional<Recall::Reply>> recall(Context& context, wire::Address peer, Recall request);
wire::Task<Replies<Recall>> recall(Context& context, std::set<wire::Address> peers, Recall request, Nanos timeout,
                                   std::function<bool(const Replies<Recall>&)> enough);

// Asks the keepers about jobs that the ledger has forgotten. Returns nothing unless the replies cover all such jobs'
// reports: one is from a peer that has caught up on them, or only one disk is missing, since a report has two copies.
wire::Task<std::optional<Replies<Recall>>> recall_forgotten(Context& context, Recall request);

// One run of a job's reports on one peer.
struct Holding {
  bool on_failed_disk = false;
  WindowId first = 0, last = 0;
  wire::Address peer;

  auto operator<=>(const Holding&) const = default;
};
struct Catalog {
  // By job. Disks that work come first, so that one which may hang is asked only for what they lack. Then comes the run
  // that reaches furthest back.
  std::map<std::string, std::set<Holding>> runs;
  std::map<std::string, std::set<Holding>> unreadable;

  void add(const Context& context, const wire::Address& peer, const Recall::Reply& reply);
};

// Nothing unless each of the peers answers.
wire::Task<std::optional<Catalog>> list_reports(Context& context, std::set<wire::Address> peers);

}  // namespace holdup::cluster
