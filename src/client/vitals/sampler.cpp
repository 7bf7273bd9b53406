#include "client/vitals/sampler.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <cmath>

namespace holdup::client {
namespace {

using segment::Vitals;

constexpr Nanos kSettlingTime = 2 * kSecond;        // in which a worker of a pool would have moved again
constexpr Nanos kShortestStop = 10 * kMillisecond;  // timers and virtual machines are often late by less
constexpr std::size_t kMostOpenThreads = 32;        // descriptors, of the 1,024 that a job may be limited to
constexpr std::size_t kCoresReadEachWindow = 64;    // the machine's files cost in step with its cores
constexpr SliceId kMostSlicesOfASample = 10 * 60;   // earlier ones were sealed long ago

// Of all the process's threads, since it began.
Vitals usage_of_process() {
  rusage usage{};
  if (getrusage(RUSAGE_SELF, &usage) != 0) return {};
  const auto nanos = [](timeval time) { return time.tv_sec * kSecond + time.tv_usec * kMicrosecond; };
  return {.major_faults = usage.ru_majflt, .process_cpu_ns = nanos(usage.ru_utime) + nanos(usage.ru_stime)};
}

pid_t thread_of(const Worker& worker) {
  const pid_t named = worker.named_thread.load(std::memory_order_relaxed);
  return named != 0 ? std::max(named, 0) : worker.thread.number();
}

Sign scaled(Sign amount, double share) {
  return amount ? Sign(std::llround(static_cast<double>(*amount) * share)) : Sign();
}

// Shares a sample among the slices that have yet to be cut. There are several if the shipper was late, so a stop fills
// the last ones, and everything else is put in the time that is left.
template <class Take>
void spread(const Vitals& sample, SliceId slices, Take take) {
  const Nanos length = *sample.sampled_ns, going = std::max<Nanos>(length - *sample.stopped_ns, 1);
  const auto start_of = [&](SliceId slice) {
    return slice == 0 ? 0 : length - (slices - slice) * std::min(kSliceLength, length / slices);
  };
  const auto share_before = [&](Nanos time) {
    return static_cast<double>(std::min(time, going)) / static_cast<double>(going);
  };
  for (SliceId slice = std::max<SliceId>(slices - kMostSlicesOfASample, 0); slice < slices; ++slice) {
    const Nanos start = start_of(slice), end = start_of(slice + 1);
    Vitals part;
    for (const auto& [name, member, is_level] : segment::kSigns) {
      const Sign& whole = sample.*member;
      if (whole) part.*member = *scaled(whole, share_before(end)) - *scaled(whole, share_before(start));
    }
    part.sampled_ns = end - start;
    part.stopped_ns = std::clamp<Nanos>(end - going, 0, end - start);
    take(slice, part);
  }
}

}  // namespace

Sampler::Sampler(const Stopwatch& runtime_pauses, const std::filesystem::path& root, std::size_t enough)
    : runtime_pauses_(runtime_pauses), enough_workers_(enough), quota_(root), machine_(root) {}

void Sampler::sample(SliceId open, Nanos now, std::span<Worker* const> workers, const Sink& sink) {
  const SliceId first = std::exchange(open_, open);
  const SliceId stride = workers.size() < enough_workers_ ? kSlicesPerWindow / 2 : 1;
  if (first / stride == open / stride) return;
  const Nanos length = now - std::exchange(sampled_at_, now);
  const bool window_ended = window_of(first) != window_of(open);
  const Vitals usage = usage_of_process();
  Vitals process{.sampled_ns = length,
                 .throttled_ns = quota_.read(window_ended),
                 .runtime_pause_ns = paused_(runtime_pauses_.read(now)),
                 .process_cpu_ns = process_cpu_(usage.process_cpu_ns)};
  Nanos stopped = std::min(stopped_time(process.throttled_ns.value_or(0), window_ended), length);
  const bool faulted = process_faults_(usage.major_faults) != 0;
  if (window_ended) read_machine(now);

  std::vector<Vitals> threads;
  std::vector<pid_t> numbers;
  for (Worker* worker : workers) {
    const Vitals& thread = threads.emplace_back(read_thread(*worker, subjects_[worker], now, faulted));
    // While any thread of the process was running, the process was not stopped.
    stopped = std::clamp<Nanos>(length - thread.cpu_ns.value_or(0), 0, stopped);
    numbers.push_back(thread_of(*worker));
  }
  process.stopped_ns = stopped < kShortestStop ? 0 : stopped;
  std::ranges::sort(numbers);

  // Otherwise this is the first sample, or the cluster's clock has jumped.
  const bool continuous = first < open && (open - first - 2) * kSliceLength < length;
  if (window_ended && continuous) give_transfers(first_slice(window_of(open)) - 1, workers, sink);
  for (std::size_t place = 0; place < workers.size(); ++place) {
    Subject& subject = subjects_[workers[place]];
    if (subject.meter && std::ranges::equal_range(numbers, subject.meter->thread()).size() > 1) {
      subject.trusted_from = std::max(subject.trusted_from, now + 1);
    }
    if (std::exchange(subject.is_new, false) || !continuous) continue;
    Vitals vitals = process;
    if (now >= subject.trusted_from) vitals.add(threads[place]);
    add_machine_signs(vitals, subject, window_ended);
    if (first + 1 == open) {
      sink(place, first, vitals);
    } else {
      spread(vitals, open - first, [&](SliceId slice, const Vitals& part) { sink(place, first + slice, part); });
    }
  }
}

// They are the process's, so only one of its workers gets them.
void Sampler::give_transfers(SliceId slice, std::span<Worker* const> workers, const Sink& sink) {
  const Vitals vitals{.transfers = transfers_.read()};
  const auto bearer = std::ranges::find_if(
      workers, [&](const Worker* worker) { return worker->life == Worker::Life::open && !subjects_[worker].is_new; });
  if (bearer != workers.end() && !vitals.empty()) sink(bearer - workers.begin(), slice, vitals);
}

Vitals Sampler::read_thread(Worker& worker, Subject& subject, Nanos now, bool process_faulted) {
  const std::uint32_t moves = worker.thread.moves();
  const bool moved = std::exchange(subject.moves, moves) != moves && moves > 1;
  if (moved && worker.named_thread == 0) subject.trusted_from = now + kSettlingTime;
  const pid_t thread = thread_of(worker);
  // A first reading gives nothing, and there may be thousands of lives that have come and gone since the last sample.
  if (thread == 0 || (subject.is_new && worker.life != Worker::Life::open)) {
    subject.meter.reset();
    return {};
  }
  if (!subject.meter || subject.meter->thread() != thread) {
    const auto is_open = [](const auto& entry) { return entry.second.meter && entry.second.meter->keeps_open(); };
    subject.meter.emplace(thread, subjects_.size() <= kMostOpenThreads ||
                                      std::cmp_less(std::ranges::count_if(subjects_, is_open), kMostOpenThreads));
  }
  const std::optional<Vitals> vitals = subject.meter->read(process_faulted);
  if (!vitals) worker.thread.forget();
  return vitals.value_or(Vitals());
}

// The shipper's lateness, less all that could explain it. Its own thread is read only when it must be, so what is taken
// off may be from as long as a window ago.
Nanos Sampler::stopped_time(Nanos throttled, bool window_ended) {
  const Nanos lateness = std::exchange(lateness_, 0) - throttled;
  if (lateness < kShortestStop && !window_ended) return 0;
  if (!shipper_) shipper_.emplace(this_thread_number(), true);
  const Vitals own = shipper_->read(false).value_or(Vitals());
  return std::max<Nanos>(lateness - own.cpu_ns.value_or(0) - own.run_queue_ns.value_or(0), 0);
}

void Sampler::read_machine(Nanos now) {
  const auto windows = static_cast<Nanos>((machine_.cores() + kCoresReadEachWindow - 1) / kCoresReadEachWindow);
  if (now - machine_read_at_ < (windows - 1) * kWindowLength + kSliceLength) return;
  machine_.read();
  machine_span_ = now - std::exchange(machine_read_at_, now);
}

// Each window gets a window's worth of the last reading.
void Sampler::add_machine_signs(Vitals& vitals, const Subject& subject, bool window_ended) const {
  if (machine_span_ == 0) return;
  const double share = window_ended ? static_cast<double>(kWindowLength) / static_cast<double>(machine_span_) : 0;
  if (machine_.knows_steal()) vitals.steal_ns = 0;
  if (window_ended)
    vitals.steal_ns = scaled(machine_.mean_steal(cores_of(subject.meter ? subject.meter->thread() : 0)), share);
  vitals.tcp_segments = scaled(machine_.tcp_segments(), share);
  vitals.retransmissions = scaled(machine_.retransmissions(), share);
}

}  // namespace holdup::client
