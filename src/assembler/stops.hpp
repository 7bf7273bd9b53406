// What a source's stop (wire/will.hpp) does to its run. A goodbye after an exit with the status of a stop does the
// same.
#pragma once

#include "cluster/source_table.hpp"
#include "cluster/turnout.hpp"

namespace holdup::assembler {

// Several peers may file a source's stop. These are the earliest of each source.
std::vector<wire::Statement> first_stops(const std::vector<wire::Statement>& statements);

// Those that were running or had only just failed, in the window that opens at `start`. The source is in the run.
// `ends` are those that only its segments show.
void terminate_lives(cluster::Run& run, const wire::Statement& stop, Nanos start,
                     const std::map<WorkerId, Nanos>& ends);

// Adds the source's presence. If it was a coordinator, that dismisses each vouch that was stated in the last window and
// is not in this one.
void add_to_turnout(const cluster::Run& run, const wire::Statement& stop, bool leaves, cluster::Turnout& turnout);

}  // namespace holdup::assembler
