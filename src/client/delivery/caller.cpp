#include "client/delivery/caller.hpp"

#include <algorithm>

namespace holdup::client {
namespace {

constexpr Nanos kSilentAfter = 750 * kMillisecond;

}  // namespace

Caller::Caller(wire::Loop& loop, wire::Network& network, std::vector<wire::Address> seeds, Hooks hooks)
    : loop_(loop),
      network_(network),
      directory_(std::move(seeds)),
      hooks_(std::move(hooks)),
      first_adviser_(loop.random()) {}

void Caller::note_outcome(const wire::Address& peer, Nanos sent, bool answered, const std::string& failure) {
  if (directory_.peers().contains(peer)) directory_.peer(peer).call_returned(sent, answered);
  answered ? unanswered_since_.reset() : hooks_.on_failure(failure);
}

std::optional<wire::Address> Caller::adviser(std::uint64_t turn) {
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
