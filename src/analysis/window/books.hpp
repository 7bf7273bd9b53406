// A slice's answer to an audit: for each channel to a few receivers, what was taken and what was sent beyond that.
#pragma once

#include "analysis/slice/timelines.hpp"
#include "analysis/window/undelivered.hpp"

namespace holdup::analysis {

inline constexpr std::size_t kMaxAudited = 2048;  // receivers

// Of a slice that is all on this machine.
AuditAnswer audit(const Audit& question, Timelines& lines);

// One end of a message.
struct Passage {
  WorkerId from = 0, to = 0;
  std::uint32_t ch = 0;
  Offset offset = 0;
  std::uint64_t seq = 0;
};

// What an audit asks of one part of a split slice.
struct PassageOrder {
  Audit audit;
  Records<WorkerId> own;  // those of its receivers that are in the part
  std::size_t most = 0;   // passages

  MSGPACK_DEFINE(audit, own, most)
};

struct Passages {
  struct Receiver {
    bool unsure = false;
    Turns turns;
    Records<Passage> receives;

    MSGPACK_DEFINE(unsure, turns, receives)
  };

  std::map<WorkerId, Receiver> receivers;
  Records<Passage> sends;  // to any of the audit's receivers
  bool too_many = false;   // and so some are left out

  MSGPACK_DEFINE(receivers, sends, too_many)
};

Passages list_passages(const PassageOrder& order, Timelines& lines);
// The same answer, from the passages of all parts of a slice with so many workers.
AuditAnswer audit(const Audit& question, std::size_t workers, std::vector<Passages> parts);

}  // namespace holdup::analysis
