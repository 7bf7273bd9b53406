#pragma once

#include <asio/ssl/stream_base.hpp>
#include <functional>
#include <memory>
#include <span>

#include "wire/socket.hpp"

namespace holdup::wire {

// TLS on a socket, with one system call for several records. Asio's own stream makes one for each, and copies each
// twice more. After the handshake, one read and one write may be under way; their callbacks must keep this alive.
class TlsStream {
 public:
  using Done = std::function<void(std::error_code, std::size_t bytes)>;
  using Offload = std::function<void(std::function<void()> work, std::function<void()> then)>;
  // Lets a caller skip the certificate of a later handshake. The keys are still exchanged afresh. May be null.
  using Ticket = std::shared_ptr<const SSL_SESSION>;

  TlsStream(Tcp::socket& socket, asio::ssl::context& context, asio::ssl::stream_base::handshake_type side);
  TlsStream(const TlsStream&) = delete;

  // Before the handshake. A job's sources all connect at once, so a peer has other threads work out its answers.
  void shake_hands_by(Offload elsewhere) { elsewhere_ = std::move(elsewhere); }
  void resume(const Ticket& ticket);
  // The other end may then be anyone, so it must be sent no secret, and not be believed.
  void take_any_certificate() { SSL_set_verify(ssl_.get(), SSL_VERIFY_NONE, nullptr); }

  void handshake(Done done);
  bool resumed() const { return SSL_session_reused(ssl_.get()) == 1; }
  // For a caller, once it has read anything.
  Ticket ticket() const;
  bool has_bytes() const { return readable_ || !input_.empty() || SSL_has_pending(ssl_.get()) == 1; }
  // Calls `done` before it returns only if it has bytes or has failed.
  void read_some(asio::mutable_buffer into, Done done);
  void write_some(std::span<const asio::const_buffer> buffers, Done done);

 private:
  static const BIO_METHOD* socket_method();
  static int receive(BIO* bio, char* into, int size);
  static int collect(BIO* bio, const char* bytes, int size);

  void step_handshake();
  void step_handshake_elsewhere(Done done);
  void go_on_with_handshake(Done done);
  // Why OpenSSL returned `result`; no error if it only needs more bytes.
  std::error_code failure(int result) const;
  void when_readable(std::function<void(Done)> retry, Done done);
  void send_output(std::error_code error, std::size_t bytes, Done done);

  Tcp::socket& socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
  bool readable_ = false;  // one system call for each turn, so that no sender can hold on to the thread
  std::error_code receive_error_, handshake_error_;
  Offload elsewhere_;
  // Read for OpenSSL, while that is on another thread and must not touch the socket. From 3.2 on it does not read ahead
  // in a handshake, so whatever came with the handshake's end is left here.
  std::string input_;
  std::vector<char> output_;
};

}  // namespace holdup::wire
