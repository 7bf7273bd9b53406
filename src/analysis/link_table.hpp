// What is known of each link's delay. Only a message that wakes its receiver shows it for sure, so the table also draws
// on receivers that poll, and on slow links that were measured in earlier windows and have not been since.
#pragma once

#include "analysis/workload.hpp"

namespace holdup::analysis {

struct Link {
  enum class Basis {
    queued,      // `delay` is only an upper bound, as it may be time in the receiver's queue
    remembered,  // from an earlier window
    polled,      // the least delay to a receiver that never waits, but has time to spare
    woken,       // the geometric mean of the waking receives
  };

  WorkerId from = 0, to = 0;
  bool local = false;  // both ends are on one host
  bool sampled = false;
  Basis basis = Basis::queued;
  std::int64_t messages = 0;
  Nanos delay = 0;
  Nanos longest = 0;                  // of the waking receives
  Nanos waited = 0, waited_most = 0;  // for which the receiver waited while a message was on it

  bool measured() const { return basis != Basis::queued; }
  bool fresh() const { return basis > Basis::remembered; }
};

// A slow link's delay is several times the usual, and longer by more than a thread takes to wake.
constexpr bool is_slow(Nanos delay, Nanos usual) { return delay >= 5 * usual && delay >= usual + 300 * kMicrosecond; }

// In order of sender, then receiver. Messages to oneself are left out.
std::vector<Link> tabulate_links(const Case& now, const Workload& load);

// Updates the usual delays and the slow links that the next window starts from.
void remember_links(const Case& now, const std::vector<Link>& links, History& next);

// For each worker, the longest that it took to wake while messages from several senders lay waiting; or 0.
std::vector<Nanos> find_deaf_spells(const Case& now);

}  // namespace holdup::analysis
