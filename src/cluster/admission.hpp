#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/pack.hpp"
#include "base/units.hpp"
#include "wire/network.hpp"

namespace holdup::cluster {

// Asks for a place in the cluster (assembler/admission_control.hpp).
struct Admit : wire::PeerRequest<102> {
  std::string job;
  std::uint32_t workers = 0;    // 0 if it is elastic
  WindowId from = 0;            // the first window that it has events of
  WindowId now = 0;             // which the peer that decides may not know
  bool was_refused = false;     // perhaps by another cell
  std::uint32_t processes = 1;  // about so many ask for it
  MSGPACK_DEFINE(job, workers, from, now, was_refused, processes)

  struct Reply {
    bool admitted = false;
    WindowId earliest = 0;  // if it is: the job may have no window before this one
    std::string reason;     // if it is not
    bool waits = false;     // for room
    bool lasting = false;   // it has waited for seconds
    Nanos turn_in = 0;      // as in a hello's reply
    MSGPACK_DEFINE(admitted, earliest, reason, waits, lasting, turn_in)
  };

  // A library prints each wording once, so this has no figures.
  static Reply refusal() {
    return {.reason =
                "the cluster is full, so it has refused this job and takes none of its events. The job will be "
                "admitted once there is room; see `holdup status`",
            .waits = true,
            .lasting = true};
  }
  // The answer while nothing can be decided. A library that is not told to wait asks again ten times a second, so a
  // crowd of refused jobs would keep peers slow that had been so for a moment.
  Reply put_off(std::string reason) const { return was_refused ? refusal() : Reply{.reason = std::move(reason)}; }
};

// What a peer can tell of the cluster's room for jobs.
struct Admission {
  std::optional<std::size_t> room;       // for jobs of eight workers, if that has been measured
  std::string reason;                    // why jobs are refused, in words that follow "because"
  std::map<std::string, Nanos> refused;  // the jobs that are, and for how long each has been
};

}  // namespace holdup::cluster
