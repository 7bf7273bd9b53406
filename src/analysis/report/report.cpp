#include "analysis/report/report.hpp"

#include <fmt/format.h>

#include "analysis/focus/focus.hpp"
#include "analysis/objectives/objectives.hpp"
#include "analysis/report/path_json.hpp"
#include "analysis/report/precedent.hpp"
#include "analysis/report/profile.hpp"
#include "analysis/report/suspects/ranking.hpp"
#include "analysis/report/verdict_json.hpp"
#include "analysis/report/worker_rows.hpp"
#include "analysis/window/fetches.hpp"
#include "analysis/window/muster.hpp"
#include "base/hash.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kUsualReportBytes = 24 * kKiB, kUsualRowBytes = 256;

// No path starts in waits that have not ended. If they are for a silent worker, that time was not spent on input. Nor
// is it known to have been, if too much is missing to tell.
void charge_silence(std::optional<WorkerId> named, Case& now) {
  const auto silent = std::ranges::find(now.members, Member::Absence::silent, &Member::absence);
  if (!named && (silent == now.members.end() || std::is_lt(now.missing_against_rest()))) return;
  const WorkerId worker = named.value_or(silent - now.members.begin());
  now.path.charges[{Activity::unknown, worker}].time += std::exchange(now.path.charges[{Activity::input}].time, 0);
}

void write_heading(const Case& now, JsonWriter& json) {
  const WindowSpec& spec = now.seen.spec;
  json.number("version", kReportVersion);
  json.number("engine", kEngine);
  json.string("job", spec.job);
  json.number("generation", spec.generation);
  json.number("window", spec.window);
  json.number("start_ms", window_start(spec.window) / kMillisecond);
  json.number("end_ms", now.seen.end() / kMillisecond);
  json.flag("elastic", spec.is_elastic());
  write_gaps(now, json);
  json.flag("accepted", spec.accepted);
  std::uint64_t events = 0;
  for (const WorkerId id : now.seen.ids()) events += counted_events(now.seen, id);
  json.number("events", events);
}

std::string compose(const Observation& seen, const Precedent& precedent, Verdict (*judge)(const Case&)) {
  Case job(seen, precedent.past);
  std::optional<Focus> focus;
  if (seen.workers.size() > seen.spec.focus) focus.emplace(job, precedent.focus);
  Case& now = focus ? focus->now() : job;
  Verdict verdict = judge(now);
  const Json suspects = list_suspects(now, verdict, verdict.next.suspects);
  const Finding* const finding = verdict.findings.empty() ? nullptr : &verdict.findings.front();
  const bool names_silence = finding != nullptr && finding->culprit.kind == Trouble::silent_worker;
  const std::optional<WorkerId> silent =
      names_silence ? std::optional<WorkerId>(finding->culprit.worker) : std::nullopt;
  charge_silence(silent, now);
  if (focus) charge_silence(silent ? std::optional(focus->rows()[*silent]) : std::nullopt, job);
  const Blocked blocked = find_blocked(now, finding);
  const std::vector<Hop> chain = trace_chain(now, blocked, finding, precedent.victims);
  const Deployment deployment = with_scaling(precedent.deployment, now, verdict);

  JsonWriter json(kUsualReportBytes + kUsualRowBytes * now.members.size());
  json.open_object();
  write_heading(job, json);
  write_deployment(deployment, json);
  json.tree("health", health_json(verdict));
  const ObjectivesPast objectives = write_objectives(now, verdict, precedent.objectives, json);
  json.tree("verdict", with_beginning(verdict_json(now, verdict, chain), now, verdict, deployment.last_change));
  json.tree("suspects", suspects);
  json.tree("explanation", explanation_json(now, verdict));
  write_path(now, blocked, chain, json);
  if (const Json profile = profile_json(job); !profile.is_null()) json.tree("profile", profile);
  if (focus) write_focus(job, json);
  write_workers(now, json);
  write_state(verdict.next, objectives, focus ? focus->roll(verdict.next.members) : "", json);
  json.string("previous", precedent.digest);
  json.string("digest", fmt::format("{:016x}", hash(json.text())));
  json.close_object();
  return std::move(json.text());
}

}  // namespace

// A judge's bug would strike on every peer and at every try, and so hold up all of the job's later reports. Other
// failures, such as a lack of memory, must not decide what a report says.
std::string write_report(const Observation& observed, std::string_view previous) {
  Precedent precedent = read_precedent(previous, observed.spec, observed.numbering);
  Past& past = precedent.past;
  past.input_waits.learn(observed, past.usual_read);
  std::optional<Observation> amended = with_fetches_as_input(observed, past.input_waits, past.usual_read);
  if (precedent.numbering != observed.numbering)
    amended = widened(std::move(amended).value_or(observed), precedent.numbering);
  const Observation& seen = amended ? *amended : observed;
  lend_habits(seen, precedent.focus, precedent.past.members);
  for (const auto& [number, names] : seen.last_names) {
    const std::optional<WorkerId> id = seen.numbering.index(number);
    if (id && precedent.past.members[*id].names == segment::Names()) precedent.past.members[*id].names = names;
  }
  if (seen.spec.unanalysed != Unanalysed::no) return compose(seen, precedent, abstain);
  try {
    return compose(seen, precedent, reach_verdict);
  } catch (const std::logic_error&) {
    return compose(seen, precedent, abstain);
  }
}

}  // namespace holdup::analysis
