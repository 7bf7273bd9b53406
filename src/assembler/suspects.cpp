#include "assembler/suspects.hpp"

#include "base/hash.hpp"

namespace holdup::assembler {
namespace {

constexpr std::size_t kMostSuspects = 512, kMostNewcomers = 4096;
constexpr Nanos kNewcomerRemembered = 20 * kSecond;

}  // namespace

const Suspects::Neighbours& Suspects::neighbours_of(const cluster::Job* job, std::uint64_t machine) {
  static const Neighbours kNobody;
  if (job == nullptr) return kNobody;
  const StreamId stream = job->record->stream;
  if (!indexes_.contains(stream)) std::erase_if(indexes_, [](const auto& each) { return each.second.table.expired(); });
  Index& index = indexes_[stream];
  const auto add = [&index](const cluster::Run& run) {
    for (const auto& [id, source] : run.sources) {
      if (source.died_by != 0) continue;
      index.machines[source.whereabouts.machine][id] = {source.whereabouts.pid,
                                                        source.heard_until != 0 || source.set_aside};
    }
  };
  if (index.table.lock() != job->table) {
    index = {job->table};
    std::ranges::for_each(job->table->runs, add);
    std::ranges::for_each(job->table->absent, add);
  }
  const auto found = index.machines.find(machine);
  return found == index.machines.end() ? kNobody : found->second;
}

void Suspects::note_newcomer(Newcomer newcomer, std::int32_t pid, Nanos now) {
  while (!arrivals_.empty() &&
         (arrivals_.size() >= kMostNewcomers || arrivals_.front().first + kNewcomerRemembered < now)) {
    newcomers_.erase(arrivals_.front().second);
    arrivals_.pop_front();
  }
  if (newcomers_.emplace(newcomer, pid).second) arrivals_.emplace_back(now, newcomer);
}

std::map<wire::SourceId, std::int32_t> Suspects::choose(const cluster::Job* job, const wire::Locate& caller,
                                                        Nanos now) {
  if (caller.whereabouts.machine == 0 || caller.sources.empty()) return {};
  const Neighbours& neighbours = neighbours_of(job, caller.whereabouts.machine);
  std::map<wire::SourceId, std::int32_t> chosen;
  const auto add = [&](wire::SourceId source, std::int32_t pid) {
    if (chosen.size() < kMostSuspects && pid != caller.whereabouts.pid) chosen[source] = pid;
  };
  for (const auto& [source, each] : neighbours) {
    if (each.in_doubt) add(source, each.pid);
  }
  const auto own = neighbours.find(caller.sources.back());
  if (own != neighbours.end() && !own->second.in_doubt) return chosen;

  for (const auto& [source, each] : neighbours) add(source, each.pid);
  const std::uint64_t place = hash(std::to_string(caller.whereabouts.machine) + ' ' + caller.job);
  note_newcomer({place, caller.sources.back()}, caller.whereabouts.pid, now);
  for (auto each = newcomers_.lower_bound({place, 0}); each != newcomers_.end() && each->first.first == place; ++each)
    add(each->first.second, each->second);
  return chosen;
}

}  // namespace holdup::assembler
