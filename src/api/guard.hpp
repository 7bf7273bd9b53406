#pragma once

#include <chrono>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

#include "api/http.hpp"

namespace holdup::api {

enum class Role { anyone, reader, administrator };

// Decides who may ask what, and how often. Thread-safe.
//
// With credentials a request needs a token. Without them the peer listens on loopback, where the danger is a web page
// in the operator's own browser: so the Host must be a loopback name, which defeats DNS rebinding. Either way, a
// request that a browser makes for another site is refused, unless it only follows a link.
class Guard {
 public:
  using Clock = std::chrono::steady_clock;
  static constexpr int kRequestsPerSecond = 2000;  // from one address
  static constexpr int kBurstSeconds = 5;

  Guard(std::optional<wire::Credentials> credentials, std::string advertised_host);

  // Throws Refusal unless the request may act in this role.
  void admit(const Request& request, Role role, Clock::time_point now = Clock::now());
  bool has_role(const Request& request, Role role) const;

 private:
  void check_rate(const std::string& client, Clock::time_point now);
  void check_host(const Request& request) const;

  const std::optional<wire::Credentials> credentials_;
  const std::string advertised_host_;
  std::mutex mutex_;
  std::unordered_map<std::string, Clock::time_point> paid_until_;  // by client: when its requests so far are earned
};

}  // namespace holdup::api
