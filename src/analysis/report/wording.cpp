#include "analysis/report/wording.hpp"

#include <fmt/format.h>

#include "analysis/judge/cause.hpp"
#include "analysis/report/phrases.hpp"
#include "analysis/report/treatment.hpp"
#include "analysis/slice/outside.hpp"
#include "analysis/window/fetches.hpp"

namespace holdup::analysis {
namespace {

// A smaller share of the path would seem to speak against the finding, which then rests on other evidence.
constexpr Ratio kLeastTold = percent(15);
constexpr const char* kMayBePauses = "The messages are not all equally late, so check too whether the receiver pauses.";

std::string the_others(int like) { return like == 1 ? "the other one" : fmt::format("the other {}", like); }

// The largest parts of the path: by operator, and all links together.
std::string where_time_went(const Case& now) {
  std::map<std::string, Nanos> times;
  for (const auto& [account, charge] : now.path.charges) {
    constexpr std::array kNames{
        "",        "messages in flight", "messages not yet sent", "collectives", "waiting for input", "missing events",
        "the rest"};
    times[account.activity == Activity::run ? op_phrase(now.seen.ops.at(account.object))
                                            : kNames.at(static_cast<std::size_t>(account.activity))] += charge.time;
  }
  std::vector<std::pair<Nanos, std::string>> ranked;
  ranked.reserve(times.size());
  for (const auto& [name, time] : times) ranked.emplace_back(time, name);
  keep_first(ranked, 3, std::greater());
  std::vector<std::string> parts;
  for (const auto& [time, name] : ranked) {
    if (of_window(time) >= percent(5)) parts.push_back(fmt::format("{} ({})", name, in_percent(of_window(time))));
  }
  return parts.empty() ? "many small things" : fmt::format("{}", fmt::join(parts, ", "));
}

class Writer {
 public:
  Writer(const Case& now, const Verdict& verdict, const Finding& finding, std::span<const Hop> chain)
      : now_(now),
        verdict_(verdict),
        finding_(finding),
        culprit_(finding.culprit),
        evidence_(finding.evidence),
        victim_(chain.size() > 1 ? &chain[chain.size() - 2] : nullptr),
        share_(share_of(now, finding)) {}

  Words write() const {
    if (evidence_.measure == "backlog_growth") return backlog();
    if (evidence_.measure == "upload_ms") return upload();
    switch (culprit_.kind) {
      case Trouble::slow_worker:
        return {culprit_.worker == kNobody ? slow_place() : with_victim(slowness()), treatment() + spare_victim()};
      case Trouble::skew:
        return skew();
      case Trouble::slow_link:
        return slow_link();
      case Trouble::slow_network:
        return slow_network();
      case Trouble::silent_worker:
        return silent_worker();
      case Trouble::slow_operator:
        return slow_operator();
      case Trouble::stalled:
        return stalled();
      case Trouble::starved:
        return starved();
      case Trouble::slow_dependency:
        return slow_dependency();
      case Trouble::restarting:
        return restarting();
      default:
        if (evidence_.measure == "behind_ms") return catching_up();
        return {fmt::format("{} No one thing accounts for it. Its time goes to {}.", describe_symptom(verdict_),
                            where_time_went(now_)),
                "Restart nothing on this evidence. Look for what all workers share: a deploy, the input, a collector "
                "or a service."};
    }
  }

 private:
  std::string name(int worker) const { return worker_name(now_, worker); }
  std::string op() const { return op_phrase(finding_.op); }
  std::string waited() const { return duration(evidence_.value * kMillisecond); }
  std::string on_path(const char* lead) const {
    return share_ < kLeastTold ? "" : fmt::format("{} on {} of the critical path", lead, in_percent(share_));
  }
  std::string in_frame() const { return finding_.frame.empty() ? "" : fmt::format(" It is in {}.", finding_.frame); }

  std::string runner() const { return runner_of(now_, finding_); }

  // The victim leads when it accounts for much of the culprit's share. Otherwise the culprit does.
  std::string with_victim(const std::string& fault) const {
    const std::string culprit = capitalised_worker(now_, culprit_.worker);
    // An engine's name for a worker often holds its operator's.
    const bool named_by_op = culprit.starts_with(op());
    const std::string alone =
        named_by_op ? fmt::format("{} {}.", culprit, fault) : fmt::format("{}'s {} {}.", culprit, op(), fault);
    const std::string plain = share_ < kLeastTold ? alone
                                                  : fmt::format("{}{}: {} {}.", culprit, on_path(" is"),
                                                                named_by_op ? "it" : "its " + op(), fault);
    if (victim_ == nullptr) return plain + in_frame();
    const std::string_view waiter = split_op(now_.seen.ops.at(victim_->op)).op;
    const bool has_name = !now_.members.at(victim_->worker).names.worker.empty();
    const std::string who = capitalised_worker(now_, static_cast<int>(victim_->worker)) +
                            (has_name || waiter.empty() ? "" : fmt::format("'s {} operator", waiter));
    if (finding_.certain || 2 * victim_->share < share_ || victim_->share < kLeastTold) {
      return fmt::format("{}{} {} is blocked on messages from {}.", plain, in_frame(), who, name(culprit_.worker));
    }
    return fmt::format("{}, blocked on messages from {}, is on {} of the critical path. {}{}", who,
                       name(culprit_.worker), in_percent(victim_->share), alone, in_frame());
  }

  std::string spare_victim() const {
    return victim_ == nullptr
               ? ""
               : fmt::format(" Leave {} alone: it is only waiting.", name(static_cast<int>(victim_->worker)));
  }

  // What the deciding evidence says of the culprit's speed.
  std::string slowness() const {
    const auto usual = [&](Nanos unit) {
      return evidence_.typical == 0 ? "" : fmt::format(", where {} is usual", duration(evidence_.typical * unit));
    };
    if (evidence_.measure == "running_ms")
      return fmt::format("has not returned for {}{}", waited(), usual(kMillisecond));
    if (evidence_.measure == "pause_us")
      return fmt::format("stops for {} at a time{}", duration(evidence_.value * kMicrosecond), usual(kMicrosecond));
    if (evidence_.measure == "busy_percent") {
      return finding_.members == 1 && evidence_.value < 80
                 ? "runs while the others wait"
                 : fmt::format("takes {}% of its workers' time, while no other worker is more than {}% busy",
                               evidence_.value, evidence_.typical);
    }
    if (evidence_.measure == "work_percent") {
      return evidence_.past == 0
                 ? (split_op(finding_.op).system.empty() ? "is new to the job" : "used not to be needed")
                 : fmt::format("takes {} its usual time for each of the job's results",
                               factor(evidence_.value, evidence_.past));
    }
    const char* unit = !split_op(finding_.op).system.empty()  ? "call"
                       : evidence_.measure == "ns_per_record" ? "record"
                                                              : "run";
    if (evidence_.like == 0)
      return fmt::format("takes {} longer per {} than it used to", factor(evidence_.value, evidence_.past), unit);
    return fmt::format("takes {} longer per {} than {}", factor(evidence_.value, evidence_.typical), unit,
                       culprit_.worker == kNobody ? "elsewhere" : the_others(evidence_.like));
  }

  std::string treatment() const { return treatment_of(now_, finding_, verdict_.next.incident.windows); }

  std::string slow_place() const {
    return fmt::format("The workers of {} are slow{}. Their {} {}.{}", place(culprit_.process, culprit_.host),
                       on_path(", and are"), op(), slowness(), in_frame());
  }

  Words skew() const {
    return {with_victim(evidence_.typical <= 1
                            ? fmt::format("gets {} {} a second, while most of {} get none", evidence_.value / 1000,
                                          evidence_.measure, the_others(evidence_.like))
                            : fmt::format("gets {} the {} of {}", factor(evidence_.value, evidence_.typical),
                                          evidence_.measure, the_others(evidence_.like))),
            fmt::format(
                "A restart will not help: the work would come back. Look for a hot key or an uneven partition on {}.{}",
                located(now_, culprit_.worker), spare_victim())};
  }

  std::string delays() const {
    return fmt::format("take {}{}, against {} on other links{}.{}", duration(evidence_.value * kMicrosecond),
                       finding_.fitful ? " on average" : "", duration(evidence_.typical * kMicrosecond),
                       on_path(", and are"),
                       finding_.direction_unsure ? " The clocks show only the round trip, so the direction is unsure."
                       : finding_.both_ways      ? " The way back is slow too."
                                                 : "");
  }
  std::string network_hint(const char* otherwise) const {
    const bool counted = now_.seen.workers.at(finding_.witness.first).vitals.retransmissions.has_value();
    if (finding_.cause == Cause::packet_loss)
      return counted ? "It is losing packets." : fmt::format("The delays are those of lost packets. {}", kMayBePauses);
    return finding_.fitful || finding_.cause == Cause::unknown ? kMayBePauses : otherwise;
  }

  Words slow_link() const {
    const bool hosts = culprit_.worker == kNobody;
    return {fmt::format("Messages from {} to {} {}", hosts ? culprit_.host : name(culprit_.worker),
                        hosts ? culprit_.to_host : name(culprit_.to), delays()),
            fmt::format("Check the network from {} to {}. {}", hosts ? culprit_.host : located(now_, culprit_.worker),
                        hosts ? culprit_.to_host : located(now_, culprit_.to),
                        network_hint("Neither end is slow, so a restart is unlikely to help."))};
  }

  Words slow_network() const {
    if (culprit_.is_everywhere()) {
      return {fmt::format("Messages are slow on all of the job's links: the worst take {}{}.",
                          duration(evidence_.value * kMicrosecond), on_path(", and they are")),
              "No one machine is at fault, so a restart will not help. Check what the links share: the network, a "
              "proxy, or the engine's buffering."};
    }
    const bool host = culprit_.worker == kNobody;
    const std::string who = host ? culprit_.host : name(culprit_.worker);
    return {evidence_.measure == "retransmissions"
                ? fmt::format("Collectives take long after all have entered, and {} sent {} packets again in a second.",
                              who, evidence_.value)
                : fmt::format("Messages on {} link{} of {} {}", finding_.members, finding_.members == 1 ? "" : "s", who,
                              delays()),
            fmt::format("Check the network card and switch port of {}. {}",
                        host ? culprit_.host : located(now_, culprit_.worker),
                        network_hint("A restart helps only if it moves the work to another host."))};
  }

  Words silent_worker() const {
    return {fmt::format("{} has sent neither events nor messages for {}, and the job waits for it.",
                        capitalised_worker(now_, culprit_.worker), waited()),
            fmt::format("Check whether {} is frozen, dead or cut off, and restart it if so.", runner())};
  }

  // More work is traced upstream, to the stage whose own work has not grown but whose output has.
  Words slow_operator() const {
    const std::string alone =
        finding_.members == 1 ? fmt::format(", which only {} runs,", name(finding_.witness.first)) : "";
    const std::string grew =
        finding_.grew_in.empty()
            ? ""
            : fmt::format(" If its input has grown, that begins with what {} puts out.", op_phrase(finding_.grew_in));
    const std::string text = fmt::format("The {} stage{} is the limit{}: it {}.{}{}", op(), alone, on_path(","),
                                         slowness(), grew, in_frame());
    if (finding_.cause != Cause::unknown && finding_.cause != Cause::more_work && finding_.members == 1)
      return {text, treatment()};
    if (finding_.members == 1) {
      return {text,
              fmt::format("Make {} cheaper, check what it calls, or share it among several workers. {} {}.", op(),
                          restart_helps(finding_, 0)
                              ? "With one instance, an operator and its machine look alike, so you may also restart"
                              : "If it used to be quicker, check",
                          runner())};
    }
    if (finding_.cause == Cause::blocked || finding_.certain) {
      return {text,
              fmt::format(
                  "No one machine is at fault, so a restart will not help. Check what the {} stage calls or waits for.",
                  op())};
    }
    if (culprit_.by_design) {
      return {text,
              fmt::format("Nothing has got worse. To go faster, give the {} stage more workers, or make it cheaper.",
                          op())};
    }
    return {text, fmt::format("No one machine is at fault, so a restart will not help. Look for a change in the code "
                              "or the input of the {} stage, or give it more workers.",
                              op())};
  }

  Words slow_dependency() const {
    const auto [waiter, system] = split_op(finding_.op);
    if (evidence_.measure == "retrying_ms") {
      return {fmt::format("The job is held up by {}: for {}, {} has gone on calling it, and has neither taken its "
                          "input nor put anything out.",
                          system, waited(), name(culprit_.worker)),
              fmt::format("Check {}, and the connections to it from {}. Restarting the job's workers will not help.",
                          system, runner())};
    }
    const std::string whose = culprit_.worker != kNobody ? " in " + located(now_, culprit_.worker)
                              : culprit_.op.empty()      ? " in " + runner()
                                                         : "";
    return {fmt::format("The job is held up by {}{}: {} {}{} {}.", system, on_path(","),
                        waiter.empty() ? "the" : fmt::format("{}'s", waiter), op(), whose, slowness()),
            fmt::format("Check {}{}. Restarting the job's workers will not help.", system,
                        whose.empty() ? "" : ", and the connections to it from " + runner())};
  }

  Words backlog() const {
    const std::string grows =
        fmt::format("The job is falling behind its input: its backlog grows by {} records a second{}.", evidence_.value,
                    evidence_.typical > 0 ? fmt::format(", while it reads {}", evidence_.typical) : "");
    if (culprit_.kind == Trouble::starved) {
      return {fmt::format("{} {} reads nothing, though it has the most to read.", grows,
                          capitalised_worker(now_, culprit_.worker)),
              fmt::format(
                  "Check why {} has stopped fetching: its connection, its partitions, and the system that feeds it.",
                  located(now_, culprit_.worker))};
    }
    const std::string_view system = split_op(finding_.op).system;
    if (!system.empty() && now_.seen.workers.at(finding_.witness.first).vitals.backlog) {
      return {fmt::format("{} {} for {} most of the time, though there is more to read.", grows,
                          culprit_.worker == kNobody ? "Its sources wait"
                                                     : capitalised_worker(now_, culprit_.worker) + " waits",
                          system),
              "Fetches are slow: check the system that feeds the job, and the way to it. A restart will not help."};
    }
    if (finding_.op.empty()) {
      return {fmt::format("{} Its time goes to {}.", grows, where_time_went(now_)),
              "Give it more workers, or less input. A restart will not help."};
    }
    return {fmt::format("{} Its {} is the limit{}.", grows, op(), on_path(",")),
            system.empty()
                ? fmt::format("Give the {} stage more workers, or make it cheaper. A restart will not help.", op())
                : fmt::format("Make fewer or quicker calls to {}, or more at once. A restart will not help.", system)};
  }

  Words upload() const {
    const std::string who = culprit_.worker == kNobody
                                ? fmt::format("{} workers have been storing their parts", finding_.members)
                                : capitalised_worker(now_, culprit_.worker) + " has been storing its part";
    return {
        fmt::format("{} of a checkpoint for {}{}.", who, waited(),
                    evidence_.typical == 0
                        ? ""
                        : fmt::format(", where {} is usual", duration(evidence_.typical * kMillisecond))),
        "Check the checkpoint storage, and the way to it. A restart now would go back to the last whole checkpoint."};
  }

  Words stalled() const {
    if (!finding_.cycle.empty()) {
      std::vector<std::string> names;
      names.reserve(finding_.cycle.size());
      for (const int worker : finding_.cycle) names.push_back(name(worker));
      return {
          fmt::format("The job is deadlocked: {} have waited on one another for {}.", fmt::join(names, ", "), waited()),
          "No one machine is at fault. Take stack dumps of these workers, then restart the whole job."};
    }
    if (culprit_.worker == kNobody) {
      return {
          fmt::format(
              "The job is stalled: its workers have all been in collectives for {}, and that of group {} does not end.",
              waited(), finding_.detail.at(0)),
          "Take stack dumps of the members, and check that all made the same call. If so, check the network between "
          "them."};
    }
    if (culprit_.to == kNobody && finding_.detail.empty()) {
      return {
          fmt::format("The job is stalled: for {}, workers have waited on {}, which has ended.", waited(),
                      name(culprit_.worker)),
          fmt::format("Find why {} ended early. The others are only waiting for it.", located(now_, culprit_.worker))};
    }
    if (culprit_.to == kNobody) {
      const WorkerSummary& last = now_.seen.workers.at(culprit_.worker).last();
      const std::string did = now_.members.at(culprit_.worker).life == Life::ended ? "ended without entering"
                              : last.activity == segment::Activity::wait_group
                                  ? fmt::format("has not entered: it is in one of group {}", last.peer)
                                  : "has not entered";
      return {fmt::format("The job is stalled: for {}, the members of group {} have waited in a collective that {} {}.",
                          waited(), finding_.detail.at(0), name(culprit_.worker), did),
              fmt::format("Find why {} skipped it, as when it has fewer batches or took another branch. The others are "
                          "only waiting for it.",
                          located(now_, culprit_.worker))};
    }
    const std::string what = finding_.detail.empty()
                                 ? "messages"
                                 : fmt::format("message {} on channel {}", finding_.detail.at(1), finding_.detail[0]);
    return {
        fmt::format("{}: for {}, {} has not received {} from {}.",
                    verdict_.symptom.stopped ? "The job is stalled" : "Part of the job is cut off", waited(),
                    name(culprit_.to), what, name(culprit_.worker)),
        fmt::format("Check the connection from {} to {}.", located(now_, culprit_.worker), located(now_, culprit_.to))};
  }

  Words starved() const {
    if (culprit_.worker == kNobody) {
      return {fmt::format("The job's input has stopped or collapsed: its sources have given next to nothing for {}.",
                          waited()),
              "Check what feeds the job. A restart will not help, unless input is waiting there and the sources have "
              "stopped fetching it."};
    }
    if (evidence_.measure == "watermark_lag_ms") {
      return {fmt::format("{} has held the watermark back for {}, and the job's outputs wait for it.",
                          capitalised_worker(now_, culprit_.worker), waited()),
              fmt::format("Look for a quiet partition among those that {} reads. If one may be idle, let the job go on "
                          "without it. A restart will not help.",
                          located(now_, culprit_.worker))};
    }
    return {fmt::format("{} has given nothing for {}, and the job's outputs wait for it.",
                        capitalised_worker(now_, culprit_.worker), waited()),
            fmt::format("Check the input of {}. If that may be idle, let the job go on without it. A restart will not "
                        "help, unless input is waiting there and it has stopped fetching.",
                        located(now_, culprit_.worker))};
  }

  Words catching_up() const {
    return {fmt::format("{} {} is working off a backlog, from when it fell behind.", describe_symptom(verdict_),
                        capitalised_worker(now_, finding_.witness.first)),
            "Let it catch up. A restart would only add to the backlog."};
  }

  Words restarting() const {
    const std::string lost = place(culprit_.process, culprit_.host);
    if (evidence_.value < kRestarts) {
      return {fmt::format("The job lost {}, and has not come back.", lost),
              fmt::format("Bring {} back, or give the job another place to run.", lost)};
    }
    return {fmt::format("The job keeps starting again: it has done so {} times in a row, less than a minute apart.{}",
                        evidence_.value,
                        !lost.empty()            ? fmt::format(" It lost {}.", lost)
                        : finding_.frame.empty() ? ""
                                                 : fmt::format(" It failed with {}.", finding_.frame)),
            fmt::format("Find the failure in the job's logs{}. Another restart will not help.",
                        lost.empty() ? "" : ", first in those of " + lost)};
  }

  const Case& now_;
  const Verdict& verdict_;
  const Finding& finding_;
  const Culprit& culprit_;
  const Evidence& evidence_;
  const Hop* victim_;
  Ratio share_;
};

// A source reads far less than it did, and tells no backlog.
bool may_fetch_slowly(const Case& now) {
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const Member& member = now.members[id];
    const WorkerFacts& worker = now.seen.workers[id];
    const bool reads_less = times(records_read(worker), kGross * kOne) <= member.usual_records;
    if (member.source && !member.receives && member.is_live() && !worker.vitals.backlog && reads_less) return true;
  }
  return false;
}

std::ptrdiff_t count_missing(const Case& now) {
  return std::ranges::count_if(now.members, [](const Member& member) { return !member.is_whole(); });
}

// Which workers have no time to spare.
std::string describe_limit(const Case& now) {
  std::map<OpId, int> full;
  int live = 0, all_full = 0;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const WorkerFacts& worker = now.seen.workers[id];
    if (!now.members[id].is_live() || worker.main_use() == nullptr) continue;
    ++live;
    if (of_window(worker.total(&WorkerSummary::busy)) < percent(75)) continue;
    ++all_full;
    ++full[worker.main_use()->op];
  }
  if (4 * all_full >= 3 * live && all_full > 0) return "it is evenly at its limit";
  if (full.empty())
    return fmt::format("it goes as fast as its steps allow, with its critical path in {}", where_time_went(now));
  const auto [op, workers] = *std::ranges::max_element(full, {}, [](const auto& entry) { return entry.second; });
  return fmt::format("it is at the limit of its {} stage", op_phrase(now.seen.ops[op]));
}

}  // namespace

Words describe(const Case& now, const Verdict& verdict, const Finding& finding, std::span<const Hop> chain) {
  Words words = Writer(now, verdict, finding, chain).write();
  const bool is_verdict = !verdict.findings.empty() && &finding == verdict.findings.data();
  if (is_verdict && verdict.fading && verdict.next.incident.windows > 2 && now.span == 1 &&
      !verdict.symptom.is_slower()) {
    words.text = "This may be over, since the latest window did not show it. " + words.text;
    words.advice = "Wait for the next report before you act.";
  }
  return words;
}

bool is_saturated(const Case& now) {
  Nanos reading = 0;  // on the path
  for (const auto& [account, charge] : now.path.charges) {
    if (account.activity == Activity::run && now.is_input(account.subject, now.seen.ops.at(account.object)))
      reading += charge.time;
  }
  if (2 * reading > now.active) return false;
  std::map<OpId, std::vector<Ratio>> stages;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const OpUse* use = now.seen.workers[id].main_use();
    if (use != nullptr && now.members[id].is_live()) stages[use->op].push_back(now.members[id].busy);
  }
  const auto is_full = [](const auto& stage) { return stage.second.size() > 1 && median(stage.second) >= kFlatOut; };
  return now.is_flat_out() || std::ranges::any_of(stages, is_full);
}

bool is_unknown(const Verdict& verdict) { return verdict.health != Verdict::Health::fine; }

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
  const std::ptrdiff_t missing = count_missing(now);
  const std::string lacking = fmt::format("{} of {} workers", missing, now.members.size());
  if (verdict.symptom.in_doubt && !now.is_blind()) {
    return {
        "The job sends under half of what it did. It marks no outputs and goes through phases, so that may be a fault "
        "or its next phase.",
        "Restart nothing on this evidence. Marking outputs, or counting records, would tell the two apart."};
  }
  if (verdict.health == Verdict::Health::unknown) {
    if (missing > 0) {
      return {fmt::format("Too much is missing to tell: events are lacking from {}.", lacking),
              "Restart nothing on this evidence. Check that the missing workers are running and can reach holdup."};
    }
    return {"Too much is missing to tell: the critical path leads to messages whose sends were not recorded.",
            "Restart nothing on this evidence. Check that each send and its receive record the same channel and seq."};
  }
  const std::string caveat =
      missing > 0 ? fmt::format(" Events are lacking from {}, so this may not be the whole story.", lacking) : "";
  if (std::ranges::none_of(now.members, &Member::is_alive))
    return {"No worker is running." + caveat, "There is nothing to fix."};
  if (is_unknown(verdict) || verdict.symptom.harm >= kAlike) {
    return {fmt::format("{} Nothing is known to be the cause yet.{}", describe_symptom(verdict), caveat),
            "Wait for the next report before you act."};
  }
  if (verdict.next.climb.is_rising()) {
    return {"The job's backlog is growing, and it is too soon to say whether that will last." + caveat,
            "Wait for the next report before you act."};
  }
  if (missing > 0 || !now.seen.spec.refused.empty() || now.seen.spec.given_up) {
    return {"No fault shows in the events that arrived." + caveat,
            "Find out why events are missing, before you take this for an all-clear."};
  }
  if (is_saturated(now)) {
    return {fmt::format("No one thing holds the job up: {}.", describe_limit(now)),
            "A restart will not help. To go faster it needs more workers or cheaper operators."};
  }
  if (times(verdict.symptom.throughput.value_or(kOne), kGross) <= kOne && may_fetch_slowly(now)) {
    return {fmt::format("No fault shows in the job, but its sources give less: throughput is {} of its usual.",
                        in_percent(*verdict.symptom.throughput)),
            "Check whether input is piling up. Sources that tell no backlog look the same whether they have less to "
            "read or are slow to fetch it."};
  }
  return {"Nothing holds the job up: it keeps up with its input.", "There is nothing to fix."};
}

std::string describe_symptom(const Verdict& verdict) {
  const Symptom& symptom = verdict.symptom;
  if (!symptom.halted.empty())
    return fmt::format("{} has made no progress for {}.", symptom.stopped ? "The job" : "Part of the job",
                       duration(symptom.halted_for));
  std::vector<std::string> parts;
  if (symptom.throughput)
    parts.push_back(fmt::format("throughput is {} of its usual", in_percent(*symptom.throughput)));
  if (symptom.latency) parts.push_back(fmt::format("latency is {} its usual", factor(*symptom.latency, kOne)));
  if (parts.empty()) return "The job's speed cannot be compared with its past in this window.";
  return fmt::format("The job's {}.", fmt::join(parts, ", and its "));
}

std::string label_of(const Case& now, const Finding& finding) {
  const Culprit& culprit = finding.culprit;
  if (culprit.kind == Trouble::unexplained) return "the whole job";
  if (!culprit.op.empty()) return fmt::format("the {} stage", op_phrase(culprit.op));
  if (culprit.to != kNobody)
    return fmt::format("the link from {} to {}", worker_name(now, culprit.worker), worker_name(now, culprit.to));
  if (culprit.is_link()) return fmt::format("the way from {} to {}", culprit.host, culprit.to_host);
  std::string who = culprit.worker != kNobody ? worker_name(now, culprit.worker) : place(culprit.process, culprit.host);
  if (who.empty()) return "the whole job";
  if (finding.op.empty() && !culprit.in_network()) return who;
  if (culprit.in_network()) return "the network of " + who;
  return fmt::format(fmt::runtime(culprit.kind == Trouble::skew ? "{}'s load in {}" : "{}'s {}"), who,
                     op_phrase(finding.op));
}

}  // namespace holdup::analysis
