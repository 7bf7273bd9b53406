#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "wire/network.hpp"

namespace holdup::wire {

// A peer uses four ports, upward from the one in its address. The last is spare.
enum class Port : std::uint16_t { wire = 0, http = 1, ledger_peers = 2 };
inline constexpr int kPortsPerPeer = 4;

struct Endpoint {
  std::string host;
  std::uint16_t port = 0;
};

// Throws Error unless `address` is HOST:PORT.
Endpoint endpoint(const Address& address, Port port = Port::wire);
bool is_loopback(const std::string& host);
bool is_ip_address(const std::string& host);
// Whether two addresses resolve to one IP address and port. It may wait for DNS.
bool same_place(const Address& a, const Address& b);
// What lies between commas and spaces.
std::vector<std::string> items_of(std::string_view list);
// The addresses in `list`, or if it is empty in $HOLDUP_CLUSTER, or else the default ones. Throws Error.
std::vector<Address> cluster_addresses(std::string_view list);

}  // namespace holdup::wire
