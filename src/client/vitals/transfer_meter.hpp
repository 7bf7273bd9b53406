// What TCP says of this process's own connections to other machines.
//
// It asks the descriptors themselves for TCP_INFO, which needs no privilege, opens nothing and changes no socket. So it
// sees the connections of every library in the process, and none of other processes. Its work has a bound: it follows
// only the connections that sent last, and looks for others in a part of the descriptors at a time.
#pragma once

#include <map>

#include "client/vitals/kernel_file.hpp"
#include "segment/transfers.hpp"

namespace holdup::client {

class TransferMeter {
 public:
  static constexpr int kMostFollowed = 256, kMostProbed = 512;  // in a reading

  // What was sent since the last reading, on the connections that it followed then.
  std::vector<segment::Transfer> read();

 private:
  struct Connection {
    std::string local, remote;  // with their ports, which tell a descriptor's next connection from its last
    // Since it began.
    std::uint64_t bytes = 0, sending_us = 0;
    std::uint32_t segments = 0, retransmissions = 0, duplicates = 0;
    // At present.
    std::uint32_t round_trip_us = 0, idle_ms = 0;
  };

  static std::optional<Connection> connection_at(int descriptor);
  static segment::TcpFigures gained(const Connection& before, const Connection& now);
  std::vector<int> choose_descriptors();

  KernelFile status_{"/proc/self/status"};
  std::map<int, Connection> followed_;  // by descriptor
  int next_probed_ = 0;
};

}  // namespace holdup::client
