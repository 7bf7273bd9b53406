#include <optional>

#include "analysis/judge/judges.hpp"
#include "analysis/judge/link_extent.hpp"
#include "analysis/judge/receivers.hpp"

namespace holdup::analysis {
namespace {

using Kind = Culprit::Kind;

constexpr std::size_t kSeeds = 8;
// A thread on a busy machine can take this long to wake, or to poll, so shorter delays count for less.
constexpr Nanos kSchedulingDelay = 2 * kMillisecond;
constexpr std::int64_t kManyMessages = 8;
// A link's delay is taken to add to the latency of this many results in a window at most.
constexpr std::int64_t kResults = 10;

// What the slow links of one theory show together.
struct Symptoms {
  Nanos on_path = 0;
  int links = 0;
  Nanos delay = 0;   // their median
  Nanos waited = 0;  // the most of any
  std::int64_t messages = 0;
  std::int64_t always_slow = 0;                         // the messages of links on which even the quickest was slow
  bool fresh = false, certain = false, needed = false;  // of any, as in Link
  bool mended = false;                                  // one of the theory's links is quick
  bool fitful = false;                                  // as in Finding
};

Culprit reversed(Culprit link) {
  std::swap(link.worker, link.to);
  std::swap(link.host, link.to_host);
  return link;
}

class LinkJudge {
 public:
  LinkJudge(const Case& now, const Workload& load, const std::vector<Link>& links)
      : now_(now), load_(load), links_(links), open_(links), usual_(now, load, links), blank_link_(now) {}

  std::vector<Finding> judge() {
    std::vector<Finding> findings;
    for (std::size_t tried = 0; tried < kSeeds; ++tried) {
      const std::optional<Link> seed = next_seed();
      if (!seed) break;
      const Extent extent = find_extent(now_, open_, *seed, usual_);
      findings.push_back(weigh(extent, *seed));
      std::erase_if(open_, [&](const Link& link) { return extent.theory.covers(link); });
      explained_.push_back(extent.theory);
      longest_explained_ = std::max(longest_explained_, seed->delay);
    }
    return findings;
  }

 private:
  bool slow(const Link& link) const { return usual_.exceeded_by(link); }

  // The slow link that is most on the path. A slow link makes workers late, and messages then lie waiting for them, so
  // shorter delays that may be time in a queue need no theory of their own.
  std::optional<Link> next_seed() const {
    const auto rank = [&](const Link& link) { return std::tuple(time_on(now_.path, link), link.basis, link.delay); };
    std::optional<Link> seed;
    for (const Link& link : open_) {
      if (!link.measured() || !slow(link) || !matters(link)) continue;
      if (link.basis == Link::Basis::polled && (link.left_for_later || link.delay < 4 * longest_explained_)) continue;
      if (!seed || rank(link) > rank(*seed)) seed = link;
    }
    return seed;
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

  std::vector<Nanos> others_like(const Link& seed, const Theory& theory) const {
    return like_delays(now_, load_, links_, seed.local, [&](const Link& link) { return theory.covers(link); });
  }

  // Clock error adds to one direction what it takes from the other. A delay that it made negative reads as 0, and then
  // the sum proves nothing.
  bool slow_round_trip(const Link& link) const {
    // The two ways may have been measured on either side of a clock's step.
    if (spans_a_clock_step(now_, link)) return false;
    const auto back_ways = [&](const Link& l) {
      const bool between_hosts =
          !link.local && link.to_host != kNobody && l.from_host == link.to_host && l.to_host == link.from_host;
      return l.measured() && ((l.from == link.to && l.to == link.from) || between_hosts);
    };
    std::vector<Nanos> back;
    for (const Link& other : links_) {
      if (back_ways(other)) back.push_back(other.delay);
    }
    return median(back) > kMicrosecond && is_slow((link.delay + median(back)) / 2, usual_.like(link));
  }

  // While outputs flow, a link that matters lies on the paths that lead to them, or its receiver does.
  bool holds_up_outputs(const Theory& theory, const Link& seed) const {
    if (now_.outputs_say_little || now_.seen.last_slice_with_output() < kSlicesPerWindow / 2) return true;
    const PathFacts& path = now_.seen.anchored;
    return time_covered(path, theory) > 0 || path.worker_shares(now_.members.size())[seed.to] > 0;
  }

  // Waits `on` a worker put time on links that carry no messages, so this goes by the path and not by the table.
  Nanos time_covered(const PathFacts& path, const Theory& theory) const {
    Nanos time = 0;
    for (const auto& [account, charge] : path.charges) {
      if (account.activity != Activity::message || account.subject == account.object) continue;
      const auto covers = [link = blank_link_(account.subject, account.object)](const Theory& any) {
        return any.covers(link);
      };
      time += covers(theory) && std::ranges::none_of(explained_, covers) ? charge.time : 0;
    }
    return time;
  }

  // Where both directions are slow, or the clocks cannot tell, an accusation keeps the direction that it began with.
  void settle_direction(const Theory& theory, const Link& seed, Finding& finding) const {
    if (finding.culprit.kind != Kind::slow_link) return;
    finding.direction_unsure = !seed.certain;
    finding.both_ways = theory.both_ways;
    const auto tracked = [&](const Track& track) { return track.finding.culprit == reversed(finding.culprit); };
    if ((finding.direction_unsure || finding.both_ways) && std::ranges::any_of(now_.before.tracks, tracked)) {
      finding.culprit = reversed(finding.culprit);
    }
  }

  Symptoms examine(const Theory& theory) const {
    Symptoms all{.on_path = time_covered(now_.path, theory)};
    std::vector<Nanos> delays;
    for (const Link& link : open_) {
      if (!theory.covers(link) || !link.measured()) continue;
      all.mended |= link.basis == Link::Basis::woken && !link.local && !slow(link);
      if (!slow(link)) continue;
      delays.push_back(link.delay);
      all.messages += matters(link) ? link.messages : 0;
      all.always_slow += link.fresh() && is_slow(link.least, usual_.like(link)) ? link.messages : 0;
      all.waited = std::max(all.waited, link.waited);
      all.fresh |= link.fresh() && matters(link);
      all.certain |= link.fresh() && link.certain;
      all.fitful = link.fitful && delays.size() == 1;
      all.needed |= link.needed > 0;
    }
    all.links = static_cast<int>(delays.size());
    all.delay = median(std::move(delays));
    return all;
  }

  Finding weigh(const Extent& extent, const Link& seed) const {
    const Theory& theory = extent.theory;
    const Symptoms seen = examine(theory);
    Finding finding{.culprit = theory.culprit, .share = ratio(seen.on_path, kWindowLength)};
    settle_direction(theory, seed, finding);
    // Messages that wake nobody tell nothing new, and to a receiver with no time to spare they may be an old backlog.
    const bool backlog = seen.messages > 0 && !load_.pooled && load_.busy[seed.to] >= kNoTimeToSpare;
    finding.stale = !seen.fresh && !seen.mended && !backlog;
    std::vector<Nanos> others = others_like(seed, theory);
    const Nanos typical = median(others);
    if (!seen.fresh || others.empty() || !is_slow(seen.delay, typical) || !(seen.certain || slow_round_trip(seed)))
      return finding;

    if (const OpUse* use = now_.seen.workers[seed.to].main_use()) finding.op = now_.seen.ops[use->op];
    finding.excess = times(now_.of_active(finding.share), ratio(seen.delay - typical, seen.delay));
    finding.witness = seed.from;
    finding.witness_to = seed.to;
    finding.like = static_cast<int>(others.size());
    finding.members = seen.links;
    finding.may_be_wider = extent.hidden;
    finding.fitful = seen.fitful;
    if (seen.delay <= 2 * quantile(others, percent(80)) || only_remote(theory, seed, seen) ||
        clocks_blur_extent(theory, seed)) {
      finding.strength = Strength::fading;
    } else {
      const Strength strength = seed.basis != Link::Basis::woken ? polled_strength(theory, seed, seen, typical)
                                                                 : woken_strength(theory, seed, seen, finding, typical);
      finding.strength = std::min(strength, ceiling(extent, seen));
    }
    // What the clocks may have made keeps no accusation, unless it hurts.
    if (finding.strength == Strength::fading && !seen.certain) finding.strength = Strength::none;
    for (Nanos& other : others) other /= kMicrosecond;
    finding.evidence = {compare("delay_us", seen.delay / kMicrosecond, others)};
    return finding;
  }

  // The way between hosts is always slower than the way within one.
  bool only_remote(const Theory& theory, const Link& seed, const Symptoms& seen) const {
    const auto crosses = [&](const Link& link) { return link.fresh() && !link.local && !theory.covers(link); };
    return !seed.local && seed.to_host != kNobody && seen.delay < kLeastGrossDelay &&
           ratio(seen.on_path, kWindowLength) < percent(15) && std::ranges::none_of(links_, crosses);
  }

  // Only a round trip is known, and another link at either end is slow by an amount that the clocks leave open.
  bool clocks_blur_extent(const Theory& theory, const Link& seed) const {
    const auto is_end = [&](WorkerId id) { return id == seed.from || id == seed.to; };
    return !seed.certain && std::ranges::any_of(open_, [&](const Link& link) {
      return is_end(link.from) != is_end(link.to) && link.basis == Link::Basis::woken && slow(link) && !link.certain &&
             !theory.covers(link);
    });
  }

  Strength ceiling(const Extent& extent, const Symptoms& seen) const {
    // The links that would show how far the fault reaches may be among those whose events are missing.
    if (extent.unopposed && now_.mostly_missing()) return Strength::fading;
    // A receiver that stops now and then looks the same, until one of its stops falls in a run.
    if (seen.fitful) return Strength::weak;
    // Until a long step has ended, nothing shows which links it depends on.
    if (now_.before.step >= kWindowLength) return now_.before.pool.windows <= kOne ? Strength::weak : Strength::strong;
    // A few more windows may settle the extent.
    if (extent.hidden) return Strength::weak;
    // Behind a very slow link, the others may not have had their turn yet.
    const bool early = extent.unopposed && seen.links == 1 && seen.delay >= kWindowLength / 2;
    return early ? Strength::fair : Strength::strong;
  }

  // The least of a few queued delays is often long by chance, and a receiver that lags does so on many links.
  Strength polled_strength(const Theory& theory, const Link& seed, const Symptoms& seen, Nanos typical) const {
    const Nanos delay = seen.delay;
    if (seed.basis == Link::Basis::awaited) {
      if (delay < std::max({kSchedulingDelay, 10 * typical, now_.before.step / 20})) return Strength::fading;
      // Outside the sample, the message that was awaited goes unreported if it was quick.
      if (!seed.sampled) return Strength::weak;
      return delay < 30 * typical ? Strength::fair : Strength::strong;
    }
    // Time to spare does not show that the receiver wanted these messages any sooner. Only a wait for one does.
    if (!seen.needed && seen.on_path == 0) return Strength::fading;
    std::vector<Nanos> beside;
    for (const Link& link : links_) {
      if (link.to == seed.to && !theory.covers(link)) beside.push_back(link.delay);
    }
    const Nanos rival = std::max(quantile(beside, percent(75)), quantile(others_like(seed, theory), percent(95)));
    if (delay < std::max(kSchedulingDelay, 2 * rival) || (seen.messages < 3 && !seen.needed)) return Strength::fading;
    if (beside.empty()) return Strength::fair;  // nothing shows that the receiver keeps up
    if (delay < 10 * typical) return Strength::weak;
    return delay < std::max(100 * typical, 4 * std::ranges::max(beside)) ? Strength::fair : Strength::strong;
  }

  // How much the delay hurts, as a part of the job's time.
  Ratio harm(const Symptoms& seen, const Finding& finding, Nanos typical) const {
    if (seen.on_path == 0 && !seen.needed) return 0;
    // A path has one start for each output, so a link that holds up a few of many workers gets little of it.
    const Ratio waited = std::min(kOne, of_window(seen.waited));
    // Separate pipelines each have a path of their own.
    const Ratio dilution = now_.members[finding.witness_to].dilution;
    const Ratio excess = times(finding.excess, dilution), share = times(finding.share, dilution);
    const Ratio on_path =
        seen.delay < kSchedulingDelay ? std::min(excess, 2 * share) / 2 : std::max(excess, waited / 2);
    if (seen.always_slow < kManyMessages || now_.active >= percent(90)) return on_path;
    // A job that keeps up with its input pays in latency. No busy machine delays every one of many messages.
    return std::max(on_path, now_.of_active(of_window(std::min(seen.waited, kResults * (seen.delay - typical)))));
  }

  Strength woken_strength(const Theory& theory, const Link& seed, const Symptoms& seen, const Finding& finding,
                          Nanos typical) const {
    if (!seen.needed && !holds_up_outputs(theory, seed)) return Strength::fading;
    const bool gross = (seen.on_path > 0 || seen.needed) &&
                       seen.delay > std::max({100 * typical, kLeastGrossDelay, now_.before.step / 10});
    const Ratio hurt = harm(seen, finding, typical);
    if (hurt < percent(3) && !gross) return Strength::fading;
    // So little harm is not worth the risk of naming a part of the fault for the whole.
    if (hurt < percent(8) && finding.may_be_wider) return Strength::fading;
    if (hurt < percent(gross ? 2 : 8)) return Strength::weak;
    const bool few = seen.messages < 3 && now_.before.step < kWindowLength;
    return hurt < percent(gross ? 10 : 25) || few ? Strength::fair : Strength::strong;
  }

  const Case& now_;
  const Workload& load_;
  const std::vector<Link>& links_;
  std::vector<Link> open_;  // those that no theory has explained yet
  UsualDelays usual_;
  LinkMaker blank_link_;
  std::vector<Theory> explained_;
  Nanos longest_explained_ = 0;
};

}  // namespace

std::vector<Finding> judge_links(const Case& now, const Workload& load, const std::vector<Link>& links) {
  return LinkJudge(now, load, links).judge();
}

}  // namespace holdup::analysis
