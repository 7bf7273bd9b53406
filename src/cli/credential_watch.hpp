#pragma once

#include <mutex>
#include <thread>

#include "wire/credentials.hpp"
#include "wire/network.hpp"

namespace holdup::cli {

// Reads a peer's credentials twice a second while it lives, so that no other thread does, and logs changes. Files are
// taken only once each TLS library of the peer has shaken hands with them. Thread-safe.
class CredentialWatch {
 public:
  // Throws Error if the first reading fails that trial.
  CredentialWatch(const std::optional<wire::Credentials>& credentials, const wire::Address& self);

  // What an operator should mend, or nothing.
  std::string warning() const;

 private:
  void watch(const wire::Credentials& credentials, const wire::Address& self, const std::stop_token& stop);

  mutable std::mutex mutex_;
  std::string warning_;
  std::jthread thread_;
};

}  // namespace holdup::cli
