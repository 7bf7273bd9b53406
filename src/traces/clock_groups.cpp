#include "traces/clock_groups.hpp"

#include <algorithm>
#include <numeric>

namespace holdup::traces {
namespace {

void shift_link(Link& link, const Offsets& offsets) {
  const Nanos change = offsets[link.to] - offsets[link.from];
  link.least += change;
  if (link.waking != kUnmeasured) link.waking += change;
}

}  // namespace

Clocks group_lives(const std::vector<std::uint32_t>& places, const std::vector<Link>& links) {
  std::vector<std::uint32_t> of_life(places.size()), weights;
  for (std::uint32_t life = 0; life < places.size(); ++life) {
    const bool is_own = places[life] == life;
    of_life[life] = is_own ? weights.size() : of_life[places[life]];
    if (is_own) weights.push_back(0);
    ++weights[of_life[life]];
  }
  std::vector<Link> between;
  for (Link link : links) {
    link.from = of_life[link.from];
    link.to = of_life[link.to];
    if (link.from != link.to) between.push_back(link);
  }
  const auto ends = [](const Link& link) { return std::pair(link.from, link.to); };
  std::ranges::stable_sort(between, {}, ends);
  std::vector<Link> merged;
  for (const Link& link : between) {
    if (merged.empty() || ends(merged.back()) != ends(link)) {
      merged.push_back(link);
    } else {
      merged.back().merge(link);
    }
  }
  return {std::move(of_life), ClockGraph(std::move(weights), std::move(merged))};
}

std::vector<std::uint32_t> places_of(const Trace& trace) {
  std::map<std::pair<std::string_view, std::string_view>, std::uint32_t> firsts;
  std::vector<std::uint32_t> places;
  for (const Life& life : trace.lives()) {
    const std::string_view host = life.names.host, process = host.empty() ? life.names.process : host;
    const auto index = static_cast<std::uint32_t>(places.size());
    places.push_back(process.empty() ? index : firsts.try_emplace({host, process}, index).first->second);
  }
  return places;
}

Ties::Ties(std::size_t lives) : leaders_(lives), wakes_(lives), is_newly_tied_(lives) {
  std::iota(leaders_.begin(), leaders_.end(), 0);
}

void Ties::add(const std::vector<Link>& links) {
  std::vector<std::uint32_t> before(leaders_.size());
  for (std::uint32_t life = 0; life < before.size(); ++life) before[life] = leader(life);
  for (const Link& link : links) {
    wakes_[link.from] += link.wakes;
    wakes_[link.to] += link.wakes;
  }
  std::vector<bool> has_grown(leaders_.size());
  for (const Link& link : links) {
    if (link.wakes == 0 || !is_proven(link.from) || !is_proven(link.to)) continue;
    if (before[link.from] != before[link.to]) has_grown[before[link.from]] = has_grown[before[link.to]] = true;
    leaders_[leader(link.from)] = leader(link.to);
  }
  for (std::size_t life = 0; life < before.size(); ++life) is_newly_tied_[life] = has_grown[before[life]];
}

std::uint32_t Ties::leader(std::uint32_t life) {
  while (leaders_[life] != life) life = leaders_[life] = leaders_[leaders_[life]];
  return life;
}

void PastLinks::add(const std::vector<Link>& links, const Offsets& offsets) {
  for (Link link : links) {
    shift_link(link, offsets);
    link.wakes = 0;
    links_.try_emplace({link.from, link.to}, link).first->second.merge(link);
  }
}

void PastLinks::shift(const Offsets& moves) {
  for (auto& [ends, link] : links_) shift_link(link, moves);
}

bool PastLinks::allow(const Offsets& moves, Nanos tolerance) const {
  return std::ranges::all_of(links_, [&](const auto& entry) {
    const Link& link = entry.second;
    const Nanos change = moves[link.to] - moves[link.from];
    return change >= -std::max<Nanos>(link.least, 0) - tolerance && (link.waking > tolerance || change <= tolerance);
  });
}

}  // namespace holdup::traces
