// A job handle's connection to the `holdup run` that it runs under, which speaks for it once its process has gone.
//
// The launcher listens on the abstract Unix socket that $HOLDUP_LAUNCHER names. The handle sends it one packet with its
// Account whenever that changes, and a last one as it closes. The launcher sends a byte, which is 1 while it cannot
// promise to tell of a stop and else 0. It shuts its side when it never will again. Nothing here waits.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include "base/descriptor.hpp"
#include "client/process/account.hpp"

namespace holdup::client {

inline constexpr const char* kLauncherVariable = "HOLDUP_LAUNCHER";
inline constexpr std::size_t kMaxAccountBytes = 128 * kKiB;

struct LauncherAddress {
  explicit LauncherAddress(std::string_view name);
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address); }

  sockaddr_un address{AF_UNIX};
  socklen_t size;
};

class LauncherLink {
 public:
  // It does nothing if there is no launcher, or that is out of reach.
  LauncherLink();

  bool is_attended();
  // New sources are sent at once, and other changes a few times a second.
  bool is_due(const std::vector<wire::SourceId>& sources) const;
  void send(Account account);
  // In a child of fork, as the launcher takes the end of the connection for the end of the process.
  void leave_to_parent() { socket_ = Descriptor(); }

  explicit operator bool() const { return static_cast<bool>(socket_); }

 private:
  Descriptor socket_;
  bool is_released_ = false;
  std::vector<wire::SourceId> sent_sources_;
  std::string sent_;
  std::chrono::steady_clock::time_point due_;
};

}  // namespace holdup::client
