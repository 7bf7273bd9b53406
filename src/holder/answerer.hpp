#pragma once

#include <list>

#include "holder/canvasser.hpp"
#include "holder/exchange.hpp"
#include "holder/slice_cache.hpp"

namespace holdup::holder {

// Answers the engine's questions about slices. Questions wait in one queue, those of the earliest window first, until
// there is memory for them. So a backlog makes the queue longer, and changes nothing about what an answer costs.
// Questions about the present, which early answers put ahead of a backlog, rank with those of the earliest window.
//
// No peer holds all of a split job's slice. The one that is asked is its *walker*. It has surveys, look-ups and audits
// canvassed. For other questions it starts with no segment, and pulls those that the engine says it lacks.
class Answerer {
 public:
  Answerer(cluster::Context& context, Exchange& exchange);

  wire::Task<cluster::Ask::Reply> answer(cluster::Ask request);
  // Whether the slice is in memory, or has been asked about.
  bool knows(const cluster::Ask& request) const;

 private:
  using Id = SliceCache::Id;
  using Outcome = wire::Outcome<cluster::Ask::Reply>;
  struct Question {
    cluster::Ask request;
    Id id;
    std::size_t peak_bytes = 0;  // as in SliceCache::Need
    Nanos asked_at = 0;
    std::shared_ptr<const Layout> layout;  // null if the slice is loaded whole
    std::vector<WorkerId> lacking;         // in order; their segments are to be pulled next
    int pulls = 0;
    WindowId turn = 0;
    std::size_t least_bytes = 0;  // what it is given after outgrowing less
    bool started = false;
    wire::Promise<Outcome> outcome;
  };
  using Queue = std::list<Question>;

  // Starts, or settles, every question that need not wait. Those of large slices are looked at only `with_large`.
  void dispatch(bool with_large);
  void start_waiting(bool with_large);
  // Whether the question needed no work, and has left the queue.
  bool settle_at_once(Queue::iterator question);
  void settle(Queue::iterator question, Outcome outcome);
  wire::Task<> work_on(Queue::iterator question, SliceCache::Entry& entry);
  wire::Task<> load(const Question& question, SliceCache::Entry& entry);
  static void plan_pull(Question& question, SliceCache::Entry& entry, std::vector<WorkerId> lacking);
  wire::Task<> pull(Question& question, SliceCache::Entry& entry);
  wire::Task<> put(const cluster::Ask& request, SliceCache::Entry& entry);
  // After an answer has outgrown its allowance. It is tried again with more memory, until there is no more.
  void allow_more(Question& question, SliceCache::Entry& entry);
  wire::Task<> review_periodically();

  cluster::Context& context_;
  Exchange& exchange_;
  SliceCache cache_;
  Layouts layouts_;
  Canvasser canvasser_;
  Queue queue_;
  bool dispatching_ = false;
  std::optional<bool> next_round_;  // its `with_large`
  // When each slice was begun that is being loaded, or decoded for its first question.
  std::map<StreamId, std::multiset<Nanos>> surveys_;
  std::multiset<Nanos> pulls_;  // likewise, as one that waits for a hung disk must make this peer slow too
  Nanos awake_for_ = 0;         // their clock, which leaves out pauses: one pause does not make a peer slow
  wire::Scope scope_;
};

}  // namespace holdup::holder
