#include "assembler/stops.hpp"

namespace holdup::assembler {

void terminate_lives(cluster::Run& run, const wire::Statement& stop, Nanos start,
                     const std::map<WorkerId, Nanos>& ends) {
  using enum wire::LifeState;
  std::vector<WorkerId>& workers = run.sources.at(stop.source).workers;
  for (const wire::Life& opened : stop.lives) {
    const auto place = std::ranges::lower_bound(workers, opened.worker);
    if (place == workers.end() || *place != opened.worker) workers.insert(place, opened.worker);
    run.lives.try_emplace(opened.worker, cluster::LatestLife{stop.source, running, start, start});
  }
  for (const WorkerId worker : workers) {
    const auto found = run.lives.find(worker);
    if (found == run.lives.end() || found->second.source != stop.source) continue;
    cluster::LatestLife& life = found->second;
    if (const auto end = ends.find(worker); life.state == running && end != ends.end()) {
      life = {stop.source, ended, life.began, std::max(life.until, end->second)};
    }
    // The peer may have been slow, so any later time could outrank a successor's life.
    if (life.state == running) life.until = std::max(life.until, start);
    if (life.state == running || (life.state == failed && life.until >= stop.stopped_at - wire::kExitTakes)) {
      life.state = terminated;
    }
  }
}

void release_vouches(const cluster::Run& run, cluster::Turnout& turnout, Nanos time) {
  std::set<std::pair<WorkerId, Nanos>> stated;
  for (const wire::Vouch& vouch : turnout.vouches) stated.emplace(vouch.first, vouch.began);
  for (const auto& [first, vouched] : run.vouches) {
    if (vouched.orphaned_at != 0 || vouched.vouch.is_dismissed() || stated.contains({first, vouched.vouch.began}))
      continue;
    wire::Vouch& vouch = turnout.vouches.emplace_back(vouched.vouch);
    vouch.dismissal = wire::Dismissal::stopped;
    vouch.until = std::max(time, vouch.began);
    vouch.released = true;
  }
}

}  // namespace holdup::assembler
