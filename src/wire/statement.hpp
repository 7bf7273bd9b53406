// What a source states about itself. The seal compares these statements with the segments that it fenced, so peers
// never have to guess who is alive.
//
// A source is one job handle's stream of segments, with a random id. A life is one opening of a worker.
//
//   hello      Registers the source. From the window that a peer files it under, each of the source's windows either
//              has its watermark or lists its workers. No segment is sent before the first hello is acknowledged.
//   watermark  Closes one window: it names every segment that the source cut in it, delivered or not. A source owes one
//              for every window from its hello to its goodbye, even an idle one, and never records behind it.
//   goodbye    The last watermark. Its window need not have closed, and no life in it is running.
//   stop       The source's process had exited by `stopped_at`, as its launcher says for it. It closes no window, so
//              all the source's workers are listed, and the source leaves in the window of that time. The lives that
//              ran, or else the last to end, have failed if it says `failed`. Otherwise those that ran or had failed
//              are terminated. With a `status` it amends what was said of that exit, and opens a closed job for that.
//   refusal    The source's silence shows no failure: a peer has turned it away for its token or its protocol, or its
//              launcher declines to say how it ended. Only a launcher's has a `stopped_at`.
//   status     The job's manager, such as Flink's JobManager, says whether the job runs as it should. It has no
//              workers, and is no source. `began` is when the job was submitted to it, `stopped_at` is when it spoke,
//              and the launch has only the latest run that it knows. It repeats that the job is down while it tries to
//              mend that.
//
// A watermark is sent only when every segment of its own and earlier windows is settled: acknowledged, refused or
// dropped. So once a window's watermarks are in, nothing more is on its way. Losing a statement is always safe, as it
// can only make a report partial. While holders turn segments away, a provisional watermark goes ahead of the true one.
// So it does for the present, while a backlog is being delivered (backlog.hpp).
//
// Each statement is complete in itself, and is stored and fenced as an envelope (segment/envelope.hpp) in the last
// slice of a window. source_protocol.hpp says how it gets there.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/limits.hpp"
#include "base/pack.hpp"
#include "base/settings.hpp"
#include "base/units.hpp"
#include "wire/vouch.hpp"
#include "wire/whereabouts.hpp"

namespace holdup::wire {

using SourceId = std::uint64_t;  // random, and not 0

// How far apart two sources' readings of cluster time may be.
inline constexpr Nanos kClockError = 5 * kMillisecond;

// By when each of these sources' processes had exited, as another on their machine has seen.
using Deaths = std::map<SourceId, Nanos>;
inline constexpr std::size_t kMaxStatedDeaths = 16;

// What the sources of one launch of a job all say of it.
struct Launch {
  std::string run;
  std::uint32_t workers = 0;  // 0 if it is elastic: its workers are then those that its sources name

  bool is_elastic() const { return workers == 0; }
  bool may_have(WorkerId worker) const { return worker < (is_elastic() ? kWorkerNumbers : workers); }
  bool operator==(const Launch&) const = default;
  MSGPACK_DEFINE(run, workers)
};

// Of two statements about one life, the one whose state is later in this list holds.
enum class LifeState : std::uint8_t {
  running,
  expired,  // its source fell silent while it ran. Only peers say this
  ended,
  failed,      // it was abandoned, its process exited with a failure, or its end was taken back
  terminated,  // as failed, but its process was told to stop
};

// To take an end back, state the life again as `failed`, with the same times. That cannot touch a life that ran later.
// After a goodbye, a new source does so, and its only statement is a goodbye.
struct Life {
  WorkerId worker = 0;
  LifeState state = LifeState::running;
  Nanos began = 0;  // in cluster time
  Nanos until = 0;  // when it ended or failed; if it runs, the end of the watermark's window, or the hello's present
  // How many windows earlier the source first opened the worker, leaving out lives that it has ceased to state.
  std::optional<std::uint32_t> earlier_windows;
  // Counts the source's lives from 1, and orders them. It is 0 for another source's life, which `began` identifies.
  std::uint64_t serial = 0;

  // A source whose relay has lost sends of a worker that it never opened names the worker with no times.
  bool was_lived() const { return until > 0; }
  WindowId first_window() const { return earlier_windows ? window_at(began) - *earlier_windows : 0; }
  bool operator==(const Life&) const = default;
  MSGPACK_DEFINE(worker, state, began, until, earlier_windows, serial)
};

// The segments that were cut under one key in one window. A life has none before its first slice, and that is no gap.
struct Recorded {
  static constexpr std::uint16_t kEverySlice = (1U << static_cast<unsigned>(kSlicesPerWindow)) - 1;

  WorkerId worker = 0;
  Incarnation incarnation = 0;
  std::uint16_t slices = 0;  // bit 0 is the window's first
  std::uint16_t shed = 0;    // those of them that were never sent, as the cluster asked
  std::uint64_t shed_events = 0;

  bool operator==(const Recorded&) const = default;
  MSGPACK_DEFINE(worker, incarnation, slices, shed, shed_events)
};

// How far ahead of its present a source sets a hello's deadline.
inline constexpr WindowId kHelloWindows = 30;
// In an elastic launch, a statement has the lives that run and those that have lately stopped, up to so many in all.
inline constexpr std::size_t kMaxStatedLives = 2 * std::size_t{kMaxWorkers};

enum class JobStatus : std::uint8_t {
  running,  // its workers show how it does
  down,     // it should be running, and some or all of it is not
  stopped,  // it has finished, or was stopped on purpose
};

struct Statement {
  enum class Kind : std::uint8_t { hello, watermark, goodbye, stop, refusal, status };

  Kind kind = Kind::hello;
  SourceId source = 0;
  Launch launch;
  // When the source did, in cluster time. It is the same in all its statements, and tells the older of two.
  Nanos began = 0;
  // segment::process_of its incarnations, drawn for each source. It tells whose a segment is if no watermark names it.
  Incarnation process = 0;
  // The window that a watermark or goodbye closes. In a hello, the oldest that has to know of the source: the first
  // that lacks both events and its watermark, or else `resumes_with`.
  WindowId window = 0;
  // No window before this one lacks any of the source's events, now or later, unless an acknowledged statement has
  // said so already. It is at most `window`. The report that first hears of a worker from this source has the worker
  // under `missed` if this is before that report's window.
  WindowId unacknowledged_from = 0;
  // A peer files it under no later window than this, and a departed source is remembered for as long, so a slow hello
  // cannot bring it back. A goodbye's is at least that of every hello before it. Other watermarks need none.
  WindowId deadline = 0;
  // The latest life of every worker that the source has ever opened, as the window closed, or as the hello was made.
  // There is at least one. A source that has opened no worker says nothing. In an elastic launch, a life that is over
  // is left out some seconds after an acknowledged watermark has said so.
  std::vector<Life> lives;
  // Empty in a hello. It includes segments that were dropped or refused, those of earlier lives, and the notes of a
  // relay, which belong to no life.
  std::vector<Recorded> segments;
  // The watermark is true, but segments may still be on their way, so the window goes on waiting. If the grace runs
  // out, only the workers that then lack a segment are listed.
  bool provisional = false;
  // Its job handle has recorded nothing before this window, and never will. 0 if it cannot say.
  WindowId first_window = 0;
  // The source was its elastic launch's coordinator throughout the window: every other process that had work in it is
  // among the `vouches`. Only a watermark says this.
  bool coordinated = false;
  // Empty in a hello. They are as the statement was made, so their times may be after its window.
  std::vector<Vouch> vouches;
  std::string version;  // the job's label for its code ($HOLDUP_VERSION), or empty
  // In a hello, the oldest window whose watermark the source may yet deliver. It has outlived the earlier ones, so it
  // does not expire in them.
  WindowId resumes_with = 0;
  std::optional<Untracked> untracked;  // the vouches that are not among `vouches`, though they should be
  Whereabouts whereabouts;
  Deaths deaths;         // empty in a hello. Their times may be after the window
  Nanos stopped_at = 0;  // only in a stop, as is the next
  bool failed = false;
  // Any stop on purpose will be told, so if the source falls silent with no word, it has failed.
  bool should_run = false;
  Settings settings;                      // the same in all its statements
  JobStatus status = JobStatus::running;  // only in a status, or a stop that amends
  std::string reason;                     // why a manager's job is down, as a sentence

  // Whether the source made it, and so was there.
  bool is_own() const { return kind < Kind::stop; }
  bool amends() const { return kind == Kind::stop && status != JobStatus::running; }
  // Whether, filed under that window, it names all that the source recorded there.
  bool closes(WindowId filed) const { return kind == Kind::goodbye || (kind == Kind::watermark && window == filed); }

  bool operator==(const Statement&) const = default;
  MSGPACK_DEFINE(kind, source, launch, began, process, window, unacknowledged_from, deadline, lives, segments,
                 provisional, first_window, coordinated, vouches, version, resumes_with, untracked, whereabouts, deaths,
                 stopped_at, failed, should_run, settings, status, reason)
};

}  // namespace holdup::wire

MSGPACK_ADD_ENUM(holdup::wire::JobStatus)
MSGPACK_ADD_ENUM(holdup::wire::LifeState)
MSGPACK_ADD_ENUM(holdup::wire::Statement::Kind)
