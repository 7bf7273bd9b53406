// Which peers should run the ledger's members: as many as a slice has holders, and spread over zones in the same way.
#pragma once

#include <set>

#include "peer/status.hpp"

namespace holdup::peer {

struct MembersChange {
  std::vector<std::string> leaving, joining;

  bool operator==(const MembersChange&) const = default;
};

// The peers that could take on the membership of `leaving`. Those that keep the members' zones apart come first.
std::vector<std::string> heirs_of(const Status& status, const std::string& leaving);
// The next step towards the right members. It is empty if there is none, or if a member is not ready, as the ledger is
// short of a voter during a change. It never drops the peer whose status this is, and passes over the `unable`.
MembersChange next_members_change(const Status& status, const std::set<std::string>& unable = {});

}  // namespace holdup::peer
