#include "assembler/stock.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "cluster/call_while.hpp"

namespace holdup::assembler {
namespace {

constexpr Nanos kSurveyTimeout = 2 * kSecond;
constexpr Nanos kCopyTimeout = 10 * kSecond;

// Stops waiting for a target as soon as it stops answering pings or, unless `patient`, shows itself to be slow.
wire::Task<std::optional<cluster::Copy::Reply>> copy_to(cluster::Context& context, const wire::Address& target,
                                                        cluster::Copy request, bool patient, bool in_haste) {
  const auto worth_awaiting = [&roll = context.roll, target, patient, in_haste] {
    return patient ? roll.responsive(target) && !(in_haste && roll.health(target)->slow_disk) : roll.quick(target);
  };
  return cluster::call_while(context, target, std::move(request), kCopyTimeout, worth_awaiting);
}

// What is left of one peer's list.
struct ListCursor {
  const wire::Address* peer = nullptr;
  std::span<const cluster::ListedSegment> rest;

  segment::Key key() const { return rest.front().key; }
};

}  // namespace

// Merges the lists a run at a time. A run lasts while the same peers, and no others, list the next key.
Stock::Stock(SliceId slice, const cluster::Replies<cluster::ListSegments>& replies) : slice_(slice) {
  std::vector<ListCursor> cursors;
  std::size_t listed = 0;
  for (const auto& [peer, reply] : replies)
    listed += cursors.emplace_back(&peer, reply.slices[slice % kSlicesPerWindow]).rest.size();
  entries_.reserve(listed / 2);
  for (;;) {
    std::erase_if(cursors, [](const ListCursor& cursor) { return cursor.rest.empty(); });
    if (cursors.empty()) return;
    std::ranges::sort(cursors, [](const ListCursor& one, const ListCursor& other) {
      return one.key() != other.key() ? one.key() < other.key() : *one.peer < *other.peer;
    });
    const auto is_level = [&](const ListCursor& cursor) {
      return !cursor.rest.empty() && cursor.key() == cursors.front().key();
    };
    const auto later = std::ranges::find_if_not(cursors, is_level);
    const std::span run(cursors.begin(), later);
    Peers peers;
    for (const ListCursor& cursor : run) peers.push_back(*cursor.peer);
    const std::uint16_t holders = place_of(peers);
    while (std::ranges::all_of(run, is_level) && (later == cursors.end() || run.front().key() < later->key())) {
      const cluster::ListedSegment& item = run.front().rest.front();
      bool disputed = false;
      for (ListCursor& cursor : run) {
        disputed |= cursor.rest.front().checksum != item.checksum;
        cursor.rest = cursor.rest.subspan(1);
      }
      // A source that sent two segments under one key has broken the protocol, and its worker is reported as silent.
      if (!disputed) entries_[item.key] = {item.checksum, item.events, holders, item.final};
    }
  }
}

std::uint16_t Stock::place_of(const Peers& holders) {
  const auto place = std::ranges::find(holders_, holders) - holders_.begin();
  if (place == std::ssize(holders_)) holders_.push_back(holders);
  HOLDUP_ASSERT(std::in_range<std::uint16_t>(place));
  return static_cast<std::uint16_t>(place);
}

std::vector<bool> Stock::which_holders(const std::function<bool(const Peers&)>& matches) const {
  std::vector<bool> which;
  std::transform(holders_.begin(), holders_.end(), std::back_inserter(which), matches);
  return which;
}

cluster::Checksums Stock::checksums() const {
  cluster::Checksums result;
  for (const auto& [key, entry] : entries_) result[key] = entry.checksum;
  return result;
}

void Stock::keep_only(const std::vector<cluster::SegmentKey>& keys) {
  entries_.erase_if(
      [&](const auto& each) { return !std::ranges::binary_search(keys, each.first, std::less<segment::Key>()); });
}

void Stock::drop_those_under(int disks) {
  entries_.erase_if([&](const auto& each) { return std::ssize(holders_[each.second.holders]) < disks; });
}

std::map<wire::Shard, Stock> Stock::take_those_under(int copies, const cluster::Redundancy& redundancy,
                                                     const std::function<wire::Shard(WorkerId)>& shard_of) {
  const std::vector<bool> too_few = which_holders([&](const Peers& peers) { return redundancy.count(peers) < copies; });
  std::map<wire::Shard, Stock> parts;
  if (std::ranges::count(too_few, true) == 0) return parts;
  for (auto [key, entry] : entries_) {
    if (!too_few[entry.holders]) continue;
    Stock& part = parts[shard_of(key.worker)];
    part.slice_ = slice_;
    entry.holders = part.place_of(holders_[entry.holders]);
    part.entries_[key] = entry;
  }
  entries_.erase_if([&](const auto& each) { return too_few[each.second.holders]; });
  return parts;
}

void Stock::put_back(const Stock& part) {
  std::vector<std::uint16_t> places;
  std::ranges::transform(part.holders_, std::back_inserter(places),
                         [this](const Peers& peers) { return place_of(peers); });
  FlatMap<segment::Key, Entry> entries;
  for (const auto& [key, entry] : part.entries_) (entries[key] = entry).holders = places[entry.holders];
  entries_.merge(entries);
}

wire::Task<Stock::Copied> Stock::copy(cluster::Context& context, StreamId stream, std::vector<wire::Address> targets,
                                      Wanted wanted) {
  const cluster::Redundancy redundancy(context.ledger());
  const auto staying = [&](Peers peers) {
    std::erase_if(peers, [&](const wire::Address& peer) { return wanted.leaving.contains(peer); });
    return peers;
  };
  const auto are_too_few = [&](const Peers& peers) { return redundancy.count(staying(peers)) < wanted.copies; };
  const auto is_done = [&] {
    const std::vector<bool> too_few = which_holders(are_too_few);
    return std::ranges::none_of(entries_, [&](const auto& each) { return too_few[each.second.holders]; });
  };
  Copied failure = Copied::no_room;
  for (const bool patient : {false, true}) {
    if (is_done()) co_return Copied::yes;
    failure = Copied::no_room;
    const auto keeps_up = [&](const wire::Address& peer) {
      return !context.roll.health(peer).value_or(cluster::Health{}).slow_disk;
    };
    if (patient) std::ranges::stable_partition(targets, keeps_up);  // a slow disk may hang
    for (const wire::Address& target : targets) {
      const std::vector<bool> helped = which_holders([&](const Peers& peers) {
        return are_too_few(peers) && std::ranges::count(peers, target) == 0 && redundancy.adds(staying(peers), target);
      });
      cluster::Copy request{{}, stream, slice_};
      for (const auto& [key, entry] : entries_) {
        if (!helped[entry.holders]) continue;
        request.keys.push_back({key});
        request.bytes += kKiB + entry.events * cluster::kUsualEventBytes;
      }
      if (request.keys.empty() || (!patient && !context.roll.quick(target))) continue;
      const auto reply = co_await copy_to(context, target, request, patient, wanted.in_haste);
      if (!reply || !reply->fetched) {
        failure = Copied::unfetchable;
      } else if (reply->synced) {
        for (std::size_t place = 0; place < helped.size(); ++place) {
          if (helped[place]) holders_[place].push_back(target);
        }
      }
    }
  }
  co_return is_done() ? Copied::yes : failure;
}

wire::Task<std::optional<cluster::Replies<cluster::ListSegments>>> take_stock(cluster::Context& context,
                                                                              std::set<wire::Address> peers,
                                                                              StreamId stream, WindowId window) {
  const cluster::ListSegments request{{}, stream, window};
  const auto never = [](const cluster::Replies<cluster::ListSegments>&) { return false; };
  auto replies = co_await cluster::canvass<cluster::ListSegments>(context, peers, request, kSurveyTimeout, never);
  if (replies.size() < peers.size()) co_return std::nullopt;
  co_return replies;
}

}  // namespace holdup::assembler
