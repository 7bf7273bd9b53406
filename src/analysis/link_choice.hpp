// Chooses the links that a survey reports: a sample by hash, and of the rest those that were waited for most and those
// whose least delay is longest. A large job has a million links in a slice, so only the candidates are ever stored.
#pragma once

#include <vector>

#include "analysis/messages.hpp"

namespace holdup::analysis {

class LinkChoice {
 public:
  // Each link once, in order of sender and then of receiver.
  void offer(const LinkDelays& link) {
    ++offered_;
    if (link.waited_sum > waited_floor_ || link.least > least_floor_ || link_hash(link.from, link.to) <= limit_) {
      keep(link);
    }
  }
  // Fills the survey's `links` and `link_limit`.
  void finish(Survey& survey);

 private:
  void keep(LinkDelays link);
  // Moves the candidates that are in the sample, and after them the slowest, to a vector of their own.
  std::vector<LinkDelays> choose();

  std::vector<LinkDelays> candidates_;
  std::size_t prune_at_ = 8192;
  std::int64_t offered_ = 0;
  std::uint32_t limit_ = UINT32_MAX;            // it only falls
  Nanos waited_floor_ = -1, least_floor_ = -1;  // enough links that are outside the sample reach these
};

}  // namespace holdup::analysis
