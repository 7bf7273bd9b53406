// /metrics, in Prometheus's text format. No label names a worker, except that of a job's one current culprit.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "api/client.hpp"
#include "api/credential_health.hpp"
#include "api/index.hpp"
#include "api/pinner.hpp"
#include "api/routes.hpp"
#include "api/words.hpp"
#include "peer/margin.hpp"

namespace holdup::api {
namespace {

// Short, because with many jobs to index a scrape must still end in time.
constexpr auto kScrapePatience = std::chrono::milliseconds(20);
constexpr auto kWholeScrapePatience = std::chrono::seconds(2);

constexpr std::size_t kMostSeriesOfAJob = 72;

using Labels = std::vector<std::pair<std::string_view, std::string>>;

std::string escaped(std::string_view text) {
  std::string result;
  for (const char byte : printable(text)) {
    if (byte == '\\' || byte == '"') result += '\\';
    result += byte;
  }
  return result;
}

// Groups samples by their metric, as the format requires.
class Exposition {
 public:
  void gauge(const std::string& name, std::string_view help, double value, const Labels& labels = {}) {
    add(name, "gauge", help, value, labels);
  }
  void counter(const peer::Counter& counter) {
    const std::string name = counter.name.ends_with("_total") ? counter.name : counter.name + "_total";
    add(name, "counter", counter.help, static_cast<double>(counter.value), {});
  }
  std::size_t size() const { return size_; }
  std::string text() const {
    std::string text;
    for (const auto& [name, family] : families_) text += family;
    return text;
  }

 private:
  void add(const std::string& name, std::string_view type, std::string_view help, double value, const Labels& labels) {
    std::string& family = families_[name];
    if (family.empty()) family = fmt::format("# HELP holdup_{0} {1}\n# TYPE holdup_{0} {2}\n", name, help, type);
    std::vector<std::string> pairs;
    for (const auto& [label, text] : labels) pairs.push_back(fmt::format("{}=\"{}\"", label, escaped(text)));
    const std::string braces = pairs.empty() ? "" : fmt::format("{{{}}}", fmt::join(pairs, ","));
    family += fmt::format("holdup_{}{} {}\n", name, braces, value);
    ++size_;
  }

  std::map<std::string, std::string> families_;
  std::size_t size_ = 0;
};

double seconds(Nanos duration) { return static_cast<double>(duration) / kSecond; }

void add_peer(Exposition& out, const peer::Status& status, const Services& services) {
  out.gauge("ready", "Whether this peer has caught up.", status.ready);
  out.gauge("repairing", "Whether second copies of raw events are being restored.", status.repairing);
  // Each peer counts those of its own cell.
  const Labels cell = status.cells.own == 0 ? Labels{} : Labels{{"cell", std::to_string(status.cells.own)}};
  out.gauge("cells", "Cells in the cluster.", status.cells.others.size() + 1);
  out.gauge("cells_lost", "Other cells that do not answer this peer. Their jobs have no metrics.",
            std::ranges::count_if(status.cells.others, &cluster::CellState::is_lost));
  const peer::Margin margin = peer::margin_of(status);
  out.gauge("survives_peers", "How many peers could fail at once just now, at no cost.", margin.peers);
  out.gauge("survives_zone", "Whether any one zone could be lost just now, at no cost.", margin.zone);
  out.gauge("peers_full", "Peers whose disks are full.",
            std::ranges::count(status.peers, true, &peer::PeerState::disk_full), cell);
  out.gauge("peers", "Peers in the cluster, or in this peer's cell.", status.peers.size(), cell);
  out.gauge("peers_ready", "Peers that answer this one and have caught up.",
            std::ranges::count_if(status.peers, [](const peer::PeerState& peer) { return peer.live && peer.ready; }),
            cell);
  out.gauge("refused_jobs", "Jobs that the cluster has no room for.", status.admission->refused.size(), cell);
  if (const auto room = status.admission->room)
    out.gauge("room_for_jobs", "About how many more jobs of eight workers the cluster would admit.", *room, cell);
  const auto disk = [&](const char* data, std::uint64_t bytes, std::uint64_t budget) {
    out.gauge("disk_bytes", "Bytes that this peer keeps.", bytes, {{"data", data}});
    out.gauge("disk_budget_bytes", "Bytes that this peer may keep.", budget, {{"data", data}});
  };
  disk("segments", status.segment_bytes, status.segment_budget_bytes);
  disk("reports", status.report_bytes, status.report_budget_bytes);
  const PinStore::Usage pins = services.pins.usage();
  disk("incidents", pins.bytes, pins.budget_bytes);
  out.counter({"unpinned_incidents", "Incidents whose events this peer should have kept and could not.",
               services.pinner.failures()});
  out.gauge("retained_seconds", "The age of this peer's oldest raw events.", seconds(status.retained));
  const auto health =
      services.credentials ? health_of(*services.credentials, status.self, std::time(nullptr)) : CredentialHealth();
  if (services.credentials) {
    out.gauge("certificate_expiry_timestamp_seconds", "When this peer's certificate, or its authority, expires.",
              health.expires_at);
  }
  out.gauge("credentials_problem", "1 if this peer's certificate expires soon, or its new credentials are unusable.",
            !health.problem.empty());
  for (const peer::Counter& counter : status.counters) out.counter(counter);
}

void add_answer(Exposition& out, const std::string& job, const Summary& latest) {
  const Labels labels{{"job_name", job}};
  out.gauge("workers", "Workers in the job's latest report.", latest.workers, labels);
  out.gauge("missing_workers", "Workers whose events the latest report lacks.", latest.missing, labels);
  out.gauge("window_events", "Events in the latest report's window.", latest.events, labels);
  for (const std::string_view kind : kVerdictKinds) {
    out.gauge("verdict", "1 for the latest report's kind of verdict.", kind == latest.kind,
              {{"job_name", job}, {"kind", std::string(kind)}});
  }
  for (std::size_t kind = 0; kind < kPathKinds.size(); ++kind) {
    out.gauge("path_share_ratio", "The critical path's share by kind of activity.", latest.shares[kind],
              {{"job_name", job}, {"kind", std::string(kPathKinds[kind])}});
  }
}

// As many as fit before `out` has `full` series.
void add_operators(Exposition& out, const std::string& job, const Summary& latest, std::size_t full) {
  for (const OperatorFigures& each : latest.operators) {
    if (out.size() + (each.ns_per_record < 0 ? 2 : 4) > full) return;
    const Labels labels{{"job_name", job}, {"op", each.op}};
    out.gauge("operator_path_share_ratio", "The operator's share of the critical path.", each.share, labels);
    out.gauge("operator_busy_ratio", "The mean part of their time that its workers spent in it.", each.busy, labels);
    if (each.ns_per_record < 0) continue;
    out.gauge("operator_window_records", "The operator's records in the latest window.", each.records, labels);
    out.gauge("operator_record_seconds", "The operator's mean time for a record.", each.ns_per_record / kSecond,
              labels);
  }
}

void add_health(Exposition& out, const std::string& job, const Health& health) {
  for (const std::string_view state : kHealthStates) {
    out.gauge("health", "1 for the job's state in the latest report.",
              state == (health.state.empty() ? "unknown" : health.state),
              {{"job_name", job}, {"state", std::string(state)}});
  }
  const auto if_known = [&](const char* name, const char* help, double value) {
    if (value >= 0) out.gauge(name, help, std::round(value * 1e4) / 1e4, {{"job_name", job}});
  };
  if_known("throughput_ratio", "The job's throughput, over its usual.", health.throughput);
  if_known("latency_ratio", "The job's latency, over its usual.", health.latency);
  if_known("since_output_seconds", "Time since the job's last output.", health.since_output_ms / 1e3);
}

void add_measures(Exposition& out, const std::string& job, const Summary& latest) {
  const auto if_measured = [&](const char* name, const char* help, const char* measure) {
    if (const auto found = latest.against.measures.find(measure); found != latest.against.measures.end())
      out.gauge(name, help, found->second, {{"job_name", job}});
  };
  if_measured("latency_seconds", "The time from the job's input to its results.", "latency");
  if_measured("backlog_records", "The input that the job has left unread.", "backlog");
  if_measured("records_per_second", "The job's throughput, over whole steps.", "throughput");
  if (latest.against.has_objectives())
    if_measured("since_progress_seconds", "For how long a job with objectives has made no progress.", "progress");
  if_measured("checkpoint_upload_seconds", "The age of the job's oldest part of a checkpoint that is not yet stored.",
              "checkpoint_upload");
  out.gauge("failed_checkpoints", "How many of the job's checkpoints have failed in a row.",
            latest.health.failed_checkpoints, {{"job_name", job}});
  for (const ObjectiveState& each : latest.against.objectives) {
    const Labels labels{{"job_name", job}, {"objective", each.name}};
    out.gauge("objective_limit", "The objective's limit, in the unit of its measure.", each.limit, labels);
    if (!each.is_measured && !each.is_breached) continue;
    out.gauge("objective_met", "1 if the objective is met, and 0 if it is breached or can no longer be measured.",
              each.is_met(), labels);
  }
}

// These outlast the job's reports.
void add_harm(Exposition& out, const std::string& job, const IncidentLog& history, Nanos now, bool is_running) {
  const Summary& latest = history.latest();
  Labels labels{{"job_name", job}};
  out.gauge("harmed_seconds", "For how long the job has been harmed in its present spell of trouble, or 0.",
            history.harm().seconds(now, is_running), labels);
  out.gauge("vanished", "1 if the job has gone silent, and nothing says that it failed or should be running.",
            latest.has_vanished, labels);
  out.gauge("silent", "1 if every worker has gone silent without ending.", latest.is_silent, labels);
  if (latest.against.has_objectives()) {
    out.gauge("objectives_for_seconds", "How long a breach of the job's objectives must last to page.",
              latest.against.for_windows, labels);
  }
  if (const auto page = history.harm().page(now, is_running)) {
    out.gauge("paging_seconds", "For how long the job has been harmed, once that should page.", page->seconds,
              {{"job_name", job}, {"kind", page->kind}, {"host", page->host}});
  }
  labels.insert(labels.end(), latest.against.labels.begin(), latest.against.labels.end());
  if (labels.size() > 1) out.gauge("job_labels", "1, with the labels that the job has given itself.", 1, labels);
}

// Of the open incidents, the longest that is standing and the longest that is not.
void add_incidents(Exposition& out, const std::string& job, const IncidentLog& history, const std::string& page) {
  const WindowId latest = history.latest().window;
  std::vector<Incident> open =
      history.incidents({latest - Incident::kMaxGapWindows + 1, latest}, 2 * Incident::kMaxGapWindows);
  std::ranges::stable_sort(open, std::greater(), &Incident::findings);
  const auto labels = [&](const Incident& incident) {
    return Labels{{"job_name", job},
                  {"kind", incident.last.kind},
                  {"culprit", incident.last.culprit},
                  {"host", incident.last.host()}};
  };
  if (const auto standing = std::ranges::find(open, true, &Incident::standing); standing != open.end()) {
    out.gauge("standing_finding", "1 for what has limited the job since it began.", 1, labels(*standing));
  }
  const auto fault = std::ranges::find(open, false, &Incident::standing);
  if (fault == open.end()) return;
  out.gauge("incident_seconds", "How long the job's open incident has lasted.",
            seconds((fault->windows.to + 1 - fault->windows.from) * kWindowLength), labels(*fault));
  out.gauge("incident_lead", "1 while the finding of the job's open incident is not confirmed.", fault->last.is_lead,
            {{"job_name", job}});
  if (const std::string cause = Json::parse(fault->last.verdict).value("cause", ""); !cause.empty()) {
    out.gauge("incident_cause", "1 for the cause of the job's open incident.", 1,
              {{"job_name", job}, {"cause", cause}});
  }
  if (const Json verdict = Json::parse(fault->last.verdict); !fault->last.is_lead) {
    out.gauge("incident_advice", "1 for what to do about the job's open incident, once it is confirmed.", 1,
              {{"job_name", job},
               {"op", verdict.value("op", "")},
               {"advice", verdict.value("advice", "")},
               {"link", fmt::format("{}/#job={}&at={}", page, percent_encode(job), fault->windows.from)}});
  }
  if (fault->lost_ms) {
    out.gauge("incident_lost_seconds", "The job time that its open incident has cost.",
              seconds(*fault->lost_ms * kMillisecond), {{"job_name", job}});
  }
}

void add_latest(Exposition& out, const Call& call, const std::string& job, const IncidentLog& history,
                std::size_t full) {
  add_answer(out, job, history.latest());
  add_health(out, job, history.latest().health);
  add_incidents(out, job, history, peer_url(call.status.self, call.services.credentials.has_value()));
  add_measures(out, job, history.latest());
  if (!call.status.keeping->is_fleet() || history.latest().has_fault()) add_operators(out, job, history.latest(), full);
}

// Returns the jobs that it has told of, in place of their old reports. The other peers go on telling of those.
std::set<std::string> add_present(Exposition& out, const Call& call) {
  std::set<std::string> told;
  call.services.backend.present->read(call.status.time, [&](const std::string& job, const IncidentLog& answers) {
    const peer::JobState* state = call.status.job(job);
    if (state == nullptr || is_fresh(state->reported_through(), call.status.time)) return;
    const std::size_t full = out.size() + kMostSeriesOfAJob - 1;
    add_harm(out, job, answers, call.status.time, true);
    add_latest(out, call, job, answers, full);
    told.insert(job);
  });
  return told;
}

void add_job(Exposition& out, const Call& call, const store::ReportStore::Range& range,
             std::chrono::steady_clock::time_point patient_until) {
  const peer::Status& status = call.status;
  const peer::JobState* state = status.job(range.job);
  const bool is_running = state != nullptr && state->running;
  // The harm must be seen to end, so it is given for a while after the job has gone.
  if (!is_running && window_at(status.time) - range.last > HarmClock::kDownWindows + HarmClock::kRecoveryWindows)
    return;
  const std::size_t full = out.size() + kMostSeriesOfAJob - 1;  // the age of its report is one
  const auto patience = std::chrono::steady_clock::now() < patient_until ? kScrapePatience : kScrapePatience * 0;
  call.services.index.read(range.job, std::max(range.first, range.last - 1), patience, [&](const IncidentLog& history) {
    // A peer that is cut off would hold the alert for ever.
    if (status.ready) {
      // The harm of the last run ages until a new one begins, as that one's first report will count it.
      const bool goes_on = is_running && state->generation == history.latest().generation;
      const Nanos idle_until = is_running ? window_start(state->reported_through() + 1) : status.time;
      add_harm(out, range.job, history, idle_until, goes_on);
    }
    // An old answer is left out, so that it cannot pass for a current one.
    if (!is_fresh(range.last, status.time)) return;
    add_latest(out, call, range.job, history, full);
  });
}

// A job all of whose keepers are away must still be seen to be late.
bool tells_age_of(const peer::Status& status, const std::string& job) {
  if (status.serves(job)) return true;
  const cluster::Keeping::Group& group = status.keeping->group_of(job);
  return std::ranges::none_of(
      status.peers, [&](const peer::PeerState& peer) { return peer.ready && group.is_served_by(peer.address); });
}

}  // namespace

Response get_metrics(const Call& call) {
  const peer::Status& status = call.status;
  Exposition out;
  add_peer(out, status, call.services);
  for (const peer::JobState& job : status.jobs) {
    // A peer that is cut off does not hear that a job has ended.
    if (!status.ready || !job.running || !tells_age_of(status, job.job)) continue;
    const Nanos age = report_age(job.reported_through(), status.time);
    out.gauge("report_age_seconds", "Time since the window of a running job's latest report closed.",
              seconds(set_back_by(job, status) > 0 ? -age : age), {{"job_name", job.job}});
  }
  const std::set<std::string> told = add_present(out, call);
  const auto patient_until = std::chrono::steady_clock::now() + kWholeScrapePatience;
  for (const store::ReportStore::Range& range : call.services.backend.reports().jobs()) {
    // A job that is refused is running, however its last launch ended.
    if (status.admission->refused.contains(range.job) || told.contains(range.job)) continue;
    if (status.current && status.serves(range.job)) add_job(out, call, range, patient_until);
  }
  return {.type = "text/plain; version=0.0.4; charset=utf-8", .body = out.text()};
}

}  // namespace holdup::api
