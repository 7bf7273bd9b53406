// How any peer of a fleet answers for any job: it asks one that keeps the job's reports. It does not send the reader
// there, who may not be able to reach that peer.
#pragma once

#include "api/routes.hpp"

namespace holdup::api {

// The live peers that serve a group, the best to ask first.
std::vector<std::string> servers_of(const peer::Status& status, const cluster::Keeping::Group& group);

// The answer to this very request from a peer that serves the job. Throws its Refusal, or one if none can answer.
Response relay(const Call& call);
// The same from one of those peers, which are of that other `cell` unless it is 0.
Response relay(const Call& call, const std::vector<std::string>& peers, cluster::CellNumber cell,
               const std::string& if_none_answers);

}  // namespace holdup::api
