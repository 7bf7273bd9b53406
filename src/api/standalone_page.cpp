#include "api/standalone_page.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "api/web_files.hpp"

namespace holdup::api {
namespace {

constexpr std::int64_t kPageBuckets = 1200;
constexpr std::size_t kPageIncidents = 1000;

std::string replace_all(std::string_view text, std::string_view old, std::string_view fresh) {
  std::string result;
  for (std::size_t at = 0; (at = text.find(old)) != text.npos; text.remove_prefix(at + old.size())) {
    result.append(text.substr(0, at)).append(fresh);
  }
  return result.append(text);
}

std::string data_url(std::string_view type, std::string_view text) {
  return fmt::format("data:{};charset=utf-8,{}", type, percent_encode(text));
}

// A module in a data URL has no directory to import from, so the modules find each other through an import map.
std::string inlined_files() {
  Json imports;
  for (const auto& [name, text] : web_files()) {
    if (name.ends_with(".js")) imports[name] = data_url("text/javascript", replace_all(text, "from \"./", "from \""));
  }
  return fmt::format(
      R"(<meta http-equiv="Content-Security-Policy" content="default-src 'none'; script-src data: 'nonce-page'; )"
      R"(style-src data:; img-src data:"><link rel="icon" href="{}"><link rel="stylesheet" href="{}">)"
      R"(<script type="importmap" nonce="page">{}</script><script type="module" nonce="page">import "main.js";</script>)",
      data_url("image/svg+xml", web_files().at("icon.svg")), data_url("text/css", web_files().at("style.css")),
      Json{{"imports", imports}}.dump());
}

}  // namespace

void StandalonePage::add(const std::string& report) {
  history_.add(summarize(report));
  range_.to = history_.latest().window;
  if (reports_.empty()) range_.from = range_.to;
  reports_[range_.to] = report;
  report_bytes_ += report.size();
  if (report_bytes_ > max_report_bytes_) thin();
}

// Leaves about half: for each stretch of time, the first that is still here from its most telling report on.
void StandalonePage::thin() {
  const Json timeline = history_.timeline_json(range_, std::max<std::int64_t>(std::ssize(reports_) / 2, 1));
  std::set<WindowId> kept{range_.to, opening()->first};
  for (const Json& bucket : timeline.at("buckets")) kept.insert(reports_.lower_bound(bucket.at("window"))->first);
  std::erase_if(reports_, [&](const auto& report) { return !kept.contains(report.first); });
  report_bytes_ = 0;
  for (const auto& [window, report] : reports_) report_bytes_ += report.size();
}

StandalonePage::Reports::const_iterator StandalonePage::opening() const {
  if (reports_.empty()) throw Error("there is no report to show");
  return reports_.lower_bound(history_.timeline_json(range_, 1).at("buckets").front().at("window"));
}

std::string StandalonePage::html() const {
  const std::string job = Json::parse(most_telling()).at("job");
  const std::string data =
      fmt::format(R"({{"job":{},"opens_at":{},"timeline":{},"incidents":{},"reports":[{}]}})", Json(job).dump(),
                  opening()->first, history_.timeline_json(range_, kPageBuckets).dump(),
                  history_.incidents_json(job, range_, kPageIncidents, false).dump(),
                  fmt::join(reports_ | std::views::values, ","));
  // In JSON a '<' can only be inside a string, where it has another spelling that cannot end the script.
  const std::string_view page = web_files().at("index.html");
  return fmt::format(R"({}{}<script type="application/json" id="data">{}</script>{})",
                     page.substr(0, page.find("<!-- files -->")), inlined_files(), replace_all(data, "<", "\\u003c"),
                     page.substr(page.find("<!-- /files -->")));
}

}  // namespace holdup::api
