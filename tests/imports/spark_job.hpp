// The event log of a made-up Spark application, whose tasks go to whichever slot is free first.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

namespace holdup::imports {

// Times are milliseconds.
class SparkJob {
 public:
  struct Task {
    int stage = 0, partition = 0, executor = 0;
    std::int64_t length = 400, records = 1000, collecting = 0, fetching = 0;
    const char* reason = "Success";
    const char* locality = "PROCESS_LOCAL";
  };
  using Fault = std::function<void(Task&)>;

  SparkJob() {
    add("ApplicationStart", fmt::format(R"("App Name":"etl","App ID":"app-1","Timestamp":{})", now_));
    for (int executor = 0; executor < kExecutors; ++executor) {
      add("ExecutorAdded", fmt::format(R"("Executor ID":"{0}","Executor Info":{{"Host":"host-{0}","Total Cores":{1}}})",
                                       executor, kSlots));
    }
  }

  // Each job has one stage.
  SparkJob& run(int jobs, int tasks, const Fault& fault = {}) {
    for (const int end = stage_ + jobs; stage_ < end; ++stage_) {
      add("JobStart", fmt::format(R"("Job ID":{},"Submission Time":{})", stage_, now_));
      add("StageSubmitted", fmt::format(R"("Stage Info":{{"Stage ID":{},"Stage Name":"sum at /a/etl.py:3"}})", stage_));
      std::vector<std::int64_t> free(kExecutors * kSlots, now_ + 5);
      for (int partition = 0; partition < tasks; ++partition) {
        const auto slot = std::ranges::min_element(free);
        Task task{stage_, partition, static_cast<int>(slot - free.begin() + stage_) % kExecutors};
        if (fault) fault(task);
        add_task(task, *slot);
        *slot += task.length;
      }
      now_ = std::ranges::max(free) + 5;
      add("JobEnd",
          fmt::format(R"("Job ID":{},"Completion Time":{},"Job Result":{{"Result":"JobSucceeded"}})", stage_, now_));
    }
    return *this;
  }

  SparkJob& rest(std::int64_t length) {
    now_ += length;
    return *this;
  }

  SparkJob& remove(int executor, const char* reason) {
    add("ExecutorRemoved",
        fmt::format(R"("Timestamp":{},"Executor ID":"{}","Removed Reason":"{}")", now_, executor, reason));
    return *this;
  }

  std::string end() {
    add("ApplicationEnd", fmt::format(R"("Timestamp":{})", now_));
    return log_;
  }

 private:
  static constexpr int kExecutors = 3, kSlots = 2;

  void add_task(const Task& task, std::int64_t launch) {
    add("TaskEnd",
        fmt::format(R"("Stage ID":{},"Task End Reason":{{"Reason":"{}"}},"Task Info":{{"Task ID":{},"Index":{},)"
                    R"("Executor ID":"{}","Launch Time":{},"Finish Time":{},"Locality":"{}"}},)"
                    R"("Task Metrics":{{"JVM GC Time":{},"Input Metrics":{{"Bytes Read":1}},)"
                    R"("Shuffle Read Metrics":{{"Total Records Read":{},"Fetch Wait Time":{}}}}})",
                    task.stage, task.reason, tasks_++, task.partition, task.executor, launch, launch + task.length,
                    task.locality, task.collecting, task.records, task.fetching));
  }

  void add(const char* event, const std::string& fields) {
    log_ += fmt::format("{{\"Event\":\"SparkListener{}\",{}}}\n", event, fields);
  }

  std::string log_;
  std::int64_t now_ = 1'800'000'000'000;
  int stage_ = 0, tasks_ = 0;
};

}  // namespace holdup::imports
