// Reads Spark's event log: a JSON object on each line, as JsonProtocol writes them. Spark drops events when its
// listener queue is full, and compacts old rolling files, so no event relies on an earlier one.
#pragma once

#include <map>

#include "imports/decompressor.hpp"
#include "imports/spark/stage_names.hpp"

namespace holdup::imports::spark {

class LogReader {
 public:
  // Call it for each file of a rolling log, in order. False if the file ends in the middle of an event.
  bool read(Decompressor& bytes);
  Application finish();

 private:
  struct OpenRequest {
    Nanos start = 0;
    bool is_root = false;
    std::string site;
  };

  bool take_line(std::string& line);
  void read_settings(const JsonValue& event);
  void start_application(const JsonValue& event);
  void end_application(const JsonValue& event);
  void add_executor(const JsonValue& event);
  void remove_executor(const JsonValue& event);
  void start_query(const JsonValue& event);
  void end_query(const JsonValue& event);
  void start_job(const JsonValue& event);
  void end_job(const JsonValue& event);
  void submit_stage(const JsonValue& event);
  void start_task(const JsonValue& event);
  void end_task(const JsonValue& event);

  // 0 if it is no time. Otherwise the log lasts at least until then.
  Nanos time_of(const JsonValue& millis);
  std::uint32_t executor_of(const JsonValue& owner);
  std::uint32_t stage_of(const JsonValue& owner);
  Task task_of(const JsonValue& event);
  void close(std::map<int, OpenRequest>& open, int id, Nanos end, bool has_succeeded);

  simdjson::dom::parser parser_;
  Application app_;
  StageNames stage_names_;
  int task_cpus_ = 1, starts_ = 0;
  std::int64_t first_task_ = INT32_MAX, last_task_ = 0;  // Spark numbers its tasks without gaps
  std::map<std::string, std::uint32_t> executors_;
  std::map<std::pair<int, int>, std::uint32_t> stages_;
  std::map<std::int64_t, Task> running_;
  std::map<int, OpenRequest> jobs_, queries_;
};

}  // namespace holdup::imports::spark
