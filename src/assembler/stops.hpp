// What a source's stop (wire/will.hpp) does to its run. A goodbye after an exit with the status of a stop does the
// same.
#pragma once

#include "cluster/source_table.hpp"
#include "cluster/turnout.hpp"

namespace holdup::assembler {

// Those that were running or had only just failed, in the window that opens at `start`. The source is in the run.
// `ends` are those that only its segments show.
void terminate_lives(cluster::Run& run, const wire::Statement& stop, Nanos start,
                     const std::map<WorkerId, Nanos>& ends);

// Adds to the window's turnout a dismissal of each vouch that was stated in the last window and is not in this one.
void release_vouches(const cluster::Run& run, cluster::Turnout& turnout, Nanos time);

}  // namespace holdup::assembler
