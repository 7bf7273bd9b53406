#include "store/segment_shares.hpp"

namespace holdup::store {
namespace {

// A stream that needs less than this part of the budget is modest.
constexpr std::uint64_t kModestStreamsInBudget = 8;
// A small stream's events may lie in two logs, and a large one may just have begun a third. So streams whose own
// events fill more logs than this leave as many free.
constexpr std::uint64_t kLogsForSmallStreams = 3;

}  // namespace

bool Shares::protect(const std::map<StreamId, SliceId>& keep_from) {
  ByStream<SliceId> wanted(keep_from.begin(), keep_from.end(), keep_from.size());
  if (keep_from_ == wanted) return false;
  keep_from_ = std::move(wanted);
  oldest_needed_ = std::numeric_limits<SliceId>::max();
  for (const auto& [stream, slice] : keep_from) oldest_needed_ = std::min(oldest_needed_, slice);
  return true;
}

bool Shares::is_needed(StreamId stream, SliceId slice) const {
  if (!keep_from_) return true;
  if (slice < oldest_needed_) return false;
  const auto kept = keep_from_->find(stream);
  return kept != keep_from_->end() && slice >= kept->second;
}

bool Shares::needless(const Held& held) const {
  return std::ranges::none_of(held.parts, [&](const auto& each) { return is_needed(each.first, each.second.newest); });
}

std::uint64_t Shares::needed_cost(const Held& held) const {
  std::uint64_t cost = 0;
  for (const auto& [stream, part] : held.parts) cost += is_needed(stream, part.newest) ? part.cost_bytes : 0;
  return cost;
}

bool Shares::pins(const Held& held) const {
  const bool is_finished = held.room_bytes == 0;
  return needed_cost(held) > (is_finished && held.can_be_moved() ? held.cost_bytes / 2 : 0);
}

// A whole log is charged to the streams that pin it, by their parts. So is one that only awaits the move of those, as
// no other stream may count on its room until then.
void Shares::count(const Logs& logs, const Retired& retired) {
  needed_by_.clear();
  history_of_.clear();
  history_bytes_ = needed_bytes_ = needed_copied_bytes_ = 0;
  for (const auto& [number, held] : logs) {
    const std::uint64_t all = held.cost_bytes;
    const std::uint64_t whole = std::max({all, held.room_bytes, held.disk_bytes});
    const auto is_history = [&](const auto& each) {
      const auto& [stream, part] = each;
      return !is_needed(stream, part.newest) && !retired.covers(stream, window_of(part.oldest), window_of(part.newest));
    };
    const std::uint64_t needed = pins(held) || std::ranges::none_of(held.parts, is_history) ? needed_cost(held) : all;
    const auto charge = [&](std::uint64_t cost, std::uint64_t among) {
      const double fraction = static_cast<double>(cost) / static_cast<double>(among);
      return static_cast<std::uint64_t>(fraction * static_cast<double>(whole));
    };
    for (const auto& [stream, part] : held.parts) {
      if (!is_needed(stream, part.newest)) {
        history_of_[stream] += charge(part.cost_bytes, all);
        history_bytes_ += charge(part.cost_bytes, all);
        continue;
      }
      Share& share = needed_by_[stream];
      share.kept_bytes += charge(part.cost_bytes, needed);
      share.own_bytes += charge(part.cost_bytes, all);
      needed_bytes_ += charge(part.cost_bytes, needed);
      needed_copied_bytes_ += charge(part.copied_bytes, needed);
    }
  }
}

Shares::Share Shares::share_of(StreamId stream) const {
  const auto own = needed_by_.find(stream);
  return own == needed_by_.end() ? Share{} : own->second;
}

std::uint64_t Shares::discount_for(StreamId stream, std::uint64_t usable_bytes) const {
  return share_of(stream).own_bytes < usable_bytes / kModestStreamsInBudget ? needed_copied_bytes_ : 0;
}

std::uint64_t Shares::room_for(StreamId stream, std::uint64_t usable_bytes, Claim claim) const {
  const Share share = share_of(stream);
  if (claim == Claim::distant && share.own_bytes > log_bytes_) {
    // Streams that have just begun have no history yet, and what their reports need is still growing.
    const std::uint64_t of_others =
        history_bytes_ - (history_of_.contains(stream) ? history_of_.at(stream) : 0) + needed_bytes_ - share.kept_bytes;
    usable_bytes -= std::min(2 * of_others, usable_bytes / 2);
  }
  const std::uint64_t for_small = kLogsForSmallStreams * log_bytes_;
  const std::uint64_t used = needed_bytes_ - discount_for(stream, usable_bytes);
  return room_in_share(share.kept_bytes, used + (share.own_bytes > for_small ? for_small : 0), usable_bytes, claim);
}

}  // namespace holdup::store
