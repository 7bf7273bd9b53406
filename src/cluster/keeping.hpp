// Which peers keep which jobs' reports.
//
// At first every peer keeps them all. Once a cluster has run many jobs at once it is a *fleet*, for good: jobs hash by
// name into groups, and each group's reports are on a few peers. Unlike a group's holders, those do not change when a
// peer is merely down, as a day of history would have to move.
//
// A group moves in three steps, each a compare-and-swap of this record:
//  1. `wanted` changes. A peer that is wanted *follows* the group: it saves new reports, and fetches the earlier ones.
//  2. Once it has compared its reports with those of all that are `serving`, it adds itself to them.
//  3. Once all that are wanted serve, the others are taken out. They may then delete their copies.
// So a peer answers for a job only when it has the job's history, and no copy goes before those that replace it exist.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/hash.hpp"
#include "base/pack.hpp"

namespace holdup::cluster {

inline std::size_t group_of_job(const std::string& job, std::size_t groups) { return hash(job) % groups; }

struct Keeping {
  struct Group {
    std::vector<std::string> serving, wanted;  // peers' addresses, in order

    bool is_served_by(const std::string& peer) const { return std::ranges::binary_search(serving, peer); }
    bool is_followed_by(const std::string& peer) const {
      return is_served_by(peer) || std::ranges::binary_search(wanted, peer);
    }
    std::vector<std::string> followers() const {
      std::vector<std::string> all;
      std::ranges::set_union(serving, wanted, std::back_inserter(all));
      return all;
    }
    bool operator==(const Group&) const = default;
    MSGPACK_DEFINE(serving, wanted)
  };

  std::vector<Group> groups;
  MSGPACK_DEFINE(groups)

  bool is_fleet() const { return !groups.empty(); }
  // These two require a fleet.
  std::size_t number_of(const std::string& job) const { return group_of_job(job, groups.size()); }
  const Group& group_of(const std::string& job) const { return groups[number_of(job)]; }

  bool serves(const std::string& peer, const std::string& job) const {
    return !is_fleet() || group_of(job).is_served_by(peer);
  }
  bool follows(const std::string& peer, const std::string& job) const {
    return !is_fleet() || group_of(job).is_followed_by(peer);
  }
  bool is_moving() const {
    return std::ranges::any_of(groups, [](const Group& group) { return group.serving != group.wanted; });
  }
  bool names(const std::string& peer) const {
    return std::ranges::any_of(groups, [&](const Group& group) { return group.is_followed_by(peer); });
  }
};

}  // namespace holdup::cluster
