#pragma once

#include <array>
#include <vector>

#include "base/descriptor.hpp"
#include "ledger/etcd_version.hpp"
#include "wire/credentials.hpp"

namespace holdup::ledger {

// The authorities, the certificate and the key, as files for etcd, which never sees a user's own. It reads the
// authorities as it starts, and the others at each handshake. These are in memory, so that they need no room on a disk
// and get into no backup.
class MemberSecrets {
 public:
  enum File { kAuthority, kCertificate, kKey, kFiles };

  // Throws Error.
  explicit MemberSecrets(const wire::Secrets& secrets);

  // For an etcd of this user, while this process lives. Any thread may ask.
  std::vector<std::string> flags(const EtcdVersion& version) const;
  // With text that has been `rewritten`. It does not block. Throws Error.
  void replace(File file, std::string_view text);

 private:
  std::string path(File file) const;

  std::array<Descriptor, kFiles> files_;
};

}  // namespace holdup::ledger
