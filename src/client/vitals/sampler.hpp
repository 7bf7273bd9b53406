// Takes the vital signs of a process's workers, on the shipper's thread, just before slices are cut.
//
// A figure that could be false is left unavailable. So a thread's figures go to a worker only while no other worker
// records on that thread, and not for a while after the worker has moved, since it may belong to a pool. A worker
// that names its thread may record on any.
#pragma once

#include <functional>
#include <map>
#include <span>

#include "client/recording/recorder.hpp"
#include "client/recording/stopwatch.hpp"
#include "client/vitals/meters.hpp"
#include "client/vitals/transfer_meter.hpp"

namespace holdup::client {

class Sampler {
 public:
  // Gets a slice's signs, for the worker at that place in the list.
  using Sink = std::function<void(std::size_t place, SliceId, const segment::Vitals&)>;

  // Of the thread that calls `sample`. Times are on the local clock. A process with fewer workers than `enough` is
  // sampled only twice a window: a sample costs 50 us in cold caches however few there are, and then 7 us a worker.
  explicit Sampler(const Stopwatch& runtime_pauses, const std::filesystem::path& root = "/", std::size_t enough = 4);

  // The shipper has woken this much later than it meant to; or, if it is negative, was kept by the job's own callback.
  void note_lateness(Nanos lateness) { lateness_ += lateness; }
  bool due(SliceId open) const { return open != open_; }
  // Gives the signs of the slices that have ended since the last call, if it is time. `open` holds `now`.
  void sample(SliceId open, Nanos now, std::span<Worker* const> workers, const Sink& sink);
  // Before a worker is freed.
  void forget(const Worker& worker) { subjects_.erase(&worker); }

 private:
  struct Subject {
    std::optional<ThreadMeter> meter;
    std::uint32_t moves = 0;
    Nanos trusted_from = 0;
    bool is_new = true;
  };

  segment::Vitals read_thread(Worker& worker, Subject& subject, Nanos now, bool process_faulted);
  Nanos stopped_time(Nanos throttled, bool window_ended);
  void read_machine(Nanos now);
  void give_transfers(SliceId slice, std::span<Worker* const> workers, const Sink& sink);
  void add_machine_signs(segment::Vitals& vitals, const Subject& subject, bool window_ended) const;

  const Stopwatch& runtime_pauses_;
  const std::size_t enough_workers_;
  QuotaMeter quota_;
  MachineMeter machine_;
  TransferMeter transfers_;
  std::optional<ThreadMeter> shipper_;
  Gain process_faults_, process_cpu_, paused_;
  std::map<const Worker*, Subject> subjects_;
  SliceId open_ = 0;
  Nanos sampled_at_ = 0, lateness_ = 0;
  Nanos machine_read_at_ = 0, machine_span_ = 0;  // its last reading covers that span
};

}  // namespace holdup::client
