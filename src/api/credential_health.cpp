#include "api/credential_health.hpp"

#include <fmt/chrono.h>

#include "base/error.hpp"
#include "wire/certificates.hpp"

namespace holdup::api {
namespace {

constexpr std::time_t kLongestNotice = 30 * 24 * 60 * 60;
constexpr int kLastPartOfALife = 5;  // tools renew a short-lived certificate with a third of its life left

}  // namespace

CredentialHealth health_of(const wire::Credentials& credentials, const std::string& address, std::time_t now) try {
  const std::shared_ptr<const wire::Secrets> secrets = credentials.now();
  const auto [begins, ends] = wire::validity_of(*secrets);
  if (const std::string trouble = credentials.trouble(); !trouble.empty())
    return {ends, fmt::format("{} is still using its earlier credentials, because {}", address, trouble)};
  if (const std::string lapse = wire::lapse_of(*secrets, now); !lapse.empty() && now <= ends)
    return {ends, fmt::format("callers refuse {}, because {}", address, lapse)};
  if (ends - now >= std::min(kLongestNotice, (ends - begins) / kLastPartOfALife)) return {ends};
  return {ends, fmt::format("the certificate of {}, or its authority, {} at {:%F %R} UTC: renew it", address,
                            ends > now ? "expires" : "expired", fmt::gmtime(ends))};
} catch (const Error& error) {
  return {0, fmt::format("on {}, {}", address, error.what())};
}

}  // namespace holdup::api
