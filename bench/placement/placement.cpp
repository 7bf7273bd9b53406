// Runs the parts of the analyzer that depend on placement, by slice or by worker, on real sockets and disks: delivery
// of two synced copies, building timelines, matching receives to sends, and following one path back through each
// window. It plays one window of the virtual job over and over, and prints times in milliseconds as median/worst.
//
// Usage: placement slice|worker WORKERS PEERS healthy|straggler SEED SECONDS DIRECTORY PORT
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <set>
#include <thread>

#include "peer.hpp"
#include "recording.hpp"
#include "segment/segment.hpp"
#include "wire/runtime.hpp"

namespace holdup::placement {
namespace {

using wire::Task;
using Call = wire::Promise<wire::Outcome<Totals>>;

constexpr std::size_t kSenders = 4;

// A thread with its own connections, which delivers for some of the sources.
struct Sender {
  wire::Runtime runtime{std::nullopt};
  std::jthread thread{[this] { runtime.run(); }};

  ~Sender() { runtime.stop(); }
};

struct Results {
  std::vector<Nanos> acknowledged;      // from a slice's end
  std::vector<Nanos> stitched, walked;  // from a window's close
  Nanos idle_walk = 0;                  // the last window's again, when all else is over
  Totals totals;
  Walk path;  // the last
  std::uint64_t paths_digest = 0;
};

// Plays the sources and the assembler.
class Driver {
 public:
  Driver(const Setup& setup, const Recording& recording) : setup_(setup), recording_(recording) {
    runtime_.listen(setup.assembler());
    router_.on<Walk>([this](Walk path) { return arrive(path); });
  }

  Results run(int seconds) {
    scope_.spawn(play(seconds));
    runtime_.run();
    return results_;
  }

 private:
  Nanos now() { return runtime_.loop().now(); }

  Call deliver(Sender& sender, int peer, const Store& request) {
    Call call;
    const auto respond = [this, call](const wire::Frame& reply) {
      runtime_.loop().post([call, reply] { call.set(wire::outcome_of<Totals>(reply)); });
    };
    sender.runtime.loop().post([this, &sender, peer, request, respond] {
      sender.runtime.network().call(setup_.address(peer), wire::to_frame(Store::kType, request), kTimeout, respond);
    });
    return call;
  }

  std::vector<Call> deliver_all(Tick tick) {
    const std::vector<Blob>& segments = recording_[tick % kSlicesPerWindow];
    std::vector<Call> calls;
    for (WorkerId first = 0; first < setup_.workers; first += kWorkersPerSource) {
      const int owner = setup_.owner(tick, first);
      Store request;
      request.tick = tick;
      request.done_before = *unfinished_.begin();
      request.blobs = {segments.begin() + first,
                       segments.begin() + std::min(setup_.workers, first + kWorkersPerSource)};
      for (const int peer : {owner, setup_.second(owner)}) {
        request.first = peer == owner;
        calls.push_back(deliver(senders_[first / kWorkersPerSource % kSenders], peer, request));
      }
    }
    return calls;
  }

  template <class Message>
  std::vector<Call> ask_owners(Tick tick) {
    Message request;
    request.tick = tick;
    std::vector<Call> calls;
    for (int peer = 0; peer < setup_.peers; ++peer) {
      if (setup_.by_slice && peer != setup_.owner(tick, 0)) continue;
      calls.push_back(wire::call(runtime_.network(), setup_.address(peer), request, kTimeout));
    }
    return calls;
  }

  Task<> gather(std::vector<Call> calls) {
    for (const Call& call : calls) {
      const wire::Outcome<Totals> outcome = co_await call;
      results_.totals.add(expect(outcome));
    }
  }

  Task<> run_slice(Tick tick, Nanos ended, wire::Promise<bool> done) {
    co_await gather(deliver_all(tick));
    results_.acknowledged.push_back(now() - ended);
    co_await gather(ask_owners<Build>(tick));
    co_await gather(ask_owners<Stitch>(tick));
    done.set(true);
  }

  Task<Totals> arrive(Walk path) {
    walks_.extract(path.last_tick).mapped().set(path);
    co_return Totals{};
  }

  // Each window's path starts at another worker.
  Task<> walk(Tick last_tick) {
    Walk start;
    start.tick = start.last_tick = last_tick;
    start.worker = last_tick * 37 % setup_.workers;
    const wire::Promise<Walk> ended = walks_[last_tick];
    const wire::Address peer = setup_.address(setup_.owner(last_tick, start.worker));
    expect(co_await wire::call(runtime_.network(), peer, start, kTimeout));
    results_.path = co_await ended;
    results_.paths_digest += results_.path.digest;
  }

  Task<> finish_window(Tick last_tick, Nanos closed, std::vector<wire::Promise<bool>> slices) {
    for (const auto& slice : slices) co_await slice;
    results_.stitched.push_back(now() - closed);
    co_await walk(last_tick);
    results_.walked.push_back(now() - closed);
    unfinished_.erase(last_tick + 1 - kSlicesPerWindow);
  }

  Task<> play(int seconds) {
    const Nanos start = now() + kSecond;
    const Tick ticks = Tick{seconds} * kSlicesPerWindow;
    std::vector<wire::Promise<bool>> slices;
    for (Tick tick = 0; tick < ticks; ++tick) {
      const Nanos due = start + tick * kSliceLength;
      co_await wire::sleep(runtime_.loop(), due - now());
      if (slices.empty()) unfinished_.insert(tick);
      scope_.spawn(run_slice(tick, due, slices.emplace_back()));
      if (slices.size() == kSlicesPerWindow) scope_.spawn(finish_window(tick, due, std::exchange(slices, {})));
    }
    while (!unfinished_.empty()) co_await wire::sleep(runtime_.loop(), kSliceLength);
    const Nanos began = now();
    co_await walk(ticks - 1);
    results_.idle_walk = now() - began;
    co_await wire::sleep(runtime_.loop(), kSliceLength);  // for the last replies
    runtime_.stop();
  }

  Setup setup_;
  const Recording& recording_;
  Results results_;
  std::set<Tick> unfinished_;  // windows, by their first tick
  std::map<Tick, wire::Promise<Walk>> walks_;
  wire::Runtime runtime_{std::nullopt};
  wire::Router router_{runtime_.network()};
  std::array<Sender, kSenders> senders_;
  wire::Scope scope_;
};

std::string milliseconds(std::vector<Nanos> times) {
  std::ranges::sort(times);
  return fmt::format("{}/{}", times[times.size() / 2] / kMillisecond, times.back() / kMillisecond);
}

// Returns the CPU seconds that they used.
double end_peers(const std::vector<pid_t>& children) {
  for (const pid_t child : children) kill(child, SIGKILL);
  for (const pid_t child : children) waitpid(child, nullptr, 0);
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

int run(const std::vector<std::string>& words) {
  const Setup setup{words[0] == "slice", std::stoi(words[2]), std::stoi(words[7]),
                    static_cast<WorkerId>(std::stoi(words[1]))};
  const int seconds = std::stoi(words[5]);
  std::vector<pid_t> children;
  for (int index = 0; index < setup.peers; ++index) {
    if (children.emplace_back(fork()) != 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    serve(setup, index, fmt::format("{}/{}", words[6], index));
  }
  const Recording recording = record(setup.workers, std::stoull(words[4]), words[3] == "straggler");
  double events = 0, bytes = 0;
  for (const std::vector<Blob>& segments : recording) {
    for (const Blob& blob : segments) {
      events += segment::peek(blob.view()).events;
      bytes += blob.size();
    }
  }

  const Results results = Driver(setup, recording).run(seconds);
  const Totals& totals = results.totals;
  fmt::print("{:.1f} cores, ack {}, stitched {}, walked {}, idle walk {} in {} calls, shuffle {} MB/s\n",
             end_peers(children) / seconds, milliseconds(results.acknowledged), milliseconds(results.stitched),
             milliseconds(results.walked), results.idle_walk / kMillisecond, results.path.calls,
             totals.shuffled_bytes / seconds / 1'000'000);
  fmt::print("{:.0f}M events/s, {:.0f} MB/s a copy, {} matched, {} not, digest {:x}, {} hops, paths {:x}\n",
             events / 1e6, bytes / 1e6, totals.matched, totals.unmatched, totals.digest, results.path.hops,
             results.paths_digest);
  return 0;
}

}  // namespace
}  // namespace holdup::placement

int main(int argc, char** argv) { return argc == 9 ? holdup::placement::run({argv + 1, argv + argc}) : 2; }
