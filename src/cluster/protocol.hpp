// What peers say to each other.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/cpu_use.hpp"
#include "cluster/listed.hpp"
#include "cluster/manifest.hpp"
#include "cluster/turnout.hpp"
#include "ledger/ledger.hpp"
#include "store/report_store.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::cluster {

using wire::PeerRequest;

// Whether times can be worked out from it without an overflow.
constexpr bool is_window(WindowId window) { return window >= 0 && window < window_at(INT64_MAX / 2); }
constexpr bool is_slice(SliceId slice) { return slice >= 0 && is_window(window_of(slice)); }

// A live peer's disk. It is another one after each restart, after each loss that repair can make good, and
// whenever copies come to be counted differently.
struct LiveDisk {
  wire::Address peer;
  std::uint64_t boot = 0, losses = 0;
  int tolerate = 1;  // these two as in Redundancy
  bool zones_bind = false;
  bool works = true;  // as in Health

  auto operator<=>(const LiveDisk&) const = default;
  MSGPACK_DEFINE(peer, boot, losses, tolerate, zones_bind, works)
};

// What a peer that stays has found of one that drains: its raw events are on enough of those disks.
struct Drain {
  wire::Seat leaver;
  std::vector<LiveDisk> onto;
  std::string awaits;  // what else is not, in words; nothing once it is drained
  MSGPACK_DEFINE(leaver, onto, awaits)
};

// How a peer is coping with a large job.
struct Strain {
  Nanos delay = 0;  // from a source's having a segment to this peer's answer; 0 if none has lately come
  double busy = 0;  // the part of the last moments in which it had work for the job, or was kept from running
  Nanos age = 0;    // of the newest delivery that took half of `delay` or more
  MSGPACK_DEFINE(delay, busy, age)
};

// What a peer says of itself.
struct Health {
  std::uint64_t boot = 0;
  bool following = false;  // the ledger
  bool accepting = false;  // no write to its disk has failed
  bool current = false;    // it has caught up on reports
  bool ready = false;
  std::vector<Drain> drains;      // of other peers
  ledger::Revision archived = 0;  // every report committed by this revision is on its disk
  std::uint64_t damaged = 0;      // segments that it has found corrupt
  bool slow_disk = false;         // a write has been waiting for long
  std::uint64_t repaired = 0;     // the fingerprint of the peers for which it last restored two copies
  double stalled = 0;             // the part of the last moments in which its loop was behind time
  double most_stalled = 0;        // the most that this has been in the last seconds
  Nanos decoding_wait = 0;        // the longest that a slice has taken in those, once there was memory for it
  std::string why_not_ready;
  bool disk_full = false;
  std::uint64_t regained = 0;     // how often damage to its segments has passed
  std::uint64_t shed_spares = 0;  // how often it has shed events that only one other peer could take
  std::uint64_t compared = 0;     // the fingerprint of the peers whose reports it has last fetched what it lacked of
  std::string pin_trouble;        // these two as in peer::PinState
  bool awaits_pins = false;
  std::vector<StreamId> no_room_for;             // those whose sources it has lately turned away, in order
  std::uint64_t room_bytes = 0, live_bytes = 0;  // for raw events, and taken by those that are not retired
  bool short_of_room = false;                    // it seconds a peer that asks for a higher floor
  std::map<StreamId, Strain> strains;            // of the large jobs that it has a part in
  bool votes = false;                            // it runs a member of the ledger, which does
  bool cut_off = false;          // it cannot call more of the peers that call it than the cluster can do without
  std::uint64_t refiled = 0;     // how often it has come back with reports that the others may have taken for lost
  bool hung_disk = false;        // a write has not ended for seconds
  Nanos turn_length = 0;         // how long it takes to publish a window of its own groups; 0 if it has had none lately
  std::uint64_t reconciled = 0;  // the restore whose ledger it can carry no further forward, as in LedgerState
  bool forked = false;           // it refuses the ledger for good, so no restore waits for it
  bool cannot_mend = false;      // it can neither read some reports nor write them anew, though its disk has room
  bool fails_probe = false;      // see store::DiskProbe
  bool unread_logs = true;       // it may have raw events that it does not list
  std::set<wire::Address> lacks_reports_of;  // those that cannot read some reports which it lacks and would keep
  CpuUse cpu;                                // lately
  double events = 0;                         // that it took from sources in the last second
  bool refuses_jobs = false;                 // it has a list of jobs that the cluster has no room for
  std::set<StreamId> harmed;                 // of the jobs with a backlog whose present it has seen, those that look so
  std::string warning;                       // as in peer::PeerState
  // The most of its time that it has lately been kept from running, over some seconds. Its own work does not count.
  std::optional<double> time_lost;
  bool gives_way = false;  // it loses so much more than other peers that they should take its work, and they have room

  // If not, its copies do not count. It still lists them, from memory.
  bool disk_works() const { return accepting && !cannot_mend && !hung_disk && !fails_probe; }
  MSGPACK_DEFINE(boot, following, accepting, current, ready, drains, archived, damaged, slow_disk, repaired, stalled,
                 most_stalled, decoding_wait, why_not_ready, disk_full, regained, shed_spares, compared, pin_trouble,
                 no_room_for, room_bytes, live_bytes, short_of_room, strains, votes, cut_off, refiled, hung_disk,
                 turn_length, reconciled, forked, cannot_mend, fails_probe, unread_logs, lacks_reports_of, awaits_pins,
                 cpu, events, refuses_jobs, harmed, warning, time_lost, gives_way)
};

// One window's analysis.
using Turn = std::pair<StreamId, WindowId>;

struct Ping : PeerRequest<64> {
  wire::Seat from;
  std::uint64_t heard_boot = 0, heard_spares = 0;  // of the Health that the caller last had from this peer
  wire::LedgerMark mark;
  MSGPACK_DEFINE(from, heard_boot, heard_spares, mark)

  struct Reply {
    Nanos wall = 0;
    Health health;
    Nanos stalled_for = 0;   // all the time for which its loop has been behind
    std::set<Turn> claimed;  // for which it is waiting for answers
    std::uint64_t home = 0;  // see Ledger::home
    // Cluster time less `wall`, and how uncertain that is, if it rests on three clocks or more.
    std::optional<std::pair<Nanos, Nanos>> correction;
    Nanos sole_for = 0;  // for how long the caller has surely been the only process to ping under its address
    MSGPACK_DEFINE(wall, health, stalled_for, claimed, home, correction, sole_for)
  };
};

// For how long after its close a window waits for a source.
inline constexpr Nanos kGrace = 6 * kSecond;

// Whose statements a window has so far.
struct Poll : PeerRequest<65> {
  StreamId stream = 0;
  WindowId window = 0;
  Nanos grace_used = 0;  // at least, by what two holders of each slice have said
  MSGPACK_DEFINE(stream, window, grace_used)
  bool is_sound() const { return is_window(window) && is_window(std::abs(window_at(grace_used))); }

  struct Reply {
    std::uint64_t boot = 0;
    bool accepting = false;
    bool fenced = false;
    Nanos grace_used = 0;  // for how long since the window's close this holder has been able to take its segments
    Nanos quiet_for = 0;   // since the last statement arrived
    std::vector<wire::SourceId> greeted;   // sources with a hello or provisional watermark under the window
    std::vector<wire::SourceId> closed;    // and those with a watermark or goodbye
    std::vector<wire::SourceId> finished;  // those of them with a goodbye in which every life has ended
    // For each launch with a statement there, the workers that its watermarks say ran throughout the window.
    std::vector<std::pair<wire::Launch, BitSet>> steady;
    std::vector<Turnout> elastic;  // in place of that, for each such launch
    MSGPACK_DEFINE(boot, accepting, fenced, grace_used, quiet_for, greeted, closed, finished, steady, elastic)
  };
};

// Lists a window's synced segments. With `fence`, the holder first stops acknowledging anything up to that window.
struct ListSegments : PeerRequest<66> {
  StreamId stream = 0;
  WindowId window = 0;
  bool fence = false;
  ledger::Revision revision = 0;  // one at which the stream existed
  WindowId statements_from = 0;   // without `fence`: also give the envelopes of the windows from this one to that
  WindowId watermarks_from = 0;   // but no watermark of a window before this one
  MSGPACK_DEFINE(stream, window, fence, revision, statements_from, watermarks_from)
  bool is_sound() const { return is_window(window); }

  using Item = ListedSegment;
  struct Reply {
    std::uint64_t boot = 0;
    std::array<ListedSegments, kSlicesPerWindow> slices;
    std::vector<Blob> blobs;                      // with `fence`, the window's envelopes
    std::array<bool, kSlicesPerWindow> intact{};  // it has lost nothing that it took during this boot
    bool sheds = false;                           // it is giving up its copies of the window, so they do not count
    std::array<bool, kSlicesPerWindow> blind{};   // it may have more, which it cannot read at present
    std::array<std::vector<SegmentKey>, kSlicesPerWindow> unreadable;  // what it knows of those
    MSGPACK_DEFINE(boot, slices, intact, sheds, blind, unreadable)
  };
};

// Lists what the peer holds of one slice.
struct ListSlice : PeerRequest<74> {
  StreamId stream = 0;
  SliceId slice = 0;
  MSGPACK_DEFINE(stream, slice)
  bool is_sound() const { return is_slice(slice); }

  struct Reply {
    std::vector<ListSegments::Item> segments;  // in order
    MSGPACK_DEFINE(segments)
  };
};

// Returns those of the segments that the peer holds, or as many as fit in a frame.
struct Fetch : PeerRequest<67> {
  StreamId stream = 0;
  SliceId slice = 0;
  std::vector<SegmentKey> keys;
  MSGPACK_DEFINE(stream, slice, keys)
  bool is_sound() const { return is_slice(slice); }

  struct Reply {
    bool more = false;
    std::vector<Blob> blobs;
    MSGPACK_DEFINE(more)
  };
};

// Has the peer fetch segments and sync them to its own disk.
struct Copy : PeerRequest<68> {
  StreamId stream = 0;
  SliceId slice = 0;
  std::vector<SegmentKey> keys;
  std::uint64_t bytes = 0;  // about; 0 if that is not known
  MSGPACK_DEFINE(stream, slice, keys, bytes)
  bool is_sound() const { return is_slice(slice); }

  struct Reply {
    bool fetched = false;  // all of them
    bool synced = false;   // all that were fetched
    MSGPACK_DEFINE(fetched, synced)
  };
};

// Puts one of the engine's questions to a slice. Any peer can answer, by fetching what it lacks.
struct Ask : PeerRequest<69> {
  static constexpr Nanos kTimeout = 30 * kSecond;

  SliceManifest slice;
  std::uint32_t workers = 0;
  std::string question;
  bool only_if_held = false;  // a peer that would have to fetch much of the slice fails instead
  WindowId window = 0;        // whose analysis asks; 0 counts as the next to be published
  bool is_part = false;       // of a split slice, whose walker asks
  MSGPACK_DEFINE(slice, workers, question, only_if_held, window, is_part)
  bool is_sound() const { return is_slice(slice.slice) && is_window(window) && workers <= kMaxWorkers; }

  struct Reply {
    std::string answer;
    MSGPACK_DEFINE(answer)
  };
};

// Returns a job's next few reports from the peer's own disk.
struct Recall : PeerRequest<70> {
  std::string job;
  WindowId after = 0;
  std::uint32_t limit = 0;
  bool last = false;       // just its last one instead
  bool list = false;       // instead, the next `limit` jobs that it has reports of, by name after `job`
  std::uint64_t home = 0;  // the caller's, as in Ping::Reply
  MSGPACK_DEFINE(job, after, limit, last, list, home)
  bool is_sound() const { return after < INT64_MAX; }

  struct Reply {
    ledger::Revision archived = 0;  // as in Health; 0 unless it is current
    std::vector<store::Published> reports;
    std::vector<std::pair<std::string, WindowId>> listed;  // once for each run of its reports, with the last window
    std::vector<WindowId> firsts;                          // those runs' first windows
    bool emptied = false;  // it began with no reports and has not caught up, so what it lacks shows nothing
    std::vector<std::tuple<std::string, WindowId, WindowId>> unreadable;  // with a list: jobs, first and last windows
    MSGPACK_DEFINE(archived, reports, listed, firsts, emptied, unreadable)
  };
};

// Lists the windows that the peer has segments of and that are not retired: the latest `before` that one first.
struct ListWindows : PeerRequest<71> {
  static constexpr std::size_t kLimit = 256;

  std::pair<WindowId, StreamId> before;
  MSGPACK_DEFINE(before)
  bool is_sound() const { return before.first >= 0 && before.first < window_of(INT64_MAX); }

  struct Reply {
    std::vector<std::pair<WindowId, StreamId>> windows;
    MSGPACK_DEFINE(windows)
  };
};

}  // namespace holdup::cluster
