#include "client/process/launcher_link.hpp"

#include <cstdlib>

#include "base/standard_streams.hpp"

namespace holdup::client {
namespace {

constexpr std::size_t kMostLivesSent = 2048;  // so that a packet has room for them
constexpr std::chrono::milliseconds kLookForChangesEvery{200};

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

bool LauncherLink::is_attended() {
  if (!socket_) return false;
  ssize_t size = 0;
  for (char word = 0; (size = recv(socket_.number(), &word, 1, 0)) > 0;) is_released_ = word != 0;
  return size < 0 && errno == EAGAIN && !is_released_;
}

bool LauncherLink::is_due(const std::vector<wire::SourceId>& sources) const {
  return sources != sent_sources_ || std::chrono::steady_clock::now() >= due_;
}

void LauncherLink::send(Account account) {
  account.lives.resize(std::min(account.lives.size(), kMostLivesSent));
  account.hears_launcher = true;
  due_ = std::chrono::steady_clock::now() + kLookForChangesEvery;
  std::string packet = pack(account);
  if (packet != sent_ && ::send(socket_.number(), packet.data(), packet.size(), MSG_NOSIGNAL) < 0 && errno == EAGAIN)
    return;
  sent_ = std::move(packet);
  sent_sources_ = std::move(account.sources);
}

}  // namespace holdup::client
