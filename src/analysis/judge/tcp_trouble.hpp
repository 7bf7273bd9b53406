// Where the network is slow, by what TCP measured between each pair of hosts.
//
// A pair is in trouble if one way loses far more packets than it did, or if its round trip is far longer than it was
// though it carries no more. A host that lacks CPU acknowledges late, which lengthens only the round trips toward it,
// whereas a full queue is on every round trip through it. So a pair's round trip is the shorter of its two. If both
// hosts lack CPU then both are longer, so it must also exceed what their waits for a core can explain.
//
// The fault is a host's if the pairs in trouble meet there and others are clear. It is the whole network's if few are
// clear, and otherwise one pair's. Trouble that the job has had from its start is its usual, and is not found.
#pragma once

#include "analysis/judge/symptom.hpp"

namespace holdup::analysis {

// Adds the suspect, if there is one, though it may have no excess. It replaces those that only the delays of messages
// between hosts had placed.
void find_tcp_trouble(const Case& now, const Symptom& symptom, std::vector<Finding>& suspects, Past& next);

// The largest part of its packets that a pair in trouble has been losing for some windows, or 0.
Ratio lasting_packet_loss(const Past& next);

void learn_tcp(const Case& now, bool well, Past& next);

// A finding's cause outlasts the window that showed it, so only its measure says what its figures are.
inline bool counts_lost_packets(const Finding& finding) { return finding.evidence.measure == "lost_per_mille"; }
inline bool is_measured_by_tcp(const Finding& finding) {
  return finding.evidence.measure == "round_trip_us" || counts_lost_packets(finding);
}

}  // namespace holdup::analysis
