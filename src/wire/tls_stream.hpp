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

  TlsStream(Tcp::socket& socket, asio::ssl::context& context, asio::ssl::stream_base::handshake_type side);
  TlsStream(const TlsStream&) = delete;

  void handshake(Done done);
  // Calls `done` before it returns, if the bytes have already arrived.
  void read_some(asio::mutable_buffer into, Done done);
  void write_some(std::span<const asio::const_buffer> buffers, Done done);

 private:
  static const BIO_METHOD* socket_method();
  static int receive(BIO* bio, char* into, int size);
  static int collect(BIO* bio, const char* bytes, int size);

  // Why OpenSSL returned `result`; no error if it only needs more bytes.
  std::error_code failure(int result) const;
  void when_readable(std::function<void(Done)> retry, Done done);
  void send_output(std::error_code error, std::size_t bytes, Done done);

  Tcp::socket& socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
  bool readable_ = false;  // one system call for each turn, so that no sender can hold on to the thread
  std::error_code receive_error_;
  std::vector<char> output_;
};

}  // namespace holdup::wire
