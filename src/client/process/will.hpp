// What a job handle leaves for its witness (witness.hpp) to tell the cluster, should SIGTERM kill the process.
//
// A will is made some time before the death, so its statements must claim nothing that could have changed since. They
// close only the window of the death, and in it they list every worker that may have been running.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "wire/network.hpp"
#include "wire/statement.hpp"

namespace holdup::client {

class Source;

struct Will {
  std::string job;
  std::vector<wire::Address> peers;
  std::string credentials;  // a directory, or empty
  Nanos made_at = 0;        // in cluster time
  Nanos made_at_uptime = 0;
  WindowId owed_from = 0;      // the oldest window whose watermark was not acknowledged
  wire::Statement goodbye;     // as after a failure at that moment
  std::uint64_t openings = 0;  // it has the lives of so many of the handle's openings of workers

  // Fills in the goodbye, and the times that go with it.
  void speak_for(Source source, Nanos present);
  // For a stop at this uptime, before which these workers were opened that the will does not know of.
  std::vector<wire::Statement> statements(Nanos uptime, const std::set<WorkerId>& opened_since) const;

  MSGPACK_DEFINE(job, peers, credentials, made_at, made_at_uptime, owed_from, goodbye, openings)
};

// By a clock that all of a machine's processes share, and that nobody sets.
Nanos machine_uptime();

}  // namespace holdup::client
