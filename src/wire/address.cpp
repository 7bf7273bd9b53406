#include "wire/address.hpp"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <limits>

#include "wire/socket.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::wire {
namespace {

constexpr unsigned kMaxPort = std::numeric_limits<std::uint16_t>::max() + 1 - kPortsPerPeer;

bool is_host_name(std::string_view host) {
  const auto allowed = [](unsigned char c) { return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_'; };
  return !host.empty() && std::ranges::all_of(host, allowed);
}

}  // namespace

Endpoint endpoint(const Address& address, Port port) {
  const auto malformed = [&](const std::string& why) {
    return Error("'" + address + "' is not an address of the form HOST:PORT" + why);
  };
  const std::size_t colon = address.rfind(':');
  if (colon == Address::npos) throw malformed("");

  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
    if (in6_addr parsed{}; inet_pton(AF_INET6, host.c_str(), &parsed) != 1) throw malformed("");
  } else if (!is_host_name(host)) {
    throw malformed("");
  }

  unsigned number = 0;
  const char* end = address.data() + address.size();
  const auto parsed = std::from_chars(address.data() + colon + 1, end, number);
  if (parsed.ptr != end || number == 0 || number > kMaxPort) {
    throw malformed(", with a port from 1 to " + std::to_string(kMaxPort));
  }
  return {std::move(host), static_cast<std::uint16_t>(number + static_cast<unsigned>(port))};
}

bool is_loopback(const std::string& host) {
  if (in_addr v4{}; inet_pton(AF_INET, host.c_str(), &v4) == 1) return ntohl(v4.s_addr) >> 24U == IN_LOOPBACKNET;
  if (in6_addr v6{}; inet_pton(AF_INET6, host.c_str(), &v6) == 1) return IN6_IS_ADDR_LOOPBACK(&v6);
  return host == "localhost";
}

bool is_ip_address(const std::string& host) {
  in6_addr parsed{};
  return inet_pton(AF_INET, host.c_str(), &parsed) == 1 || inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
}

bool same_place(const Address& a, const Address& b) try {
  if (endpoint(a).port != endpoint(b).port) return false;
  const auto places = resolve(endpoint(a));
  return std::ranges::find_first_of(places, resolve(endpoint(b))) != places.end();
} catch (const std::runtime_error&) {
  return false;  // a name that does not resolve leads nowhere
}

std::vector<std::string> items_of(std::string_view list) {
  constexpr std::string_view kSeparators = ", \t\r\n";
  std::vector<std::string> items;
  for (std::size_t begin = list.find_first_not_of(kSeparators); begin != list.npos;) {
    const std::size_t end = list.find_first_of(kSeparators, begin);
    items.emplace_back(list.substr(begin, end - begin));
    begin = list.find_first_not_of(kSeparators, end);
  }
  return items;
}

std::vector<Address> cluster_addresses(std::string_view list) {
  if (const char* variable = std::getenv("HOLDUP_CLUSTER"); list.empty() && variable != nullptr) list = variable;
  if (list.empty()) list = kDefaultCluster;

  std::vector<Address> addresses = items_of(list);
  for (const Address& address : addresses) endpoint(address);
  if (addresses.empty()) throw Error("the list of the cluster's addresses is blank");
  return addresses;
}

}  // namespace holdup::wire
