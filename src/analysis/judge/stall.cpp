#include "analysis/judge/stall.hpp"

#include "analysis/window/fetches.hpp"

namespace holdup::analysis {
namespace {

using Doing = segment::Activity;
constexpr std::size_t kMostNamed = 64;

class Stall {
 public:
  Stall(const Case& now, const Symptom& symptom) : now_(now), seen_(now.seen), symptom_(symptom) {
    for (WorkerId id = 0; id < now.members.size(); ++id) {
      if (now.members[id].life != Life::unborn && !now.members[id].bystander) workers_.push_back(id);
      has_working_ |= now.members[id].is_live() && now.members[id].silent_slices == 0;
      if (now.members[id].is_live() &&
          now.members[id].busy >= std::max(kFlatOut, times(now.members[id].usual_busy, kMarked)))
        swamped_.push_back(id);
      // Timers may cut a wait into short ones.
      const Nanos blocked = std::max(blocker(id) ? waiting(id) : 0, seen_.workers[id].total(&WorkerSummary::blocked));
      if (last(id).activity == Doing::wait_on && blocked >= kPatience &&
          (blocker(id) || seen_.workers[id].total(&WorkerSummary::sent) == 0)) {
        awaited_[last(id).peer] = std::max(awaited_[last(id).peer], blocked);
      }
      if (now.members[id].is_live() && is_overdue(now.members[id].outputs) && now.members[id].outputs.is_steady())
        short_of_outputs_.insert(now.members[id].crew);
    }
  }

  std::vector<Finding> find() const {
    for (const auto kind : {&Stall::cycle, &Stall::silent, &Stall::overdue_runs, &Stall::absent, &Stall::lost_in_line,
                            &Stall::ended_early, &Stall::quiet_sources, &Stall::lost, &Stall::mismatched}) {
      std::vector<Finding> found = (this->*kind)();
      std::ranges::stable_sort(found, std::greater(), [](const Finding& f) { return f.evidence.value; });
      if (found.size() > kMostNamed) found.resize(kMostNamed);
      if (!found.empty()) return found;
    }
    return {};
  }

 private:
  const WorkerSummary& last(WorkerId id) const { return seen_.workers.at(id).last(); }
  Nanos waiting(WorkerId id) const { return seen_.waiting_for(seen_.workers[id]); }
  bool halted(WorkerId id) const { return symptom_.halted.contains(now_.members.at(id).crew); }
  bool is_overdue(const Rhythm& rhythm) const {
    return rhythm.is_regular() && rhythm.since() >= now_.overdue(rhythm.usual());
  }
  // Whether some worker of its crew has stopped marking outputs.
  bool misses_outputs(WorkerId id) const { return short_of_outputs_.contains(now_.members[id].crew); }
  bool is_quiet(WorkerId id) const {
    const Member& member = now_.members[id];
    return is_overdue(member.heard) && (!member.entries.known || member.entries.since() >= kPatience);
  }
  bool is_truant(WorkerId id) const { return std::ranges::count(now_.arrears.truants, id) > 0; }
  // It is in a collective or due in one, and so wants no message.
  bool is_elsewhere(WorkerId id) const { return last(id).activity == Doing::wait_group || is_truant(id); }

  // The worker that this one has long been blocked by.
  std::optional<WorkerId> blocker(WorkerId id) const {
    if (last(id).activity != Doing::wait_on || last(id).peer >= seen_.workers.size()) return std::nullopt;
    return seen_.end() - last(id).since >= kPatience ? std::optional(last(id).peer) : std::nullopt;
  }

  // A cycle is no deadlock if a message that would break it is on its way. Workers that all send before they receive
  // also lack messages, but then every one of them does, and no packets are lost.
  bool lacks_a_message(const std::vector<int>& cycle) const {
    const auto lacking = std::ranges::count_if(cycle, [&](WorkerId id) { return awaits_a_message(id); });
    const auto resends = [&](WorkerId id) { return seen_.workers[id].vitals.retransmissions > 0; };
    return lacking > 0 && (lacking < std::ssize(cycle) || std::ranges::any_of(cycle, resends));
  }
  bool awaits_a_message(WorkerId id) const {
    return std::ranges::any_of(now_.arrears.messages, [&](const Undelivered& m) { return m.to == id && m.awaited; });
  }

  std::vector<Finding> cycle() const {
    std::vector<WorkerId> visited_from(seen_.workers.size(), kNoPeer);
    for (WorkerId first = 0; first < visited_from.size(); ++first) {
      std::optional<WorkerId> at = first;
      for (; at && visited_from[*at] == kNoPeer; at = blocker(*at)) visited_from[*at] = first;
      if (!at || visited_from[*at] != first) continue;
      Finding finding = root_of_waits(Trouble::stalled, kNobody, kNobody, waiting(*at));
      for (WorkerId on = *at; finding.cycle.empty() || on != *at; on = *blocker(on)) {
        finding.cycle.push_back(static_cast<int>(on));
        finding.evidence.value = std::min(finding.evidence.value, waiting(on) / kMillisecond);
      }
      if (lacks_a_message(finding.cycle)) continue;
      std::ranges::rotate(finding.cycle, std::ranges::min_element(finding.cycle));
      finding.cycle.resize(std::min(finding.cycle.size(), kMostNamed));
      finding.pieces = {finding.witness = {finding.cycle.front(), kNobody}};
      return {finding};
    }
    return {};
  }

  static bool is_heard(const Member& member) { return member.heard.known && member.heard.since() < kPatience; }

  // A worker that has only lost its telemetry is still heard from, and nobody waits long for it.
  std::vector<Finding> silent() const {
    // Those that send only to others in their process are heard from through them.
    std::set<int> running;
    for (const Member& member : now_.members) {
      if (member.heard_in_silence && is_heard(member) && member.process != kNobody) running.insert(member.process);
    }
    std::array<std::vector<Finding>, 3> found;  // by how sure it is
    for (const WorkerId id : workers_) {
      const Member& member = now_.members[id];
      const Nanos silence = member.silent_slices * kSliceLength;
      if (silence < kPatience) continue;
      // When a process dies, its engine may end the others. One that had finished before says nothing.
      const bool ended_the_rest = !has_working_ && now_.since_end <= member.silent_slices && !member.heard_in_silence &&
                                  (now_.before.stopped || silence < kRateSteps * kWindowLength);
      const bool missed =
          ended_the_rest || halted(id) || misses_outputs(id) ||
          (member.heard.known && member.heard.since() >= now_.overdue(member.heard.usual()) && !now_.mostly_missing());
      const auto waited = awaited_.find(id);
      const bool awaited = waited != awaited_.end() && 2 * waited->second >= now_.step;
      // What it sent before may still be read for a while.
      const bool heard = is_heard(member) || running.contains(member.process);
      const bool stopped_with_it = halted(id) && std::abs(silence - symptom_.halted_for) < kPatience;
      if (heard ? !(awaited && halted(id)) && !stopped_with_it : !awaited && !missed) continue;
      const Nanos lacked = member.heard.known && !heard ? std::min(silence, member.heard.since()) : silence;
      found[awaited                                       ? 0
            : member.heard_in_silence && !stopped_with_it ? 2
                                                          : 1]
          .push_back(root_of_waits(Trouble::silent_worker, static_cast<int>(id), kNobody, lacked));
    }
    // Telemetry that stopped long before the job did says nothing of why.
    if (found[0].empty() && found[1].empty())
      return lost_in_line().empty() && overdue_runs().empty() ? found[2] : found[1];
    return found[0].empty() ? found[1] : found[0];
  }

  // The longest that a run of this size usually takes, if its operator has a past.
  std::optional<Nanos> usual_run(WorkerId id) const {
    const auto stage = now_.before.stages.find(seen_.ops[last(id).op]);
    if (stage == now_.before.stages.end() || stage->second.usual_longest == 0) return std::nullopt;
    return std::max(stage->second.usual_longest, scale(stage->second.usual_cost, last(id).records, 1000));
  }

  std::vector<Finding> overdue_runs() const {
    std::vector<Finding> found;
    for (const WorkerId id : workers_) {
      // The stamps of a clock that stepped back stand still, which leaves one long run.
      const Nanos running = seen_.running_for(seen_.workers[id]) - last(id).clock_uncertainty;
      const std::optional<Nanos> usual = usual_run(id);
      const bool holds_up = halted(id) || awaited_.contains(id);
      const Nanos expected = times(usual.value_or(0), holds_up ? kOne : kOverdue);
      // Workers take unlike times to start.
      const bool starting = running >= now_.before.age * kWindowLength && running < kTrustAfter * kWindowLength;
      if (starting || running < now_.overdue(expected) || (!usual && !(holds_up && now_.has_past()))) continue;
      Finding& finding =
          found.emplace_back(root_of_waits(Trouble::slow_worker, static_cast<int>(id), kNobody, running));
      finding.op = seen_.ops[last(id).op];
      finding.evidence = {"running_ms", running / kMillisecond, usual.value_or(0) / kMillisecond};
    }
    return found;
  }

  // Those in the group's wait hold nobody up. Of the rest, one that waits in another group only passes the blame on.
  std::vector<Finding> absent() const {
    std::map<std::uint32_t, Nanos> open;
    for (const WorkerId id : workers_) {
      if (last(id).activity != Doing::wait_group) continue;
      Nanos& waited = open.try_emplace(last(id).peer, kMaxAmount).first->second;
      waited = std::min(waited, waiting(id));
    }
    const auto is_open = [&](std::uint32_t group) { return open.contains(group) && open.at(group) >= now_.overdue(); };
    std::vector<std::pair<Nanos, Finding>> ranked;
    for (const WorkerId id : workers_) {
      const Member& member = now_.members[id];
      const auto group = std::ranges::find_if(member.groups, is_open);
      if (group == member.groups.end() || last(id).activity == Doing::wait_group || !member.is_whole()) continue;
      if (member.busy >= kCollapsed) return {};
      // The member that stopped first holds up those that wait for its messages.
      const Nanos stopped = member.is_alive() ? std::max(waiting(id), member.entries.since() / 2) : kMaxAmount;
      ranked.emplace_back(stopped, root_of_waits(Trouble::stalled, static_cast<int>(id), kNobody, open.at(*group)))
          .second.detail = {*group};
    }
    if (ranked.empty() || now_.longest_running >= kPatience / 2) return {};
    const Finding& first =
        std::ranges::max_element(ranked, {}, [&](const auto& entry) {
          return std::tuple(entry.first == kMaxAmount, is_truant(entry.second.witness.first), entry.first);
        })->second;
    const auto stopped_before = [&](const Undelivered& m) {
      return m.awaited && m.cut_off && waiting(m.to) > waiting(first.witness.first);
    };
    if (is_truant(first.witness.first) && std::ranges::none_of(now_.arrears.messages, stopped_before)) return {first};
    if (now_.members[first.witness.first].is_alive() && awaits_a_message(first.witness.first)) return {};
    // A member that lacks a message from another member, or one like others that it took, did not stay away by choice.
    const Undelivered* lost = likeliest(true);
    if (lost == nullptr || !now_.members[first.witness.first].is_alive()) return {first};
    const std::vector<std::uint32_t>&senders = now_.members[lost->from].groups,
          &receivers = now_.members[lost->to].groups;
    const bool same_team = std::ranges::find_first_of(senders, receivers) != senders.end();
    return same_team || lost->passed_over || lost->awaited || lost->cut_off ? std::vector<Finding>()
                                                                            : std::vector{first};
  }

  // Every member is in a collective, and none ends. The fewest that are in another than the rest are the odd ones.
  std::vector<Finding> mismatched() const {
    std::map<std::uint32_t, std::vector<WorkerId>> entered;
    Nanos waited = kMaxAmount;
    for (const WorkerId id : workers_) {
      if (!halted(id) || now_.members[id].groups.empty()) continue;
      if (!now_.members[id].is_whole() || last(id).activity != Doing::wait_group) return {};
      entered[last(id).peer].push_back(id);
      waited = std::min(waited, waiting(id));
    }
    if (entered.empty() || waited < now_.overdue()) return {};
    const auto size_of = [](const auto& entry) { return entry.second.size(); };
    const auto& [group, members] = *std::ranges::max_element(entered, {}, size_of);
    Finding finding = root_of_waits(Trouble::stalled, kNobody, kNobody, waited);
    std::size_t fewest = members.size();
    for (const auto& [other, strays] : entered) {
      const auto stray = std::ranges::find_if(strays, [&, lacking = group](WorkerId id) {
        return std::ranges::count(now_.members[id].groups, lacking) > 0;
      });
      if (stray == strays.end() || strays.size() >= fewest) continue;
      fewest = strays.size();
      finding = root_of_waits(Trouble::stalled, static_cast<int>(*stray), kNobody, waited);
    }
    finding.detail = {group};
    return {finding};
  }

  std::vector<Finding> ended_early() const {
    for (const WorkerId id : workers_) {
      const std::optional<WorkerId> on = blocker(id);
      if (on && now_.members[*on].life == Life::ended && halted(id) && waiting(id) >= now_.overdue())
        return {root_of_waits(Trouble::stalled, static_cast<int>(*on), kNobody, waiting(id))};
    }
    return {};
  }

  // The outside system that a receiver has gone on calling since it took its last message. It has no time for more.
  std::optional<Finding> retrying(const Undelivered& message) const {
    const WorkerFacts& receiver = seen_.workers[message.to];
    const Rhythm& outputs = now_.members[message.to].outputs;
    if (receiver.total(&WorkerSummary::received) > 0 || !is_overdue(outputs)) return std::nullopt;
    const Finding& last_told = now_.before.incident.finding;
    const bool was_so = now_.before.stopped && last_told.evidence.measure == "retrying_ms" &&
                        last_told.culprit.worker == static_cast<int>(message.to);
    const auto call = std::ranges::find_if(receiver.uses, [&](const OpUse& use) {
      return !split_op(seen_.ops[use.op]).system.empty() && use.done_runs > 0;
    });
    if (call == receiver.uses.end() && !was_so) return std::nullopt;
    Finding finding = root_of_waits(Trouble::slow_dependency, static_cast<int>(message.to), kNobody, outputs.since());
    finding.op = was_so ? last_told.op : seen_.ops[call->op];
    finding.evidence.measure = "retrying_ms";
    finding.cause = Cause::blocked;
    return finding;
  }

  // How long a message may take. The queue on a link that is known to be slow may still be growing.
  Nanos time_to_arrive(const Undelivered& message) const {
    Nanos slowest = std::max(std::min(message.interval, kWindowLength), now_.members.at(message.from).heard.usual());
    for (const auto& [ends, link] : now_.before.links) slowest = std::max(slowest, link.fitful ? 0 : link.delay);
    if (const auto link = seen_.links.find({message.from, message.to}); link != seen_.links.end()) {
      slowest = std::max(slowest, times(link->second.woken_most, kOverdue));
    }
    return now_.overdue(slowest);
  }

  // The job moved so lately that what it then sent may still be on a slow link, however old its other messages are.
  bool may_resume() const {
    Nanos flight = 0, still = kMaxAmount;
    for (const auto& [ends, link] : now_.before.links) flight = std::max(flight, link.fitful ? 0 : link.delay);
    for (const WorkerId id : workers_) still = std::min(still, waiting(id));
    return flight >= kPatience / 2 && still < times(flight, kOverdue);
  }

  // Whether all that is lacked was to leave this message's host; or to enter or leave that of one of its ends.
  bool crosses_one_border(const Undelivered& message) const {
    return std::ranges::any_of(std::array{message.from, message.to}, [&](WorkerId end) {
      const int host = now_.members.at(end).host;
      bool leaves = false;
      for (const Undelivered& other : now_.arrears.messages) {
        if (other.age < kPatience) continue;
        const bool from = now_.members[other.from].host == host;
        if (from == (now_.members[other.to].host == host)) return false;
        leaves |= from;
      }
      return host != kNobody && leaves;
    });
  }

  // It has waited far longer than it usually does, though all that it may be waiting for was sent.
  bool is_cut_off(WorkerId id) const {
    const auto shows_it = [&](const Undelivered& m) { return m.to == id && m.cut_off && !m.unwanted; };
    return waiting(id) >= now_.overdue(now_.members[id].wait_ms * kMillisecond) &&
           std::ranges::any_of(now_.arrears.messages, shows_it);
  }

  Ratio occupied(WorkerId id) const {
    return now_.members[id].busy + of_window(seen_.workers[id].total(&WorkerSummary::blocked));
  }

  // Where the rest of the job goes on, the receiver must be seen to go without. A sender whose messages several
  // receivers hold back is only ahead of its like, as when a checkpoint is aligned.
  bool goes_without(const Undelivered& message) const {
    const auto held_too = [&](const Undelivered& other) {
      return other.from == message.from && other.to != message.to && other.age >= kPatience;
    };
    const bool singled_out = (message.alone && std::ranges::none_of(now_.arrears.messages, held_too)) ||
                             crosses_one_border(message) || is_cut_off(message.from);
    const bool has_time =
        waiting(message.to) >= now_.overdue() || (message.passed_over && occupied(message.to) < kFlatOut);
    // A link that has not been seen to deliver gets twice as long.
    const Ratio patience = message.interval > 0 ? kGross : times(kGross, kOverdue);
    return singled_out && has_time && (message.interval > 0 || message.piles_up) &&
           message.age >= times(time_to_arrive(message), patience);
  }

  bool starves(const Undelivered& message) const {
    if (!now_.members[message.to].feeds_outputs) return false;
    if (is_cut_off(message.to) && message.age >= times(time_to_arrive(message), kGross)) return true;
    const bool catches_up = seen_.workers[message.to].deficit() < 0 && occupied(message.to) >= kAlike;
    return now_.longest_running < kPatience / 2 && !catches_up && (misses_outputs(message.to) || goes_without(message));
  }

  // Only the likeliest message is judged. Those behind it may have been left aside because of it.
  const Undelivered* likeliest(bool in_line) const {
    for (const Undelivered& m : now_.arrears.messages) {
      const bool has_no_time = last(m.to).activity != Doing::wait && occupied(m.to) >= kFlatOut && !m.awaited;
      if (has_no_time || now_.members.at(m.to).bystander || is_elsewhere(m.to)) continue;
      const bool its_turn = m.next_in_line || m.in_mid_channel || m.awaited || m.cut_off || (m.passed_over && m.alone);
      if (m.age < time_to_arrive(m) || may_resume() || (in_line && (!its_turn || m.overtaken))) break;
      // Messages also lie unread while their receivers wait for a worker that is behind.
      const auto holds_back = [&](WorkerId id) {
        return id != m.to && now_.members[id].crew == now_.members[m.to].crew;
      };
      if (!m.awaited && !m.cut_off && !m.piles_up && std::ranges::any_of(swamped_, holds_back)) continue;
      return halted(m.to) || (in_line && starves(m)) ? &m : nullptr;
    }
    return nullptr;
  }

  std::optional<Finding> undelivered(bool in_line) const {
    const Undelivered* message = likeliest(in_line);
    if (message == nullptr) return std::nullopt;
    if (std::optional<Finding> dependency = retrying(*message)) return dependency;
    // On a network that loses packets, TCP may back off for seconds.
    const Incident& incident = now_.before.incident;
    const auto on_it = [&](PieceId link) { return now_.share_a_machine(link, {message->from, message->to}); };
    if (incident.goes_on() && incident.finding.cause == Cause::packet_loss && message->age < kLongestBackOff &&
        std::ranges::any_of(incident.finding.pieces, on_it)) {
      Finding network = incident.finding;
      network.certain = true;
      return network;
    }
    Finding finding =
        root_of_waits(Trouble::stalled, static_cast<int>(message->from), static_cast<int>(message->to), message->age);
    finding.detail = {message->ch, message->seq};
    return finding;
  }

  // Somebody waits on a worker that has nothing to do. Others queue up behind the first within microseconds, but the
  // idle worker is waiting to hear from the one that it has already answered.
  std::optional<Finding> unanswered_wait() const {
    std::optional<Finding> longest;
    std::pair<bool, Nanos> best;
    for (const WorkerId id : workers_) {
      const std::optional<WorkerId> on = blocker(id);
      if (!on || !halted(id) || last(*on).activity != Doing::wait || waiting(id) < now_.overdue()) continue;
      const auto due = now_.arrears.due.find(*on);
      const std::pair rank(due != now_.arrears.due.end() && due->second == id, waiting(id));
      if (rank <= best) continue;
      best = rank;
      longest = root_of_waits(Trouble::stalled, static_cast<int>(*on), static_cast<int>(id), waiting(id));
    }
    return longest;
  }

  // Whichever came first, unless the worker that is waited on lacks a message itself.
  std::vector<Finding> dead_link(bool in_line) const {
    const std::optional<Finding> message = undelivered(in_line), wait = unanswered_wait();
    if (!message || !wait) return message ? std::vector{*message} : wait ? std::vector{*wait} : std::vector<Finding>();
    const bool first = message->culprit.kind != Trouble::stalled ||
                       message->evidence.value + kSliceLength / kMillisecond >= wait->evidence.value ||
                       message->culprit.to == wait->culprit.worker;
    return {first ? *message : *wait};
  }
  std::vector<Finding> lost_in_line() const { return dead_link(true); }
  std::vector<Finding> lost() const { return dead_link(false); }

  // A source may go on sending while one of its partitions is quiet. Then its watermark is the one that lags.
  std::vector<Finding> held_watermark() const {
    std::vector<std::pair<std::int64_t, WorkerId>> marks;
    for (const WorkerId id : workers_) {
      const segment::Sign mark = seen_.workers[id].vitals.watermark_ms;
      if (mark && !now_.members[id].receives && now_.members[id].is_alive()) marks.emplace_back(*mark, id);
    }
    std::ranges::sort(marks);
    if (marks.size() < 2 || (marks.back().first - marks.front().first) * kMillisecond < symptom_.halted_for / 2)
      return {};
    const WorkerId id = marks.front().second;
    if (occupied(id) >= kAlike) return {};
    Finding finding = root_of_waits(Trouble::starved, static_cast<int>(id), kNobody, symptom_.halted_for);
    finding.evidence.measure = "watermark_lag_ms";
    return {finding};
  }

  // In a program of phases, members of collectives that read no records and wait for nothing in particular are polling.
  bool ranks_poll() const {
    return now_.before.phase.longest > 0 && std::ranges::any_of(now_.members, [](const Member& member) {
             return member.entries.known && member.usual_records == 0;
           });
  }

  // Sources that are free to send, and have all but ceased to. Those that stopped later were held back by the first.
  std::vector<Finding> quiet_sources() const {
    std::vector<Finding> found;
    std::size_t sources = 0;
    const bool has_pure_sources = std::ranges::any_of(
        workers_, [&](WorkerId id) { return now_.members[id].source && !now_.members[id].receives; });
    Ratio busy = 0, usual_busy = 0, blocked = 0, flow = 0, usual_flow = 0;
    for (const WorkerId id : workers_) {
      const Member& member = now_.members[id];
      if (!member.is_alive() || !member.is_whole()) continue;
      const WorkerFacts& worker = seen_.workers[id];
      busy += member.busy;
      usual_busy += member.usual_busy;
      blocked += of_window(worker.total(&WorkerSummary::blocked));
      if (member.usual_sent == 0 || (member.receives && (has_pure_sources || !member.source))) continue;
      ++sources;
      // Barriers and watermarks go on without input, so records count before messages.
      flow += times(member.usual_records > 0 ? records_read(worker) : worker.total(&WorkerSummary::sent), kOne * kOne);
      usual_flow += member.usual_records > 0 ? member.usual_records : member.usual_sent;
      const bool collapsed = now_.span == 1 && member.heard.is_regular() && member.heard.usual() < kWindowLength &&
                             worker.total(&WorkerSummary::sent) * kOne < times(member.usual_sent, kCollapsed);
      const bool free = occupied(id) < kFlatOut;
      const Nanos quiet = std::max(is_quiet(id) ? member.heard.since() : 0,
                                   is_overdue(member.input) && swamped_.empty() ? member.input.since() : 0);
      const bool reads = !member.receives && member.usual_records > 0 &&
                         2 * times(records_read(worker), kOne * kOne) >= member.usual_records;
      if (free && !reads && (collapsed || quiet > 0))
        found.push_back(root_of_waits(Trouble::starved, static_cast<int>(id), kNobody, std::max(quiet, kPatience)));
    }
    if (sources == 0 || !now_.has_past()) return {};
    if (std::vector<Finding> held =
            found.empty() && !symptom_.halted.empty() ? held_watermark() : std::vector<Finding>();
        !held.empty())
      return held;
    std::ranges::stable_sort(found, std::greater(), [](const Finding& f) { return f.evidence.value; });
    const bool alone =
        found.size() == 1 ||
        (found.size() > 1 && (found[0].evidence.value - found[1].evidence.value) * kMillisecond >= now_.overdue() / 2);
    const bool holds_outputs =
        !found.empty() && (halted(found[0].witness.first) || misses_outputs(found[0].witness.first));
    // Stray messages, such as checkpoint barriers, do not end a source's quiet.
    const Nanos so_far = now_.before.root ? now_.before.root->evidence.value * kMillisecond + kWindowLength : 0;
    if (!found.empty()) found[0].evidence.value = std::max(found[0].evidence.value, so_far / kMillisecond);
    if (holds_outputs && (sources == 1 || alone || 2 * found.size() <= sources))
      return alone ? std::vector{found[0]} : found;
    // Timers keep workers busy without input, and what is not counted as records keeps messages flowing.
    const bool dry = now_.before.kept_up && swamped_.empty() && flow < times(usual_flow, kCollapsed);
    const bool idle = now_.span == 1 && busy + blocked < times(usual_busy, dry ? kAlike : kCollapsed) &&
                      flow < times(usual_flow, kAlike);
    // Workers that wait for answers have nothing to send if one is lost, and may never have waited for input.
    if (!has_pure_sources && (undelivered(false) || never_kept_up(now_) || ranks_poll())) return {};
    if (!idle && !(holds_outputs && found.size() == sources)) return {};
    return {root_of_waits(Trouble::starved, kNobody, kNobody,
                          std::max(so_far, found.empty() ? kWindowLength : found[0].evidence.value * kMillisecond))};
  }

  const Case& now_;
  const Observation& seen_;
  const Symptom& symptom_;
  bool has_working_ = false;
  std::vector<WorkerId> swamped_;        // they newly have no time to spare, so others may be held back
  std::set<WorkerId> short_of_outputs_;  // crews
  std::vector<WorkerId> workers_;        // that have begun, bystanders aside
  std::map<WorkerId, Nanos> awaited_;    // for how long each has blocked another
};

}  // namespace

std::vector<Finding> find_root(const Case& now, const Symptom& symptom) { return Stall(now, symptom).find(); }

}  // namespace holdup::analysis
