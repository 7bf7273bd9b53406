#include "client/process/launcher_link.hpp"

#include <cstdlib>

#include "base/standard_streams.hpp"

namespace holdup::client {
namespace {

constexpr std::size_t kMostLivesSent = 2048;  // so that a packet has room for them

}  // namespace

LauncherAddress::LauncherAddress(std::string_view name)
    : size(offsetof(sockaddr_un, sun_path) + 1 + name.copy(address.sun_path + 1, sizeof address.sun_path - 1)) {}

LauncherLink::LauncherLink() {
  const char* const name = std::getenv(kLauncherVariable);
  if (name == nullptr) return;
  const LauncherAddress launcher(name);
  Descriptor own(above_standard_streams(socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (connect(own.number(), launcher.get(), launcher.size) == 0) socket_ = std::move(own);
}

bool LauncherLink::is_attended() const {
  char none = 0;
  return socket_ && recv(socket_.number(), &none, 1, MSG_PEEK) < 0 && errno == EAGAIN;
}

void LauncherLink::send(Account account) {
  account.lives.resize(std::min(account.lives.size(), kMostLivesSent));
  const std::string packet = pack(account);
  if (::send(socket_.number(), packet.data(), packet.size(), MSG_NOSIGNAL) >= 0 || errno != EAGAIN)
    sent_ = std::move(account.sources);
}

}  // namespace holdup::client
