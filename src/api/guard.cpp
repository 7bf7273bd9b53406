#include "api/guard.hpp"

#include <fmt/format.h>

#include "wire/address.hpp"

namespace holdup::api {
namespace {

constexpr std::size_t kMaxClients = 16384;

std::string bearer_token(const Request& request) {
  constexpr std::string_view kScheme = "bearer ";
  const std::string header = request.header("authorization");
  return lower_case(header).starts_with(kScheme) ? header.substr(kScheme.size()) : "";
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
  const auto secrets = credentials_->now();
  if (wire::token_matches(secrets->peer, token)) return true;
  // A browser repeats a password by itself, so a password never administers.
  return role == Role::reader && wire::token_matches(secrets->reader, token.empty() ? request.password : token);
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
  std::string host = lower_case(request.header("host"));
  host = host.starts_with('[') ? host.substr(1, host.find(']') - 1) : host.substr(0, host.find(':'));
  if (!host.empty() && host != lower_case(advertised_host_) && !wire::is_loopback(host)) {
    throw Refusal(Code::forbidden,
                  fmt::format("a peer without credentials answers only as localhost, not as '{}'", host));
  }
}

}  // namespace holdup::api
