#include <optional>
#include <set>

#include "analysis/judges.hpp"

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
      in_flight_ = std::max(in_flight_, link.steady ? 2 * link.delay : 0);
    for (WorkerId id = 0; id < seen_.workers.size(); ++id) {
      const WorkerFacts& worker = seen_.workers[id];
      Crew& crew = crews_[now.crews[id]];
      if (now.members[id].life == Life::ended || now.members[id].silent_slices > 0) continue;
      ++crew.present;
      const Nanos late_busy = worker.total(&WorkerSummary::busy) - worker.slices[0].busy - worker.slices[1].busy;
      crew.working |= late_busy > kWindowLength / 200 || worker.last().activity == segment::Activity::lost;
      crew.blocked |= worker.last().activity == segment::Activity::wait_on ||
                      worker.last().activity == segment::Activity::wait_group;
      crew.waits.push_back(seen_.waiting_for(worker));
      crew.in_long_run |= seen_.running_for(worker) >= kPatience / 2;
      if (now.members[id].life != Life::marking) continue;
      crew.marks = true;
      crew.outputs_stopped |=
          worker.total(&WorkerSummary::outputs) == 0 && now.before.outputs > 0 && now.before.step == 0;
    }
  }

  // A stall has one cause, and these come in order of how much they explain.
  std::vector<Finding> judge() const {
    for (const auto find :
         {&StallJudge::deadlock, &StallJudge::silent_worker, &StallJudge::endless_run, &StallJudge::dead_link}) {
      if (std::optional<Finding> finding = (this->*find)()) return {std::move(*finding)};
    }
    return {};
  }

 private:
  struct Crew {
    int present = 0;
    bool working = false, blocked = false, in_long_run = false, marks = false, outputs_stopped = false;
    std::vector<Nanos> waits;
  };

  const Crew& crew_of(WorkerId worker) const { return crews_.at(now_.crews[worker]); }

  // Heartbeats may cut the waits short, so in a job of short steps it is enough that nobody works.
  bool stopped(const Crew& crew) const {
    if (crew.present == 0 || crew.working) return false;
    return std::ranges::max(crew.waits) >= patience_ ||
           (now_.before.step == 0 && now_.before.busy > kWindowLength / 10);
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
      // While the job still works, it may only be between two of its turns.
      const bool overdue = member.quiet >= std::max(kLeastQuiet, 2 * member.usual_quiet);
      const bool ignores_mail =
          fell_quiet && overdue && now_.before.step == 0 && worker.last().addressed + worker.slices[8].addressed > 0;
      const bool missed = stopped(crew) && (fell_quiet || crew.blocked || member.voice == Voice::rare);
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
    return stuck({Kind::silent_worker, static_cast<int>(id)}, waited);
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
      const Nanos running = seen_.running_for(worker);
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
    if (findings.size() == 1) return findings.front();
    return shared_hang(findings);
  }

  // Many instances of one operator hang when something that they all call does.
  static std::optional<Finding> shared_hang(const std::vector<Finding>& hangs) {
    Finding finding = hangs.front();
    if (std::ranges::any_of(hangs, [&](const Finding& other) { return other.op != finding.op; })) return std::nullopt;
    finding.culprit = {.kind = Kind::slow_operator, .op = finding.op};
    finding.members = static_cast<int>(hangs.size());
    for (const Finding& other : std::span(hangs).subspan(1)) finding.share += other.share;
    return finding;
  }

  // Whichever came first, unless the worker that is waited on lacks a message itself.
  std::optional<Finding> dead_link() const {
    std::optional<Finding> message = undelivered();
    std::optional<Finding> wait = unanswered_wait();
    if (!message || !wait) return message ? message : wait;
    const bool older = message->evidence.front().value >= wait->evidence.front().value;
    return older || message->culprit.to == wait->culprit.worker ? message : wait;
  }

  // Each crew's likeliest message is judged, and no other: those behind it may have been left aside because of it.
  std::optional<Finding> undelivered() const {
    std::set<WorkerId> judged;
    for (const Undelivered& message : now_.arrears.messages) {
      const bool is_ready =
          seen_.workers[message.to].last().activity == segment::Activity::wait || idle_much(message.to);
      if (!is_ready || !judged.insert(now_.crews[message.to]).second) continue;
      const Crew& crew = crew_of(message.to);
      if (message.age < time_to_arrive(message) || !(stopped(crew) || starves(message)) || gaps_in_crew(message.to))
        continue;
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
      return other.to != message.to && ratio(other.age, message.age) >= percent(90);
    };
    Nanos time = step > 0 && std::ranges::any_of(now_.arrears.messages, as_late) ? 2 * in_flight_ : in_flight_;
    // The queue on a link that is known to be slow may still be growing.
    for (const SlowLink& link : now_.before.slow_links) {
      if (link.steady && link.from == message.from && link.to == message.to) time = std::max(time, 4 * link.delay);
    }
    return std::max(time, times(std::min(message.interval, std::max(2 * step, kWindowLength)), percent(250)));
  }

  // The rest of the crew still works, but the receiver has to go without.
  bool starves(const Undelivered& message) const {
    const Crew& crew = crew_of(message.to);
    const bool waits = seen_.waiting_for(seen_.workers[message.to]) >= in_flight_;
    const bool takes_others =
        message.passed_over && idle_much(message.to) && !seen_.links.contains({message.from, message.to});
    if (crew.marks) return crew.outputs_stopped && (waits || takes_others);
    // With no outputs to show the harm, nothing else may explain it.
    const Member& receiver = now_.members[message.to];
    if (receiver.bystander || !receiver.feeds_outputs || crew.in_long_run || message.overtaken) return false;
    return message.alone && (takes_others || (waits && message.next_in_line && message.interval > 0));
  }

  bool idle_much(WorkerId id) const {
    const WorkerFacts& worker = seen_.workers[id];
    const bool takes_others = worker.total(&WorkerSummary::received) > 0;
    return takes_others && worker.total(&WorkerSummary::busy) + worker.total(&WorkerSummary::blocked) <
                               times(kWindowLength, percent(90));
  }

  bool gaps_in_crew(WorkerId worker) const {
    for (WorkerId other = 0; other < now_.members.size(); ++other) {
      const Member& member = now_.members[other];
      if (now_.crews[other] == now_.crews[worker] && member.silent_slices > 0 && member.voice != Voice::unseen)
        return true;
    }
    return false;
  }

  // Everyone has stopped, and somebody waits on a worker that has nothing to do.
  std::optional<Finding> unanswered_wait() const {
    std::optional<Finding> longest;
    std::pair<bool, Nanos> best;
    for (WorkerId id = 0; id < seen_.workers.size(); ++id) {
      const std::optional<WorkerId> on = blocker(id, in_flight_);
      if (!on || !stopped(crew_of(id)) || gaps_in_crew(id)) continue;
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
  std::map<WorkerId, Crew> crews_;
};

}  // namespace

std::vector<Finding> judge_stalls(const Case& now) { return StallJudge(now).judge(); }

}  // namespace holdup::analysis
