#include "api/http.hpp"

#include <fmt/format.h>
#include <microhttpd.h>
#include <netdb.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <nlohmann/json.hpp>
#include <system_error>

#include "api/https.hpp"
#include "api/windows.hpp"
#include "wire/certificates.hpp"

namespace holdup::api {
namespace {

constexpr unsigned kMaxConnections = 512;
constexpr unsigned kMaxConnectionsPerClient = 384;
constexpr unsigned kIdleSeconds = 20;
constexpr std::size_t kConnectionBytes = 64 * kKiB;  // holds a request's line and headers
constexpr std::size_t kMaxBodyBytes = 4 * kKiB;

// The page needs nothing but its own files, and no other site may frame it or load an answer as a resource.
constexpr std::array<std::pair<const char*, const char*>, 5> kCommonHeaders{{
    {"Content-Security-Policy",
     "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
     "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"},
    {"Cross-Origin-Resource-Policy", "same-origin"},
    {"X-Content-Type-Options", "nosniff"},
    {"Referrer-Policy", "no-referrer"},
    {"Cache-Control", "no-store"},
}};

int listen_on(const std::string& host, std::uint16_t port) {
  const auto fail = [&](const std::string& cause) {
    return Error(fmt::format("cannot serve HTTP on {}:{}: {}", host, port, cause));
  };
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int code = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &found)) {
    throw fail(gai_strerror(code));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> address(found, freeaddrinfo);
  const int listener = socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int on = 1;
  if (listener < 0 || setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0 ||
      bind(listener, address->ai_addr, address->ai_addrlen) != 0 || listen(listener, SOMAXCONN) != 0) {
    const std::string cause = std::generic_category().message(errno);
    close(listener);
    throw fail(cause);
  }
  return listener;
}

MHD_Result add_value(void* context, MHD_ValueKind kind, const char* key, const char* value) {
  Request& request = *static_cast<Request*>(context);
  const std::string_view text = value != nullptr ? value : "";
  if (kind == MHD_GET_ARGUMENT_KIND) {
    request.query[percent_decode(key)] = percent_decode(text);
  } else {
    request.headers[lower_case(key)] = text;
  }
  return MHD_YES;
}

Request read_request(MHD_Connection* connection, const char* method, const char* path) {
  Request request{.method = method, .path = path};
  MHD_get_connection_values(connection, MHD_GET_ARGUMENT_KIND, add_value, &request);
  MHD_get_connection_values(connection, MHD_HEADER_KIND, add_value, &request);

  char* password = nullptr;
  MHD_free(MHD_basic_auth_get_username_password(connection, &password));
  if (password != nullptr) request.password = password;
  MHD_free(password);

  const sockaddr* client = MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CLIENT_ADDRESS)->client_addr;
  std::array<char, NI_MAXHOST> name{};
  getnameinfo(client, sizeof(sockaddr_in6), name.data(), name.size(), nullptr, 0, NI_NUMERICHOST);
  request.client = name.data();
  return request;
}

struct StreamedBody {
  Response::Stream stream;
  Blob unsent;

  static ssize_t read(void* context, std::uint64_t /*offset*/, char* buffer, std::size_t capacity) {
    StreamedBody& body = *static_cast<StreamedBody*>(context);
    try {
      while (body.unsent.size() == 0) {
        body.unsent = {};  // the next part may need its memory
        std::optional<Blob> part = body.stream();
        if (!part) return MHD_CONTENT_READER_END_OF_STREAM;
        body.unsent = std::move(*part);
      }
    } catch (const std::exception& error) {
      spdlog::warn("cut an HTTP response short: {}", error.what());
      return MHD_CONTENT_READER_END_WITH_ERROR;
    }
    const std::size_t size = body.unsent.view().copy(buffer, capacity);
    body.unsent = body.unsent.part(size, std::string_view::npos);
    return static_cast<ssize_t>(size);
  }
  static void destroy(void* context) { delete static_cast<StreamedBody*>(context); }
};

MHD_Response* whole_reply(Response& response) {
  using Body = std::pair<std::shared_ptr<void>, std::string>;
  auto* body = new Body(std::move(response.room), std::move(response.body));
  return MHD_create_response_from_buffer_with_free_callback_cls(
      body->second.size(), body->second.data(), [](void* sent) { delete static_cast<Body*>(sent); }, body);
}

MHD_Result send_response(MHD_Connection* connection, Response response) {
  MHD_Response* reply = response.stream ? MHD_create_response_from_callback(
                                              MHD_SIZE_UNKNOWN, kConnectionBytes, StreamedBody::read,
                                              new StreamedBody{std::move(response.stream)}, StreamedBody::destroy)
                                        : whole_reply(response);
  MHD_add_response_header(reply, "Content-Type", response.type.c_str());
  for (const auto& [name, value] : kCommonHeaders) MHD_add_response_header(reply, name, value);
  for (const auto& [name, value] : response.headers) MHD_add_response_header(reply, name.c_str(), value.c_str());
  const MHD_Result result = MHD_queue_response(connection, static_cast<unsigned>(response.code), reply);
  MHD_destroy_response(reply);
  return result;
}

Response answer(const Listener::Handler& handler, const Request& request) {
  try {
    return handler(request);
  } catch (const Refusal& refusal) {
    return error_response(refusal.code, refusal.what());
  } catch (const std::exception& error) {
    return error_response(Code::internal_error, error.what());
  }
}

// Called when the headers are in, for each part of the body, and once more at its end.
MHD_Result on_request(void* handler, MHD_Connection* connection, const char* path, const char* method,
                      const char* /*version*/, const char* part, std::size_t* part_size, void** state) {
  auto* request = static_cast<Request*>(*state);
  if (request == nullptr) {
    *state = request = new Request(read_request(connection, method, path));
    if (std::strtoull(request->header("content-length").c_str(), nullptr, 10) <= kMaxBodyBytes) return MHD_YES;
    const std::string message = fmt::format("a request's body may have at most {} bytes", kMaxBodyBytes);
    return send_response(connection, error_response(Code::too_large, message));
  }
  if (*part_size > 0) {
    request->body.append(part, std::exchange(*part_size, 0));
    return request->body.size() <= kMaxBodyBytes ? MHD_YES : MHD_NO;
  }
  return send_response(connection, answer(*static_cast<Listener::Handler*>(handler), *request));
}

void on_completed(void*, MHD_Connection*, void** state, MHD_RequestTerminationCode) {
  delete static_cast<Request*>(std::exchange(*state, nullptr));
}

// Routes decode a path themselves, after splitting it, so that a job's name may hold a slash.
std::size_t keep_escapes(void*, MHD_Connection*, char* text) { return std::strlen(text); }

}  // namespace

std::string Request::header(const std::string& name) const {
  const auto found = headers.find(name);
  return found == headers.end() ? "" : found->second;
}

std::optional<std::int64_t> Request::number(const std::string& name) const {
  const auto found = query.find(name);
  if (found == query.end() || found->second.empty()) return std::nullopt;
  const std::string& text = found->second;
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size() || value < 0) {
    throw Refusal(Code::bad_request, fmt::format("'{}' must be a whole number, at least 0, not '{}'", name, text));
  }
  return std::min(value, kLastWindow);
}

Response json_response(const Json& body, Code code) {
  return {code, "application/json", body.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n'};
}

Response error_response(Code code, const std::string& message) {
  Response response = json_response({{"error", message}}, code);
  if (code == Code::unauthorized) response.headers["WWW-Authenticate"] = R"(Basic realm="holdup", charset="UTF-8")";
  if (code == Code::too_many_requests || code == Code::unavailable) response.headers["Retry-After"] = "1";
  return response;
}

std::string percent_encode(std::string_view text) {
  std::string encoded;
  for (const unsigned char byte : text) {
    const bool plain = std::isalnum(byte) != 0 || byte == '-' || byte == '_' || byte == '.';
    encoded += plain ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

std::string percent_decode(std::string_view text) {
  std::string decoded(text);
  decoded.resize(MHD_http_unescape(decoded.data()));
  return decoded;
}

std::string lower_case(std::string text) {
  std::ranges::transform(text, text.begin(), [](unsigned char letter) { return std::tolower(letter); });
  return text;
}

struct Listener::Impl {
  Handler handler;
  wire::Secrets first_secrets;
  std::optional<HttpsCertificates> certificates;
  MHD_Daemon* daemon = nullptr;
};

Listener::Listener(const std::string& host, std::uint16_t port, const std::optional<wire::Credentials>& credentials,
                   Handler handler)
    : impl_(std::make_unique<Impl>(std::move(handler))) {
  unsigned flags = MHD_USE_THREAD_PER_CONNECTION | MHD_USE_POLL_INTERNAL_THREAD | MHD_USE_ITC;
  std::vector<MHD_OptionItem> options{
      {MHD_OPTION_CONNECTION_LIMIT, kMaxConnections},
      {MHD_OPTION_PER_IP_CONNECTION_LIMIT, kMaxConnectionsPerClient},
      {MHD_OPTION_CONNECTION_TIMEOUT, kIdleSeconds},
      {MHD_OPTION_CONNECTION_MEMORY_LIMIT, kConnectionBytes},
  };
  if (credentials) {
    const wire::Secrets& first = impl_->first_secrets = wire::rewritten(*credentials->now());
    flags |= MHD_USE_TLS;
    options.push_back({MHD_OPTION_HTTPS_MEM_CERT, 0, const_cast<char*>(first.certificate.c_str())});
    options.push_back({MHD_OPTION_HTTPS_MEM_KEY, 0, const_cast<char*>(first.key.c_str())});
    options.push_back({MHD_OPTION_NOTIFY_CONNECTION, reinterpret_cast<std::intptr_t>(HttpsCertificates::on_connection),
                       &impl_->certificates.emplace(*credentials)});
    options.push_back({MHD_OPTION_HTTPS_PRIORITIES, 0, const_cast<char*>(kHttpsPriorities)});
  }
  options.push_back({MHD_OPTION_LISTEN_SOCKET, listen_on(host, port)});
  options.push_back({MHD_OPTION_END});
  impl_->daemon = MHD_start_daemon(flags, 0, nullptr, nullptr, on_request, &impl_->handler,  //
                                   MHD_OPTION_NOTIFY_COMPLETED, on_completed, nullptr,       //
                                   MHD_OPTION_UNESCAPE_CALLBACK, keep_escapes, nullptr,      //
                                   MHD_OPTION_ARRAY, options.data(), MHD_OPTION_END);
  if (impl_->daemon == nullptr) {
    throw Error(fmt::format("cannot serve HTTP on {}:{}{}", host, port,
                            credentials ? ": check the peer's certificate and key" : ""));
  }
}

Listener::~Listener() { MHD_stop_daemon(impl_->daemon); }

std::uint16_t Listener::port() const {
  sockaddr_in6 address{};  // its port lies where an IPv4 address has it
  socklen_t size = sizeof address;
  getsockname(MHD_get_daemon_info(impl_->daemon, MHD_DAEMON_INFO_LISTEN_FD)->listen_fd,
              reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin6_port);
}

}  // namespace holdup::api
