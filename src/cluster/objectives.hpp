// The objectives that an operator has set for a job, in place of the job's own.
//
// They stay in the ledger for as long as the job does, through all its launches. Each window's manifest takes a copy as
// it is sealed, so a replay applies the same ones.
#pragma once

#include "base/settings.hpp"
#include "cluster/context.hpp"

namespace holdup::cluster {

// Replaces the operator's objectives if `ordered` is given; an empty text removes them. Returns those that then hold.
// Throws Error if there is no such job, or the ledger cannot be reached.
wire::Task<ObjectiveTexts> update_objectives(Context& context, std::string job, std::optional<std::string> ordered);

}  // namespace holdup::cluster
