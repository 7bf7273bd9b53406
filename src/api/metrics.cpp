// /metrics, in Prometheus's text format. No label names a worker, except that of a job's one current culprit.
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/index.hpp"
#include "api/pinner.hpp"
#include "api/routes.hpp"

namespace holdup::api {
namespace {

// Short, because with many jobs to index a scrape must still end in time.
constexpr auto kScrapePatience = std::chrono::milliseconds(20);

using Labels = std::vector<std::pair<std::string_view, std::string>>;

std::string escaped(std::string_view text) {
  std::string result;
  for (const char byte : text) {
    if (byte == '\\' || byte == '"' || byte == '\n') result += '\\';
    result += byte == '\n' ? 'n' : byte;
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
  }

  std::map<std::string, std::string> families_;
};

double seconds(Nanos duration) { return static_cast<double>(duration) / kSecond; }

void add_peer(Exposition& out, const peer::Status& status, const Services& services) {
  out.gauge("ready", "Whether this peer has caught up.", status.ready);
  out.gauge("repairing", "Whether second copies of raw events are being restored.", status.repairing);
  out.gauge("peers", "Peers in the cluster.", status.peers.size());
  out.gauge("peers_ready", "Peers that answer this one and have caught up.",
            std::ranges::count_if(status.peers, [](const peer::PeerState& peer) { return peer.live && peer.ready; }));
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
  for (const peer::Counter& counter : status.counters) out.counter(counter);
}

void add_answer(Exposition& out, const std::string& job, const IncidentLog& history) {
  const Summary& latest = history.latest();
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

  const std::vector<Incident> open =
      history.incidents({latest.window - Incident::kMaxGapWindows + 1, latest.window}, Incident::kMaxGapWindows);
  if (open.empty()) return;
  const Incident& longest = *std::ranges::max_element(open, {}, &Incident::findings);
  const Json verdict = Json::parse(longest.peak.verdict);
  out.gauge("incident_seconds", "How long the job's open incident has lasted.",
            seconds((longest.windows.to + 1 - longest.windows.from) * kWindowLength),
            {{"job_name", job},
             {"kind", longest.peak.kind},
             {"culprit", longest.peak.culprit},
             {"host", verdict.value("host", "")}});
}

}  // namespace

Response get_metrics(const Call& call) {
  const peer::Status& status = call.status;
  Exposition out;
  add_peer(out, status, call.services);
  for (const peer::JobState& job : status.jobs) {
    if (!job.running || job.published == 0) continue;
    out.gauge("report_age_seconds", "Time since the window of a running job's latest report closed.",
              seconds(report_age(job.published, status.time)), {{"job_name", job.job}});
  }
  // An old answer is left out, so that it can neither hold an alert nor pass for good health.
  for (const store::ReportStore::Range& range : call.services.backend.reports().jobs()) {
    if (!status.current || !is_fresh(range.last, status.time)) continue;
    call.services.index.read(range.job, std::max(range.first, range.last - 1), kScrapePatience,
                             [&](const IncidentLog& history) { add_answer(out, range.job, history); });
  }
  return {.type = "text/plain; version=0.0.4; charset=utf-8", .body = out.text()};
}

}  // namespace holdup::api
