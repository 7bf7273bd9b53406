#include "assembler/stops.hpp"

namespace holdup::assembler {

std::vector<wire::Statement> first_stops(const std::vector<wire::Statement>& statements) {
  std::vector<wire::Statement> stops;
  std::ranges::copy_if(statements, std::back_inserter(stops),
                       [](const wire::Statement& each) { return each.kind == wire::Statement::Kind::stop; });
  std::ranges::sort(stops, {}, [](const wire::Statement& each) { return std::pair(each.source, each.stopped_at); });
  stops.erase(std::ranges::unique(stops, {}, &wire::Statement::source).begin(), stops.end());
  return stops;
}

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

void add_to_turnout(const cluster::Run& run, const wire::Statement& stop, bool leaves, cluster::Turnout& turnout) {
  const cluster::Source& source = run.sources.at(stop.source);
  cluster::Presence presence{.began = source.began, .left = leaves ? stop.stopped_at : 0};
  for (const WorkerId worker : source.workers) {
    const auto life = run.lives.find(worker);
    const bool is_own = life != run.lives.end() && life->second.source == stop.source;
    presence.opened[worker] = is_own ? life->second.began : source.began;
  }
  cluster::merge(turnout.sources, stop.source, presence);
  if (!stop.coordinated) return;
  std::set<std::pair<WorkerId, Nanos>> stated;
  for (const wire::Vouch& vouch : turnout.vouches) stated.emplace(vouch.first, vouch.began);
  for (const auto& [first, vouched] : run.vouches) {
    if (vouched.orphaned_at != 0 || vouched.vouch.is_dismissed() || stated.contains({first, vouched.vouch.began}))
      continue;
    wire::Vouch& vouch = turnout.vouches.emplace_back(vouched.vouch);
    vouch.dismissal = wire::Dismissal::stopped;
    vouch.until = std::max(stop.stopped_at, vouch.began);
    vouch.released = true;
  }
}

}  // namespace holdup::assembler
