#include "traces/playback.hpp"

#include <optional>

#include "segment/cutter.hpp"

namespace holdup::traces {
namespace {

// Cuts one worker's lives, one after another.
class WorkerCutter {
 public:
  WorkerCutter(const Trace& trace, const Life* begin, const Life* end, WindowId first)
      : trace_(trace), life_(begin), end_(end), playback_(*begin, 0) {
    open(first_slice(first));
  }

  bool done() const { return life_ == end_; }
  std::vector<Blob> cut(Nanos until) {
    while (!done()) {
      const Event& event = playback_.event();
      if (event.time >= until) {
        if (cutter_) cutter_->advance(until);
        break;
      }
      if (!cutter_) open(slice_at(event.time));
      if (playback_.clock() != clock_) {
        cutter_->advance(event.time);
        cutter_->set_clock(clock_ = playback_.clock());
      }
      cutter_->add(event.time, event.kind, event.label, event.peer, event.value);
      const Nanos time = event.time;
      playback_.next();
      if (playback_.done()) close(time);
    }
    return std::move(segments_);
  }

 private:
  void open(SliceId first) {
    cutter_.emplace(
        life_->key, life_->names, first, [this](segment::OpId op) { return trace_.op_name(op); },
        [this](Blob segment) { segments_.push_back(std::move(segment)); });
    cutter_->set_clock(clock_ = playback_.clock());
  }
  void close(Nanos time) {
    if (!life_->ended) cutter_->advance(slice_start(slice_at(time) + 1));
    cutter_.reset();
    if (++life_ != end_) playback_ = Playback(*life_, time);
  }

  const Trace& trace_;
  const Life *life_, *end_;
  Playback playback_;
  std::optional<segment::Cutter> cutter_;
  segment::Clock clock_;
  std::vector<Blob> segments_;
};

}  // namespace

Playback::Playback(const Life& life, Nanos floor) : life_(&life), reader_(life.events) {
  event_.time = floor;
  load();
}

void Playback::next() {
  reader_.next();
  done_ = reader_.done();
  if (!done_) load();
}

void Playback::load() {
  const Nanos floor = event_.time;
  event_ = reader_.event();
  while (next_stretch_ < life_->stretches.size() && life_->stretches[next_stretch_].from <= event_.time) {
    clock_ = life_->stretches[next_stretch_++].clock;
  }
  event_.time = std::max(floor, event_.time + clock_.offset);
}

WindowId first_window(const Trace& trace) {
  Nanos first = std::numeric_limits<Nanos>::max();
  for (const Life& life : trace.lives()) first = std::min(first, Playback(life, 0).event().time);
  return window_at(first);
}

void cut_windows(const Trace& trace, const std::string& job, Pool& pool,
                 const std::function<void(analysis::SealedWindow)>& sink) {
  const WindowId first = first_window(trace);
  std::vector<std::unique_ptr<WorkerCutter>> cutters;
  const Life* const end = trace.lives().data() + trace.lives().size();
  for (const Life* begin = trace.lives().data(); begin != end;) {
    const Life* next = std::find_if(begin, end, [&](const Life& life) { return life.key.worker != begin->key.worker; });
    cutters.push_back(std::make_unique<WorkerCutter>(trace, begin, next, first));
    begin = next;
  }
  for (WindowId window = first; !cutters.empty(); ++window) {
    std::vector<std::vector<Blob>> cut(cutters.size());
    pool.for_each(cutters.size(), [&](std::size_t i) { cut[i] = cutters[i]->cut(window_start(window + 1)); });
    std::erase_if(cutters, [](const auto& cutter) { return cutter->done(); });
    analysis::SealedWindow sealed{{.job = job, .workers = trace.workers(), .window = window, .earliest = first}, {}};
    for (std::vector<Blob>& segments : cut) {
      for (Blob& segment : segments) {
        sealed.slices[segment::peek(segment.view()).slice - first_slice(window)].push_back(std::move(segment));
      }
    }
    sink(std::move(sealed));
  }
}

void analyze(Trace& trace, const std::string& job, Pool& pool, const ReportSink& sink) {
  Analyzer analyzer(pool, sink);
  cut_windows(trace, job, pool, [&](analysis::SealedWindow window) { analyzer.add(std::move(window)); });
  analyzer.flush();
}

}  // namespace holdup::traces
