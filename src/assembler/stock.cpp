#include "assembler/stock.hpp"

#include <algorithm>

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

std::vector<wire::Address> staying_holders(const Stock::Entry& entry, const std::set<wire::Address>& leaving) {
  std::vector<wire::Address> peers = entry.peers;
  std::erase_if(peers, [&](const wire::Address& peer) { return leaving.contains(peer); });
  return peers;
}

}  // namespace

Stock::Stock(SliceId slice, const cluster::Replies<cluster::ListSegments>& replies) : slice_(slice) {
  std::set<segment::Key> disputed;
  for (const auto& [peer, reply] : replies) {
    for (const cluster::ListSegments::Item& item : reply.slices[slice % kSlicesPerWindow]) {
      Entry& entry = entries_.try_emplace(item.key, Entry{item.checksum, item.final, item.events}).first->second;
      entry.peers.push_back(peer);
      if (entry.checksum != item.checksum) disputed.insert(item.key);
    }
  }
  // A source that sent two segments under one key has broken the protocol, and its worker is reported as silent.
  for (const segment::Key& key : disputed) entries_.erase(key);
}

cluster::Checksums Stock::checksums() const {
  cluster::Checksums result;
  for (const auto& [key, entry] : entries_) result.emplace_hint(result.end(), key, entry.checksum);
  return result;
}

void Stock::keep_only(const std::vector<cluster::SegmentKey>& keys) {
  const std::set<segment::Key> kept(keys.begin(), keys.end());
  std::erase_if(entries_, [&](const auto& entry) { return !kept.contains(entry.first); });
}

void Stock::drop_those_under(int disks) {
  std::erase_if(entries_, [disks](const auto& entry) { return std::ssize(entry.second.peers) < disks; });
}

std::vector<Stock> Stock::divide(wire::Shard shards, const std::function<wire::Shard(WorkerId)>& shard_of) && {
  std::vector<Stock> parts(shards);
  for (Stock& part : parts) part.slice_ = slice_;
  if (shards == 1) parts.front().entries_.swap(entries_);
  while (!entries_.empty()) {
    auto& part = parts[shard_of(entries_.begin()->first.worker)].entries_;
    part.insert(part.end(), entries_.extract(entries_.begin()));
  }
  return parts;
}

void Stock::merge(Stock part) {
  slice_ = part.slice_;
  entries_.empty() ? entries_.swap(part.entries_) : entries_.merge(part.entries_);
}

wire::Task<Stock::Copied> Stock::copy(cluster::Context& context, StreamId stream, std::vector<wire::Address> targets,
                                      Wanted wanted) {
  const cluster::Redundancy redundancy(context.ledger());
  const auto is_short = [&](const auto& each) {
    const Entry& entry = each.second;
    return (wanted.leaving.empty() ? redundancy.count(entry.peers)
                                   : redundancy.count(staying_holders(entry, wanted.leaving))) < wanted.copies;
  };
  Copied failure = Copied::no_room;
  for (const bool patient : {false, true}) {
    if (std::ranges::none_of(entries_, is_short)) co_return Copied::yes;
    failure = Copied::no_room;
    const auto keeps_up = [&](const wire::Address& peer) {
      return !context.roll.health(peer).value_or(cluster::Health{}).slow_disk;
    };
    if (patient) std::ranges::stable_partition(targets, keeps_up);  // a slow disk may hang
    for (const wire::Address& target : targets) {
      cluster::Copy request{{}, stream, slice_};
      for (const auto& each : entries_) {
        const auto& [key, entry] = each;
        if (!is_short(each) || std::ranges::count(entry.peers, target) > 0) continue;
        if (!redundancy.adds(staying_holders(entry, wanted.leaving), target)) continue;
        request.keys.push_back({key});
        request.bytes += kKiB + entry.events * cluster::kUsualEventBytes;
      }
      if (request.keys.empty() || (!patient && !context.roll.quick(target))) continue;
      const auto reply = co_await copy_to(context, target, request, patient, wanted.in_haste);
      if (!reply || !reply->fetched) {
        failure = Copied::unfetchable;
      } else if (reply->synced) {
        for (const segment::Key& key : request.keys) entries_.at(key).peers.push_back(target);
      }
    }
  }
  co_return std::ranges::any_of(entries_, is_short) ? failure : Copied::yes;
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
