// What `accuracy --random` does.
#pragma once

#include <cmath>
#include <cstdint>
#include <functional>
#include <string>

namespace holdup::accuracy::grammar {

// `mixed` gives each seed one of the others.
enum class Grammar : std::uint8_t {
  plain,
  wider,
  everyday,
  crowd,
  tasks,
  rescale,
  lasting,
  lookalikes,
  large_crowd,
  interludes,
  changes,
  mixed
};

struct Bounds {
  double right = 0;                 // percent of owed windows, at least
  double wrong_machine = HUGE_VAL;  // windows for each 1,000 owed
  double false_none = HUGE_VAL;     // windows
  double false_per_hour = HUGE_VAL;
};

struct Request {
  std::uint32_t jobs = 0;
  std::uint64_t first_seed = 0;
  Grammar grammar = Grammar::plain;
  std::function<bool(const std::string& name)> wanted;
  Bounds bounds;
  unsigned telling = 0;  // the percentage of jobs that have each of the optional fields
  bool elastic = false;  // as in Trial
  int shed = 0;          // likewise
  std::string program;   // another build's `holdup`, to analyse the jobs in place of this build's engine
};

// Prints the tables, and returns whether the bounds were kept.
bool score_jobs(const Request& request, unsigned threads, bool list_misses);
void show_jobs(const Request& request);
// Throws Error unless the request is for one job.
void write_job(const Request& request, const std::string& directory);

}  // namespace holdup::accuracy::grammar
