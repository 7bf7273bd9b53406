#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "segment/segment.hpp"
#include "wire/placement.hpp"

namespace holdup::client {

enum class Fate : std::uint8_t {
  acknowledged,  // on a quorum of disks
  dropped,       // given up to stay within the budget, or shed
  refused,       // too few holders can still store it
};

// One segment or watermark on its way.
struct Parcel {
  Blob bytes;
  segment::Header header;
  std::uint8_t stored = 0, never = 0;  // a bit for each holder
  bool settled = false;

  bool owed_to(int holder) const { return !settled && ((stored | never) >> holder & 1) == 0; }
};

// Segments of one slice that travel together. They are all of one shard by the time that they are sent.
struct Lot {
  struct Attempt {
    enum class State : std::uint8_t { unsent, in_flight, stored, never };
    State state = State::unsent;
    Nanos at = 0;  // when it was sent, or may be sent again
  };

  bool in_flight() const { return std::ranges::count(attempts, Attempt::State::in_flight, &Attempt::state) > 0; }

  std::vector<Parcel> parcels;
  std::size_t bytes = 0;
  StreamId stream = 0;       // 0 until it is first sent; from then on its parcels never change or move
  StreamId divided_for = 0;  // the stream in which its parcels are known to share a shard
  Nanos ready_at = 0;        // when it was begun, in cluster time, and as much later as it is held back
  Nanos held_until = 0;      // its first send waits so long, to spread the sources of a split job
  std::array<Attempt, wire::kMostHolders> attempts;
};

// The segments and watermarks that await acknowledgement, oldest first, within a budget of bytes.
//
// Past the budget, the oldest segments that were never sent shrink to notes of what they held, so that their windows
// say "dropped" and how much. When those no longer make up half the backlog, the oldest go altogether.
class Backlog {
 public:
  using LotId = std::pair<SliceId, std::uint64_t>;
  using Lots = std::map<LotId, Lot>;
  using OnSettled = std::function<void(const segment::Header&, Fate)>;
  using OnShrunk = std::function<void(const segment::Header&)>;

  // Each parcel is settled once. A segment that shrinks has dropped its events, and is later settled as its note.
  Backlog(OnSettled on_settled, OnShrunk on_shrunk)
      : on_settled_(std::move(on_settled)), on_shrunk_(std::move(on_shrunk)) {}

  void add(Blob bytes, Nanos ready_at = 0);
  void trim(std::size_t budget_bytes);
  // Drops what was never sent of the first so many slices of each window, but for the segments that end a life.
  // `announce` hears of each before it is settled.
  void shed(int slices, const OnShrunk& announce);
  // Replaces a lot with one for each of its shards, if it has several. Returns the slice's next lot then, and else
  // itself.
  Lots::iterator divide(Lots::iterator lot, const wire::Span& span, StreamId stream);
  // Readies a lot to be sent to a stream, forgetting what another stream's holders said.
  void address(Lots::iterator lot, StreamId stream);
  void settle(Lot& lot, Parcel& parcel, Fate fate);
  // Settles what is left of a lot, and returns the next.
  Lots::iterator remove(Lots::iterator lot, Fate fate);
  void clear(Fate fate);
  // Settles those slices as refused. Returns whether it had any.
  bool refuse(SliceId first, SliceId end);
  // Restamps its segments, none of which has been sent, and gives them this uncertainty.
  void move_by(SliceId slices, Nanos uncertainty);

  Lots& lots() { return lots_; }
  const Lots& lots() const { return lots_; }
  std::optional<WindowId> oldest_window() const;
  bool empty() const { return lots_.empty(); }
  std::size_t bytes() const { return bytes_; }

 private:
  void shrink(Lot& lot);
  void pin(Lots::iterator lot);

  OnSettled on_settled_;
  OnShrunk on_shrunk_;
  Lots lots_;
  std::set<LotId> shrinkable_;
  std::size_t bytes_ = 0, shrinkable_bytes_ = 0;
  std::uint64_t next_serial_ = 0;
};

}  // namespace holdup::client
