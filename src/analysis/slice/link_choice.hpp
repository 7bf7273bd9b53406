// Chooses the links that a survey reports: a sample by hash, and of the rest those that were waited for most and those
// whose least delay is longest. A large job has a million links in a slice, so only the candidates are ever stored.
#pragma once

#include <span>
#include <vector>

#include "analysis/messages.hpp"

namespace holdup::analysis {

// A receive whose send is in the slice.
struct Match {
  Offset delay = 0, wait = 0;  // there is no wait unless it is waking
  WorkerId to = 0;
  std::uint32_t waking = 0;
};

class LinkChoice {
 public:
  // One sender's matches, in order of receiver. Senders come in order too.
  void offer(WorkerId from, std::span<const Match> matches);
  // Fills the survey's `links` and `link_limit`.
  void finish(Survey& survey);

 private:
  // Of a link's matches and all of the sender's before them.
  struct Outline {
    Nanos waited_sum = 0;
    std::size_t matches = 0;
  };

  std::span<const Outline> outline(std::span<const Match> matches);
  void keep(WorkerId from, std::span<const Match> matches);
  // Moves the candidates that are in the sample, and after them the slowest, to a vector of their own.
  std::vector<LinkDelays> choose();

  std::vector<Outline> outlines_;
  std::vector<LinkDelays> candidates_;
  std::size_t prune_at_ = 8192;
  std::int64_t offered_ = 0;
  std::uint32_t limit_ = UINT32_MAX;            // it only falls
  Nanos waited_floor_ = -1, least_floor_ = -1;  // enough links that are outside the sample reach these
};

}  // namespace holdup::analysis
