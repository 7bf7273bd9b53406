// /api/v1/jobs: how every job is doing, and whether its latest report still stands for the present.
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "api/cell_routes.hpp"
#include "api/index.hpp"
#include "api/routes.hpp"
#include "api/words.hpp"
#include "base/parse.hpp"

namespace holdup::api {
namespace {

std::string awaited_workers(Services& services, const peer::JobState& job) {
  const std::size_t count = job.waiting_for_workers.size();
  if (count == job.workers && count > 1) return fmt::format("events from all {} workers", count);
  std::vector<std::string> numbers;
  numbers.reserve(count);
  for (const WorkerId worker : job.waiting_for_workers) numbers.push_back(std::to_string(worker));
  const std::string places = services.places.of_awaited(services.backend.reports(), job);
  return fmt::format("events from worker{} {}{}", count > 1 ? "s" : "", some_of(numbers),
                     places.empty() ? "" : fmt::format(" ({})", places));
}

std::string some_peers(const std::vector<std::string>& peers) {
  return fmt::format("peer{} {}", peers.size() > 1 ? "s" : "", some_of(peers));
}

void add_answer(Json& job, const IncidentLog& history) {
  const Summary& latest = history.latest();
  job.update({{"generation", latest.generation},
              {"workers", latest.workers},
              {"kind", latest.kind},
              {"complete", latest.complete},
              {"missing", latest.missing},
              {"silent", latest.is_silent},
              {"vanished", latest.has_vanished},
              {"failed", latest.has_failed()},
              {"ended", latest.is_terminated}});
  if (history.last_heard() != 0) job["last_heard"] = history.last_heard();
  if (!latest.health.state.empty()) job["health"] = latest.health.state;
  if (latest.against.has_objectives()) job["breached"] = latest.against.is_breached();
  if (!latest.against.labels.empty()) job["labels"] = latest.against.labels;
  if (!is_finding(latest.kind)) return;
  job.update({{"culprit", latest.culprit}, {"standing", !latest.has_fault()}, {"confirmed", !latest.is_lead}});
}

// Anyone may call under a job's name, so this is told only of a job that lacks events.
void add_refusal(Json& job, const std::string& name, const peer::Status& status) {
  const auto named = status.refused_jobs.find(name), unnamed = status.refused_jobs.find("");
  if (named != status.refused_jobs.end() && (!job.value("complete", true) || job.at("overdue") || !job.at("running"))) {
    job["refused"] = "The cluster refuses a process of this job " + named->second + ".";
  } else if (unnamed != status.refused_jobs.end() && job.value("vanished", false)) {
    job["refused"] = "The cluster refuses a caller, which may be this job, " + unnamed->second + ".";
  }
}

}  // namespace

// A paced job may begin ahead of the clock, but only a clock that went back leaves the planned windows ahead.
Nanos set_back_by(const peer::JobState& job, const peer::Status& status) {
  const WindowId passed = std::max(job.published, std::min(job.reported_through(), status.planned - 1));
  return is_ahead(passed, status.time) ? -report_age(passed, status.time) : 0;
}

bool lacks_room(const peer::JobState& job, Nanos now) {
  const WindowId sealed = std::max(job.sealed, job.reported_through());
  return job.running && job.no_room_on.size() >= 2 && report_age(sealed, now) > kOverdueAfter;
}

std::string waiting_for(const Call& call, const peer::JobState& job) {
  if (!call.status.ready) return "this peer, which is not ready: " + call.status.why_not_ready;
  if (set_back_by(job, call.status) > 0) return "the peers' clocks, which have gone back";
  if (job.sealed > job.published && !lacks_room(job, call.status.time)) return "the peers to analyse its events";
  if (!job.no_room_on.empty()) return "room for its events on " + some_peers(job.no_room_on);
  std::vector<std::string> parts;
  if (!job.waiting_for_workers.empty()) parts.push_back(awaited_workers(call.services, job));
  if (!job.waiting_for_peers.empty()) parts.push_back(some_peers(job.waiting_for_peers));
  if (parts.empty() && job.waiting_for_returns) return "the grace in which further workers may join";
  return parts.empty() ? "the peers to collect its events" : fmt::format("{}", fmt::join(parts, " and "));
}

namespace {

using Entries = RemoteJobs::Entries;
using JobFilter = std::function<bool(const std::string&)>;

Entries own_entries(const Call& call, const JobFilter& wanted) {
  const Nanos now = call.status.time;
  std::map<std::string, Json> jobs;
  std::set<std::string> on_time, behind;
  const auto entry = [&](const std::string& job) -> Json& {
    const Json blank{{"job", job},     {"running", false}, {"fresh", false}, {"overdue", false},
                     {"ended", false}, {"first", nullptr}, {"last", nullptr}};
    return jobs.try_emplace(job, blank).first->second;
  };
  for (const store::ReportStore::Range& range : call.services.backend.reports().jobs()) {
    if (!wanted(range.job) || !call.status.serves(range.job)) continue;
    if (call.services.remote_jobs.has_listed_after(range.job, range.last)) {
      behind.insert(range.job);
      continue;
    }
    Json& job = entry(range.job);
    job.update({{"fresh", is_fresh(range.last, now)}, {"first", range.first}, {"last", range.last}});
    const bool is_advancing = call.services.index.is_advancing(range) || report_age(range.last, now) <= kOverdueAfter;
    if (is_advancing && is_fresh(range.last, now)) on_time.insert(range.job);
    call.services.index.read(range.job, std::max(range.first, range.last - 1), std::chrono::milliseconds(0),
                             [&](const IncidentLog& history) { add_answer(job, history); });
  }
  for (const peer::JobState& known : call.status.jobs) {
    if (!wanted(known.job)) continue;
    peer::JobState state = known;
    Json& job = entry(state.job);
    // The windows after a job's end, or after it has been given up as silent, are sealed too, but have no reports.
    const bool is_gone = state.departed || (job.value("silent", false) && state.waiting_for_returns);
    const bool is_winding_up = is_gone && job.value("generation", 0U) == state.generation;
    const bool has_no_report_of_its_own = state.reported_through() > state.published && !is_winding_up;
    if (call.has_aged_out(state.job)) job.update({{"aged_out", true}, {"aged_out_through", state.published}});
    if (!call.status.serves(state.job) || behind.contains(state.job)) {
      job.update({{"overdue", state.running}, {"waiting_for", "the peers that keep its reports"}});
    } else if (state.running && (has_no_report_of_its_own || !on_time.contains(state.job) || lacks_room(state, now))) {
      if (call.status.ready && state.sealed <= state.published)
        state = call.services.lookout.complete(std::move(state), call.status);
      // Waiting out the grace is no delay, and the latest report then still stands.
      const bool is_due_later = (state.waiting_for_returns || state.departed) && !lacks_room(state, now) &&
                                !is_stale(state.reported_through(), now) && set_back_by(state, call.status) == 0;
      job["starting"] = has_no_report_of_its_own && (is_due_later || report_age(state.next, now) <= kOverdueAfter);
      if (has_no_report_of_its_own || !is_due_later)
        job.update({{"overdue", true}, {"waiting_for", waiting_for(call, state)}});
    }
    job["ended"] = state.departed || (job["ended"] && !has_no_report_of_its_own);
    job.update({{"running", state.running},
                {"generation", state.generation},
                {"workers", state.workers},
                {"waiting_for_workers", state.waiting_for_workers},
                {"waiting_for_peers", state.waiting_for_peers}});
  }
  for (auto& [name, job] : jobs) add_refusal(job, name, call.status);
  const cluster::Admission& admission = *call.status.admission;
  for (const auto& [name, waited] : admission.refused) {
    if (!wanted(name)) continue;
    // How its last launch ended says nothing of this one.
    entry(name).erase("breached");
    entry(name).update({{"admitted", false},
                        {"fresh", false},
                        {"ended", false},
                        {"failed", false},
                        {"silent", false},
                        {"vanished", false},
                        {"refused", fmt::format("The cluster has had no room for this job for {} s, because {}.",
                                                waited / kSecond, admission.reason)}});
  }
  return jobs;
}

Entries entries_of_groups(const Call& call, const std::string& numbers) {
  const cluster::Keeping& keeping = *call.status.keeping;
  std::set<std::size_t> groups;
  for (const std::string_view text : split(numbers, ',')) {
    const std::size_t group = *Request{.query = {{"groups", std::string(text)}}}.number("groups");
    if (group >= keeping.groups.size() || !keeping.groups[group].is_served_by(call.status.self))
      throw Refusal(Code::unavailable, fmt::format("this peer does not keep the reports of group {}", group));
    groups.insert(group);
  }
  if (groups.empty()) return {};
  return own_entries(call, [&](const std::string& job) { return groups.contains(keeping.number_of(job)); });
}

Entries entries(const Call& call) {
  if (!call.job.empty()) return own_entries(call, [&](const std::string& job) { return job == call.job; });
  if (const auto groups = call.request.query.find("groups"); groups != call.request.query.end())
    return entries_of_groups(call, groups->second);
  Entries all = *call.services.remote_jobs.get(call.status);
  all.merge(own_entries(call, [&](const std::string& job) { return !all.contains(job); }));
  return all;
}

}  // namespace

Response get_jobs(const Call& call) {
  const Nanos now = call.status.time;
  Json list = Json::array();
  for (auto& [name, job] : entries(call)) list.push_back(std::move(job));
  Json body{{"jobs", std::move(list)}, {"time_ms", now / kMillisecond}, {"ready", call.status.ready}};
  add_cells_to_jobs(call, body);
  return json_response(body);
}

}  // namespace holdup::api
