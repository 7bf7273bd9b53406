#include "analysis/judge/tcp_trouble.hpp"

#include "analysis/window/host_pairs.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kHostPairsKept = 64, kWaysInAFinding = 32;
// A fading sum counts each packet as this many, and lets go of one part in kRateSteps each window.
constexpr std::int64_t kPacket = 16;
constexpr std::int64_t kFewLosses = 3 * kPacket;
constexpr Ratio kLeastLoss = percent(1) / 2, kTroubleFactor = percent(300);
// Trouble that is this many times milder than the worst is no part of it.
constexpr Ratio kFarMilder = percent(800);
// With data going only one way, this much of a round trip may be an acknowledgement that the receiver held back.
constexpr Nanos kHeldAcknowledgement = 50 * kMillisecond;

Ratio loss_between(const PairPast& pair) { return std::max(loss_on(pair, 0), loss_on(pair, 1)); }

struct JudgedPair {
  HostPair ways;
  PairPast past;
  std::array<bool, 2> loses{};
  bool is_delayed = false;

  bool is_lossy() const { return loses[0] || loses[1]; }
  bool is_troubled() const { return is_lossy() || is_delayed; }
  // The way that loses more, or else that which was longer at sending.
  std::size_t worse_way() const {
    const auto badness = [&](std::size_t way) {
      return std::pair(loses[way] ? past.resent[way] : 0, ways[way].figures.sending_ns);
    };
    return badness(1) > badness(0) ? 1 : 0;
  }
  const HostWay& worse() const { return ways[worse_way()]; }
};

void fade(PairPast& pair) {
  for (std::array<std::int64_t, 2>* sums : {&pair.segments, &pair.resent}) {
    for (std::int64_t& sum : *sums) sum = scale(sum, kRateSteps - 1, kRateSteps);
  }
  pair.bytes = 0;
  pair.untimed = std::min(pair.untimed, kMostLessons) + 1;
  if (pair.untimed > kRateSteps) pair.round_trip = 0;
}

void take_window(const HostPair& ways, PairPast& pair) {
  for (const std::size_t way : {0, 1}) {
    const segment::TcpFigures& figures = ways[way].figures;
    // A loss that has plainly ended is forgotten at once.
    const std::int64_t due = times(kPacket * figures.segments, loss_on(pair, way));
    if (due >= kFewLosses && figures.retransmissions == 0) pair.segments[way] = pair.resent[way] = 0;
    pair.segments[way] = bounded(pair.segments[way] + kPacket * figures.segments);
    pair.resent[way] = bounded(pair.resent[way] + kPacket * figures.retransmissions);
    pair.bytes += figures.bytes;
  }
  const auto [shorter, longer] = std::minmax(ways[0].figures.round_trip_ns, ways[1].figures.round_trip_ns);
  const Nanos round_trip = shorter > 0 ? shorter : longer - kHeldAcknowledgement;
  if (round_trip > 0) std::tie(pair.round_trip, pair.untimed) = std::pair(round_trip, 0);
}

// A pair that has no past of its own is allowed the most that any other has.
PairPast most_that_is_usual(const TcpPast& pairs) {
  PairPast most;
  for (const auto& [key, pair] : pairs) {
    most.usual_round_trip = std::max(most.usual_round_trip, pair.usual_round_trip);
    most.usual_loss = std::max(most.usual_loss, pair.usual_loss);
    most.most_bytes = std::max(most.most_bytes, pair.most_bytes);
    most.lessons = std::max(most.lessons, std::min(pair.lessons, kLeastPast));
  }
  return most;
}

// For how much of the window each host's workers waited for a core, in all.
std::map<std::string_view, Nanos> core_waits_by_host(const Observation& seen) {
  std::map<std::string_view, Nanos> waits;
  for (const WorkerFacts& worker : seen.workers) {
    Nanos& wait = waits[worker.names.host];
    wait = std::min(kWindowLength, wait + worker.vitals.run_queue_ns.value_or(0));
  }
  return waits;
}

std::vector<JudgedPair> judge_pairs(const Case& now, TcpPast& pasts) {
  const std::map<std::string_view, Nanos> core_waits = core_waits_by_host(now.seen);
  const auto lateness_at = [&](WorkerId end) {
    return times(kScheduling, of_window(core_waits.at(now.seen.workers[end].names.host)));
  };
  const PairPast newcomer = most_that_is_usual(pasts);
  for (auto& [key, past] : pasts) fade(past);
  std::vector<JudgedPair> judged;
  for (const auto& [key, ways] : pairs_of_hosts(now.seen)) {
    PairPast& past = pasts.try_emplace(key, newcomer).first->second;
    take_window(ways, past);
    JudgedPair& pair = judged.emplace_back(ways, past);
    if (past.lessons < kLeastPast || past.bytes > times(past.most_bytes, kGross)) continue;
    for (const std::size_t way : {0, 1}) {
      pair.loses[way] = past.resent[way] >= kFewLosses &&
                        loss_on(past, way) >= std::max(kLeastLoss, times(past.usual_loss, kTroubleFactor));
    }
    // A round trip is sampled only once a window, so it takes less to stay in trouble.
    const Ratio factor = past.troubled > 0 && !pair.is_lossy() ? kGross : kTroubleFactor;
    const Nanos least = std::max(kMillisecond, std::min(lateness_at(ways[0].from), lateness_at(ways[0].to)));
    pair.is_delayed =
        past.usual_round_trip > 0 && past.round_trip >= std::max(times(past.usual_round_trip, factor), least);
    past.troubled = pair.is_troubled() ? std::min(past.troubled, kLasting) + 1 : 0;
  }
  return judged;
}

Ratio lengthening_of(const JudgedPair& pair) { return ratio(pair.past.round_trip, pair.past.usual_round_trip); }

// Loss alone lengthens round trips a little too.
bool is_mainly_delayed(const JudgedPair& pair) {
  return pair.is_delayed && (!pair.is_lossy() || lengthening_of(pair) >= kFarMilder);
}

bool shares_trouble(const JudgedPair& pair, const JudgedPair& worst) {
  return (pair.is_lossy() && worst.is_lossy() &&
          times(loss_between(pair.past), kFarMilder) > loss_between(worst.past)) ||
         (pair.is_delayed && is_mainly_delayed(worst) &&
          times(pair.past.round_trip, kFarMilder) > worst.past.round_trip);
}

// Whether it would have shown the trouble that `worst` has, and does not.
bool is_clear_of(const JudgedPair& pair, const JudgedPair& worst) {
  const PairPast& past = pair.past;
  if (is_mainly_delayed(worst))
    return past.round_trip > 0 && times(lengthening_of(pair), kOverdue) <= lengthening_of(worst);
  const std::int64_t due = times(past.segments[0] + past.segments[1], loss_between(worst.past));
  return due >= kFewLosses && times(past.resent[0] + past.resent[1], kTroubleFactor) <= due;
}

class TcpPlacer {
 public:
  TcpPlacer(const Case& now, std::span<const JudgedPair> pairs, const JudgedPair& worst) : now_(now), worst_(worst) {
    for (const JudgedPair& pair : pairs) {
      if (shares_trouble(pair, worst)) {
        troubled_.push_back(&pair);
      } else if (is_clear_of(pair, worst)) {
        clear_.push_back(&pair);
      }
    }
  }

  Finding place() const {
    const HostWay& way = worst_.worse();
    Finding finding{.witness{way.from, way.to}, .evidence = evidence()};
    const auto claim_of = [&](WorkerId id) { return std::pair(count_at(troubled_, id), is_accused(id)); };
    const WorkerId end = claim_of(way.to) > claim_of(way.from) ? way.to : way.from;
    const std::ptrdiff_t there = count_at(troubled_, end), elsewhere = std::ssize(troubled_) - there;
    const std::ptrdiff_t clear_there = count_at(clear_, end), clear_elsewhere = std::ssize(clear_) - clear_there;
    const Culprit host{.kind = Trouble::slow_network, .host = host_name(end)};
    // A host that was only a guess does not outlast a window in which another of its pairs is clear.
    const bool stays = elsewhere == 0 && is_accused(end) && (clear_there == 0 || was_sure(host));
    if (elsewhere > 0 && std::ssize(troubled_) >= kManyRuns * std::ssize(clear_)) {
      finding.culprit = {Trouble::slow_network};
      take_ways([](const JudgedPair&) { return true; }, finding);
    } else if ((there > 1 && there > clear_there) || stays) {
      finding.culprit = host;
      finding.guessed = clear_elsewhere <= elsewhere && !was_sure(finding.culprit);
      take_ways([&](const JudgedPair& pair) { return ends_at(pair, end); }, finding);
      finding.both_ways = loses_at(end, &HostWay::from) && loses_at(end, &HostWay::to);
    } else {
      finding.culprit = {.kind = Trouble::slow_link, .host = host_name(way.from), .to_host = host_name(way.to)};
      take_ways([&](const JudgedPair& pair) { return &pair == &worst_; }, finding);
      finding.both_ways = worst_.loses[0] && worst_.loses[1];
      finding.direction_unsure = !worst_.is_lossy();
    }
    finding.fitful = worst_.is_lossy();
    finding.cause = worst_.is_lossy() ? Cause::packet_loss : Cause::unknown;
    finding.slowness =
        log_of(std::max(kOne, ratio(finding.evidence.value, std::max<std::int64_t>(finding.evidence.past, 1))));
    return finding;
  }

 private:
  using Pairs = std::vector<const JudgedPair*>;

  const std::string& host_name(WorkerId id) const { return now_.seen.workers[id].names.host; }
  // Its pairs need not all show the trouble in every window.
  bool is_accused(WorkerId id) const {
    return now_.accuses(Culprit{.kind = Trouble::slow_network, .host = host_name(id)});
  }
  // Nor need the other pairs carry anything, once they have been seen to be clear.
  bool was_sure(const Culprit& culprit) const {
    return std::ranges::any_of(now_.before.tracks, [&](const Track& track) {
      return track.finding().culprit == culprit && !track.finding().guessed;
    });
  }
  bool ends_at(const JudgedPair& pair, WorkerId end) const {
    return host_name(pair.ways[0].from) == host_name(end) || host_name(pair.ways[0].to) == host_name(end);
  }
  std::ptrdiff_t count_at(const Pairs& pairs, WorkerId end) const {
    return std::ranges::count_if(pairs, [&](const JudgedPair* pair) { return ends_at(*pair, end); });
  }
  bool loses_at(WorkerId end, WorkerId HostWay::*side) const {
    return std::ranges::any_of(troubled_, [&](const JudgedPair* pair) {
      const auto loses = [&](std::size_t way) {
        return pair->loses[way] && host_name(pair->ways[way].*side) == host_name(end);
      };
      return loses(0) || loses(1);
    });
  }

  // Its excess is at most the time for which TCP was sending on one of them.
  void take_ways(const auto& belongs, Finding& finding) const {
    for (const JudgedPair* pair : troubled_) {
      if (!belongs(*pair)) continue;
      ++finding.members;
      for (const HostWay& way : pair->ways) {
        if (finding.pieces.size() < kWaysInAFinding) finding.pieces.emplace_back(way.from, way.to);
        finding.excess = std::min(kOne, std::max(finding.excess, of_window(way.figures.sending_ns)));
      }
    }
  }

  Evidence evidence() const {
    const bool lossy = worst_.is_lossy();
    const auto per_mille = [](Ratio part) { return scale(part, 1000, kOne); };
    std::vector<std::int64_t> others;
    for (const JudgedPair* pair : clear_)
      others.push_back(lossy ? per_mille(loss_between(pair->past)) : pair->past.round_trip / kMicrosecond);
    const PairPast& past = worst_.past;
    return {.measure = lossy ? "lost_per_mille" : "round_trip_us",
            .value = lossy ? per_mille(loss_on(past, worst_.worse_way())) : past.round_trip / kMicrosecond,
            .typical = median(std::move(others)),
            .past = lossy ? per_mille(past.usual_loss) : past.usual_round_trip / kMicrosecond,
            .like = static_cast<int>(clear_.size())};
  }

  const Case& now_;
  const JudgedPair& worst_;
  Pairs troubled_, clear_;
};

// After heavy losses TCP sends nothing for seconds. So the accused network still holds a job that stays halted, unless
// the pairs that were in trouble have been seen to be well. Losses draw steps out, so the silence may come before a
// halt.
const Finding* backed_off_network(const Case& now, const Symptom& symptom, std::span<const JudgedPair> pairs) {
  const bool is_silent = pairs.empty() && symptom.is_slower();
  if (symptom.halted.empty() && !is_silent) return nullptr;
  for (const Track& track : now.before.tracks) {
    const Finding& network = track.finding();
    const auto has_recovered = [&](const JudgedPair& pair) {
      return !pair.is_troubled() && std::ranges::count(network.pieces, PieceId(pair.ways[0].from, pair.ways[0].to)) > 0;
    };
    if (track.accused && track.quiet == 0 && is_measured_by_tcp(network) && network.cause == Cause::packet_loss &&
        std::ranges::none_of(pairs, has_recovered))
      return &network;
  }
  return nullptr;
}

// Half of the harm has newly gone to more work, or to a machine that keeps a worker from running. The harm of such a
// fault outlasts it a little, so one that stands accused counts too.
bool is_explained_on_machines(const Case& now, std::span<const Finding> suspects, Ratio harm) {
  const auto explains = [&](const Finding& suspect) {
    return !suspect.culprit.in_network() && suspect.cause != Cause::unknown && suspect.cause != Cause::blocked &&
           !is_standing(suspect) && suspect.fresh >= times(harm, kAlike);
  };
  const auto has_explained = [&](const Track& track) { return track.accused && explains(track.finding()); };
  return std::ranges::any_of(suspects, explains) || std::ranges::any_of(now.before.tracks, has_explained);
}

}  // namespace

void find_tcp_trouble(const Case& now, const Symptom& symptom, std::vector<Finding>& suspects, Past& next) {
  const std::vector<JudgedPair> pairs = judge_pairs(now, next.tcp);
  const auto worst = std::ranges::max_element(pairs, {}, [](const JudgedPair& pair) {
    const std::size_t way = pair.worse_way();
    return std::tuple(pair.is_troubled(), pair.loses[way] ? pair.past.resent[way] : 0, lengthening_of(pair));
  });
  const Finding* backed_off = backed_off_network(now, symptom, pairs);
  const bool is_troubled = worst != pairs.end() && worst->is_troubled();
  if (!is_troubled && backed_off == nullptr) return;
  Finding finding = is_troubled ? TcpPlacer(now, pairs, *worst).place() : *backed_off;
  // Time is lost only once, and a round trip this short also comes of a change in the traffic.
  const bool is_mild = !counts_lost_packets(finding) && finding.evidence.value * kMicrosecond < kScheduling;
  // A job whose pace is not known cannot show that it is unharmed.
  const Ratio harm = std::max(symptom.harm.value_or(is_mild ? 0 : kOne), next.harm.recent);
  finding.excess = is_mild && is_explained_on_machines(now, suspects, harm) ? 0 : std::min(finding.excess, harm);
  if (backed_off != nullptr) finding.excess = std::max(finding.excess, backed_off->excess);
  std::erase_if(suspects, [&](const Finding& other) {
    const auto [from, to] = other.witness;
    if (!other.culprit.in_network() || to == kNobody || now.members.at(from).host == now.members.at(to).host)
      return false;
    finding.excess = std::max(finding.excess, other.fresh);
    return true;
  });
  finding.fresh = finding.since_start = finding.excess;
  suspects.push_back(std::move(finding));
}

Ratio lasting_packet_loss(const Past& next) {
  Ratio most = 0;
  for (const auto& [key, pair] : next.tcp) {
    const bool loses = std::max(pair.resent[0], pair.resent[1]) >= kFewLosses &&
                       loss_between(pair) >= std::max(kLeastLoss, times(pair.usual_loss, kTroubleFactor));
    if (loses && pair.troubled >= kLeastPast) most = std::max(most, loss_between(pair));
  }
  return most;
}

// Buffers may hide a fault's harm for some seconds, so trouble becomes the usual only once it has lasted without any.
void learn_tcp(const Case& now, bool well, Past& next) {
  for (auto& [key, pair] : next.tcp) {
    if (!well || pair.bytes == 0 || (pair.troubled > 0 && pair.troubled < kLasting)) continue;
    if (pair.untimed == 0)
      pair.usual_round_trip =
          now.learn(pair.usual_round_trip, pair.round_trip, pair.usual_round_trip == 0 ? 0 : pair.lessons);
    pair.usual_loss = now.learn(pair.usual_loss, loss_between(pair), pair.lessons);
    pair.most_bytes = std::max(pair.bytes, pair.most_bytes - pair.most_bytes / kSupplyMemory);
    pair.lessons = std::min(pair.lessons, kMostLessons) + 1;
  }
  std::vector<std::pair<std::uint32_t, PairPast>> ranked(next.tcp.begin(), next.tcp.end());
  std::erase_if(ranked,
                [](const auto& entry) { return entry.second.untimed > kSupplyMemory && entry.second.bytes == 0; });
  keep_first(ranked, kHostPairsKept, [](const auto& a, const auto& b) {
    const auto rank = [](const auto& entry) {
      const auto& [key, pair] = entry;
      return std::tuple(pair.troubled > 0 && pair.untimed <= kRateSteps, pair.usual_round_trip, key);
    };
    return rank(a) > rank(b);
  });
  next.tcp = {ranked.begin(), ranked.end()};
}

}  // namespace holdup::analysis
