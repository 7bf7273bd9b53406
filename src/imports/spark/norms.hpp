// What each task should have taken, by the other tasks of its stage.
//
// An executor's first tasks load classes, and its first of each stage compile code and fetch broadcasts. So a task is
// compared only with tasks that began as cold as it did. Nor is one that found its input in its executor's cache
// compared with one that had to read it.
#pragma once

#include "imports/spark/application.hpp"

namespace holdup::imports::spark {

struct Norms {
  enum class Warmth : std::uint8_t { new_executor, new_code, warm };

  explicit Norms(const Application& app);

  Nanos busy = 0;                                  // the time in which any task ran
  std::vector<std::vector<std::size_t>> by_stage;  // the tasks that were done or killed, in order of launch
  std::vector<std::int64_t> usual_records;         // by stage: what its median task read
  std::vector<Warmth> warmth;                      // by task
  // By task: what the median executor takes for a task, or for one so large if that is more. 0 if there is no telling.
  std::vector<Nanos> expected;
};

// "stage 5 (collect at etl.py:31)"
std::string describe(const Stage& stage);
// "3 on host-7"
std::string describe(const Executor& executor);

}  // namespace holdup::imports::spark
