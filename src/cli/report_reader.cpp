#include "cli/report_reader.hpp"

#include "cli/recording.hpp"
#include "cli/terminal.hpp"
#include "cli/time_range.hpp"
#include "traces/bundle.hpp"
#include "traces/playback.hpp"

namespace holdup::cli {
namespace {

// Returns the report's window.
WindowId hand_over(const ReportReader& reader, std::string_view report) {
  const auto is_needed = [&](int depth, Json::parse_event_t event, const Json& name) {
    return depth != 1 || event != Json::parse_event_t::key || name == "window" ||
           reader.fields.contains(name.get_ref<const std::string&>());
  };
  const Json parsed = Json::parse(report, is_needed);
  reader.take(parsed);
  return parsed.at("window");
}

}  // namespace

void ReportReader::read(Cluster& cluster, const std::string& job, api::Windows range) const {
  cluster.with_peer([&](const api::Client& peer) {
    if (range.from > range.to) return;
    std::string unread;
    peer.stream(api::job_path(job, "reports") + range_query(range), Cluster::kPatience, [&](std::string_view part) {
      for (std::size_t end = 0; (end = part.find('\n')) != part.npos; part.remove_prefix(end + 1))
        range.from = hand_over(*this, std::exchange(unread, {}).append(part.substr(0, end))) + 1;
      unread += part;
      return true;
    });
  });
}

void ReportReader::read_file(const std::string& path) const {
  traces::Pool pool(0);
  Recording recording(path, pool);
  if (traces::Input* input = recording.bundle()) {
    traces::BundleReader bundle(*input);
    replay(bundle, pool, [&](const std::string& report, const std::string&) { hand_over(*this, report); });
  } else {
    traces::Trace trace = recording.read_trace();
    analyze(trace, "trace", pool, [&](const std::string& report) { hand_over(*this, report); });
  }
}

api::Windows reported_windows(const Json& job, api::Windows range) {
  const std::string name = job.at("job");
  if (job.value("aged_out", false)) throw Error(printable(api::all_aged_out(name)));
  if (job.at("last").is_null()) throw Error(printable("job '" + name + "' has no report yet"));
  const api::Windows held{job.at("first"), job.at("last")};
  if (!range.overlaps(held)) throw Error(printable(api::no_reports_then(name, held)));
  return held;
}

}  // namespace holdup::cli
