// What TCP says of a process's sending, by the address that it sends to.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace holdup::segment {

class Reader;
class Writer;

inline constexpr std::size_t kMaxTransfers = 16;  // in a segment

// Each is from 0 to kMaxSign. They add up over connections, processes and time.
struct TcpFigures {
  std::int64_t bytes = 0;            // that the far end acknowledged
  std::int64_t sending_ns = 0;       // in which data was unacknowledged, and the receiver had room for more
  std::int64_t segments = 0;         // with data
  std::int64_t retransmissions = 0;  // but for those that the far end reported as duplicates
  std::int64_t round_trip_ns = 0;    // a mean over the segments

  void add(const TcpFigures& more);
  bool operator==(const TcpFigures&) const = default;
};

struct TcpField {
  std::string_view name;  // in JSON
  std::int64_t TcpFigures::*member;
};
// In the order in which segments hold them, so new ones go at the end.
inline constexpr auto kTcpFields = std::to_array<TcpField>({{"bytes", &TcpFigures::bytes},
                                                            {"sending_ns", &TcpFigures::sending_ns},
                                                            {"segments", &TcpFigures::segments},
                                                            {"retransmissions", &TcpFigures::retransmissions},
                                                            {"round_trip_ns", &TcpFigures::round_trip_ns}});

// All of a process's connections from one of its addresses to another address. The addresses have no ports.
struct Transfer {
  std::string from, to;
  TcpFigures figures;

  bool operator==(const Transfer&) const = default;
};

// Adds up those between the same addresses. Leaves at most kMaxTransfers, in order of retransmissions and then of time.
void keep_worst(std::vector<Transfer>& transfers);

void write_transfers(Writer& out, const std::vector<Transfer>& transfers);
// Figures that a later release has added are passed over. Throws Error.
std::vector<Transfer> read_transfers(Reader& in);

}  // namespace holdup::segment
