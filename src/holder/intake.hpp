#pragma once

#include <bitset>
#include <map>

#include "analysis/cost.hpp"
#include "cluster/context.hpp"
#include "holder/committer.hpp"
#include "holder/grace_clock.hpp"

namespace holdup::holder {

// Acknowledges segments and fences slices: the holder's half of promise 1.
//
// A segment is taken only if its slice's span names this very boot, and the slice is not fenced. A fence first stops
// that, then waits for the syncs under way, and only then lists, so its list has all that this boot will ever
// acknowledge. Fences live in memory alone, because after a restart no old span names this boot.
class Intake {
 public:
  // Told once of each slice for which this peer has synced a segment from every worker that is still sending.
  using OnWhole = std::function<void(const std::string& name, SliceId slice)>;

  Intake(cluster::Context& context, store::SegmentStore& store, Committer& committer, OnWhole on_whole);

 private:
  struct Admitted {
    struct Sent {
      std::uint32_t segments = 0, events = 0;
    };
    std::map<WorkerId, Sent> workers;
    analysis::Load load;
    std::uint64_t syncing = 0;  // segments
    bool whole = false;
  };
  struct Window {
    std::optional<Nanos> grace_from;  // on the grace clock
    Nanos arrival_at = 0;
    std::uint64_t segments = 0, bytes = 0;                       // admitted
    std::map<segment::Key, std::bitset<kSlicesPerWindow>> keys;  // and the slices that have each
    std::array<Admitted, kSlicesPerWindow> slices;
    cluster::BitSet shut_out;                                      // as in Poll
    std::map<std::pair<segment::Key, bool>, wire::Late> late;      // likewise; true for those of this window
    std::map<segment::Key, std::uint16_t> lost_events;             // to that; as in ListSegments
    SliceId shut_out_since = std::numeric_limits<SliceId>::max();  // as in their Puts

    // Counts a segment once. Throws Error if its slice's analysis, or the window's keys, would pass these limits.
    void add(const segment::Header& header, std::string_view segment, std::uint32_t workers, std::size_t slice_bytes,
             std::size_t incarnations);
  };
  struct Stream {
    cluster::Ref<cluster::JobRecord> record;  // null until the mirror shows it, and once it has been replaced
    std::string name;
    SliceId fenced_before = 0;
    ledger::Revision fenced_at = 0;
    GraceClock grace;
    WindowId first = 0, grace_begun_before = 0;
    std::map<WindowId, Window> windows;      // those not yet sealed
    std::vector<Nanos> heard_until;          // by worker
    std::vector<SliceId> ended_before;       // by worker: as far as its process has said so
    std::map<segment::Key, SliceId> births;  // of the lives that were introduced and begin in no sealed window
    std::uint64_t senders = 0;               // workers that have neither left nor gone silent

    void follow(cluster::Ref<cluster::JobRecord> latest);
    void hear(WorkerId worker, Nanos until);
    void note_late(const wire::Late& late, const cluster::Context& context);
    void note_birth(segment::Key key, SliceId slice);
    std::vector<wire::Late> late_for(WindowId window) const;
    // A window's refusals may have died with a peer, and then those of later ones stand for them.
    bool stands_for(WindowId later, WindowId window) const;
    void catch_up_grace(const cluster::Poll& poll, const cluster::LedgerState& ledger);
    void count_senders(Nanos now);
    // About how much a holder, one of `seats`, has yet to take of the unsealed windows before `window`.
    std::uint64_t bytes_due_before(WindowId window, std::size_t seats) const;
  };

  wire::Task<wire::Put::Reply> put(wire::Put request);
  wire::Task<cluster::Poll::Reply> poll(cluster::Poll request);
  wire::Task<cluster::ListSegments::Reply> survey(cluster::ListSegments request);
  // `stored` means that the segment may be stored. `bytes_before` were admitted before it in its Put.
  wire::PutStatus admit(const wire::Put& request, const segment::Header& header, const Blob& blob,
                        std::size_t bytes_before);
  // Whether a stream that it does not follow will never be followed.
  bool is_gone(StreamId id) const;
  // False if it has to be told again.
  bool take_news(const wire::Put& request);
  bool has_room(Stream& stream, const wire::Span& span, WindowId window, std::uint64_t bytes);
  bool lacks_room_for(StreamId id, const wire::Put::Offer& offer);
  void note_synced(StreamId id, SliceId slice);
  void count(wire::PutStatus status);
  void follow_change();
  // False if the job's stream is not one that was being followed, or has come to its end.
  bool follow_progress(const std::string& name);
  void follow_ledger();
  wire::Task<> count_grace();

  cluster::Context& context_;
  store::SegmentStore& store_;
  Committer& committer_;
  OnWhole on_whole_;
  std::map<StreamId, Stream> streams_;
  wire::Scope scope_;
};

}  // namespace holdup::holder
