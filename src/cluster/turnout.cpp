#include "cluster/turnout.hpp"

namespace holdup::cluster {

void Turnout::add(const wire::Statement& statement) {
  Presence& presence = sources.try_emplace(statement.source, Presence{statement.first_window}).first->second;
  for (const wire::Life& life : statement.lives) presence.workers.insert(life.worker);
  if (statement.coordinated) coordinators.insert(statement.source);
  vouches.insert(vouches.end(), statement.vouches.begin(), statement.vouches.end());
}

void Turnout::add(const Turnout& other) {
  for (const auto& [id, presence] : other.sources)
    sources.try_emplace(id, presence).first->second.workers.insert(presence.workers.begin(), presence.workers.end());
  coordinators.insert(other.coordinators.begin(), other.coordinators.end());
  vouches.insert(vouches.end(), other.vouches.begin(), other.vouches.end());
  hindsight.vouches.insert(hindsight.vouches.end(), other.hindsight.vouches.begin(), other.hindsight.vouches.end());
  hindsight.newcomers.insert(other.hindsight.newcomers.begin(), other.hindsight.newcomers.end());
}

Turnout& turnout_of(std::vector<Turnout>& all, const wire::Launch& launch) {
  const auto known = std::ranges::find(all, launch, &Turnout::launch);
  return known != all.end() ? *known : all.emplace_back(Turnout{launch});
}

}  // namespace holdup::cluster
