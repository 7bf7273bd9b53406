// A survey reads segments in three steps, and each step reads one worker at a time. So the steps can run on whichever
// machines hold the workers, and give the same survey however the slice is divided into *parts*.
//
//   totals  Each worker's summary, and its messages counted by peer.
//   probes  The receives that have been chosen for matching, the stacks and keys of the busiest workers, and the last
//           entries into the collectives of large groups.
//   sends   The sends of those.
//
// Every part uses the whole slice's numbering. Lists are in order of worker, and cover only the part's own.
#pragma once

#include "analysis/messages.hpp"

namespace holdup::analysis {

// One for each of the slice's workers, and one for all other numbers. They are mostly small, so they travel as varints.
struct Counts : std::vector<std::uint32_t> {
  template <class Packer>
  void msgpack_pack(Packer& packer) const {
    segment::Writer out;
    for (const std::uint32_t count : *this) out.number(count);
    packer.pack(out.view());
  }
  void msgpack_unpack(const msgpack::object& object) {
    segment::Reader in(object.as<std::string_view>());
    reserve(in.left());
    while (in.left() > 0) push_back(static_cast<std::uint32_t>(in.number()));
  }
};

// A sampled survey lists all links in use if there are no more than this.
inline constexpr std::size_t kMaxListedLinks = 2048;
// A survey holds the frames of this many workers.
inline constexpr std::size_t kMaxFrames = 1024;

// The question is whether the survey is sampled.
struct Totals {
  struct Row {
    WorkerId worker = 0;
    std::uint32_t events = 0;        // of every kind
    std::uint32_t sample_bytes = 0;  // of its stacks and keys
  };
  // Those that sort first are probed first.
  struct LongWait {
    std::uint32_t rank = 0;  // among its worker's
    Offset shortfall = 0;    // of its length, from a slice's
    WorkerId worker = 0;
    std::uint32_t number = 0;

    auto operator<=>(const LongWait&) const = default;
  };

  Records<Row> rows;  // the workers that have segments
  // Its `workers` and `names` are those of the rows, and its `ops` are not sorted. It has nothing that needs matching,
  // and one more than kMaxListedLinks in use if there are too many.
  Survey survey;
  Records<LongWait> long_waits;
  Counts addressed, heard;

  MSGPACK_DEFINE(rows, survey, long_waits, addressed, heard)
};

// What is wanted of a worker.
struct Probe {
  enum class Kind : std::uint32_t { long_wait, last_queued, awaited, fair, most };
  WorkerId worker = 0;
  Kind kind = Kind::fair;
  std::uint32_t where = 0;  // a wait's number, or an event's

  auto operator<=>(const Probe&) const = default;
};

struct Probes {
  Records<Probe> all;                   // in order
  std::int64_t fair_weight = 0;         // how many receives a fair probe stands for
  Records<WorkerId> samples_of;         // whose stacks and keys are wanted, in any order
  Records<std::uint32_t> large_groups;  // as in Outline
  Records<WorkerId> entrants;           // the workers that may be in those

  bool empty() const { return all.empty() && samples_of.empty() && entrants.empty(); }
  MSGPACK_DEFINE(all, fair_weight, samples_of, large_groups, entrants)
};

struct Receive {
  Arrival arrival;
  std::int64_t weight = 1;  // how many it stands for
  OpHash op = 0;            // in place of the arrival's
};

struct Probed {
  Records<Receive> receives;                              // all from the job's workers
  Records<WorkerId> damaged;                              // whose segments turned out to be malformed
  std::vector<std::pair<WorkerId, std::string>> samples;  // as in a segment
  Records<LastEntry> last_entries;                        // among its own workers

  MSGPACK_DEFINE(receives, damaged, samples, last_entries)
};

// The question is Records<MessageId>, in order of sender.
struct Sends {
  struct Send {
    Nanos offset = -1;  // negative if it is not in the slice
    OpHash op = 0;
  };

  Records<Send> all;
  Records<WorkerId> damaged;

  MSGPACK_DEFINE(all, damaged)
};

}  // namespace holdup::analysis
