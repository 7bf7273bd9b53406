// A source that waits for a broker is either short of input or slow to get it. Only its backlog tells which.
//
// A source may also wait for a database, with a record in hand. If it tells its backlog itself, it tells no more
// meanwhile, so that wait says nothing of its input.
#pragma once

#include <map>
#include <optional>

#include "analysis/window/observation.hpp"

namespace holdup::analysis {

// The records of the runs that it finished in the window, in the operator that had most.
std::int64_t records_read(const WorkerFacts& source);
// Whether it tells its backlog, and has next to none. A source usually reads `usual_read` records in a window.
bool has_caught_up(const WorkerFacts& source, std::int64_t usual_read);
// Whether its signs go on while it waits, as they do where an engine's sampler tells them. Its backlog is then current.
bool is_watched(const WorkerFacts& source);

// Where the sources that tell a backlog wait for input. One that has caught up must do so somewhere: in its plain waits
// if it has any, and otherwise in the longest of its outside waits. Each window is a vote.
class InputWaits {
 public:
  void learn(const Observation& seen, std::int64_t usual_read);
  // An outside wait is a fetch unless its source is known to get its input elsewhere. That of a watched source may
  // pass for one, as its backlog will show if it is not.
  bool is_fetch(const WorkerFacts& source, const std::string& op) const;

 private:
  using Votes = std::map<std::string, int>;

  void vote(const Observation& seen, const WorkerFacts& source, std::int64_t usual_read, Votes& votes) const;
  int lead_of(const std::string& op) const;

  Votes leads_;  // by outside wait; or, for a source's plain waits, by the operator that counts its records

 public:
  MSGPACK_DEFINE(leads_)
};

// The window with the fetches of each source that has caught up as waits for input; or nothing if it has none.
std::optional<Observation> with_fetches_as_input(const Observation& original, const InputWaits& waits,
                                                 std::int64_t usual_read);

}  // namespace holdup::analysis
