// Who is in a job: its launches, their sources, and each worker's latest life, as of the last window that was decided.
// Only assembler::take_attendance changes it, apart from a job's opening. It stays the same from window to window
// while every source delivers and no life begins or ends, and so is seldom written.
//
// A source is active while its watermarks arrive, and silent otherwise. It leaves the table by its goodbye, or expires.
// A silent source whose workers others have taken is *replaced*: it is out of its run until it is heard again, so
// nothing waits for it and it has no say in launches or generations. It is still listed, as it may be running.
//
// Invariants:
//  - There is at least one run, and the first is the one that is analysed.
//  - A source is in one run at most, or else among the replaced, and then is not among the departed.
//  - A life that is running belongs to a source of its run.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "wire/statement.hpp"

namespace holdup::cluster {

using wire::SourceId;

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
  Nanos died_by = 0;        // if another source has seen that its process has exited
  bool should_run = false;  // as it last stated, unless that has lapsed

  bool operator==(const Source&) const = default;
  MSGPACK_DEFINE(began, process, workers, heard_until, silent_windows, member, set_aside, version, resumes_with,
                 unstated, whereabouts, died_by, should_run)
};

struct LatestLife {
  SourceId source = 0;
  wire::LifeState state = wire::LifeState::running;
  Nanos began = 0;
  Nanos until = 0;           // as in wire::Life, but 0 if it was running as the window closed
  bool written_off = false;  // in an elastic run: it was cut short, and a report has said that it is listed no longer

  bool is_lost() const { return !written_off && state != wire::LifeState::running && state != wire::LifeState::ended; }
  bool operator==(const LatestLife&) const = default;
  MSGPACK_DEFINE(source, state, began, until, written_off)
};

// Identifies a job handle. A handle may have several sources, and they all state the same beginning.
struct Handle {
  SourceId source = 0;  // any of them
  Nanos began = 0;      // 0 if it is not known

  bool is(Handle other) const {
    return source != 0 && (source == other.source || (began != 0 && began == other.began));
  }
  bool operator==(const Handle&) const = default;
  MSGPACK_DEFINE(source, began)
};

// What the statements of an elastic source show of whose vouch it is (assembler/vouching.hpp).
struct Presence {
  Nanos began = 0;
  WindowId first_window = 0;         // as in wire::Statement
  Nanos left = 0;                    // when its last life stopped, if it has said goodbye
  std::map<WorkerId, Nanos> opened;  // when the earliest life that is stated of each worker began

  bool operator==(const Presence&) const = default;
  MSGPACK_DEFINE(began, first_window, left, opened)
};
using Presences = std::map<SourceId, Presence>;

// A process that a coordinator has vouched for.
struct Vouched {
  wire::Vouch vouch;
  Nanos orphaned_at = 0;  // since when no coordinator has stated it, unless it is dismissed; or 0
  bool answered = false;  // its process is in the run, or has said goodbye
  bool written_off = false;
  Handle process;             // has no source until one is matched with the vouch
  Nanos opened = 0;           // when that opened its first worker in the block
  Nanos sure_from = 0;        // if it leaves before this, it may have been the block's earlier user
  bool has_stand_in = false;  // is set afresh for each window. Format 3 stored another flag in its place
  bool came_back = false;     // its process was heard again after it had been written off
  Nanos doubted_until = 0;    // if its process had an earlier vouch, and another process may be meant
  Nanos outages = 0;  // for how long the cluster has been away while it was orphaned, and unanswered or in doubt

  bool was_heard() const { return answered || process.source != 0; }
  bool operator==(const Vouched&) const = default;
  MSGPACK_DEFINE(vouch, orphaned_at, answered, written_off, has_stand_in, process, opened, sure_from, came_back,
                 doubted_until, outages)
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
  Presences leavers;        // that have said goodbye since all the run's sources were last active
  bool should_run = false;  // any of its sources should, or should have when one was last heard

  Handle handle_of(SourceId id) const { return {id, sources.contains(id) ? sources.at(id).began : 0}; }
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
  MSGPACK_DEFINE(launch, began, sources, lives, broken_at, vouches, coordinated, untracked, leavers, should_run)
};

struct SourceTable {
  std::uint32_t generation = 0;
  std::vector<Run> runs;
  std::map<SourceId, WindowId> departed;  // with the last window under which a hello of theirs may be filed
  std::uint32_t empty_windows = 0;        // in a row, up to a bound, with no segment though one could have come
  bool reopened = false;                  // the job was closed, and no generation has begun since
  std::vector<Run> replaced;              // each has only a launch, and at least one source

  const Run& current() const { return runs.front(); }
  bool has_sources() const {
    return !replaced.empty() || std::ranges::any_of(runs, [](const Run& run) { return !run.sources.empty(); });
  }
  // Whether every source is active and yet a worker could join, so the next window is likely to wait out the grace.
  bool awaits_only_workers() const {
    const auto is_active = [](const auto& entry) { return entry.second.heard_until == 0; };
    return std::ranges::all_of(current().sources, is_active) &&
           (current().launch.is_elastic() ? !current().coordinated : current().running() < current().launch.workers);
  }
  bool operator==(const SourceTable&) const = default;
  MSGPACK_DEFINE(generation, runs, departed, empty_windows, reopened, replaced)
};

}  // namespace holdup::cluster
