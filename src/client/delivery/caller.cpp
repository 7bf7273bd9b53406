#include "client/delivery/caller.hpp"

#include <algorithm>

namespace holdup::client {
namespace {

constexpr Nanos kSilentAfter = 750 * kMillisecond;
// The longest is well within the grace, as the source may be a new process of a running job.
constexpr Nanos kSlowDownAfter = 2 * kSecond, kLongestPause = 2 * kSecond;
constexpr int kPausePart = 6;  // of the further time that it has waited

}  // namespace

Caller::Caller(wire::Loop& loop, wire::Network& network, std::vector<wire::Address> seeds, Hooks hooks)
    : loop_(loop),
      network_(network),
      directory_(std::move(seeds)),
      hooks_(std::move(hooks)),
      first_adviser_(loop.random()) {}

void Caller::note_outcome(const wire::Address& peer, Nanos sent, bool answered, const std::string& failure) {
  if (directory_.peers().contains(peer)) directory_.peer(peer).call_returned(sent, answered);
  if (!answered && peer == waiting_at_) stop_waiting();
  answered ? unanswered_since_.reset() : hooks_.on_failure(failure);
}

Nanos Caller::pause(Nanos usual) const {
  if (!knocking_since_) return usual;
  return std::max(usual, std::min((loop_.now() - *knocking_since_ - kSlowDownAfter) / kPausePart, kLongestPause));
}

void Caller::knock() {
  if (!has_entered_ && !knocking_since_) knocking_since_ = loop_.now();
}

void Caller::note_entry() {
  has_entered_ = true;
  stop_waiting();
  note_headway();
}

void Caller::redirect(const std::vector<wire::Address>& cell) {
  const std::uint64_t moves = directory_.moves();
  stop_waiting();
  directory_.redirect(cell);
  if (directory_.moves() != moves) note_headway();
  for (const wire::Address& seed : directory_.seeds()) {
    if (std::ranges::count(cell, seed) == 0) network_.hang_up(seed);
  }
}

void Caller::wait_at(const wire::Address& peer) {
  if (std::exchange(waiting_at_, peer) == peer) return;
  for (const auto& [other, health] : directory_.peers()) {
    if (other != peer) network_.hang_up(other);
  }
}

std::optional<wire::Address> Caller::adviser(std::uint64_t turn) {
  if (waiting_at_) return waiting_at_;
  std::vector<wire::Address> up, stale;
  for (const auto& [address, health] : directory_.peers()) {
    if (!health.down) (loop_.now() < health.stale_until ? stale : up).push_back(address);
  }
  if (up.empty()) return stale.empty() ? std::nullopt : std::optional(stale[(first_adviser_ + turn) % stale.size()]);
  return up[(first_adviser_ % up.size() + turn % std::min(up.size(), kAdvisers)) % up.size()];
}

bool Caller::answering() const {
  return !directory_.all_down() && loop_.now() - unanswered_since_.value_or(loop_.now()) < kSilentAfter;
}

}  // namespace holdup::client
