// Launches that want a job's name while another has it: whom a report lists for them, and when one takes over.
#pragma once

#include "cluster/mirror.hpp"

namespace holdup::assembler {

// Adds what one source has said of its launch. Returns whether that launch is new to the list.
bool add_rival(cluster::Rivals& rivals, cluster::Rival news);
// Whether most of the launch's workers that have not ended are asking to join.
bool has_majority(const cluster::Rival& rival);
// Whether a launch has lately had to wait for the job. Peers may then know of more than they have yet recorded.
bool is_sought(const cluster::Job& job);
// Whether another launch had events in the last window or has just been heard too late, and has not yet spoken of the
// next.
bool awaits_rival(const cluster::Job& job);
// A launch that should have the job instead of the present one, of which `sending` workers are left; or null.
// If it is `quiet`, none has sent anything lately, and a new run waits no longer for its backlog.
const cluster::Rival* find_heir(const cluster::Job& job, std::size_t sending, bool quiet = false);
// Adds the workers that have events in the record's next window, and belong to a launch that cannot deliver them.
// The manifest has that window's segments, and the `ended` have ended at some time in it.
void add_turned_away(const cluster::JobRecord& record, const cluster::Rivals* rivals, const cluster::Manifest& manifest,
                     const cluster::BitSet& ended, cluster::BitSet& workers);
// Adds the workers of launches that were heard of too late to be listed, unless a window has told of that since, and of
// those that asked for windows which the next one skips.
void add_missed(const cluster::Job& job, cluster::BitSet& workers);
// A sentence for each launch that is being refused.
std::vector<std::string> describe_rivals(const cluster::LedgerState& ledger, WindowId now);

}  // namespace holdup::assembler
