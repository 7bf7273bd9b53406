#include "analysis/judge/dead_links.hpp"

#include "analysis/window/undelivered.hpp"

namespace holdup::analysis {
namespace {

class DeadLinks : WaitGraph {
 public:
  explicit DeadLinks(const WaitGraph& waits) : WaitGraph(waits) {}

  std::vector<Finding> named() const {
    const Undelivered* oldest = nullptr;
    for (const Undelivered& m : now_.arrears.messages) {
      const Member& receiver = now_.members.at(m.to);
      if (!is_named(seen_, m) || receiver.bystander || !(halted(m.to) || receiver.feeds_outputs)) continue;
      if (m.age < time_to_arrive(m) || waiting(m.to) < kPatience || may_resume()) continue;
      if (oldest == nullptr || m.age > oldest->age) oldest = &m;
    }
    return oldest != nullptr ? std::vector{blame(*oldest)} : std::vector<Finding>();
  }

  // Whichever came first, unless the worker that is waited on lacks a message itself.
  std::vector<Finding> dead_link(bool in_line) const {
    const Undelivered* lost = likeliest(in_line);
    const std::optional<Finding> message = lost != nullptr ? std::optional(blame(*lost)) : std::nullopt;
    const std::optional<Finding> wait = unanswered_wait();
    if (!message || !wait) return message ? std::vector{*message} : wait ? std::vector{*wait} : std::vector<Finding>();
    const bool first = message->culprit.kind != Trouble::stalled ||
                       message->evidence.value + kSliceLength / kMillisecond >= wait->evidence.value ||
                       message->culprit.to == wait->culprit.worker || message->culprit.to == wait->culprit.to;
    return {first ? *message : *wait};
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
      const bool is_wanted = m.awaited || m.cut_off || m.piles_up || (m.passed_over && m.alone && goes_without(m));
      if (!is_wanted && std::ranges::any_of(swamped_, holds_back)) continue;
      return halted(m.to) || (in_line && starves(m)) ? &m : nullptr;
    }
    return nullptr;
  }

 private:
  // It is in a collective or due in one, or has named another message, and so does not want this one.
  bool is_elsewhere(WorkerId id) const {
    return last(id).activity == Doing::wait_group || is_truant(id) || last(id).expected.is_told();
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
    // One that has since gone back to waiting may have made the call for its last message, unless it began that long
    // after the next was due.
    const Nanos stopped = std::min(message.age, outputs.since());
    const bool calls = call != receiver.uses.end() && (call->done_runs > 1 || waiting(message.to) < kLongWait ||
                                                       stopped > waiting(message.to) + call->done_time + kPatience / 2);
    if (!calls && !was_so) return std::nullopt;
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
    // A cut takes a whole host, though some of its workers may not show it.
    const auto shows_a_cut = [&](const Undelivered& other) {
      return now_.share_a_machine({other.to, kNobody}, {message.to, kNobody}) && is_cut_off(other.to);
    };
    if (waiting(message.to) >= now_.overdue() && message.age >= times(time_to_arrive(message), kGross) &&
        std::ranges::any_of(now_.arrears.messages, shows_a_cut))
      return true;
    const bool catches_up = seen_.workers[message.to].deficit() < 0 && occupied(message.to) >= kAlike;
    return now_.longest_running < kPatience / 2 && !catches_up && (misses_outputs(message.to) || goes_without(message));
  }

  Finding blame(const Undelivered& message) const {
    if (const std::optional<Finding> dependency = retrying(message)) return *dependency;
    // On a network that loses packets, TCP may back off for seconds.
    const Incident& incident = now_.before.incident;
    const auto on_it = [&](PieceId link) { return now_.share_a_machine(link, {message.from, message.to}); };
    if (incident.goes_on() && incident.finding.cause == Cause::packet_loss && message.age < kLongestBackOff &&
        std::ranges::any_of(incident.finding.pieces, on_it)) {
      Finding network = incident.finding;
      network.certain = true;
      return network;
    }
    Finding finding =
        root_of_waits(Trouble::stalled, static_cast<int>(message.from), static_cast<int>(message.to), message.age);
    finding.detail = {message.ch, message.seq};
    finding.guessed = !is_named(seen_, message);
    return finding;
  }

  // Somebody waits on a worker that has time to spare, so what passes between them does not arrive. Others queue up
  // behind the first within microseconds, but the idle worker is waiting to hear from the one that it has already
  // answered.
  std::optional<Finding> unanswered_wait() const {
    std::optional<Finding> longest;
    std::pair<bool, Nanos> best;
    for (const WorkerId id : workers_) {
      const std::optional<WorkerId> on = unanswered_by(id);
      // A message that is named by its number is known not to have been sent.
      if (!on || (last(id).expected.is_told() && last(id).expected.seq != segment::kNextSeq)) continue;
      const auto sends = [&](WorkerId from, WorkerId to) { return now_.arrears.exchanges.contains({from, to}); };
      if (!sends(*on, id) && !sends(id, *on)) continue;
      const auto due = now_.arrears.due.find(*on);
      const std::pair rank(due != now_.arrears.due.end() && due->second == id, waiting(id));
      if (rank <= best) continue;
      best = rank;
      const auto [from, to] = sends(*on, id) ? std::pair(*on, id) : std::pair(id, *on);
      longest = root_of_waits(Trouble::stalled, static_cast<int>(from), static_cast<int>(to), waiting(id));
    }
    return longest;
  }
};

}  // namespace

std::vector<Finding> find_named_link(const WaitGraph& waits) { return DeadLinks(waits).named(); }
std::vector<Finding> guess_dead_link(const WaitGraph& waits, bool in_line) {
  return DeadLinks(waits).dead_link(in_line);
}
const Undelivered* likeliest_lost(const WaitGraph& waits, bool in_line) { return DeadLinks(waits).likeliest(in_line); }

}  // namespace holdup::analysis
