#include "wire/tls_stream.hpp"

#include <array>
#include <asio/ssl/error.hpp>
#include <asio/write.hpp>

namespace holdup::wire {
namespace {

constexpr std::size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH, kSealedRecordBytes = kRecordBytes + 32;
constexpr std::size_t kRecordsInRead = 4, kRecordsInWrite = 7;  // more would make the allocator map and unmap memory
constexpr std::size_t kMaxOutputBytes = 2 * kRecordsInWrite * kSealedRecordBytes;

TlsStream& stream_of(BIO* bio) { return *static_cast<TlsStream*>(BIO_get_data(bio)); }

// Cuts buffers into records. Only those that span several buffers are copied.
class Records {
 public:
  explicit Records(std::span<const asio::const_buffer> buffers) : rest_(buffers) {}

  // Empty at the end.
  asio::const_buffer next() {
    if (current_.size() >= kRecordBytes || rest_.empty()) return take(kRecordBytes);
    std::size_t size = 0;
    while (size < kRecordBytes && (current_.size() > 0 || !rest_.empty())) {
      if (current_.size() == 0) current_ = std::exchange(rest_, rest_.subspan(1)).front();
      size += asio::buffer_copy(asio::buffer(joined_) + size, take(kRecordBytes - size));
    }
    return asio::buffer(joined_, size);
  }

 private:
  asio::const_buffer take(std::size_t most) { return asio::buffer(std::exchange(current_, current_ + most), most); }

  asio::const_buffer current_;
  std::span<const asio::const_buffer> rest_;
  std::array<char, kRecordBytes> joined_;
};

}  // namespace

TlsStream::TlsStream(Tcp::socket& socket, asio::ssl::context& context, asio::ssl::stream_base::handshake_type side)
    : socket_(socket), ssl_(SSL_new(context.native_handle()), SSL_free) {
  BIO* const bio = ssl_ ? BIO_new(socket_method()) : nullptr;
  if (bio == nullptr) throw std::bad_alloc();
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  // Idle connections hold no buffers, so the busy ones share a few that stay in the cache.
  SSL_set_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_set_read_ahead(ssl_.get(), 1);
  SSL_set_default_read_buffer_len(ssl_.get(), kRecordsInRead * kSealedRecordBytes);
  side == asio::ssl::stream_base::client ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
}

const BIO_METHOD* TlsStream::socket_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* const made = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "holdup");
    if (made == nullptr) throw std::bad_alloc();
    BIO_meth_set_read(made, receive);
    BIO_meth_set_write(made, collect);
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return made;
  }();
  return method;
}

int TlsStream::receive(BIO* bio, char* into, int size) {
  TlsStream& stream = stream_of(bio);
  BIO_set_retry_read(bio);
  if (const std::size_t given = stream.input_.copy(into, size); given > 0) {
    stream.input_ = stream.input_.substr(given);
    return static_cast<int>(given);
  }
  if (!std::exchange(stream.readable_, false)) return -1;
  const ssize_t got = recv(stream.socket_.native_handle(), into, size, MSG_DONTWAIT);
  if (got == 0) stream.receive_error_ = asio::error::eof;
  if (got < 0 && errno != EAGAIN) stream.receive_error_ = {errno, asio::error::get_system_category()};
  return got > 0 ? static_cast<int>(got) : -1;
}

int TlsStream::collect(BIO* bio, const char* bytes, int size) try {
  std::vector<char>& output = stream_of(bio).output_;
  BIO_clear_retry_flags(bio);
  if (output.size() + size > kMaxOutputBytes) return -1;
  output.insert(output.end(), bytes, bytes + size);
  return size;
} catch (const std::bad_alloc&) {  // it must not pass through OpenSSL
  return -1;
}

std::error_code TlsStream::failure(int result) const {
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return receive_error_;
  const auto reason = static_cast<int>(ERR_get_error());
  return reason == 0 ? asio::error::eof : std::error_code(reason, asio::error::get_ssl_category());
}

void TlsStream::when_readable(std::function<void(Done)> retry, Done done) {
  socket_.async_wait(Tcp::socket::wait_read,
                     [this, retry = std::move(retry), done = std::move(done)](std::error_code error) mutable {
                       if (error) return done(error, 0);
                       readable_ = true;
                       retry(std::move(done));
                     });
}

// After an error the output is an alert, which tells the other side why.
void TlsStream::send_output(std::error_code error, std::size_t bytes, Done done) {
  const asio::const_buffer all = asio::buffer(output_);
  const auto at_once = [](std::error_code failed, std::size_t) { return failed ? 0 : kMaxOutputBytes; };
  asio::async_write(socket_, all, at_once,
                    [error, bytes, done = std::move(done), kept = std::move(output_)](
                        std::error_code failed, std::size_t) { done(error ? error : failed, bytes); });
}

// Each connection has a copy, since OpenSSL spoils the session of one that ends without a goodbye.
void TlsStream::resume(const Ticket& ticket) {
  SSL_SESSION* const copy = ticket ? SSL_SESSION_dup(ticket.get()) : nullptr;
  if (copy != nullptr) SSL_set_session(ssl_.get(), copy);
  SSL_SESSION_free(copy);
}

TlsStream::Ticket TlsStream::ticket() const {
  const SSL_SESSION* const session = SSL_get_session(ssl_.get());
  if (session == nullptr || SSL_SESSION_is_resumable(session) != 1) return nullptr;
  return {SSL_SESSION_dup(session), SSL_SESSION_free};
}

void TlsStream::handshake(Done done) {
  if (elsewhere_) return when_readable(std::bind_front(&TlsStream::step_handshake_elsewhere, this), std::move(done));
  step_handshake();
  go_on_with_handshake(std::move(done));
}

void TlsStream::step_handshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  handshake_error_ = result == 1 ? std::error_code() : failure(result);
}

void TlsStream::step_handshake_elsewhere(Done done) {
  std::array<char, kRecordBytes> arrived;  // fewer than OpenSSL reads at once, so it leaves none
  const int got = receive(SSL_get_rbio(ssl_.get()), arrived.data(), arrived.size());
  if (receive_error_) return done(receive_error_, 0);
  input_.assign(arrived.data(), std::max(got, 0));
  elsewhere_([this] { step_handshake(); }, [this, done = std::move(done)] { go_on_with_handshake(done); });
}

void TlsStream::go_on_with_handshake(Done done) {
  if (!handshake_error_ && SSL_is_init_finished(ssl_.get()) == 1) return send_output({}, 0, std::move(done));
  send_output(handshake_error_, 0, [this, done = std::move(done)](std::error_code error, std::size_t) {
    if (error) return done(error, 0);
    elsewhere_ ? handshake(done) : when_readable(std::bind_front(&TlsStream::handshake, this), done);
  });
}

void TlsStream::read_some(asio::mutable_buffer into, Done done) {
  if (has_bytes()) ERR_clear_error();
  std::size_t total = 0;
  while (total < into.size() && has_bytes()) {
    std::size_t got = 0;
    const int result = SSL_read_ex(ssl_.get(), (into + total).data(), into.size() - total, &got);
    total += got;
    if (result == 1) continue;
    receive_error_ = failure(result);
    break;
  }
  if (total > 0) return done({}, total);
  if (receive_error_) return done(receive_error_, 0);
  when_readable([this, into](Done next) { read_some(into, std::move(next)); }, std::move(done));
}

void TlsStream::write_some(std::span<const asio::const_buffer> buffers, Done done) {
  Records records(buffers);
  std::size_t total = 0;
  for (std::size_t left = kRecordsInWrite; left > 0; --left) {
    const asio::const_buffer record = records.next();
    if (record.size() == 0) break;
    if (record.size() == kRecordBytes) output_.reserve(kRecordsInWrite * kSealedRecordBytes);
    if (SSL_write(ssl_.get(), record.data(), static_cast<int>(record.size())) <= 0) {
      return send_output(std::make_error_code(std::errc::protocol_error), 0, std::move(done));
    }
    total += record.size();
  }
  send_output({}, total, std::move(done));
}

}  // namespace holdup::wire
