// What the steps of `take_attendance` share while they work out one window. attendance.cpp gives their order.
#pragma once

#include <algorithm>
#include <limits>
#include <set>

#include "analysis/flat_map.hpp"
#include "assembler/attendance.hpp"
#include "assembler/vouching.hpp"

namespace holdup::assembler::roll_call {

using cluster::LatestLife;
using cluster::Run;
using cluster::Source;
using wire::LifeState;
using wire::SourceId;
using wire::Statement;

inline constexpr Nanos kNever = std::numeric_limits<Nanos>::max();
// So that a launch which comes back still knows its members, and which of its workers had finished.
inline constexpr std::size_t kRunsRemembered = 4;

constexpr std::uint16_t bit(int slice) { return static_cast<std::uint16_t>(1U << static_cast<unsigned>(slice)); }

// Adds one if there is none.
Run& run_of(std::vector<Run>& runs, const wire::Launch& launch);
void note_break(Run& run, Nanos time);

// What the window has of one source.
struct Showing {
  std::size_t run = 0;
  bool spoke = false, closed = false, departs = false, stopped = false;
  Nanos known_until = kNever;    // when the table had last heard of it, if it was in the table
  bool closed_the_last = false;  // and so named every worker that had run by then
  bool has_segments = false, analysed = false;
  bool drops_out = false;                       // of its run, to be among the absent
  std::uint64_t lives_heard = 0;                // as the table had it
  std::map<WorkerId, wire::Life> lives;         // as it closed the window
  std::map<segment::Key, std::uint16_t> named;  // likewise
  std::map<segment::Key, wire::Recorded> shed;  // those of them with slices that were

  bool is_heard() const { return spoke || has_segments; }
  std::uint16_t shed_of(segment::Key key) const { return shed.contains(key) ? shed.at(key).shed : 0; }
};

// Whose a segment is. One that no source can be found for counts as the present run's.
struct Origin {
  SourceId source = 0;
  std::size_t run = 0;
  std::optional<std::uint16_t> named;  // the slices that its source's watermark names, if that has the key
  const Delivered* delivered = nullptr;
};

struct RollCall {
  std::vector<Run>& runs() { return result.table.runs; }
  Run& current() { return runs()[analysed_run]; }
  Source& source(SourceId id) { return runs()[showings.at(id).run].sources.at(id); }
  Run* among_absent(SourceId id);
  void admit(const wire::Launch& launch, SourceId id, Source known, bool comes_back = false);
  void readmit(Run& absent, SourceId id);
  bool has_opened(SourceId id, WorkerId worker) { return std::ranges::binary_search(source(id).workers, worker); }
  // Whether the analysis has a place for the worker. Each holder keeps an elastic job to the limit, but not all
  // together.
  bool enrol(WorkerId worker);
  const wire::Vouch* dismissal_of(std::size_t run, WorkerId worker) const;
  void note_exit(std::size_t run, const Source& known);
  bool leaves(SourceId id) const { return showings.at(id).departs || showings.at(id).drops_out; }

  const cluster::SourceTable& before;
  const FencedWindow& fenced;
  const Nanos start = window_start(fenced.window), end = window_start(fenced.window + 1);
  Attendance result{.table = before};
  std::size_t analysed_run = 0;
  std::map<SourceId, Showing> showings;
  std::map<SourceId, WindowId> lacking_from;        // the earliest that any of its statements gives
  analysis::FlatMap<segment::Key, Origin> origins;  // of all the fenced segments
  Overlaps overlaps{fenced.window};
  bool any_analysed = false;
  bool manager_speaks = false;  // so the window has a report, and the job stays open
  bool is_amended = false;      // how a life of the last analysed launch ended. That needs a report too
  // Those that sources state of a worker whose latest life is another's, the oldest source first.
  std::map<std::tuple<Nanos, SourceId, WorkerId>, LatestLife> rival_lives;
  std::map<std::size_t, cluster::Turnout> turnouts;                // by elastic run
  std::map<std::size_t, Vouching> vouchings;                       // likewise
  std::map<std::pair<std::size_t, WorkerId>, SourceId> stated_by;  // of each run's vouches, by their first workers
  std::set<WorkerId> at_fault;  // those of the silent that some process lacks which was not stopped on purpose
  std::set<WorkerId> enrolled, silent, refused, missed, expired, replaced;
  std::vector<WorkerId> unborn, lost;
  std::map<WorkerId, std::uint64_t> refused_events;
};

// statements.cpp
void begin(RollCall& call);
void hear_statements(RollCall& call);
void hear_stops(RollCall& call);
void hear_coordinators(RollCall& call);

// lives.cpp
void note_life(RollCall& call, const Statement& statement, const wire::Life& stated);
// For a life that only its segments show.
void replace_life(LatestLife& latest, const LatestLife& life);
void choose_lives(RollCall& call);

// origins.cpp
void trace_segments(RollCall& call);

// launches.cpp
void choose_run(RollCall& call);
void set_segments_aside(RollCall& call);
void count_generation(RollCall& call);
void name_version(RollCall& call);

// listing.cpp
void list_silent(RollCall& call, WorkerId worker);
void list_undelivered(RollCall& call);
void list_shed(RollCall& call);
void follow_orders(RollCall& call);
void list_lives(RollCall& call);
void list_owed(RollCall& call);

// fate.cpp
void decide_fate(RollCall& call);

// manager.cpp
// Returns the fate that the job's manager gives it, if its word holds.
std::optional<Fate> hear_manager(RollCall& call, bool is_at_work);

// relaunches.cpp
void note_relaunches(RollCall& call);
void note_outlasted(RollCall& call);
void forget_superseded_vouches(RollCall& call, Run& run);
void note_adoptions(RollCall& call, std::size_t run);

// expiry.cpp
void stop_waiting(RollCall& call);
void list_absent(RollCall& call);

}  // namespace holdup::assembler::roll_call
