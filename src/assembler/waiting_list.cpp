#include "assembler/waiting_list.hpp"

#include <algorithm>
#include <limits>

#include "wire/source_protocol.hpp"

namespace holdup::assembler {
namespace {

constexpr Nanos kForgetAfter = 8 * kSecond;
constexpr std::size_t kMostListed = 32'768;
// Sources keep these pauses unasked.
constexpr Nanos kPauseInLine = 750 * kMillisecond, kPauseWhenRefused = 3 * kSecond;

}  // namespace

WaitingList::Entry& WaitingList::enter(const std::string& job) {
  const auto [entry, is_new] = jobs_.try_emplace(job, Entry{.since = loop_.now()});
  askers_ += is_new ? entry->second.askers : 0;
  return entry->second;
}

WaitingList::Entry WaitingList::note(const cluster::Admit& request, double per_second) {
  const std::string& job = request.job;
  const Nanos now = loop_.now();
  if (jobs_.size() >= kMostListed && !jobs_.contains(job))
    return {.since = std::numeric_limits<Nanos>::min(), .turn = now + draw_pause(request, per_second)};
  const bool has_turn = awaits_turn(job);
  Entry& entry = enter(job);
  // A large job that is only in line must not be given a turn so far off that it is refused for it.
  const std::uint32_t askers = request.was_refused ? request.processes : 1;
  askers_ = askers_ - std::exchange(entry.askers, askers) + askers;
  if (!has_turn) entry.turn = now + draw_pause(request, per_second);
  return entry;
}

Nanos WaitingList::draw_pause(const cluster::Admit& request, double per_second) const {
  constexpr double kLongestMean = wire::Hello::kLatestTurn * 2.0 / 3;
  const auto mean = static_cast<Nanos>(std::min(static_cast<double>(askers_) / per_second * kSecond, kLongestMean));
  if (mean < (request.was_refused ? kPauseWhenRefused : kPauseInLine)) return 0;
  return mean / 2 + static_cast<Nanos>(loop_.random() % mean);
}

bool WaitingList::awaits_turn(const std::string& job) const {
  const auto listed = jobs_.find(job);
  return listed != jobs_.end() && listed->second.turn > loop_.now();
}

void WaitingList::remove(const std::string& job) {
  if (const auto entry = jobs_.extract(job)) askers_ -= entry.mapped().askers;
}

void WaitingList::prune(const std::function<bool(const std::string&)>& is_placed) {
  const Nanos now = loop_.now();
  std::erase_if(jobs_,
                [&](const auto& each) { return now - each.second.turn > kForgetAfter || is_placed(each.first); });
  askers_ = 0;
  for (const auto& [job, entry] : jobs_) askers_ += entry.askers;
}

WaitingList::Copy WaitingList::copy() const {
  Copy copy;
  const Nanos now = loop_.now();
  for (const auto& [job, entry] : jobs_) copy.try_emplace(copy.end(), job, now - entry.since, now - entry.turn);
  return copy;
}

void WaitingList::merge(const Copy& copy) {
  const Nanos now = loop_.now();
  for (const auto& [job, ago] : copy) {
    Entry& entry = enter(job);
    entry.since = now - ago.first;
    entry.turn = now - ago.second;
  }
}

}  // namespace holdup::assembler
