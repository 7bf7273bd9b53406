#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "analysis/engine.hpp"
#include "traces/pool.hpp"

namespace holdup::traces {

using ReportSink = std::function<void(const std::string& report)>;

// Throws Error unless a window that a file describes is within the limits and follows `previous`, which may be null.
void check_window(const analysis::WindowSpec& spec, const analysis::WindowSpec* previous);

// Runs the engine in this process: windows in, reports out, in order. Several windows are analysed side by side, so a
// report may come after later windows have been added. It holds those, and as much of the horizon behind them as cannot
// be loaded again. Not thread-safe.
class Analyzer {
 public:
  // Gives a slice's segments, as often as it is asked.
  using Loader = std::function<std::vector<Blob>(SliceId)>;

  // `previous` is the report before the first. Without `horizon`, the slices before the first window are empty.
  Analyzer(Pool& pool, ReportSink sink, std::string previous = {}, Loader horizon = {});

  // Windows come in the order of their reports. If `reload` can give this one's slices again, they are not held.
  void add(analysis::SealedWindow window, const Loader& reload = {});
  // Gives the reports of all the windows added so far.
  void flush();

 private:
  struct Held {
    std::vector<Blob> segments;  // unless they have been left to `load`
    Loader load;
    std::unique_ptr<analysis::Slice> slice;  // made when it is asked about
  };

  void analyse_batch();
  bool ask_round();
  void write_reports();
  void give_reports();
  analysis::Slice& slice(SliceId id);
  // `reach` is how many slices before the last windows they asked about.
  void forget(SliceId reach);

  Pool& pool_;
  ReportSink sink_;
  std::string previous_;
  Loader horizon_;
  analysis::WindowSpec last_;  // of the last window added
  std::map<SliceId, Held> held_;
  std::vector<std::unique_ptr<analysis::Inquiry>> inquiries_, answered_;
  std::vector<std::string> reports_;  // written, and not yet given to the sink
  std::size_t pending_bytes_ = 0;
  SliceId oldest_asked_ = 0;  // by the windows that are being analysed
};

}  // namespace holdup::traces
