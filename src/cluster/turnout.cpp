#include "cluster/turnout.hpp"

namespace holdup::cluster {

void merge(Presences& into, SourceId id, const Presence& presence) {
  const auto [entry, is_new] = into.try_emplace(id, presence);
  if (is_new) return;
  Presence& known = entry->second;
  known.left = std::max(known.left, presence.left);
  for (const auto& [worker, time] : presence.opened) {
    Nanos& earliest = known.opened.try_emplace(worker, time).first->second;
    earliest = std::min(earliest, time);
  }
}

void Turnout::add(const wire::Statement& statement) {
  Presence presence{.began = statement.began, .first_window = statement.first_window};
  for (const wire::Life& life : statement.lives) {
    presence.opened[life.worker] = life.was_lived() ? life.began : statement.began;
    if (statement.kind == wire::Statement::Kind::goodbye)
      presence.left = std::max({presence.left, life.until, window_start(statement.window)});
  }
  merge(sources, statement.source, presence);
  if (statement.coordinated) coordinators.insert(statement.source);
  vouches.insert(vouches.end(), statement.vouches.begin(), statement.vouches.end());
}

void Turnout::add(const Turnout& other) {
  for (const auto& [id, presence] : other.sources) merge(sources, id, presence);
  for (const auto& [id, presence] : other.hindsight.newcomers) merge(hindsight.newcomers, id, presence);
  coordinators.insert(other.coordinators.begin(), other.coordinators.end());
  vouches.insert(vouches.end(), other.vouches.begin(), other.vouches.end());
  hindsight.vouches.insert(hindsight.vouches.end(), other.hindsight.vouches.begin(), other.hindsight.vouches.end());
}

Turnout& turnout_of(std::vector<Turnout>& all, const wire::Launch& launch) {
  const auto known = std::ranges::find(all, launch, &Turnout::launch);
  return known != all.end() ? *known : all.emplace_back(Turnout{launch});
}

}  // namespace holdup::cluster
