#pragma once

#include <ctime>
#include <string>

#include "wire/credentials.hpp"

namespace holdup::api {

struct CredentialHealth {
  std::time_t expires_at = 0;  // 0 if the certificate is not from the authority
  std::string problem;         // what an operator should mend, or nothing
};

// Of the credentials of the peer at that address.
CredentialHealth health_of(const wire::Credentials& credentials, const std::string& address, std::time_t now);

}  // namespace holdup::api
