#include <fmt/format.h>
#include <holdup/holdup.h>

#include <bit>
#include <chrono>
#include <cmath>
#include <cstring>
#include <fstream>
#include <iostream>
#include <list>
#include <thread>

#include "base/limits.hpp"
#include "base/parse.hpp"
#include "cli/cluster.hpp"
#include "cli/progress.hpp"
#include "cli/recording.hpp"
#include "cli/terminal.hpp"
#include "client/process/job.hpp"
#include "segment/details.hpp"
#include "traces/bundle.hpp"
#include "traces/clock_alignment.hpp"
#include "traces/output.hpp"
#include "traces/playback.hpp"
#include "wire/address.hpp"
#include "wire/rpc.hpp"
#include "wire/runtime.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::cli::feed_command {
namespace {

using segment::Kind;
using std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr Nanos kLocatePatience = 3 * kSecond;
constexpr std::chrono::microseconds kTick = 5ms, kPressedTick = 200us;
// It gives up when nothing at all is acknowledged for this long.
constexpr auto kAcknowledgePatience = 30s;
// It waits while this many events are unacknowledged, which keeps them well within the library's buffer.
constexpr std::uint64_t kMaxBufferedEvents = 32'000'000;
constexpr std::size_t kBufferBytes = kGiB;
constexpr std::uint32_t kAllRingsEvents = 1U << 22U, kLeastRingEvents = 1U << 10U, kMostRingEvents = 1U << 16U;
constexpr int kExitIncomplete = 1;

struct Options {
  ClusterOptions cluster;
  std::string path, job, only, at, delay = "0", acks;
};

client::Roster& roster_of(holdup_job* job) { return reinterpret_cast<client::Job*>(job)->roster(); }

// The cluster's time, as the first peer to answer gave it.
class ClusterTime {
 public:
  explicit ClusterTime(const ClusterOptions& options) {
    wire::Runtime runtime(wire::Credentials::load(options.credentials));
    const std::vector<wire::Address> peers = wire::cluster_addresses(options.addresses);
    std::vector<std::string> failures;
    const auto take = [&](const wire::Address& peer, wire::Frame frame) {
      const auto reply = wire::outcome_of<wire::Locate::Reply>(std::move(frame));
      if (reply && reply->time != 0) {
        time_ = reply->time;
        read_at_ = steady_clock::now();
      } else {
        failures.push_back(reply ? peer + ": it is not ready" : reply.failure);
      }
      if (time_ != 0 || failures.size() == peers.size()) runtime.stop();
    };
    runtime.loop().post([&] {
      for (const wire::Address& peer : peers) {
        runtime.network().call(peer, wire::to_frame(wire::Locate::kType, wire::Locate()), kLocatePatience,
                               [&](wire::Frame frame) { take(peer, std::move(frame)); });
      }
    });
    runtime.run();
    if (time_ != 0) return;
    throw Error(
        printable(fmt::format("cannot reach the cluster ({}); `holdup up` starts one, and --cluster names another",
                              fmt::join(failures, "; "))));
  }

  Nanos now() const { return time_ + (steady_clock::now() - read_at_) / 1ns; }

 private:
  Nanos time_ = 0;
  steady_clock::time_point read_at_;
};

// What the workers' players share.
struct Stage {
  const traces::Trace& trace;
  WindowId first = 0;  // the trace's own
  Nanos shift = 0;     // from the trace's time to the cluster's
  holdup_job* job = nullptr;
  std::vector<holdup_op> ops;
};

// Plays one worker's lives, one after another.
class Player {
 public:
  // All declared workers are open before any plays, so that no window is closed without some of them.
  Player(const Stage& stage, std::vector<const traces::Life*> lives) : stage_(stage), lives_(std::move(lives)) {
    if (!stage.trace.is_elastic()) open(*lives_[next_life_++]);
  }

  bool done() const { return !playback_ && next_life_ == lives_.size(); }
  // Plays up to a cluster time. Returns false if it stopped short because the ring was full.
  bool play(Nanos until) {
    for (; !done(); playback_.reset()) {
      if (!playback_ && !is_due(*lives_[next_life_], until)) return true;
      if (!playback_) open(*lives_[next_life_++]);
      for (std::uint32_t room = holdup_room(worker_); !playback_->done(); playback_->next(), --room) {
        const Nanos time = playback_->event().time + stage_.shift;
        if (time >= until || room == 0) {
          holdup_advance(worker_, std::min(time, until));
          return time >= until;
        }
        record(time, playback_->event());
      }
    }
    return true;
  }

 private:
  // An elastic job's worker is opened a window early, so that the others do not close the slice that it begins in.
  bool is_due(const traces::Life& life, Nanos until) const {
    return !stage_.trace.is_elastic() || corrected_first(life) + stage_.shift < until + kWindowLength;
  }

  void open(const traces::Life& life) {
    playback_.emplace(stage_.trace, life, stage_.first);
    const auto& [name, process, host] = life.names;
    worker_ = holdup_worker_open(stage_.job, life.key.worker, name.c_str(), process.c_str(), host.c_str());
    if (worker_ == nullptr) throw Error(holdup_error());
  }

  void record(Nanos time, const traces::Event& event) {
    const holdup_op op = segment::names_op(event.kind) ? stage_.ops[event.label] : HOLDUP_NO_OP;
    switch (event.kind) {
      case Kind::run:
        return holdup_run_at(worker_, time, op, event.value);
      case Kind::wait:
        return holdup_wait_for_at(worker_, time, op, stage_.ops[event.peer]);
      case Kind::wait_on:
        return holdup_wait_on_at(worker_, time, op, event.peer);
      case Kind::wait_group:
        return holdup_wait_group_at(worker_, time, op, event.peer, event.value);
      case Kind::send:
        return holdup_send_at(worker_, time, event.peer, event.label, event.value);
      case Kind::recv:
        return holdup_recv_at(worker_, time, event.peer, event.label, event.value);
      case Kind::output: {
        const auto [records, age] = segment::output_in(segment::fields_of(event));
        return holdup_output_records_at(worker_, time, records, age < 0 ? 0 : time - age);
      }
      case Kind::task: {
        const auto [partition, round] = segment::task_in(segment::fields_of(event));
        return holdup_task_at(worker_, time, partition, round);
      }
      case Kind::awaits:
        return holdup_awaits_at(worker_, time, event.peer, event.label, event.value);
      case Kind::records:
        return holdup_add_records_at(worker_, time, event.value);
      case Kind::lost:
        return holdup_lost_at(worker_, time, event.value);
      case Kind::end:
        return holdup_end_at(worker_, time);
    }
    if (event.kind == traces::kSign) return holdup_vital_at(stage_.job, event.worker, time, event.label, event.value);
    if (event.kind == traces::kFrame) {
      // The C interface takes keys, and a trace has only their counts.
      roster_of(stage_.job).tell(event.worker, {time, stage_.trace.vitals_in(event)});
      return;
    }
    if (event.kind == traces::kClockChange) {
      return holdup_set_clock(worker_, time, clock_of(event).offset, clock_of(event).uncertainty);
    }
    holdup_advance(worker_, time);
    holdup_abandon(worker_);
  }

  const Stage& stage_;
  std::vector<const traces::Life*> lives_;
  std::size_t next_life_ = 0;
  std::optional<traces::Playback> playback_;
  holdup_worker* worker_ = nullptr;
};

// The job in the client library, and its acknowledgements.
class Feeder {
 public:
  Feeder(const Options& options, const traces::Trace& trace, WindowId start) {
    if (!options.acks.empty()) {
      acks_.open(options.acks, std::ios::app);
      if (!acks_) throw Error(fmt::format("cannot write {}: {}", options.acks, std::strerror(errno)));
    }
    // Feeders that share a trace share its start, and a trace that is fed again has another.
    const std::string run = fmt::format("fed at {}", start);
    const holdup_options settings{
        .size = sizeof(holdup_options),
        .job = options.job.c_str(),
        .workers = trace.declared_workers(),
        .run = run.c_str(),
        .cluster = options.cluster.addresses.c_str(),
        .credentials = options.cluster.credentials.c_str(),
        .buffer_bytes = kBufferBytes,
        .ring_events = std::clamp(std::bit_floor(kAllRingsEvents / std::max(trace.workers(), 1U)), kLeastRingEvents,
                                  kMostRingEvents),
        .paced_from_ns = window_start(start),
        .on_acknowledged = acknowledged,
        .context = this,
        .quiet = 1};
    job_ = holdup_open(&settings);
    if (job_ == nullptr) throw Error(*holdup_error() != '\0' ? holdup_error() : "HOLDUP_DISABLE is set");
    roster_of(job_).insist();
  }
  ~Feeder() { holdup_close(job_, 0, nullptr); }

  holdup_job* job() const { return job_; }

  // Whether the library can take more. Throws Error if it has been unable to for too long.
  bool has_room() {
    const holdup_counters counters = read_counters();
    if (counters.buffered < kMaxBufferedEvents) heard_ = steady_clock::now();
    if (steady_clock::now() - heard_.load() > kAcknowledgePatience) throw Error(printable("giving up: " + problem_));
    return counters.buffered < kMaxBufferedEvents;
  }

  // Waits for the acknowledgements, says what became of the events, and returns the exit code.
  int finish() {
    heard_ = steady_clock::now();
    while (read_counters().buffered != 0 && steady_clock::now() - heard_.load() < kAcknowledgePatience) {
      std::this_thread::sleep_for(kTick);
    }
    // Segments with no events may still be on their way.
    holdup_counters counters = read_counters();
    holdup_close(std::exchange(job_, nullptr), counters.buffered == 0 ? kAcknowledgePatience / 1ms : 0, &counters);
    if (!acks_) throw Error("cannot write the acknowledgements");
    print(fmt::format("{} events: {} acknowledged, {} refused, {} dropped, {} unanswered\n", counters.recorded,
                      counters.acknowledged, counters.refused, counters.dropped, counters.buffered));
    if (counters.acknowledged == counters.recorded) return 0;
    const std::string why = counters.refused != 0 ? "refused events came after their windows were sealed" : "";
    std::cerr << printable(
                     fmt::format("holdup: not every event was acknowledged: {}", problem_.empty() ? why : problem_))
              << '\n';
    return kExitIncomplete;
  }

 private:
  static void acknowledged(void* context, std::uint32_t worker, std::int64_t window, std::uint64_t events) {
    Feeder& self = *static_cast<Feeder*>(context);
    self.heard_ = steady_clock::now();
    if (!self.acks_.is_open()) return;
    self.acks_ << fmt::format("{{\"worker\":{},\"window\":{},\"events\":{}}}\n", worker, window, events) << std::flush;
  }

  holdup_counters read_counters() {
    std::array<char, kKiB> problem{};
    if (holdup_problem(job_, problem.data(), problem.size()) != 0) problem_ = problem.data();
    holdup_counters counters{};
    holdup_read_counters(job_, &counters);
    return counters;
  }

  std::ofstream acks_;  // the library's thread has it while the job is open
  std::atomic<steady_clock::time_point> heard_ = steady_clock::now();
  std::string problem_;  // the last that there was
  holdup_job* job_ = nullptr;
};

std::map<WorkerId, std::vector<const traces::Life*>> chosen_lives(const traces::Trace& trace, const std::string& only) {
  const std::vector<WorkerId> chosen = only.empty()
                                           ? std::vector<WorkerId>()
                                           : parse_workers(only, trace.is_elastic() ? kWorkerNumbers : trace.workers());
  std::map<WorkerId, std::vector<const traces::Life*>> lives;
  for (const traces::Life& life : trace.lives()) {
    if (life.generation != trace.lives().front().generation)
      throw Error("the trace holds several generations of its job");
    if (only.empty() || std::ranges::binary_search(chosen, life.key.worker)) lives[life.key.worker].push_back(&life);
  }
  return lives;
}

WindowId choose_start(const std::string& at, Nanos now) {
  if (at.empty()) return window_at(now) + 1;
  constexpr WindowId kFurthest = 24 * 3600;
  const double second = std::floor(parse_number(at));
  if (std::abs(second - static_cast<double>(window_at(now))) > kFurthest) {
    throw Error(fmt::format("--at {} is more than a day from the cluster's time, {}; it takes Unix seconds", at,
                            window_at(now)));
  }
  return static_cast<WindowId>(second);
}

int run(const Options& options) {
  const Nanos delay = parse_duration(options.delay);
  if (!options.acks.empty()) check_writable(options.acks, traces::FileKind::acknowledgements, options.path);
  traces::Trace trace = [&] {
    traces::Pool pool;
    Recording recording(options.path, pool);
    if (const traces::Input* bundle = recording.bundle())
      throw Error(bundle->name() + " is a bundle; `holdup export --trace FILE --format jsonl` makes a trace of it");
    recording.warn();
    traces::Trace read = recording.read_trace();
    align_clocks(read, pool);
    return read;
  }();
  const ClusterTime time(options.cluster);
  if (trace.ops() > kMaxOperators + 1) {
    throw Error(fmt::format("the trace has over {} operators, which is more than one process can send", kMaxOperators));
  }
  const auto lives = chosen_lives(trace, options.only);

  const WindowId first = first_window(trace), start = choose_start(options.at, time.now());
  Feeder feeder(options, trace, start);
  Stage stage{trace, first, window_start(start - first), feeder.job()};
  for (segment::OpId op = 0; op < trace.ops(); ++op) {
    stage.ops.push_back(holdup_operator(stage.job, std::string(trace.op_name(op)).c_str()));
  }
  std::list<Player> players;
  for (const auto& [worker, its_lives] : lives) players.emplace_back(stage, its_lives);

  for (Progress progress; !players.empty(); players.remove_if([](const Player& player) { return player.done(); })) {
    const Nanos until = time.now() - delay;
    bool is_pressed = false;
    if (feeder.has_room()) {
      for (Player& player : players) is_pressed |= !player.play(until);
    }
    progress.show("feeding",
                  static_cast<double>(until - window_start(start)) / static_cast<double>(trace.length() + kSecond));
    std::this_thread::sleep_for(is_pressed ? kPressedTick : kTick);
  }
  return feeder.finish();
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("TRACE", options->path, "JSON Lines: plain, .gz, or - for standard input")->required();
  app.add_option("--job", options->job, "The job's name")->required();
  app.add_option("--only", options->only, "Play just these workers, such as 0-3; give all feeders the same --at");
  app.add_option("--at", options->at, "When the first window starts, in Unix seconds (default: the next second)");
  app.add_option("--delay", options->delay, "Hold the events back by this long, such as 3s");
  app.add_option("--acks", options->acks, "Append a line of JSON to this file for each acknowledged segment");
  options->cluster.add_to(app);
  app.footer(R"(Exit codes:
  0  every event was acknowledged
  1  some were refused, dropped or not answered
  2  an error

Examples:
  holdup feed trace.jsonl.gz --job checkout
  at=$(( $(date +%s) + 2 ))
  holdup feed trace.jsonl.gz --job checkout --at $at --only 0-5 &
  holdup feed trace.jsonl.gz --job checkout --at $at --only 6-11 --delay 3s)");
  return [options] { return run(*options); };
}

const Command command("feed", "Play a trace file to a cluster, in real time", setup);

}  // namespace
}  // namespace holdup::cli::feed_command
