#include <functional>
#include <optional>

#include "analysis/judges.hpp"

namespace holdup::analysis {
namespace {

using Kind = Culprit::Kind;

constexpr std::size_t kSeeds = 8;
// A slow link's delay is at least this many times the usual, and this much longer.
constexpr int kSlowFactor = 5;
constexpr Nanos kLeastExcess = 300 * kMicrosecond;

struct Link {
  WorkerId from = 0, to = 0;
  bool local = false;  // both ends are on one host
  bool sampled = false;
  // Whether `delay` is the link's own. If not, it is only an upper bound, as it may be time in the receiver's queue.
  bool measured = false;
  std::int64_t messages = 0;
  Nanos delay = 0;  // of a typical message
  Nanos time = 0;   // on the path
};

Nanos time_on(const PathFacts& path, const Link& link) {
  const auto charge = path.charges.find({Activity::message, link.from, link.to});
  return charge == path.charges.end() ? 0 : charge->second.time;
}

// Which workers an output may depend on: those in a crew that marks outputs, or all if none does.
std::vector<bool> find_feeders(const Case& now) {
  std::vector<bool> marks(now.members.size());
  for (WorkerId worker = 0; worker < marks.size(); ++worker) {
    if (now.members[worker].life == Life::marking) marks[now.crews[worker]] = true;
  }
  const bool any = std::ranges::count(marks, true) > 0;
  std::vector<bool> feeders;
  for (const WorkerId crew : now.crews) feeders.push_back(!any || marks[crew]);
  return feeders;
}

// Something that would make a set of links slow.
struct Theory {
  Culprit culprit;
  std::function<bool(const Link&)> covers;
};

class LinkJudge {
 public:
  explicit LinkJudge(const Case& now) : now_(now), feeds_outputs_(find_feeders(now)) {
    for (const auto& [ends, delays] : now.seen.links) {
      const auto [from, to] = ends;
      if (from == to) continue;
      Link link{from, to, !host(from).empty() && host(from) == host(to), link_hash(from, to) <= now.seen.link_limit};
      link.measured = delays.woken > 0;
      link.messages = delays.woken;
      link.delay = link.measured ? rough_exp(delays.woken_logs / delays.woken) : delays.least;
      // One late wake-up among messages that arrive at once is not the link's doing.
      if (delays.woken <= 2 && delays.queued > 0) link.delay = std::min(link.delay, delays.least);
      link.time = time_on(now.path, link);
      links_.push_back(link);
    }
  }

  std::vector<Finding> judge() const {
    std::vector<const Link*> seeds;
    for (const Link& link : links_) {
      if (link.time > 0 && link.measured && feeds_outputs_[link.to]) seeds.push_back(&link);
    }
    std::ranges::stable_sort(seeds, std::greater(), &Link::time);
    std::vector<Finding> findings;
    for (std::size_t tried = 0; tried < kSeeds && !seeds.empty(); ++tried) {
      const Link& seed = *seeds.front();
      seeds.erase(seeds.begin());
      const Nanos usual = usual_delay(seed);
      if (!is_slow(seed.delay, usual)) continue;
      const Theory theory = best_theory(seed, usual);
      std::erase_if(seeds, [&](const Link* link) { return theory.covers(*link); });
      Finding finding = weigh(theory, seed, usual);
      if (finding.strength != Strength::none) findings.push_back(std::move(finding));
    }
    return findings;
  }

 private:
  const std::string& host(WorkerId worker) const { return now_.members[worker].names.host; }

  static bool is_slow(Nanos delay, Nanos usual) {
    return delay >= kSlowFactor * usual && delay >= usual + kLeastExcess;
  }

  // The delays of the links that are like this one, those within a host or those between hosts, if there are any.
  std::vector<Nanos> like(const Link& seed, const std::function<bool(const Link&)>& left_out) const {
    std::vector<Nanos> same, other;
    for (const Link& link : links_) {
      if (link.sampled && link.measured && !left_out(link))
        (link.local == seed.local ? same : other).push_back(link.delay);
    }
    return same.empty() ? other : same;
  }

  // Up to half of the links may be slow, as between two hosts, so this is below the median.
  Nanos usual_delay(const Link& seed) const {
    const std::vector<Nanos> delays = like(seed, [&](const Link& link) { return &link == &seed; });
    return delays.empty() ? seed.delay : quantile(delays, percent(30));
  }

  // From the smallest to the largest.
  std::vector<Theory> theories(const Link& seed) const {
    const WorkerId a = seed.from;
    const WorkerId b = seed.to;
    const auto network = [](WorkerId worker) { return Culprit{Kind::slow_network, static_cast<int>(worker)}; };
    std::vector<Theory> all{{{Kind::slow_link, static_cast<int>(a), static_cast<int>(b)},
                             [=](const Link& l) { return l.from == a && l.to == b; }},
                            {network(a), [=](const Link& l) { return l.from == a; }},
                            {network(b), [=](const Link& l) { return l.to == b; }},
                            {network(a), [=](const Link& l) { return l.from == a || l.to == a; }},
                            {network(b), [=](const Link& l) { return l.from == b || l.to == b; }}};
    if (seed.local || host(a).empty() || host(b).empty()) return all;
    const auto leaves = [this](const Link& l, WorkerId w) { return !l.local && host(l.from) == host(w); };
    const auto enters = [this](const Link& l, WorkerId w) { return !l.local && host(l.to) == host(w); };
    all.push_back({{.kind = Kind::slow_link, .host = host(a), .to_host = host(b)},
                   [=](const Link& l) { return leaves(l, a) && enters(l, b); }});
    all.push_back({{.kind = Kind::slow_network, .host = host(a)}, [=](const Link& l) { return leaves(l, a); }});
    all.push_back({{.kind = Kind::slow_network, .host = host(b)}, [=](const Link& l) { return enters(l, b); }});
    for (const WorkerId w : {a, b}) {
      all.push_back(
          {{.kind = Kind::slow_network, .host = host(w)}, [=](const Link& l) { return leaves(l, w) || enters(l, w); }});
    }
    return all;
  }

  // The smallest theory that explains the most slow links, and covers few fast ones.
  Theory best_theory(const Link& seed, Nanos usual) const {
    std::vector<Theory> all = theories(seed);
    std::size_t best = 0;
    std::int64_t best_slow = 1;
    for (std::size_t i = 1; i < all.size(); ++i) {
      std::int64_t slow = 0, fast = 0;
      for (const Link& link : links_) {
        if (!all[i].covers(link)) continue;
        const bool is = is_slow(link.delay, usual) && link.delay >= seed.delay / 8;
        slow += is && link.measured ? 1 : 0;
        fast += !is && !link.local ? 1 : 0;
      }
      if (4 * fast <= slow && 4 * slow > 5 * best_slow) {
        best = i;
        best_slow = slow;
      }
    }
    return std::move(all[best]);
  }

  Nanos uncertainty(const Link& link) const {
    return now_.seen.workers[link.from].most(&WorkerSummary::clock_uncertainty) +
           now_.seen.workers[link.to].most(&WorkerSummary::clock_uncertainty);
  }

  // While outputs flow, a link that matters lies on the paths that lead to them.
  bool holds_up_outputs(const Theory& theory) const {
    if (now_.marker_stopped || now_.seen.last_slice_with_output() < kSlicesPerWindow / 2) return true;
    return std::ranges::any_of(
        links_, [&](const Link& link) { return theory.covers(link) && time_on(now_.seen.anchored, link) > 0; });
  }

  Finding weigh(const Theory& theory, const Link& seed, Nanos usual) const {
    Finding finding{theory.culprit};
    std::vector<Nanos> delays;
    Nanos time = 0;
    std::int64_t messages = 0;
    for (const Link& link : links_) {
      if (!theory.covers(link)) continue;
      time += link.time;
      if (!is_slow(link.delay, usual) || !link.measured) continue;
      delays.push_back(link.delay);
      messages += link.messages;
    }
    std::vector<Nanos> others = like(seed, theory.covers);
    const Nanos delay = median(delays);
    const Nanos typical = median(others);
    if (others.empty() || !is_slow(delay, typical) || delay - typical <= uncertainty(seed)) return finding;
    if (const OpUse* use = now_.seen.workers[seed.to].main_use()) finding.op = now_.seen.ops[use->op];
    finding.share = ratio(time, kWindowLength);
    finding.excess = times(now_.of_active(finding.share), ratio(delay - typical, delay));
    finding.like = static_cast<int>(others.size());
    finding.members = static_cast<int>(delays.size());
    const bool apart = delay > 2 * quantile(others, percent(80));
    for (Nanos& other : others) other /= kMicrosecond;
    finding.evidence = {compare("delay_us", delay / kMicrosecond, others)};
    if (finding.excess < percent(1) || !holds_up_outputs(theory)) return finding;
    finding.strength = !apart || finding.excess < percent(3)          ? Strength::fading
                       : finding.excess < percent(8)                  ? Strength::weak
                       : finding.excess < percent(25) || messages < 3 ? Strength::fair
                                                                      : Strength::strong;
    return finding;
  }

  const Case& now_;
  std::vector<bool> feeds_outputs_;
  std::vector<Link> links_;
};

}  // namespace

std::vector<Finding> judge_links(const Case& now) { return LinkJudge(now).judge(); }

}  // namespace holdup::analysis
