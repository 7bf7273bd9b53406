#include "api/incident_log.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>

namespace holdup::api {
namespace {

constexpr std::uint8_t kUnknown = 1;
static_assert(kVerdictKinds[kUnknown] == "unknown");

WindowId onset_of(const Incident& incident) { return incident.windows.from; }
double rounded(double share) { return std::round(share * 1000) / 1000; }
std::int64_t start_ms(WindowId window) { return window_start(window) / kMillisecond; }

}  // namespace

void IncidentLog::add(const Summary& summary) {
  const auto* kind = std::ranges::find(kVerdictKinds, summary.kind);
  Row row{.window = summary.window,
          .shares = summary.shares,
          .share = summary.share,
          .events = static_cast<float>(summary.events),
          .kind = kind == kVerdictKinds.end() ? kUnknown : static_cast<std::uint8_t>(kind - kVerdictKinds.begin()),
          .complete = summary.complete};
  if (is_finding(summary.kind)) {
    Incident& incident = incident_for(summary);
    incident.windows.to = summary.window;
    ++incident.findings;
    if (summary.share > incident.peak.share) incident.peak = summary;
    row.incident = incident.windows.from;
  }
  rows_.push_back(row);
  latest_ = summary;
}

Incident& IncidentLog::incident_for(const Summary& finding) {
  const auto find = [&](WindowId first) { return std::ranges::lower_bound(incidents_, first, {}, onset_of); };
  std::erase_if(recent_, [&](WindowId first) {
    const auto found = find(first);
    return found == incidents_.end() || found->windows.from != first ||
           finding.window - found->windows.to > Incident::kMaxGapWindows;
  });
  for (const WindowId first : recent_) {
    Incident& incident = *find(first);
    const Summary& peak = incident.peak;
    if (peak.generation == finding.generation && peak.kind == finding.kind && peak.culprit == finding.culprit) {
      return incident;
    }
  }
  recent_.push_back(finding.window);
  return incidents_.emplace_back(Incident{.windows = {finding.window, finding.window}, .peak = finding});
}

void IncidentLog::forget_before(WindowId window) {
  if (rows_.empty() || rows_.front().window >= window) return;
  rows_.erase(rows_.begin(), std::ranges::lower_bound(rows_, window, {}, &Row::window));
  std::erase_if(incidents_, [&](const Incident& incident) { return incident.windows.to < window; });
}

std::vector<Incident> IncidentLog::incidents(Windows range, std::size_t limit) const {
  std::vector<Incident> found;
  for (const Incident& incident : incidents_ | std::views::reverse) {
    if (found.size() == limit) break;
    if (incident.windows.overlaps(range)) found.push_back(incident);
  }
  return found;
}

std::optional<Incident> IncidentLog::first_incident_from(WindowId onset) const {
  const auto found = std::ranges::lower_bound(incidents_, onset, {}, onset_of);
  return found == incidents_.end() ? std::nullopt : std::optional(*found);
}

Json IncidentLog::incidents_json(const std::string& job, Windows range, std::size_t limit, Nanos now) const {
  std::vector<Incident> found = incidents(range, limit + 1);
  const bool more = found.size() > limit;
  if (more) found.pop_back();
  Json list = Json::array();
  for (const auto& [windows, findings, peak] : found) {
    list.push_back({{"job", job},
                    {"generation", peak.generation},
                    {"kind", peak.kind},
                    {"culprit", peak.culprit},
                    {"ongoing", windows.to == latest_.window && is_fresh(windows.to, now)},
                    {"from", windows.from},
                    {"to", windows.to},
                    {"start_ms", start_ms(windows.from)},
                    {"end_ms", start_ms(windows.to + 1)},
                    {"findings", findings},
                    {"peak", peak.window},
                    {"verdict", Json::parse(peak.verdict)}});
  }
  return {{"incidents", std::move(list)}, {"more", more}};
}

// The peak of the incident with most findings; or else a report that cannot vouch for the job; or the busiest.
const IncidentLog::Row& IncidentLog::most_telling(Rows::const_iterator begin, Rows::const_iterator end) {
  std::map<WindowId, int> findings;
  for (auto row = begin; row != end; ++row) {
    if (row->incident != 0) ++findings[row->incident];
  }
  const auto rank = [&](const Row& row) {
    return std::tuple(row.incident == 0 ? 0 : findings[row.incident], row.incident, row.share, row.kind == kUnknown,
                      !row.complete, row.events, row.window);
  };
  return *std::ranges::max_element(begin, end, {}, rank);
}

Json IncidentLog::bucket_json(Rows::const_iterator begin, Rows::const_iterator end) {
  std::array<double, kPathKinds.size()> shares{};
  int findings = 0, unknown = 0, partial = 0;
  for (auto row = begin; row != end; ++row) {
    std::ranges::transform(shares, row->shares, shares.begin(), std::plus());
    findings += row->incident != 0 ? 1 : 0;
    unknown += row->kind == kUnknown ? 1 : 0;
    partial += row->complete ? 0 : 1;
  }
  const auto reports = end - begin;
  for (double& share : shares) share = rounded(share / static_cast<double>(reports));
  const Row& telling = most_telling(begin, end);
  return {{"from", begin->window},
          {"to", (end - 1)->window},
          {"reports", reports},
          {"findings", findings},
          {"unknown", unknown},
          {"partial", partial},
          {"window", telling.window},
          {"kind", kVerdictKinds[telling.kind]},
          {"share", rounded(telling.share)},
          {"shares", shares}};
}

Json IncidentLog::timeline_json(Windows range, std::int64_t max_buckets) const {
  const WindowId step = std::max<WindowId>(1, (range.to - range.from + max_buckets) / max_buckets);
  // Buckets lie at multiples of the step, so that they keep their shape as a live range slides.
  const auto bucket_end = [&](WindowId window) { return max_buckets == 1 ? range.to + 1 : (window / step + 1) * step; };
  const auto end = std::ranges::upper_bound(rows_, range.to, {}, &Row::window);
  Json buckets = Json::array();
  for (auto begin = std::ranges::lower_bound(rows_, range.from, {}, &Row::window); begin < end;) {
    const auto next = std::ranges::lower_bound(begin, end, bucket_end(begin->window), {}, &Row::window);
    buckets.push_back(bucket_json(begin, next));
    begin = next;
  }
  return {
      {"from", range.from}, {"to", range.to}, {"step", step}, {"kinds", kPathKinds}, {"buckets", std::move(buckets)}};
}

}  // namespace holdup::api
