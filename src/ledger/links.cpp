#include "ledger/links.hpp"

#include <algorithm>

namespace holdup::ledger {
namespace {

constexpr Nanos kBeat = 50 * kMillisecond;
constexpr Nanos kPulseTimeout = kSecond;
constexpr Nanos kRestAfterFailure = 500 * kMillisecond;
constexpr Nanos kAccusationLasts = 500 * kMillisecond;
constexpr Nanos kWordLasts = kSecond;     // as long as a pulse may take over a bad link
constexpr std::size_t kLaggingBeats = 6;  // more than one lost packet costs, which TCP sends again after 200 ms
constexpr std::size_t kLaggardFactor = 4;

}  // namespace

Links::Links(wire::Address self, std::function<std::vector<wire::Address>()> others, std::function<bool()> able,
             wire::Loop& loop, wire::Network& network, wire::Router& router)
    : self_(std::move(self)), others_(std::move(others)), able_(std::move(able)), loop_(loop), network_(network) {
  router.on<Pulse>([this](Pulse request) { return serve(std::move(request)); });
  scope_.spawn(keep_beating());
}

bool Links::lags(const wire::Address& member) const {
  const auto link = links_.find(member);
  return link != links_.end() && link->second.overdue.count() >= kLaggingBeats;
}

std::optional<wire::Address> Links::better_connected() const {
  if (loop_.now() >= accused_until_ || !links_.contains(accuser_)) return std::nullopt;
  const auto bad = [this](const auto& link) { return link.first == accuser_ || lags(link.first); };
  return std::ranges::all_of(links_, bad) ? std::optional(accuser_) : std::nullopt;
}

bool Links::just_heard(const Link& link) const { return link.heard_at && loop_.now() - *link.heard_at < kWordLasts; }

bool Links::needed() const {
  const std::size_t denials = std::ranges::count_if(
      links_, [this](const auto& link) { return just_heard(link.second) && !link.second.word.can_spare; });
  return denials > 0 && links_.size() - denials < majority_of(links_.size() + 1);
}

bool Links::spare() const {
  return !needed() && std::ranges::any_of(links_, [this](const auto& link) {
    return just_heard(link.second) && link.second.word.can_spare;
  });
}

// Beats are counted rather than timed, so that a pause of this process is not held against a link.
wire::Task<> Links::keep_beating() {
  for (;;) {
    co_await wire::tick(loop_, kBeat);
    const std::vector<wire::Address> others = others_();
    std::erase_if(links_, [&](const auto& link) { return std::ranges::count(others, link.first) == 0; });
    for (const wire::Address& member : others) {
      Link& link = links_[member];
      link.overdue <<= 1;
      link.overdue[0] = link.awaited;
      if (!std::exchange(link.awaited, true)) scope_.spawn(feel(member));
    }
  }
}

wire::Task<> Links::feel(wire::Address member) {
  const auto reply = co_await wire::call(network_, member, own_pulse(member), kPulseTimeout);
  if (reply) {
    hear(*reply);
  } else {
    co_await wire::sleep(loop_, kRestAfterFailure);
  }
  if (links_.contains(member)) links_[member].awaited = false;
}

// A member that cannot vote is no better than one that cannot be reached.
wire::Task<Pulse> Links::serve(Pulse request) {
  if (others_().empty()) throw Error("this peer has no vote in the ledger");
  hear(request);
  co_return own_pulse(request.from);
}

Pulse Links::own_pulse(const wire::Address& to) const {
  if (links_.empty()) return {{}, self_};
  const auto beats = [](const auto& link) { return link.second.overdue.count(); };
  const auto [best, worst] = std::ranges::minmax_element(links_, {}, beats);
  const bool stands_out = lags(worst->first) && beats(*worst) >= kLaggardFactor * beats(*best);
  const auto is_partner = [&](const auto& link) {
    return link.first != to && just_heard(link.second) && link.second.word.able && !lags(link.first);
  };
  const bool able = able_();
  const std::size_t partners = std::ranges::count_if(links_, is_partner);
  return {{}, self_, stands_out ? worst->first : "", able, able && partners + 1 >= majority_of(links_.size() + 1)};
}

void Links::hear(const Pulse& pulse) {
  if (const auto link = links_.find(pulse.from); link != links_.end()) {
    link->second.word = pulse;
    link->second.heard_at = loop_.now();
  }
  if (pulse.laggard != self_) return;
  accuser_ = pulse.from;
  accused_until_ = loop_.now() + kAccusationLasts;
}

}  // namespace holdup::ledger
