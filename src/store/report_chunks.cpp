#include "store/report_chunks.hpp"

#include <fmt/format.h>

namespace holdup::store::report_chunks {

std::string group_of(const std::string& job) { return fmt::format("{:016x}{:016x}", hash(job, 1), hash(job, 2)); }

FileName file_of(const std::string& group, WindowId window) { return {group, static_cast<std::uint64_t>(window)}; }
std::string chunk_name(const std::string& group, WindowId first) { return file_of(group, first).text(kReportFiles); }
std::string gap_name(const std::string& group, WindowId after) { return file_of(group, after).text(kGapFiles); }

std::vector<ReportRecord> decode(std::string_view chunk, const std::string& group, WindowId first) {
  std::vector<ReportRecord> records;
  while (std::optional<ReportRecord> record = ReportRecord::read(chunk, records.empty() ? 0 : records.back().end)) {
    const ReportRecord::Link& link = record->link;
    const bool follows = records.empty()
                             ? link.window == first && group_of(link.job) == group
                             : link.previous == records.back().link.window && link.job == records[0].link.job;
    if (!follows) break;
    records.push_back(std::move(*record));
  }
  return records;
}

}  // namespace holdup::store::report_chunks
