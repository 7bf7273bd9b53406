// What is known of each link's delay. Only a message that wakes its receiver shows it for sure, so the table also draws
// on receivers that poll, and on slow links that were measured in earlier windows and have not been since.
#pragma once

#include <functional>
#include <span>

#include "analysis/judge/workload.hpp"

namespace holdup::analysis {

// A slow link's delay is several times the usual, and longer by more than a thread takes to wake.
constexpr bool is_slow(Nanos delay, Nanos usual) { return delay >= 5 * usual && delay >= usual + 300 * kMicrosecond; }

// One or two of its waking messages took very long, and others were quick.
bool held_a_few(const LinkDelays& delays);

struct Link {
  enum class Basis {
    queued,      // `delay` is only an upper bound, as it may be time in the receiver's queue
    remembered,  // from an earlier window
    polled,      // the least delay to a receiver that never waits, but has time to spare
    awaited,     // the same, where the receiver was seen to do background work until a message came on this link
    woken,       // the geometric mean of the waking receives
  };

  WorkerId from = 0, to = 0;
  int from_host = kNobody, to_host = kNobody;  // the lowest worker on each, if it has a name
  bool local = false;                          // both ends are on one host
  bool sampled = false;
  bool certain = false;         // the clocks cannot have made its delay
  bool bounded = true;          // if not, the search gave up on its sends, and `delay` is no upper bound
  bool left_for_later = false;  // its receiver waited about as long for another link
  bool fitful = false;          // as `held_a_few`
  Basis basis = Basis::queued;
  std::int64_t messages = 0;
  Nanos delay = 0;
  Nanos least = 0;    // of all its messages
  Nanos longest = 0;  // of the waking receives
  Nanos waited = 0;   // for which the receiver waited while a message was on it

  Nanos blur = 0;  // a delay up to this may be the receiver's own
  int needed = 0;  // as in SlowLink

  bool measured() const { return basis != Basis::queued; }
  bool quicker_than(Nanos limit) const { return bounded && delay < limit; }
  bool slower_than(Nanos usual) const { return is_slow(delay, usual) && delay > blur; }
  bool fresh() const { return basis > Basis::remembered; }
};

// The correction of a clock at either end moved, within the window, by enough to have made most of its delay.
bool spans_a_clock_step(const Case& now, const Link& link);

// No busy machine makes a delay this long, time after time.
inline constexpr Nanos kLeastGrossDelay = 10 * kMillisecond;

// The delays of healthy links.
struct UsualDelays {
  UsualDelays(const Case& now, const Workload& load, std::span<const Link> links);

  Nanos like(const Link& link) const { return link.local ? local : remote; }
  bool exceeded_by(const Link& link) const { return link.slower_than(like(link)); }

  Nanos local = 0, remote = 0;
};

// The delays of the links within a host, or between hosts, but for those `left_out`. Failing those, of any links, now
// or earlier.
std::vector<Nanos> like_delays(const Case& now, const Workload& load, std::span<const Link> links, bool local,
                               const std::function<bool(const Link&)>& left_out = {});

// Numbers the hosts, so that links can be compared without their names.
class LinkMaker {
 public:
  explicit LinkMaker(const Case& now);
  // With no delays.
  Link operator()(WorkerId from, WorkerId to) const;

 private:
  std::vector<int> hosts_;
  std::uint32_t limit_;
};

// In order of sender, then receiver. Messages to oneself are left out.
std::vector<Link> tabulate_links(const Case& now, const Workload& load);

// In such a table; or null.
const Link* find_link(std::span<const Link> links, WorkerId from, WorkerId to);

// Updates the usual delays and the slow links that the next window starts from.
void remember_links(const Case& now, const std::vector<Link>& links, History& next);

// Updates which workers have several links, given the next tracks.
void remember_fans(const Case& now, const std::vector<Link>& links, History& next);

// For each worker, the longest that it took to wake while messages from several senders lay waiting; or 0.
std::vector<Nanos> find_deaf_spells(const Case& now);

}  // namespace holdup::analysis
