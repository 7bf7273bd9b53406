#include "wire/connection.hpp"

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <span>

#include "base/bulk_memory.hpp"
#include "base/error.hpp"

namespace holdup::wire {
namespace {

constexpr std::size_t kBatchBytes = 256 * kKiB;  // frames are gathered into one write up to here
constexpr std::size_t kSkipBytes = 64 * kKiB;
constexpr std::size_t kQueueEntryBytes = 128;

std::string describe(std::error_code error) {
  return error == asio::error::eof ? "it closed the connection" : error.message();
}

}  // namespace

void Connection::open() {
  const auto begin = [this, self = shared_from_this()](std::error_code error, std::size_t /*bytes*/) {
    if (error && !closed_) on_handshake_failed(error);
    if (error) close("the TLS handshake failed: " + describe(error));
    opened_ = true;
    flush();
    advance();
  };
  tls_ ? tls_->handshake(begin) : begin({}, 0);
}

void Connection::close(const std::string& reason) {
  if (std::exchange(closed_, true)) return;
  const auto self = shared_from_this();
  std::error_code ignored;
  socket_.close(ignored);
  queue_.clear();
  queued_bytes_ = 0;
  on_closed(reason);
}

// Delivers at most one frame, so that connections take turns.
void Connection::advance() {
  if (closed_) return;
  try {
    if (!header_) {
      if (staged_ < sizeof(FrameHeader)) return read(stage_.data() + staged_, stage_.size() - staged_, staged_);
      begin_frame();
    }
    if (const std::size_t left = header_->body_bytes() - body_read_; left > 0) {
      if (skipping_) return read(body_.get(), std::min(left, kSkipBytes), body_read_);
      return read(body_.get() + body_read_, left, body_read_);
    }
    const FrameHeader header = *std::exchange(header_, std::nullopt);
    const auto body = std::move(body_);
    corked_ = staged_ >= sizeof(FrameHeader);
    if (!skipping_) on_frame(header.id, decode_body(header, Blob(body, {body.get(), body_read_})));
  } catch (const Error& error) {
    corked_ = false;
    return on_malformed(error.what());
  }
  if (staged_ == 0 && !(tls_ && tls_->has_bytes())) return advance();  // which only begins a read
  asio::post(socket_.get_executor(), [self = shared_from_this()] { self->advance(); });
}

void Connection::begin_frame() {
  header_ = decode_header({stage_.data(), staged_});
  unstage(sizeof(FrameHeader));
  skipping_ = !on_header(*header_);
  const std::size_t size = skipping_ ? kSkipBytes : header_->body_bytes();
  const bool bulk = header_->blob_bytes >= stage_.size();
  body_ =
      bulk ? std::reinterpret_pointer_cast<char[]>(allocate_bulk(size)) : std::make_shared_for_overwrite<char[]>(size);
  body_read_ = std::min(staged_, header_->body_bytes());
  std::copy_n(stage_.data(), body_read_, body_.get());
  unstage(body_read_);
}

void Connection::unstage(std::size_t size) {
  staged_ -= size;
  std::memmove(stage_.data(), stage_.data() + size, staged_);
}

void Connection::read(char* into, std::size_t size, std::size_t& count) {
  corked_ = false;
  if (!queue_.empty()) flush();
  auto done = [this, &count, self = shared_from_this()](std::error_code error, std::size_t got) {
    if (error || closed_) return close(describe(error));
    count += got;
    on_progress();
    advance();
  };
  if (tls_) return tls_->read_some(asio::buffer(into, size), std::move(done));
  socket_.async_read_some(asio::buffer(into, size), std::move(done));
}

void Connection::send(std::uint64_t id, Frame frame) {
  if (closed_) return;
  Rank rank = is_urgent(frame) ? Rank::urgent : Rank::bulk;
  if (id == kGreetingId) rank = Rank::greeting;
  Outgoing outgoing{encode_prefix(id, frame), std::move(frame.blobs)};
  outgoing.bytes = kQueueEntryBytes + outgoing.prefix.size();
  for (const Blob& blob : outgoing.blobs) outgoing.bytes += blob.size();
  const auto [entry, added] = queue_.try_emplace({rank, id}, std::move(outgoing));
  if (!added) return close("it used one request id twice");
  queued_bytes_ += entry->second.bytes;
  flush();
}

void Connection::withdraw(std::uint64_t id) {
  for (const Rank rank : {Rank::urgent, Rank::bulk}) {
    if (const auto entry = queue_.extract({rank, id})) queued_bytes_ -= entry.mapped().bytes;
  }
}

void Connection::set_greeted() {
  greeted_ = true;
  flush();
}

void Connection::flush() {
  if (!opened_ || closed_ || corked_ || mid_write()) return;
  for (std::size_t bytes = 0; bytes < kBatchBytes && !queue_.empty(); queue_.erase(queue_.begin())) {
    auto& [key, outgoing] = *queue_.begin();
    if (!greeted_ && key.first != Rank::greeting) break;
    bytes += outgoing.bytes;
    queued_bytes_ -= outgoing.bytes;
    writing_.push_back(std::move(outgoing));
  }
  for (const Outgoing& outgoing : writing_) {
    buffers_.push_back(asio::buffer(outgoing.prefix));
    for (const Blob& blob : outgoing.blobs) buffers_.push_back(asio::buffer(blob.view()));
  }
  if (mid_write()) write();
}

void Connection::write() {
  auto done = [this, self = shared_from_this()](std::error_code error, std::size_t size) {
    if (error || closed_) return close(describe(error));
    written(size);
  };
  const auto left = std::span(buffers_).subspan(buffers_done_);
  if (tls_) return tls_->write_some(left, std::move(done));
  socket_.async_write_some(left, std::move(done));
}

void Connection::written(std::size_t size) {
  while (buffers_done_ < buffers_.size() && size >= buffers_[buffers_done_].size()) {
    size -= buffers_[buffers_done_++].size();
  }
  if (buffers_done_ < buffers_.size()) {
    buffers_[buffers_done_] += size;
    on_progress();
    return write();
  }
  writing_.clear();
  buffers_.clear();
  buffers_done_ = 0;
  flush();
}

}  // namespace holdup::wire
