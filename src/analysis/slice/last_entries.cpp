#include "analysis/slice/last_entries.hpp"

#include <map>

#include "analysis/slice/members.hpp"

namespace holdup::analysis {
namespace {

std::uint32_t group_in_mark(std::uint32_t mark) { return mark / kMarkedWorkers * kMarkedWorkers; }

bool covers_mark(std::span<const std::uint32_t> large_groups, std::uint32_t group_mark) {
  return (!large_groups.empty() && large_groups.front() == kAnyGroup) ||
         std::ranges::binary_search(large_groups, group_mark);
}

}  // namespace

std::vector<WorkerId> mark_large_groups(Outline& outline) {
  const Records<std::uint32_t>& marks = outline.members;
  for (auto first = marks.begin(), end = first; first != marks.end(); first = end) {
    end = std::ranges::upper_bound(first, marks.end(), group_in_mark(*first), {}, group_in_mark);
    if (std::cmp_greater(end - first, kMostOfSmallGroup)) outline.large_groups.push_back(group_in_mark(*first));
  }
  if (outline.large_groups.empty()) return {};
  std::vector<WorkerId> entrants;
  for (const std::uint32_t mark : marks) {
    if (group_in_mark(mark) == kAnyGroup || covers_mark(outline.large_groups, group_in_mark(mark)))
      entrants.push_back(mark % kMarkedWorkers);
  }
  return Numbering(std::move(entrants)).numbers();
}

Records<LastEntry> find_last_entries(Timelines& lines, const Probes& probes) {
  std::map<std::pair<std::uint32_t, std::uint64_t>, LastEntry> lasts;
  Front front;
  for (const WorkerId worker : probes.entrants) {
    const Timeline line = lines.open(worker, front);
    const auto is_wanted = [&](std::uint32_t group) {
      return lasts.size() <= kMaxLastEntries && is_large_group(probes.large_groups, group);
    };
    line.for_each_to(segment::Kind::wait_group, is_wanted, [&](const Ends& ends, Offset offset) {
      const LastEntry own{ends.seq, ends.peer, worker, offset};
      LastEntry& last = lasts.try_emplace(own.key(), own).first->second;
      if (offset > last.offset) last = own;
    });
    Events::forget_groups();
  }
  Records<LastEntry> all;
  all.reserve(lasts.size());
  for (const auto& [key, last] : lasts) all.push_back(last);
  return all;
}

void join_last_entries(std::span<const Probed> parts, Outline& outline) {
  Records<LastEntry> all;
  for (const Probed& part : parts) all.insert(all.end(), part.last_entries.begin(), part.last_entries.end());
  std::ranges::sort(all, {}, [](const LastEntry& each) { return std::tuple(each.key(), ~each.offset, each.worker); });
  all.erase(std::ranges::unique(all, {}, &LastEntry::key).begin(), all.end());
  if (all.size() > kMaxLastEntries) return outline.large_groups.clear();
  outline.last_entries = std::move(all);
  std::erase_if(outline.members,
                [&](std::uint32_t mark) { return covers_mark(outline.large_groups, group_in_mark(mark)); });
}

bool is_large_group(std::span<const std::uint32_t> large_groups, std::uint32_t group) {
  return covers_mark(large_groups, mark_of_group(group));
}

std::span<const LastEntry> last_entries_of(const Outline& outline, std::uint32_t group) {
  return std::ranges::equal_range(outline.last_entries, group, {}, &LastEntry::group);
}

}  // namespace holdup::analysis
