// Requests and replies between processes. Tests substitute a simulated network.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/blob.hpp"
#include "base/units.hpp"

namespace holdup::wire {

// HOST:PORT. A peer's advertised address is also its identity. The host is resolved at each connection.
using Address = std::string;

// What a caller may ask. A peer greets in the peers' protocol and, if the cluster has credentials, shows their token.
enum class Role : std::uint8_t { source, peer };

inline constexpr std::uint8_t kFailureType = 0;  // a reply whose head says, in words, why there is no real one
inline constexpr std::uint8_t kLastSourceType = 31, kLastLedgerType = 63;

// Hello, Locate and ClaimName may go to any peer, by any name that leads to it. The others count on whom they reach.
constexpr bool is_for_any_peer(std::uint8_t type) { return type <= 2 || type == 4; }

struct Frame {
  std::uint8_t type = kFailureType;
  std::string head;         // a MessagePack message
  std::vector<Blob> blobs;  // bulk data, which is sent and received without a copy
};

// The base of a request that only a peer may make.
template <std::uint8_t Type>
struct PeerRequest {
  static constexpr std::uint8_t kType = Type;
  static constexpr Role kRole = Role::peer;
};

// Belongs to one Loop's thread.
class Network {
 public:
  using Respond = std::function<void(Frame)>;
  using Handler = std::function<void(Role caller, Frame request, Respond respond)>;
  virtual ~Network() = default;

  // Calls `respond` exactly once, later: with the reply, or with a failure as soon as the connection breaks or
  // `timeout` passes. After a failure the request may or may not have been handled. Nothing is retried.
  virtual void call(const Address& to, Frame request, Nanos timeout, Respond respond) = 0;
  // Closes the connection to that address, if there is one, once its calls have ended. A later call keeps or renews it.
  virtual void hang_up(const Address& /*to*/) {}
  // Requests may be answered in any order.
  virtual void serve(Handler handler) = 0;
};

}  // namespace holdup::wire
