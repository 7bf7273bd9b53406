#include "analysis/judge/cause.hpp"
#include "analysis/report/teller.hpp"
#include "analysis/slice/outside.hpp"

namespace holdup::analysis {
namespace {

constexpr const char* kNotTheJob = "Restarting the job's workers will not help.";

constexpr const char* kWorkComesBack = "A restart will not help: the work would come back.";

constexpr int kMostTimes = 100;

std::string the_others(int like) { return like == 1 ? "the other one" : fmt::format("the other {}", like); }

class WorkTeller : Teller {
 public:
  WorkTeller(const Teller& teller, std::span<const Hop> chain) : Teller(teller), victim_(find_victim(chain)) {}

  Words write() const {
    if (culprit_.kind == Trouble::slow_dependency) return slow_dependency();
    if (culprit_.kind == Trouble::slow_network) return slow_transfers();
    if (evidence_.measure == "run_us") return with_keys(uneven_work(), finding_);
    if (evidence_.measure == "burst_ms") return burst();
    if (evidence_.measure == "tasks") return too_few_tasks();
    if (culprit_.kind == Trouble::skew) return skew();
    if (culprit_.kind == Trouble::slow_operator) return slow_operator();
    return treated(culprit_.worker == kNobody ? slow_place() : with_victim(slowness()), spare_victim());
  }

 private:
  // A worker in the culprit's own process that does next to nothing only passes its messages on.
  const Hop* find_victim(std::span<const Hop> chain) const {
    if (chain.size() < 2) return nullptr;
    const Member& next = now_.members.at(chain[chain.size() - 2].worker);
    const bool relays = next.process != kNobody && next.process == now_.members.at(chain.back().worker).process &&
                        next.busy < percent(1);
    return !relays ? &chain[chain.size() - 2] : chain.size() > 2 ? &chain[chain.size() - 3] : nullptr;
  }
  const char* blocked() const {
    const Member& victim = now_.members.at(victim_->worker);
    return victim.receives || victim.groups.empty() ? "blocked on messages from" : "waiting in a collective for";
  }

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
      return fmt::format("{}{} {} is {} {}.", plain, in_frame(), who, blocked(), name(culprit_.worker));
    }
    return fmt::format("{}, {} {}, is on {} of the critical path. {}{}", who, blocked(), name(culprit_.worker),
                       in_percent(victim_->share), alone, in_frame());
  }

  // A worker cannot be left alone if it is slow itself, or shares its process with one that is.
  std::string spare_victim() const {
    if (victim_ == nullptr) return "";
    const int victim = static_cast<int>(victim_->worker), process = now_.members.at(victim).process;
    const bool is_slow = std::ranges::any_of(verdict_.slow_workers, [&](int worker) {
      return worker == victim || (process != kNobody && now_.members.at(worker).process == process);
    });
    return is_slow ? "" : fmt::format(" Leave {} alone: it is only waiting.", name(victim));
  }

  // What the deciding evidence says of the culprit's speed.
  std::string slowness() const {
    const auto usual = [&](Nanos unit) {
      return evidence_.typical == 0 ? "" : fmt::format(", where {} is usual", duration(evidence_.typical * unit));
    };
    if (evidence_.measure == "running_ms")
      return fmt::format("has not returned for {}{}", waited(), usual(kMillisecond));
    if (evidence_.measure == "looping_ms")
      return fmt::format("has gone round for {} without taking or sending a message", waited());
    if (evidence_.measure == "pause_us")
      return fmt::format("stops for {} at a time{}", duration(evidence_.value * kMicrosecond), usual(kMicrosecond));
    if (evidence_.measure == "held_percent")
      return fmt::format("is kept from running for {}% of its time, against {}% elsewhere", evidence_.value,
                         evidence_.typical);
    if (evidence_.measure == "run_us") {
      return fmt::format("takes {} on one worker after another{}", duration(evidence_.value * kMicrosecond),
                         usual(kMicrosecond));
    }
    if (evidence_.measure == "busy_percent") {
      return finding_.members == 1 && evidence_.value < 80
                 ? "runs while the others wait"
                 : fmt::format("takes {}% of its workers' time, while no other worker is more than {}% busy",
                               evidence_.value, evidence_.typical);
    }
    if (evidence_.measure == "records" || evidence_.measure == "runs")
      return fmt::format("has {} its usual {} a second", factor(evidence_.value, evidence_.past), evidence_.measure);
    if (evidence_.measure == "uneven_percent") {
      return fmt::format("has become uneven, so that the job waits {} as long for it as an average worker spends in it",
                         factor(evidence_.value, 100));
    }
    if (evidence_.measure == "work_percent") {
      // A stage that was all but idle has no usual time to speak of.
      if (evidence_.past > 0 && evidence_.value > kMostTimes * evidence_.past) return "used to take next to no time";
      return evidence_.past == 0
                 ? (split_op(finding_.op).system.empty() ? "is new to the job" : "used not to be needed")
                 : fmt::format("takes {} its usual time for each of the job's results",
                               factor(evidence_.value, evidence_.past));
    }
    const char* unit = !split_op(finding_.op).system.empty()  ? "call"
                       : evidence_.measure == "ns_per_record" ? "record"
                                                              : "run";
    // So large a factor says only that the runs were unlike, as when one of them held a long pause.
    if (const std::int64_t base = evidence_.like == 0 ? evidence_.past : evidence_.typical;
        evidence_.value / kMostTimes > base)
      return fmt::format("takes {} per {}, over {} times as long as {}", duration(evidence_.value / 1000), unit,
                         kMostTimes, evidence_.like == 0 ? "it used to" : "elsewhere");
    if (evidence_.like == 0)
      return fmt::format("takes {} longer per {} than it used to", factor(evidence_.value, evidence_.past), unit);
    return fmt::format("takes {} longer per {} than {}", factor(evidence_.value, evidence_.typical), unit,
                       culprit_.worker == kNobody ? "elsewhere" : the_others(evidence_.like));
  }

  Words treated(std::string text, const std::string& more = "") const {
    const auto [advice, restart] = treatment_of(now_, finding_, verdict_.next.incident.windows);
    return {std::move(text), advice + more, restart};
  }

  std::string slow_place() const {
    return fmt::format("The workers of {} are slow{}. Their {} {}.{}", place(culprit_.process, culprit_.host),
                       on_path(", and are"), op(), slowness(), in_frame());
  }

  std::string load() const {
    if (evidence_.measure == "blocked_percent") {
      return fmt::format(
          "keeps the workers of {} blocked for {}% of their time, though it takes records as fast as the rest",
          op_phrase(finding_.grew_in), evidence_.value);
    }
    if (evidence_.typical <= std::max<std::int64_t>(1, evidence_.value / kMostTimes)) {
      return fmt::format("gets {} {} a second, while most of {} get {}", evidence_.value / 1000, evidence_.measure,
                         the_others(evidence_.like), evidence_.typical <= 1 ? "none" : "next to none");
    }
    return fmt::format("gets {} the {} of {}", factor(evidence_.value, evidence_.typical), evidence_.measure,
                       the_others(evidence_.like));
  }

  Words skew() const {
    Words words =
        with_keys({with_victim(load()),
                   fmt::format("Look for a hot key or an uneven partition on {}.", located(now_, culprit_.worker)),
                   kWorkComesBack},
                  finding_);
    words.advice += spare_victim();
    return words;
  }

  // The excess is in some of the stage's runs, and no machine's doing.
  Words uneven_work() const {
    const std::string length = fmt::format("{}, where {} is typical", duration(evidence_.value * kMicrosecond),
                                           duration(evidence_.typical * kMicrosecond));
    if (culprit_.kind == Trouble::slow_operator) {
      return {fmt::format("{} is the limit{}: some of its runs take {}. They fall on one worker after another.",
                          stage("The"), on_path(","), length),
              fmt::format("No one machine is at fault. Look for what makes some runs of {} longer: uneven input, a "
                          "cache that misses, a collector, or other work that goes from core to core.",
                          op()),
              kNoRestart};
    }
    const std::string task =
        culprit_.partition == kNobody ? "One task" : fmt::format("Partition {}", culprit_.partition);
    const bool large = finding_.cause == Cause::more_work;
    const WorkerSummary& last = now_.seen.workers.at(finding_.witness.first).last();
    const bool uncounted = large && last.records == 0 && now_.seen.end() - last.since >= evidence_.value * kMicrosecond;
    const std::string text =
        fmt::format("{} of {} takes {}{}. {}", task, op(), length,
                    uncounted ? ", and is most likely large, though its records are not counted until it ends"
                    : large   ? ", as it has more records"
                              : "",
                    culprit_.worker == kNobody
                        ? "It is as slow on whichever worker runs it."
                        : fmt::format("It runs on {}, which is not known to be slow.", name(culprit_.worker)));
    return {text,
            fmt::format("Look for {} in the input of {}.",
                        large ? "a hot key or an uneven partition" : "large or costly records", op()),
            kWorkComesBack};
  }

  Words too_few_tasks() const {
    return {fmt::format("{} is the limit{}: it has only {} task{} for {} workers, so the rest are idle.", stage("The"),
                        on_path(","), evidence_.value, evidence_.value == 1 ? "" : "s", evidence_.typical),
            fmt::format("More workers will not help. Give {} more partitions: look for a coalesce, a window without a "
                        "key, or input that cannot be split, such as gzip files.",
                        stage()),
            kNoRestart};
  }

  Words burst() const {
    return {fmt::format("{} has a burst of work, as it has had now and then since the job began. Those last up to {}.",
                        stage("The"), duration(evidence_.typical * kMillisecond)),
            "Nothing has got worse. To smooth the bursts, stagger the windows or timers that cause them."};
  }

  // The workers that are still in the stage, if they are under half of those that have just been in it.
  std::vector<std::string> last_in_stage() const {
    const auto stage = verdict_.next.stages.find(finding_.op);
    if (stage == verdict_.next.stages.end() || verdict_.symptom.halted.empty()) return {};
    std::vector<std::string> names;
    for (const auto& [id, instance] : stage->second.instances) {
      const WorkerFacts& worker = now_.seen.workers[id];
      if (now_.seen.running_for(worker) >= kPatience && now_.seen.ops[worker.last().op] == finding_.op)
        names.push_back(name(static_cast<int>(id)));
    }
    return 2 * names.size() < stage->second.instances.size() ? names : std::vector<std::string>();
  }

  Words stragglers(std::vector<std::string> last) const {
    constexpr std::size_t kMostNames = 4;
    if (const std::size_t count = last.size(); count > kMostNames) {
      last.resize(kMostNames);
      last.back() = fmt::format("{} more", count - kMostNames + 1);
    }
    const std::string who = fmt::format("{}", fmt::join(last, ", "));
    return {fmt::format("{} is the limit{}: it {}. Most of its workers have finished it, but not {}.{}", stage("The"),
                        on_path(","), slowness(), who, in_frame()),
            fmt::format("Check {}. The events do not show whether the fault is there, or in what {} calls or is given.",
                        who, stage())};
  }

  // More work is traced upstream, to the stage whose own work has not grown but whose output has.
  Words slow_operator() const {
    if (std::vector<std::string> last = last_in_stage(); !last.empty()) return stragglers(std::move(last));
    const auto known = verdict_.next.stages.find(finding_.op);
    const bool has_others = known != verdict_.next.stages.end() && known->second.instances.size() > 1;
    const std::string alone =
        finding_.members == 1 && !has_others ? fmt::format(", which only {} runs,", name(finding_.witness.first)) : "";
    const std::string grew =
        finding_.grew_in.empty()
            ? ""
            : fmt::format(" If its input has grown, that begins with what {} puts out.", op_phrase(finding_.grew_in));
    const std::string text =
        fmt::format("{}{} is the limit{}: it {}.{}{}{}", stage("The"), alone, on_path(","), slowness(),
                    finding_.computes ? " The added time is spent computing." : "", grew, in_frame());
    if (finding_.cause != Cause::unknown && finding_.cause != Cause::more_work && finding_.members == 1)
      return treated(text);
    if (finding_.members == 1) {
      return {
          text,
          fmt::format("Make {} cheaper, check what it calls, or share it among several workers. If it used to be "
                      "quicker, check {}.",
                      op(), runner()),
          restart_helps(finding_, 0)
              ? "With one instance, an operator and its machine look alike, so you may also restart " + runner() + "."
              : ""};
    }
    if (const std::string advice = advice_for_all_machines(finding_); !advice.empty())
      return {text, advice, kNoRestart};
    if (finding_.cause == Cause::blocked || finding_.certain) {
      return {text, fmt::format("No one machine is at fault. Check what {} calls or waits for.", stage()), kNoRestart};
    }
    if (evidence_.measure == "uneven_percent")
      return {text, fmt::format("Look for what gives some runs of {} more to do than the rest.", stage()), kNoRestart};
    if (evidence_.measure == "records" || evidence_.measure == "runs")
      return {text, fmt::format("Its input has grown. If that lasts, give {} more workers.", stage()), kNoRestart};
    if (culprit_.by_design) {
      if (known != verdict_.next.stages.end() && known->second.restless) {
        return {
            text + " Its workers' speeds swing so much that a slow one, or a hot key, takes several seconds to show.",
            fmt::format("To go faster, give {} more workers, or make it cheaper.", stage())};
      }
      return {text,
              fmt::format("Nothing has got worse. To go faster, give {} more workers, or make it cheaper.", stage())};
    }
    return {text,
            fmt::format("No one machine is at fault. Look for a change in the code "
                        "or the input of {}, or give it more workers.",
                        stage()),
            kNoRestart};
  }

  Words slow_transfers() const {
    const std::string where = place(culprit_.process, culprit_.host);
    return {fmt::format("Transfers with {} are slow: the {} {}.", where, op(), slowness()),
            fmt::format("Check the network of {}, and then its disk.", where),
            "A restart helps only if it moves the work to another host."};
  }

  Words slow_dependency() const {
    const auto [waiter, system] = split_op(finding_.op);
    if (evidence_.measure == "retrying_ms") {
      return {fmt::format("The job is held up by {}: for {}, {} has gone on calling it, and has neither taken its "
                          "input nor put anything out.",
                          system, waited(), name(culprit_.worker)),
              fmt::format("Check {}, and the connections to it from {}.", system, runner()), kNotTheJob};
    }
    const std::string whose = culprit_.worker != kNobody ? " in " + located(now_, culprit_.worker)
                              : culprit_.op.empty()      ? " in " + runner()
                                                         : "";
    return {fmt::format("The job is held up by {}{}: {} {}{} {}.", system, on_path(","),
                        waiter.empty() ? "the" : fmt::format("{}'s", waiter), op(), whose, slowness()),
            fmt::format("Check {}{}.", system, whose.empty() ? "" : ", and the connections to it from " + runner()),
            kNotTheJob};
  }

  const Hop* victim_;
};

}  // namespace

Words tell_of_work(const Teller& teller, std::span<const Hop> chain) { return WorkTeller(teller, chain).write(); }

}  // namespace holdup::analysis
