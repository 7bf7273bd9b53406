// What each report hands to the next. It is bounded, and holds no time, window number or job name, so the same events
// give the same history whenever they are played.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "analysis/judge/finding.hpp"
#include "analysis/window/observation.hpp"

namespace holdup::analysis {

// One letter for each worker, in `History::lives`.
enum class Life : char { unborn = 'u', alive = 'a', marking = 'm', ended = 'e' };

// One letter for each worker, in `History::voices`: whether others receive its messages. It stands still while the
// worker is silent, so it tells what was usual before.
enum class Voice : char {
  none = '-',
  rare = 'r',
  lately = 'l',   // in the last window
  regular = 'R',  // in the last two
  unseen = 'U',   // while it was silent, so only its telemetry had stopped
};

// Bits: whether a worker has several sampled links out, and in.
inline constexpr int kFansOut = 1, kFansIn = 2;

// A culprit against which there was evidence lately.
struct Track {
  Finding finding;        // the latest
  std::string strengths;  // a digit for each recent window, the latest last
  int windows = 0;        // for how many in a row it has been a finding
  bool accused = false;   // ever
  int unseen = 0;         // for how many its evidence has been stale
  int lasted = 0;         // for how many there has been evidence, since it last vanished
  Ratio depth = 0;        // the most by which it was slower than its like in those

  static char digit(Strength strength) { return static_cast<char>('0' + static_cast<int>(strength)); }
  // In how many of the last `span` windows the evidence was at least this strong.
  std::ptrdiff_t count(std::size_t span, Strength strength) const {
    return std::count_if(strengths.end() - std::min(span, strengths.size()), strengths.end(),
                         [&](char c) { return c >= digit(strength); });
  }
};

// How one operator usually behaves.
struct Habit {
  std::int64_t cost = 0;  // picoseconds for a record, or for a run if it counts none
  Nanos longest_run = 0;  // of a typical instance in a window
  Ratio busy = 0;         // the part of a window that it spends there
  std::int64_t work = 0;  // of all instances in a window, as in Instance
  Ratio fullest = 0;      // the most work of any instance, over a typical one's
  bool counts_records = false;
  int instances = 0;
  int windows = 0;  // that this rests on, up to a few
};

// Of a run: the time for a unit of work, or the units that it holds.
enum class Trait { cost, size };

// The standard deviation of the logarithm of one operator's single runs. It begins as a cautious guess.
struct Scatter {
  Ratio cost = percent(20), size = percent(20);
  int samples = 3;  // that this rests on, up to a few hundred

  Ratio of(Trait trait) const { return trait == Trait::cost ? cost : size; }
};

// An instance whose runs have lately exceeded its like's.
struct Lead {
  std::string op;
  WorkerId worker = 0;
  Trait trait = Trait::cost;
  Ratio odds = 0;   // the logarithm of those against chance
  Ratio level = 0;  // by how much, roughly
  int unseen = 0;   // windows since it last finished a run
};

// Sums that fade, for each worker. Times are in microseconds.
struct PooledOp {
  std::vector<std::int64_t> time, records, runs;
};

// Several windows of a job whose runs are too long for one window to compare them.
struct Pool {
  std::map<std::string, PooledOp> ops;
  std::vector<Ratio> shares, busy;
  Ratio windows = 0;  // how many the sums hold
};

struct SlowLink {
  WorkerId from = 0, to = 0;
  Nanos delay = 0;
  bool steady = false;    // if not, only a message or two were late, as when a fault has just begun
  int unseen = 0;         // windows since it last carried a message
  int needed = 0;         // for how many more measurements it counts as on the way to an output
  bool all_slow = false;  // even its quickest message was
};

struct History {
  int age = 0;                   // the windows that this rests on, up to a few
  int at_work = 0;               // the same, since the job began its real work
  std::int64_t most_events = 0;  // in any window
  std::string lives, voices;
  std::string quiet, usual_quiet;  // as in Member, a character for each worker from '0' up, less the trailing 0s
  std::string fans;  // the same, of kFansOut and kFansIn, from the last window in which no link was a suspect
  std::map<WorkerId, std::uint32_t> shared;  // how many incarnations are alive, where that is more than one
  std::vector<WorkerId> crews;
  Arrears arrears;
  std::vector<Track> tracks;
  std::map<WorkerId, std::string> recovering;  // accused lately, in this operator, and busy ever since
  std::map<WorkerId, Ratio> debts;             // how many windows of work it has fallen behind its like
  bool backlogged = false;  // a whole stage slowed, and some workers have been clearing their backlogs ever since
  std::map<WorkerId, Nanos> pauses;  // the longest lately, fading, for one worker of each of a few processes
  std::map<WorkerId, Ratio> spells;  // the same, of how much slower than its like it was for a while
  std::vector<SlowLink> slow_links;
  std::vector<Nanos> usual_delays;  // quantiles
  Nanos usual_remote = 0;           // the median delay between hosts, from before they became slow
  std::map<std::string, Habit> habits;
  std::map<std::string, Scatter> scatters;
  std::vector<Lead> leads;
  std::set<std::string> fillers;  // the operators with which workers fill their waits
  Pool pool;
  Nanos step = 0;  // roughly, in a job whose runs are long; otherwise 0
  // In a usual window.
  std::int64_t outputs = 0;
  Nanos busy = 0;
  bool paced = false;  // no worker was flat out

  Ratio debt_of(WorkerId worker) const { return debts.contains(worker) ? debts.at(worker) : 0; }
  bool has_fan(WorkerId worker, int fan) const { return worker < fans.size() && ((fans[worker] - '0') & fan) != 0; }
  // Or null.
  const Track* track_of(const Culprit& culprit) const {
    const auto track = std::ranges::find(tracks, culprit, [](const Track& t) { return t.finding.culprit; });
    return track == tracks.end() ? nullptr : &*track;
  }
  bool accuses(const Culprit& culprit) const {
    const Track* track = track_of(culprit);
    return track != nullptr && track->windows > 0;
  }
  // For how many windows something may go unobserved before it is forgotten.
  int patience() const { return static_cast<int>(3 + std::min(3 * step / kWindowLength, Nanos{120})); }
};

// What is read of the previous report.
struct Precedent {
  std::string digest;
  History history;  // only `lives` survives a gap in the windows, and nothing survives a new generation
  std::vector<segment::Names> names;
};

// Throws Error if `report` is neither empty nor a report. One of another engine passes on only its digest and names.
Precedent read_precedent(std::string_view report, const WindowSpec& spec);

nlohmann::ordered_json to_state(const History& history);

}  // namespace holdup::analysis
