// What may hold a job up, with the evidence for it.
#pragma once

#include <string>
#include <vector>

#include "analysis/numbers.hpp"
#include "base/units.hpp"

namespace holdup::analysis {

inline constexpr int kNobody = -1;
inline constexpr WorkerId kNoWitness = ~WorkerId{0};

struct Culprit {
  enum class Kind { slow_worker, skew, slow_link, slow_network, silent_worker, slow_operator, stalled, none, unknown };

  Kind kind = Kind::none;
  int worker = kNobody;  // or a link's sender
  int to = kNobody;
  std::string process, host;  // only when they are the culprit; `host` is also where a link between hosts starts
  std::string to_host;
  std::string op;  // only when it is the culprit

  auto operator<=>(const Culprit&) const = default;
};

// How far one window's evidence goes.
enum class Strength {
  none,
  fading,        // keeps an accusation, but starts none
  weak,          // must be seen in four windows of five
  fair,          // in three of four
  strong,        // in two in a row
  overwhelming,  // accuses at once
};

struct Evidence {
  std::string measure;
  std::int64_t value = 0, typical = 0;
  std::vector<std::int64_t> others;  // five quantiles, or none
  std::int64_t past = 0;             // 0 if unknown
};

// Sets `value` beside the values of its like.
Evidence compare(std::string measure, std::int64_t value, const std::vector<std::int64_t>& like);

struct Finding {
  Culprit culprit;
  Strength strength = Strength::none;
  // Where the culprit showed most: in one worker, or on one link.
  WorkerId witness = kNoWitness, witness_to = kNoWitness;
  std::string op;
  Ratio share = 0;
  Ratio excess = 0;  // the part of the path, waits for input aside, that would go if it were like the others
  Ratio gain = 0;    // by what factor the job would then speed up; 0 if unknown
  int like = 0;      // how many it was compared with
  int members = 0;   // the workers or links that it stands for
  std::vector<Evidence> evidence;
  Nanos run_pause = 0;  // the latest pause that fell inside a run, where no network can have caused it
  bool stale = false;   // it did nothing in this window by which to judge it afresh
  bool direction_unsure = false, both_ways = false;
  bool may_be_wider = false;  // the links that would tell are idle, or queues hide their delay
  bool fitful = false;        // only a message or two were late, on one link
  std::vector<int> cycle;
  std::vector<std::uint64_t> message;  // the channel and seq of one that never arrived, or nothing
};

}  // namespace holdup::analysis
