#include "assembler/table_bound.hpp"

#include <span>

namespace holdup::assembler {
namespace {

constexpr std::size_t kWorkersKept = wire::kMaxStatedLives + kMaxWorkers;

void keep_first_worker(cluster::Run& run, wire::SourceId id, std::set<WorkerId>& unlisted) {
  cluster::Source& source = run.sources.at(id);
  for (const WorkerId worker : std::span(source.workers).subspan(1)) {
    const auto life = run.lives.find(worker);
    if (life != run.lives.end() && life->second.source == id) run.lives.erase(life);
    source.unstated.erase(worker);
    if (source.heard_until != 0) unlisted.insert(worker);
  }
  source.workers.resize(1);
}

}  // namespace

std::set<WorkerId> bound_workers(std::vector<cluster::Run>& runs) {
  std::vector<std::tuple<cluster::Run*, std::uint32_t, wire::SourceId>> ranked;
  for (cluster::Run& run : runs) {
    for (const auto& [id, source] : run.sources) {
      if (source.workers.size() > 1) ranked.emplace_back(&run, source.silent_windows, id);
    }
  }
  std::ranges::sort(ranked);
  std::set<WorkerId> unlisted;
  std::size_t workers = 0;
  for (const auto& [run, silence, id] : ranked) {
    workers += run->sources.at(id).workers.size() - 1;
    if (workers > kWorkersKept) keep_first_worker(*run, id, unlisted);
  }
  return unlisted;
}

}  // namespace holdup::assembler
