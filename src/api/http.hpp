// HTTP requests and responses, and a listener that bounds what a client can make it hold.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "base/blob.hpp"
#include "base/error.hpp"
#include "wire/credentials.hpp"

namespace holdup::api {

using Json = nlohmann::ordered_json;

enum class Code : unsigned {
  ok = 200,
  bad_request = 400,
  unauthorized = 401,
  forbidden = 403,
  not_found = 404,
  method_not_allowed = 405,
  conflict = 409,
  gone = 410,
  too_large = 413,
  too_many_requests = 429,
  internal_error = 500,
  unavailable = 503,
};

// A request that is turned down: thrown by a route, and thrown again by the client that receives it.
class Refusal : public Error {
 public:
  Refusal(Code code, const std::string& message) : Error(message), code(code) {}
  Code code;
};

struct Request {
  std::string method;
  std::string path;                            // still percent-encoded
  std::map<std::string, std::string> query;    // decoded
  std::map<std::string, std::string> headers;  // by lower-case name
  std::string password;                        // of Basic authentication
  std::string client;                          // its IP address
  std::string body;

  std::string header(const std::string& name) const;  // empty if absent
  // A whole number from the query, at least 0. Throws Refusal if it is anything else.
  std::optional<std::int64_t> number(const std::string& name) const;
};

struct Response {
  // Gives the next part of a long body, and nothing at its end. It may block. If it throws, the connection is cut
  // without the final chunk, so the client knows that the body is incomplete.
  using Stream = std::function<std::optional<Blob>()>;

  Code code = Code::ok;
  std::string type;
  std::string body;
  Stream stream;  // instead of the body
  std::map<std::string, std::string> headers;
  std::shared_ptr<void> room;  // lives until the body has been sent
};

Response json_response(const Json& body, Code code = Code::ok);
Response error_response(Code code, const std::string& message);
std::string percent_encode(std::string_view text);
std::string percent_decode(std::string_view text);
std::string lower_case(std::string text);

// Runs `handler` on one thread for each connection; what it throws becomes an error response. With credentials it
// speaks only TLS. The destructor closes every connection and waits for the handlers and streams under way.
class Listener {
 public:
  using Handler = std::function<Response(const Request&)>;

  // Port 0 picks a free one. Throws Error.
  Listener(const std::string& host, std::uint16_t port, const std::optional<wire::Credentials>& credentials,
           Handler handler);
  ~Listener();

  std::uint16_t port() const;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace holdup::api
