#pragma once

#include <array>
#include <memory>

#include "base/descriptor.hpp"
#include "wire/credentials.hpp"

namespace holdup::ledger {

// The authorities, the certificate and the key, as files for etcd. It reads them again at each handshake, and would
// fail on a user's files while those are unusable, though the peer goes on with its earlier ones. These are in memory,
// so that they need no room on a disk and get into no backup.
class MemberSecrets {
 public:
  enum File { kAuthority, kCertificate, kKey, kFiles };

  explicit MemberSecrets(wire::Credentials credentials);

  // For a process of this user, while this one lives. Any thread may ask.
  std::string path(File file) const;
  // Gives the files the peer's present reading. Throws Error.
  void follow();

 private:
  wire::Credentials credentials_;
  std::shared_ptr<const wire::Secrets> written_;
  std::array<Descriptor, kFiles> files_;
};

}  // namespace holdup::ledger
