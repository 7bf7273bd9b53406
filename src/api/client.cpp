#include "api/client.hpp"

#include <fmt/format.h>
#include <httplib.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/descriptor.hpp"
#include "wire/address.hpp"
#include "wire/certificates.hpp"

namespace holdup::api {
namespace {

std::string describe(httplib::Error error, bool tls) {
  switch (error) {
    case httplib::Error::Connection:
      return "cannot connect";
    case httplib::Error::ConnectionTimeout:
      return "timed out connecting";
    case httplib::Error::SSLConnection:
      return "no TLS handshake (it is paused, or runs without credentials)";
    default:
      return tls ? "no answer" : "no answer (it is paused, or needs --credentials)";
  }
}

Refusal refusal(int status, const std::string& body) {
  const Json parsed = Json::parse(body, nullptr, false);
  const bool ours = parsed.contains("error") && parsed["error"].is_string();
  return {static_cast<Code>(status), ours ? parsed["error"].get<std::string>() : fmt::format("HTTP status {}", status)};
}

Client::Receiver append_to(std::string& text) {
  return [&text](std::string_view part) {
    text += part;
    return true;
  };
}

// In place of httplib's own, which tells capitals from small letters, and may pass an IP address that the certificate
// does not name. It must outlive the handshake.
class CertificateCheck {
 public:
  // Without credentials, the system's authorities are trusted.
  void install(httplib::SSLClient& client, std::string host, const std::optional<wire::Credentials>& credentials) {
    host_ = std::move(host);
    SSL_CTX* tls = client.ssl_context();
    if (!credentials) {
      SSL_CTX_set_default_verify_paths(tls);
    } else {
      wire::trust(*SSL_CTX_get_cert_store(tls), *credentials->now());
    }
    SSL_CTX_set_verify(tls, SSL_VERIFY_PEER, nullptr);
    SSL_CTX_set_cert_verify_callback(tls, verify, this);
    client.enable_server_certificate_verification(false);
  }
  const std::string& failure() const { return failure_; }

 private:
  static int verify(X509_STORE_CTX* chain, void* check) {
    auto& self = *static_cast<CertificateCheck*>(check);
    const bool is_sound = X509_verify_cert(chain) == 1;
    if (is_sound && wire::certificate_names(*X509_STORE_CTX_get0_cert(chain), self.host_)) return 1;
    const int error = X509_STORE_CTX_get_error(chain);
    self.failure_ = "is not from this authority, or not for this host";
    if (error == X509_V_ERR_CERT_HAS_EXPIRED) self.failure_ = "has expired, or its authority has";
    if (error == X509_V_ERR_CERT_NOT_YET_VALID) self.failure_ = "is not valid yet, by this machine's clock";
    return 0;
  }

  std::string host_, failure_;
};

// httplib's own parser knows only IPv6 addresses without letters.
std::unique_ptr<httplib::ClientImpl> connection_to(const std::string& url,
                                                   const std::optional<wire::Credentials>& credentials,
                                                   CertificateCheck& check) {
  static const std::regex kUrl(R"(http(s?)://(?:\[(.+)\]|([^:]+))(?::(\d{1,5}))?)");
  std::smatch parts;
  if (!std::regex_match(url, parts, kUrl) || (parts[4].matched && std::stoi(parts[4]) > UINT16_MAX))
    throw Error(fmt::format("'{}' is not a URL of a peer", url));
  const bool tls = parts.length(1) > 0;
  const std::string host = parts.str(2) + parts.str(3);
  const int port = parts[4].matched ? std::stoi(parts[4]) : tls ? 443 : 80;
  if (!tls) return std::make_unique<httplib::ClientImpl>(host, port);

  auto client = std::make_unique<httplib::SSLClient>(host, port);
  check.install(*client, host, credentials);
  // httplib always sends the host as the server's name, and a peer ends the handshake unless that is a proper DNS name.
  if (wire::is_ip_address(host) || host.find('_') != std::string::npos) {
    SSL_CTX_set_info_callback(client->ssl_context(), [](const SSL* ssl, int event, int /*value*/) {
      if (event == SSL_CB_HANDSHAKE_START) SSL_set_tlsext_host_name(const_cast<SSL*>(ssl), nullptr);
    });
  }
  return client;
}

// Keeps SIGPIPE from this thread. OpenSSL raises it when it writes to a connection that was reset.
class NoPipeSignal {
 public:
  NoPipeSignal() {
    sigemptyset(&pipe_);
    sigaddset(&pipe_, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &pipe_, &before_);
  }
  NoPipeSignal(const NoPipeSignal&) = delete;
  ~NoPipeSignal() {
    const timespec at_once{};
    sigtimedwait(&pipe_, nullptr, &at_once);
    pthread_sigmask(SIG_SETMASK, &before_, nullptr);
  }

 private:
  sigset_t pipe_{}, before_{};
};

// httplib's own way to stop a call waits for its connection and its handshake.
struct HangUp {
  Descriptor socket;  // a copy, as the library may close its own at any time

  void operator()() const { shutdown(socket.number(), SHUT_RDWR); }
};

}  // namespace

Client::Client(const std::string& peer, std::optional<wire::Credentials> credentials)
    : credentials_(std::move(credentials)) {
  const bool is_url = peer.starts_with("http://") || peer.starts_with("https://");
  // A proxy may serve the peer under a path. What the page or the API adds to that is left out.
  static const std::regex kWithinPeer(R"(/*(/api/v1/.*|/index\.html.*|[?#].*)?$)");
  url_ = is_url ? std::regex_replace(peer, kWithinPeer, "") : peer_url(peer, credentials_.has_value());
  if (credentials_ && url_.starts_with("http://")) {
    throw Error(fmt::format("{} is not an https URL, and credentials are never sent in the clear", url_));
  }
}

std::string Client::get(const std::string& path, Patience patience, const std::stop_token& stop,
                        const Beginning& beginning) const {
  std::string answer;
  call(path, "", patience, append_to(answer), beginning, stop);
  return answer;
}

Client::Headers Client::stream(const std::string& path, Patience patience, const Receiver& receiver,
                               const Beginning& beginning, const std::stop_token& stop) const {
  return call(path, "", patience, receiver, beginning, stop);
}

std::string Client::post(const std::string& path, const Json& body, Patience patience) const {
  std::string answer;
  call(path, body.dump(), patience, append_to(answer));
  return answer;
}

Client::Headers Client::call(const std::string& path, const std::string& body, Patience patience,
                             const Receiver& receiver, Beginning beginning, const std::stop_token& stop) const {
  std::optional<std::stop_callback<HangUp>> on_stop;
  std::optional<NoPipeSignal> shield(std::in_place);
  const std::size_t root = std::min(url_.find('/', url_.find("//") + 2), url_.size());
  CertificateCheck check;
  const auto connection = connection_to(url_.substr(0, root), credentials_, check);
  httplib::ClientImpl& client = *connection;
  if (stop.stop_possible())
    client.set_socket_options(
        [&](int socket) { on_stop.emplace(stop, HangUp{Descriptor(fcntl(socket, F_DUPFD_CLOEXEC, 0))}); });
  client.set_url_encode(false);
  client.set_tcp_nodelay(true);
  client.set_connection_timeout(patience);
  client.set_read_timeout(patience);
  client.set_write_timeout(patience);

  httplib::Request request;
  request.method = body.empty() ? "GET" : "POST";
  request.path = url_.substr(root) + path;
  request.body = body;
  if (!body.empty()) request.set_header("Content-Type", "application/json");
  if (credentials_) client.set_bearer_token_auth(wire::token_for(*credentials_->now(), &wire::Secrets::reader));

  int status = 0;
  Headers headers;
  std::string complaint;
  bool hung_up = false;
  std::exception_ptr failure;  // kept out of the library, which closes its socket only on returning
  request.response_handler = [&](const httplib::Response& response) {
    status = response.status;
    for (const auto& [name, value] : response.headers) headers[lower_case(name)] = value;
    return true;
  };
  request.content_receiver = [&](const char* data, std::size_t size, std::uint64_t, std::uint64_t) {
    shield.reset();  // a receiver that prints must still end when its reader has gone
    try {
      if (beginning && status == static_cast<int>(Code::ok)) std::exchange(beginning, {})(headers);
      hung_up = status == static_cast<int>(Code::ok) ? !receiver({data, size}) : !append_to(complaint)({data, size});
    } catch (...) {
      failure = std::current_exception();
    }
    shield.emplace();
    return !hung_up && !failure;
  };
  const httplib::Result result = client.send(request);
  if (failure) std::rethrow_exception(failure);
  if (!check.failure().empty()) throw Unreachable("its certificate " + check.failure());
  if (!result && !hung_up) {
    throw Unreachable(status == 0 ? describe(result.error(), url_.starts_with("https")) : "its answer broke off");
  }
  if (status != static_cast<int>(Code::ok)) throw refusal(status, complaint);
  return headers;
}

std::string peer_url(const std::string& address, bool tls) {
  const wire::Endpoint http = wire::endpoint(address, wire::Port::http);
  const bool ipv6 = http.host.find(':') != std::string::npos;
  return fmt::format("{}://{}:{}", tls ? "https" : "http", ipv6 ? fmt::format("[{}]", http.host) : http.host,
                     http.port);
}

std::string job_path(const std::string& job, std::string_view resource) {
  return fmt::format("/api/v1/jobs/{}/{}?", percent_encode(job), resource);
}

}  // namespace holdup::api
