#include <optional>
#include <set>

#include "analysis/judge/judges.hpp"
#include "analysis/window/undelivered.hpp"

namespace holdup::analysis {
namespace {

using Kind = Culprit::Kind;

// Nothing counts as stuck sooner than this.
constexpr Nanos kPatience = 800 * kMillisecond;
constexpr int kLeastQuiet = 12;  // slices
constexpr std::size_t kLongestCycle = 64;

Finding stuck(Culprit culprit, Nanos waited) {
  Finding finding;
  finding.witness = culprit.worker;
  finding.witness_to = culprit.to;
  finding.culprit = std::move(culprit);
  finding.strength = Strength::overwhelming;
  finding.excess = kOne;
  finding.evidence.push_back({"waited_ms", waited / kMillisecond});
  return finding;
}

class StallJudge {
 public:
  explicit StallJudge(const Case& now)
      : now_(now), seen_(now.seen), patience_(std::max(kPatience, now.before.step / 2)) {
    for (const SlowLink& link : now.before.slow_links)
      slow_flight_ = std::max(slow_flight_, link.steady ? 2 * link.delay : 0);
    in_flight_ = std::max(in_flight_, slow_flight_);
    for (WorkerId id = 0; id < seen_.workers.size(); ++id) {
      enlist(now.members[id], seen_.workers[id], crews_[now.crews[id]]);
    }
  }

  // A stall has one cause, and these come in order of how much they explain.
  std::vector<Finding> judge() const {
    for (const auto find : {&StallJudge::standing, &StallJudge::deadlock, &StallJudge::silent_worker,
                            &StallJudge::endless_run, &StallJudge::dead_link}) {
      if (std::optional<Finding> finding = (this->*find)()) return {std::move(*finding)};
    }
    return {};
  }

 private:
  struct Crew {
    int present = 0;
    bool working = false, blocked = false, in_long_run = false;
    bool talking = false;  // some worker is heard about as often as usual
    bool novel = false;    // some worker's time goes on more than its usual work on the side
    bool marks = false, outputs_stopped = false;
    bool thinned = false;  // some worker has ended, or its events are lacking
    bool has_gap = false;  // what some worker is doing is unknown
    std::vector<Nanos> waits;
  };

  void enlist(const Member& member, const WorkerFacts& worker, Crew& crew) const {
    const segment::Activity activity = worker.last().activity;
    const bool lost = activity == segment::Activity::lost && member.silent_slices == 0;
    crew.thinned |= member.life == Life::ended || member.absence != Member::Absence::none;
    if (member.life == Life::ended) return;
    crew.has_gap |= lost || (member.silent_slices > 0 && member.voice != Voice::unseen);
    if (member.silent_slices > 0) return;
    ++crew.present;
    const Nanos busy = worker.total(&WorkerSummary::busy);
    // One that has lost its events stays so until it next runs or waits, which in a stall is never.
    const bool works = busy - worker.slices[0].busy - worker.slices[1].busy > kWindowLength / 200;
    crew.working |= works || (lost && (member.quiet < kSlicesPerWindow || member.voice == Voice::none));
    crew.blocked |= activity == segment::Activity::wait_on || activity == segment::Activity::wait_group;
    crew.in_long_run |= seen_.running_for(worker) >= kPatience / 2;
    crew.talking |= member.voice != Voice::none && !overdue(member);
    crew.novel |= works && (ratio(worker.total(&WorkerSummary::aside), busy) < percent(90) ||
                            !now_.before.habits.contains(seen_.ops[worker.last().op]));
    crew.waits.push_back(seen_.waiting_for(worker));
    if (member.life != Life::marking) return;
    crew.marks = true;
    crew.outputs_stopped |= now_.before.step > 0
                                ? seen_.waiting_for(worker) >= in_flight_
                                : worker.total(&WorkerSummary::outputs) == 0 && now_.before.outputs > 0;
  }

  // It has not been heard for longer than is usual between two of its turns.
  static bool overdue(const Member& member) { return member.quiet >= std::max(kLeastQuiet, 2 * member.usual_quiet); }

  const Crew& crew_of(WorkerId worker) const { return crews_.at(now_.crews[worker]); }

  // Heartbeats may cut the waits short, so in a job of short steps it is enough that nobody works.
  bool stopped(const Crew& crew) const {
    if (crew.present == 0 || crew.working) return false;
    return std::ranges::max(crew.waits) >= patience_ ||
           (now_.before.step == 0 && now_.before.busy > kWindowLength / 10);
  }

  // It moved so lately that what it then sent may still be on a slow link, however old its other messages are.
  bool may_resume(const Crew& crew) const {
    return slow_flight_ >= kPatience / 2 && !crew.waits.empty() && std::ranges::min(crew.waits) < slow_flight_;
  }

  // Some still work, but only on the side: most wait, or else nobody talks any more.
  bool marks_time(const Crew& crew) const {
    if (crew.present == 0 || crew.in_long_run) return false;
    return median(crew.waits) >= in_flight_ || !(crew.talking || crew.novel);
  }

  // A stall lasts until something moves. Workers that end or fall silent meanwhile only take the evidence with them.
  std::optional<Finding> standing() const {
    for (const Track& track : now_.before.tracks) {
      Finding finding = track.finding;
      if (finding.culprit.kind != Kind::stalled || track.windows == 0 || finding.strength != Strength::overwhelming)
        continue;
      const WorkerId stuck_worker = finding.cycle.empty() ? finding.witness_to : finding.cycle.front();
      const WorkerFacts& worker = seen_.workers.at(stuck_worker);
      const bool has_moved = worker.total(&WorkerSummary::received) + worker.total(&WorkerSummary::busy) > 0;
      const bool has_left = now_.before.lives[stuck_worker] == static_cast<char>(Life::ended);
      const Crew& crew = crew_of(stuck_worker);
      if (!crew.thinned || crew.present == 0 || crew.working || has_moved || has_left) continue;
      finding.evidence.front().value += kWindowLength / kMillisecond;
      return finding;
    }
    return std::nullopt;
  }

  // The worker that this one has long been blocked by.
  std::optional<WorkerId> blocker(WorkerId worker, Nanos at_least) const {
    const WorkerSummary& last = seen_.workers[worker].last();
    if (last.activity != segment::Activity::wait_on || last.peer >= seen_.workers.size()) return std::nullopt;
    return seen_.end() - last.since >= at_least ? std::optional(last.peer) : std::nullopt;
  }

  std::optional<Finding> deadlock() const {
    std::vector<WorkerId> visited_from(seen_.workers.size(), kNoPeer);
    for (WorkerId first = 0; first < visited_from.size(); ++first) {
      std::optional<WorkerId> at = first;
      for (; at && visited_from[*at] == kNoPeer; at = blocker(*at, kPatience)) visited_from[*at] = first;
      if (!at || visited_from[*at] != first) continue;
      std::vector<int> cycle;
      Nanos waited = kMaxAmount;
      for (WorkerId on = *at; cycle.empty() || on != *at; on = *blocker(on, kPatience)) {
        cycle.push_back(static_cast<int>(on));
        waited = std::min(waited, seen_.waiting_for(seen_.workers[on]));
      }
      std::ranges::rotate(cycle, std::ranges::min_element(cycle));
      cycle.resize(std::min(cycle.size(), kLongestCycle));
      Finding finding = stuck({Kind::stalled}, waited);
      finding.cycle = std::move(cycle);
      return finding;
    }
    return std::nullopt;
  }

  // A worker that has only lost its telemetry is still heard from, and nobody waits long for it.
  std::optional<Finding> silent_worker() const {
    std::vector<Nanos> waited_on(seen_.workers.size());
    for (WorkerId worker = 0; worker < waited_on.size(); ++worker) {
      if (const auto on = blocker(worker, patience_))
        waited_on[*on] = std::max(waited_on[*on], seen_.waiting_for(seen_.workers[worker]));
      // Timers cut a wait into short ones. It is one wait if no message got through.
      const Nanos blocked = seen_.workers[worker].total(&WorkerSummary::blocked);
      if (const auto on = blocker(worker, 0);
          on && blocked >= patience_ && seen_.workers[*on].total(&WorkerSummary::addressed) == 0)
        waited_on[*on] = std::max(waited_on[*on], blocked);
    }
    const auto silent =
        std::ranges::count_if(now_.members, [](const Member& member) { return member.silent_slices > 0; });
    std::vector<std::tuple<bool, bool, WorkerId, Nanos>> suspects;
    for (WorkerId id = 0; id < waited_on.size(); ++id) {
      const Member& member = now_.members[id];
      const WorkerFacts& worker = seen_.workers[id];
      const Crew& crew = crew_of(id);
      const bool heard = std::any_of(worker.slices.begin() + 2, worker.slices.end(),
                                     [](const WorkerSummary& s) { return s.heard > 0; });
      if (member.silent_slices < kSlicesPerWindow - 2 || heard) continue;
      const bool fell_quiet = member.voice == Voice::regular || member.voice == Voice::unseen;
      const bool ignores_mail = fell_quiet && overdue(member) && now_.before.step == 0 &&
                                worker.last().addressed + worker.slices[8].addressed > 0;
      const bool missed = stopped(crew) ? fell_quiet || crew.blocked || member.voice == Voice::rare
                                        : member.voice == Voice::regular && overdue(member) && marks_time(crew);
      if (waited_on[id] == 0 && !missed && !(ignores_mail && (silent == 1 || crew.outputs_stopped))) continue;
      const Nanos waited = std::max(waited_on[id], missed ? median(crew.waits) : 0);
      suspects.emplace_back(waited_on[id] == 0, member.voice == Voice::unseen, id,
                            std::max(waited, member.silent_slices * kSliceLength));
    }
    if (suspects.empty()) return std::nullopt;
    std::ranges::sort(suspects);
    const auto [indirect, alive_unseen, id, waited] = suspects.front();
    // Of several that nobody waits on by name, any may be the frozen one, unless they would be restarted together.
    for (const auto& [other_indirect, other_alive_unseen, other, other_waited] : suspects) {
      const segment::Names& a = now_.members[id].names;
      const segment::Names& b = now_.members[other].names;
      const bool together =
          other == id || (!a.process.empty() && a.process == b.process) || (!a.host.empty() && a.host == b.host);
      if (indirect && other_alive_unseen == alive_unseen && !together) return std::nullopt;
    }
    // A link that died between two others, before it fell quiet, would have stopped it too. But if its events ended
    // with its voice, a message from a turn or two earlier may only have been waiting to be read.
    for (const Undelivered& message : now_.arrears.messages) {
      const int quiet = now_.members[id].quiet;
      const Nanos lead = alive_unseen ? 0 : 2 * std::max(message.interval, kSliceLength);
      const bool came_first = quiet < Member::kLongestQuiet && message.age >= (quiet - 1) * kSliceLength + lead;
      if (came_first && looks_lost(message) && now_.crews[message.to] == now_.crews[id]) return std::nullopt;
    }
    return stuck({Kind::silent_worker, static_cast<int>(id)}, waited);
  }

  // By more signs than a message has that is left aside while its receiver waits for another.
  bool looks_lost(const Undelivered& message) const {
    return message.next_in_line && !message.overtaken && (message.passed_over || message.alone) &&
           message.interval > 0 && now_.members[message.from].silent_slices == 0 &&
           seen_.workers[message.to].last().activity == segment::Activity::wait;
  }

  // A thread that hangs inside an operator, while its process still ships segments.
  std::optional<Finding> endless_run() const {
    std::vector<Finding> findings;
    for (WorkerId id = 0; id < seen_.workers.size() && now_.before.step == 0; ++id) {
      const WorkerFacts& worker = seen_.workers[id];
      const std::string& op = seen_.ops[worker.last().op];
      const auto habit = now_.before.habits.find(op);
      if (habit == now_.before.habits.end() || crew_of(id).present < 2) continue;
      const Nanos usual = std::max(habit->second.longest_run, scale(habit->second.cost, worker.last().records, 1000));
      // The stamps of a clock that stepped back stand still, which leaves one long run.
      const Nanos running = seen_.running_for(worker) - worker.last().clock_uncertainty;
      if (running < kPatience || running < 5 * usual) continue;
      Finding finding = stuck({Kind::slow_worker, static_cast<int>(id)}, 0);
      if (habit->second.instances < 2) finding.culprit = {.kind = Kind::slow_operator, .op = op};

      finding.op = op;
      finding.members = 1;
      finding.share = now_.members[id].share;
      finding.evidence = {{"pause_us", running / kMicrosecond, usual / kMicrosecond}};
      findings.push_back(std::move(finding));
    }
    if (findings.empty()) return std::nullopt;
    if (findings.size() > 1) return shared_hang(findings);
    return begins_phase(findings.front().witness) ? std::nullopt : std::optional(findings.front());
  }

  // One name may cover other work from now on, if most of its like have had runs a good part as long.
  bool begins_phase(WorkerId id) const {
    const OpId op = seen_.workers[id].last().op;
    const Nanos long_run = seen_.running_for(seen_.workers[id]) / 3;
    const auto as_long = std::ranges::count_if(seen_.workers, [&](const WorkerFacts& worker) {
      const auto use = std::ranges::find(worker.uses, op, &OpUse::op);
      return use != worker.uses.end() &&
             std::max(use->done_longest, worker.last().op == op ? seen_.running_for(worker) : 0) >= long_run;
    });
    return as_long > 1 && 2 * as_long > now_.before.habits.at(seen_.ops[op]).instances;
  }

  // Whether the workers that hang are just those of a process or host, and others run the same operator.
  bool fill(const std::vector<Finding>& hangs, const Culprit& place) const {
    if (place.process.empty() && place.host.empty()) return false;
    std::vector<WorkerId> members;
    for (WorkerId id = 0; id < now_.members.size(); ++id) {
      if (now_.is_among(id, place)) members.push_back(id);
    }
    return std::ranges::equal(members, hangs, {}, {}, &Finding::witness) &&
           std::ssize(hangs) < now_.before.habits.at(hangs.front().op).instances;
  }

  // Many instances of one operator hang when something that they all call does, or their process or host.
  std::optional<Finding> shared_hang(const std::vector<Finding>& hangs) const {
    Finding finding = hangs.front();
    if (std::ranges::any_of(hangs, [&](const Finding& other) { return other.op != finding.op; })) return std::nullopt;
    finding.culprit = {.kind = Kind::slow_operator, .op = finding.op};
    const segment::Names& names = now_.members[finding.witness].names;
    for (const std::string& process : {std::string(), names.process}) {
      const Culprit place{.kind = Kind::slow_worker, .process = process, .host = names.host};
      if (fill(hangs, place)) finding.culprit = place;
    }
    finding.members = static_cast<int>(hangs.size());
    for (const Finding& other : std::span(hangs).subspan(1)) finding.share += other.share;
    return finding;
  }

  // Whichever came first, unless the worker that is waited on lacks a message itself, or has another's turn to see to.
  std::optional<Finding> dead_link() const {
    std::optional<Finding> message = undelivered();
    std::optional<Finding> wait = unanswered_wait();
    if (!message || !wait) return message ? message : wait;
    const bool older = message->evidence.front().value >= wait->evidence.front().value;
    const auto due = now_.arrears.due.find(wait->witness);
    const bool out_of_turn = due != now_.arrears.due.end() && due->second != wait->witness_to;
    return older || out_of_turn || message->culprit.to == wait->culprit.worker ? message : wait;
  }

  // Each crew's likeliest message is judged, and no other: those behind it may have been left aside because of it.
  std::optional<Finding> undelivered() const {
    std::set<WorkerId> judged;
    for (const Undelivered& message : now_.arrears.messages) {
      const bool is_ready =
          seen_.workers[message.to].last().activity == segment::Activity::wait || idle_much(message.to);
      if (!is_ready || !judged.insert(now_.crews[message.to]).second) continue;
      const Crew& crew = crew_of(message.to);
      if (message.age < time_to_arrive(message) || !(stopped(crew) || starves(message))) continue;
      if ((crew.has_gap && !looks_lost(message)) || may_resume(crew)) continue;
      Finding finding =
          stuck({Kind::stalled, static_cast<int>(message.from), static_cast<int>(message.to)}, message.age);
      finding.message = {message.ch, message.seq};
      if (stopped(crew)) return finding;
      finding.strength = Strength::fair;
      finding.members = 1;  // it stands for this link, and not for the whole job
      return finding;
    }
    return std::nullopt;
  }

  // Two and a half steps, which the time between the link's own messages measures better than runs and waits do.
  Nanos time_to_arrive(const Undelivered& message) const {
    const Nanos step = now_.before.step;
    // Messages that several receivers have lacked for as long are more likely on a slow network than on a dead link.
    const auto as_late = [&](const Undelivered& other) {
      return other.to != message.to && ratio(other.age, message.age) >= percent(other.from == message.from ? 75 : 90);
    };
    const bool maybe_long = step > 0 || now_.before.age == 0;
    Nanos time = maybe_long && std::ranges::any_of(now_.arrears.messages, as_late) ? 2 * in_flight_ : in_flight_;
    // The queue on a link that is known to be slow may still be growing.
    for (const SlowLink& link : now_.before.slow_links) {
      if (link.steady && link.from == message.from && link.to == message.to) time = std::max(time, 4 * link.delay);
    }
    if (const auto link = seen_.links.find({message.from, message.to}); link != seen_.links.end())
      time = std::max(time, 4 * link->second.woken_most);
    return std::max(time, times(std::min(message.interval, std::max(2 * step, kWindowLength)), percent(250)));
  }

  // The rest of the crew still works, but the receiver has to go without.
  bool starves(const Undelivered& message) const {
    const Crew& crew = crew_of(message.to);
    const bool waits = seen_.waiting_for(seen_.workers[message.to]) >= in_flight_;
    const bool takes_others =
        message.passed_over && idle_much(message.to) && !seen_.links.contains({message.from, message.to});
    if (crew.marks && !crew.outputs_stopped) return false;
    if (crew.marks && now_.before.step == 0) return waits || takes_others;
    // With no outputs to show the harm at once, nothing else may explain it.
    const Member& receiver = now_.members[message.to];
    if (receiver.bystander || !receiver.feeds_outputs || crew.in_long_run || message.overtaken) return false;
    // A sender whose messages several receivers hold back is ahead of its like, as when a checkpoint is aligned.
    const auto held_too = [&](const Undelivered& other) {
      return other.from == message.from && other.to != message.to && other.age >= kLongWait;
    };
    return (takes_others && message.alone && std::ranges::none_of(now_.arrears.messages, held_too)) ||
           (waits && looks_lost(message));
  }

  bool idle_much(WorkerId id) const {
    const WorkerFacts& worker = seen_.workers[id];
    const bool takes_others = worker.total(&WorkerSummary::received) > 0;
    return takes_others && worker.total(&WorkerSummary::busy) + worker.total(&WorkerSummary::blocked) <
                               times(kWindowLength, percent(90));
  }

  // Everyone has stopped, and somebody waits on a worker that has nothing to do.
  std::optional<Finding> unanswered_wait() const {
    std::optional<Finding> longest;
    std::pair<bool, Nanos> best;
    for (WorkerId id = 0; id < seen_.workers.size(); ++id) {
      const std::optional<WorkerId> on = blocker(id, in_flight_);
      if (!on || !stopped(crew_of(id)) || crew_of(id).has_gap || may_resume(crew_of(id))) continue;
      if (seen_.workers[*on].last().activity == segment::Activity::wait_on) continue;
      // Others queue up behind the first within microseconds, and may even be ahead of it. But the idle worker, in
      // turn, is waiting to hear from the one that it has already answered.
      const Nanos wait = seen_.waiting_for(seen_.workers[id]);
      const auto due = now_.arrears.due.find(*on);
      const std::pair rank(due != now_.arrears.due.end() && due->second == id, wait);
      if (rank <= best) continue;
      best = rank;
      longest = stuck({Kind::stalled, static_cast<int>(*on), static_cast<int>(id)}, wait);
    }
    return longest;
  }

  const Case& now_;
  const Observation& seen_;
  Nanos patience_;
  Nanos in_flight_ = std::max(kPatience, 2 * now_.before.step);  // for this long, a message may yet arrive
  Nanos slow_flight_ = 0;  // the same, as far as it is owed to links that are known to be slow
  std::map<WorkerId, Crew> crews_;
};

}  // namespace

std::vector<Finding> judge_stalls(const Case& now) { return StallJudge(now).judge(); }

}  // namespace holdup::analysis
