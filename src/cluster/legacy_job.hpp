// Reads the record of a job as formats 1 and 2 stored it.
//
// Their sources stated nothing, and have been shut out by the upgrade. So each worker that had not ended counts as
// expired, the windows that were not yet sealed are partial, and the job then closes like any that has died.
#pragma once

#include <optional>

#include "cluster/records.hpp"
#include "cluster/source_table.hpp"

namespace holdup::cluster {

// Nothing if the value is of a later format. Throws Error if it is malformed.
std::optional<std::pair<JobRecord, SourceTable>> read_legacy_job(std::string_view value);

}  // namespace holdup::cluster
