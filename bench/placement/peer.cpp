#include "peer.hpp"

#include "analysis/builder.hpp"
#include "analysis/numbers.hpp"
#include "store/segment_store.hpp"
#include "wire/runtime.hpp"

namespace holdup::placement {
namespace {

using analysis::Receive;
using wire::Task;

constexpr std::uint64_t kBudgetBytes = 256 * kMiB;

struct Slice {
  std::vector<Blob> segments;
  analysis::Arena arena;
  std::vector<analysis::Timeline> lines;
  std::unique_ptr<analysis::Traffic> traffic;  // until it is stitched, as is the next
  std::multimap<WorkerId, Blob> shuffled;      // by sender
};

void match(WorkerId from, std::span<const Receive> receives, const analysis::OpenSends& sends,
           const analysis::SendIndex& index, Totals& totals) {
  for (const Receive& receive : receives) {
    const std::uint32_t send = index.find(sends, {receive.to, receive.ch, receive.seq});
    if (send == analysis::kNoSend) {
      ++totals.unmatched;
      continue;
    }
    ++totals.matched;
    totals.digest += analysis::mix(analysis::from_halves(sends.offset(send), receive.offset),
                                   analysis::from_halves(send, from << 16U | receive.to));
  }
}

// To the send that it seeks, or else over the last message that woke its worker; or, with neither, to the slice before.
void step_back(const analysis::Timeline& line, Walk& at) {
  if (at.seeking) {
    const std::uint32_t send = analysis::SendFinder(line.sends).find({at.to, at.ch, at.seq});
    if (send != analysis::kNoSend) {
      at.seeking = false;
      at.offset = std::min(at.offset, line.sends.offset[send]);
      at.digest = analysis::mix(at.digest, analysis::from_halves(at.offset, at.worker));
      return;
    }
  } else {
    for (std::size_t waits = line.phase_before(at.offset) / 2 + 1; waits > 0; --waits) {
      const analysis::Wait wait = line.wait(waits - 1);
      if (wait.ending != analysis::Wait::Ending::message || wait.end > at.offset || wait.end == 0) continue;
      at.seeking = true;
      at.to = std::exchange(at.worker, wait.peer);
      at.ch = wait.ch;
      at.seq = wait.seq;
      at.offset = wait.end - 1;
      ++at.hops;
      return;
    }
  }
  --at.tick;
  at.offset = analysis::kSliceEnd;
}

class Peer {
 public:
  Peer(const Setup& setup, int index, const std::string& directory)
      : setup_(setup),
        index_(index),
        disk_(store::open_disk(directory)),
        store_(*disk_, kBudgetBytes, {.recent_bytes = 0}) {
    store_.protect({});
    runtime_.listen(setup.address(index));
    router_.on<Store>([this](Store request) { return keep(std::move(request)); });
    router_.on<Build>([this](Build request) { return build(request.tick); });
    router_.on<Shuffle>([this](Shuffle request) { return take(std::move(request)); });
    router_.on<Stitch>([this](Stitch request) { return stitch(request.tick); });
    router_.on<Walk>([this](Walk request) { return walk(request); });
  }

  void run() { runtime_.run(); }

 private:
  Task<Totals> keep(Store request) {
    slices_.erase(slices_.begin(), slices_.lower_bound(request.done_before));
    for (const Blob& blob : request.blobs) {
      queued_.push_back({static_cast<StreamId>(request.tick), segment::verify(blob.view()), blob});
      if (request.first) slices_[request.tick].segments.push_back(blob);
    }
    const wire::Promise<bool> synced = waiters_.emplace_back();
    if (committing_.size() == 0) committing_.spawn(commit());
    co_await synced;
    co_return Totals{};
  }

  Task<> commit() {
    while (!waiters_.empty()) {
      const auto waiters = std::exchange(waiters_, {});
      auto append = [this, items = std::exchange(queued_, {})] {
        if (store_.append(items) != store::SegmentStore::Appended::synced) throw Error("a write was not synced");
      };
      co_await wire::offload(runtime_.loop(), wire::Lane::commit, std::move(append));
      for (const auto& waiter : waiters) waiter.set(true);
    }
  }

  // Returns what is to be sent to each peer.
  std::map<int, Shuffle> decode(Tick tick, Slice& slice) const {
    slice.traffic = std::make_unique<analysis::Traffic>(setup_.workers);
    slice.lines.resize(setup_.workers);
    for (const Blob& blob : std::exchange(slice.segments, {})) {
      const segment::Header header = segment::peek(blob.view());
      slice.lines[header.key.worker] =
          analysis::build_timeline(header.slice, header.key.worker, {&blob, 1}, slice.arena, *slice.traffic);
    }
    std::map<int, Shuffle> shuffles;
    for (WorkerId from = 0; from < setup_.workers; ++from) {
      if (setup_.owner(tick, from) == index_) continue;
      std::string bytes;
      for (const std::span<const Receive> piece : slice.traffic->receives(from)) {
        bytes.append(reinterpret_cast<const char*>(piece.data()), piece.size_bytes());
      }
      Shuffle& shuffle = shuffles[setup_.owner(tick, from)];
      shuffle.tick = tick;
      shuffle.senders.push_back(from);
      shuffle.blobs.emplace_back(std::move(bytes));
    }
    return shuffles;
  }

  Task<Totals> build(Tick tick) {
    auto work = [this, tick, &slice = slices_[tick]] { return decode(tick, slice); };
    std::map<int, Shuffle> shuffles = co_await wire::offload(runtime_.loop(), wire::Lane::survey, std::move(work));
    Totals totals;
    std::vector<wire::Promise<wire::Outcome<Totals>>> calls;
    for (auto& [peer, shuffle] : shuffles) {
      for (const Blob& blob : shuffle.blobs) totals.shuffled_bytes += blob.size();
      calls.push_back(wire::call(runtime_.network(), setup_.address(peer), std::move(shuffle), kTimeout));
    }
    for (const auto& call : calls) expect(co_await call);
    co_return totals;
  }

  Task<Totals> take(Shuffle request) {
    Slice& slice = slices_[request.tick];
    for (std::size_t i = 0; i < request.senders.size(); ++i)
      slice.shuffled.emplace(request.senders[i], request.blobs[i]);
    co_return Totals{};
  }

  Task<Totals> stitch(Tick tick) {
    return wire::offload(runtime_.loop(), wire::Lane::survey, [this, tick, &slice = slices_.at(tick)] {
      Totals totals;
      analysis::OpenSends sends;
      analysis::SendIndex index;
      for (WorkerId from = 0; from < setup_.workers; ++from) {
        if (setup_.owner(tick, from) != index_) continue;
        sends.open(slice.lines[from].sends);
        index.fill(sends);
        std::vector<std::span<const Receive>> pieces = slice.traffic->receives(from);
        for (auto [each, end] = slice.shuffled.equal_range(from); each != end; ++each) {
          const std::string_view bytes = each->second.view();
          pieces.emplace_back(reinterpret_cast<const Receive*>(bytes.data()), bytes.size() / sizeof(Receive));
        }
        for (const std::span<const Receive> piece : pieces) match(from, piece, sends, index, totals);
      }
      slice.traffic.reset();
      slice.shuffled.clear();
      return totals;
    });
  }

  Task<Totals> walk(Walk at) {
    ++at.calls;
    while (!at.ended() && setup_.owner(at.tick, at.worker) == index_)
      step_back(slices_.at(at.tick).lines[at.worker], at);
    forwarding_.spawn(forward(at));
    co_return Totals{};
  }

  Task<> forward(Walk at) {
    const wire::Address next = at.ended() ? setup_.assembler() : setup_.address(setup_.owner(at.tick, at.worker));
    expect(co_await wire::call(runtime_.network(), next, at, kTimeout));
  }

  Setup setup_;
  int index_;
  std::unique_ptr<store::Disk> disk_;
  store::SegmentStore store_;
  wire::Runtime runtime_{std::nullopt};
  wire::Router router_{runtime_.network()};
  std::map<Tick, Slice> slices_;
  std::vector<store::SegmentStore::Item> queued_;
  std::vector<wire::Promise<bool>> waiters_;
  wire::Scope committing_, forwarding_;
};

}  // namespace

Totals expect(const wire::Outcome<Totals>& outcome) {
  if (outcome) return *outcome;
  fmt::print(stderr, "a call failed: {}\n", outcome.failure);
  std::_Exit(1);
}

void serve(const Setup& setup, int index, const std::string& directory) { Peer(setup, index, directory).run(); }

}  // namespace holdup::placement
