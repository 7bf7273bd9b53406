#include "analysis/report/changes.hpp"

#include <fmt/format.h>

#include "analysis/judge/verdict.hpp"
#include "analysis/report/json.hpp"
#include "analysis/report/json_writer.hpp"

namespace holdup::analysis {
namespace {

// A job takes up to about this long to start, and a fault a few steps more to be found.
WindowId settling_windows(const Case& now) { return 20 + WindowId{3} * now.span; }

std::string change_phrase(const Change& change) {
  if (change.kind == "rescale") return fmt::format("the rescale from {} to {} workers", change.from, change.to);
  if (change.kind != "deploy") return "the job's relaunch";
  return fmt::format("the deploy of {}{}", change.to, change.from.empty() ? "" : ", which replaced " + change.from);
}

}  // namespace

Deployment follow_deployment(Deployment before, const WindowSpec& spec, WindowId since, bool relaunched,
                             std::size_t workers) {
  if (!spec.version.empty() && spec.version != before.version)
    return {spec.version, {"deploy", std::move(before.version), spec.version}};
  if (relaunched && !spec.is_elastic() && spec.workers != workers)
    return {spec.version, {"rescale", std::to_string(workers), std::to_string(spec.workers)}};
  if (relaunched) return {spec.version, {"relaunch"}};
  before.last_change.windows_ago = bounded(before.last_change.windows_ago) + bounded(since);
  return before;
}

Deployment with_scaling(Deployment deployment, const Case& now, const Verdict& verdict) {
  const int from = now.before.elastic.size, to = verdict.next.elastic.size;
  Change& last = deployment.last_change;
  const bool is_starting = !last.kind.empty() && last.kind != "rescale" && last.windows_ago <= settling_windows(now);
  if (verdict.next.elastic.since_scaled == 0 && from != to && from > 0 && !is_starting)
    last = {"rescale", std::to_string(from), std::to_string(to)};
  return deployment;
}

void write_deployment(const Deployment& deployment, JsonWriter& json) {
  json.string_if_any("job_version", deployment.version);
  const Change& change = deployment.last_change;
  if (change.kind.empty()) return;
  json.open_object("last_change");
  json.string("kind", change.kind);
  json.string_if_any("from", change.from);
  json.string_if_any("to", change.to);
  json.number("windows_ago", change.windows_ago);
  json.close_object();
}

Json with_beginning(Json json, const Case& now, const Verdict& verdict, const Change& change) {
  const Incident& incident = verdict.next.incident;
  if (change.kind.empty() || verdict.findings.empty()) return json;
  // An incident of a launch's first seconds may be standing, though the job is known to have been quicker before.
  const Evidence& evidence = verdict.findings.front().evidence;
  if (incident.standing && (evidence.like > 0 || evidence.past == 0)) return json;
  // A loss of workers is what causes a relaunch or a smaller job, and not their effect.
  const Trouble kind = verdict.findings.front().culprit.kind;
  if ((kind == Trouble::restarting || kind == Trouble::silent_worker) && change.kind != "deploy") return json;
  const WindowId after = incident.began - (now.seen.spec.window - change.windows_ago);
  if (after < 0 || after > settling_windows(now)) return json;
  json["began_with"] = change.kind;
  json["text"].get_ref<std::string&>() +=
      fmt::format(" This began {} {}.", after == 0 ? "with" : fmt::format("{} s after", after), change_phrase(change));
  if (change.kind == "deploy")
    json["advice"].get_ref<std::string&>() += " `holdup compare` shows what the deploy changed.";
  return json;
}

}  // namespace holdup::analysis
