#include "imports/spark/log_reader.hpp"

#include <charconv>
#include <ranges>

#include "base/error.hpp"
#include "segment/names.hpp"
#include "traces/trace.hpp"

namespace holdup::imports::spark {
namespace {

// Only a query's plan makes a line so long, and nothing is needed of that.
constexpr std::size_t kMaxEventBytes = 32 * kMiB;
constexpr std::int64_t kMaxSize = std::int64_t{1} << 50U;
// Spark may log the failure of a job before the loss of the executor that caused it.
constexpr Nanos kToldWithin = kSecond;

bool is_on_purpose(std::string reason) {
  std::ranges::transform(reason, reason.begin(), [](unsigned char byte) { return std::tolower(byte); });
  constexpr std::string_view kPhrases[]{"killed by driver",     "decommission", "explicit termination", "idle",
                                        "commanded a shutdown", "exit code 0",  "exited with code 0"};
  return std::ranges::any_of(kPhrases, [&](std::string_view phrase) { return reason.find(phrase) != reason.npos; });
}

std::string first_line(std::string_view text) {
  constexpr std::size_t kLongest = 240;
  text = text.substr(std::min(text.find_first_not_of(" \r\n"), text.size()), kLongest);
  text = text.substr(0, text.find_first_of("\r\n"));
  return segment::clean_name(text.substr(0, text.find_last_not_of(" .:") + 1));
}

Task::Outcome outcome_of(std::string_view reason) {
  using enum Task::Outcome;
  if (reason == "Success") return done;
  if (reason == "TaskKilled" || reason == "TaskCommitDenied") return killed;
  return reason == "ExecutorLostFailure" || reason == "FetchFailed" ? lost : failed;
}

// An executor that leaves after the application's last work has cost it nothing, whatever reason is given.
void excuse_late_removals(Application& app) {
  Nanos worked_until = 0;
  for (const Task& task : app.tasks) worked_until = std::max(worked_until, task.finish);
  for (const Request& request : app.requests) worked_until = std::max(worked_until, request.end);
  for (Executor& executor : app.executors) executor.is_lost &= executor.removed <= worked_until + kToldWithin;
}

}  // namespace

bool LogReader::read(Decompressor& bytes) {
  std::string line;
  for (std::string_view block; !(block = bytes.next()).empty();) {
    for (std::size_t end = 0; end != block.npos; block.remove_prefix(end + 1)) {
      end = block.find('\n');
      if (line.size() <= kMaxEventBytes) line += block.substr(0, end);
      if (end == block.npos) break;
      if (line.size() <= kMaxEventBytes && !take_line(line)) ++app_.unreadable_lines;
      line.clear();
    }
  }
  const bool ends_whole = take_line(line);
  if (starts_ > 1) throw Error(bytes.name() + " holds several logs that are joined end to end; give one of them");
  return ends_whole;
}

Application LogReader::finish() {
  for (Task task : running_ | std::views::values) {
    const Nanos removed = app_.executors[task.executor].removed;
    task.outcome = removed == 0 ? Task::Outcome::running : Task::Outcome::lost;
    task.finish = removed == 0 ? app_.end : std::max(removed, task.launch);
    // With no job left, the log has only dropped the task's end.
    if (!jobs_.empty() && task.launch >= jobs_.begin()->second.start) app_.tasks.push_back(task);
  }
  for (auto* open : {&jobs_, &queries_}) {
    while (!open->empty()) close(*open, open->begin()->first, app_.end, false);
  }
  std::ranges::sort(app_.tasks, {}, [](const Task& task) {
    return std::tie(task.launch, task.stage, task.partition, task.executor, task.finish);
  });
  std::ranges::stable_sort(app_.requests, {}, &Request::start);
  app_.lacking_tasks = std::max<std::int64_t>(0, last_task_ - first_task_ + 1 - std::ssize(app_.tasks));
  excuse_late_removals(app_);
  return std::move(app_);
}

bool LogReader::take_line(std::string& line) {
  static const std::map<std::string_view, void (LogReader::*)(const JsonValue&)> kHandlers{
      {"SparkListenerEnvironmentUpdate", &LogReader::read_settings},
      {"SparkListenerApplicationStart", &LogReader::start_application},
      {"SparkListenerApplicationEnd", &LogReader::end_application},
      {"SparkListenerExecutorAdded", &LogReader::add_executor},
      {"SparkListenerExecutorRemoved", &LogReader::remove_executor},
      {"SparkListenerSQLExecutionStart", &LogReader::start_query},
      {"SparkListenerSQLExecutionEnd", &LogReader::end_query},
      {"SparkListenerJobStart", &LogReader::start_job},
      {"SparkListenerJobEnd", &LogReader::end_job},
      {"SparkListenerStageSubmitted", &LogReader::submit_stage},
      {"SparkListenerTaskStart", &LogReader::start_task},
      {"SparkListenerTaskEnd", &LogReader::end_task}};
  line.erase(0, line.find_first_not_of("\xEF\xBB\xBF \t\r"));
  const JsonValue event = parse_json(parser_, line);
  const std::string_view name = event["Event"].text();
  if (const auto handler = kHandlers.find(name.substr(name.rfind('.') + 1)); handler != kHandlers.end())
    (this->*handler->second)(event);
  return event || line.empty();
}

void LogReader::read_settings(const JsonValue& event) {
  const std::string_view cpus = event["Spark Properties"]["spark.task.cpus"].text();
  std::from_chars(cpus.begin(), cpus.end(), task_cpus_);
}

void LogReader::start_application(const JsonValue& event) {
  ++starts_;
  app_.name = first_line(event["App Name"].text());
  app_.id = first_line(event["App ID"].text());
  app_.attempt = first_line(event["App Attempt ID"].text());
  time_of(event["Timestamp"]);
}

void LogReader::end_application(const JsonValue& event) { app_.has_ended = time_of(event["Timestamp"]) != 0; }

void LogReader::add_executor(const JsonValue& event) {
  Executor& executor = app_.executors[executor_of(event)];
  executor.host = segment::clean_name(event["Executor Info"]["Host"].text());
  executor.added = event["Timestamp"].amount(traces::kLatestTime / kMillisecond) * kMillisecond;
  executor.slots = event["Executor Info"]["Total Cores"].amount(INT32_MAX) / std::max(task_cpus_, 1);
}

void LogReader::remove_executor(const JsonValue& event) {
  Executor& executor = app_.executors[executor_of(event)];
  if (executor.removed != 0 || app_.has_ended) return;
  executor.removed = time_of(event["Timestamp"]);
  executor.reason = first_line(event["Removed Reason"].text());
  executor.is_lost = executor.removed != 0 && !is_on_purpose(executor.reason);
}

void LogReader::start_query(const JsonValue& event) {
  const int id = event["executionId"].id(), root = event["rootExecutionId"].id();
  queries_[id] = {time_of(event["time"]), root < 0 || root == id, call_site(event["description"].text())};
}

void LogReader::end_query(const JsonValue& event) {
  close(queries_, event["executionId"].id(), time_of(event["time"]), event["errorMessage"].text().empty());
}

void LogReader::start_job(const JsonValue& event) {
  jobs_[event["Job ID"].id()] = {time_of(event["Submission Time"]), !event["Properties"]["spark.sql.execution.id"]};
}

void LogReader::end_job(const JsonValue& event) {
  const bool has_succeeded = event["Job Result"]["Result"].text() == "JobSucceeded";
  close(jobs_, event["Job ID"].id(), time_of(event["Completion Time"]), has_succeeded);
  std::string failure = first_line(event["Job Result"]["Exception"]["Message"].text());
  if (has_succeeded || failure.find("cancelled") != failure.npos) return;
  ++app_.failed_jobs;
  app_.failure = std::move(failure);
}

void LogReader::submit_stage(const JsonValue& event) {
  const std::string_view text = event["Properties"]["spark.sql.execution.id"].text();
  int id = -1;
  std::from_chars(text.begin(), text.end(), id);
  const auto query = queries_.find(id);
  const JsonValue info = event["Stage Info"];
  stage_names_.name(app_.stages[stage_of(info)], info, query == queries_.end() ? "" : query->second.site);
}

void LogReader::start_task(const JsonValue& event) {
  if (const Task task = task_of(event); task.launch != 0)
    running_[event["Task Info"]["Task ID"].amount(INT64_MAX)] = task;
}

void LogReader::end_task(const JsonValue& event) {
  const JsonValue info = event["Task Info"], metrics = event["Task Metrics"];
  const std::string_view reason = event["Task End Reason"]["Reason"].text();
  running_.erase(info["Task ID"].amount(INT64_MAX));
  Task task = task_of(event);
  // A task whose output is lost with its executor ends a second time.
  if (task.launch == 0 || reason == "Resubmitted") return;
  task.finish = std::max(task.launch, time_of(info["Finish Time"]));
  task.outcome = outcome_of(reason);
  task.is_displaced =
      info["Locality"].text() != "PROCESS_LOCAL" && metrics["Input Metrics"]["Bytes Read"].amount(1) > 0;
  const JsonValue input = metrics["Input Metrics"], shuffle = metrics["Shuffle Read Metrics"];
  const auto sum = [](const auto&... values) { return (values.amount(kMaxSize) + ...); };
  task.sizes[kRecordsRead] = sum(input["Records Read"], shuffle["Total Records Read"]);
  task.sizes[kBytesRead] = sum(input["Bytes Read"], shuffle["Remote Bytes Read"], shuffle["Local Bytes Read"]);
  task.sizes[kRecordsWritten] =
      sum(metrics["Output Metrics"]["Records Written"], metrics["Shuffle Write Metrics"]["Shuffle Records Written"]);
  task.spilled_bytes = sum(metrics["Disk Bytes Spilled"]);
  task.collecting = metrics["JVM GC Time"].amount(task.length() / kMillisecond) * kMillisecond;
  task.fetching = shuffle["Fetch Wait Time"].amount(task.length() / kMillisecond) * kMillisecond;
  app_.tasks.push_back(task);
}

Nanos LogReader::time_of(const JsonValue& millis) {
  const Nanos time = millis.amount(traces::kLatestTime / kMillisecond + 1) * kMillisecond;
  if (time < traces::kEarliestTime || time > traces::kLatestTime) return 0;
  app_.start = app_.start == 0 ? time : std::min(app_.start, time);
  app_.end = std::max(app_.end, time);
  return time;
}

std::uint32_t LogReader::executor_of(const JsonValue& owner) {
  const auto [found, is_new] = executors_.try_emplace(first_line(owner["Executor ID"].text()), executors_.size());
  if (is_new) app_.executors.push_back({found->first, segment::clean_name(owner["Host"].text())});
  return found->second;
}

std::uint32_t LogReader::stage_of(const JsonValue& owner) {
  const int id = owner["Stage ID"].id(), attempt = owner["Stage Attempt ID"].id();
  const auto [found, is_new] = stages_.try_emplace({id, attempt}, stages_.size());
  if (is_new) app_.stages.push_back({id, attempt, "unnamed", "stage"});
  return found->second;
}

Task LogReader::task_of(const JsonValue& event) {
  const JsonValue info = event["Task Info"];
  if (const std::int64_t id = info["Task ID"].id(); id >= 0) {
    first_task_ = std::min(first_task_, id);
    last_task_ = std::max(last_task_, id);
  }
  const int partition = info["Partition ID"].id();  // since Spark 3.3
  return {.launch = time_of(info["Launch Time"]),
          .stage = stage_of(event),
          .executor = executor_of(info),
          .partition = partition >= 0 ? partition : info["Index"].id()};
}

void LogReader::close(std::map<int, OpenRequest>& open, int id, Nanos end, bool has_succeeded) {
  const auto request = open.extract(id);
  if (request.empty() || request.mapped().start == 0) return;
  const Nanos start = request.mapped().start;
  app_.requests.push_back({start, std::max(start, end), has_succeeded && request.mapped().is_root});
}

}  // namespace holdup::imports::spark
