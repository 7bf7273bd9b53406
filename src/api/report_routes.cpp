// The routes that serve a job's reports. A report's bytes are never touched.
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "api/index.hpp"
#include "api/routes.hpp"
#include "api/words.hpp"

namespace holdup::api {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kReportsPerRead = 8, kBytesPerRead = 128 * kKiB;
// A body that is given whole is not counted.
constexpr std::size_t kLargestCopiedBytes = 32 * kKiB;
constexpr auto kPollPeriod = 10ms;
constexpr auto kHeartbeatPeriod = 250ms;
constexpr auto kIndexPatience = 2s;
constexpr std::int64_t kDefaultBuckets = 300, kMaxBuckets = 2000;
constexpr std::int64_t kDefaultIncidents = 100, kMaxIncidents = 10000;

std::vector<Windows> gaps_in(const store::ReportStore& reports, const std::string& job, Windows range) {
  const std::vector<store::ReportStore::Range> runs = reports.runs(job);
  std::vector<Windows> gaps;
  for (std::size_t i = 1; i < runs.size(); ++i) {
    const Windows gap{runs[i - 1].last + 1, runs[i].first - 1};
    if (gap.from <= gap.to && gap.overlaps(range)) gaps.push_back(gap);
  }
  return gaps;
}

// Reads a job's reports in order, and throws Refusal rather than skip one.
class Cursor {
 public:
  // `after` is the window of the last report that the reader has, or 0 if it may start anywhere.
  Cursor(store::ReportStore& reports, std::string job, Windows range, WindowId after)
      : reports_(&reports), job_(std::move(job)), left_{std::max(range.from, after + 1), range.to}, after_(after) {}

  // Returns the gaps in the range as they are now, which the reader must be told of. It will step over those.
  std::vector<std::string> allow_gaps() {
    std::vector<std::string> gaps;
    for (const Windows gap : gaps_in(*reports_, job_, left_)) {
      gaps_after_.insert(gap.from - 1);
      gaps.push_back(fmt::format("{}-{}", gap.from, gap.to));
    }
    return gaps;
  }

  // Whether there is a report to take. If not, there is none yet, or it is `done`.
  bool fill() {
    if (!batch_.empty() || done()) return !batch_.empty();
    std::vector<store::Published> read = reports_->read(job_, left_.from, batch_size_);
    if (read.empty()) return false;
    if (after_ != 0 && read.front().previous > after_ && !gaps_after_.contains(after_)) {
      throw Refusal(Code::gone, fmt::format("the reports of job '{}' between {} and {} have aged out, or were lost",
                                            job_, utc(after_), utc(read.front().window)));
    }
    const auto gap =
        std::ranges::adjacent_find(read, [](const auto& one, const auto& next) { return next.previous > one.window; });
    if (gap != read.end()) read.erase(gap + 1, read.end());
    after_ = read.back().window;
    left_.from = after_ + 1;
    const std::size_t held_bytes =
        sizeof(store::Published) + read.back().compressed_report.size() + read.back().manifest.size();
    batch_size_ = std::clamp<std::size_t>(kBytesPerRead / held_bytes, 1, kReportsPerRead);
    std::erase_if(read, [&](const store::Published& report) { return report.window > left_.to; });
    batch_.assign(std::move_iterator(read.rbegin()), std::move_iterator(read.rend()));
    return !batch_.empty();
  }
  store::Published take() {
    store::Published report = std::move(batch_.back());
    batch_.pop_back();
    return report;
  }
  const std::string& job() const { return job_; }
  bool done() const { return batch_.empty() && left_.from > left_.to; }

 private:
  store::ReportStore* reports_;
  std::string job_;
  Windows left_;
  WindowId after_;
  std::set<WindowId> gaps_after_;
  std::size_t batch_size_ = 1;
  std::vector<store::Published> batch_;  // the next is last
};

// Server-sent events: each report as it is published, a comment when there is none, and `end` after the last.
struct EventStream {
  Services& services;
  Cursor cursor;
  std::shared_ptr<void> slot;
  bool outlines = false, ended = false;

  std::optional<Blob> operator()() {
    if (ended) return std::nullopt;
    const auto deadline = std::chrono::steady_clock::now() + kHeartbeatPeriod;
    while (!cursor.fill()) {
      if (cursor.done()) {
        ended = true;
        return Blob("event: end\ndata:\n\n");
      }
      if (services.stopping.stop_requested()) return std::nullopt;
      if (std::chrono::steady_clock::now() >= deadline) {
        // A peer that may be cut off hangs up, so that its reader does not mistake that for a quiet job.
        const peer::Status status = services.backend.status();
        return status.ready && status.serves(cursor.job()) ? std::optional(Blob(":\n\n")) : std::nullopt;
      }
      std::this_thread::sleep_for(kPollPeriod);
    }
    store::Published report = cursor.take();
    const std::string head = fmt::format("id: {}\ndata: ", report.window);
    if (outlines) return services.memory.outline_of(report, head, "\n\n");
    return services.memory.text_of(services.backend.reports(), std::move(report), head, "\n\n");
  }
};

WindowId resumes_after(const Request& request) {
  const Request header{.query = {{"Last-Event-ID", request.header("last-event-id")}}};
  return header.number("Last-Event-ID").value_or(request.number("after").value_or(0));
}

Response from_history(const Call& call, const std::function<Response(const IncidentLog&)>& reader) {
  Response response;
  if (!call.services.index.read(call.job, call.held().to, kIndexPatience,
                                [&](const IncidentLog& history) { response = reader(history); })) {
    throw Refusal(Code::unavailable, fmt::format("this peer is still indexing the reports of job '{}'", call.job));
  }
  return response;
}

// In words, if the range asks for reports that the job had and this peer no longer has.
std::optional<std::string> aged_beginning(const Call& call) {
  const WindowId from = call.asked().from, first = call.held().from;
  if (from == 0 || from >= first) return std::nullopt;
  const std::vector<store::Published> oldest = call.services.backend.reports().read(call.job, first, 1);
  if (oldest.empty() || oldest.front().previous < from) return std::nullopt;
  return fmt::format("the reports of job '{}' before {} have aged out", call.job, utc(oldest.front().window));
}

// The same, also for a gap between the reports that it has.
std::optional<std::string> aged_part(const Call& call) {
  if (auto beginning = aged_beginning(call)) return beginning;
  const std::vector<Windows> gaps = gaps_in(call.services.backend.reports(), call.job, call.asked());
  if (gaps.empty()) return std::nullopt;
  return fmt::format("the reports of job '{}' {} were published, but this peer lacks them", call.job,
                     describe(gaps.front()));
}

// The same for the job's history, which also loses its oldest when memory is short.
std::optional<std::string> lacking_in(const IncidentLog& history, const std::string& job, Windows range,
                                      const std::optional<std::string>& aged_out) {
  if (range.from >= history.whole_from()) return aged_out;
  return fmt::format("the timeline of job '{}' before {} has aged out of the peer's memory", job,
                     utc(history.whole_from()));
}

// In words, the times in the range for which the job ran and got no reports.
std::optional<std::string> unreported_in(const IncidentLog& history, const std::string& job, Windows range) {
  constexpr std::size_t kMostNamed = 5;
  std::vector<std::string> times;
  for (std::optional<Windows> hole; times.size() <= kMostNamed && (hole = history.first_unreported(range));) {
    times.push_back(times.size() < kMostNamed ? describe(*hole) : "at later times");
    range.from = hole->to + 1;
  }
  if (times.empty()) return std::nullopt;
  return fmt::format("job '{}' has no reports {}, when the cluster was down or out of its reach", job,
                     fmt::join(times, ", nor "));
}

}  // namespace

Response get_reports(const Call& call) {
  store::ReportStore& reports = call.services.backend.reports();
  Response response{.type = "application/x-ndjson"};
  const Windows asked = call.asked();
  auto left = static_cast<std::size_t>(call.request.number("limit").value_or(kLastWindow));
  const bool is_known = call.status.job(call.job) != nullptr;
  if (is_known && !reports.range(call.job) && !call.has_aged_out(call.job)) return response;
  const Windows held = call.held();
  if (asked.to < held.from) throw Refusal(Code::gone, no_reports_then(call.job, held));
  Cursor listing(reports, call.job, {asked.from, std::min(asked.to, held.to)}, 0);
  if (const std::vector<std::string> gaps = listing.allow_gaps(); !gaps.empty())
    response.headers["Holdup-Gaps"] = fmt::to_string(fmt::join(gaps, ","));
  response.stream = [cursor = std::move(listing), left, &reports, &memory = call.services.memory,
                     slot = call.services.downloads.take()]() mutable -> std::optional<Blob> {
    if (left == 0 || cursor.done()) return std::nullopt;
    if (!cursor.fill()) {
      if (cursor.done()) return std::nullopt;
      throw Error("reports were dropped while they were being served");
    }
    --left;
    return memory.text_of(reports, cursor.take(), "", "\n");
  };
  return response;
}

Response get_latest(const Call& call) {
  store::ReportStore& reports = call.services.backend.reports();
  std::vector<store::Published> latest = reports.read(call.job, call.held().to, 1);
  if (latest.empty()) throw Refusal(Code::unavailable, "this peer is fetching the job's reports again");
  std::optional<Blob> text = call.services.memory.text_of(reports, std::move(latest.front()), "", "\n");
  if (text->size() <= kLargestCopiedBytes) return {.type = "application/json", .body = std::string(text->view())};
  return {.type = "application/json", .stream = [text]() mutable { return std::exchange(text, std::nullopt); }};
}

Response get_stream(const Call& call) {
  if (const auto held = call.services.backend.reports().range(call.job); held && call.asked().to < held->first) {
    throw Refusal(Code::gone, no_reports_then(call.job, {held->first, held->last}));
  }
  const WindowId after = resumes_after(call.request);
  if (call.has_aged_out(call.job)) {
    const WindowId last = call.status.job(call.job)->published;
    if (call.asked().to <= last || (after != 0 && after < last)) throw Refusal(Code::gone, all_aged_out(call.job));
  }
  EventStream stream{call.services, Cursor(call.services.backend.reports(), call.job, call.asked(), after),
                     call.services.streams.take(), call.request.number("outline").value_or(0) != 0};
  stream.cursor.fill();  // so that a gap is refused with a message
  return {.type = "text/event-stream", .stream = std::move(stream)};
}

Response get_timeline(const Call& call) {
  const Windows range = call.asked_and_held();
  const auto buckets =
      std::clamp<std::int64_t>(call.request.number("buckets").value_or(kDefaultBuckets), 1, kMaxBuckets);
  const std::optional<std::string> aged_out = aged_part(call);
  return from_history(call, [&](const IncidentLog& history) {
    Json timeline = history.timeline_json(range, buckets);
    if (const auto lacking = lacking_in(history, call.job, range, aged_out)) timeline["aged_out"] = *lacking;
    const Windows asked = call.asked().from == 0 ? range : call.asked();
    if (const auto missed = unreported_in(history, call.job, asked); missed && !timeline.contains("aged_out"))
      timeline["unreported"] = *missed;
    if (const auto down = history.first_downtime(asked))
      timeline["down"] = fmt::format("job '{}' was down after a failure {}", call.job, describe(*down));
    return json_response(timeline);
  });
}

Response get_incidents(const Call& call) {
  const Windows range = call.asked_and_held();
  const auto limit = std::min(call.request.number("limit").value_or(kDefaultIncidents), kMaxIncidents);
  const bool is_live = !call.has_ended(call.job) && is_fresh(call.held().to, call.status.time);
  const std::optional<std::string> aged_out = aged_part(call);
  return from_history(call, [&](const IncidentLog& history) {
    const auto lacking = lacking_in(history, call.job, range, aged_out);
    return Response{.type = "application/json",
                    .body = history.incidents_text(call.job, range, limit, is_live, lacking)};
  });
}

}  // namespace holdup::api
