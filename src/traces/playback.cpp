#include "traces/playback.hpp"

#include <algorithm>
#include <deque>

#include "segment/cutter.hpp"
#include "traces/bundle.hpp"
#include "traces/clock_alignment.hpp"

namespace holdup::traces {
namespace {

using analysis::SealedWindow;
using segment::Kind;

Nanos corrected(const Life& life, Nanos time) {
  const auto after = std::ranges::upper_bound(life.stretches, time, {}, &Stretch::from);
  return std::max(life.not_before, time + (after == life.stretches.begin() ? 0 : std::prev(after)->clock.offset));
}

// As from the client library, a declared worker's life that follows an end is waiting from the slice after that end.
Nanos beginning(const Trace& trace, const Life& life, WindowId first) {
  const Nanos born = corrected_first(life);
  if (trace.is_export() || trace.is_elastic()) return born;
  if (life.key.incarnation == 1) return window_start(first);
  const Life& previous = *std::prev(&life);
  if (!previous.ended) return born;
  return std::min(born, slice_start(slice_at(corrected(previous, previous.events.last())) + 1));
}

// Cuts one life into segments.
class LifeCutter {
 public:
  LifeCutter(const Trace& trace, const Life& life, WindowId first)
      : trace_(trace),
        playback_(trace, life, first),
        cutter_(
            life.key, life.names, slice_at(playback_.event().time), [&](segment::OpId op) { return trace.op_name(op); },
            [this](Blob segment) { segments_.push_back(std::move(segment)); }) {
    cutter_.resume(life.opening);
  }

  bool done() const { return playback_.done(); }
  void cut(Nanos until) {
    for (; !done(); playback_.next()) {
      while (add_ordinary(until)) {
      }
      const Event& event = playback_.event();
      if (event.time >= until + (event.kind == kCease ? 1 : 0)) return cutter_.advance(until);
      if (event.kind < kSign) {
        cutter_.add(event.time, event.kind, event.label, event.peer, event.value);
      } else {
        cutter_.advance(event.time);
        if (event.kind == kClockChange) cutter_.set_clock(clock_of(event));
        if (event.kind == kSign) cutter_.add_vitals(event.time, segment::one_sign(event.label, event.value));
        if (event.kind == kFrame) cutter_.add_vitals(event.time, trace_.vitals_in(event));
      }
    }
  }
  void move_into(SealedWindow& window) {
    for (Blob& segment : std::exchange(segments_, {})) {
      const SliceId slice = segment::peek(segment.view()).slice;
      window.slices.at(slice - first_slice(window.spec.window)).push_back(std::move(segment));
    }
  }

 private:
  // Returns whether more may follow. An ordinary event is never the last.
  bool add_ordinary(Nanos until) {
    thread_local std::array<segment::PackedEvent, 128> room;
    const std::span events = room;
    const Nanos start = cutter_.open_since(), end = std::min(until, start + kSliceLength);
    std::size_t added = 0;
    for (; added < events.size(); ++added, playback_.next()) {
      const auto& [time, worker, kind, label, peer, value] = playback_.event();
      if (time < start || time >= end || kind >= kSign || is_end(kind)) break;
      events[added] = segment::PackedEvent::of(time - start, static_cast<unsigned>(kind), {label, peer, value});
    }
    cutter_.add_ordinary(events.first(added), {.origin = start});
    return added == events.size();
  }

  const Trace& trace_;
  Playback playback_;
  segment::Cutter cutter_;
  std::vector<Blob> segments_;
};

// Cuts one generation's lives into consecutive windows.
class WindowCutter {
 public:
  WindowCutter(const Trace& trace, std::uint32_t generation, Pool& pool)
      : trace_(trace), pool_(pool), first_(first_window(trace)) {
    for (const Life& life : trace.lives()) {
      if (life.generation == generation) unborn_.emplace(window_at(beginning(trace, life, first_)), &life);
    }
    next_ = unborn_.empty() ? std::numeric_limits<WindowId>::max() : unborn_.begin()->first;
  }

  bool done() const { return unborn_.empty() && living_.empty(); }
  WindowId next() const { return next_; }
  // Passes over the windows before `wanted` in which nobody lives.
  void skip_towards(WindowId wanted) {
    if (living_.empty()) next_ = std::max(next_, unborn_.empty() ? wanted : std::min(wanted, unborn_.begin()->first));
  }
  // As in a cluster, an elastic job has no reports while nobody runs and nobody is missing.
  void skip_rest() {
    if (next_ > missed_until_) skip_towards(std::numeric_limits<WindowId>::max());
  }
  SealedWindow cut() {
    for (; !unborn_.empty() && unborn_.begin()->first == next_; unborn_.erase(unborn_.begin())) {
      const Life& life = *unborn_.begin()->second;
      living_.push_back(std::make_unique<LifeCutter>(trace_, life, first_));
      if (!life.ended)
        missed_until_ =
            std::max(missed_until_, window_at(corrected(life, life.events.last())) + analysis::kMissedWindows);
    }
    SealedWindow window{{.workers = trace_.declared_workers(), .window = next_++, .earliest = first_}, {}};
    pool_.for_each(living_.size(), [&](std::size_t i) { living_[i]->cut(window_start(next_)); });
    for (const auto& life : living_) life->move_into(window);
    std::erase_if(living_, [](const auto& life) { return life->done(); });
    return window;
  }

 private:
  const Trace& trace_;
  Pool& pool_;
  WindowId first_, next_, missed_until_ = 0;
  std::multimap<WindowId, const Life*> unborn_;
  std::vector<std::unique_ptr<LifeCutter>> living_;
};

// Gives a trace's windows in order, and keeps those of an export's horizon.
class TraceWindows {
 public:
  TraceWindows(Trace& trace, Pool& pool) : trace_(trace), pool_(pool) { align_clocks(trace, pool); }

  void for_each(const std::string& job, const std::function<void(SealedWindow)>& sink) {
    if (trace_.is_export()) return for_each_exported(sink);
    for (WindowCutter cutter(trace_, 1, pool_); !cutter.done();) {
      if (trace_.is_elastic()) cutter.skip_rest();
      SealedWindow window = cutter.cut();
      window.spec.job = job;
      sink(std::move(window));
    }
  }
  Analyzer::Loader horizon() {
    return [this](SliceId slice) { return horizon_[window_of(slice)].slices[slice % kSlicesPerWindow]; };
  }
  Analyzer analyzer(ReportSink sink) { return {pool_, std::move(sink), trace_.previous_report(), horizon()}; }

 private:
  void for_each_exported(const std::function<void(SealedWindow)>& sink) {
    const std::vector<analysis::WindowSpec>& specs = trace_.exported_windows();
    std::optional<WindowCutter> cutter;
    for (std::size_t i = 0; i < specs.size(); ++i) {
      if (i == 0 || specs[i].generation != specs[i - 1].generation) cutter.emplace(trace_, specs[i].generation, pool_);
      SealedWindow sealed;
      while (cutter->next() <= specs[i].window) {
        cutter->skip_towards(specs[i].window);
        sealed = cutter->cut();
        const WindowId before = specs[0].window - sealed.spec.window;
        if (i == 0 && before > 0 && before <= analysis::kHorizonWindows) horizon_[sealed.spec.window] = sealed;
      }
      sealed.spec = specs[i];
      sink(std::move(sealed));
    }
  }

  Trace& trace_;
  Pool& pool_;
  std::map<WindowId, SealedWindow> horizon_;
};

}  // namespace

Playback::Playback(const Trace& trace, const Life& life, WindowId first) : life_(&life), reader_(life.events) {
  take_stretches();
  event_ = clock_change(beginning(trace, life, first), life.key.worker, clock_);
}

void Playback::next_with_care() {
  const Nanos floor = event_.time;
  if (!reader_.done()) {
    take_stretches();
    event_ = clock_change(std::max(floor, reader_.event().time + clock_.offset), event_.worker, clock_);
  } else if (event_.kind == Kind::end || event_.kind == kCease) {
    done_ = true;
  } else if (event_.kind == Kind::lost) {
    event_ = {slice_start(slice_at(floor) + 1), event_.worker, kCease};
  } else {
    // Without an `end` the worker is missing from here on, also in what is left of this slice.
    event_ = {floor, event_.worker, Kind::lost};
  }
}

void Playback::take_stretches() {
  const std::vector<Stretch>& stretches = life_->stretches;
  while (next_stretch_ < stretches.size() && stretches[next_stretch_].from <= reader_.event().time) {
    clock_ = stretches[next_stretch_++].clock;
  }
  clock_until_ = next_stretch_ < stretches.size() ? stretches[next_stretch_].from : std::numeric_limits<Nanos>::max();
}

Nanos corrected_first(const Life& life) { return corrected(life, life.first); }

WindowId first_window(const Trace& trace) {
  Nanos first = kLatestTime;
  for (const Life& life : trace.lives()) first = std::min(first, corrected_first(life));
  return window_at(first);
}

void analyze(Trace& trace, const std::string& job, Pool& pool, const ReportSink& sink,
             const std::function<void(SealedWindow&)>& amend) {
  TraceWindows windows(trace, pool);
  Analyzer analyzer = windows.analyzer(sink);
  windows.for_each(job, [&](SealedWindow window) {
    if (amend) amend(window);
    analyzer.add(std::move(window));
  });
  analyzer.flush();
}

void write_bundle(Trace& trace, const std::string& job, Pool& pool, const ByteSink& sink) {
  TraceWindows windows(trace, pool);
  BundleWriter writer(sink, trace.previous_report(), windows.horizon());
  std::deque<SealedWindow> unreported;
  Analyzer analyzer = windows.analyzer([&](const std::string& report) {
    writer.add(unreported.front(), report);
    unreported.pop_front();
  });
  windows.for_each(job, [&](SealedWindow window) { analyzer.add(unreported.emplace_back(std::move(window))); });
  analyzer.flush();
  writer.finish();
}

}  // namespace holdup::traces
