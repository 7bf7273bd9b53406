#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <stop_token>
#include <string>
#include <string_view>

#include "api/http.hpp"
#include "wire/credentials.hpp"

namespace holdup::api {

// The peer did not answer, or its answer broke off.
class Unreachable : public Error {
 public:
  using Error::Error;
};

// Asks one peer over HTTP, on a new connection each time. Thread-safe. Calls throw Unreachable, or the peer's Refusal.
class Client {
 public:
  // How long the peer may stay silent, at any point of a call.
  using Patience = std::chrono::milliseconds;
  using Headers = std::map<std::string, std::string>;  // by lower-case name
  // Takes the next part of a body. Returns false to hang up.
  using Receiver = std::function<bool(std::string_view)>;
  // Takes the headers of a good answer, before any of its body.
  using Beginning = std::function<void(const Headers&)>;

  // `peer` is its address or its URL. Throws Error if it is neither.
  Client(const std::string& peer, std::optional<wire::Credentials> credentials);

  const std::string& url() const { return url_; }
  // A `stop` hangs up at once.
  std::string get(const std::string& path, Patience patience, const std::stop_token& stop = {},
                  const Beginning& beginning = {}) const;
  Headers stream(const std::string& path, Patience patience, const Receiver& receiver, const Beginning& beginning = {},
                 const std::stop_token& stop = {}) const;
  std::string post(const std::string& path, const Json& body, Patience patience) const;

 private:
  Headers call(const std::string& path, const std::string& body, Patience patience, const Receiver& receiver,
               Beginning beginning = {}, const std::stop_token& stop = {}) const;

  std::string url_;
  std::optional<wire::Credentials> credentials_;
};

// The URL of the peer at a wire address.
std::string peer_url(const std::string& address, bool tls);
// The path of one of a job's resources, ready for "&name=value" to be appended.
std::string job_path(const std::string& job, std::string_view resource);

}  // namespace holdup::api
