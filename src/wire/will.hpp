// How a peer learns that SIGTERM has killed a source's process, which can say nothing itself.
//
// The source leaves a will with each of two peers, on a connection of its own (frame.hpp). From then on that connection
// carries only copies of the source's last words, as they are in memory, and the kernel sends the final copy as the
// process dies (client/process/tripwire.hpp). If that copy tells of a stop, the peer files a `stop` statement for the
// source.
#pragma once

#include <poll.h>

#include <array>

#include "wire/network.hpp"
#include "wire/statement.hpp"

namespace holdup::wire {

// A process may take seconds to die, and its last watermarks die with it. So a stop is filed under those windows too.
inline constexpr WindowId kStopReachesBack = 5;

struct LastWords {
  struct alignas(8) Opening {
    WorkerId worker = 0;
    std::uint32_t second = 0;
  };

  std::array<pollfd, 2> polled{};  // SIGTERM, and the end of the watch. The kernel sets their `revents`
  std::uint32_t second = 1;        // a count of seconds, which dates what follows
  std::uint32_t lost_in = 0;       // the last second in which it dismissed a process as lost
  std::uint8_t exits_as_stopped = 0, has_vouched = 0;
  std::uint16_t raises = 0;            // how often the process has just sent itself a SIGTERM that will kill it
  std::uint32_t mark = 0x7321'F00D;    // shows that the connection ended with a whole copy
  std::array<Opening, 12> openings{};  // the latest, of which the cluster may not have heard
};
static_assert(sizeof(LastWords) == kTailBytes);

struct Will {
  static constexpr std::uint8_t kType = kWillType;
  static constexpr Role kRole = Role::source;
  std::string job;
  Launch launch;
  SourceId source = 0;
  std::vector<Blob> blobs;  // the listener adds one: the last words

  bool is_sound() const { return blobs.size() == 1 && blobs.front().size() == sizeof(LastWords); }
  // The statement to file for a connection that ended at this time, if the last words tell of a stop. It has no window.
  std::optional<Statement> stop(Nanos ended_at) const;
  MSGPACK_DEFINE(job, launch, source)

  struct Reply {
    MSGPACK_DEFINE()
  };
};

}  // namespace holdup::wire
