// Runs the parts of the analyzer that depend on placement, by slice or by worker, on real sockets and disks: delivery
// of two synced copies, building timelines, matching receives to sends, and following one path back through a slice.
// The two differ only in `owner`. By worker, matching is a shuffle and the path hops between peers.
//
// Usage: placement slice|worker PEERS SECONDS BUNDLE DIRECTORY PORT    (it plays the bundle's last window over and
// over)
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <set>

#include "analysis/timeline.hpp"
#include "store/segment_store.hpp"
#include "traces/bundle.hpp"
#include "wire/rpc.hpp"
#include "wire/runtime.hpp"

namespace holdup {
namespace {

using analysis::Records;
using wire::Task;

constexpr Nanos kTimeout = 30 * kSecond;
constexpr std::size_t kWorkersPerSource = 8;

struct Setup {
  bool by_slice = true;
  int peers = 0, port = 0;
  WorkerId workers = 0;

  wire::Address address(int peer) const { return fmt::format("127.0.0.1:{}", port + peer); }
  int owner(std::int64_t tick, WorkerId worker) const { return (by_slice ? tick : worker / kWorkersPerSource) % peers; }
  int second(int owner) const { return (owner + peers / 2) % peers; }
};

template <std::uint8_t Type>
struct Request {
  static constexpr std::uint8_t kType = Type;
  static constexpr wire::Role kRole = wire::Role::peer;
  std::int64_t tick = 0;  // slices since the start
};
struct Count {
  std::uint64_t value = 0;
  MSGPACK_DEFINE(value)
};
struct Store : Request<1> {
  using Reply = Count;
  bool first = false;
  std::int64_t done_before = 0;
  std::vector<Blob> blobs;
  MSGPACK_DEFINE(tick, first, done_before)
};
struct Build : Request<2> {
  using Reply = Count;
  MSGPACK_DEFINE(tick)
};
struct Stitch : Request<3> {
  using Reply = Count;  // bytes exchanged with other peers
  MSGPACK_DEFINE(tick)
};
struct Wanted {
  std::uint64_t seq;
  std::uint32_t ch;
  std::uint16_t from, to;
};
struct Match : Request<4> {
  Records<Wanted> wanted;
  MSGPACK_DEFINE(tick, wanted)
  struct Reply {
    Records<analysis::Offset> sent;
    MSGPACK_DEFINE(sent)
  };
};
// Follows the path for as long as it stays on this peer and in this slice.
struct Walk : Request<5> {
  using Reply = Walk;
  WorkerId worker = 0;
  analysis::Offset offset = 0;
  MSGPACK_DEFINE(tick, worker, offset)
};

class Peer {
 public:
  Peer(const Setup& setup, int index, const std::string& directory)
      : setup_(setup), index_(index), disk_(store::open_disk(directory)), store_(*disk_, kGiB, {.recent_bytes = 0}) {
    store_.protect({});
    runtime_.listen(setup.address(index));
    router_.on<Store>([this](Store request) { return keep(std::move(request)); });
    router_.on<Build>([this](Build request) { return build(request); });
    router_.on<Stitch>([this](Stitch request) { return stitch(request); });
    router_.on<Match>([this](Match request) { return match(std::move(request)); });
    router_.on<Walk>([this](Walk request) { return walk(request); });
    runtime_.run();
  }

 private:
  struct Slice {
    std::vector<Blob> segments;
    std::vector<analysis::Timeline> lines;
    std::vector<std::vector<analysis::Offset>> sent;  // for each worker's receives
    std::vector<Match> matches;                       // by the sender's owner
  };

  Task<Count> keep(Store request) {
    slices_.erase(slices_.begin(), slices_.lower_bound(request.done_before));
    for (const Blob& blob : request.blobs) {
      queued_.push_back({static_cast<StreamId>(request.tick), segment::verify(blob.view()), blob});
      if (request.first) slices_[request.tick].segments.push_back(blob);
    }
    const wire::Promise<bool> synced = waiters_.emplace_back();
    if (scope_.size() == 0) scope_.spawn(commit());
    co_await synced;
    co_return Count{};
  }

  Task<> commit() {
    while (!waiters_.empty()) {
      const auto waiters = std::exchange(waiters_, {});
      auto append = [this, items = std::exchange(queued_, {})] { store_.append(items); };
      co_await wire::offload(runtime_.loop(), wire::Lane::commit, std::move(append));
      for (const auto& waiter : waiters) waiter.set(true);
    }
  }

  Task<Count> build(Build request) {
    Slice& slice = slices_[request.tick];
    return wire::offload(runtime_.loop(), wire::Lane::analysis, [this, &slice, tick = request.tick] {
      analysis::Traffic traffic{std::vector<std::int64_t>(setup_.workers), std::vector<std::int64_t>(setup_.workers)};
      slice.lines.resize(setup_.workers);
      for (const Blob& blob : std::exchange(slice.segments, {})) {
        const segment::Header header = segment::peek(blob.view());
        slice.lines[header.key.worker] = analysis::build_timeline(header.slice, header.key.worker, {&blob, 1}, traffic);
      }
      slice.matches.assign(setup_.peers, Match{{tick}});
      for (std::uint16_t to = 0; to < setup_.workers; ++to) {
        for (const analysis::Transfer& receive : slice.lines[to].receives) {
          slice.matches[setup_.owner(tick, receive.peer)].wanted.push_back(
              {receive.seq, receive.ch, static_cast<std::uint16_t>(receive.peer), to});
        }
      }
      return Count{};
    });
  }

  Task<Match::Reply> match(Match request) {
    const Slice& slice = slices_.at(request.tick);
    return wire::offload(runtime_.loop(), wire::Lane::analysis, [&slice, request = std::move(request)] {
      Match::Reply reply;
      for (const Wanted& wanted : request.wanted) {
        const analysis::Transfer* send = slice.lines[wanted.from].sends.find(wanted.to, wanted.ch, wanted.seq);
        reply.sent.push_back(send != nullptr ? send->offset : 0);
      }
      return reply;
    });
  }

  Task<Count> stitch(Stitch request) {
    Slice& slice = slices_.at(request.tick);
    Count bytes;
    std::vector<wire::Promise<wire::Outcome<Match::Reply>>> calls;
    for (int peer = 0; peer < setup_.peers; ++peer) {
      const std::size_t size = slice.matches[peer].wanted.size();
      if (peer != index_) bytes.value += size * (sizeof(Wanted) + sizeof(analysis::Offset));
      auto& call = calls.emplace_back();
      if (size == 0) call.set({Match::Reply{}});
      if (size > 0)
        call = wire::call(runtime_.network(), setup_.address(peer), std::move(slice.matches[peer]), kTimeout);
    }
    std::vector<Match::Reply> replies;
    for (const auto& call : calls) replies.push_back((co_await call).value());
    std::vector<std::size_t> next(setup_.peers);
    slice.sent.resize(setup_.workers);
    for (WorkerId to = 0; to < setup_.workers; ++to) {
      for (const analysis::Transfer& receive : slice.lines[to].receives) {
        const int peer = setup_.owner(request.tick, receive.peer);
        slice.sent[to].push_back(replies[peer].sent[next[peer]++]);
      }
    }
    co_return bytes;
  }

  Task<Walk> walk(Walk at) {
    const Slice& slice = slices_.at(at.tick);
    while (at.offset > 0 && setup_.owner(at.tick, at.worker) == index_) {
      const auto& receives = slice.lines[at.worker].receives;
      auto waking = std::ranges::lower_bound(receives, at.offset, {}, &analysis::Transfer::offset) - receives.begin();
      while (waking > 0 && !receives[waking - 1].waking) --waking;
      at.offset = waking == 0 ? 0 : std::min(at.offset - 1, slice.sent[at.worker][waking - 1]);
      if (waking > 0) at.worker = receives[waking - 1].peer;
    }
    co_return at;
  }

  Setup setup_;
  int index_;
  std::unique_ptr<store::Disk> disk_;
  store::SegmentStore store_;
  wire::Runtime runtime_{std::nullopt};
  wire::Router router_{runtime_.network()};
  std::map<std::int64_t, Slice> slices_;
  std::vector<store::SegmentStore::Item> queued_;
  std::vector<wire::Promise<bool>> waiters_;
  wire::Scope scope_;
};

// Plays the sources and the assembler.
class Driver {
 public:
  Driver(const Setup& setup, const analysis::SealedWindow& window, int seconds) : setup_(setup), window_(window) {
    scope_.spawn(play(seconds));
    runtime_.run();
  }

  std::vector<Nanos> acknowledged, stitched, answered;  // from a slice's end, a window's, and the walk's start
  std::uint64_t shuffled_bytes = 0, walk_calls = 0;

 private:
  template <class Message>
  Task<> each_owner(std::int64_t tick) {
    std::vector<wire::Promise<wire::Outcome<Count>>> calls;
    for (int peer = 0; peer < setup_.peers; ++peer) {
      if (setup_.by_slice && peer != setup_.owner(tick, 0)) continue;
      calls.push_back(wire::call(runtime_.network(), setup_.address(peer), Message{{tick}}, kTimeout));
    }
    for (const auto& call : calls) {
      const wire::Outcome<Count> bytes = co_await call;
      shuffled_bytes += bytes.value().value;
    }
  }

  Task<> run_slice(std::int64_t tick, wire::Promise<bool> done) {
    const Nanos ended = runtime_.loop().now();
    const std::vector<Blob>& segments = window_.slices[tick % kSlicesPerWindow];
    std::vector<wire::Promise<wire::Outcome<Count>>> calls;
    for (std::size_t first = 0; first < segments.size(); first += kWorkersPerSource) {
      const auto last = segments.begin() + std::min(segments.size(), first + kWorkersPerSource);
      const int owner = setup_.owner(tick, first);
      for (const int peer : {owner, setup_.second(owner)}) {
        const Store request{{tick}, peer == owner, *unfinished_.begin(), {segments.begin() + first, last}};
        calls.push_back(wire::call(runtime_.network(), setup_.address(peer), request, kTimeout));
      }
    }
    for (const auto& call : calls) (co_await call).value();
    acknowledged.push_back(runtime_.loop().now() - ended);
    co_await each_owner<Build>(tick);
    co_await each_owner<Stitch>(tick);
    done.set(true);
  }

  Task<> finish_window(std::int64_t last_tick, std::vector<wire::Promise<bool>> slices) {
    const Nanos closed = runtime_.loop().now();
    for (const auto& slice : slices) co_await slice;
    stitched.push_back(runtime_.loop().now() - closed);
    Walk at{{last_tick}, setup_.workers - 1};
    const Nanos began = runtime_.loop().now();
    for (at.offset = analysis::kSliceEnd; at.offset > 0; ++walk_calls) {
      const wire::Address peer = setup_.address(setup_.owner(at.tick, at.worker));
      at = (co_await wire::call(runtime_.network(), peer, at, kTimeout)).value();
    }
    unfinished_.erase(last_tick + 1 - kSlicesPerWindow);
    answered.push_back(runtime_.loop().now() - began);
  }

  Task<> play(int seconds) {
    const Nanos start = runtime_.loop().now() + kSecond;
    std::vector<wire::Promise<bool>> slices;
    for (std::int64_t tick = 0; tick < seconds * kSlicesPerWindow; ++tick) {
      co_await wire::sleep(runtime_.loop(), start + tick * kSliceLength - runtime_.loop().now());
      if (slices.empty()) unfinished_.insert(tick);
      scope_.spawn(run_slice(tick, slices.emplace_back()));
      if (slices.size() == kSlicesPerWindow) scope_.spawn(finish_window(tick, std::exchange(slices, {})));
    }
    while (std::ssize(answered) < seconds) co_await wire::sleep(runtime_.loop(), kSliceLength);
    runtime_.stop();
  }

  Setup setup_;
  const analysis::SealedWindow& window_;
  std::set<std::int64_t> unfinished_;  // windows, by their first tick
  wire::Runtime runtime_{std::nullopt};
  wire::Scope scope_;
};

std::string milliseconds(std::vector<Nanos> times) {
  std::ranges::sort(times);
  return fmt::format("{}/{}", times[times.size() / 2] / kMillisecond, times[times.size() * 99 / 100] / kMillisecond);
}

int run(char** argv) {
  analysis::SealedWindow window;
  traces::Input input(argv[4]);
  for (traces::BundleReader bundle(input); auto next = bundle.next();) window = std::move(next->sealed);
  const Setup setup{argv[1] == std::string("slice"), std::stoi(argv[2]), std::stoi(argv[6]), window.spec.workers};
  const int seconds = std::stoi(argv[3]);

  std::vector<pid_t> children;
  for (int index = 0; index < setup.peers; ++index) {
    if (children.emplace_back(fork()) != 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    Peer(setup, index, fmt::format("{}/{}", argv[5], index));
  }
  const Driver driver(setup, window, seconds);
  for (const pid_t child : children) {
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
  }
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  const double cpu_s =
      usage.ru_utime.tv_sec + usage.ru_stime.tv_sec + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
  fmt::print(
      "{} workers, {} peers, by {}: {:.2f} cores, ack {} ms, stitch {} ms, shuffle {} MB/s, one slice's path {} ms in "
      "{} calls\n",
      setup.workers, setup.peers, argv[1], cpu_s / seconds, milliseconds(driver.acknowledged),
      milliseconds(driver.stitched), driver.shuffled_bytes / seconds / 1000000, milliseconds(driver.answered),
      driver.walk_calls / seconds);
  return 0;
}

}  // namespace
}  // namespace holdup

int main(int argc, char** argv) { return argc == 7 ? holdup::run(argv) : 2; }
