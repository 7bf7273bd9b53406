#include "api/guard.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <strings.h>

namespace holdup::api {
namespace {

constexpr std::size_t kMaxClients = 16384;

std::string bearer_token(const Request& request) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string header = request.header("authorization");
  return strncasecmp(header.c_str(), kScheme.data(), kScheme.size()) == 0 ? header.substr(kScheme.size()) : "";
}

// Never asks DNS, whose answer is exactly what another site controls.
bool is_loopback_literal(const std::string& host) {
  in_addr address{};
  if (inet_pton(AF_INET, host.c_str(), &address) == 1)
    return ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  return host == "[::1]" || strcasecmp(host.c_str(), "localhost") == 0;
}

void check_site(const Request& request) {
  const std::string origin = request.header("origin");
  const std::string host = request.header("host");
  const std::string site = request.header("sec-fetch-site");
  const bool foreign_origin = !origin.empty() && origin != "http://" + host && origin != "https://" + host;
  const bool follows_link = request.method == "GET" && request.header("sec-fetch-dest") == "document";
  if (foreign_origin || ((site == "cross-site" || site == "same-site") && !follows_link)) {
    throw Refusal(Code::forbidden, "a page on another site may not use this peer");
  }
}

}  // namespace

Guard::Guard(std::optional<wire::Credentials> credentials, std::string advertised_host)
    : credentials_(std::move(credentials)), advertised_host_(std::move(advertised_host)) {}

void Guard::admit(const Request& request, Role role, Clock::time_point now) {
  check_rate(request.client, now);
  if (!credentials_) check_host(request);
  check_site(request);
  if (has_role(request, role)) return;
  if (role == Role::reader) {
    throw Refusal(Code::unauthorized, "this needs the cluster's reader token, as a Bearer token or as a password");
  }
  throw Refusal(has_role(request, Role::reader) ? Code::forbidden : Code::unauthorized,
                "this needs the cluster's peer token, as a Bearer token");
}

bool Guard::has_role(const Request& request, Role role) const {
  if (!credentials_ || role == Role::anyone) return true;
  const std::string token = bearer_token(request);
  if (wire::token_matches(token, credentials_->peer_token)) return true;
  // A browser repeats a password by itself, so a password never administers.
  return role == Role::reader &&
         wire::token_matches(token.empty() ? request.password : token, credentials_->reader_token);
}

void Guard::check_rate(const std::string& client, Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  if (paid_until_.size() >= kMaxClients) paid_until_.clear();
  Clock::time_point& paid_until = paid_until_[client];
  if (paid_until >= now + std::chrono::seconds(kBurstSeconds)) {
    throw Refusal(Code::too_many_requests,
                  fmt::format("one address may make at most {} requests a second", kRequestsPerSecond));
  }
  paid_until = std::max(paid_until, now) + Clock::duration(std::chrono::seconds(1)) / kRequestsPerSecond;
}

void Guard::check_host(const Request& request) const {
  std::string host = request.header("host");
  if (!host.ends_with(']')) host = host.substr(0, host.rfind(':'));
  if (!host.empty() && host != advertised_host_ && !is_loopback_literal(host)) {
    throw Refusal(Code::forbidden,
                  fmt::format("a peer without credentials answers only as localhost, not as '{}'", host));
  }
}

}  // namespace holdup::api
