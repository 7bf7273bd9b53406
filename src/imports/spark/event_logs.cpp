#include "imports/spark/event_logs.hpp"

#include <fmt/core.h>

#include <charconv>
#include <filesystem>

#include "base/error.hpp"
#include "imports/spark/log_reader.hpp"
#include "imports/spark/log_summary.hpp"
#include "imports/spark/task_events.hpp"
#include "imports/words.hpp"
#include "traces/foreign_formats.hpp"

namespace holdup::imports::spark {
namespace {

struct Attempt {
  std::string path;
  Application app;
  std::vector<std::string> warnings;
  bool tells_of_gaps = false;  // a warning says which part of the log is lacking
};

// A rolling log's files are events_1_APP, events_2_APP and so on. 0 for any other name.
int part_number(const std::filesystem::path& path) {
  constexpr std::string_view kPrefix = "events_";
  const std::string name = path.filename();
  int number = 0;
  if (name.starts_with(kPrefix) && name.find('_', kPrefix.size()) != name.npos)
    std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), number);
  return number;
}

// What the user would call the log that a file belongs to.
std::string log_of(const std::filesystem::path& file) {
  if (part_number(file) == 0) return file;
  const std::string name = file.filename();
  const std::size_t from = name.find('_', name.find('_') + 1) + 1;
  const std::string app = name.substr(from, name.find('.', from) - from);
  const std::filesystem::path folder = file.parent_path();
  return folder.filename() == "eventlog_v2_" + app ? folder : folder / ("events_*_" + app);
}

// Databricks names a rolling log's files by the hour, and begins each with its application and its number, from 0.
std::pair<std::string, int> log_and_part_of(const File& file) {
  traces::Input input = file.open();
  Decompressor bytes(input);
  const std::string_view head = bytes.head(traces::kFormatHeadBytes);
  std::string line(head.substr(0, head.find('\n')));
  simdjson::dom::parser parser;
  const JsonValue first = parse_json(parser, line);
  const std::optional<std::int64_t> context = first["SparkContext Id"].as<std::int64_t>();
  if (!context || first["Rollover Number"].id() < 0) return {log_of(file.path), part_number(file.path)};
  return {
      fmt::format("{} (context {})", std::filesystem::path(file.path).replace_filename("eventlog*").string(), *context),
      static_cast<int>(first["Rollover Number"].amount(INT32_MAX - 1)) + 1};
}

Attempt read_attempt(const std::string& path, const std::map<int, const File*>& parts) {
  Attempt attempt{path};
  LogReader reader;
  std::int64_t expected = 1;
  for (const auto& [number, file] : parts) {
    if (file->path.ends_with(".compact")) {
      // It replaces the files before it.
      reader = {};
      attempt.warnings = {"The history server has compacted this log, so the jobs that had ended by then are gone."};
    } else if (number > expected) {
      attempt.warnings.push_back(part_number(file->path) > 0
                                     ? fmt::format("The rolling log lacks its file events_{}_*.", expected)
                                     : fmt::format("The rolling log lacks the file before {}.", file->path));
    }
    expected = std::int64_t{number} + 1;
    traces::Input input = file->open();
    Decompressor bytes(input);
    if (!reader.read(bytes) && number != parts.rbegin()->first)
      attempt.warnings.push_back(fmt::format("The rolling log's file {} is cut short.", file->path));
  }
  attempt.app = reader.finish();
  attempt.tells_of_gaps = !attempt.warnings.empty();
  return attempt;
}

Imported import_attempt(Attempt attempt) {
  const auto app = std::make_shared<const Application>(std::move(attempt.app));
  if (app->tasks.empty()) {
    throw Error(fmt::format("{} is a Spark event log {}", attempt.path,
                            app->has_ended ? "in which no task ran" : "that is truncated before its first task"));
  }
  Summary summary = summarize(*app);
  summary.warnings = std::move(attempt.warnings);
  if (app->name.empty() && app->id.empty())
    summary.warnings.emplace_back("The log lacks the application's start. If it is a rolling log, give its folder.");
  if (!app->has_ended)
    summary.warnings.emplace_back(
        "The log is cut short: the application still runs or was killed, or the file is truncated.");
  if (app->unreadable_lines > 0)
    summary.warnings.push_back(fmt::format("Left out as malformed JSON: {}.", counted(app->unreadable_lines, "line")));
  if (app->lacking_tasks > 0 && !attempt.tells_of_gaps) {
    summary.warnings.push_back(fmt::format("The log lacks {}, or their ends, so the summary does not count them.",
                                           counted(app->lacking_tasks, "task")));
  }
  return {std::move(summary), [app] { return trace_of(*app); }};
}

}  // namespace

Imported import_logs(const std::string& place, const std::vector<File>& files) {
  std::map<std::string, std::map<int, const File*>> logs;
  for (const File& file : files) {
    const auto [log, part] = log_and_part_of(file);
    logs[log][part] = &file;
  }
  std::optional<Attempt> latest;
  std::map<Nanos, std::string> paths;  // copies of an attempt have one start
  for (const auto& [path, parts] : logs) {
    Attempt attempt = read_attempt(path, parts);
    const Application& app = attempt.app;
    if (latest && latest->app.id != app.id) {
      throw Error(fmt::format(
          "{} holds the logs of several applications; name one, such as {} or {}, or give it a folder of its own",
          place, latest->path, logs.rbegin()->first));
    }
    paths[app.start] = path;
    const auto order = [](const Application& a) { return std::tuple(!a.tasks.empty(), a.start, a.end); };
    if (!latest || order(app) > order(latest->app)) latest = std::move(attempt);
  }
  paths.erase(latest->app.start);
  for (const auto& [start, path] : paths)
    latest->warnings.push_back(fmt::format("The application has another attempt, which is left out: {}", path));
  return import_attempt(std::move(*latest));
}

Imported import_log(Decompressor& bytes) {
  LogReader reader;
  reader.read(bytes);
  return import_attempt({bytes.name(), reader.finish()});
}

}  // namespace holdup::imports::spark
