// The little of a report that timelines, incidents and metrics need.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "api/http.hpp"
#include "api/standing.hpp"
#include "base/fate.hpp"
#include "base/pack.hpp"
#include "base/units.hpp"

namespace holdup::store {
struct Published;
}

namespace holdup::api {

inline constexpr std::array<std::string_view, 13> kVerdictKinds{
    "none",          "unknown",       "slow_worker", "skew",    "slow_link",       "slow_network",
    "silent_worker", "slow_operator", "stalled",     "starved", "slow_dependency", "restarting",
    "unexplained"};
inline constexpr std::array<std::string_view, 4> kHealthStates{"fine", "slower", "stopped", "unknown"};
inline constexpr std::array<std::string_view, 7> kPathKinds{"run",   "message", "buffered", "collective",
                                                            "input", "unknown", "other"};

constexpr bool is_finding(std::string_view kind) { return kind != "none" && kind != "unknown"; }

// What a finding names, such as "worker 37" or "link 3 -> 4". It stays the same for as long as the culprit does.
std::string culprit(const Json& verdict);

struct Health {
  std::string state;                                          // empty before engine 4
  float throughput = -1, latency = -1, since_output_ms = -1;  // negative if the report has none
  bool keeps_up = false;                                      // it is slower, but does all that it is given
  bool may_be_routine = false;                                // its stop may be a first checkpoint
  bool loses_checkpoints = false;                             // they keep failing, whatever its pace
  float failed_checkpoints = 0;

  bool is_bad() const { return state == "slower" || state == "stopped"; }
  MSGPACK_DEFINE(state, throughput, latency, since_output_ms, keeps_up, may_be_routine, loses_checkpoints,
                 failed_checkpoints)
};

struct OperatorFigures {
  static constexpr std::size_t kMost = 8;  // of a job, those with the largest shares

  std::string op;
  double share = 0, busy = 0;
  double records = -1, ns_per_record = -1;  // negative if it counts none
};

// Saved summaries may lack the later fields, so add new ones at the end.
struct Summary {
  WindowId window = 0;
  std::uint32_t generation = 0;
  std::uint32_t workers = 0, missing = 0;
  std::uint64_t events = 0;
  bool complete = false;
  std::array<float, kPathKinds.size()> shares{};
  std::string kind;
  // For a finding only.
  float share = 0;
  std::string culprit;
  std::string verdict;  // JSON

  Health health;
  bool is_silent = false;  // nothing came from any worker, and they have not all ended
  Fate fate = Fate::none;
  bool is_unseen = false;                            // it lacks events because the cluster was away
  bool is_stuck = false;                             // a worker is confirmed to be, and no objective is timing that
  bool is_terminated = false, has_vanished = false;  // as its fate says, which a summary of 0.6.0 lacks
  // For a finding of engine 4 or later.
  std::string incident;
  bool standing = false;
  float excess = 0;
  std::int64_t lost_ms = -1;    // negative if it does not say
  std::vector<Summary> second;  // this report as its second finding sees it, if there is one
  bool restart_helps = false;

  bool tells_of_missed = false;  // events of earlier windows
  bool is_lead = false;          // its finding is not confirmed. Engines before 6 had no leads

  std::vector<OperatorFigures> operators;  // not saved, as only the latest report's are wanted
  std::string job_version;
  std::string change;  // the kind of one that took place in this window
  Standing against;

  // Whether it has a finding that has not been so since the job began.
  bool has_fault() const { return (is_finding(kind) && !standing) || (!second.empty() && second[0].has_fault()); }
  // Whether the job is down after a failure.
  bool has_failed() const { return kind == "restarting" && health.state == "stopped" && !is_meant(fate); }
  // The culprit's; empty if it has none, or the machine may not be at fault.
  std::string host() const;

  MSGPACK_DEFINE(window, generation, workers, missing, events, complete, shares, kind, share, culprit, verdict, health,
                 is_silent, incident, standing, excess, lost_ms, second, restart_helps, tells_of_missed, is_lead,
                 is_terminated, job_version, change, has_vanished, against, fate, is_stuck, is_unseen)
};

// Throws if `report` is not one.
Summary summarize(const std::string& report);
Summary summarize(const store::Published& report);
// For one that was saved.
Summary with_fate(Summary summary);

}  // namespace holdup::api
