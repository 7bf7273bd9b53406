#include "analysis/judge/cause.hpp"
#include "analysis/judge/crowd.hpp"
#include "analysis/judge/excess.hpp"
#include "analysis/judge/slow_collectives.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kLinksKept = 128, kLinksKeptInLongSteps = 1024, kPausesKept = 16;

bool is_local(const Case& now, PieceId link) {
  const int host = now.members.at(link.first).host;
  return host != kNobody && host == now.members.at(link.second).host;
}

// The delays of a fair sample of links, between hosts and within one. Only a message that woke its receiver times a
// link.
std::array<std::vector<Nanos>, 2> sample_delays(const Case& now) {
  std::array<std::vector<Nanos>, 2> delays;
  for (const auto& [ends, link] : now.seen.links) {
    if (link.woken == 0 || link.from == link.to || now.members[link.to].bystander ||
        link_hash(link.from, link.to) > now.seen.link_limit)
      continue;
    delays[is_local(now, ends) ? 1 : 0].push_back(rough_exp(link.woken_logs / link.woken));
  }
  // A window may hold only that part of a long step in which the slow links are used.
  for (const auto& [ends, link] : now.before.links) {
    const auto again = now.seen.links.find(ends);
    if (link.delay > 0 && link.age + 1 < now.span && link_hash(ends.first, ends.second) <= now.seen.link_limit &&
        (again == now.seen.links.end() || again->second.woken == 0))
      delays[is_local(now, ends) ? 1 : 0].push_back(link.delay);
  }
  return delays;
}

class LinkJudge {
 public:
  LinkJudge(const Case& now, Past& next)
      : now_(now), links_(next.links), pauses_(next.pauses), sample_(sample_delays(now)) {
    // More than half of the links may be slow, as between two hosts.
    for (const std::size_t kind : {0, 1}) {
      std::ranges::sort(sample_[kind]);
      const Nanos present = quantile(sample_[sample_[kind].empty() ? 1 - kind : kind], percent(25));
      const Nanos past = now.before.usual_delay[kind];
      usual_[kind] = std::max(kMicrosecond, past == 0 || present == 0 ? past + present : std::min(past, present));
    }
    std::vector<Nanos> firsts;
    firsts.reserve(links_.size());
    for (const auto& [id, link] : links_) firsts.push_back(link.first);
    keep_first(firsts, kManyRuns, std::greater());
    if (firsts.size() == kManyRuns) old_delay_ = firsts.back();
    for (const bool queued : {false, true}) {
      std::vector<Nanos> stops;
      stops.reserve(now.seen.workers.size());
      for (const WorkerFacts& worker : now.seen.workers) stops.push_back(time_stopped(worker, queued).value_or(0));
      usual_stop_[queued ? 1 : 0] = median(std::move(stops));
    }
    inboxes_.resize(now.members.size());
    for (const auto& [ends, delays] : now.seen.links) {
      if (delays.woken + delays.queued < kMemory) continue;
      Inbox& inbox = inboxes_[delays.to];
      const bool is_quick = delays.least <= times(usual(ends), kLinkSpread);
      ++(is_quick ? inbox.quick : inbox.late);
      if (!is_quick) inbox.late_sender = static_cast<int>(delays.from);
    }
    for (const WorkerFacts& worker : now.seen.workers) {
      clock_jumps_.push_back(worker.clock_jump());
      clock_errors_.push_back(worker.most(&WorkerSummary::clock_uncertainty) + clock_jumps_.back());
    }
  }

  std::vector<Witness> judge(std::vector<Witness>& workers) {
    for (auto& [id, link] : links_) {
      ++link.age;
      if (!is_in_long_flight(id, link)) link.on_path = now_.smooth(link.on_path, 0);
      link.worst = link.fitful ? times(link.worst, kNameFade) : 0;
    }
    note_pauses(workers);
    time_all();
    for (auto& [id, link] : links_) time_by_round_trip(id, link);
    for (const auto& [account, charge] : now_.path.charges) {
      if (account.activity != Activity::message || account.subject == account.object) continue;
      PieceId id(account.subject, account.object);
      if (charge.slowest_delay < 0) id = time_by_wait(id, charge.time);
      if (const auto link = links_.find(id); link != links_.end()) link->second.on_path += charge.time / now_.span;
    }
    std::vector<Witness> witnesses;
    witnesses.reserve(std::max(links_.size(), now_.seen.links.size()));
    for (const auto& [id, link] : links_) {
      if (!is_timed(link)) continue;
      const Nanos delay = std::max(link.delay, link.worst);
      const Ratio slowness = log_of(std::max(kOne, ratio(delay, usual(id))));
      const Ratio fresh =
          log_of(std::max(kOne, ratio(delay, std::max({link.usual, now_.before.unlisted_link.usual, usual(id)}))));
      witnesses.push_back({id, slowness, fresh, kOne, find(id, link, workers)});
    }
    auto link = links_.begin();
    for (const auto& [ends, delays] : now_.seen.links) {
      while (link != links_.end() && link->first < PieceId(ends)) ++link;
      if ((link == links_.end() || link->first != PieceId(ends) || !is_timed(link->second)) && delays.from != delays.to)
        witnesses.push_back(
            {.id = ends, .at_most = delays.least, .streams = delays.least * delays.queued > 3 * kWindowLength / 2});
    }
    return witnesses;
  }

 private:
  Nanos usual(PieceId link) const { return usual_[is_local(now_, link) ? 1 : 0]; }
  bool is_timed(const LinkPast& link) const {
    return link.delay > 0 && link.age * kWindowLength <= now_.overdue() + kWindowLength;
  }
  Nanos clock_error(PieceId link) const { return clock_errors_[link.first] + clock_errors_[link.second]; }

  // In a job of long steps, its messages take over a window, so that the next cannot have been timed yet. An old timing
  // does not prolong an accusation.
  bool is_in_long_flight(PieceId id, const LinkPast& link) const {
    const bool waits_for_it = now_.before.usual_step >= kWindowLength / 2 && now_.members[id.second].filling == 0;
    return waits_for_it && !link.fitful && link.delay > std::max(link.age, 1) * kWindowLength &&
           (link.age == 0 || !now_.accuses(id));
  }

  // How much of a delay the clocks may have made. Their error moves delay from one direction to the other, so it leaves
  // the round trip as it is, unless replies seem to arrive before they leave. That also disproves a correction.
  Nanos doubt_about(PieceId id, Nanos delay) const {
    const auto offset = [&](int worker) {
      return std::clamp(now_.seen.workers[worker].last().clock_offset, -kMaxAmount, kMaxAmount);
    };
    if (clock_error(id) == 0 && 2 * (offset(id.second) - offset(id.first)) <= delay) return 0;
    const auto back = now_.seen.links.find({id.second, id.first});
    if (back == now_.seen.links.end()) return clock_error(id);
    if (back->second.least == 0)
      return 2 * (offset(id.second) - offset(id.first)) > delay && back->second.woken_most == 0 ? delay
                                                                                                : clock_error(id);
    return clock_jumps_[id.first] + clock_jumps_[id.second] > delay / 2 ? clock_error(id) : 0;
  }

  // The longest pauses lately, by worker. Those of one process count for all of its workers.
  void note_pauses(const std::vector<Witness>& workers) {
    std::vector<std::pair<Nanos, int>> ranked;
    for (const Witness& worker : workers) {
      const auto before = pauses_.find(worker.id.first);
      const Nanos pause =
          std::max(worker.pause, before == pauses_.end() ? 0 : before->second - before->second / kLearning);
      if (pause >= kScheduling) ranked.emplace_back(pause, worker.id.first);
    }
    keep_first(ranked, kPausesKept, std::greater());
    pauses_.clear();
    for (const auto& [pause, worker] : ranked) pauses_[worker] = pause;
  }

  // Of many messages, some come just as a run of background work ends. If they do on all its other links, and used to
  // on this one, the least delay is the link's. A receiver that waits for a slow sender leaves all the others lying
  // instead.
  bool is_only_one_late(PieceId id, const LinkPast& link) const {
    const Inbox& inbox = inboxes_[id.second];
    const Member& receiver = now_.members[id.second];
    const bool fills_its_waits = std::min(receiver.busy, receiver.usual_busy) >= percent(98) &&
                                 of_window(now_.seen.workers[id.second].total(&WorkerSummary::aside)) >= kCollapsed;
    return fills_its_waits && inbox.quick > 1 && inbox.late == 1 && inbox.late_sender == id.first && link.usual > 0 &&
           link.usual <= times(usual(id), kLinkSpread);
  }

  // Merges the window's links with those of the past. Both are in order.
  void time_all() {
    waited_.resize(now_.members.size());
    const std::vector<std::pair<PieceId, LinkPast>> before = links_.extract_sequence();
    std::vector<std::pair<PieceId, LinkPast>> merged;
    merged.reserve(before.size() + now_.seen.links.size());
    auto next = before.begin();
    for (const auto& [ends, delays] : now_.seen.links) {
      if (delays.from == delays.to || now_.members[delays.to].bystander) continue;
      waited_[delays.to] += delays.woken > 0 ? delays.woken_sum : delays.least * delays.queued;
      const PieceId id = ends;
      while (next != before.end() && next->first <= id) merged.push_back(*next++);
      const bool is_new = merged.empty() || merged.back().first != id;
      if (is_new) merged.emplace_back(id, LinkPast());
      if (!time(id, delays, merged.back().second) && is_new) merged.pop_back();
    }
    merged.insert(merged.end(), next, before.end());
    links_.adopt_sequence(boost::container::ordered_unique_range, std::move(merged));
  }

  // A message that was queued can only show that its link is quick, unless it ended its receiver's background work.
  // Returns whether the delays showed anything.
  bool time(PieceId id, const LinkDelays& delays, LinkPast& link) const {
    const auto ends_loop = [&](const WorkerSummary& slice) { return slice.awaited == delays.from; };
    const WorkerFacts& receiver = now_.seen.workers[delays.to];
    // One that takes old and new messages together has not been looking for them.
    const bool piled_up = delays.queued_most > times(delays.least, kNotable) + kPatience / 2;
    const bool polled = delays.woken == 0 && !piled_up && now_.members[delays.to].filling > 0 &&
                        std::ranges::any_of(receiver.slices, ends_loop);
    const bool lags_alone = delays.woken == 0 && !piled_up && is_only_one_late(id, link);
    if (delays.woken == 0 && !polled && !lags_alone) {
      const bool quicker =
          link.delay == 0 ? delays.least <= times(usual(id), kLinkSpread) : delays.least < link.delay / 2;
      if (!quicker) return false;
    }
    Nanos delay = delays.woken == 0 ? delays.least : delays.woken_sum / delays.woken;
    const bool fitful = delays.woken > 0 && times(delays.least, kLinkSpread) < delay;
    if (fitful && delays.woken_most < kScheduling) {
      const Nanos typical = rough_exp(delays.woken_logs / delays.woken);
      delay = 2 * typical > delay && typical > kScheduling / 8 ? delay : delays.least;
    }
    if (polled) {
      const OpUse& loop = *std::ranges::max_element(receiver.uses, {}, &OpUse::looping);
      delay -= scale(loop.done_time, 2, loop.done_runs);
      link.on_path += std::clamp<Nanos>(delay * delays.queued, 0, loop.busy) / now_.span;
    } else if (lags_alone) {
      link.on_path += std::min(delay * delays.queued, kWindowLength / 2) / now_.span;
    }
    link.apparent = delays.woken_most;
    link.delay = std::max(delay - doubt_about(id, delay), Nanos{1});
    // Which links wake their receivers changes with the pace of the workers.
    if (link.usual == 0 && link.delay <= times(old_delay_, kNotable) && times(link.delay, kNotable) >= old_delay_)
      link.usual = link.first = link.delay;
    link.age = 0;
    link.fitful = (fitful && delays.woken_most >= kScheduling) || link.worst > times(link.delay, kLinkSpread);
    link.worst = std::max(link.worst, link.fitful ? link.delay : 0);
    return true;
  }

  // Clocks that are in doubt may split a round trip anywhere, but they leave its length. One that is as long as the
  // delay of an accused link, from the same sender or to the same receiver, has that delay in the same direction.
  void time_by_round_trip(PieceId id, LinkPast& link) {
    if (link.apparent == 0 || clock_error(id) <= link.apparent / 2) return;
    const auto back = links_.find({id.second, id.first});
    if (back == links_.end() || link.age + back->second.age > 1 || back->second.apparent == 0) return;
    const Nanos trip = link.apparent + back->second.apparent;
    const auto is_as_slow = [&](const Track& track) {
      const Finding& known = track.finding();
      const Nanos delay = known.evidence.value * kMicrosecond;
      return track.accused && known.evidence.measure == "delay_us" && !known.fitful &&
             (known.witness.first == id.first || known.witness.second == id.second) &&
             std::max(trip, delay) <= times(std::min(trip, delay), kNotable);
    };
    if (clock_error(id) <= trip / 2 || std::ranges::none_of(now_.before.tracks, is_as_slow)) return;
    std::tie(link.delay, back->second.delay) = std::pair(trip, usual(id));
    link.fitful = false;
  }

  // A worker that waits on an idle one is waiting for the network, though no event shows the message. That may be a
  // credit, which is late because the data that earns it is. So the wait goes to the way back if that way's messages
  // are all slow and this way's are not. Returns the link that it went to.
  PieceId time_by_wait(PieceId id, Nanos on_path) {
    const Nanos wait = std::max(now_.seen.workers.at(id.first).most(&WorkerSummary::longest_wait),
                                now_.seen.workers.at(id.second).most(&WorkerSummary::longest_wait));
    if (on_path < kScheduling || now_.members[id.second].bystander) return id;
    const auto least_on = [&](PieceId way) {
      const auto link = now_.seen.links.find(way);
      return link == now_.seen.links.end() || link->second.woken + link->second.queued < 2 ? -1 : link->second.least;
    };
    const auto is_the_slow_way = [&](PieceId way) {
      const Nanos least = least_on(way), back = least_on({way.second, way.first});
      return 2 * least >= wait && back >= 0 && times(back, kLinkSpread) < least && clock_error(way) < least / 2;
    };
    if (const PieceId back(id.second, id.first); is_the_slow_way(back)) id = back;
    LinkPast& link = links_[id];
    if (link.age == 0 && link.delay >= kScheduling) return id;
    link.delay = is_the_slow_way(id) ? least_on(id) : std::min(on_path, wait);
    link.age = 0;
    return id;
  }

  std::unique_ptr<Finding> find(PieceId id, const LinkPast& link, std::vector<Witness>& workers) const {
    const Nanos expected = usual(id);
    const bool in_flight = is_in_long_flight(id, link);
    // A machine of the crowd takes the path for a while, and an accused link that is as slow as ever has not gone.
    const bool is_hidden = has_a_crowd(now_) && link.age == 0 && !link.fitful && now_.accuses(id);
    if ((link.age >= now_.span && !in_flight) || link.delay <= times(expected, kLinkSpread) ||
        (link.on_path == 0 && !is_hidden))
      return nullptr;
    Ratio share = now_.of_job(link.on_path, id.second);
    const PathFacts& path = now_.seen.lanes[0];
    const Ratio of_a_path = ratio(link.delay, link.delay + scale(path.length, kMicrosecond, path.votes));
    if (is_hidden) share = std::max(share, of_a_path);
    // While all wait for such a message, the job seems to wait for input, and the path says nothing.
    if (in_flight) share = std::max(share, ratio(link.delay, link.delay + now_.before.usual_step));
    // Few of a wide job's outputs pass through any one link, but those that do are late by all of its delay.
    if (now_.keeps_up && !link.fitful && link.delay >= kMillisecond)
      share = std::max(share, std::min(times(share, kFewPaths), of_a_path));
    // A walk cannot begin in a message that is still on its way, so it misses much of a long flight. An old timing
    // does not prolong an accusation.
    if (!now_.keeps_up && !link.fitful && link.delay >= kSliceLength && (link.age == 0 || !now_.accuses(id)))
      share = std::max(share, std::min({times(share, kFewPaths), ratio(link.delay, now_.step + 1), kOne}));
    const auto lost = [&](Nanos own) { return times(share, beyond(link.delay, std::max(expected, own))); };
    const auto make = [&] {
      return Finding{.witness = id,
                     .excess = lost(0),
                     .fresh = now_.has_past() ? lost(std::max(link.usual, now_.before.unlisted_link.usual)) : 0,
                     .since_start = now_.has_past() ? lost(std::max(link.first, now_.before.unlisted_link.first)) : 0,
                     .fitful = link.fitful};
    };
    for (const int end : {id.second, id.first}) {
      const Ratio part = stopped_part(end, id, link);
      if (part == 0) continue;
      const Ratio whole = std::exchange(share, times(share, part));
      charge_worker(make(), link, workers[end]);
      share = whole - share;
    }
    if (share == 0) return nullptr;
    Finding finding = make();
    finding.evidence = compare("delay_us", link.delay, expected, sample_[is_local(now_, id) ? 1 : 0], kMicrosecond);
    finding.direction_unsure = clock_error(id) > link.delay / 2;
    return std::make_unique<Finding>(std::move(finding));
  }

  // How much of a link's delay the stops of one of its ends account for. Its vital signs tell. Without them, a link
  // that holds only some messages is taken for a worker that is known to stop in its runs.
  Ratio stopped_part(int end, PieceId id, const LinkPast& link) const {
    if (const std::optional<Nanos> stopped = time_stopped(now_.seen.workers[end], end == id.second)) {
      return std::clamp<Ratio>(
          ratio(*stopped - usual_stop_[end == id.second ? 1 : 0] * (link.delay < kScheduling ? 0 : 1),
                std::max(link.delay, std::min(waited_[id.second], kWindowLength))),
          0, kOne);
    }
    const auto delays = now_.seen.links.find(id);
    const bool steady = delays != now_.seen.links.end() && delays->second.woken + delays->second.queued > 2 &&
                        std::max(delays->second.woken_most, link.delay) < times(delays->second.least, kNotable);
    const auto explains = [&](const auto& pause) {
      const int process = now_.members.at(pause.first).process;
      const bool its_own = pause.first == end || (process != kNobody && process == now_.members[end].process);
      return its_own && times(pause.second, kOverdue) >=
                            (delays == now_.seen.links.end() ? link.delay : delays->second.woken_most);
    };
    return !steady && std::ranges::any_of(pauses_, explains) ? kOne : 0;
  }

  void charge_worker(const Finding& late, const LinkPast& link, Witness& worker) const {
    const auto delays = now_.seen.links.find(late.witness);
    // A link may have been timed by messages that woke nobody.
    Finding& finding =
        worker.as_pausing(now_, std::max(link.delay, delays == now_.seen.links.end() ? 0 : delays->second.woken_most));
    if (const auto pause = pauses_.find(worker.id.first); pause != pauses_.end())
      pause->second += pause->second / kLearning;
    for (const auto field : {&Finding::excess, &Finding::fresh, &Finding::since_start}) finding.*field += late.*field;
  }

  // A receiver's links that carry many messages.
  struct Inbox {
    int quick = 0, late = 0, late_sender = kNobody;
  };

  const Case& now_;
  std::vector<Inbox> inboxes_;
  FlatMap<PieceId, LinkPast>& links_;
  std::map<int, Nanos>& pauses_;
  std::array<std::vector<Nanos>, 2> sample_;
  std::array<Nanos, 2> usual_{}, usual_stop_{};
  Nanos old_delay_ = 0;                                     // that several links have always had
  std::vector<Nanos> clock_jumps_, clock_errors_, waited_;  // by worker
};

}  // namespace

std::vector<Witness> excess_in_links(const Case& now, std::vector<Witness>& workers, Past& next) {
  return LinkJudge(now, next).judge(workers);
}

void learn_links(const Case& now, bool well, Past& next) {
  if (well) learn_collectives(now, next);
  const std::array<std::vector<Nanos>, 2> sample = sample_delays(now);
  for (const std::size_t kind : {0, 1}) {
    Nanos& usual = next.usual_delay[kind];
    if (well && !sample[kind].empty())
      usual = now.learn(usual, quantile(sample[kind], percent(25)), usual == 0 ? 0 : next.lessons);
  }
  const auto learn_delay = [&](Nanos delay, LinkPast& link) {
    link.usual = now.learn(link.usual, delay, next.lessons);
    // A link that has been quick has not always been slow.
    if (next.lessons <= kLeastPast * now.span || times(link.usual, kOverdue) < link.first) link.first = link.usual;
  };
  std::vector<std::pair<Nanos, PieceId>> ranked;
  for (auto& [id, link] : next.links) {
    if (link.age * kWindowLength > now.overdue() + kWindowLength) link.delay = 0;
    if (well && link.age == 0) learn_delay(link.delay, link);
    ranked.emplace_back(std::max({link.delay, link.worst, link.usual}), id);
  }
  keep_first(ranked, now.span > 1 ? kLinksKeptInLongSteps : kLinksKept, std::greater());
  std::ranges::sort(ranked, {}, [](const auto& entry) { return entry.second; });
  FlatMap<PieceId, LinkPast> kept;
  Nanos unlisted = 0;
  for (const auto& [id, link] : next.links) {
    if (kept.size() < ranked.size() && ranked[kept.size()].second == id) {
      kept.emplace_hint(kept.end(), id, link);
    } else {
      unlisted = std::max(unlisted, link.delay);
    }
  }
  if (well) learn_delay(unlisted, next.unlisted_link);
  next.links = std::move(kept);
}

}  // namespace holdup::analysis
