// Tells apart launches that gave no `run`. Their sources all join one stream, so only their segments show them.
//
// A worker's number belongs to the first process that records events under it, until it ends the worker or falls
// silent. While it runs, any other is shut out. When owners are replaced and none is left, the job has been launched
// again, and a generation begins.
#pragma once

#include "assembler/fence.hpp"

namespace holdup::assembler {

struct Handover {
  bool relaunched = false;  // this window begins a generation
  cluster::BitSet doubled;  // workers that ran twice at once in it
  cluster::BitSet owed;     // workers that had ended in a process which this relaunch replaces, and so must run again
};

// Moves the record's owners on through its next window. Holders have refused a second incarnation of the `shut_out`.
// If the window was `unreachable` in part, an owner's silence in it frees nothing.
Handover follow_owners(cluster::JobRecord& job, const Fenced& fenced, const cluster::BitSet& shut_out,
                       bool unreachable);

}  // namespace holdup::assembler
