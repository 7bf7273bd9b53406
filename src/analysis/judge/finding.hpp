// What may hold a job up, with the evidence for it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "analysis/numbers.hpp"
#include "base/pack.hpp"
#include "base/units.hpp"

namespace holdup::analysis {

inline constexpr int kNobody = -1;

// clang-format off
enum class Trouble { slow_worker, skew, slow_link, slow_network, silent_worker, slow_operator, stalled, starved,
                     slow_dependency, restarting, unexplained };
enum class Cause { unknown, cpu_contention, cpu_quota, slow_core, blocked, memory, paused, garbage_collection, stuck,
                   more_work, latency, bandwidth, packet_loss };
// As unprecedented.hpp explains.
enum class Sort { dearer_work, pause, load, delay, late_messages };
// clang-format on

}  // namespace holdup::analysis

MSGPACK_ADD_ENUM(holdup::analysis::Trouble);
MSGPACK_ADD_ENUM(holdup::analysis::Cause);
MSGPACK_ADD_ENUM(holdup::analysis::Sort);

namespace holdup::analysis {

// Only what names the culprit is set.
struct Culprit {
  Trouble kind = Trouble::unexplained;
  int worker = kNobody;  // or a link's sender
  int to = kNobody;
  std::string process, host;  // `host` is also where a link between hosts starts
  std::string to_host;
  std::string op;
  bool by_design = false;  // the stage has always set the job's pace
  std::int64_t partition = kNobody;

  bool is_link() const { return to != kNobody || !to_host.empty(); }
  bool in_network() const { return kind == Trouble::slow_link || kind == Trouble::slow_network; }
  bool is_everywhere() const { return kind == Trouble::slow_network && worker == kNobody && host.empty(); }
  // Whether it names a machine, or a part of one.
  bool is_accused() const { return (kind <= Trouble::silent_worker || kind == Trouble::slow_dependency) && op.empty(); }
  bool operator==(const Culprit&) const = default;
  MSGPACK_DEFINE(kind, worker, to, process, host, to_host, op, by_design, partition)
};

struct Evidence {
  std::string measure;
  std::int64_t value = 0, typical = 0;
  std::vector<std::int64_t> others;  // five quantiles, or none
  std::int64_t past = 0;             // 0 if unknown
  int like = 0;                      // how many it was compared with

  // Costs and loads may differ greatly and yet be under one, so their figures are kept in thousandths.
  bool in_thousandths() const { return measure.starts_with("ns_") || measure == "records" || measure == "runs"; }
  MSGPACK_DEFINE(measure, value, typical, others, past, like)
};

// A worker's work, as `{worker, kNobody}`; or a link.
using PieceId = std::pair<int, int>;

struct Clues;

struct Finding {
  Culprit culprit;
  PieceId witness{kNobody, kNobody};  // where it shows most
  std::string op;                     // the witness's
  Evidence evidence;
  std::vector<PieceId> pieces;  // the worst of those that it stands for
  int members = 0;              // how many there are in all
  // The part of the job's time that would go if it were as expected; how much of that it lacked in the job's recent
  // past, and when the job began; and the new part if the walk has missed it.
  Ratio excess = 0, fresh = 0, since_start = 0, off_path = 0;
  Ratio next_in_line = 0;    // the excess of mild suspects on other machines, which would take a mild one's place
  Ratio rival = 0;           // the largest new excess of any suspect, which has first claim to the job's harm
  Ratio slowness = 0;        // the logarithm of how much longer than expected it takes
  bool confirmed = false;    // the job has measurably lost time under it; otherwise it is a lead
  Ratio cost = 0;            // the part of this window that its test puts down to it
  bool guessed = false;      // no wait says that it is for this, so it can only be a lead
  bool certain = false;      // it is the root of waits that are overdue, and needs no test
  bool fitful = false;       // only some of a link's messages are late
  bool warming = false;      // its worker has been slow since it began, a moment ago
  bool may_pass = false;     // it is not yet known to be more than one of the slow spells that machines have
  bool computes = false;     // the time that it lost went on a core that is not slow
  bool unlike_work = false;  // its runs may differ from those that they are set beside (same_work.hpp)
  bool left_tasks = false;   // it is so slow that its like have taken over most of its tasks
  bool by_signs = false;     // its process's vital signs measure its slowness (machines.hpp)
  bool own_rival = false;    // its process has more of the job's threads at work than it has cores
  bool has_lapsed = false;   // the latest windows have not shown it (sequential_test.hpp)
  bool direction_unsure = false, both_ways = false;
  Cause cause = Cause::unknown;
  Ratio cause_part = 0;  // of the witness's time, that the vital sign took
  int cause_votes = 0;   // by how many windows that cause leads any other, up to kRateSteps
  std::string frame;
  std::string grew_in;  // the operator upstream from which a stage gets more work
  std::vector<int> cycle;
  std::vector<std::uint64_t> detail;   // a lost message's channel and seq; or a collective's group
  std::shared_ptr<const Clues> clues;  // or null; they are for this window's report alone

  // The part of its excess that the job would gain without it.
  Ratio own_part() const { return kOne - std::min(kOne, ratio(next_in_line, excess + 1)); }
  bool is_fitful() const { return fitful || evidence.measure == "pause_us"; }
  // It has come so slowly that it took the job's usual along, and so leaves no symptom.
  bool has_crept() const { return fresh == 0 && 2 * since_start >= excess && !culprit.is_accused(); }
  // It is a stage that has lost workers.
  bool has_shrunk() const { return evidence.measure == "workers"; }
  bool overlaps(const Finding& other) const {
    return culprit == other.culprit || std::ranges::find_first_of(pieces, other.pieces) != pieces.end();
  }
  MSGPACK_DEFINE(culprit, witness, op, evidence, pieces, members, excess, fresh, since_start, off_path, slowness,
                 certain, direction_unsure, both_ways, fitful, cause, cause_part, frame, grew_in, cycle, detail,
                 confirmed, guessed, warming, computes, unlike_work, cause_votes, left_tasks, by_signs, own_rival)
};

// The root of waits that have lasted so long.
Finding root_of_waits(Trouble kind, int worker, int to, Nanos waited);

// Whether it has mostly been so since the job began.
inline bool is_standing(const Finding& finding) { return 2 * finding.since_start < finding.excess; }

}  // namespace holdup::analysis
