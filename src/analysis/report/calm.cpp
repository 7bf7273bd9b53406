#include "analysis/report/calm.hpp"

#include <fmt/format.h>

#include "analysis/judge/demand.hpp"
#include "analysis/judge/doubts.hpp"
#include "analysis/judge/lag.hpp"
#include "analysis/judge/unseen_successors.hpp"
#include "analysis/report/phrases.hpp"

namespace holdup::analysis {
namespace {

std::ptrdiff_t count_missing(const Case& now) {
  return std::ranges::count_if(now.job().members, [](const Member& member) { return !member.is_whole(); });
}

// "2 of 8 workers, in tm-1 on rack4".
std::string describe_missing(const Case& now) {
  constexpr std::size_t kMostPlaces = 3;
  std::set<std::string> places;
  for (const Member& member : now.job().members) {
    if (!member.is_whole()) places.insert(place(member.names.process, member.names.host));
  }
  std::string count = fmt::format("{} of {} workers", count_missing(now), now.job().members.size());
  if (places.empty() || places.contains("") || places.size() > kMostPlaces) return count;
  return fmt::format("{}, in {}", count, fmt::join(places, " and "));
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
  if (4 * all_full >= 3 * live && all_full > 0 && (live > 1 || now.members.size() == 1))
    return "it is evenly at its limit";
  if (full.empty())
    return fmt::format("it goes as fast as its steps allow, with its critical path in {}", where_time_went(now));
  const auto [op, workers] = *std::ranges::max_element(full, {}, [](const auto& entry) { return entry.second; });
  return fmt::format("it is at the limit of {}", stage_phrase(now.seen.ops[op], "its"));
}

std::string describe_backlog(const Verdict& verdict) {
  const Incident& incident = verdict.next.incident;
  if (incident.windows > incident.unnamed && incident.finding.culprit.kind != Trouble::unexplained &&
      incident.finding.cause != Cause::more_work)
    return "the backlog that its last fault left";
  return verdict.next.flow.recovering > kLearning || !verdict.symptom.has_more_input ? "a backlog" : "a burst of input";
}

// ", which is 48% of its usual", if the input of a job that keeps up has changed markedly.
std::string describe_input(const Symptom& symptom) {
  const Ratio input = symptom.throughput.value_or(kOne);
  if (!symptom.counted || symptom.flow.drains || (input < kMarked && times(input, kMarked) > kOne)) return "";
  return fmt::format(", which is {} of its usual", in_percent(input));
}

// A fault that shows only in what was not measured would get the same all-clear.
std::string describe_measures(const Case& now, const Verdict& verdict) {
  const Symptom& symptom = verdict.symptom;
  std::vector<std::string_view> measured, unmeasured;
  (symptom.throughput ? measured : unmeasured).emplace_back("throughput");
  // A delay that few paths meet may hardly lengthen them.
  if (symptom.latency && !symptom.told_latency) measured.emplace_back("paths' length");
  (symptom.told_latency ? measured : unmeasured).emplace_back("latency");
  (now.totals.input.count > 0 && sources_without_backlog(now).empty() ? measured : unmeasured).emplace_back("backlog");
  const auto listed = [](std::span<const std::string_view> names, std::string_view word) {
    if (names.size() == 1) return std::string(names.front());
    return fmt::format("{} {} {}", fmt::join(names.first(names.size() - 1), ", "), word, names.back());
  };
  if (measured.empty())
    return "Its throughput, latency and backlog have no measure yet, so that rests on its workers alone.";
  return fmt::format("That rests on its {}{}.", listed(measured, "and"),
                     unmeasured.empty() ? "" : ", with no measure of its " + listed(unmeasured, "or"));
}

// Empty, unless a figure in the report is markedly worse than usual.
std::string describe_small_losses(const Case& now, const Symptom& symptom) {
  std::string text;
  if (symptom.drift < kOne) {
    text += fmt::format(" Its usual throughput has slipped to {} of what it was.", in_percent(symptom.drift));
  } else if (is_saturated(now) && beyond(kOne, symptom.throughput.value_or(kOne)) >= kAboutFifth) {
    text += fmt::format(" Its throughput is {} of its usual, which may be chance.", in_percent(*symptom.throughput));
  }
  if (symptom.latency_drift > kOne) {
    text += fmt::format(" Its usual latency has risen to {} what it was.", factor(symptom.latency_drift, kOne));
  } else if (symptom.latency >= kGross) {
    text += fmt::format(" Its {} is {} its usual, which more load, a flush timer or chance may account for.",
                        symptom.told_latency ? "latency" : "paths' length", factor(*symptom.latency, kOne));
  }
  return text;
}

Words describe_doubt(const Case& now, const Doubt& doubt) {
  const char* const kWait = "Wait for the next report before you act.";
  const char* const kFaultOrWork =
      "Nothing stands out, so the events cannot tell a fault from work that has grown dearer.";
  const char* const kCompare =
      "Run `holdup compare` against an earlier time. If the change is expected, run `holdup accept`.";
  switch (doubt.kind) {
    case Doubt::Kind::lost_pipeline:
      return {fmt::format("Nothing has been heard for {} from {}, or from the rest of its pipeline. No other worker "
                          "depends on those, so the events cannot tell whether they still run.",
                          duration(doubt.value), located(now, doubt.worker)),
              "Check that they are running and can reach holdup."};
    case Doubt::Kind::lost_results:
      return {fmt::format("Nothing has been heard for {} from {}, which puts out the results of its pipeline. So the "
                          "events cannot tell whether those still come.",
                          duration(doubt.value), located(now, doubt.worker)),
              "Check that it is running and can reach holdup."};
    case Doubt::Kind::later:
      return {fmt::format("The job's latency has risen by degrees to {} what it was, with no more input. {}",
                          factor(doubt.value, kOne), kFaultOrWork),
              kCompare};
    case Doubt::Kind::recurs:
      return {fmt::format("The job's last fault has kept coming back, most recently after {}. It is too soon to say "
                          "that it is over.",
                          duration(doubt.value)),
              "Ask about the last minute to see the fault."};
    case Doubt::Kind::dearer_turn:
      return {fmt::format("A record takes {} as long in {} as when the job ran that before. {}",
                          factor(doubt.value, kOne), stage_phrase(doubt.op), kFaultOrWork),
              kCompare};
    case Doubt::Kind::unanswered:
      return {fmt::format("The asynchronous requests of {} have had no answer for {}. None has had one yet, so the "
                          "events cannot tell whether their outside system hangs or always takes so long.",
                          located(now, doubt.worker), duration(doubt.value)),
              "Check the system that it calls. A restart will not help."};
    case Doubt::Kind::owes:
      return {fmt::format("{} has no task out, but work that it was given {} ago is not done. Its last runs have "
                          "failed, or its stream has left input unread.",
                          capitalised_worker(now, doubt.worker), duration(doubt.value)),
              "Look for failures in the job's log, and at the limit on a batch's size. A restart will not help."};
    case Doubt::Kind::unserved:
      return {fmt::format("{} has tasks to give out, and has waited {} for {}. That may only be slow to start.",
                          capitalised_worker(now, doubt.worker), duration(doubt.value), split_op(doubt.op).system),
              "Check that the job can reach what it waits for, and get the machines that it asks for."};
    case Doubt::Kind::held:
      return {fmt::format("{} is kept from running for {} of the time, which is more than elsewhere. It is too soon to "
                          "say whether that slows the job.",
                          capitalised_worker(now, doubt.worker), in_percent(doubt.value)),
              kWait};
    case Doubt::Kind::loses_packets:
      return {fmt::format("TCP loses {} of its packets between two of the job's hosts, which is far more than usual. "
                          "The job's pace does not show yet whether that slows it.",
                          in_percent(doubt.value)),
              kWait};
    case Doubt::Kind::drifted:
      break;
  }
  return {fmt::format("The job is flat out, and its throughput has fallen by degrees to {} of what it was. {}",
                      in_percent(doubt.value), kFaultOrWork),
          kCompare};
}

// For a job that is at work, with all of its events and no sign of harm.
Words describe_all_clear(const Case& now, const Verdict& verdict) {
  if (const Ratio throttled = ratio(of_window(now.totals.throttled), now.totals.busy);
      throttled >= kAllowance && is_saturated(now)) {
    return {
        fmt::format("No one worker stands out, but the job is throttled by its CPU quotas for {} of its time at work.",
                    in_percent(throttled)),
        "A restart will not help. To go faster it needs higher quotas."};
  }
  if (is_saturated(now)) {
    return {fmt::format("No one thing holds the job up: {}.", describe_limit(now)),
            "A restart will not help. To go faster it needs more workers or cheaper operators."};
  }
  if (verdict.next.climb.is_rising())
    return {"The job reads its input in batches, and is waiting for the next.", "Leave it as it is."};
  const std::string input = describe_input(verdict.symptom);
  if (!sources_without_backlog(now).empty()) {
    return {fmt::format("Nothing holds the job up: it keeps up with what its sources give{}.", input),
            "There is nothing to fix, unless input is piling up. Its sources tell no backlog, so one that is slow to "
            "fetch would not show."};
  }
  return {fmt::format("Nothing holds the job up: it keeps up with its input{}.", input), "There is nothing to fix."};
}

}  // namespace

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
  // Where one result is begun before the last is out, the path never pauses, though the sources wait for their input.
  const BacklogTotals& input = now.totals.input;
  const bool awaits_input =
      input.backlog < times(input.read, percent(1)) && now.totals.busy < now.totals.workers * kAlike;
  return (now.is_flat_out() && !awaits_input) || std::ranges::any_of(stages, is_full);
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
  const char* const kOverloadAdvice =
      "Restart nothing on this evidence. Give holdup more peers, or record fewer events.";
  if (now.seen.spec.unanalysed == Unanalysed::overload)
    return {"holdup is overloaded, and passed over this window. Its events are only counted.", kOverloadAdvice};
  if (now.is_silenced_by_cluster()) {
    return {fmt::format("holdup itself was away, and lacks this second's events from {}.", describe_missing(now)),
            "Restart nothing on this evidence. Later reports will tell how the job is."};
  }
  if (verdict.abstained) {
    return {"holdup could not judge this window, through a fault of its own. The path is as measured.",
            "Restart nothing on this evidence. Export the window, and send it with a bug report."};
  }
  if (now.seen.spec.shed > 0) {
    return {
        fmt::format(
            "holdup is overloaded, and analysed only {} of this second. No fault shows in that, which is no all-clear.",
            duration(kWindowLength - now.seen.spec.shed * kSliceLength)),
        kOverloadAdvice};
  }
  const std::ptrdiff_t missing = count_missing(now);
  const std::string lacking = describe_missing(now);
  if (verdict.symptom.in_doubt && !now.is_blind()) {
    return {
        "The job sends under half of what it did. It marks no outputs and goes through phases, so that may be a fault "
        "or its next phase.",
        "Restart nothing on this evidence. Marking outputs, or counting records, would tell the two apart."};
  }
  if (now.is_blind()) {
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
  if (const std::optional<PlannedUse>& work = verdict.planned) {
    return {
        fmt::format("The job is held up by work that it has marked as planned: {}, for {}{}. Its speed is not judged "
                    "meanwhile.{}",
                    work->name, duration(work->elapsed),
                    work->limit > 0 ? fmt::format(" of the {} that it may take", duration(work->limit)) : "", caveat),
        "Let it finish."};
  }
  if (verdict.next.elastic.idle)
    return {"The job is idle: it has been scaled down, and no worker has anything to do.", "Leave it as it is."};
  if (verdict.catches_up) {
    return {fmt::format("{} It is working off {}.{}", describe_symptom(verdict), describe_backlog(verdict), caveat),
            "Let it catch up. A restart would only add to the backlog."};
  }
  if (verdict.awaits_input) {
    return {"The job is in a lull, with too little input to show whether its last fault is over." + caveat,
            "Wait for its input to return before you act."};
  }
  if (const Supply& supply = verdict.next.supply; verdict.health == Verdict::Health::unknown && supply.has_fallen()) {
    return {
        fmt::format("The job's sources give {} of what they did. They tell no backlog and no timestamps, so the events "
                    "cannot tell whether they have less to read or are slow to fetch it.{}",
                    in_percent(ratio(supply.recent, supply.has_slid ? supply.level : supply.usual)), caveat),
        "Check whether input is piling up, as it does if they are slow to fetch. If it is not, run `holdup accept`."};
  }
  if (verdict.next.event_time.slipping >= kRateSteps && verdict.health == Verdict::Health::unknown) {
    return {
        "The job's event time is falling behind the clock, and it is too soon to say whether that will last." + caveat,
        "Wait for the next report before you act."};
  }
  const bool backlog_grows =
      verdict.next.climb.is_in_doubt() || (verdict.may_fall_behind && verdict.health == Verdict::Health::unknown);
  if (const int ended = count_ended_receivers(now); ended > 0 && !backlog_grows && !verdict.symptom.is_slower()) {
    return {
        fmt::format("The job sends to {} worker{} that had ended, and the events cannot tell whether anything receives "
                    "those messages.{}",
                    ended, ended == 1 ? "" : "s", caveat),
        "If the job has restarted a process, check that the new one is running and can reach holdup."};
  }
  if (verdict.health == Verdict::Health::unknown && !backlog_grows) {
    if (const std::optional<Doubt> doubt = find_doubt(now, verdict)) {
      Words words = describe_doubt(now, *doubt);
      words.text += caveat;
      return words;
    }
  }
  if (is_unknown(verdict) && !backlog_grows) {
    return {fmt::format("{} Nothing is known to be the cause yet.{}", describe_symptom(verdict), caveat),
            "Wait for the next report before you act."};
  }
  if (verdict.symptom.harm >= kAlike && !is_unknown(verdict)) {
    return {"No fault shows. The job was slower in this window, but too briefly to tell that from chance." + caveat,
            "Wait for the next report before you act."};
  }
  if (backlog_grows || (verdict.next.climb.is_rising() && !verdict.next.climb.is_next_batch())) {
    return {"The job's backlog is growing, and it is too soon to say whether that will last." + caveat,
            "Wait for the next report before you act."};
  }
  if (missing > 0 || !now.seen.spec.refused.empty() || now.seen.spec.given_up) {
    return {"No fault shows in the events that arrived." + caveat,
            "Find out why events are missing, before you take this for an all-clear."};
  }
  if (const auto gone = std::ranges::count_if(now.job().members, [](const Member& m) { return m.written_off > 0; })) {
    return {fmt::format("No fault shows. The job has carried on without {} worker{} whose last events are lacking.",
                        gone, gone == 1 ? "" : "s"),
            "If that was not meant, find out from the job's logs why they stopped."};
  }
  if (is_at_rest(now))
    return {"The job has done all that it was given, and waits for more.", "There is nothing to fix."};
  Words words = describe_all_clear(now, verdict);
  words.text += describe_small_losses(now, verdict.symptom) + " " + describe_measures(now, verdict);
  return words;
}

}  // namespace holdup::analysis
