#include "cluster/table_copy.hpp"

namespace holdup::cluster {
namespace {

// That is some 5,000 workers, and a third as many bytes in a report.
constexpr std::size_t kLargestCopiedTable = 256 * kKiB;

}  // namespace

std::optional<std::string> copy_table(const Job& job, WindowId window, const SourceTable& table) {
  const bool is_due = job.record->sealed != window - 1 || window % kTableCopyEvery == 0;
  if (!is_due && table == *job.table) return std::nullopt;
  const std::string packed = pack(table);
  return packed.size() > kLargestCopiedTable ? "" : store::Published::compress(packed);
}

std::optional<SourceTable> read_table_copy(const std::string& copy) {
  if (copy.empty()) return std::nullopt;
  return unpack<SourceTable>(store::Published{.compressed_report = copy}.report());
}

}  // namespace holdup::cluster
