// gRPC is HTTP/2: a POST whose body and reply are messages, each behind a zero byte and a big-endian length, with the
// outcome in the trailers `grpc-status` and `grpc-message`.
#include "ledger/grpc_channel.hpp"

#include <arpa/inet.h>
#include <nghttp2/nghttp2.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>

#include "base/descriptor.hpp"
#include "base/raw.hpp"
#include "base/units.hpp"

namespace holdup::ledger {
namespace {

constexpr std::size_t kPrefixBytes = 5;
constexpr std::size_t kMostIdleConnections = 4;
constexpr std::int32_t kWindowBytes = 64 * kMiB;
// A connection has a billion stream ids.
constexpr std::int32_t kLastStream = 1 << 30;

template <class Result>
Result check_http2(Result result) {
  if (result < 0) throw Error(std::string("HTTP/2 failed: ") + nghttp2_strerror(static_cast<int>(result)));
  return result;
}

nghttp2_nv header(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

std::string_view text_of(const std::uint8_t* bytes, std::size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

}  // namespace

class GrpcChannel::Connection {
 public:
  explicit Connection(const std::string& path)
      : socket_(check_call(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "make a socket")) {
    sockaddr_un address{.sun_family = AF_UNIX};
    path.copy(address.sun_path, sizeof address.sun_path - 1);
    check_call(connect(socket_.number(), reinterpret_cast<sockaddr*>(&address), sizeof address), "reach etcd");
    open_session();
  }

  // Whether it can take another call, as it cannot once the server has gone.
  bool is_usable() {
    pollfd closed{socket_.number(), POLLRDHUP};
    return poll(&closed, 1, 0) == 0 && nghttp2_session_check_request_allowed(session_.get()) != 0 &&
           nghttp2_session_get_next_stream_id(session_.get()) < kLastStream;
  }

  bool call(const std::string& method, std::string_view request, std::chrono::nanoseconds silence,
            const Receive& receive) {
    submit(method, request);
    while (!call_.closed) {
      write_some();
      if (!await_socket(silence)) return false;
      read_some();
      if (!deliver(receive)) return false;
    }
    if (call_.status != "0" || !call_.reply.empty()) {
      throw Error(call_.refusal.empty() ? "etcd broke off its reply" : "etcd refused: " + call_.refusal);
    }
    call_ = {};
    return true;
  }

 private:
  struct Call {
    std::string request;
    std::size_t sent = 0;
    std::string reply;  // what is not yet delivered
    std::string status, refusal;
    bool closed = false;
  };

  void open_session() {
    nghttp2_session_callbacks* callbacks = nullptr;
    check_http2(nghttp2_session_callbacks_new(&callbacks));
    const std::unique_ptr<nghttp2_session_callbacks, void (*)(nghttp2_session_callbacks*)> owner(
        callbacks, nghttp2_session_callbacks_del);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
        callbacks,
        [](nghttp2_session*, std::uint8_t, std::int32_t, const std::uint8_t* data, std::size_t size, void* call) {
          static_cast<Call*>(call)->reply += text_of(data, size);
          return 0;
        });
    nghttp2_session_callbacks_set_on_header_callback(
        callbacks, [](nghttp2_session*, const nghttp2_frame*, const std::uint8_t* name, std::size_t name_size,
                      const std::uint8_t* value, std::size_t size, std::uint8_t, void* call) {
          if (text_of(name, name_size) == "grpc-status") static_cast<Call*>(call)->status = text_of(value, size);
          if (text_of(name, name_size) == "grpc-message") static_cast<Call*>(call)->refusal = text_of(value, size);
          return 0;
        });
    nghttp2_session_callbacks_set_on_stream_close_callback(
        callbacks, [](nghttp2_session*, std::int32_t, std::uint32_t, void* call) {
          static_cast<Call*>(call)->closed = true;
          return 0;
        });
    nghttp2_session* session = nullptr;
    check_http2(nghttp2_session_client_new(&session, callbacks, &call_));
    session_.reset(session);
    const nghttp2_settings_entry window{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes};
    check_http2(nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, &window, 1));
    check_http2(nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0, kWindowBytes));
  }

  void submit(const std::string& method, std::string_view request) {
    call_.request = '\0' + std::string(raw_bytes(htonl(request.size())));
    call_.request += request;
    const std::array headers{header(":method", "POST"),
                             header(":scheme", "http"),
                             header(":path", method),
                             header(":authority", "localhost"),
                             header("content-type", "application/grpc"),
                             header("te", "trailers")};
    nghttp2_data_provider body{};
    body.read_callback = [](nghttp2_session*, std::int32_t, std::uint8_t* into, std::size_t room, std::uint32_t* flags,
                            nghttp2_data_source*, void* user) {
      Call& call = *static_cast<Call*>(user);
      const std::size_t size = call.request.copy(reinterpret_cast<char*>(into), room, call.sent);
      call.sent += size;
      if (call.sent == call.request.size()) *flags |= NGHTTP2_DATA_FLAG_EOF;
      return static_cast<ssize_t>(size);
    };
    check_http2(nghttp2_submit_request(session_.get(), nullptr, headers.data(), headers.size(), &body, nullptr));
  }

  void write_some() {
    const std::uint8_t* frame = nullptr;
    while (const ssize_t size = check_http2(nghttp2_session_mem_send(session_.get(), &frame))) {
      unsent_ += text_of(frame, size);
    }
    if (unsent_.empty()) return;
    const ssize_t sent = send(socket_.number(), unsent_.data(), unsent_.size(), MSG_NOSIGNAL);
    if (sent >= 0 || errno != EAGAIN) unsent_.erase(0, check_call(static_cast<int>(sent), "write to etcd"));
  }

  bool await_socket(std::chrono::nanoseconds silence) const {
    pollfd ready{socket_.number(), static_cast<short>(unsent_.empty() ? POLLIN : POLLIN | POLLOUT)};
    const auto timeout = static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(silence).count());
    return poll(&ready, 1, timeout) != 0;
  }

  void read_some() {
    const ssize_t size = recv(socket_.number(), buffer_.data(), buffer_.size(), 0);
    if (size < 0 && errno == EAGAIN) return;
    if (check_call(static_cast<int>(size), "read from etcd") == 0) throw Error("etcd hung up");
    check_http2(nghttp2_session_mem_recv(session_.get(), buffer_.data(), size));
  }

  bool deliver(const Receive& receive) {
    std::string_view rest = call_.reply;
    while (rest.size() >= kPrefixBytes) {
      const std::size_t size = ntohl(from_raw<std::uint32_t>(rest.substr(1)));
      if (rest.size() - kPrefixBytes < size) break;
      if (!receive(rest.substr(kPrefixBytes, size))) return false;
      rest.remove_prefix(kPrefixBytes + size);
    }
    call_.reply.erase(0, call_.reply.size() - rest.size());
    return true;
  }

  Descriptor socket_;
  Call call_;
  std::string unsent_;
  std::array<std::uint8_t, 64 * kKiB> buffer_;
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_{nullptr, nghttp2_session_del};
};

GrpcChannel::GrpcChannel(std::string socket) : socket_(std::move(socket)) {}
GrpcChannel::~GrpcChannel() = default;

std::unique_ptr<GrpcChannel::Connection> GrpcChannel::take_connection() {
  for (const std::scoped_lock lock(mutex_); !idle_.empty();) {
    std::unique_ptr<Connection> connection = std::move(idle_.back());
    idle_.pop_back();
    if (connection->is_usable()) return connection;
  }
  return std::make_unique<Connection>(socket_);
}

bool GrpcChannel::call(const std::string& method, std::string_view request, std::chrono::nanoseconds silence,
                       const Receive& receive) {
  std::unique_ptr<Connection> connection = take_connection();
  if (!connection->call(method, request, silence, receive)) return false;
  const std::scoped_lock lock(mutex_);
  if (idle_.size() < kMostIdleConnections) idle_.push_back(std::move(connection));
  return true;
}

}  // namespace holdup::ledger
