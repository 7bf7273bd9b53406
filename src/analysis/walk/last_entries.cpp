#include "analysis/walk/last_entries.hpp"

#include <algorithm>

namespace holdup::analysis {
namespace {

constexpr std::uint32_t kMarkedWorkers = 1U << 15U;
// A group's seqs mostly count up, so one mark stands for this many.
constexpr std::uint64_t kSeqsPerMark = 64;
// An answer is remembered if it took asking more workers than this.
constexpr int kFewMembers = 16;

std::uint32_t mark_of(std::uint32_t group, std::uint64_t seq) {
  return mix(group, seq / kSeqsPerMark) / kMarkedWorkers * kMarkedWorkers;
}

}  // namespace

LastEntries::LastEntries(std::span<const Timeline> lines) : lines_(lines) {
  if (lines.size() > kMarkedWorkers) throw Error("a slice has too many workers");
  std::vector<std::uint32_t> own;
  for (const Timeline& line : lines) {
    own.clear();
    line.for_each_entry([&](std::uint32_t group, std::uint64_t seq) {
      const std::uint32_t mark = mark_of(group, seq) + line.worker;
      if (own.empty() || own.back() != mark) own.push_back(mark);
    });
    std::ranges::sort(own);
    marks_.insert(marks_.end(), own.begin(), std::unique(own.begin(), own.end()));
    Events::limit_groups();
  }
  std::ranges::sort(marks_);
}

std::optional<LastEntries::Found> LastEntries::find(std::uint32_t group, std::uint64_t seq) {
  if (const auto known = known_.find({group, seq}); known != known_.end()) return known->second;
  std::optional<Found> last;
  const std::uint32_t wanted = mark_of(group, seq);
  int asked = 0;
  for (auto mark = std::ranges::lower_bound(marks_, wanted); mark != marks_.end() && *mark - wanted < kMarkedWorkers;
       ++mark, ++asked) {
    Events::limit_groups();
    const WorkerId worker = *mark - wanted;
    const std::optional<Moment> entry = lines_[worker].find_entry(group, seq);
    if (entry && (!last || entry->offset > last->moment.offset)) last = {worker, *entry};
  }
  if (asked > kFewMembers) known_[{group, seq}] = last;
  return last;
}

}  // namespace holdup::analysis
