// A worker that waits off its core may only be the victim of another part of the job.
//
// If TCP shows grave trouble at its host, it waits for that network. An engine may also record a transfer between its
// own processes, such as a shuffle's fetch, as a wait for an outside system whose name ends in that of the other
// process. If such waits are slow, so is that process or its network.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

// Whether the finding is only a wait for `network`, which TCP has measured.
bool waits_for_network(const Case& now, const Finding& finding, const Finding& network);

// Removes the suspects that wait for a network that is among them or stands accused, and gives it their excess.
void put_down_to_network(const Case& now, std::vector<Finding>& suspects);

// Turns each slow transfer with one of the job's processes into a finding about that process, or about its network.
void put_down_to_servers(const Case& now, std::span<const Finding> suspects, std::vector<Finding>& findings);

}  // namespace holdup::analysis
