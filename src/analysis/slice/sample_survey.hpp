// The part of a survey that holds the workers' stacks and keys.
//
// Workers mostly share their code, so each frame's text is given once. The part has a bound, and the busiest workers
// are served first, as they are the likeliest to be on the path. It is empty if there are no samples.
#pragma once

#include <map>

#include "base/limits.hpp"
#include "segment/samples.hpp"

namespace holdup::analysis {

// Begins the frame that stands for the far end of a blocking call.
inline constexpr std::string_view kRemoteFrame = "remote ";

struct SampledStack {
  segment::OpId op = 0;
  std::vector<std::uint32_t> frames;  // outermost first, as places in a table of their texts
  std::uint32_t own_depth = 0;
  bool ends_in_remote = false;
};

// One worker's, in one window.
struct WorkerSamples {
  std::vector<SampledStack> stacks;  // in time order
  std::map<segment::OpId, segment::KeyCounts> keys;
};

struct SampledWorker {
  WorkerId worker = 0;
  Nanos busy = 0;
  const segment::Samples* samples = nullptr;
};

// `ops` are the survey's.
std::string survey_samples(std::vector<SampledWorker> workers, std::span<const std::string> ops);

// Adds up the parts of a window's surveys.
class SampleReader {
 public:
  // It keeps the samples of the workers from `first` up to `end`, and the frames of all.
  explicit SampleReader(WorkerId first = 0, WorkerId end = kWorkerNumbers + 1) : first_(first), end_(end) {}

  // `ops` maps the survey's operators to the window's. Throws Error.
  void add(std::string_view part, std::span<const segment::OpId> ops);

  std::map<WorkerId, WorkerSamples> workers;
  std::vector<std::string> frames;

 private:
  WorkerId first_, end_;
  std::map<std::string, std::uint32_t, std::less<>> places_;
};

}  // namespace holdup::analysis
