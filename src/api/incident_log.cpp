#include "api/incident_log.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>

#include "api/paging.hpp"

namespace holdup::api {
namespace {

constexpr std::uint8_t kUnknown = 1;
static_assert(kVerdictKinds[kUnknown] == "unknown");
constexpr std::size_t kMaxDescriptions = 8;
constexpr std::size_t kWindowsAtOnset = 10;

double rounded(double share) { return std::round(share * 1000) / 1000; }
std::int64_t start_ms(WindowId window) { return window_start(window) / kMillisecond; }

// How bad a finding is: the part of the job's time that it costs, or before engine 4 its share of the path.
float weight_of(const Summary& finding) { return finding.incident.empty() ? finding.share : finding.excess; }

}  // namespace

void IncidentLog::add(const Summary& summary) {
  const auto* kind = std::ranges::find(kVerdictKinds, summary.kind);
  Row& row = rows_.emplace_back(
      Row{.window = summary.window,
          .shares = summary.shares,
          .share = summary.share,
          .events = static_cast<float>(summary.events),
          .kind = kind == kVerdictKinds.end() ? kUnknown : static_cast<std::uint8_t>(kind - kVerdictKinds.begin()),
          .complete = summary.complete,
          .goes_on = summary.generation == latest_.generation || summary.tells_of_missed,
          .was_down = facts_of(latest_).presence == Facts::Presence::down,
          .is_breached = summary.against.is_breached(),
          .meets_all = std::ranges::all_of(summary.against.objectives, &ObjectiveState::is_met)});
  if (is_finding(summary.kind)) {
    row.incident = add_finding(summary);
    row.weight = weight_of(summary);
  }
  for (const Summary& second : summary.second) {
    if (second.incident != summary.incident) add_finding(second);
  }
  row.harmed = harm_.add(summary);
  if (!summary.is_silent) last_heard_ = summary.window;
  periods_.add(summary);
  latest_ = summary;
}

IncidentLog::Serial IncidentLog::add_finding(const Summary& report) {
  auto& [serial, first_finding, incident, descriptions] = entry_for(report);
  incident.windows.to = report.window;
  incident.last = report;
  ++incident.findings;
  incident.standing = incident.standing && report.standing;
  incident.stopped = incident.stopped || report.health.state == "stopped";
  if (report.lost_ms >= 0) incident.lost_ms = std::max(incident.lost_ms.value_or(0), report.lost_ms);

  auto same = std::ranges::find_if(descriptions, [&](const Description& one) {
    return one.peak.kind == report.kind && one.peak.culprit == report.culprit;
  });
  if (same == descriptions.end()) {
    if (descriptions.size() == kMaxDescriptions)
      descriptions.erase(std::ranges::min_element(descriptions, {}, &Description::findings));
    same = descriptions.emplace(descriptions.end());
  }
  // A finding is confirmed only once its fault has lasted, and its first report may be its worst.
  const auto rank = [](const Summary& one) { return std::tuple(!one.is_lead, one.restart_helps, weight_of(one)); };
  if (same->findings++ == 0 || rank(report) > rank(same->peak)) same->peak = report;
  const auto claim = [](const Description& one) { return std::pair(!one.peak.is_lead, one.findings); };
  const Summary& peak = std::ranges::max_element(descriptions | std::views::reverse, {}, claim)->peak;
  if (peak.window != incident.peak.window) incident.peak = peak;
  return serial;
}

IncidentLog::Entry& IncidentLog::entry_for(const Summary& report) {
  const std::string& id = report.incident;
  Serial& serial = keys_[id.empty() ? fmt::format("\n{} {} {}", report.generation, report.kind, report.culprit) : id];
  if (serial != 0) {
    Entry& known = *std::ranges::lower_bound(entries_, serial, {}, &Entry::serial);
    if (!id.empty() || report.window - known.incident.windows.to <= Incident::kMaxGapWindows) return known;
  }
  serial = ++last_serial_;
  Incident incident{.id = id, .windows = {report.window, report.window}};
  // The identifier is the window in which the incident began, whose report may be gone.
  WindowId began = report.window;
  std::from_chars(id.data(), id.data() + id.size(), began);
  if (began < rows_.front().window) incident.windows.from = began;
  for (auto row = rows_.end() - std::min(rows_.size(), kWindowsAtOnset); row != rows_.end(); ++row) {
    incident.window_events = std::max(incident.window_events, static_cast<std::uint64_t>(row->events));
  }
  return entries_.emplace_back(Entry{serial, report.window, std::move(incident)});
}

const IncidentLog::Entry& IncidentLog::entry(Serial serial) const {
  return *std::ranges::lower_bound(entries_, serial, {}, &Entry::serial);
}

bool IncidentLog::has_incident_across(WindowId window) const {
  const auto older = std::ranges::lower_bound(entries_, window, {}, &Entry::first_finding);
  return std::any_of(entries_.begin(), older, [&](const Entry& one) { return one.incident.windows.to >= window; });
}

void IncidentLog::forget_before(WindowId window) {
  if (rows_.empty() || rows_.front().window >= window) return;
  periods_.forget_before(window);
  rows_.erase(rows_.begin(), std::ranges::lower_bound(rows_, window, {}, &Row::window));
  if (std::erase_if(entries_, [&](const Entry& one) { return one.incident.windows.to < window; }) == 0) return;
  std::erase_if(keys_,
                [&](const auto& key) { return !std::ranges::binary_search(entries_, key.second, {}, &Entry::serial); });
}

bool IncidentLog::shorten() {
  const std::size_t count = rows_.size() / 8;
  if (count > 0) forget_before(whole_from_ = rows_[count].window);
  return count > 0;
}

std::size_t IncidentLog::memory_bytes() const {
  constexpr std::size_t kIncidentBytes = 4 * kKiB;  // with two verdicts
  return rows_.size() * sizeof(Row) + entries_.size() * kIncidentBytes + periods_.memory_bytes();
}

std::vector<Incident> IncidentLog::incidents(Windows range, std::size_t limit) const {
  std::vector<Incident> found;
  for (auto one = entries_.rbegin(); one != entries_.rend() && found.size() < limit; ++one) {
    if (one->incident.windows.overlaps(range)) found.push_back(one->incident);
  }
  return found;
}

std::optional<Windows> IncidentLog::first_unreported(Windows range) const { return first_gap(range, &Row::goes_on); }
std::optional<Windows> IncidentLog::first_downtime(Windows range) const { return first_gap(range, &Row::was_down); }

std::optional<Windows> IncidentLog::first_gap(Windows range, bool Row::*before) const {
  for (auto row = std::ranges::upper_bound(rows_, range.from, {}, &Row::window); row != rows_.end(); ++row) {
    const Windows between{row == rows_.begin() ? range.from : std::prev(row)->window + 1, row->window - 1};
    if (between.from > range.to) break;
    if ((*row).*before && between.from <= between.to) return between;
  }
  return std::nullopt;
}

std::optional<Incident> IncidentLog::first_incident_from(WindowId onset) const {
  const auto found =
      std::ranges::lower_bound(entries_, onset, {}, [](const Entry& one) { return one.incident.windows.from; });
  return found == entries_.end() ? std::nullopt : std::optional(found->incident);
}

std::string IncidentLog::incidents_text(const std::string& job, Windows range, std::size_t limit, bool is_live,
                                        const std::optional<std::string>& aged_out) const {
  std::string text = R"({"incidents":[)";
  std::size_t found = 0;
  for (const Entry& one : entries_ | std::views::reverse) {
    const Incident& incident = one.incident;
    if (!incident.windows.overlaps(range)) continue;
    if (++found > limit) break;
    const Windows& windows = incident.windows;
    const Summary& peak = incident.peak;
    Json item{{"job", job},
              {"generation", peak.generation},
              {"kind", peak.kind},
              {"culprit", peak.culprit},
              {"last_kind", incident.last.kind},
              {"last_culprit", incident.last.culprit},
              {"ongoing", windows.to == latest_.window && is_live},
              {"standing", incident.standing},
              {"stopped", incident.stopped},
              {"from", windows.from},
              {"to", windows.to},
              {"start_ms", start_ms(windows.from)},
              {"end_ms", start_ms(windows.to + 1)},
              {"findings", incident.findings},
              {"peak", peak.window},
              {"verdict", Json::parse(peak.verdict)}};
    if (!incident.id.empty()) item["incident"] = incident.id;
    if (incident.lost_ms) item["lost_ms"] = *incident.lost_ms;
    text.append(found > 1 ? "," : "").append(item.dump(-1, ' ', false, Json::error_handler_t::replace));
  }
  text += fmt::format(R"(],"more":{})", found > limit);
  if (aged_out) text += R"(,"aged_out":)" + Json(*aged_out).dump(-1, ' ', false, Json::error_handler_t::replace);
  text += "}\n";
  return text;
}

Json IncidentLog::incidents_json(const std::string& job, Windows range, std::size_t limit, bool is_live) const {
  return Json::parse(incidents_text(job, range, limit, is_live));
}

// The peak of the incident with most findings, a standing one last; or else a report of a breach, or one that cannot
// vouch for the job; or the busiest.
const IncidentLog::Row& IncidentLog::most_telling(Rows::const_iterator begin, Rows::const_iterator end) const {
  std::map<Serial, int> findings;
  for (auto row = begin; row != end; ++row) {
    if (row->incident != 0) ++findings[row->incident];
  }
  const auto worst = std::ranges::max_element(findings, {}, [&](const auto& one) {
    return std::tuple(!entry(one.first).incident.standing, one.second, one.first);
  });
  const Serial serial = worst == findings.end() ? 0 : worst->first;
  const WindowId peak = serial == 0 ? 0 : entry(serial).incident.peak.window;
  return *std::ranges::max_element(begin, end, {}, [&](const Row& row) {
    return std::tuple(row.incident == serial, row.window == peak, row.weight, row.is_breached, row.kind == kUnknown,
                      !row.complete, !row.meets_all, row.events, row.window);
  });
}

bool IncidentLog::has_no_events(Windows range) const {
  if (rows_.empty() || rows_.front().window > range.from) return false;
  return std::none_of(std::ranges::lower_bound(rows_, range.from, {}, &Row::window),
                      std::ranges::upper_bound(rows_, range.to, {}, &Row::window),
                      [](const Row& row) { return row.events > 0; });
}

Json IncidentLog::bucket_json(Rows::const_iterator begin, Rows::const_iterator end) const {
  std::array<double, kPathKinds.size()> shares{};
  int findings = 0, harmed = 0, unknown = 0, partial = 0;
  for (auto row = begin; row != end; ++row) {
    std::ranges::transform(shares, row->shares, shares.begin(), std::plus());
    findings += row->incident != 0 ? 1 : 0;
    harmed += row->harmed ? 1 : 0;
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
          {"harmed", harmed},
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
  return {{"from", range.from},
          {"to", range.to},
          {"step", step},
          {"kinds", kPathKinds},
          {"buckets", std::move(buckets)},
          {"periods", periods_.json(range)}};
}

}  // namespace holdup::api
