// What a source, the client library in one process, says to peers.
//
// It says hello through any peer, keeps asking peers for the time and the spans, and puts each segment and watermark
// to its slice's holders. Either is acknowledged once a quorum of them has answered `stored`. statement.hpp says
// what hellos, watermarks and goodbyes mean.
//
// In a cluster of several cells, a reply's `cell` names peers of the one that has the job. The source asks those from
// then on, and its seeds again only while none of them answers. Only that cell tells it of spans.
//
// A job keeps its library through every upgrade of the peers. So these messages, the statements, the spans and the way
// in which a span places a job never change: a field keeps its position and its meaning, and new fields go at the end,
// with a default that means what their absence did. A library that can do something new says so in a new field, and
// peers rely on it only then. A status that a library does not know means "not now".
#pragma once

#include <array>
#include <set>
#include <string>
#include <vector>

#include "base/pack.hpp"
#include "wire/network.hpp"
#include "wire/placement.hpp"
#include "wire/statement.hpp"

namespace holdup::wire {

inline constexpr const char* kDefaultCluster = "127.0.0.1:7420,127.0.0.1:7424,127.0.0.1:7428";

// The third blob of a source's greeting. A peer that refuses the greeting passes this to itself as a request. The
// source's id, which a stranger cannot guess, shows that the caller is a process of that job.
struct Introduction : PeerRequest<5> {
  std::string job;
  SourceId source = 0;  // its newest, if it has any
  MSGPACK_DEFINE(job, source)

  struct Reply {
    MSGPACK_DEFINE()
  };
};

// Sent before any hello, and until it is answered with a name, by a source whose job's name is only a default. An
// unrelated program may be running under that name.
struct ClaimName {
  static constexpr std::uint8_t kType = 4;
  static constexpr Role kRole = Role::source;
  std::string job, program, run;  // as in holdup_options
  SourceId source = 0;
  Nanos waited = 0;  // since the first reply
  MSGPACK_DEFINE(job, program, run, source, waited)

  struct Reply {
    std::string job;        // the name to use from now on; empty for "not now"
    std::string reason;     // if there is none
    bool is_first = false;  // no other process of the launch has been told it
    std::vector<Address> cell;
    MSGPACK_DEFINE(job, reason, is_first, cell)
  };
};

enum class HelloStatus : std::uint8_t {
  filed,    // it is on a quorum of holders, and so acknowledged
  retry,    // not now: make a new one, and try any peer
  refused,  // for good: the job is past a limit
};

// Has a peer file a statement: it opens the job if need be, and puts the statement to the holders of the first window
// that they still take, from the statement's `window` on. Sending it again, or to several peers, does no harm.
//
// A source sends a hello
//  - as soon as it has opened a worker and knows the time, and until one is `filed`;
//  - again after it has given up a watermark, whether that was refused, dropped or in a hole;
//  - again after a holder has answered `closed`.
// It goes on putting while it repeats a hello. One hello serves for all the reasons that arose before it was made.
//
// A goodbye is sent here too, once all segments are settled and until it is `filed`. It needs no hello before it,
// unless an earlier window that is still open lacks both events and its watermark.
struct Hello {
  static constexpr std::uint8_t kType = 1;
  static constexpr Role kRole = Role::source;
  static constexpr Nanos kPatience = 800 * kMillisecond;  // a peer that can answer at all does so within this
  static constexpr Nanos kLatestTurn = 120 * kSecond;
  std::string job;
  std::vector<Blob> blobs;   // one: a hello or a goodbye, in an envelope for its own `window`
  bool was_refused = false;  // it has been told that there is no room, and has given its earlier events up
  MSGPACK_DEFINE(job, was_refused)

  struct Reply {
    HelloStatus status = HelloStatus::retry;
    // A job keeps its stream through all its launches, until the cluster forgets the job.
    StreamId stream = 0;
    // The window that it was filed under. The source gives up what it has of earlier ones, and needs no further hello
    // for that, as this one's `unacknowledged_from` covers them.
    WindowId window = 0;
    std::string reason;       // unless it is `filed`
    bool over_limit = false;  // with `retry`: the job does not fit, so its user should be told at once
    bool unadmitted =
        false;  // with `retry`: thousands of jobs may be waiting for room, so ask again only after a while
    std::vector<Address> cell;  // with `retry`
    Nanos turn_in = 0;  // with `unadmitted`, if a crowd waits: the job will not be admitted sooner, so ask only then
    MSGPACK_DEFINE(status, stream, window, reason, over_limit, unadmitted, cell, turn_in)
  };
};

// How far a ledger had got when a peer last answered. A peer that starts and finds its ledger behind that knows that
// the disks are old ones.
struct LedgerMark {
  std::uint64_t home = 0;         // which ledger; 0 for none
  WindowId restored_through = 0;  // each restore raises this, and may lower the revision
  std::int64_t revision = 0;
  MSGPACK_DEFINE(home, restored_through, revision)

  bool is_after(const LedgerMark& other) const {
    return std::pair(restored_through, revision) > std::pair(other.restored_through, other.revision);
  }
};

struct Locate {
  static constexpr std::uint8_t kType = 2;
  static constexpr Role kRole = Role::source;
  WindowId from = 0;
  std::string job;                // may be empty
  std::vector<SourceId> sources;  // the caller's, which so show that they are alive
  Whereabouts whereabouts;
  LedgerMark mark;
  std::set<Address> peers;  // those of its last spans, once it has run out of spans: a restore must wait for them
  MSGPACK_DEFINE(from, job, sources, whereabouts, mark, peers)

  struct Reply {
    Nanos time = 0;  // cluster time as the reply was made; 0 until this peer knows it
    Nanos uncertainty = 0;
    // The first few spans that end at or after `from`, in order, or else the latest; none if this peer has not read the
    // ledger. A window from `from` on that lies before one of them, and in none, will never have a span.
    std::vector<Span> spans;
    // The job's, if it is known. A source whose holders are lost has no reply to a Put to learn this from.
    StreamId stream = 0;
    SliceId open_from = 0;  // earlier slices are sealed
    // Sources of the job on the caller's machine, with their process ids. The caller states which have exited.
    std::map<SourceId, std::int32_t> suspects;
    std::vector<Address> cell;
    LedgerMark mark;
    bool has_place = false;  // this cell has admitted the job
    MSGPACK_DEFINE(time, uncertainty, spans, stream, open_from, suspects, cell, mark, has_place)
  };
};

enum class PutStatus : std::uint8_t {
  stored,   // synced to this holder's disk
  retry,    // not now: the holder is busy or full, or has not yet read the span or the job; try the third as well
  absent,   // never by this holder, which has no seat for the slice or cannot write
  sealed,   // never by this holder: the slice is fenced
  closed,   // not now: the job is closed or forgotten. Say hello, and put it again to the stream in the reply
  invalid,  // never: it is corrupt, past a limit, or from a worker outside its launch
};

struct Put {
  static constexpr std::uint8_t kType = 3;
  static constexpr Role kRole = Role::source;
  StreamId stream = 0;
  // Segments and watermarks. A watermark is `segment::enclose(window, pack(statement))`.
  std::vector<Blob> blobs;
  std::uint32_t workers = 0;  // as in the launch
  SourceId source = 0;        // any that it is putting for; it chooses only the reply's `notice`
  // In place of segments, to a holder that has turned some away: would it take any of these?
  struct Offer {
    SliceId slice = 0;
    std::uint64_t bytes = 0;     // of the first
    std::uint32_t segments = 0;  // none if this is no offer
    WorkerId worker = 0;         // of the first
    MSGPACK_DEFINE(slice, bytes, segments, worker)
  } offer;
  Nanos ready_at = 0;  // when the source had the segments to send, in cluster time
  MSGPACK_DEFINE(stream, workers, source, offer, ready_at)

  struct Reply {
    std::vector<PutStatus> statuses;  // one for each blob
    SliceId open_from = 0;            // earlier slices are sealed: do not send them
    std::string reason;               // for the first that is `invalid`
    bool no_room = false;             // for the offer
    // For the job's user, while the source's events are acknowledged but not analysed, as another launch has the job.
    std::string notice;
    MSGPACK_DEFINE(statuses, open_from, reason, no_room, notice)
  };
};

}  // namespace holdup::wire

MSGPACK_ADD_ENUM(holdup::wire::HelloStatus)
MSGPACK_ADD_ENUM(holdup::wire::PutStatus)
