// What peers say to each other about early answers.
#pragma once

#include "cluster/protocol.hpp"

namespace holdup::early {

// Which of these sources have lately asked the peer for the time. See cluster/hearing.hpp.
struct ListHeard : wire::PeerRequest<100> {
  std::vector<wire::SourceId> sources;
  MSGPACK_DEFINE(sources)

  struct Reply {
    bool listened = false;  // it would have heard the others too, if they had asked it
    std::vector<wire::SourceId> heard;
    std::vector<wire::SourceId> overdue;  // those of them that have since missed a request, as far as this peer knows
    MSGPACK_DEFINE(listened, heard, overdue)
  };
};

// The peer's own latest early result for a job, if that is of a window `after` this one.
struct Glimpse : wire::PeerRequest<101> {
  std::string job;
  WindowId after = 0;
  MSGPACK_DEFINE(job, after)

  struct Reply {
    WindowId window = 0;  // 0 if there is none
    std::string answer;
    MSGPACK_DEFINE(window, answer)
  };
};

}  // namespace holdup::early
