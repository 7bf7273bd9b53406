#include "analysis/judge/link_table.hpp"

#include "analysis/judge/receivers.hpp"

namespace holdup::analysis {
namespace {

using Basis = Link::Basis;
using LinkMap = std::map<std::pair<WorkerId, WorkerId>, Link>;

constexpr std::size_t kLinksRemembered = 64;
// One worker can be on most of this many links, so they need the past beside them.
constexpr std::size_t kFewLinks = 8;
// Few paths pass through any one link of a wide job, so one that they did counts as needed for this many measurements.
constexpr int kNeededFor = 4;
constexpr int kUsualDelays = 9;

// Most of its messages are quick, but again and again one is held long enough to have been sent twice.
bool is_lossy(const LinkDelays& delays) {
  return delays.waited_most >= 20 * kMillisecond && 2 * delays.waited_sum >= 5 * delays.waited_most &&
         delays.waited_sum >= kWindowLength / 5 && delays.waited_most >= delays.waited_sum / 20;
}

// The message that woke the receiver took longer than some that were queued behind it, so they were all held up to one
// moment. A receiver that stops for a while does that; a slow link delays each message as much as the one before, or
// more.
bool came_in_a_burst(const LinkDelays& delays) {
  return delays.woken <= 2 && delays.queued > 0 && delays.least >= kMillisecond && delays.least < kWindowLength &&
         delays.woken_sum / delays.woken > delays.least + std::max(delays.least / 16, kMillisecond);
}

// The geometric mean, or the mean if that is close, since it is exact.
Nanos typical_delay(const LinkDelays& delays) {
  const Nanos geometric = rough_exp(delays.woken_logs / delays.woken);
  const Nanos mean = delays.woken_sum / delays.woken;
  return mean <= times(geometric, percent(115)) ? mean : geometric;
}

// Up to half of the links may be slow, as between two hosts, so the usual delay is below the median. In long steps the
// slow links' messages come in a window of their own.
Nanos usual_among(const Case& now, std::vector<Nanos> delays) {
  const Nanos usual = quantile(std::move(delays), percent(30));
  const std::vector<Nanos>& past = now.before.usual_delays;
  return now.before.step < kWindowLength || past.empty() ? usual : std::min(usual, past.back());
}

Nanos learn_remote(Nanos usual, const std::vector<Link>& links) {
  std::vector<Nanos> delays;
  for (const Link& link : links) {
    if (link.sampled && link.basis == Basis::woken && !link.local && link.delay > 0) delays.push_back(link.delay);
  }
  const Nanos now = median(std::move(delays));
  if (usual == 0) return now;
  return now == 0 || is_slow(now, usual) ? usual : usual + (now - usual) / 8;
}

// Whether a link that was slow before, and has not been measured since, may be taken to be so still.
bool still_slow(const Case& now, const SlowLink& old, const Link& link) {
  if (link.measured()) return false;
  if (link.messages > 0) return !link.quicker_than(3 * old.delay / 4);
  // Of the links outside the sample only the slow ones are reported, so after a step without it, it is quick.
  if (!link.sampled)
    return old.unseen < now.before.step / kWindowLength ||
           now.seen.workers[old.to].total(&WorkerSummary::received) == 0;
  return old.unseen <= now.before.patience();
}

// It held every message for as long as its slowest took now, so the quick ones came after those.
bool has_mended(const Case& now, const Link& link) {
  if (link.basis != Basis::woken || 100 * link.least >= link.longest) return false;
  return std::ranges::any_of(now.before.slow_links, [&](const SlowLink& old) {
    return old.from == link.from && old.to == link.to && old.all_slow && link.longest <= old.delay + old.delay / 4;
  });
}

// Whether a delay is more than the error of the two clocks. An offset that moved in this window was wrong for a part of
// it, and a delay that equals the correction between the clocks was probably made by it.
void mark_certain(const Case& now, const UsualDelays& usual, std::vector<Link>& links) {
  struct Clock {
    Nanos offset = 0, moved = 0, uncertainty = 0;
  };
  std::vector<Clock> clocks;
  for (const WorkerFacts& worker : now.seen.workers) {
    const Nanos offset = std::clamp(worker.last().clock_offset, -kMaxAmount, kMaxAmount);
    clocks.push_back({offset, worker.clock_jump(), worker.most(&WorkerSummary::clock_uncertainty)});
  }
  for (Link& link : links) {
    const Clock &from = clocks[link.from], &to = clocks[link.to];
    const Link* back = find_link(links, link.to, link.from);
    // A message that seems to arrive before it left proves the correction wrong.
    const Nanos slack = back != nullptr && back->messages > 0 && back->delay == 0 ? link.delay / 2 : link.delay / 20;
    const bool corrected_in = std::abs(to.offset - from.offset - link.delay) < slack + from.moved + to.moved;
    link.certain = link.delay - usual.like(link) > from.uncertainty + to.uncertainty && !corrected_in;
  }
}

LinkMap measure_links(const Case& now, const Workload& load, const LinkMaker& blank_link) {
  const std::vector<bool> polls = find_pollers(now, load);
  const std::vector<bool> cut_off = find_cut_off(now);
  const std::vector<Nanos> deaf = find_deaf_spells(now);
  const auto awaited = find_awaited(now, load, polls);
  const Nanos reach = reach_for_queued(now.seen.total(&WorkerSummary::events) / kSlicesPerWindow);
  LinkMap table;
  for (const auto& [ends, delays] : now.seen.links) {
    if (ends.first == ends.second) continue;
    Link link = blank_link(ends.first, ends.second);
    link.messages = delays.woken + delays.queued;
    link.delay = link.least = delays.least;
    link.bounded = delays.least < reach;
    link.longest = delays.woken_most;
    link.waited = delays.waited_sum;
    // In long steps a link has one message in a window, which may have lain for most of a run.
    if (!load.pooled && (polls[link.to] || cut_off[link.to])) link.basis = Basis::polled;
    link.left_for_later = polls[link.to] && left_for_later(now, link.to, link.delay);
    if (awaited.contains(ends) && delays.woken == 0) {
      link.basis = Basis::awaited;
      link.blur = awaited.at(ends);
    }
    if (delays.woken > 0 && (!came_in_a_burst(delays) || is_lossy(delays))) link.basis = Basis::woken;
    // A late wake-up or two, among messages that arrive at once, are not the link's doing.
    if (delays.woken > 2 || delays.queued == 0) link.delay = typical_delay(delays);
    if (is_lossy(delays) && deaf[link.to] == 0) link.delay = delays.woken_sum / delays.woken;
    link.fitful = link.basis == Basis::woken && held_a_few(delays);
    table.emplace_hint(table.end(), ends, link);
  }
  return table;
}

void recall_links(const Case& now, const Workload& load, const LinkMaker& blank_link, LinkMap& table) {
  for (const SlowLink& old : now.before.slow_links) {
    const auto known = table.find({old.from, old.to});
    Link link = known == table.end() ? blank_link(old.from, old.to) : known->second;
    if (known != table.end()) known->second.needed = std::max(0, old.needed - (link.fresh() ? 1 : 0));
    if (!still_slow(now, old, link)) continue;
    link.needed = old.needed;
    // A receiver that keeps up would not leave every message lying for as long as the link last took.
    const bool confirmed = link.messages > 0 && old.steady && old.delay >= kLeastGrossDelay && !load.pooled &&
                           link.least <= 4 * old.delay && keeps_up(now, old.to, link.least);
    link.basis = confirmed ? Basis::polled : Basis::remembered;
    if (!confirmed) link.delay = link.least = old.delay;
    table[{old.from, old.to}] = link;
  }
}

void mark_needed(const Case& now, LinkMap& table) {
  const bool marks =
      std::ranges::any_of(now.members, [](const Member& member) { return member.life == Life::marking; });
  for (const auto& [account, charge] : (marks ? now.seen.anchored : now.path).charges) {
    const auto link =
        account.activity == Activity::message ? table.find({account.subject, account.object}) : table.end();
    if (link != table.end() && charge.time > 0) link->second.needed = kNeededFor;
  }
}

}  // namespace

bool held_a_few(const LinkDelays& delays) {
  return 100 * delays.least < delays.woken_most && 2 * delays.woken_sum < 5 * delays.woken_most;
}

bool spans_a_clock_step(const Case& now, const Link& link) {
  return now.seen.workers[link.from].clock_jump() + now.seen.workers[link.to].clock_jump() > link.delay / 2;
}

LinkMaker::LinkMaker(const Case& now) : limit_(now.seen.link_limit) {
  std::map<std::string_view, int> firsts{{"", kNobody}};
  for (const Member& member : now.members)
    hosts_.push_back(firsts.try_emplace(member.names.host, static_cast<int>(hosts_.size())).first->second);
}

Link LinkMaker::operator()(WorkerId from, WorkerId to) const {
  const int near = hosts_.at(from), far = hosts_.at(to);
  return {from, to, near, far, near != kNobody && near == far, link_hash(from, to) <= limit_};
}

std::vector<Nanos> like_delays(const Case& now, const Workload& load, std::span<const Link> links, bool local,
                               const std::function<bool(const Link&)>& left_out) {
  std::vector<Nanos> same, other;
  for (const Link& link : links) {
    if (link.sampled && link.fresh() && !(link.left_for_later && link.basis == Basis::polled) &&
        !(left_out && left_out(link)))
      (link.local == local ? same : other).push_back(link.delay);
  }
  if (same.empty()) same = std::move(other);
  if (same.size() < kFewLinks || load.pooled)
    same.insert(same.end(), now.before.usual_delays.begin(), now.before.usual_delays.end());
  return same;
}

UsualDelays::UsualDelays(const Case& now, const Workload& load, std::span<const Link> links)
    : local(usual_among(now, like_delays(now, load, links, true))),
      remote(usual_among(now, like_delays(now, load, links, false))) {
  // One host can be on most of the links between hosts.
  if (now.before.usual_remote > 0 && is_slow(remote, now.before.usual_remote)) remote = now.before.usual_remote;
}

std::vector<Link> tabulate_links(const Case& now, const Workload& load) {
  const LinkMaker blank_link(now);
  LinkMap table = measure_links(now, load, blank_link);
  recall_links(now, load, blank_link, table);
  mark_needed(now, table);
  std::vector<Link> links;
  links.reserve(table.size());
  for (const auto& [ends, link] : table) links.push_back(link);
  mark_certain(now, UsualDelays(now, load, links), links);
  return links;
}

const Link* find_link(std::span<const Link> links, WorkerId from, WorkerId to) {
  const auto ends = [](const Link& link) { return std::pair(link.from, link.to); };
  const auto found = std::ranges::lower_bound(links, std::pair(from, to), {}, ends);
  return found != links.end() && ends(*found) == std::pair(from, to) ? &*found : nullptr;
}

void remember_links(const Case& now, const std::vector<Link>& links, History& next) {
  std::vector<Nanos> delays = now.before.usual_delays;
  for (const Link& link : links) {
    if (link.sampled && link.fresh()) delays.push_back(link.delay);
  }
  const Nanos usual = usual_among(now, delays);
  next.usual_remote = learn_remote(now.before.usual_remote, links);
  next.slow_links.clear();
  for (const Link& link : links) {
    const auto same = [&](const SlowLink& old) { return old.from == link.from && old.to == link.to; };
    const bool slow = link.measured() && link.slower_than(usual) && !link.fitful;
    const auto old = slow ? std::ranges::find_if(now.before.slow_links, same) : now.before.slow_links.end();
    if (has_mended(now, link) || (slow && spans_a_clock_step(now, link))) continue;
    // A bound keeps a memory, but makes none.
    if (!slow || (link.basis == Basis::polled && old == now.before.slow_links.end())) {
      // A message that left before the window did so before the quick ones, so its fault is over.
      const bool over = link.fitful && link.longest > kWindowLength;
      if (!over && is_slow(link.longest / 10, usual)) next.slow_links.push_back({link.from, link.to, link.longest});
      continue;
    }
    if (link.basis == Basis::polled) {
      next.slow_links.push_back({link.from, link.to, old->delay, old->steady, 0, link.needed});
      continue;
    }
    const int unseen = link.messages > 0 ? 0 : old->unseen + 1;
    // In the window in which a fault begins or ends, the mean is of quick messages too.
    const bool is_new = old == now.before.slow_links.end() || old->delay < link.longest / 8;
    const bool mixed = is_new ? link.least < link.delay / 8 : link.delay < std::min(old->delay, link.longest) / 8;
    next.slow_links.push_back({link.from, link.to, mixed ? link.longest : link.delay, link.fresh() || old->steady,
                               unseen, link.needed, link.fresh() ? 2 * link.least > link.delay : old->all_slow});
  }
  keep_first(next.slow_links, kLinksRemembered, [](const SlowLink& a, const SlowLink& b) {
    return std::tie(b.steady, b.delay, a.from, a.to) < std::tie(a.steady, a.delay, b.from, b.to);
  });
  std::erase_if(delays, [&](Nanos delay) { return is_slow(delay, usual); });
  next.usual_delays.clear();
  for (int i = 1; i <= kUsualDelays && !delays.empty(); ++i)
    next.usual_delays.push_back(quantile(delays, i * kOne / (kUsualDelays + 1)));
}

void remember_fans(const Case& now, const std::vector<Link>& links, History& next) {
  if (std::ranges::any_of(next.tracks, [](const Track& track) { return track.finding.witness_to != kNoWitness; }))
    return;
  std::vector<int> out(now.members.size()), in(out.size());
  for (const Link& link : links) {
    if (!link.sampled || link.messages == 0) continue;
    ++out[link.from];
    ++in[link.to];
  }
  next.fans.clear();
  for (WorkerId id = 0; id < out.size(); ++id)
    next.fans += static_cast<char>('0' + (out[id] > 1 ? kFansOut : 0) + (in[id] > 1 ? kFansIn : 0));
  next.fans.erase(next.fans.find_last_not_of('0') + 1);
}

std::vector<Nanos> find_deaf_spells(const Case& now) {
  struct Longest {
    Nanos wait = 0;
    WorkerId from = 0;
  };
  std::vector<Longest> longest(now.members.size());
  for (const auto& [ends, delays] : now.seen.links) {
    Longest& mine = longest[ends.second];
    if (delays.waited_most > std::max(mine.wait, 10 * delays.least)) mine = {delays.waited_most, ends.first};
  }
  // Where receivers take messages in a fixed order, one late message holds the others up too. So if it is always the
  // same link that ends the long waits, that link is as likely a cause.
  const auto repeats = [&](WorkerId from, WorkerId to) {
    const auto same = [&](const SlowLink& old) { return old.from == from && old.to == to; };
    return is_lossy(now.seen.links.at({from, to})) || std::ranges::any_of(now.before.slow_links, same);
  };
  std::vector<Nanos> spells(longest.size());
  for (const auto& [ends, delays] : now.seen.links) {
    const Longest& mine = longest[ends.second];
    if (ends.first == mine.from || 10 * delays.least >= mine.wait || spells[ends.second] > 0) continue;
    const bool held_too = 2 * delays.queued_most >= mine.wait && !repeats(mine.from, ends.second);
    if (held_too || 2 * delays.waited_most >= mine.wait) spells[ends.second] = mine.wait;
  }
  return spells;
}

}  // namespace holdup::analysis
