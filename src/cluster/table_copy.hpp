// A job's source table is in the ledger, and so a restore may take it back to before the job's last report. Manifests
// therefore have a copy whenever it has changed, and once a minute in any case, and reports keep their manifests.
#pragma once

#include "cluster/mirror.hpp"

namespace holdup::cluster {

// So many windows in a row have at least one copy.
inline constexpr WindowId kTableCopyEvery = 60;

// For Manifest::table, as the job's window is sealed with that table.
std::optional<std::string> copy_table(const Job& job, WindowId window, const SourceTable& table);
// Nothing if the table was too large to be copied. Throws Error.
std::optional<SourceTable> read_table_copy(const std::string& copy);

}  // namespace holdup::cluster
