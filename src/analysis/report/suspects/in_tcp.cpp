// Hosts between which TCP takes longer to send, or loses more, than it usually does between any two.
#include <fmt/format.h>

#include "analysis/report/phrases.hpp"
#include "analysis/report/suspects/change.hpp"
#include "analysis/window/host_pairs.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kTroubledPairsKept = 32;
constexpr std::int64_t kFewResent = 3;
// A window in which a way sent fewer packets says little of its rate of loss.
constexpr std::int64_t kManySegments = 500;
// A lost packet holds up those behind it, so a loss counts as this many times its part of the packets.
constexpr std::int64_t kLossWeight = 5;

Ratio sending_part(const HostWay& way) { return std::min(kOne, of_window(way.figures.sending_ns)); }

// `lately` has the pair's packets over the last few windows, or is null.
Ratio lost_part(const HostPair& ways, std::size_t way, const PairPast* lately) {
  const segment::TcpFigures& figures = ways[way].figures;
  if (figures.retransmissions < kFewResent) return 0;
  if (figures.segments < kManySegments && lately != nullptr) return loss_on(*lately, way);
  return std::min(kOne, ratio(figures.retransmissions, figures.segments));
}

struct WayTrouble {
  HostWay way;
  Ratio lost = 0, by_sending = 0, by_loss = 0;
  Ratio lately = 0;  // its pair's, as a fading sum

  WayTrouble(const HostWay& measured, Ratio loss, const UsualTcp& usual)
      : way(measured),
        lost(loss),
        by_sending(sending_part(way) - times(usual.sending, kGross)),
        by_loss(std::min(kOne, kLossWeight * (lost - times(usual.loss, kOverdue)))) {}
  Ratio excess() const { return std::max<Ratio>({0, by_sending, by_loss}); }
};

// It is at the host in which the troubled pairs meet, or else between the two of the worst pair.
Whereabouts place_trouble(const Case& now, std::span<const WayTrouble> pairs) {
  const auto host_of = [&](WorkerId id) -> const std::string& { return now.seen.workers[id].names.host; };
  const WayTrouble& worst = *std::ranges::max_element(pairs, {}, &WayTrouble::lately);
  const auto other_trouble_at = [&](WorkerId end) {
    Ratio sum = 0;
    for (const WayTrouble& pair : pairs) {
      if (&pair != &worst && (host_of(pair.way.from) == host_of(end) || host_of(pair.way.to) == host_of(end)))
        sum += pair.lately;
    }
    return sum;
  };
  const Ratio at_sender = other_trouble_at(worst.way.from), at_receiver = other_trouble_at(worst.way.to);
  const auto [less, more] = std::minmax(at_sender, at_receiver);
  if (kLearning * more > worst.lately && more > times(less, kOverdue))
    return {.host = host_of(at_sender > at_receiver ? worst.way.from : worst.way.to)};
  return {.from_host = host_of(worst.way.from), .to_host = host_of(worst.way.to)};
}

std::string tell_of_way(const Case& now, const WayTrouble& worst, const UsualTcp& usual, const Whereabouts& place) {
  const bool is_lossy = worst.by_loss > worst.by_sending;
  return fmt::format("TCP from {} to {} {} {} of {}, against at most {} between any two hosts before.{}",
                     now.seen.workers[worst.way.from].names.host, now.seen.workers[worst.way.to].names.host,
                     is_lossy ? "loses" : "waits for acknowledgements",
                     in_percent(is_lossy ? worst.lost : sending_part(worst.way)), is_lossy ? "its packets" : "the time",
                     in_percent(is_lossy ? usual.loss : usual.sending),
                     place.host.empty() ? "" : fmt::format(" Other connections of {} are affected too.", place.host));
}

// A way that is slow now and then is usual too, so these rise faster than they fall.
void learn_worst(const Case& now, const UsualTcp& worst, bool has_changed, UsualTcp& usual) {
  const auto follow = [&](Ratio known, Ratio value) {
    const int memory = has_changed || value < known ? kMemory * now.span : kLeastPast;
    return known + (value - known) / std::min(usual.lessons + 1, memory);
  };
  usual = {follow(usual.sending, worst.sending), follow(usual.loss, worst.loss),
           std::min(usual.lessons + 1, kLearning * kMemory)};
}

}  // namespace

void add_tcp_change(const Case& now, const Verdict& verdict, SuspectsPast& past, PlaceChanges& changes) {
  std::vector<WayTrouble> pairs;
  UsualTcp most;
  for (auto& [key, lately] : past.troubled_pairs) lately -= (lately + kRateSteps - 1) / kRateSteps;
  for (const auto& [key, ways] : pairs_of_hosts(now.seen)) {
    const auto known = verdict.next.tcp.find(key);
    const PairPast* lately = known == verdict.next.tcp.end() ? nullptr : &known->second;
    const WayTrouble there(ways[0], lost_part(ways, 0, lately), past.tcp);
    const WayTrouble back(ways[1], lost_part(ways, 1, lately), past.tcp);
    WayTrouble& pair = pairs.emplace_back(std::ranges::max(there, back, {}, &WayTrouble::excess));
    if (past.tcp.lessons >= kLeastPast) pair.lately = past.troubled_pairs[key] += pair.excess();
    most = {std::max({most.sending, sending_part(ways[0]), sending_part(ways[1])}),
            std::max({most.loss, there.lost, back.lost})};
  }
  std::vector<std::pair<std::uint32_t, Ratio>> kept(past.troubled_pairs.begin(), past.troubled_pairs.end());
  std::erase_if(kept, [](const auto& entry) { return entry.second < percent(1); });
  keep_first(kept, kTroubledPairsKept,
             [](const auto& a, const auto& b) { return std::tie(a.second, a.first) > std::tie(b.second, b.first); });
  past.troubled_pairs = {kept.begin(), kept.end()};
  if (pairs.empty()) return;

  const WayTrouble worst = std::ranges::max(pairs, {}, &WayTrouble::excess);
  const bool has_changed = past.tcp.lessons >= kLeastPast && worst.excess() >= kLeastChange;
  if (has_changed) {
    const Whereabouts place = place_trouble(now, pairs);
    changes.push_back({.level = PlaceChange::Level::machine,
                       .place = place,
                       .excess = worst.excess(),
                       .text = [&now, worst, usual = past.tcp, place] { return tell_of_way(now, worst, usual, place); },
                       .in_network = true});
  }
  if (is_ordinary(now, verdict) && most.sending > 0) learn_worst(now, most, has_changed, past.tcp);
}

}  // namespace holdup::analysis
