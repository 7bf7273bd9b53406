#include <functional>
#include <optional>

#include "analysis/judges.hpp"

namespace holdup::analysis {
namespace {

using Kind = Culprit::Kind;

constexpr std::size_t kSeeds = 8;
// One worker can be on most of this many links, so they need the past beside them.
constexpr std::size_t kFewLinks = 8;
// A thread on a busy machine can take this long to wake, or to poll, so shorter delays count for less.
constexpr Nanos kSchedulingDelay = 2 * kMillisecond;
// A delay this long, and a hundred times the usual, matters even on a small part of the path.
constexpr Nanos kLeastGrossDelay = 10 * kMillisecond;

using Cover = std::function<bool(const Link&)>;

// Something that would make a set of links slow.
struct Theory {
  Culprit culprit;
  Cover covers;
};

Culprit reversed(Culprit link) {
  std::swap(link.worker, link.to);
  std::swap(link.host, link.to_host);
  return link;
}

class LinkJudge {
 public:
  LinkJudge(const Case& now, const Workload& load, const std::vector<Link>& links)
      : now_(now), load_(load), links_(links) {
    for (const bool local : {false, true})
      usual_[local ? 1 : 0] = quantile(like(local, [](const Link&) { return false; }), percent(30));
  }

  std::vector<Finding> judge() const {
    std::vector<const Link*> seeds;
    for (const Link& link : links_) {
      if (link.measured() && slow(link) && matters(link)) seeds.push_back(&link);
    }
    std::ranges::stable_sort(seeds, std::greater(), [&](const Link* link) {
      return std::tuple(time_on(now_.path, *link), link->fresh(), link->delay);
    });
    std::vector<Finding> findings;
    for (std::size_t tried = 0; tried < kSeeds && !seeds.empty(); ++tried) {
      const Link& seed = *seeds.front();
      const Theory theory = best_theory(seed);
      std::erase_if(seeds, [&](const Link* link) { return theory.covers(*link); });
      if (!inside_accused_network(theory.culprit)) findings.push_back(weigh(theory, seed));
    }
    return findings;
  }

 private:
  const std::string& host(WorkerId worker) const { return now_.members[worker].names.host; }
  // Up to half of the links may be slow, as between two hosts, so the usual delay is below the median.
  bool slow(const Link& link) const { return is_slow(link.delay, usual_[link.local ? 1 : 0]); }

  // Not every link of a slow network is measured in every window, least of all as it recovers. A part is no new
  // culprit.
  bool inside_accused_network(const Culprit& part) const {
    const auto contains = [&](const Track& track) {
      const Culprit& whole = track.finding.culprit;
      if (track.windows == 0 || whole.kind != Kind::slow_network || whole == part) return false;
      const auto has = [&](int end) {
        return end != kNobody && (whole.host.empty() ? end == whole.worker : host(end) == whole.host);
      };
      return has(part.worker) || has(part.to) ||
             (!whole.host.empty() && (part.host == whole.host || part.to_host == whole.host));
    };
    return std::ranges::any_of(now_.before.tracks, contains);
  }

  static Nanos time_on(const PathFacts& path, const Link& link) {
    const auto charge = path.charges.find({Activity::message, link.from, link.to});
    return charge == path.charges.end() ? 0 : charge->second.time;
  }

  // Between the steps of a long-stepped job only heartbeats flow, and their receivers do no work that could be late.
  bool matters(const Link& link) const {
    return now_.members[link.to].feeds_outputs && !now_.members[link.to].bystander &&
           (!load_.pooled || load_.busy[link.to] >= percent(1));
  }

  // The delays of the other links within a host, or between hosts. Failing those, of any links, now or earlier.
  std::vector<Nanos> like(bool local, const Cover& left_out) const {
    std::vector<Nanos> same, other;
    for (const Link& link : links_) {
      if (link.sampled && link.fresh() && !left_out(link)) (link.local == local ? same : other).push_back(link.delay);
    }
    if (same.empty()) same = std::move(other);
    if (same.size() < kFewLinks || load_.pooled)
      same.insert(same.end(), now_.before.usual_delays.begin(), now_.before.usual_delays.end());
    return same;
  }

  // From the smallest to the largest.
  std::vector<Theory> theories(const Link& seed) const {
    const WorkerId a = seed.from;
    const WorkerId b = seed.to;
    const auto network = [](WorkerId worker) { return Culprit{Kind::slow_network, static_cast<int>(worker)}; };
    const Culprit link{Kind::slow_link, static_cast<int>(a), static_cast<int>(b)};
    std::vector<Theory> all{{link, [=](const Link& l) { return l.from == a && l.to == b; }},
                            {link, [=](const Link& l) { return std::minmax(l.from, l.to) == std::minmax(a, b); }},
                            {network(a), [=](const Link& l) { return l.from == a; }},
                            {network(b), [=](const Link& l) { return l.to == b; }},
                            {network(a), [=](const Link& l) { return l.from == a || l.to == a; }},
                            {network(b), [=](const Link& l) { return l.from == b || l.to == b; }}};
    if (seed.local || host(a).empty() || host(b).empty()) return all;
    const auto leaves = [this](const Link& l, WorkerId w) { return !l.local && host(l.from) == host(w); };
    const auto enters = [this](const Link& l, WorkerId w) { return !l.local && host(l.to) == host(w); };
    const Culprit way{.kind = Kind::slow_link, .host = host(a), .to_host = host(b)};
    const auto host_network = [this](WorkerId w) { return Culprit{.kind = Kind::slow_network, .host = host(w)}; };
    all.push_back({way, [=](const Link& l) { return leaves(l, a) && enters(l, b); }});
    all.push_back(
        {way, [=](const Link& l) { return (leaves(l, a) && enters(l, b)) || (leaves(l, b) && enters(l, a)); }});
    all.push_back({host_network(a), [=](const Link& l) { return leaves(l, a); }});
    all.push_back({host_network(b), [=](const Link& l) { return enters(l, b); }});
    for (const WorkerId w : {a, b})
      all.push_back({host_network(w), [=](const Link& l) { return leaves(l, w) || enters(l, w); }});
    return all;
  }

  // The smallest theory that explains the most slow links, and covers few fast ones.
  Theory best_theory(const Link& seed) const {
    std::vector<Theory> all = theories(seed);
    std::size_t best = 0;
    std::int64_t best_explained = 1;
    for (std::size_t i = 1; i < all.size(); ++i) {
      std::int64_t explained = 0, fast = 0;
      for (const Link& link : links_) {
        if (!all[i].covers(link)) continue;
        const bool as_slow = slow(link) && link.delay >= seed.delay / 8;
        explained += as_slow && link.measured() ? 1 : 0;
        fast += !as_slow && !link.local ? 1 : 0;
      }
      if (4 * fast <= explained && 4 * explained > 5 * best_explained) {
        best = i;
        best_explained = explained;
      }
    }
    return std::move(all[lone_end(all, best, seed).value_or(best)]);
  }

  // A pair that is slow both ways may be all the network that one end has, while the other end's other links are fine.
  // Then the fault is that end's.
  std::optional<std::size_t> lone_end(const std::vector<Theory>& all, std::size_t best, const Link& seed) const {
    const Theory& pair = all[best];
    const auto unsure = [&](const Link& l) { return pair.covers(l) && l.measured() && !beyond_clock_error(l); };
    if (pair.culprit.kind != Kind::slow_link || !both_ways(pair, seed) || std::ranges::any_of(links_, unsure))
      return {};
    std::vector<std::size_t> ends;
    for (std::size_t i = 0; i < all.size(); ++i) {
      const auto alike = [&](const Link& link) { return all[i].covers(link) == pair.covers(link); };
      const bool same_scale = all[i].culprit.host.empty() == pair.culprit.host.empty();
      if (all[i].culprit.kind == Kind::slow_network && same_scale && std::ranges::all_of(links_, alike))
        ends.push_back(i);
    }
    return ends.size() == 1 ? std::optional(ends.front()) : std::nullopt;
  }

  static bool both_ways(const Theory& theory, const Link& seed) {
    return theory.covers({seed.to, seed.from, seed.local});
  }

  const Link* reverse_of(const Link& link) const {
    const auto ends = [](const Link& l) { return std::pair(l.from, l.to); };
    const auto found = std::ranges::lower_bound(links_, std::pair(link.to, link.from), {}, ends);
    return found != links_.end() && ends(*found) == std::pair(link.to, link.from) ? &*found : nullptr;
  }

  bool beyond_clock_error(const Link& link) const {
    const auto error = [&](WorkerId id) { return now_.seen.workers[id].most(&WorkerSummary::clock_uncertainty); };
    const auto offset = [&](WorkerId id) {
      return std::clamp(now_.seen.workers[id].last().clock_offset, -kMaxAmount, kMaxAmount);
    };
    // A delay that equals the correction between the two clocks was probably made by it.
    const bool corrected_in = std::abs(offset(link.to) - offset(link.from) - link.delay) < link.delay / 20;
    return link.delay - usual_[link.local ? 1 : 0] > error(link.from) + error(link.to) && !corrected_in;
  }

  // Clock error adds to one direction what it takes from the other. A delay that it made negative reads as 0, and then
  // the sum proves nothing.
  bool slow_round_trip(const Link& link) const {
    const auto back_ways = [&](const Link& l) {
      const bool between_hosts =
          !link.local && !host(link.to).empty() && host(l.from) == host(link.to) && host(l.to) == host(link.from);
      return l.measured() && (&l == reverse_of(link) || between_hosts);
    };
    std::vector<Nanos> back;
    for (const Link& other : links_) {
      if (back_ways(other)) back.push_back(other.delay);
    }
    return median(back) > kMicrosecond && is_slow((link.delay + median(back)) / 2, usual_[link.local ? 1 : 0]);
  }

  // While outputs flow, a link that matters lies on the paths that lead to them, or its receiver does.
  bool holds_up_outputs(const Theory& theory, const Link& seed) const {
    if (now_.marker_stopped || now_.seen.last_slice_with_output() < kSlicesPerWindow / 2) return true;
    const PathFacts& path = now_.seen.anchored;
    return time_covered(path, theory) > 0 || path.worker_shares(now_.members.size())[seed.to] > 0;
  }

  // Waits `on` a worker put time on links that carry no messages, so this goes by the path and not by the table.
  Nanos time_covered(const PathFacts& path, const Theory& theory) const {
    Nanos time = 0;
    for (const auto& [account, charge] : path.charges) {
      if (account.activity != Activity::message || account.subject == account.object) continue;
      const bool local = !host(account.subject).empty() && host(account.subject) == host(account.object);
      time += theory.covers({account.subject, account.object, local}) ? charge.time : 0;
    }
    return time;
  }

  // Where both directions are slow, or the clocks cannot tell, an accusation keeps the direction that it began with.
  void settle_direction(const Theory& theory, const Link& seed, Finding& finding) const {
    if (finding.culprit.kind != Kind::slow_link) return;
    finding.direction_unsure = !beyond_clock_error(seed);
    finding.both_ways = both_ways(theory, seed);
    const auto tracked = [&](const Track& track) { return track.finding.culprit == reversed(finding.culprit); };
    if ((finding.direction_unsure || finding.both_ways) && std::ranges::any_of(now_.before.tracks, tracked)) {
      finding.culprit = reversed(finding.culprit);
    }
  }

  // A receiver that waits for a slow credit leaves its inputs unread, however fast they come.
  bool hides_others(const Link& seed) const {
    bool any = false;
    for (const Link& link : links_) {
      if (link.to != seed.to || link.from == seed.from) continue;
      if (link.measured() || link.delay < 2 * seed.delay) return false;
      any = true;
    }
    return any;
  }

  Finding weigh(const Theory& theory, const Link& seed) const {
    Finding finding{theory.culprit};
    settle_direction(theory, seed, finding);
    finding.may_be_wider = theory.culprit.kind == Kind::slow_link && theory.culprit.host.empty() && hides_others(seed);
    std::vector<Nanos> delays;
    Nanos waited = 0;
    std::int64_t messages = 0;
    bool certain = false, fresh = false;
    for (const Link& link : links_) {
      if (!theory.covers(link) || !slow(link) || !link.measured()) continue;
      delays.push_back(link.delay);
      messages += matters(link) ? link.messages : 0;
      waited = std::max(waited, link.waited);
      fresh |= link.fresh();
      certain |= beyond_clock_error(link);
    }
    const Nanos time = time_covered(now_.path, theory);
    finding.share = ratio(time, kWindowLength);
    finding.stale = messages == 0;
    std::vector<Nanos> others = like(seed.local, theory.covers);
    const Nanos delay = median(delays);
    const Nanos typical = median(others);
    if (others.empty() || !is_slow(delay, typical) || !(certain || slow_round_trip(seed))) return finding;

    if (const OpUse* use = now_.seen.workers[seed.to].main_use()) finding.op = now_.seen.ops[use->op];
    // A path has one start for each output, so a link that holds up a few of many workers gets little of it.
    const Ratio felt = time > 0 ? std::min(kOne, ratio(waited, kWindowLength)) / 2 : 0;
    finding.excess = times(now_.of_active(finding.share), ratio(delay - typical, delay));
    finding.witness = seed.from;
    finding.witness_to = seed.to;
    finding.like = static_cast<int>(others.size());
    finding.members = static_cast<int>(delays.size());
    const bool apart = delay > 2 * quantile(others, percent(80));
    for (Nanos& other : others) other /= kMicrosecond;
    finding.evidence = {compare("delay_us", delay / kMicrosecond, others)};
    finding.strength = Strength::fading;
    // The way between hosts is always slower than the way within one.
    const auto crosses = [&](const Link& link) { return link.fresh() && !link.local && !theory.covers(link); };
    if (!apart || (!seed.local && !host(seed.to).empty() && delay < kLeastGrossDelay &&
                   std::ranges::none_of(links_, crosses) && finding.share < percent(15)))
      return finding;
    if (seed.basis == Link::Basis::polled) {
      finding.strength = polled_strength(theory, seed, delay, typical, messages);
    } else if (holds_up_outputs(theory, seed)) {
      const bool gross = time > 0 && delay > std::max({100 * typical, kLeastGrossDelay, now_.before.step / 10});
      const Ratio harm =
          delay < kSchedulingDelay ? std::min(finding.excess, 2 * finding.share) : std::max(finding.excess, felt);
      finding.strength = strength(delay < kSchedulingDelay ? harm / 2 : harm, messages, gross);
    }
    // Until a long step has ended, nothing shows which links it depends on.
    if (now_.before.step >= kWindowLength && now_.before.pool.windows <= kOne)
      finding.strength = std::min(finding.strength, Strength::weak);
    // What is only remembered keeps a suspicion, but starts none.
    const auto suspected = [&](const Track& track) { return track.finding.culprit == finding.culprit; };
    if (receiver_pauses(seed) || (!fresh && std::ranges::none_of(now_.before.tracks, suspected)))
      finding.strength = Strength::fading;
    return finding;
  }

  // A few long delays into a worker that is known to pause are probably its pauses.
  bool receiver_pauses(const Link& link) const {
    const auto pauses = [&](const Track& track) {
      return track.finding.witness == link.to && track.finding.evidence.front().measure == "pause_us" && track.accused;
    };
    return link.waited_most >= 2 * link.delay && std::ranges::any_of(now_.before.tracks, pauses);
  }

  // The least of a few queued delays is often long by chance, and a receiver that lags does so on many links.
  Strength polled_strength(const Theory& theory, const Link& seed, Nanos delay, Nanos typical,
                           std::int64_t messages) const {
    std::vector<Nanos> beside;
    for (const Link& link : links_) {
      if (link.to == seed.to && !theory.covers(link)) beside.push_back(link.delay);
    }
    const Nanos rival = std::max(quantile(beside, percent(75)), quantile(like(seed.local, theory.covers), percent(95)));
    if (delay < std::max(kSchedulingDelay, 2 * rival) || messages < 3 || load_.pooled) return Strength::fading;
    if (beside.empty()) return Strength::fair;  // nothing shows that the receiver keeps up
    return delay < 10 * typical ? Strength::weak : delay < 100 * typical ? Strength::fair : Strength::strong;
  }

  Strength strength(Ratio excess, std::int64_t messages, bool gross) const {
    if (excess < percent(3) && !gross) return Strength::fading;
    if (excess < percent(gross ? 2 : 8)) return Strength::weak;
    const bool whole_step = now_.before.step >= kWindowLength;
    return excess < percent(gross ? 10 : 25) || (messages < 3 && !whole_step) ? Strength::fair : Strength::strong;
  }

  const Case& now_;
  const Workload& load_;
  const std::vector<Link>& links_;
  std::array<Nanos, 2> usual_{};  // between hosts, and within one
};

}  // namespace

std::vector<Finding> judge_links(const Case& now, const Workload& load, const std::vector<Link>& links) {
  return LinkJudge(now, load, links).judge();
}

}  // namespace holdup::analysis
