#include "wire/placement.hpp"

#include <algorithm>
#include <array>
#include <numeric>
#include <span>
#include <utility>

#include "base/limits.hpp"

namespace holdup::wire {
namespace {

using ImpliedSet = std::array<std::uint16_t, 3>;

const Split* split_of(const Span& span, StreamId stream) {
  const auto found = span.splits.find(stream);
  return found == span.splits.end() ? nullptr : &found->second;
}

std::size_t turns_of(const Span& span) { return span.rotation.empty() ? span.seats.size() : span.rotation.size(); }

// The result may refer to `implied`. Its stride keeps a peer's bursts apart.
std::span<const std::uint16_t> set_of(const Span& span, StreamId stream, SliceId slice, Shard shard,
                                      ImpliedSet& implied) {
  if (const Split* split = split_of(span, stream)) return split->shards.at(shard);
  if (const auto group = span.group_of(stream)) return span.groups[*group];
  const std::size_t n = turns_of(span);
  const std::size_t turn = (stream % n + static_cast<std::size_t>(slice)) % n;
  if (!span.rotation.empty()) return span.rotation[turn];
  const auto place = [&](std::size_t offset) { return static_cast<std::uint16_t>((turn + offset) % n); };
  return implied = {place(0), place(n / 2), place(n / 2 + 1)};
}

Holders seats_at(const Span& span, std::span<const std::uint16_t> set) {
  Holders holders;
  holders.reserve(set.size());
  for (const std::uint16_t place : set) holders.push_back(span.seats[place]);
  return holders;
}

}  // namespace

bool Span::is_valid() const {
  if (tolerate < 1 || tolerate > kMostTolerated || (tolerate > 1 && rotation.empty())) return false;
  const auto is_full = [this](const HolderSet& set) {
    const auto is_sound = [&](std::uint16_t place) {
      return place < seats.size() && std::ranges::count(set, place) == 1;
    };
    return std::ssize(set) == holders_to_tolerate(tolerate) && std::ranges::all_of(set, is_sound);
  };
  const auto is_whole = [&](const auto& each) {
    const Split& split = each.second;
    return split.range_workers > 0 && !split.shards.empty() && std::ranges::all_of(split.shards, is_full);
  };
  return std::ssize(seats) >= holders_to_tolerate(tolerate) && std::ranges::all_of(rotation, is_full) &&
         std::ranges::all_of(groups, is_full) && std::ranges::all_of(splits, is_whole);
}

Shard Span::shards(StreamId stream) const {
  const Split* split = split_of(*this, stream);
  return split == nullptr ? 1 : split->shards.size();
}

Shard Span::shard_of(StreamId stream, WorkerId worker) const {
  const Split* split = split_of(*this, stream);
  return split == nullptr || worker >= kWorkerNumbers ? 0 : worker / split->range_workers % split->shards.size();
}

std::optional<GroupId> Span::group_of(StreamId stream) const {
  if (!grouped || groups.empty() || rotating.contains(stream) || splits.contains(stream)) return std::nullopt;
  return stream % groups.size();
}

Holders Span::holders(StreamId stream, SliceId slice, Shard shard) const {
  ImpliedSet implied{};
  return seats_at(*this, set_of(*this, stream, slice, shard, implied));
}

Holders Span::holders_of_group(GroupId group) const { return seats_at(*this, groups.at(group)); }

const Seat* Span::seat_of(const Address& peer, StreamId stream, SliceId slice, Shard shard) const {
  ImpliedSet implied{};
  for (const std::uint16_t place : set_of(*this, stream, slice, shard, implied)) {
    if (seats[place].peer == peer) return &seats[place];
  }
  return nullptr;
}

double Span::share_of(const Address& holder, StreamId stream) const {
  const Split* split = split_of(*this, stream);
  if (split == nullptr) return group_of(stream) ? 1 : quorum() / static_cast<double>(seats.size());
  const auto is_sent = [&](const HolderSet& set) {
    return std::any_of(set.begin(), set.begin() + quorum(),
                       [&](std::uint16_t place) { return seats[place].peer == holder; });
  };
  return static_cast<double>(std::ranges::count_if(split->shards, is_sent)) / static_cast<double>(split->shards.size());
}

std::vector<Span::Part> Span::parts_of(StreamId stream, WindowId window) const {
  std::vector<Part> parts;
  for (SliceId slice = first_slice(window); slice < first_slice(window + 1); ++slice) {
    for (Shard shard = 0, end = shards(stream); shard < end; ++shard)
      parts.push_back({slice, shard, holders(stream, slice, shard)});
  }
  return parts;
}

std::set<Address> Span::peers_of(StreamId stream, WindowId window) const {
  std::set<Address> peers;
  for (const Part& part : parts_of(stream, window)) {
    for (const Seat& seat : part.holders) peers.insert(seat.peer);
  }
  return peers;
}

bool Span::places_alike(const Span& other, StreamId stream) const {
  if (seats != other.seats || group_of(stream) != other.group_of(stream)) return false;
  if (const auto group = group_of(stream)) return groups[*group] == other.groups[*group];
  const Split *own = split_of(*this, stream), *others = split_of(other, stream);
  if (own != nullptr || others != nullptr) return own != nullptr && others != nullptr && *own == *others;
  for (SliceId slice = 0; std::cmp_less(slice, std::lcm(turns_of(*this), turns_of(other))); ++slice) {
    if (!std::ranges::is_permutation(holders(stream, slice), other.holders(stream, slice))) return false;
  }
  return true;
}

}  // namespace holdup::wire
