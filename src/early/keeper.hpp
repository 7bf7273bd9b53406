// Keeps the early chains of this peer's jobs, and fetches any job's early answer for a reader.
//
// Each result needs the last, so a job's chain stays on one peer: the first in its line that is not slow or away. Peers
// may disagree about who that is. Two chains are then kept for a while, which is harmless, and a reader gets the later
// result. A chain lives only in memory, and a successor starts from the latest report.
//
// There may be thousands of grouped jobs (wire/placement.hpp), so one has a chain only while somebody asks about it.
// Such a job is small, and the first readers can wait for its chain to be built.
//
// Early work slows the work on a backlog. So a chain that leads follows the present only while somebody asks about its
// job, or that looks harmed. Other jobs get a look now and then, which goes after such work. Unless
// somebody asks, neither is done for a backlog that is clearing slowly, as it might then never clear.
#pragma once

#include <deque>

#include "early/chain.hpp"

namespace holdup::early {

class Keeper {
 public:
  // Unless it is `enabled`, it keeps no chains and gives no answers.
  Keeper(cluster::Context& context, assembler::Gate& gate, cluster::Bodies& bodies, bool enabled, OnPresent on_present);

  // One line of JSON, without the newline; empty unless there is one to show of a window `after` this one.
  wire::Task<std::string> answer(std::string job, WindowId after);

 private:
  struct Kept {
    Chain chain;
    bool busy = false;  // it is queued or advancing
    Nanos watched_from = 0, watched_until = 0;
    Nanos harmed_until = 0, next_look_at = 0;  // while its chain leads
    // Whether its backlog was lately clearing so quickly that work which nobody has asked for can be spared.
    bool has_slack = false;
    WindowId timed_head = 0;
    Nanos timed_at = 0;
  };
  struct Queue {
    int most_workers = 0, workers = 0;
    std::deque<Kept*> waiting;
  };

  // The first few peers in the line of a stream that answer their pings.
  std::vector<wire::Address> line_of(StreamId stream) const;
  bool keeps(StreamId stream) const;
  wire::Task<> schedule();
  bool is_grouped(StreamId stream) const;
  Kept& keep(const std::string& job);
  void time_backlog(Kept& kept, WindowId head) const;
  bool is_followed(const Kept& kept) const;
  bool is_due(Kept& kept);
  void advance_if_due(Kept& kept);
  void tell_of_harm();
  void advance_due_chains();
  wire::Task<> work(Queue& queue);
  wire::Task<Glimpse::Reply> glimpse(Glimpse request);
  wire::Task<ListHeard::Reply> list_heard(ListHeard request);

  cluster::Context& context_;
  assembler::Gate& gate_;
  cluster::Bodies& bodies_;
  bool enabled_;
  OnPresent on_present_;
  std::map<std::string, Kept> kept_;
  Queue followed_, looks_;
  wire::Scope scope_;
};

}  // namespace holdup::early
