#include "analysis/report/wording.hpp"

#include <fmt/format.h>

namespace holdup::analysis {
namespace {

constexpr const char* kMayBePauses = "Only a few messages are late, so check too whether the receiver pauses.";

using Kind = Culprit::Kind;

constexpr std::size_t kLongestChain = 6;
constexpr Ratio kLeastBlocked = percent(1);

std::string in_percent(Ratio share) { return fmt::format("{}%", (share + 50) / 100); }

std::string factor(std::int64_t value, std::int64_t base) {
  const std::int64_t tenths = (scale(value, 100, std::max<std::int64_t>(base, 1)) + 5) / 10;
  return tenths < 100 ? fmt::format("{}.{}x", tenths / 10, tenths % 10) : fmt::format("{}x", tenths / 10);
}

std::string duration(std::int64_t micros) {
  if (micros < 1000) return fmt::format("{} µs", micros);
  const std::int64_t unit = micros < 999'500 ? 1000 : 1'000'000;
  const char* name = unit == 1000 ? "ms" : "s";
  const std::int64_t tenths = (10 * micros + unit / 2) / unit;
  return tenths < 100 ? fmt::format("{}.{} {}", tenths / 10, tenths % 10, name)
                      : fmt::format("{} {}", (tenths + 5) / 10, name);
}

std::string or_work(const std::string& op) { return op.empty() ? "work" : op; }

std::string the_others(int like) { return like == 1 ? "the other one" : fmt::format("the other {}", like); }

std::string place(const std::string& process, const std::string& host) {
  return process.empty() ? host : host.empty() ? process : fmt::format("{} on {}", process, host);
}

class Writer {
 public:
  Writer(const Case& now, const Finding& finding)
      : now_(now), finding_(finding), culprit_(finding.culprit), chain_(trace_chain(now, &finding)) {}

  Words write() const {
    switch (culprit_.kind) {
      case Kind::slow_worker:
        return culprit_.worker == kNobody ? slow_place() : slow_worker();
      case Kind::skew:
        return skew();
      case Kind::slow_link:
        return slow_link();
      case Kind::slow_network:
        return slow_network();
      case Kind::silent_worker:
        return silent_worker();
      case Kind::slow_operator:
        return slow_operator();
      default:
        return stalled();
    }
  }

 private:
  std::string place_of(int worker) const {
    const segment::Names& names = now_.members.at(worker).names;
    return place(names.process, names.host);
  }

  std::string named(int worker) const {
    const std::string& name = now_.members.at(worker).names.worker;
    return name.empty() ? fmt::format("worker {}", worker) : fmt::format("worker {} ({})", worker, name);
  }

  // What to restart, as nobody can restart a thread.
  std::string runner(int worker) const {
    const std::string where = place_of(worker);
    return where.empty() ? fmt::format("the process that runs {}", named(worker))
                         : fmt::format("{}, which runs {}", where, named(worker));
  }

  std::string located(int worker) const {
    const std::string where = place_of(worker);
    return where.empty() ? named(worker) : fmt::format("{} in {}", named(worker), where);
  }

  const Hop* victim() const { return chain_.size() > 1 ? &chain_.end()[-2] : nullptr; }

  // The victim leads when it accounts for much of the culprit's share. Otherwise the culprit does.
  std::string with_victim(const std::string& fault) const {
    std::string plain = fmt::format("Worker {} is on {} of the critical path: its {}.", culprit_.worker,
                                    in_percent(finding_.share), fault);
    const Hop* hop = victim();
    if (hop == nullptr) return plain;
    const std::string& op = now_.seen.ops[hop->op];
    const std::string who =
        fmt::format("Worker {}{}", hop->worker, op.empty() ? "" : fmt::format("'s {} operator", op));
    if (2 * hop->share < finding_.share)
      return fmt::format("{} {} is blocked on messages from worker {}.", plain, who, culprit_.worker);
    return fmt::format("{0}, blocked on messages from worker {1}, is on {2} of the critical path. Worker {1}'s {3}.",
                       who, culprit_.worker, in_percent(hop->share), fault);
  }

  std::string spare_victim() const {
    return victim() == nullptr ? "" : fmt::format(" Worker {} is only waiting for it.", victim()->worker);
  }

  // What the deciding evidence says of the culprit's speed.
  std::string slowness() const {
    const Evidence& evidence = finding_.evidence.front();
    if (evidence.measure == "pause_us") {
      return fmt::format("stops for {} at a time, where {} is usual", duration(evidence.value),
                         duration(evidence.typical));
    }
    const char* unit = evidence.measure == "ns_per_record" ? "record" : "run";
    if (finding_.like == 0)
      return fmt::format("takes {} longer per {} than it used to", factor(evidence.value, evidence.past), unit);
    return fmt::format("takes {} longer per {} than {}", factor(evidence.value, evidence.typical), unit,
                       the_others(finding_.like));
  }

  Words slow_worker() const {
    return {with_victim(fmt::format("{} {}", or_work(finding_.op), slowness())),
            fmt::format("Check or restart {}.{}", runner(culprit_.worker), spare_victim()), true};
  }

  Words slow_place() const {
    const std::string where = place(culprit_.process, culprit_.host);
    return {fmt::format("All {} workers of {} are slow, and are on {} of the critical path. Their {} {}.",
                        finding_.members, where, in_percent(finding_.share), or_work(finding_.op), slowness()),
            culprit_.process.empty()
                ? fmt::format("Check {} for other load or failing hardware, or move its workers off it.", where)
                : fmt::format("Check or restart {}.", where),
            true};
  }

  Words skew() const {
    const Evidence& evidence = finding_.evidence.front();
    return {
        with_victim(fmt::format("{} gets {} the {} of {}, at a normal speed", or_work(finding_.op),
                                factor(evidence.value, evidence.typical), evidence.measure, the_others(finding_.like))),
        fmt::format(
            "A restart will not help: the work would come back. Look for a hot key or an uneven partition on {}.{}",
            located(culprit_.worker), spare_victim())};
  }

  std::string delays() const {
    const Evidence& evidence = finding_.evidence.front();
    // No path leads through a message whose receiver had other work until it came.
    const std::string share =
        finding_.share > 0 ? fmt::format(", and are on {} of the critical path", in_percent(finding_.share)) : "";
    return fmt::format("take {}, against {} on other links{}.{}", duration(evidence.value), duration(evidence.typical),
                       share,
                       finding_.direction_unsure ? " The clocks show only the round trip, so the direction is unsure."
                       : finding_.both_ways      ? " The way back is slow too."
                                                 : "");
  }

  Words slow_link() const {
    const bool hosts = culprit_.worker == kNobody;
    const auto end = [&](int worker, const std::string& host) {
      return hosts ? host : fmt::format("worker {}", worker);
    };
    return {fmt::format("Messages from {} to {} {}", end(culprit_.worker, culprit_.host),
                        end(culprit_.to, culprit_.to_host), delays()),
            fmt::format("Check the network from {} to {}. {}{}", hosts ? culprit_.host : located(culprit_.worker),
                        hosts ? culprit_.to_host : located(culprit_.to),
                        finding_.fitful ? kMayBePauses : "Neither end is slow, so a restart is unlikely to help.",
                        finding_.may_be_wider ? " Other links nearby could not be timed, and may be slow too." : "")};
  }

  Words slow_network() const {
    const bool host = culprit_.worker == kNobody;
    return {
        fmt::format("Messages on {} link{} of {} {}", finding_.members, finding_.members == 1 ? "" : "s",
                    host ? culprit_.host : fmt::format("worker {}", culprit_.worker), delays()),
        fmt::format("Check the network card and switch port of {}. {}", host ? culprit_.host : located(culprit_.worker),
                    finding_.fitful ? kMayBePauses : "A restart helps only if it moves the work to another host.")};
  }

  std::string waited() const { return duration(finding_.evidence.front().value * 1000); }

  Words silent_worker() const {
    return {fmt::format("Worker {} sends neither events nor messages, and the job has waited for it for {}.",
                        culprit_.worker, waited()),
            fmt::format("Check whether {}{} is frozen or dead, and restart it if so.", runner(culprit_.worker),
                        place_of(culprit_.worker).empty() ? "" : ","),
            true};
  }

  Words slow_operator() const {
    const Evidence& evidence = finding_.evidence.front();
    if (evidence.measure == "path_percent") {
      return {fmt::format(
                  "The {} stage, which only worker {} runs, is on {} of the critical path: others wait while it runs.",
                  or_work(culprit_.op), finding_.witness, in_percent(finding_.share)),
              fmt::format("Make {} cheaper, or share it among several workers. If it used to be quicker, check {}.",
                          or_work(culprit_.op), runner(static_cast<int>(finding_.witness)))};
    }
    const std::string why =
        evidence.measure == "busy_percent"
            ? fmt::format("is busy {}% of the time, and the rest of the job {}%", evidence.value, evidence.typical)
            : slowness();
    if (finding_.members == 1 && evidence.measure != "busy_percent") {
      return {
          fmt::format("The {} stage, which only worker {} runs, is on {} of the critical path: it {}.",
                      or_work(culprit_.op), finding_.witness, in_percent(finding_.share), why),
          fmt::format("With one instance, the operator and its machine look alike. Check what {} calls, and check or "
                      "restart {}.",
                      or_work(culprit_.op), runner(static_cast<int>(finding_.witness))),
          true};
    }
    return {fmt::format("The {} stage as a whole is the limit, on {} of the critical path: it {}.",
                        or_work(culprit_.op), in_percent(finding_.share), why),
            fmt::format("No one machine is at fault, so a restart will not help. Make {} cheaper, check what it calls, "
                        "or give it more than its {} worker{}.",
                        or_work(culprit_.op), finding_.members, finding_.members == 1 ? "" : "s")};
  }

  Words stalled() const {
    if (!finding_.cycle.empty()) {
      return {fmt::format("The job is deadlocked: workers {} have waited on one another for {}.",
                          fmt::join(finding_.cycle, ", "), waited()),
              "No one machine is at fault. Take stack dumps of these workers, then restart the job.", true};
    }
    const std::string what = finding_.message.empty()
                                 ? "messages"
                                 : fmt::format("message {} on channel {}", finding_.message[1], finding_.message[0]);
    const bool rest_works = finding_.members > 0;
    return {rest_works
                ? fmt::format("Part of the job is cut off: for {}, worker {} has not received {} from worker {}.",
                              waited(), culprit_.to, what, culprit_.worker)
                : fmt::format("The job is stalled: worker {} has waited {} and has not received {} from worker {}.",
                              culprit_.to, waited(), what, culprit_.worker),
            fmt::format("Check the connection from {} to {}. Restarting either end would make a new one.",
                        located(culprit_.worker), located(culprit_.to)),
            true};
  }

  const Case& now_;
  const Finding& finding_;
  const Culprit& culprit_;
  std::vector<Hop> chain_;
};

}  // namespace

std::vector<Hop> trace_chain(const Case& now, const Finding* finding) {
  const auto heaviest = std::ranges::max_element(now.members, {}, &Member::share);
  const bool named = finding != nullptr && finding->witness != kNoWitness;
  if (!named && (heaviest == now.members.end() || heaviest->share == 0)) return {};
  const WorkerId cause = named ? finding->witness : heaviest - now.members.begin();
  const OpUse* use = now.seen.workers.at(cause).main_use();
  std::vector<Hop> chain{{cause, use == nullptr ? 0 : use->op, now.members[cause].share}};
  if (const auto op = std::ranges::find(now.seen.ops, named ? finding->op : "");
      op != now.seen.ops.end() && !op->empty() && finding->witness_to == kNoWitness) {
    chain.front().op = op - now.seen.ops.begin();
  }
  while (chain.size() < kLongestChain) {
    Hop victim;
    for (const auto& [key, time] : now.path.blocked) {
      const auto [worker, on, op] = key;
      const Ratio share = of_window(time);
      const bool off_the_link =
          named && chain.size() == 1 && finding->witness_to != kNoWitness && worker != finding->witness_to;
      if (off_the_link || on != chain.back().worker || share <= victim.share ||
          std::ranges::count(chain, worker, &Hop::worker) > 0)
        continue;
      victim = {worker, op, share};
    }
    if (victim.share < (chain.size() == 1 ? 1 : kLeastBlocked)) break;
    chain.push_back(victim);
  }
  std::ranges::reverse(chain);
  return chain;
}

Words describe(const Case& now, const Finding& finding) {
  Words words = Writer(now, finding).write();
  if (finding.strength == Strength::none) {
    words.text = "This may be over, since the latest window did not show it. " + words.text;
    words.advice = "Wait for the next report before you act. " + words.advice;
  }
  return words;
}

Words describe_calm(const Case& now, const Verdict& verdict) {
  if (now.seen.spec.unanalysed == Unanalysed::too_large) {
    return {"This window was too large for holdup to analyse. Its events are only counted.",
            "Restart nothing on this evidence. Give holdup's peers more memory, or record fewer events or names."};
  }
  if (now.seen.spec.unanalysed == Unanalysed::fault) {
    return {"holdup could not analyse this window, through a fault of its own. Its events are only counted.",
            "Restart nothing on this evidence. Export the window, and send it with a bug report."};
  }
  if (verdict.abstained) {
    return {"holdup could not judge this window, through a fault of its own. The path is as measured.",
            "Restart nothing on this evidence. Export the window, and send it with a bug report."};
  }
  const auto missing =
      std::ranges::count_if(now.members, [](const Member& m) { return m.absence != Member::Absence::none; });
  const std::string lacking = fmt::format("{} of {} workers", missing, now.members.size());
  if (verdict.unknown) {
    return {missing > 0
                ? fmt::format("Too much is missing to tell: events are lacking from {}.", lacking)
                : "Too much is missing to tell: the critical path leads to messages whose sends were not recorded.",
            missing > 0
                ? "Restart nothing on this evidence. Check that the missing workers are running and can reach holdup."
                : "Restart nothing on this evidence. Check that each send and its receive record the same channel and "
                  "seq."};
  }
  const std::string caveat =
      missing > 0 ? fmt::format(" Events are lacking from {}, so this may not be the whole story.", lacking) : "";
  if (verdict.saturated) {
    return {"No one thing holds the job up: it is evenly at its limit." + caveat,
            "A restart will not help. To go faster it needs more workers or cheaper operators."};
  }
  return {"Nothing holds the job up: it keeps up with its input." + caveat, "There is nothing to fix."};
}

}  // namespace holdup::analysis
