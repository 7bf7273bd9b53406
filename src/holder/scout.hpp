#pragma once

#include <map>
#include <set>

#include "holder/answerer.hpp"

namespace holdup::holder {

// Surveys slices before the question comes, in the order of their reports. A report then
// waits for little more than its last slice, and behind a backlog the next window is ready when its turn comes.
// The work is wasted if another holder is asked after all, or the slice is sealed with other segments.
class Scout {
 public:
  Scout(cluster::Context& context, Exchange& exchange, Answerer& answerer);

  // This peer seems to have all of the job's slice.
  void note_whole(const std::string& name, SliceId slice);

 private:
  struct Trail {
    StreamId stream = 0;
    WindowId sealed = 0;             // the slices up to this window's have been noted
    std::map<SliceId, bool> slices;  // whole or sealed, and whether each has been taken up
    int surveys = 0;                 // under way
  };

  Trail& trail_of(const std::string& name, const cluster::Job& job);
  void advance(const std::string& name);
  wire::Task<> survey(std::string name, cluster::Ask request);
  wire::Task<> advance_periodically();

  cluster::Context& context_;
  Exchange& exchange_;
  Answerer& answerer_;
  std::map<std::string, Trail> trails_;
  wire::Scope scope_;
};

}  // namespace holdup::holder
