// Keeps a source table small enough for the ledger. Holders limit the workers that are stated in one window, but a
// silent source keeps its workers for many windows, and each launch has its own.
#pragma once

#include "cluster/source_table.hpp"

namespace holdup::assembler {

// Past the limit, each further source keeps only its first worker, by which it is listed until it is heard or expires.
// The first run comes first, and then the sources that were heard last. Returns the workers that silent sources lose.
std::set<WorkerId> bound_workers(std::vector<cluster::Run>& runs);

}  // namespace holdup::assembler
