// Who is in a job: its launches, their sources, and each worker's latest life, as of the last window that was decided.
// Only assembler::take_attendance changes it, apart from a job's opening and an operator's order. It stays the same
// from window to window while every source delivers and no life begins or ends, and so is seldom written.
//
// It is the job's roster. A source is active while its watermarks arrive, and silent otherwise. One that has long been
// silent, or whose workers others have taken, is *absent*: it is out of its run until it is heard again, so nothing
// waits for it and it has no say in launches or generations. It is listed until it leaves the roster (attendance.hpp).
// One that leaves by a new launch is kept among the absent, unlisted, in case its own launch returns.
//
// Invariants:
//  - There is at least one run, and the first is the one that is analysed.
//  - A source is in one run at most, or else among the absent, and then is not among the departed.
//  - A life that is running belongs to a source of its run.
#pragma once

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <vector>

#include "base/fate.hpp"
#include "wire/statement.hpp"

namespace holdup::cluster {

using wire::SourceId;

// A source is waited for through so many windows with nothing of it. A job that has died is reported for as long.
inline constexpr std::uint32_t kLeaseWindows = 60;

struct Source {
  Nanos began = 0;
  Incarnation process = 0;
  std::vector<WorkerId> workers;     // all that it is known to have opened, in order
  Nanos heard_until = 0;             // when it was last known to be alive; 0 while it is active
  std::uint32_t silent_windows = 0;  // in a row, that had nothing of it though the cluster could have taken it
  bool member = false;               // of the present generation
  bool set_aside = false;            // some of its segments were, as the window closed
  std::string version;               // the job's label for its code ($HOLDUP_VERSION), or empty
  WindowId resumes_with = 0;         // as its hellos say; 0 once that window has come
  std::set<WorkerId> unstated;       // those of its workers that are known only from their segments
  wire::Whereabouts whereabouts;
  Nanos died_by = 0;              // if another source has seen that its process has exited
  bool should_run = false;        // as it last stated, unless that has lapsed
  std::uint64_t lives_heard = 0;  // the greatest serial that it has stated
  bool superseded = false;        // while it was silent, its workers or its job were launched anew
  WindowId outlived_in = 0;       // in which a process began while no member of its launch was heard, or 0
  bool has_left = false;          // by a new launch of its job. It is kept in case its own launch was only cut off
  bool outlasted = false;         // its launch has gone on without it, so its silence is not that of the whole launch
  bool is_refused = false;        // by a peer, since it was last heard

  bool is_long_silent() const { return silent_windows >= kLeaseWindows; }
  bool operator==(const Source&) const = default;
  MSGPACK_DEFINE(began, process, workers, heard_until, silent_windows, member, set_aside, version, resumes_with,
                 unstated, whereabouts, died_by, should_run, lives_heard, superseded, outlived_in, has_left, outlasted,
                 is_refused)
};

struct LatestLife {
  SourceId source = 0;
  wire::LifeState state = wire::LifeState::running;
  Nanos began = 0;
  Nanos until = 0;            // as in wire::Life, but 0 if it was running as the window closed
  bool written_off = false;   // it was cut short, and a report has said that it is listed no longer
  std::uint64_t serial = 0;   // as in wire::Life
  SourceId rival = 0;         // whose life may have been the later one
  bool rival_failed = false;  // or has not been heard to end

  bool is_lost() const { return !written_off && state != wire::LifeState::running && state != wire::LifeState::ended; }
  bool operator==(const LatestLife&) const = default;
  MSGPACK_DEFINE(source, state, began, until, written_off, serial, rival, rival_failed)
};

// A process that a coordinator has vouched for.
struct Vouched {
  wire::Vouch vouch;
  bool answered = false;     // its process has been heard, or an operator has dismissed it
  bool written_off = false;  // it is dismissed, and is listed no longer
  bool came_back = false;    // its process was heard again after that
  bool exited = false;       // its process is known to have
  bool superseded = false;   // as a source is
  bool outlived = false;     // likewise
  SourceId stated_by = 0;    // the coordinator that last stated it
  Unused unused;

  bool operator==(const Vouched&) const = default;
  MSGPACK_DEFINE(vouch, unused, answered, written_off, unused, unused, unused, unused, came_back, unused, unused,
                 exited, superseded, outlived, stated_by)
};
using Vouches = std::multimap<WorkerId, Vouched>;  // by the first worker of each

// The sources of one launch.
struct Run {
  wire::Launch launch;
  Nanos began = 0;  // when the first of them did
  std::map<SourceId, Source> sources;
  std::map<WorkerId, LatestLife> lives;  // a worker that never started has none
  Nanos broken_at = 0;                   // when the earliest failure or silence that the window showed began, or 0
  Vouches vouches;
  bool coordinated = false;  // in the last window
  std::optional<wire::Untracked> untracked;
  Unused unused;
  bool should_run = false;  // any of its sources should, or should have when one was last heard
  Nanos began_anew = 0;     // when a source last began while no other was heard, unless one of those has come back
  // A worker of each source that said goodbye while a coordinator may have been unheard, and when it was last alive.
  std::map<WorkerId, Nanos> left_unvouched;
  Fate fate = Fate::none;                 // as its lives last showed. It outlasts them
  std::optional<WorkerId> coordinator;    // a worker of the process that last coordinated
  std::optional<Fate> coordinators_fate;  // once it has gone, or fallen silent
  WindowId cut_off_until = 0;             // its silence is only a cut until then, as others have had events since

  Nanos launched_at() const { return std::max(began, began_anew); }
  // It can no longer keep the process with this worker on its roster, so its reports stay partial until then.
  void lose_track(WorkerId worker, Nanos until = wire::Untracked::kForGood) {
    untracked = untracked.value_or(wire::Untracked{worker}).with({worker, 0, until});
  }
  // That it declared, or that are running if it is elastic.
  std::uint32_t workers() const { return launch.is_elastic() ? running() : launch.workers; }
  std::uint32_t running() const {
    const auto is_running = [](const auto& entry) { return entry.second.state == wire::LifeState::running; };
    return std::ranges::count_if(lives, is_running);
  }
  bool has_lost_lives() const {
    return std::ranges::any_of(lives, [](const auto& entry) { return entry.second.is_lost(); });
  }
  bool operator==(const Run&) const = default;
  MSGPACK_DEFINE(launch, began, sources, lives, broken_at, vouches, coordinated, untracked, unused, should_run,
                 began_anew, left_unvouched, fate, coordinator, coordinators_fate, cut_off_until)
};

// One of a job's settings, and the process that gave it.
struct Setting {
  Nanos began = 0;
  SourceId source = 0;
  std::string text;

  auto operator<=>(const Setting&) const = default;
  MSGPACK_DEFINE(began, source, text)
};

// What the job's manager last said. The fields are those of its statement.
struct ManagersWord {
  wire::JobStatus status = wire::JobStatus::running;
  std::string reason, run;
  Nanos submitted = 0, said_at = 0;

  bool operator==(const ManagersWord&) const = default;
  MSGPACK_DEFINE(status, reason, run, submitted, said_at)
};

struct SourceTable {
  std::uint32_t generation = 0;
  std::vector<Run> runs;
  std::map<SourceId, WindowId> departed;    // with the last window under which a hello of theirs may be filed
  std::uint32_t empty_windows = 0;          // in a row, up to a bound, with no segment though one could have come
  bool reopened = false;                    // the job was closed, and no generation has begun since
  std::vector<Run> absent;                  // each has only a launch, and at least one source
  std::set<WorkerId> ordered_out;           // by an operator, from the next window on
  std::map<std::string, Setting> settings;  // assembler/job_settings.hpp has the rule
  std::optional<ManagersWord> word;
  // Those that wait for the window in which each was given, as their processes may have run in the earlier ones.
  std::map<WindowId, std::set<WorkerId>> orders;

  // That window is the next to be decided.
  void take_orders_due(WindowId next) {
    while (!orders.empty() && orders.begin()->first <= next) ordered_out.merge(orders.extract(orders.begin()).mapped());
  }
  const Run& current() const { return runs.front(); }
  // Whether any source of the launch is absent, and still on the roster.
  bool has_absent(const wire::Launch& launch) const {
    const auto found = std::ranges::find(absent, launch, &Run::launch);
    return found != absent.end() && !std::ranges::all_of(std::views::values(found->sources), &Source::has_left);
  }
  // Leaving out those that have been silent for too long to keep the job open.
  bool has_sources() const {
    const auto has_recent = [](const Run& run) {
      return !std::ranges::all_of(std::views::values(run.sources), &Source::is_long_silent);
    };
    return std::ranges::any_of(absent, has_recent) ||
           std::ranges::any_of(runs, [](const Run& run) { return !run.sources.empty(); });
  }
  // Whether every source is active and yet a worker could join, so the next window is likely to wait out the grace.
  bool awaits_only_workers() const {
    const auto is_active = [](const auto& entry) { return entry.second.heard_until == 0; };
    return std::ranges::all_of(current().sources, is_active) &&
           (current().launch.is_elastic() ? !current().coordinated : current().running() < current().launch.workers);
  }
  bool operator==(const SourceTable&) const = default;
  MSGPACK_DEFINE(generation, runs, departed, empty_windows, reopened, absent, ordered_out, settings, word, orders)
};

}  // namespace holdup::cluster
