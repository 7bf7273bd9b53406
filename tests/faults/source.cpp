// A source that writes down what it does: every event that it records, every acknowledgement and the library's
// counters, as the records that history.py describes, on stdout. SIGTERM ends its workers; SIGUSR1 makes it crash.
//
// The job goes in rounds, which depend on the time alone, so the sends and receives of separate processes fit together.
// In each round a worker runs some operators, sends one message, and waits for one. How many it runs varies by worker
// and by second, so the load is uneven.
#include <fmt/format.h>
#include <holdup/holdup.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <chrono>
#include <csignal>
#include <map>
#include <thread>
#include <vector>

namespace {

using Nanos = std::int64_t;
constexpr Nanos kMillisecond = 1'000'000, kSlice = 100 * kMillisecond, kSecond = 1000 * kMillisecond;
constexpr Nanos kSurelyInTime = 9 * kMillisecond;  // an event stored over 10 ms after its slice may be moved forward
constexpr std::uint32_t kMeanRoundEvents = 6, kMostRoundEvents = 16;

struct Options {
  std::string job, run;
  std::uint32_t workers = 0, first = 0, last = 0, rate = 3000, queued_percent = 0, ring_events = 0, flush_ms = 60'000;
  std::size_t buffer_bytes = 0;
  std::int64_t paced_from_s = 0, delay_s = 0;
};

volatile std::sig_atomic_t stop_signal = 0;

// One write a record, so that threads do not interleave and a crash loses nothing.
template <class... Args>
void write_record(fmt::format_string<Args...> fields, Args&&... args) {
  const std::string line = "{" + fmt::format(fields, std::forward<Args>(args)...) + "}\n";
  if (write(STDOUT_FILENO, line.data(), line.size()) != std::ssize(line)) std::abort();
}

void write_counters(const char* kind, const holdup_counters& counters) {
  write_record(R"("kind":"{}","recorded":{},"acknowledged":{},"dropped":{},"refused":{},"buffered":{})", kind,
               counters.recorded, counters.acknowledged, counters.dropped, counters.refused, counters.buffered);
}

std::uint64_t scramble(std::uint64_t a, std::uint64_t b) {
  const std::uint64_t mixed = (a * 0x9e3779b97f4a7c15 + b) * 0xbf58476d1ce4e5b9;
  return (mixed ^ (mixed >> 31)) * 0x94d049bb133111eb >> 8;
}

class Source {
 public:
  Source(const Options& options, holdup_job* job)
      : options_(options),
        job_(job),
        rounds_per_slice_(std::max(1U, options.rate / kMeanRoundEvents / 10)),
        round_length_(kSlice / rounds_per_slice_) {
    for (std::size_t i = 0; i < ops_.size(); ++i) ops_.at(i) = holdup_operator(job, fmt::format("op{}", i).c_str());
    for (std::uint32_t w = options.first; w <= options.last; ++w) {
      handles_.push_back(holdup_worker_open(job, w, nullptr, nullptr, nullptr));
    }
    round_ = paced() ? round_at(options.paced_from_s * kSecond) : round_at(now()) + 1;
    write_record(R"("kind":"opened","job":"{}","run":"{}","workers":{},"first":{},"last":{},"delay_s":{},"at_ns":{})",
                 options.job, options.run, options.workers, options.first, options.last, options.delay_s,
                 start_of(round_));
  }

  void run() {
    while (stop_signal == 0) {
      const std::int64_t slice_end = (round_ / rounds_per_slice_ + 1) * rounds_per_slice_;
      const std::int64_t until = std::min(round_at(now()), slice_end);
      if (until > round_) play_until(until);
      if (until < slice_end) std::this_thread::sleep_for(std::chrono::milliseconds(paced() ? 10 : 2));
    }
    write_sent();
    write_record(R"("kind":"{}","at_ns":{})", stop_signal == SIGUSR1 ? "crashed" : "ended", start_of(round_));
    if (stop_signal == SIGUSR1) kill(getpid(), SIGKILL);
    for (holdup_worker* handle : handles_) holdup_end_at(handle, start_of(round_));
  }

 private:
  bool paced() const { return options_.paced_from_s != 0; }
  Nanos now() const {
    if (!paced()) return holdup_now(job_);
    return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count() -
           options_.delay_s * kSecond;
  }
  std::int64_t round_at(Nanos time) const {
    return time / kSlice * rounds_per_slice_ + std::min(time % kSlice / round_length_, rounds_per_slice_ - 1);
  }
  Nanos start_of(std::int64_t round) const {
    return round / rounds_per_slice_ * kSlice + round % rounds_per_slice_ * round_length_;
  }

  // The rounds must lie in one slice.
  void play_until(std::int64_t until) {
    const std::int64_t window = start_of(round_) / kSecond;
    for (std::uint32_t worker = options_.first; worker <= options_.last; ++worker) {
      holdup_worker* handle = handles_[worker - options_.first];
      std::uint64_t events = 0;
      for (std::int64_t round = round_; round < until; ++round) {
        while (paced() && holdup_room(handle) < kMostRoundEvents) std::this_thread::yield();
        events += play_round(handle, worker, round);
      }
      if (paced()) holdup_advance(handle, start_of(until));
      const Nanos stored = paced() ? start_of(round_) : now();
      sent_[{worker, window, std::max(window, (stored - kSurelyInTime) / kSecond)}] += events;
      lag_ = std::max(lag_, stored - start_of(round_));
    }
    round_ = until;
    if (start_of(round_) / kSecond > window) write_sent();
  }

  // Returns the number of events.
  std::uint64_t play_round(holdup_worker* handle, std::uint32_t worker, std::int64_t round) {
    const Nanos start = start_of(round), step = round_length_ / kMostRoundEvents;
    std::uint64_t noise = scramble(worker, round);
    const auto at_step = [&](std::uint64_t index) {
      noise = noise * 6364136223846793005 + 1;
      return (start + static_cast<Nanos>(index) * step + static_cast<Nanos>((noise >> 48) * step >> 16)) & ~Nanos{63};
    };
    const std::uint64_t runs = 1 + noise % (1 + 2 * (scramble(worker, start / kSecond) % 5));
    const std::uint32_t workers = options_.workers, hop = 1 + scramble(0, round) % std::max(1U, workers - 1);
    const auto seq = static_cast<std::uint64_t>(round);
    for (std::uint64_t i = 0; i < runs; ++i)
      holdup_run_at(handle, at_step(i), ops_.at(i % ops_.size()), 1 + (noise & 7));
    holdup_send_at(handle, at_step(runs), (worker + hop) % workers, 0, seq);
    if ((noise >> 32) % 100 < options_.queued_percent) {
      holdup_run_at(handle, at_step(runs + 1), ops_[0], 1);
    } else {
      holdup_wait_at(handle, at_step(runs + 1), ops_[0]);
    }
    holdup_recv_at(handle, at_step(kMostRoundEvents - 2), (worker + workers - hop) % workers, 0, seq);
    return runs + 3;
  }

  void write_sent() {
    for (const auto& [key, events] : sent_) {
      write_record(R"("kind":"sent","worker":{},"window":{},"latest":{},"events":{},"lag_ns":{})", key[0], key[1],
                   key[2], events, lag_);
    }
    sent_.clear();
    lag_ = 0;
    holdup_counters counters;
    holdup_read_counters(job_, &counters);
    write_counters("counters", counters);
  }

  const Options& options_;
  holdup_job* job_;
  std::int64_t rounds_per_slice_;
  Nanos round_length_;
  std::int64_t round_ = 0;  // the next to play
  Nanos lag_ = 0;           // the longest that an event in `sent_` took to be stored
  std::array<holdup_op, 6> ops_{};
  std::vector<holdup_worker*> handles_;
  std::map<std::array<std::int64_t, 3>, std::uint64_t> sent_;  // by worker, window and latest window
};

holdup_job* open_job(const Options& options) {
  const holdup_options settings{
      .size = sizeof(holdup_options),
      .job = options.job.c_str(),
      .workers = options.workers,
      .run = options.run.c_str(),
      .buffer_bytes = options.buffer_bytes,
      .ring_events = options.ring_events,
      .paced_from_ns = options.paced_from_s * kSecond,
      .on_acknowledged = [](void*, std::uint32_t worker, std::int64_t window, std::uint64_t events) {
        write_record(R"("kind":"acknowledged","worker":{},"window":{},"events":{})", worker, window, events);
      }};
  return holdup_open(&settings);
}

}  // namespace

int main(int argc, char** argv) try {
  Options options;
  CLI::App app("Records a job's events, and writes down what became of them");
  app.add_option("--job", options.job)->required();
  app.add_option("--workers", options.workers, "In the whole job")->required();
  app.add_option("--first", options.first, "The first worker of this process")->required();
  app.add_option("--last", options.last)->required();
  app.add_option("--run", options.run);
  app.add_option("--rate", options.rate, "Mean events a second from each worker")->check(CLI::Range(100, 2'000'000));
  app.add_option("--queued-percent", options.queued_percent,
                 "Messages that find their receiver busy. With none, critical paths never merge: the costliest case");
  app.add_option("--paced-from-s", options.paced_from_s, "Be a paced job from this Unix second, and not a live one");
  app.add_option("--delay-s", options.delay_s, "Hold a paced job's telemetry back");
  app.add_option("--buffer-bytes", options.buffer_bytes);
  app.add_option("--ring-events", options.ring_events);
  app.add_option("--flush-ms", options.flush_ms);
  CLI11_PARSE(app, argc, argv);

  for (const int number : {SIGTERM, SIGINT, SIGUSR1}) {
    if (std::signal(number, [](int received) { stop_signal = received; }) == SIG_ERR) return 2;
  }
  holdup_job* job = open_job(options);
  if (job == nullptr) throw std::runtime_error(holdup_error());
  Source(options, job).run();
  holdup_counters counters;
  holdup_close(job, options.flush_ms, &counters);
  write_counters("closed", counters);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
