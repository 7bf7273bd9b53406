#include "ledger/dead_connections.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include "base/descriptor.hpp"

namespace holdup::ledger {
namespace {

// 0 if it is not an Internet socket. The port is in the same place in both families' addresses.
std::uint16_t local_port(const Descriptor& socket) {
  sockaddr_in6 address{};
  socklen_t size = sizeof address;
  const bool named = getsockname(socket.number(), reinterpret_cast<sockaddr*>(&address), &size) == 0;
  return named && (address.sin6_family == AF_INET || address.sin6_family == AF_INET6) ? ntohs(address.sin6_port) : 0;
}

}  // namespace

void time_out_dead_connections(const ChildProcess& child, std::uint16_t port) {
  const Descriptor process(check_call(static_cast<int>(syscall(SYS_pidfd_open, child.pid(), 0)), "open the process"));
  if (child.exit()) return;  // so the id may be another's
  const unsigned timeout_ms = kConnectionDeadAfter / kMillisecond;
  std::error_code gone;
  for (std::filesystem::directory_iterator file(fmt::format("/proc/{}/fd", child.pid()), gone), end; file != end;
       file.increment(gone)) {
    if (!file->is_socket(gone)) continue;
    const int number = std::stoi(file->path().filename());
    const int copy = static_cast<int>(syscall(SYS_pidfd_getfd, process.number(), number, 0));
    if (copy < 0 && errno == EBADF) continue;  // it has just been closed
    const Descriptor socket(check_call(copy, "reach its sockets"));
    if (local_port(socket) != port) continue;
    check_call(setsockopt(socket.number(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof timeout_ms),
               "set a time-out on its sockets");
  }
}

}  // namespace holdup::ledger
