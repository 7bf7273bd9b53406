#include "analysis/judge/link_extent.hpp"

namespace holdup::analysis {
namespace {

// What one link adds to the score of a theory that covers it. A fault slows all its links, while chance slows a few
// others, so a quick link weighs more than a slow one.
enum class Testimony { quick = -8, quicker = -2, spared = -1, none = 0, likely = 2, slow = 4 };

// Clock error moves delay from one direction to the other, so a quick link may be the slow one of its pair.
bool swapped_by_clocks(const Link& link, std::span<const Link> links, const UsualDelays& usual) {
  const Link* back = find_link(links, link.to, link.from);
  return back != nullptr && back->measured() && !back->certain && usual.exceeded_by(*back);
}

// No message that the fault held would be quicker than this. The steadier its delay, the closer this is to it.
Nanos floor_of(const Link& seed) {
  const Nanos least = std::min(seed.least, seed.delay);
  const bool steady = seed.messages >= 4 && seed.longest <= least + least / 50;
  if (!steady) return 2 * least / 3;
  // Messages that lie unread while the receiver waits for the slow ones take nearly as long, but not every time.
  const Nanos margin = seed.basis == Link::Basis::woken ? std::max(least / 100, kMillisecond) : least;
  return least - std::min(margin, least / 8);
}

Testimony testify(const Link& link, const Link& seed, std::span<const Link> links, const UsualDelays& usual) {
  if (!is_slow(link.delay, usual.like(link)) || link.delay < seed.delay / 8) {
    const bool sometimes_slow = 2 * link.longest >= seed.delay && link.longest <= 2 * seed.longest;
    if (link.basis == Link::Basis::remembered || sometimes_slow || swapped_by_clocks(link, links, usual))
      return Testimony::none;
    // A fault in a worker's network may spare the links that never leave its host.
    return link.local && !seed.local ? Testimony::spared : Testimony::quick;
  }
  if (link.delay > 8 * seed.delay) return Testimony::none;  // that is another fault, or a long queue
  if (link.measured() && link.basis != Link::Basis::polled && link.delay > link.blur) return Testimony::slow;
  // The rest give only an upper bound.
  if (link.quicker_than(floor_of(seed))) return Testimony::quicker;
  // A receiver that waits out one slow message leaves others unread for as long. It cannot do that to all of a stream.
  const bool stream = link.messages * link.delay > 3 * kWindowLength / 2;
  const bool close = link.delay >= seed.least - seed.least / 20 && link.delay <= seed.delay + seed.delay / 4;
  if (!link.measured() || link.left_for_later) return stream && close ? Testimony::likely : Testimony::none;
  return close || seed.basis == Link::Basis::polled ? Testimony::likely : Testimony::none;
}

// From the smallest to the largest.
std::vector<Theory> theories_about(const Case& now, const Link& seed) {
  using enum Culprit::Kind;
  const Theory::End a{static_cast<int>(seed.from)}, b{static_cast<int>(seed.to)}, any;
  std::vector<Theory> all;
  const auto add = [&](const Theory::End& from, const Theory::End& to, const Culprit& way, const Culprit& sender,
                       const Culprit& receiver) {
    all.insert(all.end(), {{way, from, to},
                           {way, from, to, true},
                           {sender, from, any},
                           {receiver, any, to},
                           {sender, from, any, true},
                           {receiver, any, to, true}});
  };
  add(a, b, {slow_link, a.worker, b.worker}, {slow_network, a.worker}, {slow_network, b.worker});
  if (seed.local || seed.from_host == kNobody || seed.to_host == kNobody) return all;
  const std::string &near = now.members[seed.from].names.host, &far = now.members[seed.to].names.host;
  add({.host = seed.from_host}, {.host = seed.to_host}, {.kind = slow_link, .host = near, .to_host = far},
      {.kind = slow_network, .host = near}, {.kind = slow_network, .host = far});
  return all;
}

// How the links that a theory covers testify.
struct Hearing {
  std::int64_t score = 0;
  int covered = 0, silent = 0;
};

std::vector<Hearing> hear(const std::vector<Theory>& theories, std::span<const Link> links, const Link& seed,
                          const UsualDelays& usual) {
  std::vector<Hearing> hearings(theories.size());
  for (const Link& link : links) {
    if (std::ranges::none_of(theories, [&](const Theory& theory) { return theory.covers(link); })) continue;
    const Testimony testimony = testify(link, seed, links, usual);
    for (std::size_t i = 0; i < theories.size(); ++i) {
      if (!theories[i].covers(link)) continue;
      hearings[i].score += static_cast<int>(testimony);
      ++hearings[i].covered;
      hearings[i].silent += testimony == Testimony::none ? 1 : 0;
    }
  }
  return hearings;
}

// A pair that is slow both ways may be all the network that one end has, while the other end's other links are fine.
// Then the fault is that end's.
std::size_t lone_end(const std::vector<Theory>& all, const std::vector<Hearing>& hearings, std::size_t best) {
  const Theory& pair = all[best];
  if (pair.culprit.kind != Culprit::Kind::slow_link || !pair.both_ways) return best;
  // The pair's theory is followed by those of each end in one direction, and then in both.
  const std::size_t sender = best + 3, receiver = best + 4;
  const auto alike = [&](std::size_t end) { return hearings[end].covered == hearings[best].covered; };
  if (alike(sender) == alike(receiver)) return best;
  return alike(sender) ? sender : receiver;
}

}  // namespace

bool Theory::covers(const Link& link) const {
  if (link.local && (from.host != kNobody || to.host != kNobody)) return false;
  const auto has = [](const End& end, WorkerId worker, int host) {
    return (end.worker == kNobody || end.worker == static_cast<int>(worker)) &&
           (end.host == kNobody || end.host == host);
  };
  return (has(from, link.from, link.from_host) && has(to, link.to, link.to_host)) ||
         (both_ways && has(to, link.from, link.from_host) && has(from, link.to, link.to_host));
}

Extent find_extent(const Case& now, std::span<const Link> links, const Link& seed, const UsualDelays& usual) {
  const std::vector<Theory> all = theories_about(now, seed);
  const std::vector<Hearing> hearings = hear(all, links, seed, usual);
  // Not every link is measured in every window, so of equals the one that stands accused stays.
  const auto rank = [&](std::size_t i) {
    const auto accused = [&](const Track& track) {
      return track.windows > 0 && track.finding.culprit == all[i].culprit;
    };
    return std::pair(hearings[i].score, std::ranges::any_of(now.before.tracks, accused));
  };
  std::size_t best = 0;
  for (std::size_t i = 1; i < all.size(); ++i) {
    if (rank(i) > rank(best)) best = i;
  }
  const auto doubtful = [&](const Link& link) { return all[best].covers(link) && link.measured() && !link.certain; };
  if (std::ranges::none_of(links, doubtful)) best = lone_end(all, hearings, best);

  // A few late messages may as well be stops of their receiver. If it has no other sender, both lead to its machine.
  constexpr std::size_t kOneLink = 0, kOutOfSender = 2, kIntoReceiver = 3;
  if (seed.fitful && best == kOneLink && hearings[kIntoReceiver].covered == 1) best = kIntoReceiver;

  Extent extent{all[best]};
  for (std::size_t i = best + 1; i < all.size(); ++i) {
    if (all[i].culprit == all[best].culprit || hearings[i].score < hearings[best].score) continue;
    extent.unopposed = true;
    extent.hidden |= hearings[i].silent > hearings[best].silent;
  }
  // A job that waits for one link may not get round to using the others at either end.
  if (best == kOneLink && now.before.step < kWindowLength) {
    extent.hidden |= (hearings[kOutOfSender].covered == 1 && now.before.has_fan(seed.from, kFansOut)) ||
                     (hearings[kIntoReceiver].covered == 1 && now.before.has_fan(seed.to, kFansIn));
  }
  return extent;
}

}  // namespace holdup::analysis
