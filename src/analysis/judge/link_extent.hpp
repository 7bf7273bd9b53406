// How far a fault in the network reaches: one link, a worker's links, the way between two hosts, or a host's links.
// Every link that a theory covers testifies for it, against it, or not at all, and the best supported theory wins.
#pragma once

#include <span>

#include "analysis/judge/link_table.hpp"

namespace holdup::analysis {

// Something that would make a set of links slow.
struct Theory {
  // A worker, a host as `Link` numbers them, or with kNobody any.
  struct End {
    int worker = kNobody, host = kNobody;
  };

  Culprit culprit;
  End from, to;
  bool both_ways = false;

  // A host's network is not on the way between its own workers.
  bool covers(const Link& link) const;
};

struct Extent {
  Theory theory;
  bool hidden = false;     // a wider theory fits as well, and differs only in links that are idle, or behind a backlog
  bool unopposed = false;  // no link speaks against some wider theory, if only because none has carried a message
};

// `links` are those that no other theory has explained, and include `seed`, which is slow.
Extent find_extent(const Case& now, std::span<const Link> links, const Link& seed, const UsualDelays& usual);

}  // namespace holdup::analysis
