#include "synth/links.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <span>

#include "base/error.hpp"
#include "base/raw.hpp"
#include "synth/job.hpp"

namespace holdup::synth {
namespace {

constexpr Nanos kFarewellPatience = 2 * kSecond;

}  // namespace

Links::Links(std::vector<Descriptor> sockets)
    : epoll_(check_call(epoll_create1(EPOLL_CLOEXEC), "create an epoll instance")) {
  for (Descriptor& socket : sockets) {
    if (socket) {
      epoll_event interest{.events = EPOLLIN, .data = {.u32 = static_cast<WorkerId>(links_.size())}};
      check_call(epoll_ctl(epoll_.number(), EPOLL_CTL_ADD, socket.number(), &interest), "watch a socket");
      ++open_;
    }
    links_.push_back({std::move(socket)});
  }
}

void Links::send(WorkerId to, Frame frame) {
  frame.header.records = frame.records.size();
  std::string bytes(raw_bytes(frame.header));
  for (const Record& record : frame.records) bytes += raw_bytes(record);
  for (std::string_view rest = bytes; !rest.empty();) {
    const ssize_t written = ::send(links_[to].socket.number(), rest.data(), rest.size(), MSG_NOSIGNAL);
    if (written < 0 && errno != EINTR && errno != EAGAIN) return;
    rest.remove_prefix(std::max<ssize_t>(written, 0));
  }
}

void Links::poll(Nanos patience, const Receiver& receiver) {
  if (patience > 0) {  // epoll_wait itself counts only milliseconds
    pollfd any{.fd = epoll_.number(), .events = POLLIN};
    const timespec timeout{patience / kSecond, patience % kSecond};
    if (ppoll(&any, 1, &timeout, nullptr) <= 0) return;
  }
  std::array<epoll_event, 64> ready;
  const int count = epoll_wait(epoll_.number(), ready.data(), ready.size(), 0);
  for (const epoll_event& event : std::span(ready).first(std::max(count, 0))) read(event.data.u32, receiver);
}

void Links::read(WorkerId from, const Receiver& receiver) {
  Link& link = links_[from];
  std::array<char, 16 * kKiB> buffer;
  const ssize_t size = recv(link.socket.number(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size < 0 && (errno == EINTR || errno == EAGAIN)) return;
  if (size <= 0) {
    if (!link.said_goodbye && !lost_) lost_ = from;
    link.socket = Descriptor();
    --open_;
    return;
  }

  std::string_view rest = link.unparsed.append(buffer.data(), size);
  while (rest.size() >= sizeof(Frame::Header)) {
    Frame frame{from_raw<Frame::Header>(rest)};
    if (frame.header.kind > Frame::Kind::stopped || frame.header.exchange >= kExchanges) {
      throw Error(fmt::format("worker {} sent a malformed frame", from));
    }
    if (rest.size() < sizeof frame.header + frame.header.records * sizeof(Record)) break;
    rest.remove_prefix(sizeof frame.header);
    frame.records.resize(frame.header.records);
    for (Record& record : frame.records) {
      record = from_raw<Record>(rest);
      rest.remove_prefix(sizeof record);
    }
    link.said_goodbye = frame.header.kind >= Frame::Kind::finished;
    receiver(from, std::move(frame));
  }
  link.unparsed.erase(0, link.unparsed.size() - rest.size());
}

void Links::close(Frame::Kind farewell) {
  for (WorkerId to = 0; to < links_.size(); ++to) {
    if (!links_[to].socket) continue;
    send(to, {{.kind = farewell}});
    shutdown(links_[to].socket.number(), SHUT_WR);
  }
  const Nanos deadline = unix_now() + kFarewellPatience;
  while (open_ > 0 && unix_now() < deadline) poll(deadline - unix_now(), [](WorkerId, const Frame&) {});
}

}  // namespace holdup::synth
