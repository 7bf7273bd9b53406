// Which reports are past a peer's limits. No I/O.
#pragma once

#include "store/report_chunks.hpp"
#include "store/report_store.hpp"

namespace holdup::store::report_chunks {

// A job whose last report is this far behind the newest is taken to have ended.
inline constexpr WindowId kEndedAfterWindows = 600;

// `bytes` is what all those jobs take.
ReportStore::Surplus surplus_of(const Jobs& held, std::uint64_t bytes, ReportStore::Retention retention);
// Whether a chunk like that one, of a single window, would be no surplus in the job's history.
bool has_room_for_earlier(const Jobs& held, std::uint64_t bytes, ReportStore::Retention retention,
                          const std::string& name, Chunk earlier);

}  // namespace holdup::store::report_chunks
