#include "assembler/seating.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "base/hash.hpp"

namespace holdup::assembler {

Seating::Seating(const cluster::LedgerState& ledger, std::vector<wire::Address> fit,
                 const std::vector<wire::Address>& spare)
    : redundancy_(ledger), fit_(std::move(fit)) {
  if (!redundancy_.enough(fit_)) return;
  std::ranges::sort(fit_);
  std::vector<wire::Address> seated = fit_;
  const auto is_full = [&] { return redundancy_.count(seated) >= redundancy_.holders(); };
  for (const wire::Address& peer : spare) {
    if (!is_full() && redundancy_.adds(seated, peer)) seated.push_back(unfit_.emplace_back(peer));
  }
  if (!is_full()) return;
  for (const auto& [peer, record] : ledger.peers) {
    if (record->is_to_stay()) staying_.push_back(peer);
    // The boot comes from the ledger, as what this peer last heard may be older.
    if (std::ranges::count(seated, peer) > 0) seats_.push_back({peer, record->boot});
  }
}

// A peer's load is how many sets have it in the places so far. All loads under the even share count as equal.
void Seating::fill(std::vector<Set>& sets, const std::vector<wire::Address>& peers, const Rank& rank) const {
  std::map<wire::Address, std::size_t> loads;
  for (int place = 0; place < redundancy_.holders() && !peers.empty(); ++place) {
    for (const Set& set : sets) {
      if (std::ssize(set) > place) ++loads[set[place]];
    }
    const std::size_t share = (place + 1) * sets.size() / peers.size();
    for (std::size_t i = 0; i < sets.size(); ++i) {
      if (std::ssize(sets[i]) != place) continue;
      std::optional<std::tuple<std::size_t, int, std::uint64_t, const wire::Address*>> best;
      for (const wire::Address& peer : peers) {
        if (!redundancy_.adds(sets[i], peer)) continue;
        const std::tuple cost(std::max(loads[peer] + 1, share), redundancy_.in_zone_of(peer, sets[i]), rank(i, peer),
                              &peer);
        best = std::min(best.value_or(cost), cost);
      }
      if (best) ++loads[sets[i].emplace_back(*std::get<const wire::Address*>(*best))];
    }
  }
}

std::vector<wire::HolderSet> Seating::finish(std::vector<Set> sets, const Rank& rank) const {
  fill(sets, fit_, rank);
  std::vector<wire::HolderSet> table;
  for (Set& set : sets) {
    set.insert(set.end(), unfit_.begin(), unfit_.end());
    HOLDUP_ASSERT(std::ssize(set) == redundancy_.holders() && redundancy_.count(set) == redundancy_.holders());
    wire::HolderSet& places = table.emplace_back();
    for (const wire::Address& peer : set)
      places.push_back(std::ranges::find(seats_, peer, &wire::Seat::peer) - seats_.begin());
  }
  return table;
}

std::vector<wire::HolderSet> Seating::rotation(const std::vector<std::set<wire::Address>>& slow) const {
  if (!redundancy_.has_zones() && redundancy_.tolerate() == 1 && slow.empty()) return {};
  std::vector<Set> sets;
  sets.reserve(fit_.size());
  for (const wire::Address& peer : fit_) sets.push_back({peer});
  // A set's holders are spaced around the peers, which keeps each peer's bursts apart.
  const auto distance = [&, n = fit_.size()](std::size_t set, const wire::Address& peer) {
    const std::size_t place = std::ranges::find(fit_, peer) - fit_.begin();
    return (place + 2 * n - set - n / redundancy_.copies()) % n;
  };
  if (slow.empty()) return finish(std::move(sets), distance);
  // Each set comes twice, so that those who move up take turns at being first, and the slow at making a quorum.
  fill(sets, fit_, distance);
  const auto tier = [&](const wire::Address& peer) {
    const auto found = std::ranges::find_if(slow, [&](const auto& peers) { return peers.contains(peer); });
    return found == slow.end() ? 0 : 1 + (found - slow.begin());
  };
  for (std::size_t i = 0; i < fit_.size(); ++i) {
    Set& twin = sets.emplace_back(Set(sets[i]));
    if (std::ranges::any_of(twin, tier)) std::ranges::reverse(twin);
  }
  for (Set& set : sets) std::ranges::stable_sort(set, {}, tier);
  return finish(std::move(sets), distance);
}

std::vector<wire::HolderSet> Seating::groups(std::size_t count, std::uint64_t salt) const {
  const auto draw = [salt](std::size_t set, const wire::Address& peer) { return hash(peer, salt + set); };
  std::vector<Set> sets(count);
  fill(sets, staying_, draw);
  for (Set& set : sets) std::erase_if(set, [&](const auto& peer) { return !std::ranges::binary_search(fit_, peer); });
  return finish(std::move(sets), draw);
}

}  // namespace holdup::assembler
