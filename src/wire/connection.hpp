#pragma once

#include <map>
#include <memory>
#include <optional>

#include "wire/frame.hpp"
#include "wire/tls_stream.hpp"

namespace holdup::wire {

// Heartbeats and the like, which overtake bulk data.
inline bool is_urgent(const Frame& frame) { return frame.blobs.empty() && frame.head.size() <= 16 * kKiB; }

// Frames in both directions on one socket. Belongs to the loop's thread; its pending reads and writes keep it alive.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  explicit Connection(asio::io_context& io) : socket_(io) {}
  virtual ~Connection() = default;

  // Drops what is unsent. Only the first call counts.
  void close(const std::string& reason);
  bool closed() const { return closed_; }

 protected:
  // Makes `open` begin with a TLS handshake.
  TlsStream& use_tls(asio::ssl::context& context, asio::ssl::stream_base::handshake_type side) {
    return tls_.emplace(socket_, context, side);
  }
  const std::optional<TlsStream>& tls() const { return tls_; }
  // Begins to read from socket().
  void open();
  // Queues a frame that is within the limits. The greeting goes first, then urgent frames, then the rest; each kind in
  // the order of ids.
  void send(std::uint64_t id, Frame frame);
  // Drops the frame, unless it has begun to leave.
  void withdraw(std::uint64_t id);
  // Until this is called, only the greeting or its answer leaves.
  void set_greeted();

  bool greeted() const { return greeted_; }
  Tcp::socket& socket() { return socket_; }
  std::size_t queued_bytes() const { return queued_bytes_; }
  bool mid_read() const { return header_.has_value() || staged_ > 0; }
  // Whether the bytes that await a frame header are a TLS handshake's instead.
  bool begins_like_tls() const { return staged_ > 0 && stage_[0] == SSL3_RT_HANDSHAKE; }
  bool mid_write() const { return !writing_.empty(); }

  // Whether to receive the body or to skip it. An Error from this, or from `on_frame`, closes the connection.
  virtual bool on_header(const FrameHeader& header) = 0;
  virtual void on_frame(std::uint64_t id, Frame frame) = 0;
  // Bytes have arrived, or a write that had to wait has advanced. A write that the kernel takes whole proves nothing.
  virtual void on_progress() = 0;
  virtual void on_malformed(const std::string& reason) { close(reason); }
  virtual void on_handshake_failed(std::error_code error) = 0;
  virtual void on_closed(const std::string& reason) = 0;

 private:
  enum class Rank { greeting, urgent, bulk };
  struct Outgoing {
    std::string prefix;
    std::vector<Blob> blobs;
    std::size_t bytes = 0;
  };

  void advance();
  void begin_frame();
  void read(char* into, std::size_t size, std::size_t& count);
  void unstage(std::size_t size);
  void flush();
  void write();
  void written(std::size_t size);

  Tcp::socket socket_;
  std::optional<TlsStream> tls_;
  bool opened_ = false, greeted_ = false, closed_ = false;

  // A small frame takes one read, into here. The rest of a large one goes straight to its own buffer.
  std::array<char, 4 * kKiB> stage_{};
  std::size_t staged_ = 0;
  std::optional<FrameHeader> header_;
  std::shared_ptr<char[]> body_;
  std::size_t body_read_ = 0;
  bool skipping_ = false;
  bool corked_ = false;  // more frames have been read already, and one write can carry the replies to them all

  std::map<std::pair<Rank, std::uint64_t>, Outgoing> queue_;
  std::size_t queued_bytes_ = 0;
  std::vector<Outgoing> writing_;
  std::vector<asio::const_buffer> buffers_;  // of writing_
  std::size_t buffers_done_ = 0;
};

}  // namespace holdup::wire
