// A peer of the experiment, and what is said to it. The two placements differ only in `Setup::owner`.
#pragma once

#include <fmt/format.h>

#include "analysis/messages.hpp"
#include "wire/rpc.hpp"

namespace holdup::placement {

inline constexpr Nanos kTimeout = 60 * kSecond;
inline constexpr WorkerId kWorkersPerSource = 8;

using Tick = std::int64_t;  // slices since the start

struct Setup {
  bool by_slice = true;
  int peers = 0, port = 0;
  WorkerId workers = 0;

  wire::Address address(int peer) const { return fmt::format("127.0.0.1:{}", port + peer); }
  wire::Address assembler() const { return address(peers); }
  int owner(Tick tick, WorkerId worker) const { return (by_slice ? tick : worker / kWorkersPerSource) % peers; }
  int second(int owner) const { return (owner + peers / 2) % peers; }
};

// Sums, so that they do not depend on who matched what, or in which order.
struct Totals {
  std::uint64_t shuffled_bytes = 0, matched = 0, unmatched = 0, digest = 0;
  MSGPACK_DEFINE(shuffled_bytes, matched, unmatched, digest)

  void add(const Totals& other) {
    shuffled_bytes += other.shuffled_bytes;
    matched += other.matched;
    unmatched += other.unmatched;
    digest += other.digest;
  }
};

template <std::uint8_t Type>
struct Request : wire::PeerRequest<Type> {
  using Reply = Totals;
  Tick tick = 0;
};

struct Store : Request<1> {
  bool first = false;
  Tick done_before = 0;
  std::vector<Blob> blobs;
  MSGPACK_DEFINE(tick, first, done_before)
};
// Builds timelines, and shuffles the receives whose senders are elsewhere.
struct Build : Request<64> {
  MSGPACK_DEFINE(tick)
};
struct Shuffle : Request<65> {
  std::vector<WorkerId> senders;
  std::vector<Blob> blobs;  // the receives from each
  MSGPACK_DEFINE(tick, senders)
};
struct Stitch : Request<66> {
  MSGPACK_DEFINE(tick)
};
// A path on its way back through a window. Each peer hands it straight to the next, and the last to the assembler.
struct Walk : Request<67> {
  Tick last_tick = 0;  // of the window
  WorkerId worker = 0;
  analysis::Offset offset = analysis::kSliceEnd;
  bool seeking = false;  // this worker's send of the following
  WorkerId to = 0;
  std::uint32_t ch = 0;
  std::uint64_t seq = 0;
  std::uint64_t hops = 0, calls = 0, digest = 0;
  MSGPACK_DEFINE(tick, last_tick, worker, offset, seeking, to, ch, seq, hops, calls, digest)

  bool ended() const { return tick <= last_tick - kSlicesPerWindow; }
};

// Any failed call spoils the run, so it ends the process, with the reason.
Totals expect(const wire::Outcome<Totals>& outcome);

// Serves until the process is killed.
void serve(const Setup& setup, int index, const std::string& directory);

}  // namespace holdup::placement
