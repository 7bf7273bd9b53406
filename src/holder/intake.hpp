#pragma once

#include <map>
#include <set>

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
  Intake(cluster::Context& context, store::SegmentStore& store, Committer& committer);

 private:
  struct Admitted {
    std::set<segment::Key> keys;
    std::uint64_t events = 0;
  };
  struct Window {
    std::optional<Nanos> grace_from;  // on the grace clock
    Nanos arrival_at = 0;
    std::array<Admitted, kSlicesPerWindow> slices;
  };
  struct Stream {
    cluster::Ref<cluster::JobRecord> record;  // null until the mirror shows it, and once it has been replaced
    SliceId fenced_before = 0;
    ledger::Revision fenced_at = 0;
    GraceClock grace;
    WindowId grace_begun_before = 0;
    std::map<WindowId, Window> windows;  // those not yet sealed
    std::vector<Nanos> heard_until;      // by worker
  };

  wire::Task<wire::Put::Reply> put(wire::Put request);
  wire::Task<cluster::Poll::Reply> poll(cluster::Poll request);
  wire::Task<cluster::Survey::Reply> survey(cluster::Survey request);
  // `stored` means that the segment may be stored. `request_bytes` is its size with those admitted before it in its
  // Put.
  wire::PutStatus admit(StreamId id, const segment::Header& header, std::uint32_t decoded_events,
                        std::size_t request_bytes);
  void count(wire::PutStatus status);
  void follow_ledger();
  wire::Task<> count_grace();

  cluster::Context& context_;
  store::SegmentStore& store_;
  Committer& committer_;
  std::map<StreamId, Stream> streams_;
  wire::Scope scope_;
};

}  // namespace holdup::holder
