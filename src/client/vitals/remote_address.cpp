#include "client/vitals/remote_address.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <set>
#include <vector>

#include "client/vitals/kernel_file.hpp"

namespace holdup::client {
namespace {

constexpr std::size_t kMostPolled = 8;
// The calls whose first argument is a descriptor, and those whose first two are an array of them and its length.
constexpr std::array kCallsOnOne{SYS_read,   SYS_readv,  SYS_recvfrom, SYS_recvmsg,  SYS_write,
                                 SYS_writev, SYS_sendto, SYS_sendmsg,  SYS_sendfile, SYS_connect};
#ifdef SYS_poll
constexpr std::array kPolls{SYS_poll, SYS_ppoll};
#else
constexpr std::array kPolls{SYS_ppoll};
#endif

std::uint64_t take_argument(std::string_view& call) {
  const std::string_view word = take_word(call);
  std::uint64_t value = 0;
  if (word.starts_with("0x")) std::from_chars(word.begin() + 2, word.end(), value, 16);
  return value;
}

// The array may be gone by now, so the kernel is left to read it.
std::vector<pollfd> read_polled(std::uint64_t address, std::uint64_t count) {
  if (count > kMostPolled) return {};
  std::vector<pollfd> polled(count);
  const Descriptor memory(open("/proc/self/mem", O_RDONLY | O_CLOEXEC));
  const ssize_t bytes = pread(memory.number(), polled.data(), count * sizeof(pollfd), static_cast<off_t>(address));
  polled.resize(std::max<ssize_t>(bytes, 0) / sizeof(pollfd));
  return polled;
}

std::string with_port(int family, const void* host, in_port_t port) {
  std::array<char, INET6_ADDRSTRLEN> buffer{};
  const std::string text = inet_ntop(family, host, buffer.data(), buffer.size());
  return (family == AF_INET6 ? "[" + text + "]" : text) + ":" + std::to_string(ntohs(port));
}

union SocketEnd {
  sockaddr_storage storage;
  sockaddr any;
  sockaddr_in v4;
  sockaddr_in6 v6;
  sockaddr_un local;
};

std::string text_of(const SocketEnd& end) {
  switch (end.storage.ss_family) {
    case AF_INET:
      return with_port(AF_INET, &end.v4.sin_addr, end.v4.sin_port);
    case AF_INET6:
      return IN6_IS_ADDR_V4MAPPED(&end.v6.sin6_addr)
                 ? with_port(AF_INET, &end.v6.sin6_addr.s6_addr[12], end.v6.sin6_port)
                 : with_port(AF_INET6, &end.v6.sin6_addr, end.v6.sin6_port);
    case AF_UNIX:
      return {end.local.sun_path, strnlen(end.local.sun_path, sizeof end.local.sun_path)};
    default:
      return "";
  }
}

}  // namespace

std::string near_end_of(int descriptor) {
  SocketEnd end{};
  socklen_t size = sizeof end;
  return getsockname(descriptor, &end.any, &size) == 0 ? text_of(end) : "";
}

std::string far_end_of(int descriptor) {
  SocketEnd end{};
  socklen_t size = sizeof end;
  // Unlike getpeername, the option also knows whom a socket is still connecting to. It needs the address's exact size.
  if (getpeername(descriptor, &end.any, &size) != 0 &&
      (getsockname(descriptor, &end.any, &size) != 0 ||
       getsockopt(descriptor, SOL_SOCKET, SO_PEERNAME, &end, &size) != 0)) {
    return "";
  }
  return text_of(end);
}

std::string remote_address(pid_t thread) {
  std::string_view call = KernelFile("/proc/self/task/" + std::to_string(thread) + "/syscall").read();
  const std::int64_t number = number_at(take_word(call), 0).value_or(-1);
  const std::uint64_t first = take_argument(call), second = take_argument(call);
  if (std::ranges::count(kCallsOnOne, number) > 0) return far_end_of(static_cast<int>(first));
  if (std::ranges::count(kPolls, number) == 0) return "";
  std::set<std::string> ends;
  for (const pollfd& polled : read_polled(first, second)) ends.insert(far_end_of(polled.fd));
  ends.erase("");
  return ends.size() == 1 ? *ends.begin() : "";
}

}  // namespace holdup::client
