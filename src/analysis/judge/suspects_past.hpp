// What the list of suspects (../report/suspects/README.md) hands from one report to the next. The rules of past.hpp
// hold here too. Workers go by their numbers, so nothing needs renumbering.
#pragma once

#include <map>

#include "analysis/judge/finding.hpp"

namespace holdup::analysis {

// A report's fields for a place.
struct Whereabouts {
  std::int64_t worker = kNobody, from = kNobody, to = kNobody, partition = kNobody;
  std::string name, process, host, op, dependency, from_host, to_host;

  bool operator==(const Whereabouts&) const = default;
  MSGPACK_DEFINE(worker, from, to, partition, name, process, host, op, dependency, from_host, to_host)
};

struct RankedSuspect {
  std::string account;  // all changes with this name add to it
  Ratio evidence = 0;   // windows of the job's time, as a fading sum
  int windows = 0;      // since its first change
  int unseen = 0;       // windows since its latest, which the rest describe
  Whereabouts place;
  std::string text;
  Ratio excess = 0;
  bool silent = false;

  MSGPACK_DEFINE(account, evidence, windows, unseen, place, text, excess, silent)
};

// Of a process's threads, in a window.
struct UsualCores {
  Ratio crowding = 0;  // the part of the time in which they wanted a core that they had none
  Nanos cpu = 0;
  int lessons = 0;

  MSGPACK_DEFINE(crowding, cpu, lessons)
};

// Of the pair of hosts that does worst, in a window.
struct UsualTcp {
  Ratio sending = 0, loss = 0;
  int lessons = 0;

  MSGPACK_DEFINE(sending, loss, lessons)
};

struct SuspectsPast {
  std::vector<RankedSuspect> ranked;
  std::map<std::string, UsualCores> cores;  // in a large job, only of the processes that are usually most crowded
  UsualTcp tcp;
  std::map<std::uint32_t, Ratio> troubled_pairs;  // fading sums, by the keys of pairs_of_hosts

  MSGPACK_DEFINE(ranked, cores, tcp, troubled_pairs)
};

}  // namespace holdup::analysis
