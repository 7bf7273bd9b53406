// What each report hands to the next. Its size is bounded, and the same events give the same past whenever they are
// played, but for the window in which an incident began.
//
// Stored reports hold it, with each struct's fields by position. So a new field goes at the end of its MSGPACK_DEFINE,
// with a default that suits a past which lacks it, and a field that is deleted leaves a Retired in its place.
// A field that names a worker must be listed in renumber.cpp too.
#pragma once

#include <map>
#include <optional>

#include "analysis/judge/finding.hpp"
#include "analysis/judge/measures/flow_past.hpp"
#include "analysis/judge/packed_map.hpp"
#include "analysis/judge/parameters.hpp"
#include "analysis/judge/planned_past.hpp"
#include "analysis/judge/sample_past.hpp"
#include "analysis/judge/stall_past.hpp"
#include "analysis/judge/suspects_past.hpp"
#include "analysis/judge/tcp_past.hpp"
#include "analysis/judge/work_past.hpp"
#include "analysis/window/fetches.hpp"
#include "analysis/window/members.hpp"

namespace holdup::analysis {

// Counts of windows stop here.
inline constexpr int kMostLessons = 1 << 20;

// The place of a field that earlier engines stored.
struct Retired {
  template <class Packer>
  void msgpack_pack(Packer& packer) const {
    packer.pack_nil();
  }
  void msgpack_unpack(const msgpack::object& /*object*/) {}
};

// A measure of the whole job, step by step. Values after the first `trusted` may be the beginning of a fault.
struct Series {
  std::vector<std::int64_t> values;
  int trusted = 0;
  // Their median once there were kMemory; and the same, but rising over minutes. Neither falls.
  std::int64_t first = 0, level = 0;

  MSGPACK_DEFINE(values, trusted, level, first)
};

struct JobPast {
  std::vector<std::int64_t> outputs, messages, at_work, busy, batches;  // in each of the latest slices
  std::map<std::string, Series> series;
  int slow_for = 0;                                          // windows
  int span = 1;                                              // with which the series were measured
  bool counts_results = false;                               // so `outputs` has those
  Ratio load = kOne;                                         // in the last window, times the usual
  std::int64_t batch = 0;                                    // the results that the latest outputs told of, on average
  Nanos cycle = 0;                                           // between two outputs, if the work between them is uneven
  int since_cycle = 0;                                       // windows since that last showed
  std::map<std::string, std::vector<std::int64_t>> records;  // of some stages, in each of the latest windows

  void forget_slices() {
    outputs = messages = at_work = busy = batches = {};
    records.clear();
  }
  MSGPACK_DEFINE(outputs, messages, at_work, busy, series, slow_for, span, counts_results, load, batch, cycle,
                 since_cycle, records, batches)
};

// The test of whether the job is harmed.
struct HarmPast {
  Ratio evidence = 0, doubt = 0;
  bool holds = false;
  Ratio recent = 0;              // the part of its time that it has lost, over a few steps
  Ratio throughput = kOne;       // likewise, or over more if it swings
  Ratio last = kOne, swing = 0;  // its latest, and the part by which that lately changed from one window to the next
  Nanos latency = 0;             // as last told
  int rises = 0;                 // how much more often that has lately risen than not

  bool swings() const { return swing >= kExplains; }
  MSGPACK_DEFINE(evidence, doubt, holds, recent, throughput, last, swing, latency, rises)
};

// What a job that marks no outputs has been doing lately.
struct PhasePast {
  std::map<std::string, Ratio> shares;  // of its work, by operator
  int age = 0, longest = 0;             // windows in this phase, and in the longest before it

  // It goes through phases, and has not been in this one for long enough to have a usual.
  bool is_unsettled() const { return longest > 0 && age < kMemory; }
  MSGPACK_DEFINE(shares, age, longest)
};

// An instance's busy time and load, over about kLearning windows.
struct Mean {
  Nanos busy = 0;
  std::int64_t load = 0;
  int windows = 0;  // that they are over so far

  int lags = 0;  // windows in a row in which it was mostly busy, and cost twice as much as its like
  std::int64_t cost() const { return scale(busy, 1'000'000, load); }
  MSGPACK_DEFINE(busy, load, windows, lags)
};

// One worker's use of one operator.
struct Instance {
  // Of its latest runs: picoseconds for a unit of work, thousandths of a unit in a run, and the longest run.
  std::int64_t cost = 0, size = 0;
  Nanos longest = 0;
  int age = 0;                  // windows since they ended
  std::int64_t load = 0;        // thousandths of a unit of work in a window, over about a step
  Nanos busy = 0, on_path = 0;  // in a window, over about a step
  Ratio debt = 0;               // windows of work that it has fallen behind its like
  Bias dearer, fuller;
  std::optional<Mean> mean;  // in a stage that is restless, or may soon be
  int slow_runs = 0;         // that have ended since it was last as quick as its like, up to kTrustAfter
  bool swamped = false;      // in this window it has far more to do than its like, be that a backlog or not

  bool gone = false;  // its worker has ended, so its load says nothing
  MSGPACK_DEFINE(cost, size, longest, age, load, busy, on_path, debt, dearer, fuller, mean, slow_runs)
};

struct Stage {
  FlatMap<WorkerId, Instance> instances;  // in a large job, only those that stand out
  // While the job was well: a typical instance's cost and size, all instances' busy time, and the longest run.
  std::int64_t usual_cost = 0, usual_size = 0;
  Nanos usual_busy = 0, usual_longest = 0;
  // Its cost and its runs' length when it was young. These do not follow a change that comes slowly.
  std::int64_t first_cost = 0;
  Nanos first_run = 0;
  // Its cost in its last turn, in a program whose phases recur; and whether the turn before had the same.
  std::int64_t turn_cost = 0;
  bool repeats = false;
  Ratio usual_share = 0;  // of the path
  Ratio cost_scatter = 0, load_scatter = 0;
  Ratio unrest = 0;         // how far a typical instance's cost moves against its like's from one window to the next
  Ratio usual_blocked = 0;  // the part of an instance's busy time in which it neither has a core nor waits for one
  Ratio first_visits = 0;   // the part of the job's time that visits took when it was young
  int usual_workers = 0;
  int lessons = 0, unseen = 0;  // windows
  bool counts_records = false;
  bool is_drained = false;           // a hot key has taken input from its other instances, in the incident that goes on
  bool has_its_share_again = false;  // and in this window they have it back
  bool restless = false;    // its instances change places so much, over many runs, that one window says nothing of them
  bool from_start = false;  // it ran in the job's first windows, and has no past yet
  int earlier_lessons = 0;  // from before the job's pace was last learnt afresh
  Retired retired;

  // A typical instance's, in the units of `Instance::load`.
  std::int64_t usual_load() const { return scale(usual_busy, 1'000'000, usual_cost * usual_workers); }
  // How many times dearer an instance may be, as they keep changing places.
  Ratio by_chance() const { return kOne + times(unrest, kMostCredit); }

  // Its instances have cost about the same for a while.
  bool has_even_costs() const { return lessons >= kTrustAfter && cost_scatter + unrest < kNotable - kOne; }
  const char* cost_measure() const { return counts_records ? "ns_per_record" : "ns_per_run"; }
  MSGPACK_DEFINE(instances, usual_cost, usual_busy, usual_longest, first_cost, first_run, usual_share, cost_scatter,
                 load_scatter, unrest, usual_workers, lessons, unseen, counts_records, from_start, turn_cost, repeats,
                 usual_blocked, first_visits, restless, is_drained, usual_size, retired, earlier_lessons)
};

struct LinkPast {
  Nanos delay = 0;  // as last timed
  int age = 0;      // windows since
  Nanos worst = 0;  // lately
  Nanos on_path = 0;
  Nanos usual = 0, first = 0;  // or 0, if it was like the other links then
  bool fitful = false;
  Nanos apparent = 0;  // its longest waking delay then, with no allowance for the clocks

  MSGPACK_DEFINE(delay, age, worst, on_path, usual, first, fitful, apparent)
};

// A suspect's sequential test.
struct Track {
  std::vector<std::pair<Ratio, Finding>> names;  // its descriptions by their votes, the winner first
  Ratio evidence = 0, doubt = 0, cost = 0;       // `cost` is the latest step's part of the job's time
  Ratio last_cost = 0, slowness = 0;             // when there was last evidence
  Ratio first_excess = 0;                        // the most in the job's first steps
  int quiet = 0, usual_quiet = 0;                // windows since then, and between two such
  bool accused = false;
  int age = 0;        // windows for which it has been, up to kLasting
  int borne_out = 0;  // windows that gave evidence, likewise
  int milder = 0;     // windows in a row that showed under half of the slowness that it is named for, likewise
  int with_signs = 0, without_signs = 0;  // windows whose vital signs showed its fault, and those at work since
  Ratio worst = 0;                        // its slowness in the former
  Ratio head_start = 0;  // the evidence that it has been spared for being unprecedented, and still owes

  const Finding& finding() const { return names.at(0).second; }
  MSGPACK_DEFINE(names, evidence, doubt, cost, last_cost, slowness, first_excess, quiet, usual_quiet, accused, age,
                 borne_out, milder, with_signs, without_signs, worst, head_start)
};

// What the job has lost under a finding.
struct Claim {
  Culprit culprit;
  std::vector<PieceId> pieces;
  Ratio lost = 0;           // windows
  int unnamed = 0;          // windows since it was last a finding
  int named = 0;            // windows for which it has been one, up to kLasting
  Ratio slowness = 0;       // its worst, if it is a machine that is slow for no measured cause
  bool witnessed = false;   // its operator has run in a window in which it was confirmed
  bool came_later = false;  // than the harm that the job still has

  bool is_confirmed() const { return lost >= kConfirmed; }
  MSGPACK_DEFINE(culprit, pieces, lost, unnamed, named, slowness, witnessed, came_later)
};

// The slow machines that were leads, and recovered before the job had lost time under them.
struct PassedLeads {
  int count = 0, since_last = 0;
  int longest = 0;  // windows
  Ratio slowness = 0;

  MSGPACK_DEFINE(count, since_last, longest, slowness)
};

struct RunnerUp {
  Ratio excess = 0, slowness = 0;
  PieceId witness{kNobody, kNobody};
  bool old_link = false;  // it has always been slow, and the path only comes and goes
  Sort sort = Sort::dearer_work;
  Ratio size = 0;

  MSGPACK_DEFINE(excess, slowness, witness, old_link, sort, size)
};

// The work that an incident has left done, and that was due meanwhile. gain.cpp explains it.
struct Shortfall {
  std::int64_t done = 0, due = 0;  // fading sums, up to the last output
  std::int64_t open = 0;           // due since then
  std::int64_t usual = 0;          // in a window, as the incident began
  int windows = 0, open_windows = 0;
  bool has_begun = false;  // there has been an output to count from

  MSGPACK_DEFINE(done, due, open, usual, windows, open_windows, has_begun)
};

struct Incident {
  WindowId began = 0;                // or 0 if there is none
  Finding finding;                   // its latest that named anything
  PieceId origin{kNobody, kNobody};  // where it was first seen in a machine
  int windows = 0, calm = 0;         // with it as the verdict, and since
  Nanos lost = 0;
  bool standing = false;
  bool faded = false;        // its last window did not bear it out
  bool unexplained = false;  // so was its last window
  Ratio pace = 0;            // the part of its speed that it has left the job, over its last few steps; or 0 if unknown
  int unnamed = 0;           // windows in a row in which it has been unexplained
  int unlike = 0;            // windows in a row in which its stage has been slow in another way
  Shortfall shortfall;
  int relapses = 0,
      last_calm = 0;  // times that it has come back since it was confirmed, and the windows before the last

  bool goes_on() const { return began != 0 && calm == 0; }
  MSGPACK_DEFINE(began, finding, origin, windows, calm, lost, standing, faded, unexplained, pace, unlike, unnamed,
                 shortfall, relapses, last_calm)
};

// A stop that passes by itself and names no machine, such as a checkpoint or the wait for the next batch.
struct Recess {
  int first = 0;               // the job's age when it first came, or 0
  int length = 0, so_far = 0;  // windows: the most of one that passed, and of the one that goes on
  std::string op;
  bool habitual = false;       // it returns about as often as it first took to come, so the job has always had it
  bool stalls = false;         // the first was a stall
  bool is_burst = false;       // the first slowed a stage, and stopped nothing
  bool halts = false;          // the first came to stop the whole job
  std::set<std::string> ops;   // that held up the first, and take little of the path at other times
  int in_ops = 0;              // windows in a row for which they have held the job up
  bool may_be_outage = false;  // in the first, workers stood in their ordinary work and were not seen to compute

  Ratio usual_input = 0;     // when the first began, if it is a lull
  bool of_a_worker = false;  // in the first, the job waited for one worker's chore
  MSGPACK_DEFINE(first, length, so_far, op, habitual, stalls, is_burst, halts, ops, in_ops, may_be_outage, usual_input,
                 of_a_worker)
};

// The sources' backlog, since it last stopped growing.
struct Climb {
  std::int64_t start = 0, peak = 0;
  int peaks = 0, since_peak = 0;  // windows
  int sources = 0;
  bool unread = true;      // they have read none of it
  std::int64_t batch = 0;  // by how much it last grew unread, before they took a batch

  bool is_rising() const { return peaks > kRateSteps && since_peak == 0; }
  bool is_next_batch() const { return unread && peak - start <= times(batch, kOverdue); }
  // It may be a first batch, or a source that hangs.
  bool is_in_doubt() const { return is_rising() && unread && !is_next_batch(); }
  MSGPACK_DEFINE(start, peak, peaks, since_peak, sources, unread, batch)
};

// The sources' backlog, over the lulls in its growth. A lull lasts from one peak until that is passed.
struct Waves {
  std::int64_t start = 0, peak = 0, low = 0;  // `low` is the least since the peak
  std::int64_t first = 0, trough = 0;         // the least in the first of the lulls that rose, and in the last
  int rises = 0;                              // lulls in a row that left more than the one before
  int lull = 0, since_peak = 0;               // windows: the longest lull, and the present one
  int windows = 0;                            // since the last lull
  std::int64_t read = 0;                      // likewise
  std::int64_t growth = 0;                    // in a window, between the last two
  int sources = 0;
  int length = 0;  // windows between the last two

  bool keeps_rising() const { return rises > 0 && low > trough && since_peak <= 2 * lull; }
  MSGPACK_DEFINE(start, peak, low, first, trough, rises, lull, since_peak, windows, read, growth, sources, length)
};

// What sources that read in batches leave unread after each, since that last stopped growing.
struct Leftover {
  std::int64_t start = 0, peak = 0;
  int peaks = 0, since_peak = 0;  // batches
  int sources = 0;
  std::int64_t batch = 0, reading = 0;  // records: in the last batch, and since
  int cycle = 0, since_batch = 0;       // windows: between the last two, and since

  MSGPACK_DEFINE(start, peak, peaks, since_peak, sources, batch, reading, cycle, since_batch)
};

// The lowest watermark of the sources that tell no backlog.
struct EventTime {
  std::int64_t mark_ms = 0, lost_ms = 0;
  int paced = 0, slipping = 0;  // windows in which it went at the clock's pace; and in a row in which it went slower

  MSGPACK_DEFINE(mark_ms, lost_ms, paced, slipping)
};

// What the sources give in a window, in a job where nothing tells how much more they could.
struct Supply {
  Ratio recent = 0;  // over a few steps
  Ratio usual = 0;   // the least that has lasted. It rises only over minutes, so the end of a surge is no fall
  int windows = 0, low_for = 0;
  Ratio unrest = 0;  // the most by which `recent` has lately strayed from that, as a part of the larger

  Ratio level = 0;        // `usual` follows any slow fall, but this only as far as the trough, and over minutes
  bool has_slid = false;  // a third below that
  Ratio trough = 0;       // the least in such a slide, or 0
  bool has_fallen() const { return low_for > 1 || has_slid; }
  MSGPACK_DEFINE(recent, usual, windows, low_for, unrest, level, has_slid, trough)
};

// How long the slowest worker takes to store its part of a checkpoint.
struct Uploads {
  Nanos usual = 0, open = 0;

  MSGPACK_DEFINE(usual, open)
};

// An elastic job's workers that have died in a row, with a new one beginning between each two.
struct Deaths {
  int count = 0;
  int gap = 0, since_last = 0;  // windows: the most between two, and since
  Ratio part = 0;               // of its workers, as a fading sum
  bool replaced = false;        // since the last

  MSGPACK_DEFINE(count, gap, since_last, part, replaced)
};

// As elastic.hpp explains.
struct ElasticPast {
  bool has_spread = false;  // over several processes
  bool idle = false;
  bool was_flat_out = false;                  // before it lost workers
  int size = 0, since_scaled = kMostLessons;  // its workers when their number last changed notably, and windows since
  std::map<WorkerId, Ratio> first_slowness;   // of each newcomer that was slow in its first steps

  MSGPACK_DEFINE(has_spread, idle, was_flat_out, size, since_scaled, first_slowness)
};

// As change_of_pace.hpp explains.
struct ChangeOfPace {
  int steps = 0;                           // for which one has been in doubt
  std::map<std::string, Series> in_doubt;  // the job's measures in those
  // Of one that has been learnt: the measure of throughput or none, its usual before, and the stage that was named.
  std::string rate;
  std::int64_t earlier = 0;
  std::string op;
  bool was_young = false;
  MSGPACK_DEFINE(steps, in_doubt, rate, earlier, op, was_young)
};

struct Past {
  int age = 0, lessons = 0;              // windows that were seen, and learnt from, up to a bound
  bool stopped = false, harmed = false;  // in the last window
  bool kept_up = false;
  Nanos usual_step = 0, path_step = 0, active = 0;
  std::vector<Member> members;
  Arrears arrears;
  JobPast job;
  PhasePast phase;
  std::map<std::string, Stage> stages;
  Nanos unlisted_busy = 0;  // the most that is usual for a stage that does not fit in `stages`
  std::set<std::string> fillers;
  FlatMap<PieceId, LinkPast> links;
  LinkPast unlisted_link;              // likewise
  std::array<Nanos, 2> usual_delay{};  // between hosts, and within one
  std::vector<Track> tracks;
  std::vector<RunnerUp> runners_up;          // the last window's suspects
  std::vector<std::vector<RunnerUp>> noise;  // what came and went in each window
  std::map<int, Nanos> pauses;               // the longest lately, of a few workers
  std::optional<Finding> root;               // of the last window's stall
  Ratio usual_crowding = 0;                  // the workers' time in the run queue, over their time on a core
  std::int64_t usual_read = 0;               // records in a window, by a source that tells its backlog
  int spells = 0, since_spell = 0;           // mild slownesses that passed by themselves, and windows since the last
  Recess recess;
  Climb climb;
  Leftover leftover;
  EventTime event_time;
  bool input_fell = false;  // and left the work uneven
  Uploads uploads;
  Incident incident;
  int since_end = kMostSlices;  // slices since a worker last ended
  int restarts = 0, since_restart = 0;
  bool broke = false;    // a worker has failed, and none has begun again since
  int failed_for = 0;    // windows for which that may yet bring the job down
  int failed = kNobody;  // the worker
  Culprit lost;          // the process that fell silent last
  std::string failure;   // or where a worker last failed
  WorkPast work;
  StallPast stall;
  std::vector<Claim> claims;
  Ratio unclaimed = 0;  // windows that the job has lately lost with no finding
  HarmPast harm;
  int usual_workers = 0;   // that had not ended, when the job was last well
  bool to_accept = false;  // an operator has accepted its pace while it stood still
  ElasticPast elastic;
  Supply supply;
  PassedLeads passed;
  SamplePast samples;
  Waves waves;
  std::vector<Recess> chores;  // further recesses, each in operators of its own
  Deaths deaths;
  Recess lull;  // in its input
  FlowPast flow;
  TcpPast tcp;
  PlannedPast planned;
  ChangeOfPace change_of_pace;
  SuspectsPast suspects;
  Retired retired;
  bool awaits_return = false;  // it has lost a worker, and no launch has begun all its workers since
  int longest_life = 0;        // in windows, between two of its `restarts`
  int since_rebirth = 0;       // of any worker, which need not have counted as a restart
  InputWaits input_waits;

  MSGPACK_DEFINE(age, lessons, stopped, harmed, kept_up, retired, usual_step, path_step, unlisted_busy, unlisted_link,
                 broke, active, members, arrears, job, phase, stages, fillers, links, usual_delay, tracks, runners_up,
                 noise, pauses, root, incident, restarts, since_restart, lost, failure, usual_read, climb, input_fell,
                 uploads, usual_crowding, retired, spells, since_spell, retired, recess, since_end, failed_for,
                 event_time, leftover, failed, work, stall, claims, unclaimed, harm, usual_workers, to_accept, elastic,
                 supply, passed, samples, waves, chores, deaths, lull, flow, tcp, planned, change_of_pace, suspects,
                 awaits_return, longest_life, since_rebirth, input_waits)
};

// After a break, nothing that was going on still is.
inline void break_off(Past& past) {
  past.stopped = false;
  past.arrears = {};
  past.job.forget_slices();
  past.flow.backlog = past.flow.queued = -1;
  past.flow.event_time_ms = 0;
  past.root.reset();
  for (Member& member : past.members)
    member.heard.gap = member.outputs.gap = member.input.gap = member.silent_slices = 0;
}

}  // namespace holdup::analysis
